/** Starts a devnet for the tests of every package in the workspace. */

import { type ChildProcess, spawn } from 'node:child_process';
import { once } from 'node:events';
import { existsSync } from 'node:fs';
import { mkdtemp, readFile, rm } from 'node:fs/promises';
import { tmpdir } from 'node:os';
import { join, resolve } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { fileURLToPath } from 'node:url';
import { TestRunner } from 'vitest';
import { formatReport, hasFailure, parseExitStatuses } from './devnet-report.js';
import { reservePorts } from './ports.js';

const WORKSPACE_DIRECTORY = fileURLToPath(new URL('../../..', import.meta.url));
const NODE_COUNT = 4;
/** Three ports for each node, and one below them for the explorer. */
const PORT_COUNT = 3 * NODE_COUNT + 1;
const STARTUP_POLL_INTERVAL_MS = 50;

/** Path of the `dervanta` binary. A relative one starts at `web/`. */
export const BINARY_PATH = resolve(
  WORKSPACE_DIRECTORY,
  process.env.DERVANTA_BINARY ?? '../target/debug/dervanta',
);

/** The fields of `devnet.json` that tests use. */
export interface DevnetManifest {
  chain_id: string;
  explorer_url?: string;
  nodes: { api_url: string; pid: number }[];
}

/** A running devnet of four nodes. Nodes 0 and 1 are indexed. */
export interface Devnet {
  directory: string;
  manifest: DevnetManifest;
  chainId: string;
  endpoints: string[];
  /** Returns the path of the wallet file of `account`, from 0 to 3. */
  getWalletPath: (account: number) => string;
  /** Sends `signal` to one node. */
  signalNode: (nodeIndex: number, signal: NodeJS.Signals) => void;
  /** Stops the nodes and deletes the directory. Fails if a node exited that no test killed. */
  stop: () => Promise<void>;
}

/**
 * Starts a devnet on free ports. `flags` extend or replace the defaults, without their `--`. If
 * anything in the calling file fails, the devnet prints the exit status and log tail of each node.
 */
export async function startDevnet(flags: Record<string, string | number> = {}): Promise<Devnet> {
  if (!existsSync(BINARY_PATH)) {
    throw new Error(`${BINARY_PATH} does not exist; run cargo build, or set DERVANTA_BINARY`);
  }
  const testFile = TestRunner.getCurrentSuite().file;
  const directory = await mkdtemp(join(tmpdir(), 'dervanta-web-'));
  const { firstPort, releasePorts } = await reservePorts(PORT_COUNT);
  const allFlags = {
    directory,
    nodes: NODE_COUNT,
    'base-port': firstPort + 1,
    'round-interval': '500ms',
    accounts: 100,
    items: 200,
    ...flags,
  };
  const commandArguments = Object.entries(allFlags).map(([name, value]) => `--${name}=${value}`);
  const supervisor = spawn(BINARY_PATH, ['devnet', ...commandArguments], {
    stdio: ['ignore', 'ignore', 'pipe'],
  });
  const closed = once(supervisor, 'close');
  const killedNodes = new Set<number>();
  let output = '';
  supervisor.stderr.setEncoding('utf8').on('data', (text: string) => (output += text));

  function printReport() {
    const title = `=== Devnet of ${testFile.name}: ${commandArguments.join(' ')}\n`;
    process.stderr.write(title + formatReport(directory, NODE_COUNT, output));
  }

  // A test runner ends its worker with SIGTERM, without running the hooks of a file that failed.
  const exitProcess = () => process.exit(1);
  function abandonDevnet() {
    supervisor.kill('SIGTERM');
    printReport();
  }
  process.once('exit', abandonDevnet).once('SIGTERM', exitProcess);

  async function stopDevnet() {
    supervisor.kill('SIGTERM');
    await closed;
    process.off('exit', abandonDevnet).off('SIGTERM', exitProcess);
    releasePorts();
    const crashes = [...parseExitStatuses(output)]
      .filter(([index]) => !killedNodes.has(index))
      .map(([index, status]) => `node ${index} exited with ${status}`);
    if (crashes.length > 0 || hasFailure(testFile)) printReport();
    await rm(directory, { recursive: true });
    if (crashes.length > 0) throw new Error(crashes.join('; '));
  }

  const manifest = await waitForManifest(supervisor, directory);
  if (!manifest) {
    await stopDevnet();
    throw new Error(`the devnet exited during start-up: ${output}`);
  }
  return {
    directory,
    manifest,
    chainId: manifest.chain_id,
    endpoints: manifest.nodes.map((node) => node.api_url),
    getWalletPath: (account) => join(directory, 'wallets', `account-${account}.json`),
    signalNode(nodeIndex, signal) {
      const node = manifest.nodes[nodeIndex];
      if (!node) throw new RangeError(`nodeIndex ${nodeIndex} is out of range`);
      if (signal === 'SIGKILL') killedNodes.add(nodeIndex);
      process.kill(node.pid, signal);
    },
    stop: stopDevnet,
  };
}

/** Returns `undefined` if `supervisor` exits before it writes the manifest. */
async function waitForManifest(supervisor: ChildProcess, directory: string) {
  const path = join(directory, 'devnet.json');
  while (!existsSync(path)) {
    if (supervisor.exitCode !== null || supervisor.signalCode !== null) return undefined;
    await sleep(STARTUP_POLL_INTERVAL_MS);
  }
  return JSON.parse(await readFile(path, 'utf8')) as DevnetManifest;
}
