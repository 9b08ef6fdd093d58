/**
 * Codecs: one definition of a type validates its JSON form, and writes and reads its binary form.
 *
 * JSON field names are in snake case, and the fields of parsed values in camel case.
 */

import { equalBytes } from '@noble/curves/utils.js';
import { bytesToHex, hexToBytes, utf8ToBytes } from '@noble/hashes/utils.js';
import { FormatError } from '../errors.js';
import { ByteReader, writeBytes, writeVarint } from './binary.js';

/** Bytes as lowercase hex, with no prefix. */
export type Hex = string;

/** Converts untrusted JSON to values of type `T`. */
export interface Parser<T> {
  /** Validates `json`, and returns its value. */
  parse(json: unknown): T;
}

/** A parser whose values also have a postcard encoding. */
export interface Codec<T> extends Parser<T> {
  /** Validates `value`, and appends its encoding to `output`. */
  write(value: T, output: number[]): void;
  /** Reads one value. Only {@link decodeValue} checks that it is valid and canonical. */
  read(input: ByteReader): T;
}

/** The codec of each field of `T`, in the order of the binary encoding. */
export type FieldCodecs<T> = { [Key in keyof T]-?: Codec<T[Key]> };

export const MAX_U64 = 2n ** 64n - 1n;
const NAME_LIST_PREFIX = 'one of';
const UTF8_DECODER = new TextDecoder('utf-8', { ignoreBOM: true });

/** Returns the postcard encoding of `value`. */
export function encodeValue<T>(codec: Pick<Codec<T>, 'write'>, value: T): Uint8Array {
  const output: number[] = [];
  codec.write(value, output);
  return Uint8Array.from(output);
}

/** Returns the value whose only encoding is `bytes`. */
export function decodeValue<T>(codec: Omit<Codec<T>, 'parse'>, bytes: Uint8Array): T {
  const value = codec.read(new ByteReader(bytes));
  const isCanonical = equalBytes(encodeValue(codec, value), bytes);
  return isCanonical ? value : rejectValue('a canonical encoding without trailing bytes');
}

/** Returns whether `left` and `right` have the same encoding. */
export function areValuesEqual<T>(codec: Codec<T>, left: NoInfer<T>, right: NoInfer<T>): boolean {
  return equalBytes(encodeValue(codec, left), encodeValue(codec, right));
}

/** Parses and validates JSON `text`, which may start with a byte order mark. */
export function parseJson<T>(parser: Parser<T>, text: string): T {
  let json: unknown;
  try {
    json = JSON.parse(quoteLargeIntegers(text.trimStart()));
  } catch {
    throw new FormatError('expected JSON');
  }
  return parser.parse(json);
}

/**
 * Quotes each field value that `JSON.parse` would round, since a user can choose any u64 as a close
 * time. A quote after a word character ends a string, which is a key if a colon follows.
 */
function quoteLargeIntegers(text: string): string {
  return text.replace(/(\w"\s*:\s*)(\d{16,})/g, (field, key: string, digits: string) =>
    Number.isSafeInteger(Number(digits)) ? field : `${key}"${digits}"`,
  );
}

function rejectValue(expected: string): never {
  throw new FormatError(`expected ${expected}`);
}

/** Returns the result of `convert`, and adds `key` to the path of its error. */
export function convertField<T>(key: string | number, convert: () => T): T {
  try {
    return convert();
  } catch (error) {
    throw error instanceof FormatError
      ? new FormatError(error.reason, [key, ...error.path])
      : error;
  }
}

/** Returns the argument `value`, or fails with its `name` unless `parser` accepts it. */
export function checkArgument<T>(name: string | number, parser: Parser<T>, value: unknown): T {
  return convertField(name, () => parser.parse(value));
}

export function checkObject(value: unknown): Record<string, unknown> {
  const isObject = typeof value === 'object' && value !== null && !Array.isArray(value);
  return isObject ? (value as Record<string, unknown>) : rejectValue('an object');
}

/** Defines a type whose JSON form is its value. */
function defineScalar<T>(
  expected: string,
  isValid: (value: unknown) => boolean,
  write: Codec<T>['write'],
  read: (input: ByteReader) => unknown,
): Codec<T> {
  const parse = (value: unknown) => (isValid(value) ? (value as T) : rejectValue(expected));
  return {
    parse,
    write: (value, output) => write(parse(value), output),
    read: (input) => parse(read(input)),
  };
}

/** Defines the integers from `minimum` to `maximum`. */
export function defineInteger(minimum: number, maximum: number): Codec<number> {
  return defineScalar<number>(
    `an integer from ${minimum} to ${maximum}`,
    (value) =>
      typeof value === 'number' && Number.isInteger(value) && value >= minimum && value <= maximum,
    writeVarint,
    (input) => input.readNumber(),
  );
}

const BYTE_RANGE = defineInteger(0, 255);
/** Unlike wider integers, a u8 is not a varint. */
export const U8: Codec<number> = {
  ...BYTE_RANGE,
  write: (value, output) => output.push(BYTE_RANGE.parse(value)),
  read: (input) => input.readByte(),
};
export const U32 = defineInteger(0, 2 ** 32 - 1);
/** A u64 that the chain keeps below 2^53, such as a height or a block's timestamp. */
export const U53 = defineInteger(0, Number.MAX_SAFE_INTEGER);

/** A u64 with its full range. Its JSON form is a decimal string or a number. */
export const U64: Codec<bigint> = {
  parse(json) {
    const isDecimal = typeof json === 'string' && /^\d{1,20}$/.test(json);
    const value = BigInt(isDecimal ? json : U53.parse(json));
    return value <= MAX_U64 ? value : rejectValue('an integer below 2^64');
  },
  write(value: unknown, output) {
    const isValid = typeof value === 'bigint' && value >= 0n && value <= MAX_U64;
    writeVarint(isValid ? value : rejectValue('a bigint from 0 to 2^64 - 1'), output);
  },
  read: (input) => input.readVarint(),
};

/** Defines a type that occurs only in unverified responses, which are never encoded. */
function defineUnencoded<T>(parse: Parser<T>['parse']): Codec<T> {
  const rejectEncoding = () => rejectValue('a type with a binary encoding');
  return { parse, write: rejectEncoding, read: rejectEncoding };
}

export const I53 = defineUnencoded((json) =>
  Number.isSafeInteger(json) ? (json as number) : rejectValue('an integer'),
);
export const SIGNED_AMOUNT = defineUnencoded((json) =>
  typeof json === 'string' && /^-?\d{1,20}$/.test(json)
    ? BigInt(json)
    : rejectValue('a signed decimal string'),
);

export const BOOLEAN = defineScalar<boolean>(
  'a boolean',
  (value) => typeof value === 'boolean',
  (value, output) => output.push(Number(value)),
  (input) => input.readByte() !== 0,
);

/** Defines the strings of at most `maxByteCount` bytes of UTF-8. */
export function defineString(maxByteCount: number): Codec<string> {
  return defineScalar<string>(
    `well-formed text of at most ${maxByteCount} UTF-8 bytes`,
    (value) =>
      typeof value === 'string' &&
      !/\p{Surrogate}/u.test(value) &&
      utf8ToBytes(value).length <= maxByteCount,
    (value, output) => {
      const bytes = utf8ToBytes(value);
      writeVarint(bytes.length, output);
      writeBytes(bytes, output);
    },
    (input) => UTF8_DECODER.decode(input.readBytes(input.readNumber())),
  );
}

/** A message or another string whose length the protocol does not fix. */
export const TEXT = defineString(16 * 1024);

function isHex(value: unknown): value is Hex {
  return typeof value === 'string' && value.length % 2 === 0 && !/[^0-9a-f]/.test(value);
}

/** Defines the arrays of exactly `byteCount` bytes. */
export function defineByteArray(byteCount: number): Codec<Hex> {
  return defineScalar<Hex>(
    `${2 * byteCount} lowercase hex digits`,
    (value) => isHex(value) && value.length === 2 * byteCount,
    (value, output) => writeBytes(hexToBytes(value), output),
    (input) => bytesToHex(input.readBytes(byteCount)),
  );
}

/** A byte string of any length. */
export const BYTES = defineScalar<Hex>(
  'lowercase hex',
  isHex,
  (value, output) => {
    writeVarint(value.length / 2, output);
    writeBytes(hexToBytes(value), output);
  },
  (input) => bytesToHex(input.readBytes(input.readNumber())),
);

export const HASH = defineByteArray(32);
export const ED25519_PUBLIC_KEY = defineByteArray(32);
export const ED25519_SIGNATURE = defineByteArray(64);
export const BLS_PUBLIC_KEY = defineByteArray(96);
export const BLS_SIGNATURE = defineByteArray(48);

/** Defines a variant type without fields, whose value is one of `names`. */
export function defineEnum<const Name extends string>(names: readonly Name[]): Codec<Name> {
  return defineScalar<Name>(
    `${NAME_LIST_PREFIX} ${names.join(', ')}`,
    (value) => names.includes(value as Name),
    (value, output) => writeVarint(names.indexOf(value), output),
    (input) => names[input.readNumber()],
  );
}

/** Returns whether `error` is that of an enum or a variant whose name this release lacks. */
export function isUnknownName(error: unknown): error is FormatError {
  return error instanceof FormatError && error.reason.startsWith(`expected ${NAME_LIST_PREFIX}`);
}

/** Defines an unverified enum. A name that a later release has added is parsed as `fallback`. */
export function defineOpenEnum<const Name extends string, const Fallback extends string>(
  names: readonly Name[],
  fallback: Fallback,
): Codec<Name | Fallback> {
  const codec = defineEnum<Name | Fallback>([...names, fallback]);
  const isAdded = (json: unknown) => typeof json === 'string' && !names.includes(json as Name);
  return { ...codec, parse: (json) => (isAdded(json) ? fallback : codec.parse(json)) };
}

/** Defines a value that may be `null`. An absent JSON field is `null` too. */
export function defineOptional<T>(codec: Codec<T>): Codec<T | null> {
  return {
    parse: (json) => (json === null || json === undefined ? null : codec.parse(json)),
    write(value, output) {
      output.push(value === null ? 0 : 1);
      if (value !== null) codec.write(value, output);
    },
    read: (input) => (input.readByte() === 0 ? null : codec.read(input)),
  };
}

/** Defines a value that may be `null`, and that a caller may also omit. */
export function defineOmittable<T>(codec: Codec<T>): Codec<T | null | undefined> {
  const optional = defineOptional(codec);
  return { ...optional, write: (value, output) => optional.write(value ?? null, output) };
}

/** Defines the lists of `minLength` to `maxLength` elements. */
export function defineList<T>(codec: Codec<T>, maxLength: number, minLength = 0): Codec<T[]> {
  const expected = `a list of ${minLength} to ${maxLength} elements`;
  const checkList = (value: unknown): unknown[] =>
    Array.isArray(value) && value.length >= minLength && value.length <= maxLength
      ? value
      : rejectValue(expected);
  return {
    parse: (json) => checkList(json).map((element, index) => checkArgument(index, codec, element)),
    write(value, output) {
      writeVarint(checkList(value).length, output);
      for (const [index, element] of value.entries()) {
        convertField(index, () => codec.write(element, output));
      }
    },
    read(input) {
      const length = input.readNumber();
      if (length > maxLength) rejectValue(expected);
      return Array.from({ length }, (_, index) => convertField(index, () => codec.read(input)));
    },
  };
}

/** Defines a tuple of two values. */
export function definePair<A, B>(first: Codec<A>, second: Codec<B>): Codec<[A, B]> {
  const checkPair = (value: unknown): unknown[] =>
    Array.isArray(value) && value.length === 2 ? value : rejectValue('a list of 2 elements');
  return {
    parse: (json) => [first.parse(checkPair(json)[0]), second.parse(checkPair(json)[1])],
    write(value, output) {
      checkPair(value);
      first.write(value[0], output);
      second.write(value[1], output);
    },
    read: (input) => [first.read(input), second.read(input)],
  };
}

/** Returns the JSON name of the field `key`. */
export function convertToSnakeCase(key: string): string {
  return key.replace(/[A-Z]/g, (letter) => `_${letter.toLowerCase()}`);
}

/** Defines a record. Parsing drops unknown fields, so a value holds only what is encoded. */
export function defineRecord<T>(codecs: FieldCodecs<T>): Codec<T> {
  const fields = Object.entries<Codec<unknown>>(codecs).map(([key, codec]) => ({
    key,
    jsonKey: convertToSnakeCase(key),
    codec,
  }));
  return {
    parse(json) {
      const object = checkObject(json);
      const value: Record<string, unknown> = {};
      for (const { key, jsonKey, codec } of fields) {
        value[key] = checkArgument(jsonKey, codec, object[jsonKey]);
      }
      return value as T;
    },
    write(value, output) {
      const object = checkObject(value);
      for (const { key, codec } of fields)
        convertField(key, () => codec.write(object[key], output));
    },
    read(input) {
      const value: Record<string, unknown> = {};
      for (const { key, codec } of fields) value[key] = convertField(key, () => codec.read(input));
      return value as T;
    },
  };
}

/** Defines a record with the fields of `first` and then those of `second`. */
export function mergeRecords<A, B>(first: Codec<A>, second: Codec<B>): Codec<A & B> {
  return {
    parse: (json) => ({ ...first.parse(json), ...second.parse(json) }),
    write(value, output) {
      first.write(value, output);
      second.write(value, output);
    },
    read: (input) => ({ ...first.read(input), ...second.read(input) }),
  };
}

/** Defines a type whose JSON and binary forms are those of another type, with `codec`. */
export function mapCodec<T, Encoded>(
  codec: Codec<Encoded>,
  decode: (encoded: Encoded) => T,
  encode: (value: T) => Encoded,
): Codec<T> {
  return {
    parse: (json) => decode(codec.parse(json)),
    write: (value, output) => codec.write(encode(value), output),
    read: (input) => decode(codec.read(input)),
  };
}

/** Defines a parser that also returns its input, for a file that repeats a node's answer. */
export function retainJson<T>(
  parser: Parser<T>,
): Parser<{ value: T; json: Record<string, unknown> }> {
  return { parse: (json) => ({ value: parser.parse(json), json: checkObject(json) }) };
}

/** Defines a record with the one field `key`, whose JSON form is that of the field alone. */
export function defineWrapper<Key extends string, T>(
  key: Key,
  codec: Codec<T>,
): Codec<Record<Key, T>> {
  return {
    parse: (json) => ({ [key]: codec.parse(json) }) as Record<Key, T>,
    write: (value, output) => convertField(key, () => codec.write(value[key], output)),
    read: (input) => ({ [key]: codec.read(input) }) as Record<Key, T>,
  };
}

/** The codec of the fields of each variant of `T`, or `null` if it has none, in index order. */
export type VariantCodecs<T extends { type: string }> = {
  [Name in T['type']]: Codec<Omit<Extract<T, { type: Name }>, 'type'>> | null;
};

/** Defines a variant type, whose value holds the variant's name in `type`. */
export function defineVariant<T extends { type: string }>(codecs: VariantCodecs<T>): Codec<T> {
  const variants = new Map(Object.entries<Codec<object> | null>(codecs));
  const names = defineEnum([...variants.keys()]);
  return {
    parse(json) {
      const keys = typeof json === 'string' ? [json] : Object.keys(checkObject(json));
      const type = names.parse(keys.length === 1 ? keys[0] : undefined);
      const fields = convertField(type, () => variants.get(type)?.parse(checkObject(json)[type]));
      return { type, ...fields } as T;
    },
    write(value, output) {
      checkObject(value);
      convertField('type', () => names.write(value.type, output));
      variants.get(value.type)?.write(value, output);
    },
    read(input) {
      const type = convertField('type', () => names.read(input));
      return { type, ...variants.get(type)?.read(input) } as T;
    },
  };
}
