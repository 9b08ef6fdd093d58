import { type ExpiryStatus, getConfirmedTimeMs, getExpiryStatus } from '@dervanta/sdk';
import { computed } from '@preact/signals';
import { useMemo } from 'preact/hooks';

import { useExplorer } from '../context.js';

/** Returns the status of a record with `expiryTimeMs`. No block changes a record at its expiry. */
export function useExpiryStatus(expiryTimeMs: number | null | undefined): ExpiryStatus {
  const { client, monitor } = useExplorer();
  const { roundIntervalMs } = client.genesis.parameters;
  const getStatus = () => {
    const [state, timestampMs] = [monitor.state.value, monitor.saleTimeMs.value ?? Date.now()];
    // No later block has a confirmed time below this one's plus a round.
    const confirmedTimeMs = state ? getConfirmedTimeMs(state) + roundIntervalMs : 0;
    return getExpiryStatus(expiryTimeMs, {
      timestampMs,
      confirmedTimeMs: Math.min(confirmedTimeMs, timestampMs),
    });
  };
  return useMemo(() => computed(getStatus), [expiryTimeMs]).value;
}
