/** The calls on holdings, grants, plays and offers that combine several reads. */

import { ClientError, FormatError, NodeError, requireField } from '../errors.js';
import { definePage } from '../paged-list.js';
import type { Attempt } from '../reads/attempt.js';
import { fetchStatement, type Statement } from '../reads/statements.js';
import { coversItem, dividePrice, type PriceShares } from '../sale.js';
import { checkArgument, defineInteger, defineRecord, U32, U53 } from '../schema/codec.js';
import {
  COIN,
  type Grant,
  type GrantStatus,
  INITIAL_GRANT_STATUS,
  type Offer,
  type PlayId,
  type PrizeTable,
} from '../schema/market.js';
import type { MarketOperation } from '../schema/market-operation.js';
import {
  defineHoldingTable,
  findRoot,
  MARKET_TABLES,
  PLAY_RESPONSE,
} from '../schema/market-proofs.js';
import type { Created } from '../schema/outcome.js';
import { ACCOUNT_TABLE, COLLECTION_TABLE, ITEM_TABLE } from '../schema/proofs.js';
import type { CallOptions } from '../timing.js';
import type { ItemVersion } from '../transaction/preconditions.js';
import { type VerifiedPlay, verifyPendingPlay, verifySettledPlay } from '../verify/play.js';
import type { Verified } from '../verify/proofs.js';
import { type ChainBinding, checkChainBinding } from './chain-binding.js';
import type { Reader } from './reader.js';

/** Number of each index's best offers that are verified. Some may have been filled since. */
const CANDIDATE_OFFER_COUNT = 4;
/** A page has 10,000 candidates, and a faulty node can serve empty ones without end. */
const MAX_OFFER_PAGE_COUNT = 128;
const OFFER_ID_PAGE = definePage(defineRecord({ id: U53 }));
const MAX_PLAY_WAIT_MS = 30_000;

/** A purchase of plays: its ID, or the result of the transaction whose first operation it is. */
export type PlayPurchase = (PlayId | { height: number; created: Created }) & ChainBinding;

export interface PlayOptions extends CallOptions {
  /** Waits for the block that pays the prizes, which gives each edition its item ID. */
  settled?: boolean;
}

/** The sale of an item to an offer. Its owner executes `operation` with `itemVersions`. */
export interface Acceptance extends PriceShares {
  offer: Offer;
  operation: Extract<MarketOperation, { type: 'accept_offer' }>;
  itemVersions: ItemVersion[];
}

function checkExistence(exists: boolean, subject: string, height: number): void {
  if (!exists) throw new ClientError('not_found', `${subject} does not exist at height ${height}`);
}

export async function getAssetBalance(
  reader: Reader,
  account: number,
  asset: number,
  options: CallOptions,
): Promise<Verified<bigint>> {
  checkArgument('account', U32, account);
  if (checkArgument('asset', U32, asset) === COIN) {
    const { height, value } = await reader.getValue(ACCOUNT_TABLE, account, options);
    return { height, value: value.balance };
  }
  const { state, record } = await reader.findRecord(defineHoldingTable(asset), account, options);
  const { height, accountCount } = state.summary.ledger;
  checkExistence(account < accountCount, `account ${account}`, height);
  checkExistence(
    asset <= (findRoot(state.summary, MARKET_TABLES.asset)?.leafCount ?? 0),
    `asset ${asset}`,
    height,
  );
  return { height, value: record?.balance ?? 0n };
}

export async function getAssetStatement(
  reader: Reader,
  account: number,
  asset: number,
  { fromHeight, signal }: CallOptions & { fromHeight?: number },
): Promise<Statement> {
  const { height, value } = await getAssetBalance(reader, account, asset, { signal });
  if (fromHeight !== undefined) checkArgument('fromHeight', defineInteger(1, height), fromHeight);
  const balances = { openingBalance: undefined, closingBalance: value };
  return reader.readWithFailover(
    (attempt) =>
      fetchStatement(attempt, account, { asset, fromHeight, toHeight: height }, balances),
    { signal, needsIndex: true, isPaged: true },
  );
}

export async function getGrantStatus(
  reader: Reader,
  account: number,
  options: CallOptions,
): Promise<Verified<GrantStatus>> {
  const { state, record } = await reader.findRecord(MARKET_TABLES.grantStatus, account, options);
  const { height, accountCount } = state.summary.ledger;
  checkExistence(account < accountCount, `account ${account}`, height);
  return { height, value: record ?? { ...INITIAL_GRANT_STATUS } };
}

export async function getGrant(
  reader: Reader,
  id: number,
  options: CallOptions,
): Promise<Verified<Grant>> {
  const grant = await reader.getValue(MARKET_TABLES.grant, id, options);
  // A grant that has ended stays in the state until it expires.
  const { height, value } = await getGrantStatus(reader, grant.value.account, options);
  if (id >= value.minGrant) return grant;
  throw new ClientError('not_found', `grant ${id} has ended by height ${height}`);
}

export async function getPlayableTable(
  reader: Reader,
  id: number,
  options: CallOptions,
): Promise<Verified<PrizeTable>> {
  const { state, record } = await reader.findPlayableTable(id, options);
  const { height } = state.certificate.statement;
  if (record) return { height, value: record };
  throw new ClientError('not_found', `table ${id} does not exist at height ${height}`);
}

export function waitForPlay(
  reader: Reader,
  purchase: PlayPurchase,
  { settled = false, signal }: PlayOptions,
): Promise<VerifiedPlay> {
  const id = getPlayId(purchase);
  checkChainBinding(reader.view.keys, purchase);
  const waitMs = Math.min(2 * reader.roundIntervalMs, MAX_PLAY_WAIT_MS);
  const request = {
    path: `plays/${id.height}/${id.playIndex}`,
    query: { wait_ms: waitMs, settled },
    waitMs,
  };
  const fetchPlay = async ({ view, node, signal }: Attempt) => {
    const { state, proof } = await node.fetchJson(PLAY_RESPONSE, request, signal);
    await view.acceptState(node, state, signal);
    return proof.pending && !settled
      ? verifyPendingPlay(view.keys.chainId, state.summary, id, proof.pending)
      : verifySettledPlay(state.summary, id, requireField(proof.settled, 'settled play'));
  };
  const timeoutMs = reader.endpoints.readTimeoutMs + waitMs;
  return reader.retryRead(() => reader.readWithFailover(fetchPlay, { signal, timeoutMs }), signal, [
    'not_found',
  ]);
}

export function getPlayId(purchase: PlayPurchase): PlayId {
  const height = checkArgument('height', U53, purchase.height);
  if (!('created' in purchase))
    return { height, playIndex: checkArgument('playIndex', U32, purchase.playIndex) };
  if (purchase.created.type === 'plays')
    return getPlayId({ height, playIndex: purchase.created.playIndex });
  throw new FormatError('expected the outcome of a play operation', ['created']);
}

/** Returns the sale of the item `itemId` to that one of `offerIds` which pays its owner most. */
export async function selectOffer(
  reader: Reader,
  itemId: number,
  offerIds: readonly number[],
  { asset, signal }: CallOptions & { asset?: number },
): Promise<Acceptance | undefined> {
  const [{ value: item }, lookups] = await Promise.all([
    reader.getValue(ITEM_TABLE, itemId, { signal }),
    Promise.all(
      offerIds.map(async (id) => ({
        id,
        ...(await reader.findRecord(MARKET_TABLES.offer, id, { signal })),
      })),
    ),
  ]);
  if (item.owner.type !== 'account') return undefined;
  const collection =
    item.edition && item.issuer !== item.owner.id
      ? await reader.getValue(COLLECTION_TABLE, item.edition.collection, { signal })
      : undefined;
  const acceptances = lookups.flatMap(({ id, record: offer, state }): Acceptance[] => {
    if (!offer || !coversItem(offer, itemId, item)) return [];
    const { terms } = offer;
    const nextBlockTimeMs = state.certificate.statement.timestampMs + reader.roundIntervalMs;
    if (terms.expiryTimeMs <= nextBlockTimeMs || terms.asset !== (asset ?? terms.asset)) return [];
    const shares = dividePrice(terms, collection?.value.terms.royaltyPpm ?? 0);
    const operation = {
      type: 'accept_offer',
      offer: id,
      item: itemId,
      asset: terms.asset,
      proceeds: shares.proceeds,
    } as const;
    return [
      { ...shares, offer, operation, itemVersions: [{ item: itemId, version: item.version }] },
    ];
  });
  return acceptances.sort((left, right) => Number(right.proceeds - left.proceeds))[0];
}

export async function findBestOffer(
  reader: Reader,
  item: number,
  asset: number,
  { signal }: CallOptions,
): Promise<Acceptance | undefined> {
  const { view, endpoints } = reader;
  const path = `items/${checkArgument('item', U53, item)}/offers`;
  const query = { asset: checkArgument('asset', U32, asset), limit: CANDIDATE_OFFER_COUNT };
  const pages = await endpoints.surveyIndexes(
    async (node, signal) => {
      const fetchPage = (cursor?: string) =>
        node.fetchJson(
          OFFER_ID_PAGE,
          { path, query: { ...query, cursor, ...view.getReadQuery() } },
          signal,
        );
      // A page ends after a number of candidates, even if none of them covers the item.
      let page = await fetchPage();
      for (let count = 1; page.entries.length === 0 && page.nextCursor !== null; count++) {
        if (count === MAX_OFFER_PAGE_COUNT)
          throw new NodeError('invalid_response', `${count} pages of offers in a row are empty`);
        page = await fetchPage(page.nextCursor);
      }
      return page;
    },
    ({ length }) => length >= endpoints.confirmationCount,
    { signal, isHedged: false },
  );
  const ids = pages.flatMap(({ entries }) =>
    entries.slice(0, CANDIDATE_OFFER_COUNT).map(({ id }) => id),
  );
  return selectOffer(reader, item, [...new Set(ids)], { asset, signal });
}
