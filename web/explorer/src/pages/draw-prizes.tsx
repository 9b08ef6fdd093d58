import {
  COIN,
  computeLowestOdds,
  computeOddsAtCap,
  countPrizes,
  type Draw,
  filterRules,
  getDrawAsset,
  isValuablePrize,
  listAwardedPrizes,
  listEscrows,
  type Prize,
  type PrizeTier,
  type Winner,
} from '@dervanta/sdk';
import { useMemo } from 'preact/hooks';

import { VerifiedItem } from '../components/item.js';
import { Fact, Section } from '../components/layout.js';
import { LocalPages } from '../components/local-pages.js';
import { IndexLink, PrizeLabel } from '../components/values.js';
import { formatAverage, formatCount, formatNumber, formatProbability } from '../text/format.js';
import { formatAmount } from '../text/market.js';
import { describeTier } from '../text/prizes.js';

/** The prizes and tiers of `draw`, and its winners once it is settled. */
export function DrawPrizes({ draw }: { draw: Draw }) {
  const { terms, rules, status } = draw;
  const tiers = filterRules(rules, 'prize_tier');
  return (
    <>
      {status.type === 'settled' && <Winners draw={draw} winners={status.winners} />}
      {(status.type !== 'settled' ||
        tiers.length > 0 ||
        status.winners.length < terms.prizes.length) && (
        <Section title="Prizes" trust="verified">
          <LocalPages
            label="prizes"
            entries={[...terms.prizes, ...tiers]}
            renderEntry={(entry, index) =>
              entry.type === 'prize_tier' ? (
                <TierRow tier={entry} asset={getDrawAsset(rules)} />
              ) : (
                <PrizeRow prize={entry} prizeIndex={index} />
              )
            }
          />
          {(status.type === 'cancelled' || status.type === 'refunded') && (
            <p class="muted small">Returned to the creator</p>
          )}
        </Section>
      )}
    </>
  );
}

function Winners({ draw, winners }: { draw: Draw; winners: Winner[] }) {
  const returnedCount = countPrizes(draw.terms.prizes, draw.rules) - winners.length;
  return (
    <Section title="Winners" trust="verified">
      <LocalPages
        label="winners"
        entries={listAwardedPrizes(draw, draw.ticketCount)}
        renderEntry={(prize, index) => (
          <PrizeRow
            prize={prize}
            prizeIndex={index}
            winner={winners[index]}
            soldCount={draw.ticketCount}
          />
        )}
      />
      {returnedCount > 0 && (
        <p class="muted small">
          Returned to the creator: {formatCount(returnedCount, 'prize')} without a winner
        </p>
      )}
    </Section>
  );
}

export function PrizeRow({
  prize,
  prizeIndex,
  winner,
  soldCount = Infinity,
}: {
  soldCount?: number;
  prize: Prize;
  prizeIndex: number;
  winner?: Winner | undefined;
}) {
  return (
    <>
      <div class="stack narrow">
        {/* The label names an item's index, so that its name cannot pose as a prize of coins. */}
        <strong>
          <PrizeLabel prize={prize} />
        </strong>
        {prize.type === 'item' && <VerifiedItem id={prize.id} />}
        {winner && (
          <p class="small">
            <IndexLink kind="address" index={winner.account} /> with{' '}
            {winner.ticket >= soldCount && 'unsold '}ticket {formatNumber(winner.ticket)}
            {!isValuablePrize(prize) && ', which did not win, since the amount is 0'}
          </p>
        )}
      </div>
      <span class="muted small nowrap">Prize {formatNumber(prizeIndex + 1)}</span>
    </>
  );
}

function TierRow({ tier, asset }: { tier: PrizeTier; asset: number }) {
  return (
    <>
      <strong>{describeTier(tier, asset)}</strong>
      <span class="muted small nowrap">{formatCount(tier.winnerCount, 'winner')}</span>
    </>
  );
}

/** The least that `ticketCount` further tickets are worth, however many more `draw` sells. */
export function DrawOdds({ draw, ticketCount }: { draw: Draw; ticketCount: number }) {
  const { terms, rules } = draw;
  const [lowest, atCap] = useMemo(
    () =>
      [
        computeLowestOdds(draw, ticketCount),
        { ...computeOddsAtCap(draw, ticketCount), soldCount: terms.ticketCap },
      ].map(({ winProbability, totalPrizeCoins, soldCount }) => ({
        chance: formatProbability(winProbability),
        totalPrizeCoins,
        soldCount,
      })),
    [draw.ticketCount, ticketCount],
  );
  if (!lowest || !atCap) return null;
  const [asset, cost] = [getDrawAsset(rules), terms.ticketPrice * BigInt(ticketCount)];
  const [lowestAverage, averageAtCap] = [lowest, atCap].map(({ totalPrizeCoins, soldCount }) => {
    const total = totalPrizeCoins * BigInt(ticketCount);
    return asset === COIN
      ? formatAverage(total, soldCount)
      : formatAmount(asset, total / BigInt(soldCount));
  });
  const hasOtherAssets = listEscrows(terms.prizes, rules).some((escrow) => escrow.asset !== asset);
  const [minimum] = filterRules(rules, 'min_ticket_count');
  return (
    <>
      <p class="small">
        These are the lowest odds of {formatCount(ticketCount, 'ticket')}, however many of the{' '}
        {formatNumber(terms.ticketCap)} sell. Expect them, since the creator can buy tickets too
        {filterRules(rules, 'account_limit').length > 0 && ', beyond the limit with other accounts'}
        .
        {minimum &&
          minimum.ticketCount > draw.ticketCount + ticketCount &&
          ` If fewer than ${formatNumber(minimum.ticketCount)} sell, you get a refund instead.`}
      </p>
      <dl class="facts">
        <Fact label="Chance to win">{lowest.chance}</Fact>
        <Fact label="Average win">
          {lowestAverage} for {asset === COIN ? formatNumber(cost) : formatAmount(asset, cost)} paid
          {terms.prizes.some(({ type }) => type === 'item') && ', not counting items'}
          {hasOtherAssets && ', not counting other assets'}
          {lowest.soldCount < terms.ticketCap && lowestAverage !== averageAtCap && (
            <p class="muted small">
              at sales of {formatCount(lowest.soldCount, 'ticket')}, and {averageAtCap} if all sell
            </p>
          )}
        </Fact>
      </dl>
    </>
  );
}
