/** Relaunches a devnet's chain with the commands of the operators' manual. */

import { type ChildProcess, execFile, spawn } from 'node:child_process';
import { once } from 'node:events';
import { mkdtemp, writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import { promisify } from 'node:util';
import { vi } from 'vitest';
import { BINARY_PATH, type Devnet } from './devnet.js';
import { reservePorts } from './ports.js';

const PUBLIC_SEED = '8f2c61d07b9a4e35a1c6f0d39e7b5248';
const PARAMETERS = { round_interval_ms: 500, network_delay_ms: 100, group_count: 2 };
const STARTUP_TIMEOUT_MS = 120_000;

export class Relauncher {
  /** It has the current chain's `genesis` and `nodes`, in the layout of a devnet. */
  #directory: string;
  #validators: ChildProcess[] | undefined;
  readonly #archives: { node: ChildProcess; releasePorts: () => void }[] = [];

  /** `ownerKeys` has the key of each node's owner account. */
  constructor(
    private readonly devnet: Devnet,
    private readonly ownerKeys: string[],
  ) {
    this.#directory = devnet.directory;
  }

  /** Replaces the chain at the devnet's endpoints. Returns the new ID and an archive of the old chain. */
  async relaunchChain(): Promise<{ chainId: string; archiveUrl: string }> {
    const { devnet } = this;
    if (this.#validators) await Promise.all(this.#validators.map(killProcess));
    else await devnet.killNodes();
    const previous = this.#directory;
    const directory = (this.#directory = await mkdtemp(join(devnet.directory, 'chain-')));
    const chainId = await this.#runCeremony(previous);

    this.#validators = devnet.endpoints.map((url, index) =>
      spawnNode(directory, `nodes/${index}/keys`, index, url),
    );
    await runCommand(previous, 'init --key-directory archive-keys');
    const { firstPort, releasePorts } = await reservePorts(2);
    const archiveUrl = `http://127.0.0.1:${firstPort + 1}`;
    this.#archives.push({
      node: spawnNode(previous, 'archive-keys', 0, archiveUrl, '--index'),
      releasePorts,
    });
    for (const url of [...devnet.endpoints.map((url) => `${url}/ready`), `${archiveUrl}/health`])
      await vi.waitUntil(
        async () => (await fetch(url).catch(() => undefined))?.ok,
        STARTUP_TIMEOUT_MS,
      );
    return { chainId, archiveUrl };
  }

  async stopNodes(): Promise<void> {
    const archives = this.#archives.map(({ node }) => node);
    await Promise.all([...(this.#validators ?? []), ...archives].map(killProcess));
    for (const { releasePorts } of this.#archives) releasePorts();
  }

  async #runCeremony(previous: string): Promise<string> {
    const runStep = (command: string) => runCommand(this.#directory, `genesis ${command}`);
    await writeFile(join(this.#directory, 'parameters.json'), JSON.stringify(PARAMETERS));
    const network = `--network relaunch-${this.#archives.length}`;
    const inputs = `--parameters parameters.json --previous-genesis ${previous}/genesis --previous-data-directory ${previous}/nodes/0/data`;
    for (const [index, url] of this.devnet.endpoints.entries()) {
      const keys = `--key-directory nodes/${index}/keys --previous-key-directory ${previous}/nodes/${index}/keys`;
      await runStep(
        `register ${keys} ${network} --owner-key ${this.ownerKeys[index]} --address ${getPeerAddress(url)}`,
      );
    }
    const seed = `--public-seed ${PUBLIC_SEED}`;
    const plan = await runStep(`plan --key-directory nodes/0/keys ${network} ${inputs} ${seed}`);
    for (const step of ['deal', 'report']) {
      for (const index of this.devnet.endpoints.keys())
        await runStep(
          `${step} --key-directory nodes/${index}/keys --inputs-hash ${plan.inputs_hash} ${seed}`,
        );
    }
    return String((await runStep(`finish ${inputs}`)).chain_id);
  }
}

async function runCommand(cwd: string, command: string) {
  const { stdout } = await promisify(execFile)(BINARY_PATH, ['--json', ...command.split(' ')], {
    cwd,
  });
  return JSON.parse(stdout) as Record<string, string>;
}

function getPeerAddress(apiUrl: string): string {
  return `127.0.0.1:${Number(new URL(apiUrl).port) - 1}`;
}

function spawnNode(
  cwd: string,
  keyDirectory: string,
  index: number,
  apiUrl: string,
  ...flags: string[]
): ChildProcess {
  const command = `node --genesis genesis --key-directory ${keyDirectory} --data-directory nodes/${index}/data --threads 1 --archive --listen ${getPeerAddress(apiUrl)} --api-listen ${new URL(apiUrl).host}`;
  const node = spawn(BINARY_PATH, [...command.split(' '), ...flags], {
    cwd,
    env: { RUST_LOG: 'error' },
    stdio: 'inherit',
  });
  const killNode = () => node.kill('SIGKILL');
  process.once('exit', killNode);
  return node.once('exit', () => process.off('exit', killNode));
}

async function killProcess(node: ChildProcess): Promise<void> {
  if (node.kill('SIGKILL')) await once(node, 'exit');
}
