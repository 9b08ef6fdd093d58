import { type Draw, isDrawActive, type Prize, type Verified } from '@dervanta/sdk';

import { useQuery } from '../chain/use-query.js';
import { Field, readInteger } from '../components/form.js';
import { Fact, Page, Section } from '../components/layout.js';
import { QueryView } from '../components/query-view.js';
import { Notice } from '../components/status.js';
import { DrawStatusBadge } from '../components/tiles.js';
import {
  IndexLink,
  Name,
  PrizeLabel,
  RelativeTime,
  StateHeightFact,
} from '../components/values.js';
import { useExplorer } from '../context.js';
import { formatCoins, formatNumber } from '../text/format.js';
import { ActionForm, ActionSection } from '../wallet/action-form.js';
import { DrawProof } from './draw-proof.js';
import { DrawPurchases } from './draw-purchases.js';

/** Each name costs a request, so only the first prizes show the names of their items. */
const NAMED_PRIZE_COUNT = 8;

export function DrawPage({ index }: { index: number }) {
  const { client } = useExplorer();
  const query = useQuery((signal) => client.getDraw(index, { signal }), [index], 'live');
  const title = `Draw ${formatNumber(index)}`;
  const header = query.status === 'ready' && {
    heading: <Name name={query.value.value.terms.name} />,
    subtitle: title,
  };
  return (
    <Page title={title} {...header}>
      <QueryView query={query}>
        {({ height, value: draw }) => (
          <div class="columns reversed">
            <div class="stack wide">
              <Prizes draw={draw} />
              {draw.status.type === 'open' && <DrawActions index={index} draw={draw} />}
              <Terms height={height} value={draw} />
            </div>
            <div class="stack wide">
              {draw.status.type === 'settled' && <DrawProof index={index} />}
              {(draw.status.type === 'open' || draw.status.type === 'closed') && <Explanation />}
              <DrawPurchases index={index} draw={draw} />
            </div>
          </div>
        )}
      </QueryView>
    </Page>
  );
}

function Terms({ height, value: { terms, creator, ticketCount, status } }: Verified<Draw>) {
  return (
    <Section title="Terms" trust="verified">
      <dl class="facts">
        <Fact label="Status">
          <DrawStatusBadge status={status} />
        </Fact>
        <Fact label="Ticket price">{formatCoins(terms.ticketPrice)}</Fact>
        <Fact label="Tickets sold">
          {formatNumber(ticketCount)} of {formatNumber(terms.ticketCap)}
          <progress value={ticketCount} max={terms.ticketCap} aria-hidden="true" />
        </Fact>
        {status.type === 'open' && (
          <Fact label="Closes">
            <RelativeTime timestampMs={terms.closeTimeMs} />, or when sold out
          </Fact>
        )}
        {'closingHeight' in status && (
          <Fact label="Closed in">
            <IndexLink kind="block" index={status.closingHeight} />
          </Fact>
        )}
        <Fact label="Creator">
          <IndexLink kind="address" index={creator} />
        </Fact>
        <StateHeightFact height={height} />
      </dl>
    </Section>
  );
}

function Prizes({ draw: { terms, status } }: { draw: Draw }) {
  return (
    <Section title={status.type === 'settled' ? 'Winners' : 'Prizes'} trust="verified">
      <ol class="entries prizes" tabIndex={terms.prizes.length > NAMED_PRIZE_COUNT ? 0 : undefined}>
        {terms.prizes.map((prize, prizeIndex) => {
          const winner = status.type === 'settled' ? status.winners[prizeIndex] : undefined;
          return (
            <li key={prizeIndex}>
              <div>
                <strong>
                  {prize.type === 'item' && prizeIndex < NAMED_PRIZE_COUNT ? (
                    <NamedItem prize={prize} />
                  ) : (
                    <PrizeLabel prize={prize} />
                  )}
                </strong>
                {winner && (
                  <p class="small">
                    <IndexLink kind="address" index={winner.account} /> with ticket{' '}
                    {formatNumber(winner.ticket)}
                  </p>
                )}
                {!winner && (status.type === 'settled' || status.type === 'cancelled') && (
                  <p class="muted small">Returned to the creator</p>
                )}
              </div>
              <span class="muted small nowrap">Prize {prizeIndex + 1}</span>
            </li>
          );
        })}
      </ol>
    </Section>
  );
}

function NamedItem({ prize }: { prize: Extract<Prize, { type: 'item' }> }) {
  const { client } = useExplorer();
  const query = useQuery((signal) => client.getItem(prize.id, { signal }), [prize.id]);
  // The link always names the index, so that an item's name cannot pose as a prize of coins.
  return (
    <>
      {query.status === 'ready' && (
        <>
          “<Name name={query.value.value.name} />
          ”,{' '}
        </>
      )}
      <PrizeLabel prize={prize} />
    </>
  );
}

/** The forms of an open draw. They are absent once their transactions could only fail. */
function DrawActions({ index, draw }: { index: number; draw: Draw }) {
  const { monitor, player } = useExplorer();
  const timestampMs = monitor.state.value?.certificate.statement.timestampMs;
  if (timestampMs === undefined) return null;
  if (!isDrawActive(draw, timestampMs)) {
    return (
      <Notice tone="neutral" title="Ticket sales have ended">
        <p>The draw waits for a block to close it. Its tickets stay valid.</p>
      </Notice>
    );
  }
  const { terms, creator, ticketCount } = draw;
  const remainingCount = terms.ticketCap - ticketCount;
  return (
    <ActionSection title="Buy tickets">
      <ActionForm
        submitLabel="Buy tickets"
        createOperation={(values) => ({
          type: 'buy_tickets',
          draw: index,
          ticketCount: Number(readInteger(values, 'Number of tickets', 1n, BigInt(remainingCount))),
        })}
      >
        <Field
          label="Number of tickets"
          hint={`${formatCoins(terms.ticketPrice)} each, ${formatNumber(remainingCount)} left`}
          defaultValue="1"
          isNumeric
        />
      </ActionForm>
      {creator === player?.account.value && ticketCount === 0 && (
        <ActionForm
          submitLabel="Cancel the draw"
          isPrimary={false}
          createOperation={() => ({ type: 'cancel_draw', draw: index })}
        />
      )}
    </ActionSection>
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
