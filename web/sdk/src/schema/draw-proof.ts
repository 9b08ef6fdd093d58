/** The file that `dervanta draw export` writes, in format versions 1 and 2. */

import { FormatError } from '../errors.js';
import { BEACON, CERTIFIED_STATE, MERKLE_ROOT } from './chain.js';
import {
  checkObject,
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
  type Parser,
  U32,
  U53,
} from './codec.js';
import { GENESIS, type Genesis } from './genesis.js';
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
import { defineLeafProof, DRAW_TABLE } from './proofs.js';
import { checkKeys } from './unknown-keys.js';

const DRAW_PROOF_VERSION = 2;
/** Maximum number of characters in a proof. */
const MAX_PROOF_LENGTH = 512 * 1024 * 1024;
/** Number of characters of the ticket list that are parsed at once: about 10,000 purchases. */
const CHUNK_LENGTH = 100_000;
/** Bounds the recursion over a proof's JSON. */
const MAX_DEPTH = 128;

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

/** Parameters that a header of version 1 may state, although its chain ID does not cover them. */
const LATER_PARAMETER_KEYS = [
  'state_byte_price',
  'max_state_bytes',
  'recent_draw_bytes',
  'upgrade_notice_period',
  'extension',
];

/** A genesis header without an unknown field or parameter. */
const CLOSED_GENESIS: Codec<Genesis> = {
  ...GENESIS,
  parse(json) {
    const genesis = GENESIS.parse(json);
    const listKeys = (value: object) => Object.keys(value).map(convertToSnakeCase);
    checkKeys(json, listKeys(genesis));
    const parameterKeys = [...listKeys(genesis.parameters), ...LATER_PARAMETER_KEYS];
    convertField('parameters', () => checkKeys(checkObject(json).parameters, parameterKeys));
    return genesis;
  },
};

/** `U64` reads a string or a number, but a file must have the one form that Rust reads. */
const AMOUNT_KEYS = [
  'amount',
  'bond',
  'bonded',
  'burned',
  'coins',
  'deposit',
  'ejection_penalty',
  'forfeited',
  'space_unit',
  'state_byte',
  'state_byte_price',
  'ticket_price',
  'transaction_fee',
];
const NUMBER_KEYS = ['close_time_ms', 'max_state_bytes'];

/** Fails if an amount in `json` is a number, or if another integer is a string. */
function checkIntegerForms(json: unknown, depth = 0): void {
  if (depth > MAX_DEPTH) throw new FormatError(`expected at most ${MAX_DEPTH} levels of nesting`);
  if (typeof json !== 'object' || json === null) return;
  for (const [key, field] of Object.entries(json)) {
    if (AMOUNT_KEYS.includes(key) && typeof field === 'number')
      throw new FormatError('expected a decimal string', [key]);
    // `parseJson` quotes the numbers above 2^53.
    if (
      NUMBER_KEYS.includes(key) &&
      typeof field === 'string' &&
      Number.isSafeInteger(Number(field))
    )
      throw new FormatError('expected a number', [key]);
    convertField(key, () => checkIntegerForms(field, depth + 1));
  }
}

function parseFile<T>(parser: Parser<T>, text: string): T {
  const parse = (json: unknown) => {
    const value = parser.parse(json);
    checkIntegerForms(json);
    return value;
  };
  return parseJson({ parse }, text);
}

const PURCHASE_PAIRS = defineList(definePair(U32, U32), CHUNK_LENGTH);

/** The paths from a finished draw and from its beacon to one history root. */
const DRAW_ANCHOR = defineClosedRecord({
  historyRoot: MERKLE_ROOT,
  draw: FINISHED_DRAW_PROOF,
  /** `null` at height 1, whose inputs are in the genesis header. */
  beacon: defineOptional(BEACON_PROOF),
  certification: defineOptional(defineRecord({ keyPath: KEY_PATH, state: CERTIFIED_STATE })),
  /** The genesis of a later chain, which lists `historyRoot` as the end of the draw's chain. */
  successor: defineOptional(CLOSED_GENESIS),
});

/** The paths from a closed draw and from its beacon to one certified state. */
const CLOSED_DRAW_ANCHOR = defineClosedRecord({
  state: CERTIFIED_STATE,
  record: defineLeafProof(DRAW_TABLE.leaf),
  beacon: defineOptional(BEACON_PROOF),
  keyPath: defineOptional(KEY_PATH),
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
    genesis: CLOSED_GENESIS,
    anchor: defineOptional(DRAW_ANCHOR),
    closedAnchor: defineOptional(CLOSED_DRAW_ANCHOR),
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
  genesis: CLOSED_GENESIS,
  anchor: DRAW_ANCHOR,
  beacon: BEACON,
  leaves: defineList(defineLeafProof(TICKET_LEAF), MAX_PURCHASE_COUNT / PURCHASES_PER_LEAF),
});

export type DrawAnchor = ReturnType<typeof DRAW_ANCHOR.parse>;
export type ClosedDrawAnchor = ReturnType<typeof CLOSED_DRAW_ANCHOR.parse>;
export type DrawProof = ReturnType<typeof parseDrawProof>;

/** Parses the JSON `text` of a proof. Its ticket list is parsed by iterating over `purchasePages`. */
export function parseDrawProof(text: string) {
  const { fieldsText, pairsText } = splitProof(text);
  return { ...parseFile(DRAW_PROOF, fieldsText), purchasePages: parsePurchasePages(pairsText) };
}

export function parsePlayerProof(text: string) {
  checkLength(text);
  return parseFile(PLAYER_PROOF, text);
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
