/** The season's payout, and the comparison of the studio's records with the ledger. */

import assert from 'node:assert/strict';
import type { VerifiedWinner } from '@dervanta/sdk';
import type { Game } from './game.js';
import type { Player } from './players.js';

const REWARD_MEMO = 'Season reward';
/** Coins for the fees of each reward, including those of attempts that a crash interrupts. */
const FEE_ALLOWANCE = 50n;

/** A real game computes the reward from the player's rank. */
function getReward({ account }: Player): bigint {
  return 100n + BigInt(account % 50);
}

/** A channel applies each number once, so this stores no payment. */
export async function payRewards(game: Game, players: Player[]): Promise<void> {
  const { client, outbox, studio } = game;
  const rewards = players.map((player) => ({
    key: `reward/${player.name}`,
    operation: { type: 'transfer', recipient: player.account, amount: getReward(player) } as const,
  }));
  // A payout must end by the method with which it began, since a channel knows nothing of an outbox.
  if (rewards.some(({ key }) => outbox.hasJob(key))) {
    return outbox.executeJobs(
      rewards.map(({ key, operation }) => ({
        key,
        signTransaction: () => client.signOperation(studio, operation, { memo: REWARD_MEMO }),
      })),
    );
  }
  const { payer, firstNumber } = await selectChannel(game, players);
  const entries = rewards.map(({ operation }) => ({ operation, memo: REWARD_MEMO }));
  for (;;) {
    const payout = await client.sendInOrder(payer, entries, {
      channel: 0,
      firstNumber,
      onProgress: (count) => console.log(`  Paid ${count} of ${rewards.length}`),
    });
    if (payout.status === 'applied') return;
    if (payout.status === 'stopped')
      throw new Error(`reward ${payout.appliedCount} failed`, { cause: payout.result });
  }
}

/**
 * Reading a channel's next number reserves nothing, so the season pays from an account of its own,
 * whose numbers no other list can take. A store that names a number of the studio's channel keeps it.
 */
async function selectChannel(
  { client, outbox, store, studio, deriveWallet }: Game,
  players: Player[],
) {
  const storedNumber = store.getValue('first-reward-number');
  if (storedNumber !== undefined) return { payer: studio, firstNumber: Number(storedNumber) };
  const amount = players.reduce((sum, player) => sum + getReward(player) + FEE_ALLOWANCE, 0n);
  const { publicKey } = deriveWallet('reward-payer');
  const { created } = await outbox.executeJob('reward-payer', () =>
    client.signOperation(studio, { type: 'create_account', publicKey, amount }),
  );
  assert(created.type === 'account');
  return { payer: deriveWallet('reward-payer', created.id).createSigner(), firstNumber: 0 };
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
    assert.equal(rows.filter(({ cause }) => cause === 'transfer').length, 1);
    assert(rows.every(({ fee }) => fee === 0n));
    const prize = winners.find(({ account }) => account === player.account)?.prize;
    assert.equal(closingBalance, getReward(player) + (prize?.type === 'coins' ? prize.amount : 0n));
  }
  const rowCount = statements.reduce((sum, { rows }) => sum + rows.length, 0);
  console.log(`  ${statements.length} statements with ${rowCount} rows are exact`);
}
