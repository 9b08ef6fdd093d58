import { type DrawRule, filterRules, listEscrows, type Prize, type PrizeTier } from '@dervanta/sdk';

import { formatCoins, formatCount, formatShare } from './format.js';
import { formatAmount } from './market.js';

/** Returns the total of `prizes` and of the tiers in `rules`, such as "500 coins and 1 item". */
export function summarizePrizes(prizes: Prize[], rules: DrawRule[] = []): string {
  const itemCount = prizes.filter(({ type }) => type === 'item').length;
  const sharePpm = filterRules(rules, 'prize_tier').reduce(
    (sum, tier) => sum + tier.revenueSharePpm,
    0,
  );
  const parts = listEscrows(prizes, rules).map(({ asset, amount }) => formatAmount(asset, amount));
  if (sharePpm > 0) parts.push(`${formatShare(sharePpm)} of the sales`);
  if (itemCount > 0) parts.push(formatCount(itemCount, 'item'));
  return parts.join(' and ') || formatCoins(0n);
}

/** Returns what the winners of a tier get, such as "20 coins each, plus 5% of the sales, split equally". */
export function describeTier(
  { winnerCount, amount, revenueSharePpm }: PrizeTier,
  asset: number,
): string {
  const parts = [];
  if (amount > 0n || revenueSharePpm === 0)
    parts.push(formatAmount(asset, amount) + (winnerCount > 1 ? ' each' : ''));
  if (revenueSharePpm > 0)
    parts.push(
      `${formatShare(revenueSharePpm)} of the sales${winnerCount > 1 ? ', split equally' : ''}`,
    );
  return parts.join(', plus ');
}
