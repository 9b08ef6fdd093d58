/** Starts a devnet for the tests of every package in the workspace. */

import { type ChildProcess, spawn } from 'node:child_process';
import { createSocket, type Socket } from 'node:dgram';
import { once } from 'node:events';
import { existsSync } from 'node:fs';
import { mkdtemp, readFile, rm } from 'node:fs/promises';
import { createServer } from 'node:net';
import { tmpdir } from 'node:os';
import { join, resolve } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { fileURLToPath } from 'node:url';

const WORKSPACE_DIRECTORY = fileURLToPath(new URL('../../..', import.meta.url));
const NODE_COUNT = 4;
/** Three ports for each node, and one below them for the explorer. */
const PORT_COUNT = 3 * NODE_COUNT + 1;
/** Below the ephemeral range, from which an outgoing connection could take a node's port. */
const PORT_RANGE = process.env.DERVANTA_TEST_BASE_PORTS ?? '10000-16384';
/** The one port of the default range that the Fetch standard forbids. */
const BLOCKED_PORT = 10_080;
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
  /** Stops every node, and deletes the directory. */
  stop: () => Promise<void>;
}

/** Starts a devnet on free ports. `flags` extend or replace the defaults, without their `--`. */
export async function startDevnet(flags: Record<string, string | number> = {}): Promise<Devnet> {
  if (!existsSync(BINARY_PATH)) {
    throw new Error(`${BINARY_PATH} does not exist; run cargo build, or set DERVANTA_BINARY`);
  }
  const directory = await mkdtemp(join(tmpdir(), 'dervanta-web-'));
  const { firstPort, locks } = await reservePorts();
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
  const exited = once(supervisor, 'exit');
  const terminate = () => supervisor.kill('SIGTERM');
  // A test runner ends its worker with SIGTERM, without running the hooks of a file that failed.
  const exitProcess = () => process.exit(1);
  process.once('exit', terminate).once('SIGTERM', exitProcess);
  const stop = async () => {
    terminate();
    await exited;
    process.off('exit', terminate).off('SIGTERM', exitProcess);
    for (const lock of locks) lock.close();
    await rm(directory, { recursive: true });
  };
  const manifest = await waitForManifest(supervisor, directory).catch(async (error: unknown) => {
    await stop();
    throw error;
  });
  // The devnet reports each node that exits, which explains the failures that follow.
  supervisor.stderr.on('data', (chunk: Buffer) => {
    if (chunk.includes('exited with')) process.stderr.write(chunk);
  });
  return {
    directory,
    manifest,
    chainId: manifest.chain_id,
    endpoints: manifest.nodes.map((node) => node.api_url),
    getWalletPath: (account) => join(directory, 'wallets', `account-${account}.json`),
    signalNode(nodeIndex, signal) {
      const node = manifest.nodes[nodeIndex];
      if (!node) throw new RangeError(`nodeIndex ${nodeIndex} is out of range`);
      process.kill(node.pid, signal);
    },
    stop,
  };
}

async function waitForManifest(supervisor: ChildProcess, directory: string) {
  let errorOutput = '';
  supervisor.stderr?.on('data', (chunk: Buffer) => (errorOutput += chunk.toString()));
  const path = join(directory, 'devnet.json');
  while (!existsSync(path)) {
    if (supervisor.exitCode !== null || supervisor.signalCode !== null) {
      throw new Error(`the devnet exited during start-up: ${errorOutput}`);
    }
    await sleep(STARTUP_POLL_INTERVAL_MS);
  }
  return JSON.parse(await readFile(path, 'utf8')) as DevnetManifest;
}

/** As in the Rust tests, a UDP socket with the number of each TCP port is its lock. */
async function reservePorts(): Promise<{ firstPort: number; locks: Socket[] }> {
  const [startPort = 0, endPort = 0] = PORT_RANGE.split('-').map(Number);
  for (let firstPort = startPort; firstPort + PORT_COUNT <= endPort; firstPort += PORT_COUNT) {
    if (firstPort <= BLOCKED_PORT && BLOCKED_PORT < firstPort + PORT_COUNT) continue;
    const locks: Socket[] = [];
    try {
      for (let port = firstPort; port < firstPort + PORT_COUNT; port++) {
        const lock = createSocket('udp4').unref();
        locks.push(lock);
        await once(lock.bind(port, '127.0.0.1'), 'listening');
        const probe = createServer().listen(port, '127.0.0.1');
        await once(probe, 'listening');
        await once(probe.close(), 'close');
      }
      return { firstPort, locks };
    } catch {
      for (const lock of locks) lock.close();
    }
  }
  throw new Error(`cannot reserve ${PORT_COUNT} consecutive ports in ${PORT_RANGE}`);
}
