/** The height after which a new stream starts, if its caller names none. */

import { ClientError } from '../errors.js';
import { fetchHeader } from '../reads/history.js';
import type { CallOptions } from '../timing.js';
import type { Reader } from './reader.js';

/** Validators accept no new block whose timestamp is more network delays than this in the past. */
const MAX_BACKDATING_DELAY_COUNT = 60;

/**
 * Starts to read the current height, and returns a function that waits for it. The result is below
 * every block that can include a transaction which is sent after this call, however long the read takes.
 */
export function prefetchStartHeight(
  reader: Reader,
  { signal }: CallOptions,
): () => Promise<number> {
  const [startTimeMs, knownHeight] = [performance.now(), reader.view.highestHeight];
  const localTimeMs = Date.now();
  const marginMs = MAX_BACKDATING_DELAY_COUNT * reader.view.keys.genesis.parameters.networkDelayMs;
  async function readStartHeight() {
    const { height, timestampMs } = (await reader.getState({ signal })).certificate.statement;
    const elapsedMs = performance.now() - startTimeMs;
    const minHeight = Math.max(knownHeight, height - Math.ceil(elapsedMs / reader.roundIntervalMs));
    if (elapsedMs <= marginMs) return minHeight;
    // The rounds of a pause have no blocks, so `minHeight` can be far older than the call.
    const callTimeMs = Math.min(localTimeMs, timestampMs - elapsedMs);
    return findLastHeightBefore(reader, [minHeight, height], callTimeMs - marginMs, { signal });
  }
  // Only an iteration repeats a failed read, so that an unused stream ends by itself.
  const firstRead = readStartHeight().catch(() => undefined);
  return async () => (await firstRead) ?? reader.retryRead(readStartHeight, signal);
}

/** Returns the highest height of the range whose block is proven to precede `timeMs`, or else its start. */
async function findLastHeightBefore(
  reader: Reader,
  [minHeight, maxHeight]: [number, number],
  timeMs: number,
  options: CallOptions,
): Promise<number> {
  while (minHeight < maxHeight) {
    const height = Math.ceil((minHeight + maxHeight) / 2);
    try {
      const header = await reader.readHistory((attempt) => fetchHeader(attempt, height), options);
      if (header.timestampMs < timeMs) minHeight = height;
      else maxHeight = height - 1;
    } catch (error) {
      if (error instanceof ClientError) break;
      throw error;
    }
  }
  return minHeight;
}
