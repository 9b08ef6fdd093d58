/** Where a client keeps its newest checkpoint between runs. */

import { bytesToHex, randomBytes } from '@noble/hashes/utils.js';
import type { Hex } from '../schema/codec.js';

/**
 * Storage for one line of text for each chain. The client trusts what it loads, and ignores a
 * failure of either method.
 */
export interface CheckpointStore {
  loadCheckpoint(chainId: Hex): Promise<string | null> | string | null;
  saveCheckpoint(chainId: Hex, text: string): Promise<void> | void;
}

/** The part of Node.js that the file store uses. The package compiles without its types. */
declare const process: {
  env: Record<string, string | undefined>;
  getBuiltinModule(name: 'node:os'): { homedir: () => string };
  getBuiltinModule(name: 'node:path'): { isAbsolute: (path: string) => boolean };
  getBuiltinModule(name: 'node:fs'): {
    readFileSync: (path: string, encoding: 'utf8') => string;
    writeFileSync: (path: string, text: string, options: object) => void;
    mkdirSync: (path: string, options: object) => void;
    renameSync: (oldPath: string, newPath: string) => void;
  };
};

const BROWSER_STORE: CheckpointStore = {
  loadCheckpoint: (chainId) => localStorage.getItem(`dervanta/checkpoint/${chainId}`),
  saveCheckpoint: (chainId, text) => localStorage.setItem(`dervanta/checkpoint/${chainId}`, text),
};

/** The files that the CLI and the Rust SDK share. No `import` names a module, for bundlers' sake. */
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
  return typeof process === 'object' && 'getBuiltinModule' in process ? FILE_STORE : BROWSER_STORE;
}
