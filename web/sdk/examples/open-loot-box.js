// Sells loot boxes whose content neither the player nor the game can predict or choose, and only
// while the game can deliver every possible prize.
//
//   node open-loot-box.js DEVNET_DIRECTORY

import { readFile } from 'node:fs/promises';
import { join } from 'node:path';
import { isDeepStrictEqual } from 'node:util';
import {
  BeaconSampler,
  Client,
  computeTransactionId,
  describeBody,
  hashDocument,
  Wallet,
} from '@dervanta/sdk';

// The game publishes this table, and each payment names it, so the odds cannot change afterwards.
const LOOT_TABLE = {
  name: 'Loot box, season 1',
  price: 25n,
  rarities: ['common', 'rare', 'legendary'],
  weights: [900, 95, 5],
  supplyCaps: [1_000_000, 10_000, 2],
};

const directory = process.argv[2] ?? 'devnet';
const readText = (path) => readFile(join(directory, path), 'utf8');
const loadSigner = async (account) =>
  (await Wallet.importFile(await readText(`wallets/account-${account}.json`))).createSigner();

const devnet = JSON.parse(await readText('devnet.json'));
const client = await Client.connect({
  chainId: devnet.chain_id,
  endpoints: devnet.nodes.map((node) => node.api_url),
  checkpointUrl: devnet.checkpoint_url,
});
const [game, ...players] = await Promise.all([0, 1, 2, 3].map(loadSigner));
const PAYMENT = { type: 'transfer', recipient: game.account, amount: LOOT_TABLE.price };

async function sendUntilDecided(transaction) {
  for (;;) {
    const result = await client.sendTransaction(transaction);
    if (result.status !== 'unknown') return result;
  }
}

/** Applies an operation of the game once, and returns what it has created. */
async function applyOperation(operation, memo) {
  for (;;) {
    const result = await sendUntilDecided(await client.signOperation(game, operation, { memo }));
    if (result.status === 'applied') return result.created;
    const cause = result.failure ?? result.status;
    if (!['expired', 'fee_below_price', 'block_limit_exceeded'].includes(cause))
      throw new Error(`${operation.type} ended with ${cause}`);
  }
}

const metadata = {
  uri: 'https://game.example/loot-table.json',
  hash: hashDocument(Buffer.from(JSON.stringify(LOOT_TABLE.weights))),
};
const collections = await Promise.all(
  LOOT_TABLE.rarities.map((name, rarity) => {
    const supplyCap = LOOT_TABLE.supplyCaps[rarity];
    return applyOperation({ type: 'create_collection', name, supplyCap, metadata, royaltyPpm: 0 });
  }),
);

// The items of each rarity that are neither won nor reserved. A real game stores these counts in its
// database, together with each box's payment and delivery, before it sends either transaction.
let freeCounts = LOOT_TABLE.supplyCaps;
const paymentIds = new Set();

/** Runs on the game's server. `request` is a player's payment that names the game as its sponsor. */
async function sellBox(request) {
  const { steps, payer, memo } = describeBody(request.body);
  const operations = steps.map(({ operation }) => operation);
  if (!isDeepStrictEqual([operations, payer, memo], [[PAYMENT], game.account, LOOT_TABLE.name]))
    throw new Error('the request does not pay for a loot box');
  const payment = await game.sponsorTransaction(client.chainId, request, 100n);
  const id = computeTransactionId(client.chainId, payment.body);
  if (paymentIds.has(id)) throw new Error(`payment ${id} has a box already`);

  // 1. Every unopened box may win the rarest item, so it reserves one item of each rarity. The payment
  //    cannot execute without the game's signature, so nobody pays without a reservation.
  if (freeCounts.includes(0)) throw new Error('no box is for sale, since a prize may run out');
  freeCounts = freeCounts.map((count) => count - 1);
  paymentIds.add(id);
  const { status, height } = await sendUntilDecided(payment);

  // 2. The beacon after the payment's block decides. That of the block itself was public while the
  //    block was built, and a height chosen in advance may pass before a delayed payment is final.
  const sampler = status === 'applied' ? await client.waitForSampler({ id, height }) : undefined;
  const rarity = sampler?.sampleWeighted(LOOT_TABLE.weights);
  freeCounts = freeCounts.map((count, index) => (index === rarity ? count : count + 1));
  if (rarity === undefined) throw new Error(`the payment has status ${status}`);

  // 3. The game delivers the reserved item.
  const [collection, recipient] = [collections[rarity].id, payment.body.sender];
  const { firstItem } = await applyOperation(
    { type: 'mint_editions', collection, count: 1, recipient },
    id,
  );
  return { id, height, item: firstItem };
}

/** Runs on the player's device. */
async function buyBox(player) {
  const options = { memo: LOOT_TABLE.name, sponsor: game.account };
  const { id, height, item } = await sellBox(await client.signOperation(player, PAYMENT, options));
  const { edition } = (await client.getItem(item)).value;
  const { name } = (await client.getCollection(edition.collection)).value.terms;
  console.log(
    `Account ${player.account} paid at height ${height}, and gets: ${name}, item ${item}`,
  );

  // 4. Anybody can recompute the result, at any later time.
  const beacon = await client.getBeacon(height + 1);
  const rarity = new BeaconSampler(beacon, id).sampleWeighted(LOOT_TABLE.weights);
  console.log(
    `Beacon ${beacon.height} gives account ${player.account}: ${LOOT_TABLE.rarities[rarity]}`,
  );
}

// Only two legendary items exist, so the last of three simultaneous buyers is refused.
await Promise.all(
  players.map((player) =>
    buyBox(player).catch((error) => console.log(`Account ${player.account}: ${error.message}`)),
  ),
);
