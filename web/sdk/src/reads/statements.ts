/** Reads of statements and of past balances, from an indexed node. */

import { checkEntryCount, requireField, VerificationError } from '../errors.js';
import { definePage, type Page, PagedList } from '../paged-list.js';
import { STATEMENT_ROW, type StatementRow } from '../schema/api.js';
import { BALANCES_RESPONSE } from '../schema/balances.js';
import { defineRecord, type Hex, U53 } from '../schema/codec.js';
import { MAX_PAGE_SIZE } from '../schema/history.js';
import { ACCOUNT_TABLE } from '../schema/proofs.js';
import { checkStateRoot, computeStateRoot } from '../trust/state-checks.js';
import { verifyRecord } from '../verify/proofs.js';
import type { Attempt } from './attempt.js';
import { retryPage } from './page-retries.js';

/** A longer statement must be read in several periods. */
const MAX_STATEMENT_ROW_COUNT = 1_000_000;

/** The heights of a statement. Both are inclusive. */
export interface StatementPeriod {
  /** Default: the start of the chain. */
  fromHeight?: number;
  /** Default: the current one. */
  toHeight?: number;
}

/** The changes of an account's balance, whose sum is proven. A single row is not. */
export interface Statement {
  account: number;
  toHeight: number;
  /** Oldest first. The first carries any balance from before the period. */
  rows: StatementRow[];
  /** The proven balance after `toHeight`, and the sum of the rows' amounts. */
  closingBalance: bigint;
}

const [ROW_PAGE, PERIOD] = [
  definePage(STATEMENT_ROW),
  defineRecord({ fromHeight: U53, toHeight: U53 }),
];

/** Returns a page of a statement. Its cursor also fixes the period, which the node's does not. */
export async function fetchStatementPage(
  { view, node, signal }: Attempt,
  account: number,
  { fromHeight, toHeight, limit, asset }: StatementPeriod & { limit?: number; asset?: number },
  pageCursor?: string | null,
): Promise<Page<StatementRow>> {
  const [from = fromHeight, to = toHeight, cursor] = pageCursor?.split(':') ?? [];
  const query = { ...view.getReadQuery(), from_height: from, to_height: to, cursor, limit, asset };
  const parser = {
    parse: (json: unknown) => ({ page: ROW_PAGE.parse(json), period: PERIOD.parse(json) }),
  };
  const { page, period } = await node.fetchJson(
    parser,
    { path: `accounts/${account}/statement`, query },
    signal,
  );
  return {
    ...page,
    nextCursor:
      page.nextCursor === null
        ? null
        : `${period.fromHeight}:${period.toHeight}:${page.nextCursor}`,
  };
}

/** Returns the statement whose rows lead from a proven `openingBalance`, if any, to `closingBalance`. */
export async function fetchStatement(
  attempt: Attempt,
  account: number,
  period: StatementPeriod & { toHeight: number; asset?: number },
  {
    openingBalance,
    closingBalance,
  }: { openingBalance: bigint | undefined; closingBalance: bigint },
): Promise<Statement> {
  const { fromHeight = 0, toHeight } = period;
  const checkCondition = (isValid: boolean, reason: string) => {
    if (!isValid)
      throw new VerificationError(
        'statement_mismatch',
        `the statement of account ${account} ${reason}`,
      );
  };
  const options = { ...period, limit: MAX_PAGE_SIZE };
  const rows: StatementRow[] = [];
  let last = { height: 0, index: -1, balance: 0n };
  // Pages must be full, so that a node cannot extend the read without rows.
  const fetchFullPage = async (cursor?: string | null) => {
    checkCondition(
      rows.length < MAX_STATEMENT_ROW_COUNT,
      `exceeds ${MAX_STATEMENT_ROW_COUNT} rows; request a shorter period`,
    );
    const fetchPage = () => fetchStatementPage(attempt, account, options, cursor);
    const page = await (cursor ? retryPage(fetchPage, attempt.signal) : fetchPage());
    if (page.nextCursor !== null) checkEntryCount(MAX_PAGE_SIZE, page.entries.length);
    return page;
  };
  for await (const row of new PagedList(fetchFullPage)) {
    const isInOrder =
      (row.height - last.height || row.index - last.index) > 0 && row.height <= toHeight;
    checkCondition(
      isInOrder && row.account === account,
      `has a misplaced row at height ${row.height}`,
    );
    checkCondition(row.balance === last.balance + row.amount, `has a gap at height ${row.height}`);
    rows.push((last = row));
  }
  checkCondition(
    last.balance === closingBalance,
    `sums to ${last.balance}; the proven balance is ${closingBalance}`,
  );
  if (openingBalance !== undefined) {
    const actual = rows.findLast(({ height }) => height < fromHeight)?.balance ?? 0n;
    checkCondition(
      actual === openingBalance,
      `opens with ${actual}; the proven balance is ${openingBalance}`,
    );
  }
  return { account, toHeight, rows, closingBalance };
}

/** Returns the balances of existing `accounts`, and the number of accounts, in a proven `state`. */
export async function fetchBalances(
  { node, signal }: Attempt,
  accounts: readonly number[],
  state: { height: number; stateRoot: Hex },
): Promise<{ balances: bigint[]; accountCount: number }> {
  const request = { path: 'balances', body: { height: state.height, accounts } };
  const { summary, proofs } = await node.fetchJson(BALANCES_RESPONSE, request, signal);
  checkStateRoot(state, computeStateRoot(summary));
  const balances = accounts.map((account, index) => {
    const proof = requireField(proofs[index], 'proof');
    return requireField(verifyRecord(summary, ACCOUNT_TABLE, account, proof), 'account').balance;
  });
  return { balances, accountCount: summary.ledger.accountCount };
}
