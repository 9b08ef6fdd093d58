/** Collections: numbered items with one issuer, one description and one royalty. */

import { defineInteger, defineRecord, defineString, HASH, type Hex, U32, U53 } from './codec.js';
import { NAME } from './ledger.js';

/** Maximum number of items that one operation mints. */
export const MAX_MINT_COUNT = 10_000;
/** The share, in parts per million, that is a whole amount. */
export const MAX_SHARE_PPM = 1_000_000;
/** Maximum length of a document's URI, in UTF-8 bytes. */
export const MAX_URI_BYTES = 256;

export const SHARE_PPM = defineInteger(0, MAX_SHARE_PPM);

/** Returns `sharePpm` millionths of `amount`, rounded down, such as the royalty of a price. */
export function computeShare(amount: bigint, sharePpm: number): bigint {
  return (amount * BigInt(sharePpm)) / BigInt(MAX_SHARE_PPM);
}

/** A file outside the ledger. Any user can choose `uri`, and no node fetches it. */
export interface DocumentReference {
  uri: string;
  /** SHA-256 of the content. */
  hash: Hex;
}

export const DOCUMENT_REFERENCE = defineRecord<DocumentReference>({
  uri: defineString(MAX_URI_BYTES),
  hash: HASH,
});

/** The properties of a collection, fixed at its creation. */
export interface CollectionTerms {
  /** Display name, which any user can choose. Only the collection's ID identifies it. */
  name: string;
  /** Maximum number of items ever minted, including burned ones. */
  supplyCap: number;
  metadata: DocumentReference;
  /** Millionths of each sale's price that the issuer receives. */
  royaltyPpm: number;
}

export const COLLECTION_TERMS = defineRecord<CollectionTerms>({
  name: NAME,
  supplyCap: defineInteger(1, Number.MAX_SAFE_INTEGER),
  metadata: DOCUMENT_REFERENCE,
  royaltyPpm: SHARE_PPM,
});

/** A collection as the state commits to it. */
export interface Collection {
  /** The only account that can mint. It receives the royalties. */
  issuer: number;
  terms: CollectionTerms;
  /** Number of items minted, which is the next serial number. */
  mintedCount: number;
}

export const COLLECTION = defineRecord<Collection>({
  issuer: U32,
  terms: COLLECTION_TERMS,
  mintedCount: U53,
});
