/** Where a client keeps its newest checkpoint between runs. */

import { bytesToHex, randomBytes } from '@noble/hashes/utils.js';
import { hasNodeModules, type NodeProcess } from '../platform.js';
import type { Hex } from '../schema/codec.js';

/**
 * Storage for one line of text for each chain. The client trusts what it loads, and ignores a
 * failure of either method.
 */
export interface CheckpointStore {
  loadCheckpoint(chainId: Hex): Promise<string | null> | string | null;
  saveCheckpoint(chainId: Hex, text: string): Promise<void> | void;
}

declare const process: NodeProcess;

const BROWSER_STORE: CheckpointStore = {
  loadCheckpoint: (chainId) => localStorage.getItem(`dervanta/checkpoint/${chainId}`),
  saveCheckpoint: (chainId, text) => localStorage.setItem(`dervanta/checkpoint/${chainId}`, text),
};

/** The files that the CLI and the Rust SDK share. */
const FILE_STORE: CheckpointStore = {
  loadCheckpoint: (chainId) =>
    process.getBuiltinModule('node:fs').readFileSync(`${getDirectory()}/${chainId}`, 'utf8'),
  // Synchronous, so that a program that exits at once leaves a whole file and no temporary one.
  saveCheckpoint(chainId, text) {
    const { mkdirSync, renameSync, writeFileSync } = process.getBuiltinModule('node:fs');
    const directory = getDirectory();
    const temporaryPath = `${directory}/.${bytesToHex(randomBytes(8))}`;
    mkdirSync(directory, { recursive: true });
    writeFileSync(temporaryPath, `${text}\n`, { flush: true, mode: 0o600 });
    renameSync(temporaryPath, `${directory}/${chainId}`);
  },
};

function getDirectory(): string {
  const { XDG_STATE_HOME: stateHome = '' } = process.env;
  const stateDirectory = process.getBuiltinModule('node:path').isAbsolute(stateHome)
    ? stateHome
    : `${process.getBuiltinModule('node:os').homedir()}/.local/state`;
  return `${stateDirectory}/dervanta/checkpoints`;
}

/** Returns the files of the CLI in Node.js, and `localStorage` elsewhere. */
export function getDefaultCheckpointStore(): CheckpointStore {
  return hasNodeModules() ? FILE_STORE : BROWSER_STORE;
}
