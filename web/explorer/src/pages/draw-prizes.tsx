import {
  computeOddsAtCap,
  countPrizes,
  type Draw,
  filterRules,
  listAwardedPrizes,
  type Prize,
  type PrizeTier,
  type Winner,
} from '@dervanta/sdk';

import { VerifiedItem } from '../components/item.js';
import { Fact, Section } from '../components/layout.js';
import { LocalPages } from '../components/local-pages.js';
import { IndexLink, PrizeLabel } from '../components/values.js';
import {
  formatAverage,
  formatCoins,
  formatCount,
  formatNumber,
  formatProbability,
  formatShare,
} from '../text/format.js';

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

function TierRow({ winnerCount, amount, revenueSharePpm }: PrizeTier) {
  const parts = [];
  if (amount > 0n || revenueSharePpm === 0)
    parts.push(formatCoins(amount) + (winnerCount > 1 ? ' each' : ''));
  if (revenueSharePpm > 0)
    parts.push(
      `${formatShare(revenueSharePpm)} of the sales${winnerCount > 1 ? ', split equally' : ''}`,
    );
  return (
    <>
      <strong>{parts.join(', plus ')}</strong>
      <span class="muted small nowrap">{formatCount(winnerCount, 'winner')}</span>
    </>
  );
}

/** What `ticketCount` tickets are worth at the ticket cap, which the creator can always reach. */
export function DrawOdds({ draw, ticketCount }: { draw: Draw; ticketCount: number }) {
  const { winProbability, totalPrizeCoins } = computeOddsAtCap(draw, ticketCount);
  const { ticketCap, ticketPrice, prizes } = draw.terms;
  return (
    <>
      <p class="small">
        These are the odds of {formatCount(ticketCount, 'ticket')} if all {formatNumber(ticketCap)}{' '}
        sell. Expect that, since the creator can buy the rest.
      </p>
      <dl class="facts">
        <Fact label="Chance to win">{formatProbability(winProbability)}</Fact>
        <Fact label="Average win">
          {formatAverage(totalPrizeCoins * BigInt(ticketCount), ticketCap)} coins for{' '}
          {formatNumber(ticketPrice * BigInt(ticketCount))} paid
          {prizes.some(({ type }) => type === 'item') && ', not counting items'}
        </Fact>
      </dl>
    </>
  );
}
