// Sells a loot box whose content neither the player nor the game can predict or choose.
//
//   node open-loot-box.js DEVNET_DIRECTORY

import { readFile } from 'node:fs/promises';
import { join } from 'node:path';
import { BeaconSampler, Client, Wallet } from '@dervanta/sdk';

// The game publishes this table, and each payment names it, so the odds cannot change afterwards.
const LOOT_TABLE = {
  name: 'Loot box, season 1',
  price: 25n,
  rarities: ['common', 'rare', 'legendary'],
  weights: [900, 95, 5],
};

const directory = process.argv[2] ?? 'devnet';
const readText = (path) => readFile(join(directory, path), 'utf8');
const loadSigner = async (account) =>
  (await Wallet.importFile(await readText(`wallets/account-${account}.json`))).createSigner();
const sampleRarity = (sampler) => LOOT_TABLE.rarities[sampler.sampleWeighted(LOOT_TABLE.weights)];

const devnet = JSON.parse(await readText('devnet.json'));
const client = await Client.connect({
  chainId: devnet.chain_id,
  endpoints: devnet.nodes.map((node) => node.api_url),
  checkpointUrl: devnet.checkpoint_url,
});
const [game, player] = [await loadSigner(0), await loadSigner(1)];

// 1. The player commits by paying, and gives the game the ID of the payment.
const { id, status } = await client.executeOperation(
  player,
  { type: 'transfer', recipient: game.account, amount: LOOT_TABLE.price },
  { memo: LOOT_TABLE.name },
);
if (status !== 'applied') throw new Error(`the payment has status ${status}`);

// 2. The game verifies the payment. A real game also records the ID, to open each box once.
const { sender, expiry, operation, extensions = [] } = await client.getTransactionBody(id);
const { height, value: outcome } = await client.getReceipt(id, { expiry });
const isPaid =
  outcome.type === 'applied' &&
  operation.type === 'transfer' &&
  operation.recipient === game.account &&
  operation.amount === LOOT_TABLE.price &&
  extensions.some(({ text }) => text === LOOT_TABLE.name);
if (!isPaid) throw new Error(`transaction ${id} does not pay for a loot box`);

// 3. The beacon after the payment's block decides. That of the block itself was public while the
//    block was built, and a height chosen in advance may pass before a delayed payment is final.
const rarity = sampleRarity(await client.waitForSampler({ id, height }));
console.log(`Account ${sender} paid at height ${height}, and gets: ${rarity}`);

// 4. Anybody can recompute the result, at any later time.
const beacon = await client.getBeacon(height + 1);
console.log(`Beacon ${beacon.height} gives: ${sampleRarity(new BeaconSampler(beacon, id))}`);
