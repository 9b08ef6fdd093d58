/** Reads whose answers have no proof. */

import type { ChainView } from './chain-view.js';
import type { Endpoints, ReadOptions } from './network/endpoints.js';
import { NodeClient, type NodeRequest } from './network/node-client.js';
import {
  defineOpenPage,
  definePage,
  type HistoryOptions,
  type ListOptions,
  PagedList,
} from './paged-list.js';
import { fetchStatementPage, type StatementPeriod } from './reads/statements.js';
import {
  checkArgument,
  convertField,
  defineEnum,
  defineInteger,
  defineOptional,
  defineRecord,
  ED25519_PUBLIC_KEY,
  encodeValue,
  HASH,
  type Hex,
  type Parser,
  U32,
  U53,
  U64,
} from './schema/codec.js';
import { COLLECTION, type Collection } from './schema/collection.js';
import { DRAW, type Draw, type DrawStatus, type Purchase } from './schema/draw.js';
import { MAX_PAGE_SIZE } from './schema/history.js';
import { ACCOUNT, type Account, ITEM, type Item } from './schema/ledger.js';
import {
  ASSET,
  type Asset,
  GRANT,
  type Grant,
  HOLDING,
  type Holding,
  OFFER,
  type Offer,
  OFFER_TARGET,
  type OfferTarget,
  PLAY_ENTRY,
  type PlayEntry,
  PRIZE_TABLE,
  type PrizeTable,
} from './schema/market.js';
import {
  BLOCK_ENTRY,
  type BlockEntry,
  defineWithId,
  HISTORY_ENTRY,
  type HistoryEntry,
  type WithId,
} from './schema/marketplace.js';
import { TICKET_PAGE } from './schema/responses.js';
import {
  BLOCK,
  type Block,
  DIAGNOSIS,
  type Diagnosis,
  DKG,
  type Dkg,
  GROUP,
  type Group,
  NODE_STATUS,
  type NodeStatus,
  type StatementRow,
  TICKET_ENTRY,
  type TicketEntry,
  TRADE_ENTRY,
  type TradeEntry,
  VALIDATOR,
  type Validator,
  WINNERS_RESPONSE,
  type WinnersResponse,
} from './schema/api.js';
import { checkOptions, copyOptions } from './schema/unknown-keys.js';
import type { CallOptions } from './timing.js';

const PAGE_SIZE = defineInteger(1, MAX_PAGE_SIZE);
const LISTING_FILTER = defineRecord({
  asset: defineOptional(U32),
  collection: defineOptional(U53),
  minPrice: defineOptional(U64),
  maxPrice: defineOptional(U64),
  sort: defineOptional(defineEnum(['id', 'price_ascending', 'price_descending'])),
});

/** Settings of a call that describes a node. */
export interface NodeOptions extends CallOptions {
  /** Asks this endpoint, once. Default: any, with failover. */
  endpoint?: string;
}

/** A selection and order of listings. The bounds are inclusive. */
export interface ListingFilter {
  /** Selects every listing in this asset. Default: only the items with a plain `price`. */
  asset?: number;
  collection?: number;
  minPrice?: bigint;
  maxPrice?: bigint;
  /** Default: `id`. With a bound, the default is `price_ascending`, and `id` is refused. */
  sort?: 'id' | 'price_ascending' | 'price_descending';
}

/**
 * Returns what one node says. Answers are checked for their form only, so a faulty node can change
 * or omit anything. Confirm single records with the verified reads of `Client`.
 */
export class UnverifiedReader {
  constructor(
    private readonly view: ChainView,
    private readonly endpoints: Endpoints,
  ) {}

  /** Returns a node's height and health. */
  async getStatus(options: NodeOptions = {}): Promise<NodeStatus> {
    checkOptions(options, { endpoint: true });
    return this.#describeNode(NODE_STATUS, 'status', options);
  }

  /** Returns whether a node advances, and why not. */
  async getDiagnosis(options: NodeOptions = {}): Promise<Diagnosis> {
    checkOptions(options, { endpoint: true });
    return this.#describeNode(DIAGNOSIS, 'diagnosis', options);
  }

  /** Returns the block at `height`. */
  async getBlock(height: number, options: CallOptions = {}): Promise<Block> {
    checkOptions(options, {});
    const path = `blocks/${checkArgument('height', U53, height)}`;
    return this.#readResource(BLOCK, { path }, options);
  }

  /** Returns the winners of a draw, as soon as the deciding beacon exists. */
  async getWinners(draw: number, options: CallOptions = {}): Promise<WinnersResponse> {
    checkOptions(options, {});
    const path = `draws/${checkArgument('draw', U53, draw)}/winners`;
    return this.#readCurrent(WINNERS_RESPONSE, { path }, options);
  }

  /** Returns at most `limit` purchases of a draw, from the one at `firstIndex`. */
  async getPurchases(
    draw: number,
    firstIndex: number,
    limit: number,
    options: CallOptions = {},
  ): Promise<Purchase[]> {
    checkOptions(options, {});
    const path = `draws/${checkArgument('draw', U53, draw)}/tickets`;
    const request = { path, query: { cursor: firstIndex, limit } };
    return (await this.#readCurrent(TICKET_PAGE, request, options)).purchases;
  }

  /** Returns the validator `id`. */
  async getValidator(id: number, options: CallOptions = {}): Promise<Validator> {
    checkOptions(options, {});
    return this.#readCurrent(
      VALIDATOR,
      { path: `validators/${checkArgument('id', U32, id)}` },
      options,
    );
  }

  /** Returns the group `id`. */
  async getGroup(id: number, options: CallOptions = {}): Promise<Group> {
    checkOptions(options, {});
    return this.#readCurrent(GROUP, { path: `groups/${checkArgument('id', U32, id)}` }, options);
  }

  /** Lists the validators, ascending by ID. A cursor is the ID to start from. */
  listValidators(options: ListOptions = {}): PagedList<Validator> {
    checkOptions(options, { limit: true });
    return this.#createList(VALIDATOR, { path: 'validators' }, options, false);
  }

  /** Lists the groups, or those in `options.stage`, ascending by ID. A cursor is the ID to start from. */
  listGroups(options: ListOptions & { stage?: Group['stage'] } = {}): PagedList<Group> {
    checkOptions(options, { limit: true, stage: true });
    return this.#createList(
      GROUP,
      { path: 'groups', query: { stage: options.stage } },
      options,
      false,
    );
  }

  /** Lists the DKGs in progress. */
  listDkgs(options: ListOptions = {}): PagedList<Dkg> {
    checkOptions(options, { limit: true });
    return this.#createList(DKG, { path: 'dkgs' }, options, false);
  }

  /** Returns the included transaction `id`. This and all later methods need an indexed node. */
  async getTransaction(id: Hex, options: CallOptions = {}): Promise<BlockEntry> {
    checkOptions(options, {});
    const path = `transactions/${checkArgument('id', HASH, id)}`;
    return this.#readCurrent(BLOCK_ENTRY, { path }, { ...options, needsIndex: true });
  }

  /** Lists the transactions of the block at `height`. */
  listBlockTransactions(height: number, options: ListOptions = {}): PagedList<BlockEntry> {
    checkOptions(options, { limit: true });
    const path = `blocks/${checkArgument('height', U53, height)}/transactions`;
    return this.#createList(BLOCK_ENTRY, { path }, options);
  }

  /** Lists the accounts whose key is `publicKey`. */
  listAccountsByKey(publicKey: Hex, options: ListOptions = {}): PagedList<WithId<Account>> {
    checkOptions(options, { limit: true });
    const query = { public_key: checkArgument('publicKey', ED25519_PUBLIC_KEY, publicKey) };
    return this.#createList(defineWithId(ACCOUNT), { path: 'accounts', query }, options);
  }

  /** Lists the accounts that `recoveryKey` can recover. Any account can name any key. */
  listAccountsByRecoveryKey(
    recoveryKey: Hex,
    options: ListOptions = {},
  ): PagedList<WithId<Account>> {
    checkOptions(options, { limit: true });
    const query = { recovery_key: checkArgument('recoveryKey', ED25519_PUBLIC_KEY, recoveryKey) };
    return this.#createList(defineWithId(ACCOUNT), { path: 'accounts', query }, options);
  }

  /** Lists the items that `account` owns, or those of `options.collection`. */
  listAccountItems(
    account: number,
    options: ListOptions & { collection?: number } = {},
  ): PagedList<WithId<Item>> {
    checkOptions(options, { limit: true, collection: true });
    const request = {
      ...getAccountRequest(account, 'items'),
      query: { collection: options.collection },
    };
    return this.#createList(defineWithId(ITEM), request, options);
  }

  /** Lists the ticket purchases of `account`, newest first. */
  listAccountTickets(account: number, options: HistoryOptions = {}): PagedList<TicketEntry> {
    return this.#createHistoryList(TICKET_ENTRY, getAccountRequest(account, 'tickets'), options);
  }

  /** Lists the transactions and prizes of `account`, newest first. */
  listAccountHistory(account: number, options: HistoryOptions = {}): PagedList<HistoryEntry> {
    const request = { ...getAccountRequest(account, 'history'), query: { returns: true } };
    return this.#createHistoryList(HISTORY_ENTRY, request, options);
  }

  /** Lists the changes of the coins of `account`, or of `options.asset`, oldest first. */
  listStatementRows(
    account: number,
    options: ListOptions & StatementPeriod & { asset?: number } = {},
  ): PagedList<StatementRow> {
    options = copyOptions(options, { limit: true, fromHeight: true, toHeight: true, asset: true });
    checkArgument('account', U32, account);
    return new PagedList((cursor) =>
      this.endpoints.readWithFailover(
        (node, signal) =>
          fetchStatementPage({ view: this.view, node, signal }, account, options, cursor),
        { signal: options.signal, needsIndex: true },
      ),
    );
  }

  /** Lists the items that are for sale. */
  listListings(options: ListOptions & ListingFilter = {}): PagedList<WithId<Item>> {
    checkOptions(options, {
      limit: true,
      asset: true,
      collection: true,
      minPrice: true,
      maxPrice: true,
      sort: true,
    });
    const {
      asset = null,
      collection = null,
      minPrice = null,
      maxPrice = null,
      sort = null,
    } = options;
    encodeValue(LISTING_FILTER, { asset, collection, minPrice, maxPrice, sort });
    const query = { asset, collection, min_price: minPrice, max_price: maxPrice, sort };
    return this.#createList(defineWithId(ITEM), { path: 'listings', query }, options);
  }

  /** Lists the sales, transfers and awards of `item`, newest first. */
  listItemTrades(item: number, options: HistoryOptions = {}): PagedList<TradeEntry> {
    const path = `items/${checkArgument('item', U53, item)}/trades`;
    return this.#createHistoryList(TRADE_ENTRY, { path }, options);
  }

  /** Lists the collections, or those of `options.issuer`, newest first. */
  listCollections(options: ListOptions & { issuer?: number } = {}): PagedList<WithId<Collection>> {
    checkOptions(options, { limit: true, issuer: true });
    const request = { path: 'collections', query: { issuer: options.issuer } };
    return this.#createList(defineWithId(COLLECTION), request, options);
  }

  /** Lists the items of `collection` that are not burned, ascending by serial number. */
  listCollectionItems(collection: number, options: ListOptions = {}): PagedList<WithId<Item>> {
    checkOptions(options, { limit: true });
    const path = `collections/${checkArgument('collection', U53, collection)}/items`;
    return this.#createList(defineWithId(ITEM), { path }, options);
  }

  /** Lists the draws, newest first. See `Page.unsupportedIds`. */
  listDraws(
    options: ListOptions & { status?: DrawStatus['type']; creator?: number } = {},
  ): PagedList<WithId<Draw>> {
    checkOptions(options, { limit: true, status: true, creator: true });
    const request = { path: 'draws', query: { status: options.status, creator: options.creator } };
    return this.#createList(defineWithId(DRAW), request, options, true, defineOpenPage);
  }

  /** Lists the assets, or those of `options.issuer`. */
  listAssets(options: ListOptions & { issuer?: number } = {}): PagedList<WithId<Asset>> {
    checkOptions(options, { limit: true, issuer: true });
    return this.#createList(
      defineWithId(ASSET),
      { path: 'assets', query: { issuer: options.issuer } },
      options,
    );
  }

  /** Lists the balances of `account` in assets other than the coin. */
  listHoldings(account: number, options: ListOptions = {}): PagedList<Holding> {
    checkOptions(options, { limit: true });
    return this.#createList(HOLDING, getAccountRequest(account, 'holdings'), options);
  }

  /** Lists the prize tables, newest first. */
  listPrizeTables(
    options: ListOptions & { status?: PrizeTable['status']; creator?: number } = {},
  ): PagedList<WithId<PrizeTable>> {
    checkOptions(options, { limit: true, status: true, creator: true });
    const request = {
      path: 'prize-tables',
      query: { status: options.status, creator: options.creator },
    };
    return this.#createList(defineWithId(PRIZE_TABLE), request, options, true, defineOpenPage);
  }

  /** Lists the settled plays of `table`, newest first. */
  listTablePlays(table: number, options: HistoryOptions = {}): PagedList<PlayEntry> {
    const path = `prize-tables/${checkArgument('table', U53, table)}/plays`;
    return this.#createHistoryList(PLAY_ENTRY, { path }, options);
  }

  /** Lists the settled plays whose prizes went to `account`, newest first. */
  listAccountPlays(account: number, options: HistoryOptions = {}): PagedList<PlayEntry> {
    return this.#createHistoryList(PLAY_ENTRY, getAccountRequest(account, 'plays'), options);
  }

  /** Lists the unexpired offers in `asset` that buy `target`, with the highest proceeds first. */
  listOffers(
    target: OfferTarget,
    asset: number,
    options: ListOptions = {},
  ): PagedList<WithId<Offer>> {
    checkOptions(options, { limit: true });
    convertField('target', () => encodeValue(OFFER_TARGET, target));
    const request = {
      path: `${target.type}s/${target.id}/offers`,
      query: { asset: checkArgument('asset', U32, asset) },
    };
    return this.#createList(defineWithId(OFFER), request, options);
  }

  /** Lists the offers that `account` has made, newest first. */
  listAccountOffers(account: number, options: ListOptions = {}): PagedList<WithId<Offer>> {
    checkOptions(options, { limit: true });
    return this.#createList(defineWithId(OFFER), getAccountRequest(account, 'offers'), options);
  }

  /** Lists the grants of `account` that have not ended. */
  listGrants(account: number, options: ListOptions = {}): PagedList<WithId<Grant>> {
    checkOptions(options, { limit: true });
    return this.#createList(defineWithId(GRANT), getAccountRequest(account, 'grants'), options);
  }

  async #describeNode<T>(parser: Parser<T>, path: string, { endpoint, signal }: NodeOptions) {
    if (endpoint === undefined) return this.#readResource(parser, { path }, { signal });
    const node = new NodeClient(endpoint, this.endpoints.requestTimeoutMs);
    return node.fetchJson(parser, { path }, signal);
  }

  #createList<T>(
    entry: Parser<T>,
    { path, query }: NodeRequest,
    { limit, signal }: ListOptions,
    needsIndex = true,
    defineParser = definePage,
  ): PagedList<T> {
    if (limit !== undefined) checkArgument('limit', PAGE_SIZE, limit);
    return new PagedList((cursor, minHeight = 0) => {
      const request = {
        path,
        query: { ...query, limit, cursor: cursor ?? undefined },
      };
      return this.#readCurrent(
        defineParser(entry),
        request,
        { signal, needsIndex },
        checkArgument('minHeight', U53, minHeight),
      );
    });
  }

  #createHistoryList<T>(
    entry: Parser<T>,
    request: NodeRequest,
    options: HistoryOptions,
  ): PagedList<T> {
    checkOptions(options, { limit: true, fromHeight: true });
    const { fromHeight } = options;
    if (fromHeight !== undefined) checkArgument('fromHeight', U53, fromHeight);
    const query = { ...request.query, from_height: fromHeight };
    return this.#createList(entry, { ...request, query }, options);
  }

  /** Reads current state, from at least the highest verified height and `minHeight`. */
  #readCurrent<T>(
    parser: Parser<T>,
    { path, query }: NodeRequest,
    options: ReadOptions,
    minHeight = 0,
  ) {
    // Each attempt has its own query, since `allowStale` can change between two attempts.
    return this.endpoints.readWithFailover((node, signal) => {
      const readQuery = this.view.getReadQuery();
      readQuery.min_height = Math.max(readQuery.min_height, minHeight);
      return node.fetchJson(parser, { path, query: { ...query, ...readQuery } }, signal);
    }, options);
  }

  #readResource<T>(parser: Parser<T>, request: NodeRequest, options: ReadOptions): Promise<T> {
    return this.endpoints.readWithFailover(
      (node, signal) => node.fetchJson(parser, request, signal),
      options,
    );
  }
}

function getAccountRequest(account: number, listName: string): NodeRequest {
  return { path: `accounts/${checkArgument('account', U32, account)}/${listName}` };
}
