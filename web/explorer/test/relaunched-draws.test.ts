/** A player's draws across a real relaunch ceremony. */

import { execFile, spawn } from 'node:child_process';
import { once } from 'node:events';
import { writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import { promisify } from 'node:util';

import { expect, onTestFinished, test } from 'vitest';

import { BINARY_PATH, type Devnet } from '../../sdk/test/support/devnet.js';
import { PHONE, registerSite } from './support/browser.js';
import { connectClient, createRecord, defineDraw } from './support/ledger.js';
import { confirmTransaction, createPlayer, executeForm } from './support/player.js';

const PUBLIC_SEED = '8f2c61d07b9a4e35a1c6f0d39e7b5248';

const site = registerSite();

/** Replaces the nodes of `devnet` by those of a new chain on the same ports, and returns its ID. */
async function relaunchChain(devnet: Devnet): Promise<string> {
  const options = { cwd: devnet.directory };
  async function runGenesis(command: string) {
    const commandArguments = `genesis ${command} --json`.split(' ');
    const { stdout } = await promisify(execFile)(BINARY_PATH, commandArguments, options);
    return JSON.parse(stdout) as { inputs_hash: string; chain_id: string };
  }
  const client = await connectClient(devnet);
  const nodes = await Promise.all(
    devnet.endpoints.map(async (endpoint, index) => {
      const { owner, address } = await client.unverified.getValidator(index);
      const { publicKey } = (await client.getAccount(owner)).value;
      return { index, endpoint, address, publicKey, keyFlag: `--key-directory=keys-${index}` };
    }),
  );
  const minHeight = client.highestHeight;
  await expect
    .poll(
      async () => (await client.unverified.getStatus({ endpoint: devnet.endpoints[0] })).height,
      { timeout: 60_000 },
    )
    .toBeGreaterThan(minHeight);
  await devnet.killNodes();
  for (const { index, keyFlag, address, publicKey } of nodes) {
    await runGenesis(
      `register ${keyFlag} --network=second --owner-key=${publicKey} --address=${address} --previous-key-directory=nodes/${index}/keys`,
    );
  }
  const parameters = { round_interval_ms: 700, network_delay_ms: 100, group_count: 2 };
  await writeFile(join(devnet.directory, 'parameters.json'), JSON.stringify(parameters));
  const previousFlags =
    '--parameters=parameters.json --previous-genesis=genesis --previous-data-directory=nodes/0/data';
  const seedFlag = `--public-seed=${PUBLIC_SEED}`;
  const plan = await runGenesis(
    `plan --key-directory=keys-0 --network=second ${seedFlag} ${previousFlags}`,
  );
  for (const step of ['deal', 'report'])
    for (const { keyFlag } of nodes)
      await runGenesis(`${step} ${keyFlag} ${seedFlag} --inputs-hash=${plan.inputs_hash}`);
  const { chain_id } = await runGenesis(`finish --genesis=new-genesis ${previousFlags}`);
  for (const { index, keyFlag, address, endpoint } of nodes) {
    const command = `node --genesis=new-genesis ${keyFlag} --data-directory=data-${index} --threads=1 --archive --index --listen=${address} --api-listen=${new URL(endpoint).host}`;
    const node = spawn(BINARY_PATH, command.split(' '), {
      ...options,
      env: { RUST_LOG: 'warn' },
      stdio: 'inherit',
    });
    const closed = once(node, 'close');
    onTestFinished(async () => {
      const exitStatus = node.exitCode ?? node.signalCode;
      node.kill('SIGKILL');
      await closed;
      expect(exitStatus, `exit status of node ${index}`).toBeNull();
    });
  }
  return chain_id;
}

test('an open draw keeps its tickets and settles on the new chain, and a finished one is pruned', async () => {
  const player = await createPlayer(site, PHONE);
  player.allowsFailedRequests = true;
  for (const [draw, ticketCap] of [2, 4].entries()) {
    await createRecord(site.devnet, 0, defineDraw({ ticketCap }));
    await player.page.goto(`/draw/${draw}`);
    await executeForm(player, `Buy 2 tickets in draw ${draw}`, 'Buy tickets', {
      'Number of tickets': 2,
    });
  }

  await player.overrideConfig({ chain_id: await relaunchChain(site.devnet), checkpoint_url: null });
  await player.clickButton('Reload the page');
  await player.expectSection('Network status', /^$/);
  await player.expectSection('Your tickets', '2 tickets in this draw Tickets 0 to 1');
  await player.submitForm('Buy tickets', { 'Number of tickets': 2 });
  await confirmTransaction(player, 'Buy 2 tickets', 'Repeat it');
  await player.expectSection(
    'Your tickets',
    'Verified You won 500 coins',
    'Tickets 0 to 1 Tickets 2 to 3',
  );
  await player.expectSection('Proof of the result', 'The winners are correct');
  await player.checkPage('draw-relaunched');
  await player.page.goto('/wallet?list=tickets');
  await player.expectContent(
    'Tickets 2 to 3 of draw 1',
    'omits purchases from before the relaunch',
  );
  await player.page.goto('/draw/0');
  await player.expectContent('Pruned');
});
