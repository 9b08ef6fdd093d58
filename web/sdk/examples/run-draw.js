// Runs a prize draw on a devnet, and verifies its winners.
//
//   node run-draw.js DEVNET_DIRECTORY

import { readFile } from 'node:fs/promises';
import { join } from 'node:path';
import { Client, Wallet } from '@dervanta/sdk';

const directory = process.argv[2] ?? 'devnet';
const readText = (path) => readFile(join(directory, path), 'utf8');

const devnet = JSON.parse(await readText('devnet.json'));
const client = await Client.connect({
  chainId: devnet.chain_id,
  endpoints: devnet.nodes.map((node) => node.api_url),
  checkpointUrl: devnet.checkpoint_url,
});

async function applyOperation(account, operation) {
  const wallet = await Wallet.importFile(await readText(`wallets/account-${account}.json`));
  const result = await client.executeOperation(wallet.createSigner(), operation);
  if (result.status !== 'applied') throw new Error(`${operation.type}: ${result.status}`);
  return result;
}

const { created, height } = await applyOperation(0, {
  type: 'create_draw',
  name: 'Example draw',
  ticketPrice: 10n,
  ticketCap: 6,
  closeTimeMs: BigInt((await client.getChainTimeMs()) + 600_000),
  prizes: [
    { type: 'coins', amount: 500n },
    { type: 'coins', amount: 100n },
  ],
});
const draw = created.id;
console.log(`Created draw ${draw} at height ${height}`);

// The last purchase reaches the cap and closes the draw.
await Promise.all(
  [1, 2, 3].map((account) =>
    applyOperation(account, { type: 'buy_tickets', draw, ticketCount: 2 }),
  ),
);
for await (const event of client.streamEvents({ topics: ['draw'], after: height })) {
  if (event.unverifiedChange.draw === draw && event.unverifiedChange.status === 'settled') break;
}

const { beacon, winners } = await client.verifyDraw(draw);
console.log(`Verified beacon ${beacon.height}, signed by group ${beacon.groupId}`);
for (const [prizeIndex, { ticket, account }] of winners.entries()) {
  console.log(`Prize ${prizeIndex}: ticket ${ticket} of account ${account}`);
}
