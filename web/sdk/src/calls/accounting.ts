/** Balances and statements of many accounts at one height. */

import { ClientError, FormatError, requireField } from '../errors.js';
import { CONCURRENT_REQUEST_COUNT } from '../reads/attempt.js';
import { fetchHeader } from '../reads/history.js';
import {
  fetchBalances,
  fetchStatement,
  type Statement,
  type StatementPeriod,
} from '../reads/statements.js';
import { checkArgument, defineInteger, defineList, U32, U53 } from '../schema/codec.js';
import { MAX_BALANCE_COUNT } from '../schema/balances.js';
import { type CallOptions, Deadline } from '../timing.js';
import type { Verified } from '../verify/proofs.js';
import type { Reader } from './reader.js';

const ACCOUNTS = defineList(U32, 1_000_000);
/** The caller may know of this many blocks above a node's state. */
const MAX_LAG_BLOCK_COUNT = 3;

/** Returns the balance of each of `accounts` after `height`. One that did not exist yet has 0. */
export async function getBalances(
  reader: Reader,
  accounts: readonly number[],
  { height, signal }: CallOptions & { height?: number | undefined },
): Promise<Verified<bigint[]>> {
  accounts = checkArgument('accounts', ACCOUNTS, accounts);
  const { certificate, summary } = await reader.getState({ signal });
  const currentHeight = certificate.statement.height;
  const unknownAccount = accounts.find((account) => account >= summary.ledger.accountCount);
  if (unknownAccount !== undefined) {
    throw new ClientError(
      'not_found',
      `account ${unknownAccount} does not exist at height ${currentHeight}`,
    );
  }
  const state = {
    ...certificate.statement,
    height: checkArgument('height', U53, height ?? currentHeight),
  };
  if (state.height > currentHeight + MAX_LAG_BLOCK_COUNT) {
    throw new FormatError(
      `height ${state.height} is not final; the current height is ${currentHeight}`,
    );
  }
  const readBalances = (chunk: readonly number[]) =>
    reader.readWithFailover((attempt) => fetchBalances(attempt, chunk, state), {
      signal,
      needsIndex: true,
    });

  let existingAccounts = accounts;
  if (state.height !== currentHeight) {
    state.stateRoot = await getStateRoot(reader, state.height, { signal });
    // A node refuses an account that did not exist then, so the first request asks for their number.
    const { accountCount } = await readBalances([0]);
    existingAccounts = accounts.filter((account) => account < accountCount);
  }
  const balanceByAccount = new Map<number, bigint | undefined>();
  for (let offset = 0; offset < existingAccounts.length; offset += MAX_BALANCE_COUNT) {
    const chunk = existingAccounts.slice(offset, offset + MAX_BALANCE_COUNT);
    const { balances } = await readBalances(chunk);
    for (const [index, account] of chunk.entries()) balanceByAccount.set(account, balances[index]);
  }
  return {
    height: state.height,
    value: accounts.map((account) => balanceByAccount.get(account) ?? 0n),
  };
}

/** Returns the statement of each of `accounts`. A node whose rows do not reconcile is replaced. */
export async function getStatements(
  reader: Reader,
  accounts: readonly number[],
  { fromHeight, toHeight, signal }: StatementPeriod & CallOptions,
): Promise<Statement[]> {
  accounts = checkArgument('accounts', ACCOUNTS, accounts);
  if (toHeight !== undefined) checkArgument('toHeight', U53, toHeight);
  const closing = await getBalances(reader, accounts, { height: toHeight, signal });
  let openingBalances: bigint[] = [];
  if (fromHeight !== undefined) {
    checkArgument('fromHeight', defineInteger(1, closing.height), fromHeight);
    openingBalances = (await getBalances(reader, accounts, { height: fromHeight - 1, signal }))
      .value;
  }
  const period = { fromHeight, toHeight: closing.height };
  const [statements, queue] = [Array<Statement>(accounts.length), accounts.entries()];
  // The first failure ends the other loops.
  const deadline = new Deadline(Infinity, signal);
  const readQueuedStatements = async () => {
    for (const [index, account] of queue) {
      const balances = {
        openingBalance: openingBalances[index],
        closingBalance: requireField(closing.value[index], 'balance'),
      };
      statements[index] = await reader.readWithFailover(
        (attempt) => fetchStatement(attempt, account, period, balances),
        { signal: deadline.signal, needsIndex: true, isPaged: true },
      );
    }
  };
  await Promise.all(Array.from({ length: CONCURRENT_REQUEST_COUNT }, readQueuedStatements)).finally(
    () => deadline.release(),
  );
  return statements;
}

/** Returns the root of the state after `height`: from its certificate, or from the next header. */
function getStateRoot(reader: Reader, height: number, options: CallOptions) {
  return reader.readHistory(async (attempt) => {
    const { view, node, signal } = attempt;
    if (height >= view.highestHeight) {
      const query = { ...view.getReadQuery(), min_height: height };
      const { statement } = (await view.fetchState(node, signal, query)).certificate;
      if (statement.height === height) return statement.stateRoot;
    }
    return (await fetchHeader(attempt, height + 1)).parentStateRoot;
  }, options);
}
