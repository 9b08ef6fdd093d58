import type { HistoryEntry, TicketEntry } from '@dervanta/sdk';
import type { ComponentChildren } from 'preact';
import { useLocation } from 'preact-iso/router';

import { useQuery } from '../chain/use-query.js';
import { Fact, Page, Section, Tabs } from '../components/layout.js';
import { TransactionRow } from '../components/operation.js';
import { PagedView } from '../components/paged-view.js';
import { QueryView } from '../components/query-view.js';
import { Badge } from '../components/status.js';
import { renderItemTile } from '../components/tiles.js';
import { HexValue, IndexLink, PrizeLabel, StateHeightFact } from '../components/values.js';
import { useExplorer } from '../context.js';
import { formatCoins, formatIdentifier, formatNumber, formatTickets } from '../text/format.js';

const LIST_NAMES = ['items', 'tickets', 'history'] as const;

export function AccountPage({ index }: { index: number }) {
  return (
    <Page title={`Account ${formatNumber(index)}`}>
      <AccountView account={index} />
    </Page>
  );
}

/** The balance and the lists of `account`, with `children` between them. */
export function AccountView({
  account,
  action,
  children,
}: {
  account: number;
  action?: ComponentChildren;
  children?: ComponentChildren;
}) {
  const { client } = useExplorer();
  const query = useQuery((signal) => client.getAccount(account, { signal }), [account], 'live');
  return (
    <QueryView query={query}>
      {({ height, value: { balance, publicKey } }) => (
        <>
          <Section title="Balance" trust="verified">
            <div class="row spread">
              <p class="figure">{formatCoins(balance)}</p>
              {action}
            </div>
            <dl class="facts">
              <Fact label="Public key">
                <HexValue hex={publicKey} label="public key" />
              </Fact>
              <StateHeightFact height={height} />
            </dl>
          </Section>
          {children}
          <AccountLists account={account} />
        </>
      )}
    </QueryView>
  );
}

function AccountLists({ account }: { account: number }) {
  const { unverified } = useExplorer().client;
  const { path, query } = useLocation();
  const listName = LIST_NAMES.find((name) => name === query.list) ?? 'items';
  const tabs = LIST_NAMES.map((name) => ({
    label: formatIdentifier(name),
    href: `${path}?list=${name}`,
    isCurrent: name === listName,
  }));
  const listKey = `${account}/${listName}`;
  return (
    <Section title="Items and activity" trust="reported">
      <Tabs label="Lists of the account" tabs={tabs} />
      {listName === 'items' && (
        <PagedView
          listKey={listKey}
          openList={(options) => unverified.listAccountItems(account, options)}
          renderEntry={renderItemTile}
          layout="tiles"
          emptyText="The account owns no items."
        />
      )}
      {listName === 'tickets' && (
        <PagedView
          listKey={listKey}
          openList={(options) => unverified.listAccountTickets(account, options)}
          renderEntry={renderTicketRow}
          layout="entries"
          emptyText="The account has bought no tickets."
        />
      )}
      {listName === 'history' && (
        <PagedView
          listKey={listKey}
          openList={(options) => unverified.listAccountHistory(account, options)}
          renderEntry={renderHistoryRow}
          layout="entries"
          emptyText="The account has no history."
        />
      )}
    </Section>
  );
}

function renderTicketRow({ draw, firstTicket, ticketCount, transactionId }: TicketEntry) {
  return (
    <li key={transactionId}>
      <p>
        {formatIdentifier(formatTickets(firstTicket, ticketCount))} of{' '}
        <IndexLink kind="draw" index={draw} />
      </p>
      <a class="small" href={`/tx/${transactionId}`}>
        Receipt
      </a>
    </li>
  );
}

function renderHistoryRow(entry: HistoryEntry) {
  if (entry.kind === 'transaction') return <TransactionRow key={entry.id} entry={entry} />;
  return (
    <li key={`${entry.draw}/${entry.ticket}`}>
      <div>
        <p>
          Won <PrizeLabel prize={entry.prize} /> in <IndexLink kind="draw" index={entry.draw} />
        </p>
        <p class="muted small">
          with ticket {formatNumber(entry.ticket)} in{' '}
          <IndexLink kind="block" index={entry.height} />
        </p>
      </div>
      <Badge tone="warning">Prize</Badge>
    </li>
  );
}
