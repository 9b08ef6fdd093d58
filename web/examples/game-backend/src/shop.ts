/** The game's currency, its loot boxes, and a resale that earns a commission. */

import assert from 'node:assert/strict';
import { buildPlay, COIN, formatUnits, hashDocument, type Operation } from '@dervanta/sdk';
import type { Game } from './game.js';
import type { Player } from './players.js';

const GEM_DECIMALS = 2;
const [STARTING_GEMS, BOX_PRICE, BID_PRICE] = [1000n, 250n, 600n];
const SEASON_MS = 90 * 24 * 3_600_000;

async function createRecord({ client, outbox, studio }: Game, key: string, operation: Operation) {
  const { created } = await outbox.executeJob(key, () => client.signOperation(studio, operation));
  assert('id' in created);
  return created.id;
}

/** Creates the currency, and mints it with a key whose thief could get no more than its budgets. */
export async function issueGems(game: Game, players: Player[]): Promise<number> {
  const { client, outbox, studio, deriveWallet } = game;
  const asset = await createRecord(game, 'gems', {
    type: 'create_asset',
    name: 'Gems',
    decimals: GEM_DECIMALS,
  });
  const [wallet, playerCount] = [deriveWallet('minter'), BigInt(players.length)];
  const grant = await createRecord(game, 'minter', {
    type: 'create_grant',
    publicKey: wallet.publicKey,
    expiryTimeMs: (await client.getChainTimeMs()) + SEASON_MS,
    permissions: ['mint'],
    budgets: [
      { kind: { type: 'spending', asset: COIN }, amount: 200n * playerCount },
      { kind: { type: 'minting', asset }, amount: STARTING_GEMS * playerCount },
    ],
    counterparties: [],
    version: (await client.getGrantStatus(studio.account)).value.version,
  });
  const minter = wallet.createScopedSigner(studio.account, grant);
  await outbox.executeJobs(
    players.map(({ name, account: recipient }) => ({
      key: `gems/${name}`,
      signTransaction: () =>
        client.signOperation(minter, {
          type: 'mint_asset',
          asset,
          amount: STARTING_GEMS,
          recipient,
        }),
    })),
  );
  return asset;
}

/** Each player opens a box, whose prize the ledger delivers. Returns the items that were won. */
export async function openBoxes(game: Game, players: Player[], asset: number) {
  const { client, outbox, studio } = game;
  const collection = await createRecord(game, 'relics', {
    type: 'create_collection',
    name: 'Relics',
    supplyCap: 1_000_000,
    metadata: { uri: 'https://game.example/relics.json', hash: hashDocument(Buffer.from('{}')) },
    royaltyPpm: 0,
  });
  const id = await createRecord(game, 'box', {
    type: 'create_table',
    name: 'Relic box',
    kind: 'fixed_odds',
    asset,
    price: BOX_PRICE,
    outcomes: [
      { weight: 10, prize: { type: 'edition', collection } },
      { weight: 30, prize: { type: 'amount', asset, amount: 100n } },
      { weight: 60, prize: { type: 'nothing' } },
    ],
  });
  const { value: table } = await client.getPlayableTable(id);
  await outbox.executeJobs(
    players.map(({ name, account, wallet }) => ({
      key: `box/${name}`,
      signTransaction: () =>
        client.signOperation(wallet.createSigner(), buildPlay(id, table, account), {
          sponsor: studio,
        }),
    })),
  );
  const wins: { player: Player; item: number }[] = [];
  for (const player of players) {
    const { results } = await client.waitForPlay(outbox.getReceipt(`box/${player.name}`), {
      settled: true,
    });
    for (const { prize } of results)
      if (prize.type === 'item') wins.push({ player, item: prize.id });
  }
  console.log(`  ${players.length} verified boxes held ${wins.length} relics`);
  return wins;
}

/** `bidder` makes an offer for `item`, and its owner sells it. The studio gets 5%. */
export async function sellRelic(
  { client, outbox, studio }: Game,
  { player, item }: { player: Player; item: number },
  bidder: Player,
  asset: number,
): Promise<void> {
  const sponsor = studio;
  await outbox.executeJob('offer', async () => {
    const operation: Operation = {
      type: 'create_offer',
      target: { type: 'item', id: item },
      asset,
      price: BID_PRICE,
      quantity: 1,
      expiryTimeMs: (await client.getChainTimeMs()) + SEASON_MS,
      commission: { recipient: studio.account, sharePpm: 50_000 },
    };
    return client.signOperation(bidder.wallet.createSigner(), operation, { sponsor });
  });
  await outbox.executeJob('sale', async () => {
    const { operation, itemVersions } = (await client.findBestOffer(item, asset)) ?? assert.fail();
    return client.signOperation(player.wallet.createSigner(), operation, { sponsor, itemVersions });
  });
  const { closingBalance } = await client.getAssetStatement(studio.account, asset);
  console.log(`  The studio has earned ${formatUnits(closingBalance, GEM_DECIMALS)} gems`);
}
