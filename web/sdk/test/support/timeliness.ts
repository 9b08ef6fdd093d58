/**
 * Steps that need the chain or the test to keep pace with the clock. Each is repeated only with
 * evidence that this precondition was missed, and any other failure ends the test.
 */

import { vi } from 'vitest';
import type { Devnet } from './devnet.js';

const MAX_ATTEMPT_COUNT = 3;
/** A precheck compares a close time with the next block's, which can be this far ahead. */
const CLOSE_MARGIN_MS = 1000;
const WAIT_OPTIONS = { timeout: 120_000, interval: 200 };

/** Calls `setUp` with a time `durationMs` ahead, and with twice the duration if it fails after that time. */
export async function setUpBefore<T>(
  durationMs: number,
  setUp: (endTimeMs: bigint) => Promise<T>,
): Promise<T> {
  for (let attemptIndex = 0; ; attemptIndex++) {
    const endTimeMs = Date.now() + durationMs * 2 ** attemptIndex;
    try {
      return await setUp(BigInt(endTimeMs));
    } catch (error) {
      const isLate = Date.now() > endTimeMs - CLOSE_MARGIN_MS;
      if (!isLate || attemptIndex + 1 === MAX_ATTEMPT_COUNT) throw error;
      console.warn(`repeating a set-up that missed its endTimeMs: ${String(error)}`);
    }
  }
}

/** Calls `run`, and again if it fails while two blocks of `devnet` are at least `minGapMs` apart. */
export async function repeatAfterPause<T>(
  devnet: Devnet,
  minGapMs: number,
  run: () => Promise<T>,
): Promise<T> {
  for (let attemptIndex = 0; ; attemptIndex++) {
    const firstHeight = await fetchHeight(devnet);
    try {
      return await run();
    } catch (error) {
      if (attemptIndex + 1 === MAX_ATTEMPT_COUNT) throw error;
      const gapMs = await measureMaxGapMs(devnet, firstHeight);
      if (gapMs < minGapMs) throw error;
      console.warn(`repeating a step after a pause of ${gapMs} ms: ${String(error)}`);
    }
  }
}

/** Waits for further blocks, since the first after a pause can still have a timestamp from before it. */
async function measureMaxGapMs(devnet: Devnet, firstHeight: number): Promise<number> {
  const lastHeight = (await fetchHeight(devnet)) + 3;
  await vi.waitUntil(async () => (await fetchHeight(devnet)) >= lastHeight, WAIT_OPTIONS);
  let [maxGapMs, previousTimeMs] = [0, Infinity];
  for (let height = Math.max(firstHeight, 1); height <= lastHeight; height++) {
    const block = await fetchJson<{ timestamp_ms: number }>(devnet, `blocks/${height}`);
    maxGapMs = Math.max(maxGapMs, block.timestamp_ms - previousTimeMs);
    previousTimeMs = block.timestamp_ms;
  }
  return maxGapMs;
}

async function fetchHeight(devnet: Devnet): Promise<number> {
  return (await fetchJson<{ height: number }>(devnet, 'status')).height;
}

function fetchJson<T>({ endpoints: [nodeUrl] }: Devnet, path: string): Promise<T> {
  return vi.waitFor(async () => {
    const response = await fetch(`${nodeUrl}/v1/${path}`);
    if (!response.ok) throw new Error(`/v1/${path} has HTTP status ${response.status}`);
    return (await response.json()) as T;
  }, WAIT_OPTIONS);
}
