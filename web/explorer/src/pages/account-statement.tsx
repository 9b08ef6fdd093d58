import {
  type BalanceCause,
  COIN,
  type Hex,
  type Statement,
  type StatementRow,
} from '@dervanta/sdk';
import { useEffect, useState } from 'preact/hooks';

import { findAsset } from '../chain/assets.js';
import { readLongestHistory } from '../chain/history.js';
import { useQuery } from '../chain/use-query.js';
import { Form } from '../components/form.js';
import { LocalPages } from '../components/local-pages.js';
import { BodySummary } from '../components/operation.js';
import { PagedView } from '../components/paged-view.js';
import { Notice } from '../components/status.js';
import { IndexLink, Name } from '../components/values.js';
import { useExplorer } from '../context.js';
import { formatCoins, formatCount, formatTimestamp } from '../text/format.js';
import { formatAmount, formatAsset, formatDecimal } from '../text/market.js';

const LABEL_BY_CAUSE: Record<BalanceCause, string> = {
  genesis: 'Initial balance',
  opening_balance: 'Earlier balance',
  fee: 'Fee',
  transfer: 'Transfer',
  account_creation: 'New account',
  item_sale: 'Item sale',
  royalty: 'Royalty',
  ticket_purchase: 'Tickets',
  ticket_refund: 'Ticket refund',
  prize: 'Prize',
  draw_escrow: 'Prizes held by a draw',
  draw_deposit: 'Draw deposit',
  draw_revenue: 'Ticket revenue',
  bond: 'Validator bond',
  proposer_reward: 'Block reward',
  validator_income: 'Validator income',
  commission: 'Commission',
  offer_escrow: 'Price held by an offer',
  play_purchase: 'Plays',
  play_prize: 'Prize of a play',
  table_escrow: 'Prizes held by a table',
  issuance: 'Mint',
  other: 'Other',
};

/** The labels of the same causes in a row that the account receives. */
const REFUND_LABEL_BY_CAUSE: Partial<Record<BalanceCause, string>> = {
  draw_escrow: 'Prizes returned by a draw',
  draw_deposit: 'Draw deposit returned',
  offer_escrow: 'Price returned by an offer',
  table_escrow: 'Prizes returned by a table',
};

/** The labels of the same causes in a row that the account pays. */
const DEBIT_LABEL_BY_CAUSE: Partial<Record<BalanceCause, string>> = {
  item_sale: 'Item purchase',
  issuance: 'Burn',
};

function getRowLabel({ cause, amount, fee }: StatementRow): string {
  if (amount + fee === 0n) return LABEL_BY_CAUSE[cause];
  const labelByCause = amount + fee > 0n ? REFUND_LABEL_BY_CAUSE : DEBIT_LABEL_BY_CAUSE;
  return labelByCause[cause] ?? LABEL_BY_CAUSE[cause];
}

/**
 * Every change of the balance of `account` in `asset`, oldest first. Reconciling reads all pages, so it is on
 * request. Its rows then replace the unchecked ones, which may have come from another node.
 */
export function AccountStatement({ account, asset }: { account: number; asset: number }) {
  const { client } = useExplorer();
  const [statement, setStatement] = useState<Statement>();
  const readStatement = () =>
    readLongestHistory(async (fromHeight) =>
      asset === COIN
        ? (await client.getStatements([account], { fromHeight }))[0]
        : client.getAssetStatement(account, asset, { fromHeight }),
    );
  async function reconcileStatement() {
    setStatement(undefined);
    setStatement(await readStatement());
  }
  const balanceQuery = useQuery(
    async (signal) => statement && (await client.getAssetBalance(account, asset, { signal })).value,
    [statement],
    'live',
  );
  const isOutdated =
    balanceQuery.status === 'ready' && balanceQuery.value !== statement?.closingBalance;
  useEffect(() => {
    if (isOutdated) void readStatement().then(setStatement, () => setStatement(undefined));
  }, [isOutdated]);
  return (
    <>
      {asset !== COIN && (
        <p>
          These amounts are in {!findAsset(asset) && 'base units of '}
          {formatAsset(asset)}.
        </p>
      )}
      {statement ? (
        <LocalPages
          label="checked rows"
          entries={statement.rows}
          renderEntry={(row) => <RowContent row={row} />}
        />
      ) : (
        <PagedView
          listKey={`${account}/statement`}
          openList={(options) =>
            client.unverified.listStatementRows(account, { ...options, asset })
          }
          renderEntry={(row) => (
            <li key={`${row.height}/${row.index}`}>
              <RowContent row={row} />
            </li>
          )}
          layout="entries"
          emptyText="The balance has never changed."
        />
      )}
      <Form submitLabel="Check the sum" isPrimary={false} onSubmit={reconcileStatement} />
      {statement && (
        <div role="status">
          <Notice tone="success" title="The sum is correct">
            <p>
              The total of {formatCount(statement.rows.length, 'row')} is{' '}
              {formatAmount(asset, statement.closingBalance)}, the verified balance after{' '}
              <IndexLink kind="block" index={statement.toHeight} />. A single row has no proof.
            </p>
          </Notice>
        </div>
      )}
    </>
  );
}

/** What a fee has paid for. It is empty while no node supplies the transaction. */
function FeePurpose({ id }: { id: Hex }) {
  const { client } = useExplorer();
  const query = useQuery((signal) => client.getTransactionBody(id, { signal }), [id]);
  if (query.status !== 'ready') return null;
  return (
    <div class="small">
      <BodySummary body={query.value} />
    </div>
  );
}

function RowContent({ row }: { row: StatementRow }) {
  const { amount, fee, counterparty, item, draw, transactionId, memo } = row;
  const decimals = row.asset === COIN ? 0 : (findAsset(row.asset)?.terms.decimals ?? 0);
  return (
    <>
      <div>
        <p>
          {getRowLabel(row)}
          {item !== null && (
            <>
              , <IndexLink kind="item" index={item} />
            </>
          )}
          {draw !== null && (
            <>
              , <IndexLink kind="draw" index={draw} />
            </>
          )}
          {counterparty !== null && (
            <>
              , {amount + fee > 0n ? 'paid by' : 'paid to'}{' '}
              <IndexLink kind="address" index={counterparty} />
            </>
          )}
        </p>
        {row.cause === 'fee' && transactionId !== null && <FeePurpose id={transactionId} />}
        {memo !== null && (
          <p class="small">
            Memo:{' '}
            <q>
              <Name name={memo} />
            </q>
          </p>
        )}
        <p class="muted small">
          {formatTimestamp(row.timestampMs)}
          {fee > 0n && row.cause !== 'fee' && `, including a fee of ${formatCoins(fee)}`}{' '}
          {transactionId !== null && <a href={`/tx/${transactionId}`}>Receipt</a>}
        </p>
      </div>
      <div class="statement-amount">
        <strong>
          {amount > 0n && '+'}
          {formatDecimal(amount, decimals)}
        </strong>
        <p class="muted small">Balance {formatDecimal(row.balance, decimals)}</p>
      </div>
    </>
  );
}
