/** One line of text for each chain, kept between runs: in a file in Node.js, and else in `localStorage`. */

import { bytesToHex, randomBytes } from '@noble/hashes/utils.js';
import { hasNodeModules, type NodeProcess } from './platform.js';
import type { Hex } from './schema/codec.js';

/** Either method can throw. */
export interface LocalStore {
  loadText(chainId: Hex): string | null;
  saveText(chainId: Hex, text: string): void;
}

declare const process: NodeProcess;

/** Returns the store of the values of `kind`. With `isFlushed`, a file also survives a power loss. */
export function createLocalStore(kind: string, { isFlushed }: { isFlushed: boolean }): LocalStore {
  if (!hasNodeModules()) {
    return {
      loadText: (chainId) => localStorage.getItem(`dervanta/${kind}/${chainId}`),
      saveText: (chainId, text) => localStorage.setItem(`dervanta/${kind}/${chainId}`, text),
    };
  }
  const { mkdirSync, readFileSync, renameSync, writeFileSync } =
    process.getBuiltinModule('node:fs');
  const getDirectory = () => `${getStateDirectory()}/dervanta/${kind}s`;
  return {
    loadText: (chainId) => readFileSync(`${getDirectory()}/${chainId}`, 'utf8'),
    // Synchronous, so that a program that exits at once leaves a whole file and no temporary one.
    saveText(chainId, text) {
      const directory = getDirectory();
      const temporaryPath = `${directory}/.${bytesToHex(randomBytes(8))}`;
      mkdirSync(directory, { recursive: true });
      writeFileSync(temporaryPath, `${text}\n`, { flush: isFlushed, mode: 0o600 });
      renameSync(temporaryPath, `${directory}/${chainId}`);
    },
  };
}

function getStateDirectory(): string {
  const { XDG_STATE_HOME: stateHome = '' } = process.env;
  return process.getBuiltinModule('node:path').isAbsolute(stateHome)
    ? stateHome
    : `${process.getBuiltinModule('node:os').homedir()}/.local/state`;
}
