/** The season's payout, and the comparison of the studio's records with the ledger. */

import assert from 'node:assert/strict';
import type { OrderedOperation, VerifiedWinner } from '@dervanta/sdk';
import type { Game } from './game.js';
import type { Player } from './players.js';

const REWARD_MEMO = 'Season reward';
const REWARD_CHANNEL = 0;

/** A real game computes the reward from the player's rank. */
function getReward({ account }: Player): bigint {
  return 100n + BigInt(account % 50);
}

/** A channel applies each number once, so this stores no transaction, only the first number. */
export async function payRewards(
  { client, store, studio }: Game,
  players: Player[],
): Promise<void> {
  const rewards = players.map((player): OrderedOperation => ({
    operation: { type: 'transfer', recipient: player.account, amount: getReward(player) },
    memo: REWARD_MEMO,
  }));
  let firstNumber = store.getValue('first-reward-number');
  if (firstNumber === undefined) {
    const { value: channels } = await client.getChannels(studio.account);
    firstNumber = String(
      channels.find(({ channel }) => channel === REWARD_CHANNEL)?.nextNumber ?? 0,
    );
    store.putEntries([['first-reward-number', firstNumber]]);
  }
  for (;;) {
    const payout = await client.sendInOrder(studio, rewards, {
      channel: REWARD_CHANNEL,
      firstNumber: Number(firstNumber),
      onProgress: (count) => console.log(`  Paid ${count} of ${rewards.length}`),
    });
    if (payout.status === 'applied') return;
    if (payout.status === 'stopped')
      throw new Error(`reward ${payout.appliedCount} failed`, { cause: payout.result });
  }
}

/** Checks that each player got one reward, paid no fee, and holds exactly the reward and the prizes. */
export async function reconcileStatements(
  { client }: Game,
  players: Player[],
  winners: VerifiedWinner[],
): Promise<void> {
  // The SDK checks that the rows of each statement sum to the account's proven balance.
  const statements = await client.getStatements(players.map(({ account }) => account));
  for (const [index, player] of players.entries()) {
    const { rows, closingBalance } = statements[index] ?? assert.fail();
    assert.equal(rows.filter(({ memo }) => memo === REWARD_MEMO).length, 1);
    assert(rows.every(({ fee }) => fee === 0n));
    const prize = winners.find(({ account }) => account === player.account)?.prize;
    assert.equal(closingBalance, getReward(player) + (prize?.type === 'coins' ? prize.amount : 0n));
  }
  const rowCount = statements.reduce((sum, { rows }) => sum + rows.length, 0);
  console.log(`  ${statements.length} statements with ${rowCount} rows are exact`);
}
