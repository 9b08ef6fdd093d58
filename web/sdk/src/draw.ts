/** Rules that follow from a draw's record. */

import { type Draw, MAX_PURCHASE_COUNT } from './schema/ledger.js';

/**
 * Returns whether `draw` sells tickets after a final block with `timestampMs`. Its status does not
 * tell: a draw that is sold out or past its close time stays `open` until a block's closing budget
 * covers it.
 */
export function isDrawActive(draw: Draw, timestampMs: number): boolean {
  return (
    draw.status.type === 'open' &&
    draw.terms.closeTimeMs > timestampMs &&
    draw.ticketCount < draw.terms.ticketCap &&
    draw.purchaseCount < MAX_PURCHASE_COUNT
  );
}
