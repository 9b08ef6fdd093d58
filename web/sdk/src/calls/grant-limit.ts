/** The expired grants that a new one would replace. No proof lists the grants of an account. */

import { ClientError } from '../errors.js';
import { MAX_PAGE_SIZE } from '../schema/history.js';
import { MAX_LIVE_GRANT_COUNT } from '../schema/market.js';
import type { CallOptions } from '../timing.js';
import type { Step } from '../transaction/group.js';
import type { Records } from '../transaction/simulated-state.js';
import { UnverifiedReader } from '../unverified.js';
import type { Reader } from './reader.js';

/**
 * Lowers the `liveCount` in `records` to the unexpired grants, for each account that the new grants of
 * `steps` could take beyond the limit. A false index can only hide that failure.
 */
export async function discountExpiredGrants(
  reader: Reader,
  steps: readonly Step[],
  records: Records,
  { signal }: CallOptions,
): Promise<void> {
  const newCount = steps.filter(({ operation }) => operation.type === 'create_grant').length;
  for (const [account, status] of records.grantStatus) {
    if (status.liveCount + newCount <= MAX_LIVE_GRANT_COUNT) continue;
    const context = await reader.getRecentContext({ signal });
    try {
      const { entries } = await new UnverifiedReader(reader.view, reader.endpoints)
        .listGrants(account, { limit: MAX_PAGE_SIZE, signal })
        .getPage();
      status.liveCount = Math.min(status.liveCount, entries.length);
    } catch (error) {
      if (!(error instanceof ClientError)) throw error;
      // Any of the grants may have expired in the time that is not confirmed.
      if (context.confirmedTimeMs < context.timestampMs) status.liveCount = 0;
    }
  }
}
