import {
  computeLowestOdds,
  computeOddsAtCap,
  countPrizes,
  type Draw,
  filterRules,
  listAwardedPrizes,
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
                <TierRow {...entry} />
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
          <PrizeRow prize={prize} prizeIndex={index} winner={winners[index]} />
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
}: {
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
            <IndexLink kind="address" index={winner.account} /> with ticket{' '}
            {formatNumber(winner.ticket)}
          </p>
        )}
      </div>
      <span class="muted small nowrap">Prize {formatNumber(prizeIndex + 1)}</span>
    </>
  );
}

function TierRow(tier: PrizeTier) {
  return (
    <>
      <strong>{describeTier(tier)}</strong>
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
        average: formatAverage(totalPrizeCoins * BigInt(ticketCount), soldCount),
        soldCount,
      })),
    [draw.ticketCount, ticketCount],
  );
  if (!lowest || !atCap) return null;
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
          {lowest.average} for {formatNumber(terms.ticketPrice * BigInt(ticketCount))} paid
          {terms.prizes.some(({ type }) => type === 'item') && ', not counting items'}
          {lowest.soldCount < terms.ticketCap && lowest.average !== atCap.average && (
            <p class="muted small">
              at sales of {formatCount(lowest.soldCount, 'ticket')}, and {atCap.average} if all sell
            </p>
          )}
        </Fact>
      </dl>
    </>
  );
}
