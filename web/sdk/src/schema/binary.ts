/** The primitives of postcard, the binary encoding. */

import { FormatError } from '../errors.js';

const MAX_VARINT_BITS = 70n;

export function writeVarint(value: number | bigint, output: number[]): void {
  let remainder = BigInt(value);
  for (; remainder >= 0x80n; remainder >>= 7n) output.push(Number(remainder & 0x7fn) | 0x80);
  output.push(Number(remainder));
}

export function writeBytes(bytes: Uint8Array, output: number[]): void {
  for (const byte of bytes) output.push(byte);
}

/** Reads untrusted bytes in order. */
export class ByteReader {
  #offset = 0;

  constructor(private readonly bytes: Uint8Array) {}

  readBytes(byteCount: number): Uint8Array {
    if (byteCount > this.bytes.length - this.#offset) {
      throw new FormatError(`expected more than ${this.bytes.length} bytes`);
    }
    return this.bytes.subarray(this.#offset, (this.#offset += byteCount));
  }

  peekByte(): number | undefined {
    return this.bytes[this.#offset];
  }

  readByte(): number {
    return this.readBytes(1)[0] ?? 0;
  }

  readVarint(): bigint {
    let value = 0n;
    for (let shift = 0n; shift < MAX_VARINT_BITS; shift += 7n) {
      const byte = this.readByte();
      value |= BigInt(byte & 0x7f) << shift;
      if (byte < 0x80) return value;
    }
    throw new FormatError('expected a varint of at most 10 bytes');
  }

  /** Reads a varint, and rounds one above 2^53. */
  readNumber(): number {
    return Number(this.readVarint());
  }
}
