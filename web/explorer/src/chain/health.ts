import type { Client, Diagnosis } from '@dervanta/sdk';

/** Number of endpoints that one diagnosis asks. */
const MAX_DIAGNOSIS_COUNT = 8;

type Report = Pick<Diagnosis, 'height' | 'state' | 'message'>;

/** Whether the verified state advances, and otherwise the cause that the nodes report. */
export type Health =
  { type: 'running' } | { type: 'paused' | 'lagging'; diagnosis: Report } | { type: 'unreachable' };

/** Returns the diagnoses of those in a random sample of `endpoints` that answer. */
export async function fetchDiagnoses(client: Client, endpoints: string[]): Promise<Diagnosis[]> {
  const offset = Math.floor(Math.random() * endpoints.length);
  const sample = [...endpoints.slice(offset), ...endpoints.slice(0, offset)];
  const results = await Promise.allSettled(
    sample
      .slice(0, MAX_DIAGNOSIS_COUNT)
      .map((endpoint) => client.unverified.getDiagnosis({ endpoint })),
  );
  return results.flatMap((result) => (result.status === 'fulfilled' ? [result.value] : []));
}

/** Returns the cause of a stall. A node below the highest one cannot speak for the chain. */
export function explainStall(diagnoses: Report[]): Health {
  const highestHeight = Math.max(...diagnoses.map(({ height }) => height));
  const candidates = diagnoses.filter(({ height }) => height === highestHeight);
  const diagnosis = candidates.find(({ state }) => state === 'paused') ?? candidates[0];
  if (!diagnosis) return { type: 'unreachable' };
  return { type: diagnosis.state === 'paused' ? 'paused' : 'lagging', diagnosis };
}
