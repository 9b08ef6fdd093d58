/** A player's draws across a real relaunch ceremony. */

import { execFile, spawn } from 'node:child_process';
import { once } from 'node:events';
import { writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import { promisify } from 'node:util';

import { expect, onTestFinished, test } from 'vitest';

import { BINARY_PATH, type Devnet } from '../../sdk/test/support/devnet.js';
import { reservePorts } from '../../sdk/test/support/ports.js';
import { expectText, PHONE, registerSite } from './support/browser.js';
import { connectClient, createRecord, defineDraw, deriveSigner } from './support/ledger.js';
import {
  confirmTransaction,
  createPlayer,
  executeForm,
  getActivity,
  getRequestPath,
} from './support/player.js';

const PUBLIC_SEED = '8f2c61d07b9a4e35a1c6f0d39e7b5248';

const site = registerSite();

/** Runs a node in the directory of `devnet` until the test ends. */
function startNode({ directory }: Devnet, flags: string): void {
  const node = spawn(BINARY_PATH, `node --threads=1 --archive ${flags}`.split(' '), {
    cwd: directory,
    env: { RUST_LOG: 'warn' },
    stdio: 'inherit',
  });
  const closed = once(node, 'close');
  onTestFinished(async () => {
    const exitStatus = node.exitCode ?? node.signalCode;
    node.kill('SIGKILL');
    await closed;
    expect(exitStatus, `exit status of the node with ${flags}`).toBeNull();
  });
}

/** Serves the replaced chain from the data of its first node, and returns the URL. */
async function startArchive(devnet: Devnet): Promise<string> {
  const { firstPort, releasePorts } = await reservePorts(2);
  onTestFinished(releasePorts);
  const [keyFlag, host] = ['--key-directory=archive-keys', `127.0.0.1:${firstPort + 1}`];
  await promisify(execFile)(BINARY_PATH, ['init', keyFlag], { cwd: devnet.directory });
  startNode(
    devnet,
    `--genesis=genesis ${keyFlag} --data-directory=nodes/0/data --listen=127.0.0.1:${firstPort} --api-listen=${host}`,
  );
  return `http://${host}`;
}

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
    startNode(
      devnet,
      `--genesis=new-genesis ${keyFlag} --data-directory=data-${index} --index --listen=${address} --api-listen=${new URL(endpoint).host}`,
    );
  }
  return chain_id;
}

test('an open draw settles on the new chain, and an archive proves the draws and outcomes of the old one', async () => {
  const player = await createPlayer(site, PHONE);
  player.allowsFailedRequests = true;
  for (const [draw, ticketCap] of [2, 4].entries()) {
    await createRecord(site.devnet, 0, defineDraw({ ticketCap }));
    await player.page.goto(`/draw/${draw}`);
    await executeForm(player, `Buy 2 tickets in draw ${draw}`, 'Buy tickets', {
      'Number of tickets': 2,
    });
  }

  const receiptPath = await getActivity(player)
    .getByRole('link', { name: 'Receipt' })
    .last()
    .getAttribute('href');
  const [client, signer] = [await connectClient(site.devnet), deriveSigner(site.devnet, 0)];
  const payment = { type: 'transfer', recipient: 2, amount: 7n } as const;
  const { transaction } = await client.executeOperation(signer, payment);
  await player.page.route('**/v1/transactions*', (route) => route.abort());
  await player.submitForm('Buy tickets', { 'Number of tickets': 1 });
  await player.clickButton('Confirm');
  await expectText(getActivity(player), /(Pending|No receipt yet) Buy 1 ticket/);

  const config = { chain_id: await relaunchChain(site.devnet), checkpoint_url: null };
  await player.overrideConfig(config);
  await player.clickButton('Reload the page');
  await expectText(getActivity(player), 'Outcome unknown Buy 1 ticket');
  await player.page.unroute('**/v1/transactions*');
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

  const archiveUrl = await startArchive(site.devnet);
  player.proxyUrls.push(archiveUrl);
  await player.overrideConfig({
    ...config,
    previous_endpoints: { [site.devnet.chainId]: [archiveUrl] },
  });
  await player.page.reload();
  await player.expectSection('Terms', 'of the chain before a relaunch');
  await player.expectSection('Proof of the result', 'The winners are correct', '(you)');
  await expectText(getActivity(player), /Not executed Buy 1 ticket.* never included it.* Verified/);
  await player.checkPage('draw-of-previous-chain');
  await player.page.goto(String(receiptPath));
  await player.expectContent('Final before the relaunch Buy 2 tickets in draw 1');
  await player.page.goto(getRequestPath(site, transaction));
  await player.expectContent('Final before the relaunch Send 7 coins');
});
