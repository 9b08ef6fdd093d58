/** The file that `dervanta draw export` writes, in format versions 1 and 2. */

import { FormatError } from '../errors.js';
import { checkKeys } from '../unknown-keys.js';
import { BEACON, CERTIFIED_STATE, MERKLE_ROOT } from './chain.js';
import {
  type Codec,
  convertField,
  convertToSnakeCase,
  defineInteger,
  defineList,
  defineOptional,
  definePair,
  defineRecord,
  HASH,
  parseJson,
  U32,
  U53,
} from './codec.js';
import { GENESIS } from './genesis.js';
import { BEACON_PROOF, FINISHED_DRAW_PROOF } from './history.js';
import { KEY_PATH } from './key-path.js';
import {
  DRAW_TERMS,
  MAX_PURCHASE_COUNT,
  type Purchase,
  PURCHASES_PER_LEAF,
  TICKET_LEAF,
  WINNERS,
} from './draw.js';
import { defineLeafProof } from './proofs.js';

const DRAW_PROOF_VERSION = 2;
/** Maximum number of characters in a proof. */
const MAX_PROOF_LENGTH = 512 * 1024 * 1024;
/** Number of characters of the ticket list that are parsed at once: about 10,000 purchases. */
const CHUNK_LENGTH = 100_000;

const IGNORED_VERSION_1_KEYS = ['checkpoint', 'key_updates', 'state'];

/** Defines a record whose JSON has no other field than those of `codecs` and `ignoredKeys`. */
function defineClosedRecord<T>(
  codecs: { [Key in keyof T]-?: Codec<T[Key]> },
  ignoredKeys: string[] = [],
): Codec<T> {
  const codec = defineRecord<T>(codecs);
  const knownKeys = [...Object.keys(codecs).map(convertToSnakeCase), ...ignoredKeys];
  return {
    ...codec,
    parse(json) {
      const value = codec.parse(json);
      checkKeys(json, knownKeys);
      return value;
    },
  };
}

const PURCHASE_PAIRS = defineList(definePair(U32, U32), CHUNK_LENGTH);

/** The paths from a finished draw and from its beacon to one history root. */
const DRAW_ANCHOR = defineClosedRecord({
  historyRoot: MERKLE_ROOT,
  draw: FINISHED_DRAW_PROOF,
  /** `null` at height 1, whose inputs are in the genesis header. */
  beacon: defineOptional(BEACON_PROOF),
  certification: defineOptional(defineRecord({ keyPath: KEY_PATH, state: CERTIFIED_STATE })),
});

/** What a file of version 1 states about its draw. Retired groups can forge its signatures. */
export const VERSION_1_DRAW = defineRecord({ creator: U32, terms: DRAW_TERMS });

/** The proof after `splitProof` has emptied `purchases`. */
const DRAW_PROOF = defineClosedRecord(
  {
    version: defineInteger(1, DRAW_PROOF_VERSION),
    chainId: HASH,
    drawId: U53,
    winners: WINNERS,
    genesis: GENESIS,
    anchor: defineOptional(DRAW_ANCHOR),
    record: defineOptional(defineRecord({ leaf: defineList(VERSION_1_DRAW, 1, 1) })),
    beacon: BEACON,
    purchases: defineList(U32, 0),
  },
  IGNORED_VERSION_1_KEYS,
);
/** The same text with one placeholder instead of the removed elements. */
const PLACEHOLDER_PROOF = defineRecord({ purchases: defineList(U32, 1, 1) });

/** A proof with only those leaves of the ticket list that hold one account's tickets. */
const PLAYER_PROOF = defineClosedRecord({
  chainId: HASH,
  drawId: U53,
  account: U32,
  genesis: GENESIS,
  anchor: DRAW_ANCHOR,
  beacon: BEACON,
  leaves: defineList(defineLeafProof(TICKET_LEAF), MAX_PURCHASE_COUNT / PURCHASES_PER_LEAF),
});

export type DrawAnchor = ReturnType<typeof DRAW_ANCHOR.parse>;
export type DrawProof = ReturnType<typeof parseDrawProof>;

/** Parses the JSON `text` of a proof. Its ticket list is parsed by iterating over `purchasePages`. */
export function parseDrawProof(text: string) {
  const { fieldsText, pairsText } = splitProof(text);
  return { ...parseJson(DRAW_PROOF, fieldsText), purchasePages: parsePurchasePages(pairsText) };
}

export function parsePlayerProof(text: string) {
  checkLength(text);
  return parseJson(PLAYER_PROOF, text);
}

function checkLength(text: string): void {
  if (text.length > MAX_PROOF_LENGTH) {
    throw new FormatError(`expected at most ${MAX_PROOF_LENGTH} characters`);
  }
}

/**
 * Separates the elements of `purchases` from the other fields. Parsed at once, a long list would
 * block the event loop and take an array for each purchase. The certified hash checks the result.
 */
function splitProof(text: string): { fieldsText: string; pairsText: string } {
  checkLength(text);
  const key = /"purchases"\s*:\s*\[/.exec(text);
  const startIndex = key ? key.index + key[0].length : text.length;
  // The list ends at once, or where its bracket follows that of a pair.
  const end = /^\s*\]|\]\s*\]/.exec(text.slice(startIndex));
  if (!end) throw new FormatError('expected a draw proof with a list of purchases');
  const endIndex = startIndex + end.index + end[0].length - 1;
  const [prefix, suffix] = [text.slice(0, startIndex), text.slice(endIndex)];
  // The match may be a nested or a repeated key, which would leave the field that a JSON parser
  // returns unchecked. It is that field only if the field's length follows the replacement.
  parseJson(PLACEHOLDER_PROOF, `${prefix}0${suffix}`);
  return { fieldsText: prefix + suffix, pairsText: text.slice(startIndex, endIndex).trim() };
}

function* parsePurchasePages(pairsText: string): Generator<Purchase[]> {
  for (let startIndex = 0; startIndex < pairsText.length;) {
    const endIndex = pairsText.indexOf(']', startIndex + CHUNK_LENGTH) + 1 || pairsText.length;
    const chunk = pairsText.slice(startIndex, endIndex).replace(/^\s*,/, '');
    const pairs = convertField('purchases', () => parseJson(PURCHASE_PAIRS, `[${chunk}]`));
    yield pairs.map(([buyer, ticketCount]) => ({ buyer, ticketCount }));
    startIndex = endIndex;
  }
}
