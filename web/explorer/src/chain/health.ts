import type { Client, Diagnosis, PauseReason } from '@dervanta/sdk';

/** Number of endpoints that one diagnosis asks. */
const MAX_DIAGNOSIS_COUNT = 8;
/** A paused node waits up to 2 s for its collectors. */
const DIAGNOSIS_TIMEOUT_MS = 4000;

/** Number of blocks by which a client that follows the tip may trail it. */
const MAX_TIP_DISTANCE = 3;

type Report = Pick<Diagnosis, 'height' | 'state' | 'reason'>;

/** Whether the verified state is current, and otherwise the cause. */
export type Health =
  | { type: 'running' }
  /** Blocks arrive, but their timestamps are far in the past by the device's clock. */
  | { type: 'delayed' }
  | { type: 'paused'; reason: PauseReason | null }
  | { type: 'lagging' }
  /** The nodes reach no peer, so they cannot tell a paused chain from their own isolation. */
  | { type: 'disconnected' }
  /** The nodes answer, and an answer since the last verified state has failed verification. */
  | { type: 'false_answer' }
  | { type: 'unreachable' };

/** Returns the diagnoses of those in a random sample of `endpoints` that answer. */
export async function fetchDiagnoses(client: Client, endpoints: string[]): Promise<Diagnosis[]> {
  const offset = Math.floor(Math.random() * endpoints.length);
  const sample = [...endpoints.slice(offset), ...endpoints.slice(0, offset)];
  const signal = AbortSignal.timeout(DIAGNOSIS_TIMEOUT_MS);
  const results = await Promise.allSettled(
    sample
      .slice(0, MAX_DIAGNOSIS_COUNT)
      .map((endpoint) => client.unverified.getDiagnosis({ endpoint, signal })),
  );
  return results.flatMap((result) => (result.status === 'fulfilled' ? [result.value] : []));
}

/**
 * Returns the cause of a stall at `verifiedHeight`. No report is verifiable, so only what a majority
 * says counts. A node below that height cannot speak for the chain.
 */
export function explainStall(allReports: Report[], verifiedHeight: number): Health {
  if (allReports.length === 0) return { type: 'unreachable' };
  const reports = allReports.filter(({ height }) => height >= verifiedHeight);
  const state = findMajority(reports.map(({ state }) => state));
  if (state === 'disconnected') return { type: state };
  if (state !== 'paused') return { type: 'lagging' };
  return { type: 'paused', reason: findMajority(reports.map(({ reason }) => reason)) ?? null };
}

/**
 * Returns the cause of new blocks that are old by the device's clock. It is `undefined` unless most
 * nodes agree, since the blocks may have come from one node that lags.
 */
export function explainDelay(reports: Report[], verifiedHeight: number): Health | undefined {
  const health = explainStall(reports, verifiedHeight);
  if (health.type === 'paused') return health;
  const isTipVerified = findMajority(
    reports.map(
      ({ state, height }) => state === 'running' && height <= verifiedHeight + MAX_TIP_DISTANCE,
    ),
  );
  return isTipVerified ? { type: 'delayed' } : undefined;
}

export function isMajorityRunning(reports: Report[]): boolean {
  return findMajority(reports.map(({ state }) => state)) === 'running';
}

function findMajority<T>(values: T[]): T | undefined {
  return values.find(
    (value) => 2 * values.filter((other) => other === value).length > values.length,
  );
}
