/**
 * What each number of a channel was signed for, kept across restarts. The ledger stores only a channel's
 * next number, so nothing else tells whether a repeated list is the one that has applied.
 */

import { utf8ToBytes } from '@noble/hashes/utils.js';
import { hashParts } from '../crypto/hash.js';
import { encodeValue, type Hex } from '../schema/codec.js';
import { OPERATION } from '../schema/operation.js';
import {
  findExtension,
  listPreconditions,
  type SignerId,
  type TransactionBody,
} from '../schema/transaction.js';
import { type Row, SigningLog } from '../signing-log.js';
import { computeTransactionId } from './encoding.js';
import { describeBody } from './group.js';

const NUMBERS_PER_LOG = 1000;
const DIGEST_LENGTH = 20;

/** A signed transaction whose outcome is not recorded. */
export interface OpenSignature {
  digest: string;
  id: Hex;
  expiry: number;
}

export interface NumberRecord {
  /** The digest of the transaction that is proven to have applied. */
  appliedDigest?: string;
  openSignatures: OpenSignature[];
}

/** What is proven about the transaction `id` with a channel's `number`. */
export interface NumberOutcome {
  number: number;
  id: Hex;
  digest: string;
  /** Otherwise it can never apply. */
  isApplied: boolean;
}

const log = new SigningLog('typescript-channel');

/** Identifies the request of `body`, whatever its expiry, salt, fee and versions. No group equals a list's entry. */
export function computeRequestDigest(body: TransactionBody): string {
  const text = findExtension(body, 'group')
    ? `group ${body.salt}`
    : `${body.sender} ${describeBody(body).memo ?? ''}`;
  // This bound follows the stock, which a repeated request reads again.
  const operation =
    body.operation.type === 'play' ? { ...body.operation, minStock: null } : body.operation;
  const digest = hashParts(
    'dervanta/request',
    encodeValue(OPERATION, operation),
    utf8ToBytes(text),
  );
  return digest.slice(0, DIGEST_LENGTH);
}

/** Records `body` for each number of a channel of `signer` that it takes. */
export function recordChannelNumbers(chainId: Hex, body: TransactionBody, signer: SignerId): void {
  for (const entry of listPreconditions(body)) {
    if (entry.type !== 'channel' || signer.type !== 'account' || entry.account !== signer.id)
      continue;
    const row = [
      entry.number,
      'signed',
      computeRequestDigest(body),
      computeTransactionId(chainId, body),
      body.expiry,
    ];
    log.appendRows(formatKey(chainId, entry.account, entry.channel, entry.number), [row]);
  }
}

function formatKey(chainId: Hex, account: number, channel: number, number: number): string {
  return `${chainId}-${account}-${channel}-${Math.floor(number / NUMBERS_PER_LOG)}`;
}

/** The records of one channel. */
export class ChannelLog {
  constructor(
    private readonly chainId: Hex,
    private readonly account: number,
    private readonly channel: number,
  ) {}

  /** Returns the records of the numbers from `startNumber` and below `endNumber` that have any. */
  *iterateRecords(startNumber: number, endNumber: number): Generator<[number, NumberRecord]> {
    for (const key of this.#listKeys(startNumber, endNumber)) {
      const entries = [...loadRecords(key)].filter(
        ([number]) => startNumber <= number && number < endNumber,
      );
      yield* entries.sort(([left], [right]) => left - right);
    }
  }

  /** Makes the records of the numbers from `startNumber` and below `endNumber` survive a power loss. */
  flushRecords(startNumber: number, endNumber: number): void {
    for (const key of this.#listKeys(startNumber, endNumber))
      log.appendRows(key, [], { isFlushed: true });
  }

  /** A log all of whose numbers have applied shrinks to their digests. */
  storeOutcomes(outcomes: readonly NumberOutcome[]): void {
    const rowsByKey = new Map<string, Row[]>();
    for (const { number, id, digest, isApplied } of outcomes) {
      const key = this.#formatKey(number);
      const rows = rowsByKey.get(key) ?? [];
      rows.push(isApplied ? [number, 'applied', digest] : [number, 'ended', id]);
      rowsByKey.set(key, rows);
    }
    for (const [key, rows] of rowsByKey) {
      log.appendRows(key, rows);
      if (
        !rows.some(
          ([number, type]) => type === 'applied' && (Number(number) + 1) % NUMBERS_PER_LOG === 0,
        )
      )
        continue;
      log.replaceRows(key, [...loadRecords(key)].flatMap(formatRecord));
    }
  }

  #formatKey(number: number): string {
    return formatKey(this.chainId, this.account, this.channel, number);
  }

  #listKeys(startNumber: number, endNumber: number): string[] {
    if (startNumber >= endNumber) return [];
    const length =
      Math.floor((endNumber - 1) / NUMBERS_PER_LOG) - Math.floor(startNumber / NUMBERS_PER_LOG) + 1;
    return Array.from({ length }, (_, index) =>
      this.#formatKey(startNumber + index * NUMBERS_PER_LOG),
    );
  }
}

function loadRecords(key: string): Map<number, NumberRecord> {
  const records = new Map<number, NumberRecord>();
  for (const [number, type, value = '', id = '', expiry] of log.loadRows(key)) {
    const record = records.get(Number(number)) ?? { openSignatures: [] };
    records.set(Number(number), record);
    if (type === 'applied') record.appliedDigest = value;
    if (type === 'signed')
      record.openSignatures.push({ digest: value, id, expiry: Number(expiry) });
    if (type === 'ended')
      record.openSignatures = record.openSignatures.filter((other) => other.id !== value);
  }
  return records;
}

function formatRecord([number, { appliedDigest, openSignatures }]: [number, NumberRecord]): Row[] {
  if (appliedDigest !== undefined) return [[number, 'applied', appliedDigest]];
  return openSignatures.map(({ digest, id, expiry }) => [number, 'signed', digest, id, expiry]);
}
