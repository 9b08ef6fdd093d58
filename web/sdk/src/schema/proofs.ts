/** Proofs that tie a record to a certified state. */

import { requireField } from '../errors.js';
import { type LedgerSummary, type MerkleRoot, type StateSummary } from './chain.js';
import { type Codec, defineList, defineRecord, HASH, type Hex, U53 } from './codec.js';
import { COLLECTION } from './collection.js';
import { DRAW } from './draw.js';
import { ACCOUNT, BURNED_ITEM, CHANNELS, ITEM, KEY_HISTORY } from './ledger.js';

const MAX_TREE_DEPTH = 64;

/** The index of a leaf and its sibling hashes, from the bottom up. */
export interface MerklePath {
  leafIndex: number;
  siblings: Hex[];
}

export const MERKLE_PATH = defineRecord<MerklePath>({
  leafIndex: U53,
  siblings: defineList(HASH, MAX_TREE_DEPTH),
});

/** A leaf's content with its Merkle path. */
export interface LeafProof<T> {
  leaf: T;
  path: MerklePath;
}

export function defineLeafProof<T>(leaf: Codec<T>): Codec<LeafProof<T>> {
  return defineRecord<LeafProof<T>>({ leaf, path: MERKLE_PATH });
}

export type RecordKind = 'account' | 'item' | 'draw' | 'collection';

export type TableRoots = Pick<StateSummary, 'ledger' | 'extension'>;

/** One of the state's tables. Leaf `i` is the list of the records from `i * recordsPerLeaf`. */
export interface Table<R> {
  kind: RecordKind;
  recordsPerLeaf: number;
  leaf: Codec<R[]>;
  /** The value of each record of an empty leaf. Without one, those records have left the state. */
  removedRecord?: R | undefined;
  /** Returns the route of the record at `index`, below `/v1/`. */
  getPath(index: number): string;
  getRoot(summary: TableRoots): MerkleRoot;
  getCount(ledger: LedgerSummary): number;
}

function defineTable<R>(
  kind: RecordKind,
  record: Codec<R>,
  recordsPerLeaf: number,
  removedRecord?: R,
): Table<R> {
  return {
    kind,
    recordsPerLeaf,
    removedRecord,
    leaf: defineList(record, recordsPerLeaf),
    getPath: (index) => `${kind}s/${index}`,
    getRoot: ({ ledger }) => ledger[`${kind}s`],
    getCount: (ledger) =>
      kind === 'collection' ? ledger.collections.leafCount : ledger[`${kind}Count`],
  };
}

/** Defines a table with a record for each account, under the root of `rootKind`. */
function defineAccountTable<R>(
  name: string,
  rootKind: number,
  record: Codec<R>,
  defaultRecord: R,
): Table<R> {
  return {
    ...defineTable('account', record, 1, defaultRecord),
    getPath: (index) => `accounts/${index}/${name}`,
    getRoot: ({ extension }) =>
      requireField(
        extension?.roots.find(({ kind }) => kind === rootKind),
        `root of ${name}`,
      ).root,
  };
}

export const KEY_HISTORY_TABLE = defineAccountTable('key-history', 0, KEY_HISTORY, {
  recoveryVersion: 0n,
  replacedKeys: [],
});
export const CHANNEL_TABLE = defineAccountTable('channels', 1, CHANNELS, []);
export const ACCOUNT_TABLE = defineTable('account', ACCOUNT, 8);
export const ITEM_TABLE = defineTable('item', ITEM, 16, BURNED_ITEM);
export const DRAW_TABLE = defineTable('draw', DRAW, 1);
export const COLLECTION_TABLE = defineTable('collection', COLLECTION, 1);
export const TABLES = {
  account: ACCOUNT_TABLE,
  item: ITEM_TABLE,
  draw: DRAW_TABLE,
  collection: COLLECTION_TABLE,
};
