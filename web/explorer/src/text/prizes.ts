import { computeEscrow, type DrawRule, filterRules, type Prize } from '@dervanta/sdk';

import { formatCoins, formatCount, formatShare } from './format.js';

/** Returns the total of `prizes` and of the tiers in `rules`, such as "500 coins and 1 item". */
export function summarizePrizes(prizes: Prize[], rules: DrawRule[] = []): string {
  const amount = computeEscrow(prizes, rules);
  const itemCount = prizes.filter(({ type }) => type === 'item').length;
  const sharePpm = filterRules(rules, 'prize_tier').reduce(
    (sum, tier) => sum + tier.revenueSharePpm,
    0,
  );
  const parts = [];
  if (sharePpm > 0) parts.push(`${formatShare(sharePpm)} of the sales`);
  if (itemCount > 0) parts.push(formatCount(itemCount, 'item'));
  if (amount > 0n || parts.length === 0) parts.unshift(formatCoins(amount));
  return parts.join(' and ');
}
