/** Recomputation of a draw's winners, with every intermediate value. */

import { hashParts } from '../crypto/hash.js';
import { type Sample, Sampler } from '../crypto/sampler.js';
import { countSampledTickets, filterRules, listAwardedPrizes } from '../draw.js';
import { requireField, VerificationError } from '../errors.js';
import type { CertifiedState } from '../schema/chain.js';
import { encodeValue, type Hex, U53 } from '../schema/codec.js';
import type { Draw, Prize, Purchase, Winner } from '../schema/draw.js';
import { yieldToEventLoop } from '../timing.js';
import type { VerifiedBeacon } from './beacon.js';
import { checkHeight } from './proofs.js';
import { type NumberedPurchase, TicketList } from './ticket-list.js';

/** Purchases that one task hashes, so that a slow device still handles input and renders. */
const TASK_PURCHASE_COUNT = 2500;

/** The winner of the prize with the same index, with the step of the shuffle that selected it. */
export interface VerifiedWinner extends Winner {
  prize: Prize;
  sample: Sample;
  /** Prize `i` goes to the ticket at position `i + sample.value` of the partly shuffled tickets. */
  position: number;
  /** Index of the earlier prize whose swap moved the ticket to `position`, if any did. */
  movedByPrize: number | null;
  /** The ticket that this prize's swap moves from position `i` to `position`. */
  displacedTicket: number;
  /** The purchase that holds the ticket. With fixed odds, the unsold tickets are a last one by the creator. */
  purchase: NumberedPurchase;
}

/** A closed or settled draw, with each step from the certified state to its winners. */
export interface VerifiedDraw {
  drawId: number;
  /** Height of the state or the history root that proves `draw`. */
  height: number;
  /** That state; `null` if a checkpoint commits to the history root of a proof file. */
  state: CertifiedState | null;
  draw: Draw;
  /** The complete ticket list. Its `hash` equals `draw.ticketListHash`. */
  tickets: TicketList;
  /** The beacon of the height after the closing block, or that of a `previous_beacon` rule. */
  beacon: VerifiedBeacon;
  /** Timestamp of the closing block; `null` under protocol version 1 or before a relaunch. `draw` has the opening time. */
  closingTimeMs: number | null;
  /** Seed of the sampler, derived from the beacon's randomness and `drawId`. */
  seed: Hex;
  /** Winners in prize order. Prizes beyond the number of tickets go back to the creator. */
  winners: VerifiedWinner[];
}

/** Progress of a verification. The stages come in the order listed; a failover repeats `tickets`. */
export type DrawProgress =
  | { stage: 'record' }
  | { stage: 'beacon' }
  | { stage: 'tickets'; hashedCount: number; purchaseCount: number }
  | { stage: 'winners' };

/** Settings of one verification of a draw. */
export interface DrawOptions {
  signal?: AbortSignal;
  /** Called at the start of each stage, and after each page of the ticket list. */
  onProgress?: (progress: DrawProgress) => void;
}

/**
 * Returns the height of the beacon that decides `draw`, which must be closed or settled. With a
 * `previous_beacon` rule, it is a height of the previous chain.
 */
export function getBeaconHeight(
  drawId: number,
  { status, rules }: Draw,
  stateHeight?: number,
): number {
  const [previous] = filterRules(rules, 'previous_beacon');
  if (status.type === 'closed' || status.type === 'settled')
    return previous?.beacon.height ?? status.closingHeight + 1;
  const suffix = stateHeight === undefined ? '' : ` at height ${stateHeight}`;
  const message = `draw ${drawId} is ${status.type}, so it has no winners${suffix}`;
  throw new VerificationError('draw_not_closed', message);
}

/** Checks that `pages` hold the complete ticket list of `draw`. */
export async function verifyTickets(
  draw: Draw,
  pages: AsyncIterable<Purchase[]> | Iterable<Purchase[]>,
  { signal, onProgress }: DrawOptions,
): Promise<TicketList> {
  const { purchaseCount } = draw;
  const tickets = new TicketList(draw.ticketListFormat);
  onProgress?.({ stage: 'tickets', hashedCount: 0, purchaseCount });
  for await (const page of pages) {
    for (let index = 0; index < page.length; index += TASK_PURCHASE_COUNT) {
      await yieldToEventLoop(signal);
      tickets.appendPurchases(page.slice(index, index + TASK_PURCHASE_COUNT));
    }
    onProgress?.({ stage: 'tickets', hashedCount: tickets.purchaseCount, purchaseCount });
    signal?.throwIfAborted();
  }
  if (tickets.hash !== draw.ticketListHash) {
    const message = 'the ticket list does not hash to the certified ticket_list_hash';
    throw new VerificationError('ticket_list_mismatch', message);
  }
  return tickets;
}

/** Returns the first `prizeCount` steps of the shuffle of a draw's tickets, and its seed. */
export function shuffleTickets(
  randomness: Hex,
  drawId: number,
  ticketCount: number,
  prizeCount: number,
) {
  const seed = hashParts('dervanta/draw', randomness, encodeValue(U53, drawId));
  return { seed, steps: new Sampler(seed).sampleDistinct(ticketCount, prizeCount) };
}

/** Selects the winners of `prizeCount` prizes, uniformly and without replacement over tickets. */
export function selectWinners(
  randomness: Hex,
  drawId: number,
  tickets: TicketList,
  prizeCount: number,
  unsold: Purchase = { buyer: 0, ticketCount: 0 },
): { seed: Hex; winners: Omit<VerifiedWinner, 'prize'>[] } {
  const { seed, steps } = shuffleTickets(
    randomness,
    drawId,
    tickets.ticketCount + unsold.ticketCount,
    prizeCount,
  );
  const unsoldPurchase = {
    ...unsold,
    purchaseIndex: tickets.purchaseCount,
    firstTicket: tickets.ticketCount,
  };
  const winners = steps.map(
    ({ sample, position, element: ticket, movedByStep, displacedElement }) => {
      const purchase = ticket < tickets.ticketCount ? tickets.findPurchase(ticket) : unsoldPurchase;
      const swap = { position, movedByPrize: movedByStep, displacedTicket: displacedElement };
      return { ticket, account: purchase.buyer, sample, ...swap, purchase };
    },
  );
  return { seed, winners };
}

/** Recomputes the winners from verified `inputs`, and compares them with any settled ones. */
export function verifyWinners<
  Inputs extends Omit<VerifiedDraw, 'closingTimeMs' | 'seed' | 'winners'>,
>(inputs: Inputs): Inputs & VerifiedDraw {
  const { drawId, draw, tickets, beacon } = inputs;
  checkHeight(getBeaconHeight(drawId, draw), beacon.height);
  const prizes = listAwardedPrizes(draw, tickets.ticketCount);
  const result = selectWinners(beacon.randomness, drawId, tickets, prizes.length, {
    buyer: draw.creator,
    ticketCount: countSampledTickets(draw, tickets.ticketCount) - tickets.ticketCount,
  });
  if (draw.status.type === 'settled' && !areWinnersEqual(draw.status.winners, result.winners)) {
    const message = `the settled winners of draw ${drawId} differ from the recomputed winners`;
    throw new VerificationError('winners_mismatch', message);
  }
  const winners = result.winners.map((winner, index) => ({
    ...winner,
    prize: requireField(prizes[index], 'prize'),
  }));
  return { ...inputs, closingTimeMs: beacon.previousTimestampMs, seed: result.seed, winners };
}

export function areWinnersEqual(left: Winner[], right: Winner[]): boolean {
  return (
    left.length === right.length &&
    left.every(
      ({ ticket, account }, index) =>
        ticket === right[index]?.ticket && account === right[index].account,
    )
  );
}
