import {
  type Client,
  type Draw,
  getDrawAsset,
  isValuablePrize,
  type VerifiedTickets,
} from '@dervanta/sdk';
import { useLocation } from 'preact-iso/router';

import { scanPurchases } from '../chain/purchase-scan.js';
import { readLongestHistory } from '../chain/history.js';
import { useQuery } from '../chain/use-query.js';
import { Form } from '../components/form.js';
import { Section } from '../components/layout.js';
import { LocalPages } from '../components/local-pages.js';
import { QueryView } from '../components/query-view.js';
import { Notice } from '../components/status.js';
import { useExplorer } from '../context.js';
import { downloadJson } from '../download.js';
import { formatCount, formatIdentifier, formatNumber, formatTickets } from '../text/format.js';
import { formatAmount } from '../text/market.js';
import { parseIndex } from '../text/parse.js';
import { summarizePrizes } from '../text/prizes.js';
import { PrizeRow } from './draw-prizes.js';

/** Nodes list an account's purchases in all draws together, of which a page reads the newest. */
const SEARCHED_PURCHASE_COUNT = 200;

interface TicketRange {
  firstTicket: number;
  ticketCount: number;
}

interface TicketsProps {
  title: string;
  index: number;
  account: number;
}

export function countTickets(purchases: TicketRange[]): number {
  return purchases.reduce((sum, { ticketCount }) => sum + ticketCount, 0);
}

/** Returns the purchases of `account` in the draw `index` that a node reports, oldest first. */
export async function fetchReportedPurchases(
  client: Client,
  index: number,
  account: number,
  signal?: AbortSignal,
) {
  // No index has the purchases from before a relaunch.
  if (index < client.genesis.state.ledger.drawCount) {
    const purchases = await scanPurchases(client, index, account, signal);
    return { purchases, hasOlderPage: false, firstHeight: 1 };
  }
  const { entries, nextCursor, firstHeight } = await readLongestHistory((fromHeight) =>
    client.unverified
      .listAccountTickets(account, { limit: SEARCHED_PURCHASE_COUNT, fromHeight, signal })
      .getPage(),
  );
  return {
    purchases: entries.filter(({ draw }) => draw === index).reverse(),
    hasOlderPage: nextCursor !== null,
    firstHeight: firstHeight ?? 1,
  };
}

/** The tickets of the account in the URL, or else the visitor's, with their result. */
export function DrawTickets({ index, draw }: { index: number; draw: Draw }) {
  const ownAccount = useExplorer().player?.account.value;
  const account = parseIndex(useLocation().query.account ?? '') ?? ownAccount;
  if (account === undefined || draw.ticketCount === 0) return null;
  const title =
    account === ownAccount ? 'Your tickets' : `Tickets of account ${formatNumber(account)}`;
  const hasProof =
    ['settled', 'refunded'].includes(draw.status.type) && draw.ticketListFormat === 'tree';
  const Tickets = hasProof ? ProvenTickets : ReportedTickets;
  return <Tickets title={title} index={index} account={account} />;
}

function ReportedTickets({ title, index, account }: TicketsProps) {
  const { client } = useExplorer();
  const query = useQuery(
    (signal) => fetchReportedPurchases(client, index, account, signal),
    [index, account],
    'live',
  );
  return (
    <Section title={title} trust="reported">
      <QueryView query={query}>
        {({ purchases, hasOlderPage, firstHeight }) => (
          <>
            <p>
              {formatCount(countTickets(purchases), 'ticket')} in this draw
              {hasOlderPage && `, among the account’s last ${SEARCHED_PURCHASE_COUNT} purchases`}
              {!hasOlderPage &&
                firstHeight > 1 &&
                ` since block ${formatNumber(firstHeight)}. The node has no earlier purchases, so the account may have more tickets.`}
            </p>
            <TicketRanges purchases={purchases} />
          </>
        )}
      </QueryView>
    </Section>
  );
}

function ProvenTickets({ title, index, account }: TicketsProps) {
  const { client } = useExplorer();
  const query = useQuery(
    (signal) => client.verifyTickets(index, account, { signal }),
    [index, account],
  );
  const downloadProof = async () =>
    downloadJson(
      `dervanta-draw-${index}-account-${account}.json`,
      await client.exportPlayerProof(index, account),
    );
  return (
    <Section title={title} trust={query.status === 'ready' ? 'verified' : undefined}>
      <QueryView query={query}>
        {(tickets) => (
          <>
            <TicketResult tickets={tickets} />
            {tickets.beacon && tickets.purchases.length > 0 && (
              <Form submitLabel="Download the proof" isPrimary={false} onSubmit={downloadProof}>
                <p class="muted small">
                  Anybody can <a href="/proof">check the proof</a> of this result.
                </p>
              </Form>
            )}
          </>
        )}
      </QueryView>
    </Section>
  );
}

/** The result, the tickets and the prizes of one account. */
export function TicketResult({ tickets }: { tickets: VerifiedTickets }) {
  const { account, purchases, prizes, isComplete } = tickets;
  return (
    <>
      <div role="status">
        <ResultNotice {...tickets} />
      </div>
      <TicketRanges purchases={purchases} />
      {!isComplete && (
        <p class="muted small">The account may have further tickets, which won nothing.</p>
      )}
      <LocalPages
        label="prizes won"
        entries={prizes}
        renderEntry={({ prize, prizeIndex, ticket }) => (
          <PrizeRow prize={prize} prizeIndex={prizeIndex} winner={{ account, ticket }} />
        )}
      />
    </>
  );
}

function ResultNotice({ account, draw, purchases, prizes, result }: VerifiedTickets) {
  const subject =
    account === useExplorer().player?.account.value ? 'You' : `Account ${formatNumber(account)}`;
  switch (result) {
    case 'won':
      if (!prizes.some(({ prize }) => isValuablePrize(prize)))
        return (
          <Notice tone="neutral" title={`${subject} did not win`}>
            <p>The beacon picked these tickets only for prizes with an amount of 0.</p>
          </Notice>
        );
      return (
        <Notice
          tone="success"
          title={`${subject} won ${summarizePrizes(prizes.map(({ prize }) => prize))}`}
        >
          <p>The account has already received this.</p>
        </Notice>
      );
    case 'lost':
      return (
        <Notice tone="neutral" title={`${subject} did not win`}>
          <p>The beacon picked other tickets.</p>
        </Notice>
      );
    case 'refunded': {
      const amount = draw.terms.ticketPrice * BigInt(countTickets(purchases));
      return (
        <Notice tone="neutral" title={`${subject} got a refund`}>
          <p>
            The draw sold too few tickets, so it returned the{' '}
            {formatAmount(getDrawAsset(draw.rules), amount)} that these cost.
          </p>
        </Notice>
      );
    }
    case 'no_tickets':
      return <p class="muted">{subject} bought no ticket in this draw.</p>;
  }
}

function TicketRanges({ purchases }: { purchases: TicketRange[] }) {
  return (
    <LocalPages
      label="tickets"
      entries={purchases}
      renderEntry={({ firstTicket, ticketCount }) =>
        formatIdentifier(formatTickets(firstTicket, ticketCount))
      }
    />
  );
}
