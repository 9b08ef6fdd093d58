/** Verified reads from one node. The client repeats them with failover. */

import type { ChainView } from './chain-view.js';
import { NodeError, requireField, ResponseError, VerificationError } from './errors.js';
import type { NodeClient } from './network/node-client.js';
import { definePage } from './paged-list.js';
import { BEACON, type CertifiedState } from './schema/chain.js';
import { defineRecord, type Hex, U32 } from './schema/codec.js';
import type { Account, Draw, Outcome, Purchase } from './schema/ledger.js';
import { TRANSACTION_ENTRY, type WithId } from './schema/marketplace.js';
import type { TransactionBody } from './schema/operation.js';
import { ACCOUNT_TABLE, type Table } from './schema/proofs.js';
import {
  defineRecordResponse,
  RECEIPTS_RESPONSE,
  TICKET_PAGE,
  TICKET_PAGE_SIZE,
} from './schema/responses.js';
import { BLOCK } from './schema/views.js';
import { computeTransactionId } from './transaction.js';
import type { VerifiedBeacon } from './verify/beacon.js';
import {
  computeBlockId,
  createWrongBlockError,
  type VerifiedHeader,
  verifyHeader,
} from './verify/header.js';
import {
  checkEntryCount,
  checkHeight,
  type Verified,
  verifyReceipt,
  verifyRecord,
} from './verify/proofs.js';

/** Number of requests in flight. Browsers open six HTTP/1.1 connections to a host. */
const CONCURRENT_REQUEST_COUNT = 4;
/** Anybody can create accounts with a key, so a lookup proves only this many. */
const MAX_ACCOUNT_COUNT = 50;
const ACCOUNT_ID_PAGE = definePage(defineRecord({ id: U32 }));
/** Time for which a read of a receipt waits for a state certificate. */
const CERTIFICATE_WAIT_MS = 1000;

/** One attempt of a read. */
export interface Attempt {
  view: ChainView;
  node: NodeClient;
  signal: AbortSignal;
}

/** A record in a verified state, or `undefined` if the state's record count excludes it. */
export interface RecordLookup<R> {
  state: CertifiedState;
  record: R | undefined;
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

/** Returns `undefined` if the node denies that the record exists. */
async function fetchProvenRecord<R>(
  { view, node, signal }: Attempt,
  table: Table<R>,
  index: number,
): Promise<RecordLookup<R> | undefined> {
  const query = { ...view.getReadQuery(), proof: true };
  const response = await node
    .fetchJson(defineRecordResponse(table), { path: `${table.kind}s/${index}`, query }, signal)
    .catch((error: unknown) => {
      if (!(error instanceof ResponseError && error.code === 'not_found')) throw error;
    });
  if (!response) return undefined;
  const { state, record } = response.proof;
  await view.acceptCurrentState(node, state, query, signal);
  return { state, record: verifyRecord(state.summary.ledger, table, index, record) };
}

/** Returns the verified beacon of `height`. */
export async function fetchBeacon(
  { view, node, signal }: Attempt,
  height: number,
): Promise<VerifiedBeacon> {
  const beacon = await node.fetchJson(BEACON, { path: `beacons/${height}` }, signal);
  checkHeight(height, beacon.height);
  return view.acceptBeacon(node, beacon, signal);
}

/** Returns the verified header of `height`. */
export async function fetchHeader(attempt: Attempt, height: number): Promise<VerifiedHeader> {
  const [header, nextHeader, nextBeacon] = await Promise.all([
    fetchUnverifiedHeader(attempt, height),
    fetchUnverifiedHeader(attempt, height + 1),
    fetchBeacon(attempt, height + 1),
  ]);
  return verifyHeader(attempt.view.keys.chainId, header, nextHeader, nextBeacon);
}

async function fetchUnverifiedHeader({ node, signal }: Attempt, height: number) {
  const { header } = await node.fetchJson(BLOCK, { path: `blocks/${height}` }, signal);
  return requireField(header, 'header');
}

/** Searches the newest `blockCount` blocks for `blockId`, by parent IDs from the current state. */
export async function findRecentBlock(
  attempt: Attempt,
  blockId: Hex,
  blockCount: number,
): Promise<number | undefined> {
  const { statement } = (await attempt.view.fetchState(attempt.node, attempt.signal)).certificate;
  const lowestHeight = Math.max(statement.height - blockCount + 1, 0);
  let { height, blockId: currentId } = statement;
  while (currentId !== blockId && height > lowestHeight) {
    const length = Math.min(CONCURRENT_REQUEST_COUNT, height - lowestHeight);
    const headers = await Promise.all(
      Array.from({ length }, (_, index) => fetchUnverifiedHeader(attempt, height - index)),
    );
    for (const header of headers) {
      if (currentId === blockId) break;
      if (computeBlockId(header) !== currentId) throw createWrongBlockError(height);
      [height, currentId] = [height - 1, header.parentId];
    }
  }
  return currentId === blockId ? height : undefined;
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
    const { record } = await fetchRecord(attempt, ACCOUNT_TABLE, id);
    if (record?.publicKey !== publicKey) {
      throw new VerificationError('wrong_leaf', `account ${id} does not have the key ${publicKey}`);
    }
    accounts.push({ id, ...record });
  }
  return accounts;
}

/** Returns the body that hashes to the transaction ID `id`. */
export async function fetchTransactionBody(
  { view, node, signal }: Attempt,
  id: Hex,
): Promise<TransactionBody> {
  const request = { path: `transactions/${id}`, query: view.getReadQuery() };
  const { sender, expiry, salt, operation } = await node.fetchJson(
    TRANSACTION_ENTRY,
    request,
    signal,
  );
  const body = { sender, expiry, salt, operation };
  if (computeTransactionId(view.keys.chainId, body) !== id) {
    throw new VerificationError('wrong_transaction', `the body does not hash to transaction ${id}`);
  }
  return body;
}

/** Returns the proven outcome of the included transaction `id`. */
export async function fetchReceipt(
  { view, node, signal }: Attempt,
  id: Hex,
  expiry: number | undefined,
): Promise<Verified<Outcome>> {
  const fetchResponse = (waitMs: number) => {
    const body = { queries: [{ id, expiry }], wait_ms: waitMs };
    return node.fetchJson(RECEIPTS_RESPONSE, { path: 'receipts', body, waitMs }, signal);
  };
  let response = await fetchResponse(0);
  // After each block, even an old receipt is `pending` until that block's state certificate arrives.
  if (response.results[0]?.status === 'pending')
    response = await fetchResponse(CERTIFICATE_WAIT_MS);
  const proof = response.results[0]?.receiptProof;
  if (!proof) throw new NodeError('no_receipt', `the node has no receipt for transaction ${id}`);
  const state = requireField(response.state, 'state');
  await view.acceptState(node, state, signal);
  return verifyReceipt(state.summary.ledger, id, proof);
}

/**
 * Yields the pages of the ticket list of the closed `draw`, and downloads the next ones meanwhile.
 * Pages must be full, so the certified `purchaseCount` bounds the memory and the request count.
 */
export async function* fetchTicketPages(
  { view, node, signal }: Attempt,
  drawId: number,
  draw: Draw,
): AsyncGenerator<Purchase[]> {
  const fetchPage = async (cursor: number) => {
    const limit = Math.min(TICKET_PAGE_SIZE, draw.purchaseCount - cursor);
    // The list of a closed draw never changes, so a node that is not synced may serve it.
    const query = { ...view.getReadQuery(), allow_stale: true, cursor, limit };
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
    const page = fetchPage(cursor);
    // A failure surfaces when its page is awaited, and must not count as unhandled before that.
    page.catch(() => undefined);
    if (pages.push(page) === CONCURRENT_REQUEST_COUNT) yield* await Promise.all(pages.splice(0, 1));
  }
  yield* pages;
}
