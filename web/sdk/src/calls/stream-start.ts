/** The height after which a new stream starts, if its caller names none. */

import type { CallOptions } from '../timing.js';
import type { Reader } from './reader.js';

/**
 * Starts to read the current height, and returns a function that waits for it. The result is below
 * every block that can include a transaction which is sent after this call, however long the read takes.
 */
export function prefetchStartHeight(
  reader: Reader,
  { signal }: CallOptions,
): () => Promise<number> {
  const [startTimeMs, knownHeight] = [performance.now(), reader.view.highestHeight];
  async function readStartHeight() {
    const { height } = (await reader.getState({ signal })).certificate.statement;
    const maxNewBlockCount = Math.ceil((performance.now() - startTimeMs) / reader.roundIntervalMs);
    return Math.max(knownHeight, height - maxNewBlockCount);
  }
  // Only an iteration repeats a failed read, so that an unused stream ends by itself.
  const firstRead = readStartHeight().catch(() => undefined);
  return async () => (await firstRead) ?? reader.retryRead(readStartHeight, signal);
}
