/** Accounts and items. */

import {
  type Codec,
  defineByteArray,
  defineList,
  defineOptional,
  defineRecord,
  defineString,
  defineVariant,
  defineWrapper,
  ED25519_PUBLIC_KEY,
  type Hex,
  mapCodec,
  mergeRecords,
  U32,
  U53,
  U64,
} from './codec.js';
import { ASKING_PRICE, type AskingPrice } from './listing.js';

/** Maximum length of the name of an item, a draw or a collection, in UTF-8 bytes. */
export const MAX_NAME_BYTES = 128;

export const NAME = defineString(MAX_NAME_BYTES);

/** An account. */
export interface Account {
  /** Key that signs the account's transactions. */
  publicKey: Hex;
  /** Spendable coins. */
  balance: bigint;
  /** `null` unless the account has ever changed its key or set a recovery key. */
  keyChange: AccountKeyChange | null;
}

export interface AccountKeyChange {
  /** Height of the last change of `publicKey`, or 0. */
  height: number;
  /** Key that may replace the account's key. */
  recoveryKey: Hex | null;
}

export const ACCOUNT = defineRecord<Account>({
  publicKey: ED25519_PUBLIC_KEY,
  balance: U64,
  keyChange: defineOptional(
    defineRecord<AccountKeyChange>({
      height: U53,
      recoveryKey: defineOptional(ED25519_PUBLIC_KEY),
    }),
  ),
});

/** What orders the changes of an account's keys. */
export interface KeyHistory {
  /** The version that a `recover_account` or `set_recovery_key` must state, and that each replaces. */
  recoveryVersion: bigint;
  /**
   * The first 8 bytes of each key to which the account cannot return until after `lastHeight`. A
   * prefix of zeros marks a recovery.
   */
  replacedKeys: { keyPrefix: Hex; lastHeight: number }[];
}

/** Maximum number of `change_key` operations in a day, since the account's last recovery. */
export const MAX_KEY_CHANGE_COUNT = 32;
/** Maximum number of an account's recoveries in a day. */
export const MAX_RECOVERY_COUNT = 16;
const MAX_ENTRY_COUNT = (MAX_RECOVERY_COUNT + 1) * MAX_KEY_CHANGE_COUNT + 2 * MAX_RECOVERY_COUNT;

export const KEY_HISTORY = defineRecord<KeyHistory>({
  recoveryVersion: U64,
  replacedKeys: defineList(
    defineRecord({ keyPrefix: defineByteArray(8), lastHeight: U53 }),
    MAX_ENTRY_COUNT,
  ),
});

/** A counter that orders an account's transactions. One that is not listed has the next number 0. */
export interface Channel {
  channel: number;
  /** The number that its next transaction must state. Each lower one has applied once. */
  nextNumber: number;
}

export const CHANNELS = mapCodec(
  defineRecord({
    channels: defineList(defineRecord<Channel>({ channel: U32, nextNumber: U53 }), 256),
  }),
  ({ channels }) => channels,
  (channels) => ({ channels }),
);

/** The holder of an item: an account, a draw or prize table that holds it in escrow, or nobody. */
export type Owner =
  | { type: 'account'; id: number }
  | { type: 'draw'; id: number }
  | { type: 'burned' }
  | { type: 'table'; id: number };

/** A game item. */
export interface Item extends AskingPrice {
  owner: Owner;
  /** Account that minted the item. */
  issuer: number;
  /** Display name, which any user can choose. It is empty in a collection. */
  name: string;
  /** Each listing, cancellation and change of owner replaces it. Pass it in `itemVersions`. */
  version: bigint;
  edition: Edition | null;
}

/** An item's position in a collection. */
export interface Edition {
  collection: number;
  /** Number of the item within the collection, from 0. */
  serial: number;
}

export const ID = defineWrapper('id', U53);

export const ITEM: Codec<Item> = mergeRecords(
  defineRecord({
    owner: defineVariant<Owner>({ account: ID, draw: ID, burned: null, table: ID }),
    issuer: U32,
  }),
  mergeRecords(
    ASKING_PRICE,
    defineRecord({
      name: NAME,
      version: U64,
      edition: defineOptional(defineRecord<Edition>({ collection: U53, serial: U53 })),
    }),
  ),
);

export const BURNED_ITEM: Item = {
  owner: { type: 'burned' },
  issuer: 0,
  price: null,
  name: '',
  version: 0n,
  edition: null,
};
