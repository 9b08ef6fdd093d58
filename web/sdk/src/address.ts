/** The text form of an account, whose checksum detects a typing error or another chain. */

import { hashParts } from './crypto/hash.js';
import { FormatError } from './errors.js';
import { checkArgument, encodeValue, HASH, type Hex, U32 } from './schema/codec.js';

const CHECKSUM_LENGTH = 8;

/** Returns the address of `account` on the chain `chainId`, such as `dv7-1a2b3c4d`. */
export function formatAddress(chainId: Hex, account: number): string {
  return `dv${account}-${computeChecksum(chainId, account)}`;
}

/** Returns the account of the address `text`. It ignores case and surrounding white space. */
export function parseAddress(chainId: Hex, text: string): number {
  const [, digits, checksum] = /^dv(\d{1,10})-([0-9a-f]{8})$/.exec(text.trim().toLowerCase()) ?? [];
  if (digits === undefined) {
    throw new FormatError("expected dv, the account's number, a hyphen and 8 hex digits", [
      'address',
    ]);
  }
  if (checksum === computeChecksum(chainId, Number(digits))) return Number(digits);
  throw new FormatError('the checksum is invalid: it is mistyped, or belongs to another chain', [
    'address',
  ]);
}

function computeChecksum(chainId: Hex, account: number): Hex {
  const accountBytes = encodeValue(U32, checkArgument('account', U32, account));
  return hashParts('dervanta/address', checkArgument('chainId', HASH, chainId), accountBytes).slice(
    0,
    CHECKSUM_LENGTH,
  );
}
