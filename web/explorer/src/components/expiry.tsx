import type { ExpiryStatus } from '@dervanta/sdk';
import type { ComponentChildren } from 'preact';

import { useExpiryStatus } from '../chain/use-expiry.js';

type RecordNoun = 'listing' | 'offer' | 'grant';

/** Returns why a record does not apply, as a clause. */
export function describeExpiry(
  noun: RecordNoun,
  status: Exclude<ExpiryStatus, 'unexpired'>,
): string {
  return status === 'expired'
    ? `${noun} has expired`
    : `${noun} is suspended: it is past its expiry, but applies again if the chain’s time proves wrong`;
}

interface UntilExpiryProps {
  noun: RecordNoun;
  expiryTimeMs: number | null | undefined;
  children: ComponentChildren;
}

/** Renders `children` while a record applies, and otherwise says that it is suspended or expired. */
export function UntilExpiry({ noun, expiryTimeMs, children }: UntilExpiryProps) {
  const status = useExpiryStatus(expiryTimeMs);
  if (status === 'unexpired') return <>{children}</>;
  return <p class="muted small">The {describeExpiry(noun, status)}.</p>;
}
