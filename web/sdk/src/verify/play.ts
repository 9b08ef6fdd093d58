/** The result of a purchase of plays: sampled from its beacon, or read from its settlement. */

import { encodeBigEndian, hashBytes, hashParts } from '../crypto/hash.js';
import { Sampler } from '../crypto/sampler.js';
import { requireField } from '../errors.js';
import { convertSettledPrize, listOutcomeCounts } from '../prize-table.js';
import type { StateSummary } from '../schema/chain.js';
import { encodeValue, type Hex, U53 } from '../schema/codec.js';
import type { HistoryLeaf } from '../schema/history.js';
import type { PendingPlay, PlayId, PrizeTable, TablePrize } from '../schema/market.js';
import {
  MARKET_TABLES,
  PENDING_PLAY_TREE,
  type PendingPlayProof,
  SETTLED_PLAY_TREE,
  type SettledPlayProof,
} from '../schema/market-proofs.js';
import type { LeafProof } from '../schema/proofs.js';
import { checkStateRoot, computeStateRoot } from '../trust/state-checks.js';
import { verifyBeacon } from './beacon.js';
import { verifyHeader } from './header.js';
import { verifyMarketRecord } from './market.js';
import { checkHeight, verifyHistory } from './proofs.js';

const SHUFFLE_ROUND_COUNT = 32;

/** The proven results of a purchase of plays. */
export interface VerifiedPlay extends PlayId {
  table: number;
  /** Account that receives the prizes. */
  recipient: number;
  /** Whether the proof shows the prizes as paid. An `edition` then appears as its new `item`. */
  isSettled: boolean;
  /** One for each play. `outcomeIndex` is an index into the table's outcomes. */
  results: { outcomeIndex: number; prize: TablePrize }[];
}

/** Returns the outcome index of each play. `table` is the record after the block that sold `play`. */
export function sampleOutcomes(randomness: Hex, table: PrizeTable, play: PendingPlay): number[] {
  const seed = hashParts(
    'dervanta/table',
    table.previousBeacon?.beacon.randomness ?? randomness,
    encodeValue(U53, play.table),
  );
  let total = 0;
  const bounds = listOutcomeCounts(table).map((count) => (total += count));
  const sampleValue =
    table.terms.kind === 'series'
      ? createPermutation(seed, total)
      : (position: number) =>
          sampleInteger(
            new Sampler(hashParts('dervanta/play', seed, encodeValue(U53, position))),
            total,
          );
  return Array.from({ length: play.count }, (_, index) => {
    const value = sampleValue(play.firstPosition + index);
    return bounds.findIndex((bound) => value < bound);
  });
}

/** Returns the series `table` with the ID `id` after its pending plays, which `randomness` decides. */
export function settlePendingPlays(randomness: Hex, id: number, table: PrizeTable): PrizeTable {
  const { pendingCount: count, settledCount } = table;
  const remainingCounts = [...table.remainingCounts];
  for (const index of sampleOutcomes(randomness, table, {
    table: id,
    recipient: 0,
    firstPosition: 0,
    count,
  }))
    remainingCounts[index] = (remainingCounts[index] ?? 0) - 1;
  return {
    ...table,
    remainingCounts,
    settledCount: settledCount + count,
    pendingCount: 0,
    previousBeacon: null,
  };
}

/** Returns a swap-or-not shuffle of the integers below `total`, followed by a rotation. */
function createPermutation(seed: Hex, total: number): (position: number) => number {
  const sampler = new Sampler(seed);
  const offset = sampleInteger(sampler, total);
  const pivots = Array.from({ length: SHUFFLE_ROUND_COUNT }, () => sampleInteger(sampler, total));
  const applyRound = (value: number, pivot: number, round: number) => {
    const partner = (pivot + total - value) % total;
    const digest = hashBytes(seed, Uint8Array.of(round), encodeBigEndian(Math.max(value, partner)));
    return parseInt(digest.slice(0, 2), 16) % 2 === 1 ? partner : value;
  };
  return (position) => (pivots.reduce(applyRound, position) + offset) % total;
}

function sampleInteger(sampler: Sampler, bound: number): number {
  return Number(sampler.sampleBelow(BigInt(bound)).value);
}

/** Recomputes the results from the verified `summary` of the purchase's block, and the next beacon. */
export function verifyPendingPlay(
  chainId: Hex,
  summary: StateSummary,
  id: PlayId,
  proof: PendingPlayProof,
): VerifiedPlay {
  checkHeight(id.height, summary.ledger.height);
  const play = requireField(
    verifyMarketRecord(summary, PENDING_PLAY_TREE, id.playIndex, proof.play),
    'play',
  );
  const table = requireField(
    verifyMarketRecord(summary, MARKET_TABLES.table, play.table, proof.table),
    'table',
  );
  const block = verifyBlockRecord(summary, id.height, proof.history);
  const { randomness } = verifyBeacon(chainId, block, {
    height: id.height + 1,
    signature: proof.beacon,
    previousSignature: block.beacon,
    randomness: hashBytes(proof.beacon),
    groupId: block.group.groupId,
    groupPublicKey: block.group.publicKey,
  });
  const results = sampleOutcomes(randomness, table, play).map((outcomeIndex) => ({
    outcomeIndex,
    prize: requireField(table.terms.outcomes[outcomeIndex], 'outcome').prize,
  }));
  return { ...id, table: play.table, recipient: play.recipient, isSettled: false, results };
}

/** Returns the results that the block after the purchase stored, under the verified `summary`. */
export function verifySettledPlay(
  summary: StateSummary,
  id: PlayId,
  { ancestor, play: playProof }: SettledPlayProof,
): VerifiedPlay {
  const height = id.height + 1;
  if (ancestor) {
    const { blockId } = verifyBlockRecord(summary, height + 1, ancestor.history);
    const stateRoot = verifyHeader(blockId, ancestor.header).parentStateRoot;
    checkStateRoot({ height, stateRoot }, computeStateRoot(ancestor.summary));
    summary = ancestor.summary;
  }
  checkHeight(height, summary.ledger.height);
  const { play, results } = requireField(
    verifyMarketRecord(summary, SETTLED_PLAY_TREE, id.playIndex, playProof),
    'play',
  );
  return {
    ...id,
    table: play.table,
    recipient: play.recipient,
    isSettled: true,
    results: results.map(({ outcomeIndex, prize }) => ({
      outcomeIndex,
      prize: convertSettledPrize(prize),
    })),
  };
}

function verifyBlockRecord(summary: StateSummary, height: number, proof: LeafProof<HistoryLeaf>) {
  checkHeight(height, verifyHistory(summary.history, proof));
  const { block } = proof.leaf;
  return requireField(block.type === 'recorded' ? block : null, 'recorded block');
}
