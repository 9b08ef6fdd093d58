/** Starts a devnet for the tests of every package in the workspace. */

import { type ChildProcess, execFileSync, spawn } from 'node:child_process';
import { once } from 'node:events';
import { existsSync } from 'node:fs';
import { mkdtemp, readFile, rm } from 'node:fs/promises';
import { tmpdir } from 'node:os';
import { join, resolve } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { fileURLToPath } from 'node:url';
import { TestRunner, vi } from 'vitest';
import { formatReport, hasFailure, parseExitStatuses } from './devnet-report.js';
import { reservePorts } from './ports.js';

const WORKSPACE_DIRECTORY = fileURLToPath(new URL('../../..', import.meta.url));
/** The files that the release of protocol version 1 wrote. */
export const FIXTURE_DIRECTORY = resolve(WORKSPACE_DIRECTORY, '../fixtures/version-1');
const FIXTURE_FIRST_PORT = 12_999;
const NODE_COUNT = 4;
/** Three ports for each node, and one below them for the explorer. */
const PORT_COUNT = 3 * NODE_COUNT + 1;
const POLL_INTERVAL_MS = 50;

/** Path of the `dervanta` binary. A relative one starts at `web/`. */
export const BINARY_PATH = resolve(
  WORKSPACE_DIRECTORY,
  process.env.DERVANTA_BINARY ?? '../target/debug/dervanta',
);

/** The fields of `devnet.json` that tests use. */
export interface DevnetManifest {
  chain_id: string;
  account_seed: string;
  checkpoint_url: string;
  explorer_url?: string;
  nodes: { api_url: string; pid: number }[];
}

/** A running devnet, by default of four nodes. Nodes 0 and 1 are indexed. */
export interface Devnet {
  directory: string;
  manifest: DevnetManifest;
  chainId: string;
  endpoints: string[];
  /** Returns the path of the wallet file of `account`, from 0 to 3. */
  getWalletPath: (account: number) => string;
  /** Sends `signal` to one node. */
  signalNode: (nodeIndex: number, signal: NodeJS.Signals) => void;
  /** Kills every node, and waits for its exit. Until then it holds its locks and ports. */
  killNodes: () => Promise<void>;
  /** Stops every process for `downtimeMs`, and returns the devnet that replaces this one. */
  restartProcesses: (downtimeMs: number) => Promise<Devnet>;
  /** Stops the nodes and deletes the directory. Fails if a node exited that no test killed. */
  stop: () => Promise<void>;
}

type Flags = Record<string, string | number>;
type PortReservation = Awaited<ReturnType<typeof reservePorts>>;

/** Groups retire within 8 s, and keys expire after 15 s. */
export const SHORT_PERIOD_FLAGS = {
  'round-interval': '300ms',
  'group-count': 2,
  'epoch-length': 4,
  'group-lifetime': 24,
  'activation-delay': 2,
  'dkg-phase-length': 4,
  'evidence-period': 50,
};

/**
 * Starts a devnet on free ports. `flags` extend or replace the defaults, without their `--`. If
 * anything in the calling file fails, the devnet prints the exit status and log tail of each node.
 */
export async function startDevnet(flags: Flags = {}): Promise<Devnet> {
  const defaults = { nodes: NODE_COUNT, 'round-interval': '500ms', accounts: 100, items: 200 };
  return runDevnet(await createDirectory(), await reservePorts(PORT_COUNT), {
    ...defaults,
    'epoch-length': 60,
    ...flags,
  });
}

/** Resumes the chain that the release of protocol version 1 stored. Its genesis fixes its ports. */
export async function startVersion1Devnet(flags: Flags = {}): Promise<Devnet> {
  const directory = await createDirectory();
  const archivePath = join(FIXTURE_DIRECTORY, 'devnet.tar.gz');
  execFileSync('tar', ['-xzf', archivePath, '--strip-components=1', '-C', directory]);
  const portRange = `${FIXTURE_FIRST_PORT}-${FIXTURE_FIRST_PORT + PORT_COUNT}`;
  const ports = await vi.waitFor(() => reservePorts(PORT_COUNT, portRange), 600_000);
  return runDevnet(directory, ports, flags);
}

function createDirectory(): Promise<string> {
  return mkdtemp(join(tmpdir(), 'dervanta-web-'));
}

async function runDevnet(
  directory: string,
  { firstPort, releasePorts }: PortReservation,
  flags: Flags,
): Promise<Devnet> {
  if (!existsSync(BINARY_PATH)) {
    throw new Error(`${BINARY_PATH} does not exist; run cargo build, or set DERVANTA_BINARY`);
  }
  const testFile = TestRunner.getCurrentSuite().file;
  const allFlags = { directory, 'base-port': firstPort + 1, ...flags };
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

  /** Returns the description of each exit that no test has caused. */
  async function stopProcesses() {
    supervisor.kill('SIGTERM');
    await closed;
    process.off('exit', abandonDevnet).off('SIGTERM', exitProcess);
    const crashes = [...parseExitStatuses(output)]
      .filter(([index]) => !killedNodes.has(index))
      .map(([index, status]) => `node ${index} exited with ${status}`);
    if (crashes.length > 0 || hasFailure(testFile)) printReport();
    return crashes;
  }

  async function stopDevnet() {
    const crashes = await stopProcesses();
    releasePorts();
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
    async killNodes(this: Devnet) {
      for (const nodeIndex of manifest.nodes.keys()) this.signalNode(nodeIndex, 'SIGKILL');
      while (parseExitStatuses(output).size < manifest.nodes.length) await sleep(POLL_INTERVAL_MS);
    },
    async restartProcesses(downtimeMs) {
      const crashes = await stopProcesses();
      if (crashes.length > 0) throw new Error(crashes.join('; '));
      await rm(join(directory, 'devnet.json'), { force: true });
      await sleep(downtimeMs);
      return runDevnet(directory, { firstPort, releasePorts }, flags);
    },
    stop: stopDevnet,
  };
}

/** Returns `undefined` if `supervisor` exits before it writes the manifest. */
async function waitForManifest(supervisor: ChildProcess, directory: string) {
  const path = join(directory, 'devnet.json');
  while (!existsSync(path)) {
    if (supervisor.exitCode !== null || supervisor.signalCode !== null) return undefined;
    await sleep(POLL_INTERVAL_MS);
  }
  return JSON.parse(await readFile(path, 'utf8')) as DevnetManifest;
}
