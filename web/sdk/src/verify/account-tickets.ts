/** One account's tickets and result in a finished draw. */

import { countSampledTickets, listAwardedPrizes } from '../draw.js';
import { requireField, VerificationError } from '../errors.js';
import {
  type Draw,
  type Prize,
  PURCHASES_PER_LEAF,
  TICKET_LEAF,
  type TicketLeaf,
} from '../schema/draw.js';
import type { LeafProof } from '../schema/proofs.js';
import type { VerifiedBeacon } from './beacon.js';
import { shuffleTickets } from './draw.js';
import { verifyLeaf } from './proofs.js';
import type { NumberedPurchase } from './ticket-list.js';

/** What became of the tickets of one account. */
export interface VerifiedTickets {
  drawId: number;
  account: number;
  draw: Draw;
  /** The beacon that decided the draw; `null` if it was refunded. */
  beacon: VerifiedBeacon | null;
  /** Each is proven, and they include every winning ticket. */
  purchases: NumberedPurchase[];
  /** Whether it is proven that the account has no other purchase. */
  isComplete: boolean;
  /** All that the account won, in prize order. This list is proven complete. */
  prizes: { prizeIndex: number; ticket: number; prize: Prize }[];
  /** The proven result of all of the account's tickets, also of omitted ones. */
  result: 'won' | 'lost' | 'refunded' | 'no_tickets';
}

/** Returns the purchases of `account` in `leaves`, which must be ascending leaves of the draw's list. */
export function verifyAccountPurchases(
  draw: Draw,
  account: number,
  leaves: LeafProof<TicketLeaf>[],
): Pick<VerifiedTickets, 'purchases' | 'isComplete'> {
  const root = {
    leafCount: Math.ceil(draw.purchaseCount / PURCHASES_PER_LEAF),
    hash: draw.ticketListHash,
  };
  const purchases: NumberedPurchase[] = [];
  let purchaseIndex = 0;
  for (const proof of leaves) {
    verifyLeaf('ticket leaf', TICKET_LEAF, proof, root);
    const firstIndex = proof.path.leafIndex * PURCHASES_PER_LEAF;
    if (firstIndex < purchaseIndex) {
      throw new VerificationError(
        'wrong_leaf',
        `ticket leaf ${proof.path.leafIndex} is out of order`,
      );
    }
    purchaseIndex = firstIndex;
    let { firstTicket } = proof.leaf;
    for (const purchase of proof.leaf.purchases) {
      if (purchase.buyer === account) purchases.push({ ...purchase, purchaseIndex, firstTicket });
      firstTicket += purchase.ticketCount;
      purchaseIndex++;
    }
  }
  const winningTickets = listWinners(draw).flatMap((winner) =>
    winner.account === account && winner.ticket < draw.ticketCount ? winner.ticket : [],
  );
  const isComplete = leaves.length === root.leafCount;
  if (coversTickets(purchases, winningTickets)) return { purchases, isComplete };
  throw new VerificationError(
    'missing_field',
    `the proof omits a winning ticket of account ${account}`,
  );
}

/** Recomputes the winning tickets from the verified `inputs`, and returns the account's result. */
export function verifyAccountResult(
  inputs: Omit<VerifiedTickets, 'prizes' | 'result'>,
): VerifiedTickets {
  const { drawId, account, draw, beacon, purchases } = inputs;
  const [winners, awardedPrizes] = [listWinners(draw), listAwardedPrizes(draw, draw.ticketCount)];
  const steps = beacon
    ? shuffleTickets(
        beacon.randomness,
        drawId,
        countSampledTickets(draw, draw.ticketCount),
        awardedPrizes.length,
      ).steps
    : [];
  if (
    steps.length !== winners.length ||
    steps.some(({ element }, index) => element !== winners[index]?.ticket)
  ) {
    throw new VerificationError(
      'winners_mismatch',
      `the winning tickets of draw ${drawId} differ from the recomputed ones`,
    );
  }
  // With fixed odds, the creator's unsold tickets return prizes, and win none.
  const prizes = winners.flatMap(({ ticket, account: winner }, prizeIndex) =>
    winner === account && ticket < draw.ticketCount
      ? [{ prizeIndex, ticket, prize: requireField(awardedPrizes[prizeIndex], 'prize') }]
      : [],
  );
  if (purchases.length === 0) return { ...inputs, prizes, result: 'no_tickets' };
  if (!beacon) return { ...inputs, prizes, result: 'refunded' };
  return { ...inputs, prizes, result: prizes.length > 0 ? 'won' : 'lost' };
}

function listWinners({ status }: Draw) {
  return status.type === 'settled' ? status.winners : [];
}

/** Returns whether the ascending `purchases` hold each of `tickets`. */
function coversTickets(purchases: NumberedPurchase[], tickets: number[]): boolean {
  const remainingTickets = tickets.toSorted((left, right) => right - left);
  for (const { firstTicket, ticketCount } of purchases) {
    const isHeld = (ticket = -1) => firstTicket <= ticket && ticket < firstTicket + ticketCount;
    while (isHeld(remainingTickets.at(-1))) remainingTickets.pop();
  }
  return remainingTickets.length === 0;
}
