import { computed } from '@preact/signals';
import { useMemo } from 'preact/hooks';

import { useExplorer } from '../context.js';

/** Returns whether `expiryTimeMs` has passed. No block changes a record at its expiry. */
export function useIsExpired(expiryTimeMs: number | null | undefined): boolean {
  const { saleTimeMs } = useExplorer().monitor;
  const isExpired = () =>
    typeof expiryTimeMs === 'number' && expiryTimeMs <= (saleTimeMs.value ?? Date.now());
  return useMemo(() => computed(isExpired), [expiryTimeMs]).value;
}
