/** The game's collection, and a trade between players. */

import assert from 'node:assert/strict';
import { hash } from 'node:crypto';
import {
  describeBody,
  formatTransaction,
  MAX_MINT_COUNT,
  parseTransaction,
  type Transaction,
} from '@dervanta/sdk';
import type { Game } from './game.js';
import type { Player } from './players.js';

/** One side of a swap. */
interface Offer {
  player: Player;
  item: number;
}

/** Mints a whole collection to the studio. Returns the first item; up to 9,999 more follow its ID. */
export async function mintCollection(
  { client, outbox, studio }: Game,
  supplyCap: number,
): Promise<number> {
  const { created } = await outbox.executeJob('collection', () =>
    client.signOperation(studio, {
      type: 'create_collection',
      name: 'Dragons',
      supplyCap,
      metadata: {
        uri: 'https://game.example/dragons.json',
        hash: hash('sha256', '{"species":"dragon"}'),
      },
      royaltyPpm: 50_000,
    }),
  );
  assert(created.type === 'collection');
  const collection = created.id;
  await outbox.executeJobs(
    Array.from({ length: Math.ceil(supplyCap / MAX_MINT_COUNT) }, (_, index) => ({
      key: `mint/${index}`,
      signTransaction: () =>
        client.signOperation(studio, {
          type: 'mint_editions',
          collection,
          count: Math.min(MAX_MINT_COUNT, supplyCap - index * MAX_MINT_COUNT),
          recipient: studio.account,
        }),
    })),
  );
  assert.equal((await client.getCollection(collection)).value.mintedCount, supplyCap);
  const firstMint = outbox.getReceipt('mint/0').created;
  assert(firstMint.type === 'items');
  return firstMint.firstItem;
}

/** Gives each player the item of their offer, and lets them swap those. */
export async function swapItems(game: Game, left: Offer, right: Offer): Promise<void> {
  const { client, outbox, studio } = game;
  const itemVersions = await readVersions(game, [left, right]);
  await outbox.executeJob('gifts', () =>
    client.signGroup(
      [left, right].map(({ player, item }) => ({
        signer: studio,
        operation: describeTransfer(item, player),
      })),
      { itemVersions },
    ),
  );
  await outbox.executeJob('swap', () => signSwap(game, left, right));
  const getOwner = async (item: number) => (await client.getItem(item)).value.owner;
  assert.deepEqual(await getOwner(left.item), { type: 'account', id: right.player.account });
  assert.deepEqual(await getOwner(right.item), { type: 'account', id: left.player.account });
}

/** Passes one transaction, as text, between three parties that share no key. */
async function signSwap(game: Game, left: Offer, right: Offer): Promise<Transaction> {
  const { client, studio } = game;
  const { chainId } = client;
  const leftTransfer = describeTransfer(left.item, right.player);
  const rightTransfer = describeTransfer(right.item, left.player);

  // The left player proposes. Parties that are only named by their account sign later.
  const proposal = await client.signGroup(
    [
      { signer: left.player.wallet, operation: leftTransfer },
      { signer: right.player.account, operation: rightTransfer },
    ],
    {
      sponsor: studio.account,
      validForMs: 600_000,
      itemVersions: await readVersions(game, [left, right]),
    },
  );
  const proposalText = formatTransaction(chainId, proposal);

  // The right player signs only after checking every step, who pays, and that a cancellation revokes it.
  const received = parseTransaction(chainId, proposalText);
  const { steps, payer } = describeBody(received.body);
  assert.equal(payer, studio.account);
  assert.deepEqual(steps, [
    { signer: { type: 'account', id: left.player.account }, operation: leftTransfer },
    { signer: { type: 'account', id: right.player.account }, operation: rightTransfer },
  ]);
  await client.checkAcceptedVersions(received, right.player.account);
  const accepted = await right.player.wallet.createSigner().signTransaction(chainId, received);
  const acceptedText = formatTransaction(chainId, accepted);

  // The studio pays no fee for a swap that would fail, and signs nothing but a fee of up to 1,000.
  const request = parseTransaction(chainId, acceptedText);
  assert.equal(await client.predictFailure(request), undefined);
  return studio.sponsorTransaction(chainId, request, 1000n);
}

/** A group applies only while the items that it moves have these versions. */
function readVersions({ client }: Game, offers: Offer[]) {
  return Promise.all(
    offers.map(async ({ item }) => ({ item, version: (await client.getItem(item)).value.version })),
  );
}

function describeTransfer(item: number, recipient: Player) {
  return { type: 'transfer_item', item, recipient: recipient.account } as const;
}
