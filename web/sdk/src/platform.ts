/**
 * The parts of Node.js that the SDK uses. The package compiles without its types, and no `import`
 * names its modules, so a bundler for browsers needs no configuration.
 */

/** A `KeyObject`. */
export interface NodeKey {
  export(options: object): Uint8Array;
}

interface NodeModules {
  'node:crypto': {
    createPrivateKey: (options: object) => NodeKey;
    createPublicKey: (key: NodeKey) => NodeKey;
    sign: (algorithm: null, message: Uint8Array, key: NodeKey) => Uint8Array;
  };
  'node:fs': {
    readFileSync: (path: string, encoding: 'utf8') => string;
    writeFileSync: (path: string, text: string, options: object) => void;
    appendFileSync: (path: string, text: string, options: object) => void;
    mkdirSync: (path: string, options: object) => void;
    renameSync: (oldPath: string, newPath: string) => void;
  };
  'node:net': {
    getDefaultAutoSelectFamilyAttemptTimeout: () => number;
    setDefaultAutoSelectFamilyAttemptTimeout: (timeoutMs: number) => void;
  };
  'node:os': { homedir: () => string };
  'node:path': { isAbsolute: (path: string) => boolean };
}

/** The global `process`. */
export interface NodeProcess {
  env: Record<string, string | undefined>;
  getBuiltinModule<Name extends keyof NodeModules>(name: Name): NodeModules[Name];
}

declare const process: NodeProcess;

export function hasNodeModules(): boolean {
  return typeof process === 'object' && 'getBuiltinModule' in process;
}

/** Returns the module `name`, or `undefined` in a browser. */
export function getNodeModule<Name extends keyof NodeModules>(
  name: Name,
): NodeModules[Name] | undefined {
  return hasNodeModules() ? process.getBuiltinModule(name) : undefined;
}
