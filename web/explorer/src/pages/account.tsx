import {
  COIN,
  type Hex,
  type HistoryEntry,
  type Holding,
  isValuablePrize,
  type Prize,
  type TicketEntry,
} from '@dervanta/sdk';
import type { ComponentChildren } from 'preact';
import { useLocation } from 'preact-iso/router';

import { useQuery } from '../chain/use-query.js';
import { Fact, Page, Section, Tabs } from '../components/layout.js';
import { TransactionRow } from '../components/operation.js';
import { PagedView } from '../components/paged-view.js';
import { renderPlayRow } from '../components/plays.js';
import { QueryView } from '../components/query-view.js';
import { Badge, Notice, type Tone } from '../components/status.js';
import { renderItemTile } from '../components/tiles.js';
import {
  AddressValue,
  HexValue,
  IndexLink,
  PrizeLabel,
  StateHeightFact,
} from '../components/values.js';
import { useExplorer } from '../context.js';
import { formatCoins, formatIdentifier, formatNumber, formatTickets } from '../text/format.js';
import { formatAmount } from '../text/market.js';
import { parseIndex } from '../text/parse.js';
import { summarizePrizes } from '../text/prizes.js';
import type { Player } from '../wallet/player.js';
import { AccountStatement } from './account-statement.js';
import { renderOfferRow } from './offer.js';

const LIST_NAMES = [
  'items',
  'assets',
  'tickets',
  'plays',
  'offers',
  'history',
  'statement',
] as const;

const APPEARANCE_BY_RESULT: Record<TicketEntry['result'], { tone: Tone; label: string }> = {
  open: { tone: 'info', label: 'Not drawn yet' },
  won: { tone: 'success', label: 'Won' },
  lost: { tone: 'neutral', label: 'Lost' },
  refunded: { tone: 'warning', label: 'Refunded' },
  other: { tone: 'neutral', label: 'Other' },
};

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
  const { client, player } = useExplorer();
  const ownKey = player?.account.value === account ? player.publicKey.value : undefined;
  const query = useQuery((signal) => client.getAccount(account, { signal }), [account], 'live');
  return (
    <QueryView query={query}>
      {({ height, value: { balance, publicKey, keyChange } }) => (
        <>
          {player && ownKey !== undefined && ownKey !== publicKey && (
            <ReplacedKeyNotice player={player} ownKey={ownKey} />
          )}
          <Section title="Balance" trust="verified">
            <div class="row spread">
              <p class="figure">{formatCoins(balance)}</p>
              {action}
            </div>
            <dl class="facts">
              <Fact label="Address">
                <AddressValue account={account} />
              </Fact>
              <Fact label="Public key">
                <HexValue hex={publicKey} label="public key" />
              </Fact>
              {keyChange && keyChange.height > 0 && (
                <Fact label="Key changed in">
                  <IndexLink kind="block" index={keyChange.height} />
                </Fact>
              )}
              {keyChange?.recoveryKey && (
                <Fact label="Recovery key">
                  <HexValue hex={keyChange.recoveryKey} label="recovery key" />
                </Fact>
              )}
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

/** It reads the account again, since this browser may hold the new key, or have activated it just now. */
function ReplacedKeyNotice({ player, ownKey }: { player: Player; ownKey: Hex }) {
  const query = useQuery((signal) => player.refreshAccount(signal), [ownKey], 'live');
  if (query.status !== 'ready' || query.value.publicKey === ownKey) return null;
  return (
    <Notice tone="danger" title="This account has another key now">
      <p>
        This browser can no longer sign for it.{' '}
        <a href="/keys">Import its new wallet file, or recover it</a>.
      </p>
    </Notice>
  );
}

function AccountLists({ account }: { account: number }) {
  const { unverified, genesis } = useExplorer().client;
  const hasPreviousDraws = genesis.state.ledger.drawCount > 0;
  const { path, query } = useLocation();
  const listName = LIST_NAMES.find((name) => name === query.list) ?? 'items';
  const tabs = LIST_NAMES.map((name) => ({
    label: formatIdentifier(name),
    href: `${path}?list=${name}`,
    isCurrent: name === listName,
  }));
  const asset = parseIndex(query.asset ?? '') ?? COIN;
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
          renderEntry={(entry) => renderTicketRow(account, entry)}
          layout="entries"
          emptyText="The account has bought no tickets on this chain."
        />
      )}
      {listName === 'tickets' && hasPreviousDraws && (
        <p class="muted small">
          This list omits purchases from before the relaunch. The page of a draw that carried over
          includes them.
        </p>
      )}
      {listName === 'assets' && (
        <PagedView
          listKey={listKey}
          openList={(options) => unverified.listHoldings(account, options)}
          renderEntry={renderHoldingRow}
          layout="entries"
          emptyText="The account holds only coins."
        />
      )}
      {listName === 'plays' && (
        <PagedView
          listKey={listKey}
          openList={(options) => unverified.listAccountPlays(account, options)}
          renderEntry={renderPlayRow}
          layout="entries"
          emptyText="The account has no plays on this chain."
        />
      )}
      {listName === 'offers' && (
        <PagedView
          listKey={listKey}
          openList={(options) => unverified.listAccountOffers(account, options)}
          renderEntry={renderOfferRow}
          layout="entries"
          emptyText="The account has no open offer."
        />
      )}
      {listName === 'statement' && (
        <AccountStatement key={`${account}/${asset}`} account={account} asset={asset} />
      )}
      {listName === 'history' && (
        <PagedView
          listKey={listKey}
          openList={(options) => unverified.listAccountHistory(account, options)}
          renderEntry={renderHistoryRow}
          layout="entries"
          emptyText="The account has no history on this chain."
        />
      )}
    </Section>
  );
}

function renderHoldingRow({ key: { account, asset }, balance }: Holding) {
  return (
    <li key={asset}>
      <a href={`/asset/${asset}`}>{formatAmount(asset, balance)}</a>
      <a class="small nowrap" href={`/address/${account}?list=statement&asset=${asset}`}>
        Changes
      </a>
    </li>
  );
}

function renderTicketRow(account: number, entry: TicketEntry) {
  const { draw, firstTicket, ticketCount, transactionId, wonCoins, wonItems } = entry;
  const wonAssets = entry.wonAssets.filter(({ amount }) => amount > 0n);
  const hasCoinsOrItems = wonCoins > 0n || wonItems.length > 0;
  const isEmptyWin = entry.result === 'won' && !hasCoinsOrItems && wonAssets.length === 0;
  const result = isEmptyWin ? 'lost' : entry.result;
  const { tone, label } = APPEARANCE_BY_RESULT[result];
  const prizes: Prize[] = [
    { type: 'coins', amount: wonCoins },
    ...wonItems.map((id): Prize => ({ type: 'item', id })),
  ];
  const prizeTexts = [
    ...(hasCoinsOrItems ? [summarizePrizes(prizes)] : []),
    ...wonAssets.map(({ asset, amount }) => formatAmount(asset, amount)),
  ];
  return (
    <li key={`${draw}/${firstTicket}`}>
      <div>
        <p>
          {formatIdentifier(formatTickets(firstTicket, ticketCount))} of{' '}
          <IndexLink kind="draw" index={draw} />
          {result === 'won' && ` won ${prizeTexts.join(', ')}`}
        </p>
        <p class="row small">
          <a href={`/tx/${transactionId}`}>Receipt</a>
          {result !== 'open' && <a href={`/draw/${draw}?account=${account}`}>Verify the result</a>}
        </p>
      </div>
      <Badge tone={tone}>{label}</Badge>
    </li>
  );
}

function ReturnRow({ height, draw, table, prize }: Extract<HistoryEntry, { kind: 'return' }>) {
  return (
    <li>
      <div>
        <p>
          Got <PrizeLabel prize={prize} /> back from{' '}
          <IndexLink kind={table === null ? 'draw' : 'table'} index={table ?? draw ?? 0} />
        </p>
        <p class="muted small">
          without a winner in <IndexLink kind="block" index={height} />
        </p>
      </div>
      <Badge tone="neutral">Return</Badge>
    </li>
  );
}

function renderHistoryRow(entry: HistoryEntry) {
  if (entry.kind === 'return') return <ReturnRow {...entry} />;
  if (entry.kind !== 'prize') return <TransactionRow key={entry.id} entry={entry} />;
  const { play } = entry;
  const isWin = isValuablePrize(entry.prize);
  return (
    <li key={`${entry.height}/${play?.playIndex}/${entry.draw}/${entry.ticket}`}>
      <div>
        <p>
          {isWin ? 'Won' : 'Did not win: the prize was'} <PrizeLabel prize={entry.prize} /> in{' '}
          <IndexLink kind={play ? 'table' : 'draw'} index={play?.table ?? entry.draw} />
        </p>
        <p class="muted small">
          with {play ? 'a play' : `ticket ${formatNumber(entry.ticket)}`} in{' '}
          <IndexLink kind="block" index={entry.height} />
        </p>
      </div>
      {isWin ? <Badge tone="warning">Prize</Badge> : <Badge tone="neutral">Lost</Badge>}
    </li>
  );
}
