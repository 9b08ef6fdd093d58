/** The season's two draws. */

import assert from 'node:assert/strict';
import { hash } from 'node:crypto';
import {
  computeLowestOdds,
  type DrawRule,
  type DrawTerms,
  type VerifiedWinner,
  type Wallet,
} from '@dervanta/sdk';
import type { Game } from './game.js';
import { JobError } from './outbox.js';
import type { Player } from './players.js';

const SALES_END_CODES = ['draw_not_open', 'draw_closed'];

/** Runs a free draw with one ticket for each of `players`, and returns its verified winners. */
export async function runTieredDraw(
  game: Game,
  players: Player[],
  prizeItem: number,
): Promise<VerifiedWinner[]> {
  const { client } = game;
  // Anybody can create accounts, so a limit alone would not keep strangers from the free tickets.
  const admissionWallet = game.deriveWallet('admission');
  const draw = await createDraw(game, 3_600_000, {
    name: 'Launch giveaway',
    ticketPrice: 0n,
    ticketCap: players.length,
    prizes: [{ type: 'item', id: prizeItem }],
    rules: [
      { type: 'prize_tier', winnerCount: 10, amount: 500n, revenueSharePpm: 0 },
      { type: 'prize_tier', winnerCount: 90, amount: 50n, revenueSharePpm: 0 },
      { type: 'prize_tier', winnerCount: 400, amount: 10n, revenueSharePpm: 0 },
      { type: 'account_limit', ticketCount: 1 },
      { type: 'admission_key', publicKey: admissionWallet.publicKey },
      {
        type: 'document',
        uri: 'https://game.example/rules.txt',
        hash: hash('sha256', 'Adults only.'),
      },
    ],
  });
  const { value: record } = await client.getDraw(draw);
  // After a restart, the draw may have sold out.
  if (record.ticketCount < players.length) {
    const { winProbability } = computeLowestOdds(record, 1);
    console.log(`  A ticket wins with a probability of at least ${winProbability.toFixed(3)}`);
  }

  // The last ticket closes the draw.
  await buyTickets(game, draw, players, 0n, [admissionWallet]);
  if ((await client.waitForDraw(draw)).value.ticketCount === 0) return [];
  const { winners, beacon } = await client.verifyDraw(draw);
  console.log(`  Beacon ${beacon.height} selected ${winners.length} winners`);
  return winners;
}

/** Runs a lottery that needs more tickets than `buyers` take, and so returns their coins. */
export async function runRefundedDraw(game: Game, buyers: Player[]): Promise<void> {
  const { client } = game;
  const [ticketPrice, durationMs] = [5n, 10_000 + 4 * client.genesis.parameters.roundIntervalMs];
  const draw = await createDraw(game, durationMs, {
    name: 'Weekly lottery',
    ticketPrice,
    ticketCap: 10_000,
    prizes: [],
    rules: [
      { type: 'prize_tier', winnerCount: 3, amount: 0n, revenueSharePpm: 900_000 },
      { type: 'min_ticket_count', ticketCount: 2 * buyers.length + 1 },
      { type: 'fixed_date' },
    ],
  });
  await buyTickets(game, draw, buyers, ticketPrice, []);
  const { status, ticketCount } = (await client.waitForDraw(draw)).value;
  assert.equal(status.type, 'refunded');
  console.log(`  The draw refunded ${ticketCount} tickets`);
}

async function createDraw(
  { client, outbox, studio }: Game,
  durationMs: number,
  terms: Omit<DrawTerms, 'closeTimeMs'> & { rules: DrawRule[] },
): Promise<number> {
  const { created } = await outbox.executeJob(`draw/${terms.name}`, async () => {
    const closeTimeMs = BigInt((await client.getChainTimeMs()) + durationMs);
    return client.signOperation(studio, { type: 'create_draw', ...terms, closeTimeMs });
  });
  assert(created.type === 'draw');
  return created.id;
}

/** Each of `buyers` signs for one ticket at `total`, and the studio pays the fee, until the sales end. */
async function buyTickets(
  { client, outbox, store, studio }: Game,
  draw: number,
  buyers: Player[],
  total: bigint,
  cosigners: Wallet[],
): Promise<void> {
  // After a restart, a buyer whose purchase failed may have another key.
  if (store.getValue(`sales-end/${draw}`)) return;
  // Once the client knows the close time, a late purchase expires within a few blocks.
  await client.getDraw(draw);
  const jobs = buyers.map(({ name, wallet }) => ({
    key: `ticket/${draw}/${name}`,
    signTransaction: () =>
      client.signOperation(
        wallet.createSigner(),
        { type: 'buy_tickets', draw, ticketCount: 1, total },
        { sponsor: studio, cosigners },
      ),
  }));
  try {
    await outbox.executeJobs(jobs);
  } catch (error) {
    // The sales may have ended while this process was down.
    if (!(error instanceof JobError && SALES_END_CODES.includes(error.code))) throw error;
    store.putEntries([[`sales-end/${draw}`, error.code]]);
    console.log(`  ${error.message}`);
  }
}
