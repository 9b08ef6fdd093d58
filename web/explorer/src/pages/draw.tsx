import { type Draw, filterRules, getDrawAsset, type PreviousChain } from '@dervanta/sdk';
import { useRef } from 'preact/hooks';

import { classifyFailure } from '../chain/failure.js';
import { useQuery } from '../chain/use-query.js';
import { DocumentSection } from '../components/document.js';
import { SaleRuleFacts } from '../components/draw-rules.js';
import { Fact, Page, Section } from '../components/layout.js';
import { QueryView } from '../components/query-view.js';
import { DrawStatusBadge } from '../components/tiles.js';
import { IndexLink, Name, RelativeTime, StateHeightFact } from '../components/values.js';
import { useExplorer } from '../context.js';
import { formatNumber, formatTimestamp } from '../text/format.js';
import { formatAmount } from '../text/market.js';
import { DrawActions, useIsOnSale } from './draw-actions.js';
import { DrawOdds, DrawPrizes } from './draw-prizes.js';
import { DrawProof } from './draw-proof.js';
import { DrawPurchases } from './draw-purchases.js';
import { DrawTickets } from './draw-tickets.js';

/** A draw in the state of `height`, or one that finished on `previousChain`. */
interface DrawRecord {
  value: Draw;
  height?: number;
  previousChain?: PreviousChain;
}

export function DrawPage({ index }: { index: number }) {
  const { client, previousChains } = useExplorer();
  // A finished record never changes, and can have 12,000 winners.
  const finishedDraw = useRef<DrawRecord>(null);
  const query = useQuery(
    async (signal) => {
      const findPreviousDraw = (error: unknown) => {
        if (classifyFailure(error) !== 'pruned') throw error;
        return previousChains.findDraw(index, error, signal);
      };
      const draw: DrawRecord =
        finishedDraw.current ?? (await client.getDraw(index, { signal }).catch(findPreviousDraw));
      if (!['open', 'closed'].includes(draw.value.status.type)) finishedDraw.current = draw;
      return draw;
    },
    [index],
    'live',
  );
  const title = `Draw ${formatNumber(index)}`;
  const header = query.status === 'ready' && {
    heading: <Name name={query.value.value.terms.name} />,
    subtitle: title,
  };
  return (
    <Page title={title} {...header}>
      <QueryView query={query}>
        {({ height, value: draw, previousChain }) => (
          <div class="columns reversed">
            <div class="stack wide">
              {!previousChain && <DrawTickets index={index} draw={draw} />}
              <DrawPrizes draw={draw} />
              <Odds draw={draw} />
              <Terms height={height} value={draw} previousChain={previousChain} />
            </div>
            <div class="stack wide">
              {draw.status.type === 'open' && <DrawActions index={index} draw={draw} />}
              {draw.status.type === 'settled' && (
                <DrawProof index={index} previousChain={previousChain} />
              )}
              {(draw.status.type === 'open' || draw.status.type === 'closed') && <Explanation />}
              {filterRules(draw.rules, 'document').map(({ uri, hash }) => (
                <DocumentSection key={hash} title="Rules document" uri={uri} hash={hash} />
              ))}
              {!previousChain && <DrawPurchases index={index} draw={draw} />}
            </div>
          </div>
        )}
      </QueryView>
    </Page>
  );
}

function Odds({ draw }: { draw: Draw }) {
  if (!useIsOnSale(draw)) return null;
  return (
    <Section title="Odds" trust="verified">
      <DrawOdds draw={draw} ticketCount={1} />
    </Section>
  );
}

function Terms({
  height,
  previousChain,
  value: { terms, creator, ticketCount, status, rules, openTimeMs },
}: DrawRecord) {
  const hasFixedDate = filterRules(rules, 'fixed_date').length > 0;
  return (
    <Section title="Terms" trust="verified">
      <dl class="facts">
        <Fact label="Status">
          <DrawStatusBadge status={status} />
        </Fact>
        <Fact label="Ticket price">{formatAmount(getDrawAsset(rules), terms.ticketPrice)}</Fact>
        <Fact label="Tickets sold">
          {formatNumber(ticketCount)} of {formatNumber(terms.ticketCap)}
          <progress value={ticketCount} max={terms.ticketCap} aria-hidden="true" />
        </Fact>
        {status.type === 'open' && (
          <Fact label="Closes">
            <RelativeTime timestampMs={terms.closeTimeMs} />,{' '}
            {hasFixedDate ? 'even if sold out earlier' : 'or when sold out'}
          </Fact>
        )}
        {hasFixedDate && <Fact label="Fixed date">{formatTimestamp(terms.closeTimeMs)}</Fact>}
        <SaleRuleFacts rules={rules} />
        {openTimeMs > 0 && <Fact label="Opened">{formatTimestamp(openTimeMs)}</Fact>}
        {'closingHeight' in status && (
          <Fact label="Closed in">
            {previousChain ? (
              `Block ${formatNumber(status.closingHeight)} of the chain before a relaunch`
            ) : status.closingHeight === 0 ? (
              'The last block before a relaunch'
            ) : (
              <IndexLink kind="block" index={status.closingHeight} />
            )}
          </Fact>
        )}
        <Fact label="Creator">
          <IndexLink kind="address" index={creator} />
        </Fact>
        {height !== undefined && <StateHeightFact height={height} />}
      </dl>
    </Section>
  );
}

function Explanation() {
  return (
    <Section title="How the winners are picked">
      <p class="muted">
        When the draw closes, its ticket list becomes final. Only then does a random group of
        validators sign the next beacon, which picks the winning tickets. Nobody can predict or
        choose it, and every ticket has the same chance.
      </p>
      <p class="muted">This page then recomputes the winners in your browser, step by step.</p>
    </Section>
  );
}
