/** The examples, with the packed SDK in a project outside the checkout. */

import { execFile, spawn } from 'node:child_process';
import { once } from 'node:events';
import { cp, mkdir, mkdtemp, readdir, readFile, rm, symlink, writeFile } from 'node:fs/promises';
import { tmpdir } from 'node:os';
import { dirname, join } from 'node:path';
import { fileURLToPath } from 'node:url';
import { promisify } from 'node:util';
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from 'vitest';
import { formatTransaction } from '../src/index.js';
import { describeDraw, selectCloseTimeMs, startFixture } from './support/fixture.js';
import { type ProxyHandler, startProxy } from './support/proxy.js';

const PACKAGE_DIRECTORY = fileURLToPath(new URL('..', import.meta.url));
const PLAYER_COUNT = 1000;

const { devnet, nodeUrl, client, seller, createRecord } = await startFixture({
  'round-interval': process.env.DERVANTA_EXAMPLE_ROUND_INTERVAL ?? '500ms',
});
const projectDirectory = await mkdtemp(join(tmpdir(), 'dervanta-project-'));
const processOptions = {
  cwd: projectDirectory,
  env: { ...process.env, XDG_STATE_HOME: projectDirectory },
};
afterAll(() => rm(projectDirectory, { recursive: true }));

async function runProgram(program: string, ...programArguments: string[]) {
  return (await promisify(execFile)(program, programArguments, processOptions)).stdout;
}

function runPackedExample(name: string) {
  return runProgram(
    process.execPath,
    `node_modules/@dervanta/sdk/examples/${name}`,
    devnet.directory,
  );
}

/** Links only what the package in `directory` declares, so that an undeclared import fails. */
async function linkDependencies(directory: string, field: 'dependencies' | 'devDependencies') {
  const text = await readFile(join(directory, 'package.json'), 'utf8');
  for (const name of Object.keys((JSON.parse(text) as Record<typeof field, object>)[field])) {
    const path = join(projectDirectory, 'node_modules', name);
    await mkdir(dirname(path), { recursive: true });
    await symlink(join(PACKAGE_DIRECTORY, '../node_modules', name), path);
  }
}

beforeAll(async () => {
  await runProgram('npm', 'pack', PACKAGE_DIRECTORY);
  const [archiveName = ''] = await readdir(projectDirectory);
  await cp(join(PACKAGE_DIRECTORY, '../examples/game-backend'), projectDirectory, {
    recursive: true,
  });
  // The workspace's locked versions replace an installation, which would need a registry.
  const sdkDirectory = join(projectDirectory, 'node_modules/@dervanta/sdk');
  await mkdir(sdkDirectory, { recursive: true });
  await runProgram('tar', '-xzf', archiveName, '--strip-components=1', '-C', sdkDirectory);
  await linkDependencies(sdkDirectory, 'dependencies');
  await linkDependencies(projectDirectory, 'devDependencies');
  await mkdir(join(projectDirectory, 'node_modules/.bin'));
  await symlink('../typescript/bin/tsc', join(projectDirectory, 'node_modules/.bin/tsc'));
  await runProgram('npm', 'run', 'build');
}, 600_000);

test('runs the draw example', async () => {
  expect(await runPackedExample('run-draw.js')).toMatch(
    /^Prize 0: ticket [0-5] of account [1-3]\nPrize 1: ticket [0-5]/m,
  );
});

/** Runs the game through proxies, and kills it once a node holds only the first 300 rewards. */
async function runGameUntilMidPayout(): Promise<string> {
  let [output, isKillScheduled] = ['', false];
  const handleSubmission: ProxyHandler = async ({ url, body, forward }) => {
    if (!body.includes(Buffer.from('Season reward').toString('hex'))) return forward();
    if (!isKillScheduled) {
      isKillScheduled = true;
      const transactions = (JSON.parse(body) as { transactions: string[] }).transactions.slice(
        0,
        300,
      );
      await fetch(nodeUrl + url, {
        method: 'POST',
        body: JSON.stringify({ transactions }),
      }).finally(() => game.kill('SIGKILL'));
    }
    await exit;
    return new Response();
  };
  const urls = await Promise.all(
    devnet.endpoints.map((url) => startProxy(url, /transactions/, handleSubmission)),
  );
  const manifest = { ...devnet.manifest, nodes: urls.map((url) => ({ api_url: url })) };
  await writeFile(join(projectDirectory, 'devnet.json'), JSON.stringify(manifest));
  await cp(join(devnet.directory, 'wallets'), join(projectDirectory, 'wallets'), {
    recursive: true,
  });

  const game = spawn(process.execPath, ['dist/main.js', '.', 'season.jsonl'], {
    ...processOptions,
    stdio: ['ignore', 'pipe', 'inherit'],
  });
  onTestFinished(() => void game.kill());
  game.stdout.setEncoding('utf8').on('data', (text: string) => (output += text));
  const exit = once(game, 'close');
  expect(await exit, output).toEqual([null, 'SIGKILL']);
  return output;
}

test(
  'runs the game, which pays each player once although it is killed in mid-payout',
  { timeout: 600_000 },
  async () => {
    const firstAccount = (await client.getState()).value.summary.ledger.accountCount;
    const accounts = Array.from({ length: PLAYER_COUNT }, (_, index) => firstAccount + index);
    const listRewards = async () =>
      (await client.getStatements(accounts)).map(({ rows }) =>
        rows.filter(({ cause }) => cause === 'transfer').map(({ amount }) => amount),
      );

    const firstOutput = await runGameUntilMidPayout();
    expect(firstOutput).not.toContain('Paid');
    await vi.waitFor(async () => expect((await listRewards()).flat().length).toBe(300), 60_000);

    const output = await runProgram(
      process.execPath,
      'dist/main.js',
      devnet.directory,
      'season.jsonl',
    );
    console.log(`${firstOutput}SIGKILL\n${output}`);
    expect(output).toContain('selected 501 winners');
    expect(output).toContain('refunded 100 tickets');
    expect(output).toContain('1000 verified boxes');
    // The price of each box, and one commission.
    expect(output).toContain('earned 2500.30 gems');
    // Each reward and each prize in coins has a row, and each refunded ticket has two.
    expect(output).toContain('1000 statements with 1700 rows are exact');
    // A channel of the studio's own account could belong to another season too.
    expect((await client.getChannels(seller.account)).value).toEqual([]);
    expect(await listRewards()).toEqual(accounts.map((account) => [100n + BigInt(account % 50)]));
  },
);

test(
  'finishes a season whose draws closed while the game was down',
  { timeout: 600_000 },
  async () => {
    const closeTimeMs = selectCloseTimeMs();
    const id = await createRecord(seller, { ...describeDraw(PLAYER_COUNT), closeTimeMs });
    const lateLottery = await client.signOperation(
      seller,
      { ...describeDraw(5), closeTimeMs },
      { validForMs: 3_600_000 },
    );
    await client.waitForDraw(id);
    // The giveaway has sold no ticket, and the lottery's creation is stored but was never sent.
    const entries = [
      ['receipt/draw/Launch giveaway', JSON.stringify({ created: { type: 'draw', id } })],
      ['transaction/draw/Weekly lottery', formatTransaction(client.chainId, lateLottery)],
    ];
    // Its payout began through the outbox, as that of an earlier release did.
    entries.push(['transaction/reward/player-0', '']);
    await writeFile(join(projectDirectory, 'late.jsonl'), `${JSON.stringify(entries)}\n`);
    const runGame = () =>
      runProgram(process.execPath, 'dist/main.js', devnet.directory, 'late.jsonl');
    expect(await runGame()).toContain('1000 statements with 1000 rows are exact');
    expect(await readFile(join(projectDirectory, 'late.jsonl'), 'utf8')).toContain(
      'receipt/reward/player-999',
    );
    // The season has replaced the key of a player whose purchase failed.
    expect(await runGame()).toContain('1000 statements with 1000 rows are exact');
  },
);
