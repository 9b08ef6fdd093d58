/** One text for each key, such as a chain ID, kept between runs: in a file in Node.js, and else in `localStorage`. */

import { bytesToHex, randomBytes } from '@noble/hashes/utils.js';
import { hasNodeModules, type NodeProcess } from './platform.js';

/** Each method can throw. */
export interface LocalStore {
  loadText(key: string): string | null;
  saveText(key: string, text: string): void;
  /** Concurrent processes lose none of each other's additions to a file. */
  appendText(key: string, text: string, options: { isFlushed: boolean }): void;
}

declare const process: NodeProcess;

/** Returns the store of the values of `kind`. With `isFlushed`, a file also survives a power loss. */
export function createLocalStore(kind: string, { isFlushed }: { isFlushed: boolean }): LocalStore {
  if (!hasNodeModules()) {
    const loadText = (key: string) => localStorage.getItem(`dervanta/${kind}/${key}`);
    const saveText = (key: string, text: string) =>
      localStorage.setItem(`dervanta/${kind}/${key}`, text);
    return {
      loadText,
      saveText,
      appendText: (key, text) => saveText(key, (loadText(key) ?? '') + text),
    };
  }
  const { appendFileSync, mkdirSync, readFileSync, renameSync, writeFileSync } =
    process.getBuiltinModule('node:fs');
  const getDirectory = () => `${getStateDirectory()}/dervanta/${kind}s`;
  return {
    loadText: (key) => readFileSync(`${getDirectory()}/${key}`, 'utf8'),
    // Synchronous, so that a program that exits at once leaves a whole file and no temporary one.
    saveText(key, text) {
      const directory = getDirectory();
      const temporaryPath = `${directory}/.${bytesToHex(randomBytes(8))}`;
      mkdirSync(directory, { recursive: true });
      writeFileSync(temporaryPath, `${text}\n`, { flush: isFlushed, mode: 0o600 });
      renameSync(temporaryPath, `${directory}/${key}`);
    },
    appendText(key, text, options) {
      mkdirSync(getDirectory(), { recursive: true });
      appendFileSync(`${getDirectory()}/${key}`, text, { flush: options.isFlushed, mode: 0o600 });
    },
  };
}

function getStateDirectory(): string {
  const { XDG_STATE_HOME: stateHome = '' } = process.env;
  return process.getBuiltinModule('node:path').isAbsolute(stateHome)
    ? stateHome
    : `${process.getBuiltinModule('node:os').homedir()}/.local/state`;
}
