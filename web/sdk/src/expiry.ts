/** The expiry of listings, offers and grants. */

/**
 * A `suspended` record does not apply, but it does again if the chain's timestamp falls after a clock
 * error. Only `expired` is final.
 */
export type ExpiryStatus = 'unexpired' | 'suspended' | 'expired';

/** Returns the status of a record with `expiryTimeMs` in a block with these two times. */
export function getExpiryStatus(
  expiryTimeMs: number | null | undefined,
  { timestampMs, confirmedTimeMs }: { timestampMs: number; confirmedTimeMs: number },
): ExpiryStatus {
  const endTimeMs = expiryTimeMs ?? Infinity;
  if (confirmedTimeMs >= endTimeMs) return 'expired';
  return timestampMs >= endTimeMs ? 'suspended' : 'unexpired';
}

/** Returns the status in the block after `block`, whose times are each at least a round later. */
export function getNextExpiryStatus(
  expiryTimeMs: number | null | undefined,
  block: { timestampMs: number; confirmedTimeMs: number; roundIntervalMs: number },
): ExpiryStatus {
  return getExpiryStatus(expiryTimeMs, {
    timestampMs: block.timestampMs + block.roundIntervalMs,
    confirmedTimeMs: block.confirmedTimeMs + block.roundIntervalMs,
  });
}
