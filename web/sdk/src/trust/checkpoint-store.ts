/** Where a client keeps its newest checkpoint between runs. */

import { createLocalStore } from '../local-store.js';
import type { Hex } from '../schema/codec.js';

/**
 * Storage for one line of text for each chain. The client trusts what it loads, and ignores a
 * failure of either method.
 */
export interface CheckpointStore {
  loadCheckpoint(chainId: Hex): Promise<string | null> | string | null;
  saveCheckpoint(chainId: Hex, text: string): Promise<void> | void;
}

/** Returns the files of the CLI in Node.js, and `localStorage` elsewhere. */
export function getDefaultCheckpointStore(): CheckpointStore {
  const store = createLocalStore('checkpoint', { isFlushed: true });
  return {
    loadCheckpoint: (chainId) => store.loadText(chainId),
    saveCheckpoint: (chainId, text) => store.saveText(chainId, text),
  };
}
