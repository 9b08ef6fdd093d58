/** Reads of the state's records. */

import { checkEntryCount, requireField, ResponseError, VerificationError } from '../errors.js';
import { definePage } from '../paged-list.js';
import type { CertifiedState } from '../schema/chain.js';
import { defineRecord, type Hex, U32 } from '../schema/codec.js';
import type { Draw, Purchase } from '../schema/draw.js';
import type { Account } from '../schema/ledger.js';
import type { WithId } from '../schema/marketplace.js';
import { defineMarketResponse, type MarketTable } from '../schema/market-proofs.js';
import { ACCOUNT_TABLE, type Table } from '../schema/proofs.js';
import { defineRecordResponse, TICKET_PAGE, TICKET_PAGE_SIZE } from '../schema/responses.js';
import { verifyMarketRecord } from '../verify/market.js';
import { verifyRecord } from '../verify/proofs.js';
import { type Attempt, CONCURRENT_REQUEST_COUNT } from './attempt.js';
import { fetchFinishedDraw } from './history.js';
import { retryPage } from './page-retries.js';

/** Anybody can create accounts with a key, so a lookup proves only this many. */
const MAX_ACCOUNT_COUNT = 50;
const ACCOUNT_ID_PAGE = definePage(defineRecord({ id: U32 }));

/** A record in a verified state, or `undefined` if it is proven absent. */
export interface RecordLookup<R> {
  state: CertifiedState;
  record: R | undefined;
  /** All records of its verified leaf. */
  leaf?: R[];
}

/** Proves the current value of the record at `index` in `table`, or its absence. */
export async function fetchRecord<R>(
  attempt: Attempt,
  table: Table<R>,
  index: number,
): Promise<RecordLookup<R>> {
  const lookup = await fetchProvenRecord(attempt, table, index);
  if (lookup) return lookup;
  const state = await attempt.view.fetchState(attempt.node, attempt.signal);
  if (index >= table.getCount(state.summary.ledger)) return { state, record: undefined };
  // A block may have created the record between the two requests. The next request has that block
  // as its `min_height`, so a second denial is false.
  const secondLookup = await fetchProvenRecord(attempt, table, index);
  if (secondLookup) return secondLookup;
  throw new VerificationError(
    'missing_field',
    `the node denies ${table.kind} ${index}, which exists`,
  );
}

/** Performs {@link fetchRecord} for the market, whose routes prove an absence too. */
export async function fetchMarketRecord<R>(
  { view, node, signal }: Attempt,
  table: MarketTable<R>,
  id: number,
): Promise<RecordLookup<R>> {
  const query = { ...view.getReadQuery(), proof: true };
  const { proof } = await node.fetchJson(
    defineMarketResponse(table),
    { path: table.getPath(id), query },
    signal,
  );
  const { state } = proof;
  await view.acceptCurrentState(node, state, query, signal);
  return { state, record: verifyMarketRecord(state.summary, table, id, proof.record) };
}

/** Returns `undefined` if the node denies that the record exists. */
async function fetchProvenRecord<R>(
  { view, node, signal }: Attempt,
  table: Table<R>,
  index: number,
): Promise<RecordLookup<R> | undefined> {
  const query = { ...view.getReadQuery(), proof: true };
  const response = await node
    .fetchJson(defineRecordResponse(table), { path: table.getPath(index), query }, signal)
    .catch((error: unknown) => {
      if (!(error instanceof ResponseError && error.code === 'not_found')) throw error;
    });
  if (!response) return undefined;
  let lookup: RecordLookup<R> | undefined;
  if (response.proof) {
    const { state } = response.proof;
    await view.acceptCurrentState(node, state, query, signal);
    const record = verifyRecord(state.summary, table, index, response.proof.record);
    if (record !== undefined) lookup = { state, record, leaf: response.proof.record.leaf };
  }
  // Only draws leave the state, and `R` is then `Draw`.
  if (table.kind === 'draw')
    lookup ??= (await fetchFinishedDraw({ view, node, signal }, index)) as RecordLookup<R>;
  return requireField(lookup, 'proof');
}

/** Returns the first accounts that the node lists for `publicKey`, each proven to have that key. */
export async function fetchAccountsByKey(
  attempt: Attempt,
  publicKey: Hex,
): Promise<WithId<Account>[]> {
  const { view, node, signal } = attempt;
  const query = { ...view.getReadQuery(), public_key: publicKey, limit: MAX_ACCOUNT_COUNT };
  const { entries } = await node.fetchJson(ACCOUNT_ID_PAGE, { path: 'accounts', query }, signal);
  const accounts: WithId<Account>[] = [];
  for (const { id } of entries.slice(0, MAX_ACCOUNT_COUNT)) {
    if (id <= (accounts.at(-1)?.id ?? -1))
      throw new VerificationError('wrong_leaf', `account ${id} is out of order`);
    const { record } = await fetchRecord(attempt, ACCOUNT_TABLE, id);
    if (record?.publicKey !== publicKey) {
      throw new VerificationError('wrong_leaf', `account ${id} does not have the key ${publicKey}`);
    }
    accounts.push({ id, ...record });
  }
  return accounts;
}

/**
 * Yields the pages of the ticket list of the closed `draw`, and downloads the next ones meanwhile.
 * Pages must be full, so the certified `purchaseCount` bounds the memory and the request count.
 */
export async function* fetchTicketPages(
  { view, node, signal, finalRoot }: Attempt,
  drawId: number,
  draw: Draw,
): AsyncGenerator<Purchase[]> {
  const fetchPage = async (cursor: number) => {
    const limit = Math.min(TICKET_PAGE_SIZE, draw.purchaseCount - cursor);
    // The list of a closed draw never changes, so a node that is not synced may serve it.
    const query = {
      ...view.getReadQuery(),
      allow_stale: true,
      cursor,
      limit,
      root_height: finalRoot?.leafCount,
    };
    const { purchases } = await node.fetchJson(
      TICKET_PAGE,
      { path: `draws/${drawId}/tickets`, query },
      signal,
    );
    checkEntryCount(limit, purchases.length);
    return purchases;
  };
  const pages: Promise<Purchase[]>[] = [];
  for (let cursor = 0; cursor < draw.purchaseCount; cursor += TICKET_PAGE_SIZE) {
    const page = cursor === 0 ? fetchPage(0) : retryPage(() => fetchPage(cursor), signal);
    // A failure surfaces when its page is awaited, and must not count as unhandled before that.
    page.catch(() => undefined);
    if (pages.push(page) === CONCURRENT_REQUEST_COUNT) yield* await Promise.all(pages.splice(0, 1));
  }
  yield* pages;
}
