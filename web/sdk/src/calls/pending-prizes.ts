/** The prizes of pending plays, which the next block pays before its transactions. */

import type { PrizeTable, TablePrize } from '../schema/market.js';
import { findRoot, MARKET_TABLES, PENDING_PLAY_TREE } from '../schema/market-proofs.js';
import { type CallOptions, waitUntil } from '../timing.js';
import type { BodyDescription } from '../transaction/group.js';
import type { Records } from '../transaction/simulated-state.js';
import { Simulation } from '../transaction/simulation.js';
import { sampleOutcomes } from '../verify/play.js';
import type { Reader } from './reader.js';

/** The failures that a prize can remove. */
const SHORTAGE_CODES = [
  'insufficient_balance',
  'insufficient_fee',
  'not_item_owner',
  'unknown_item',
];
/** A block is late once a round and this many network delays have passed. */
const BLOCK_DELAY_COUNT = 4;
const POLL_INTERVAL_MS = 100;

/** Returns whether the next block settles a play. */
export function hasPendingPlays(state: Parameters<typeof findRoot>[0]): boolean {
  return Boolean(findRoot(state, PENDING_PLAY_TREE)?.leafCount);
}

/** Returns whether the prizes of a block after `failure.height` could remove `failure`. No read lists plays by recipient. */
export async function canPrizeRemoveFailure(
  reader: Reader,
  failure: { code: string; height: number },
  options: CallOptions,
): Promise<boolean> {
  if (!SHORTAGE_CODES.includes(failure.code)) return false;
  const context = await reader.getRecentContext(options);
  return context.height > failure.height || hasPendingPlays(context);
}

/** Waits until the client has verified a block after `height`, or until that block is late. */
export async function waitForNextBlock(
  reader: Reader,
  height: number,
  options: CallOptions,
): Promise<void> {
  const { roundIntervalMs, networkDelayMs } = reader.view.keys.genesis.parameters;
  const deadlineMs = performance.now() + roundIntervalMs + BLOCK_DELAY_COUNT * networkDelayMs;
  while (reader.view.highestHeight <= height && performance.now() < deadlineMs) {
    await waitUntil(performance.now() + Math.max(networkDelayMs, POLL_INTERVAL_MS), options.signal);
    await reader.getRecentContext(options, 0);
  }
}

/** Adds the prizes of the pending plays of fixed odds among `provenTables` to their sources in `records`, if a cap is near. */
export async function mintPendingPrizes(
  reader: Reader,
  description: BodyDescription,
  records: Records,
  provenTables: Map<number, PrizeTable>,
  options: CallOptions,
): Promise<void> {
  const tables = [...provenTables].filter(
    ([, { terms, pendingCount }]) => terms.kind === 'fixed_odds' && pendingCount > 0,
  );
  if (tables.length === 0) return;
  const upperBounds = structuredClone(records);
  for (const [, { terms, pendingCount }] of tables)
    for (const { prize } of terms.outcomes) mintPrize(upperBounds, prize, pendingCount);
  const trial = new Simulation(description, upperBounds, await reader.getRecentContext(options));
  if (trial.findFailure()?.code !== 'supply_cap_exceeded') return;

  for (const [id] of tables) {
    // This read follows those of the sources, so they include none of these prizes.
    const { state, record } = await reader.findRecord(MARKET_TABLES.table, id, options);
    if (!record?.pendingCount) continue;
    const randomness = await reader.findPlayRandomness(state, record, options);
    if (!randomness) continue;
    const plays = { table: id, recipient: 0, firstPosition: 0, count: record.pendingCount };
    for (const index of sampleOutcomes(randomness, record, plays))
      mintPrize(records, record.terms.outcomes[index]?.prize, 1);
  }
}

function mintPrize(records: Records, prize: TablePrize | undefined, count: number): void {
  if (prize?.type === 'amount') {
    const asset = records.asset.get(prize.asset);
    if (asset) asset.supply += prize.amount * BigInt(count);
  } else if (prize?.type === 'edition') {
    const collection = records.collection.get(prize.collection);
    if (collection) collection.mintedCount += count;
  }
}
