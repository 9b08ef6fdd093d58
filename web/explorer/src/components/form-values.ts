/** Readers of a form's values. Each takes the label of a field, which its errors name. */

import {
  type DocumentReference,
  hashDocument,
  type Hex,
  MAX_NAME_BYTES,
  MAX_URI_BYTES,
  parseAddress,
} from '@dervanta/sdk';

import { formatNumber } from '../text/format.js';
import { parseInteger, parseShare } from '../text/parse.js';

export const MAX_U32 = 2 ** 32 - 1;
const MAX_U64 = 2n ** 64n - 1n;
const MAX_FILE_BYTES = 64 * 1024 * 1024;

/** Returns the text as it was typed, as a password needs it. */
export function readUntrimmedText(values: FormData, label: string): string {
  const value = values.get(label);
  return typeof value === 'string' ? value : '';
}

export function readText(values: FormData, label: string): string {
  return readUntrimmedText(values, label).trim();
}

/** Returns whether the field has text, a file or a check mark. */
export function hasValue(values: FormData, label: string): boolean {
  const value = values.get(label);
  return value instanceof File ? value.name !== '' : readText(values, label) !== '';
}

function readInteger(values: FormData, label: string, min: number, max: number | bigint): bigint {
  const value = parseInteger(readText(values, label));
  if (value === undefined) throw new Error(`${label} must be a whole number.`);
  if (value < min) throw new Error(`${label} must be at least ${formatNumber(min)}.`);
  if (value > max) throw new Error(`${label} must be at most ${formatNumber(max)}.`);
  return value;
}

export function readCount(values: FormData, label: string, min: number, max: number): number {
  return Number(readInteger(values, label, min, max));
}

/** Returns an amount of coins. */
export function readAmount(values: FormData, label: string): bigint {
  return readInteger(values, label, 0, MAX_U64);
}

/** Returns a percentage in parts per million. An empty field is 0. */
export function readShare(values: FormData, label: string): number {
  const sharePpm = parseShare(readText(values, label) || '0');
  if (sharePpm !== undefined) return sharePpm;
  throw new Error(`${label} must be a number from 0 to 100 with at most 4 decimals, such as 2.5.`);
}

/** Returns text that is neither empty nor longer than `maxByteCount`. */
export function readName(values: FormData, label: string, maxByteCount = MAX_NAME_BYTES): string {
  const name = readText(values, label);
  const byteCount = new TextEncoder().encode(name).length;
  if (byteCount === 0) throw new Error(`${label} must not be empty.`);
  if (byteCount > maxByteCount) {
    throw new Error(`${label} has ${byteCount} bytes; the maximum is ${maxByteCount}.`);
  }
  return name;
}

/** Returns the account of a checksummed address. A bare number is refused. */
export function readAddress(values: FormData, label: string, chainId: Hex): number {
  return parseFieldAddress(readText(values, label), label, chainId);
}

/** Returns the account of the field "Recipient address", which must differ from `sender`. */
export function readRecipient(values: FormData, chainId: Hex, sender: number): number {
  const recipient = readAddress(values, 'Recipient address', chainId);
  if (recipient === sender) throw new Error('Recipient address is your own.');
  return recipient;
}

/** Returns the accounts of addresses that commas or white space separate. */
export function readAddresses(values: FormData, label: string, chainId: Hex): number[] {
  return readText(values, label)
    .split(/[\s,;]+/)
    .filter(Boolean)
    .map((text) => parseFieldAddress(text, label, chainId));
}

function parseFieldAddress(text: string, label: string, chainId: Hex): number {
  try {
    return parseAddress(chainId, text);
  } catch (cause) {
    const reason = /^dv/i.test(text)
      ? 'is mistyped, or belongs to another network'
      : 'must have the form dv7-1a2b3c4d';
    throw new Error(`${label} ${reason}. Its owner can copy it from their wallet.`, { cause });
  }
}

export function readFile(values: FormData, label: string): File {
  const file = values.get(label);
  if (!(file instanceof File) || file.name === '') throw new Error(`${label} is missing.`);
  if (file.size <= MAX_FILE_BYTES) return file;
  throw new Error(
    `${label} has ${formatNumber(file.size)} bytes; the maximum is ${formatNumber(MAX_FILE_BYTES)}.`,
  );
}

export async function readFileHash(values: FormData, label: string): Promise<Hex> {
  return hashDocument(new Uint8Array(await readFile(values, label).arrayBuffer()));
}

/** Returns a URI with the hash of a local file, or `undefined` if both fields are empty. */
export async function readDocument(
  values: FormData,
  uriLabel: string,
  fileLabel: string,
): Promise<DocumentReference | undefined> {
  if (!hasValue(values, uriLabel) && !hasValue(values, fileLabel)) return undefined;
  return {
    uri: readName(values, uriLabel, MAX_URI_BYTES),
    hash: await readFileHash(values, fileLabel),
  };
}

/** Returns the items that are checked in an `ItemPicker`. */
export function readItems(values: FormData, label: string): number[] {
  return values.getAll(label).map(Number);
}
