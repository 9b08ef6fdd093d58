/** The season's payout, and the comparison of the studio's records with the ledger. */

import assert from 'node:assert/strict';
import type { VerifiedWinner } from '@dervanta/sdk';
import type { Game } from './game.js';
import type { Player } from './players.js';

const REWARD_MEMO = 'Season 1 reward';
const BATCH_LENGTH = 250;

/** A real game computes the reward from the player's rank. */
function getReward({ account }: Player): bigint {
  return 100n + BigInt(account % 50);
}

export async function payRewards(
  { client, outbox, studio }: Game,
  players: Player[],
): Promise<void> {
  for (let offset = 0; offset < players.length; offset += BATCH_LENGTH) {
    const batch = players.slice(offset, offset + BATCH_LENGTH);
    await outbox.executeJobs(
      batch.map((player) => ({
        key: `reward/${player.name}`,
        signTransaction: () =>
          client.signOperation(
            studio,
            { type: 'transfer', recipient: player.account, amount: getReward(player) },
            { memo: REWARD_MEMO },
          ),
      })),
    );
    console.log(`  Paid ${offset + batch.length} of ${players.length}`);
  }
}

/** Checks that each player got one reward, paid no fee, and holds exactly the reward and the prizes. */
export async function reconcileStatements(
  { client, outbox }: Game,
  players: Player[],
  winners: VerifiedWinner[],
): Promise<void> {
  // The SDK checks that the rows of each statement sum to the account's proven balance.
  const statements = await client.getStatements(players.map(({ account }) => account));
  for (const [index, player] of players.entries()) {
    const { rows, closingBalance } = statements[index] ?? assert.fail();
    const rewardIds = rows
      .filter(({ memo }) => memo === REWARD_MEMO)
      .map((row) => row.transactionId);
    assert.deepEqual(rewardIds, [outbox.getReceipt(`reward/${player.name}`).id]);
    assert(rows.every(({ fee }) => fee === 0n));
    const prize = winners.find(({ account }) => account === player.account)?.prize;
    assert.equal(closingBalance, getReward(player) + (prize?.type === 'coins' ? prize.amount : 0n));
  }
  const rowCount = statements.reduce((sum, { rows }) => sum + rows.length, 0);
  console.log(`  ${statements.length} statements with ${rowCount} rows are exact`);
}
