/** The trees of the market's records, and the responses that prove them. */

import { CERTIFIED_STATE, HEADER, type MerkleRoot, STATE_SUMMARY } from './chain.js';
import {
  BLS_SIGNATURE,
  type Codec,
  defineList,
  defineOptional,
  defineRecord,
  U32,
  U53,
} from './codec.js';
import { HISTORY_PROOF } from './history.js';
import {
  ASSET,
  GRANT,
  GRANT_STATUS,
  HOLDING,
  type Holding,
  type HoldingKey,
  OFFER,
  PENDING_PLAY,
  PRIZE_TABLE,
  SETTLED_PLAY,
} from './market.js';
import { defineLeafProof, type LeafProof, type TableRoots } from './proofs.js';

const HOLDINGS_PER_LEAF = 4;

/** A tree of the summary's extension. One leaf proves that a record is present or absent. */
export interface MarketTree<R> {
  kind: 'asset' | 'table' | 'offer' | 'grant' | 'grant status' | 'holding' | 'play';
  rootKind: number;
  leaf: Codec<R[]>;
  /** Returns the record `id` in a verified `proof`, `null` if it is absent, or `undefined` if `proof` does not decide. */
  selectRecord(id: number, proof: LeafProof<R[]> | null, leafCount: number): R | null | undefined;
}

/** A tree whose current records a route serves. */
export interface MarketTable<R> extends MarketTree<R> {
  idCodec: Codec<number>;
  getPath(id: number): string;
}

/** Returns the root of `tree`. A summary omits that of an empty one. */
export function findRoot(
  { extension }: Pick<TableRoots, 'extension'>,
  tree: { rootKind: number },
): MerkleRoot | undefined {
  return extension?.roots.find(({ kind }) => kind === tree.rootKind)?.root;
}

function defineTree<R>(
  kind: MarketTree<R>['kind'],
  rootKind: number,
  record: Codec<R>,
  firstId = 0,
): MarketTree<R> {
  return {
    kind,
    rootKind,
    leaf: defineList(record, 1),
    selectRecord(id, proof, leafCount) {
      const index = id - firstId;
      if (index < 0 || index >= leafCount) return null;
      return proof?.path.leafIndex === index ? (proof.leaf[0] ?? null) : undefined;
    },
  };
}

function addRoute<R>(
  tree: MarketTree<R>,
  idCodec: Codec<number>,
  getPath: (id: number) => string,
): MarketTable<R> {
  return { ...tree, idCodec, getPath };
}

export const MARKET_TABLES = {
  asset: addRoute(defineTree('asset', 12, ASSET, 1), U32, (id) => `assets/${id}`),
  table: addRoute(defineTree('table', 14, PRIZE_TABLE), U53, (id) => `prize-tables/${id}`),
  offer: addRoute(defineTree('offer', 17, OFFER), U53, (id) => `offers/${id}`),
  grant: addRoute(defineTree('grant', 18, GRANT), U32, (id) => `grants/${id}`),
  grantStatus: addRoute(
    defineTree('grant status', 19, GRANT_STATUS),
    U32,
    (id) => `accounts/${id}/grant-status`,
  ),
};
export const PENDING_PLAY_TREE = defineTree('play', 15, PENDING_PLAY);
export const SETTLED_PLAY_TREE = defineTree('play', 16, SETTLED_PLAY);

/** Returns the table of the holdings of `asset`, in which an ID is an account. */
export function defineHoldingTable(asset: number): MarketTable<Holding> {
  return {
    kind: 'holding',
    rootKind: 13,
    leaf: defineList(HOLDING, HOLDINGS_PER_LEAF),
    idCodec: U32,
    getPath: (account) => `accounts/${account}/holdings/${asset}`,
    selectRecord(account, proof, leafCount) {
      const [key, holdings] = [{ account, asset }, proof?.leaf ?? []];
      if (leafCount === 0 || holdings.some((holding) => excludesKey(holding, key))) return null;
      return holdings.find((holding) => compareKeys(holding.key, key) === 0);
    },
  };
}

function compareKeys(left: HoldingKey, right: HoldingKey): number {
  return left.account - right.account || left.asset - right.asset;
}

/** The holdings form a sorted circular list. */
function excludesKey(holding: Holding, key: HoldingKey): boolean {
  const [isAfter, isBefore] = [
    compareKeys(holding.key, key) < 0,
    compareKeys(key, holding.nextKey) < 0,
  ];
  return compareKeys(holding.key, holding.nextKey) < 0 ? isAfter && isBefore : isAfter || isBefore;
}

/** Defines a record's proof with its state. The unproven copy of the record is ignored. */
export function defineMarketResponse<R>({ leaf }: MarketTree<R>) {
  const proof = defineRecord({
    state: CERTIFIED_STATE,
    record: defineOptional(defineLeafProof(leaf)),
  });
  return defineRecord({ proof });
}

const PENDING_PLAY_PROOF = defineRecord({
  play: defineLeafProof(PENDING_PLAY_TREE.leaf),
  table: defineLeafProof(MARKET_TABLES.table.leaf),
  /** The entry of the purchase's block, which has the key and the message of `beacon`. */
  history: HISTORY_PROOF,
  beacon: BLS_SIGNATURE,
});
const SETTLED_PLAY_PROOF = defineRecord({
  play: defineLeafProof(SETTLED_PLAY_TREE.leaf),
  /** The state of the settling block, with the next header; `null` if it is the certified state. */
  ancestor: defineOptional(
    defineRecord({ summary: STATE_SUMMARY, header: HEADER, history: HISTORY_PROOF }),
  ),
});

export const PLAY_RESPONSE = defineRecord({
  state: CERTIFIED_STATE,
  proof: defineRecord({
    pending: defineOptional(PENDING_PLAY_PROOF),
    settled: defineOptional(SETTLED_PLAY_PROOF),
  }),
});

export type PendingPlayProof = ReturnType<typeof PENDING_PLAY_PROOF.parse>;
export type SettledPlayProof = ReturnType<typeof SETTLED_PLAY_PROOF.parse>;
