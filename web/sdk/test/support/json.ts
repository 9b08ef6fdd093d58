/** Modification of JSON values at a pointer such as `/proof/leaf/0`. */

import { parseJson } from '../../src/schema/codec.js';

/** Parses `text`. Integers above 2^53 become strings, so they keep their value. */
export function parseAnyJson(text: string): unknown {
  return parseJson({ parse: (json) => json }, text);
}

/** Replaces the value at `pointer` in `json` by the result of `modify`. */
export function modifyJson(
  json: unknown,
  pointer: string,
  modify: (value: unknown) => unknown,
): void {
  const [, key = '', ...keys] = pointer.split('/');
  const parent = json as Record<string, unknown>;
  if (!(key in parent)) throw new Error(`the JSON value has no field ${key}`);
  if (keys.length === 0) parent[key] = modify(parent[key]);
  else modifyJson(parent[key], `/${keys.join('/')}`, modify);
}

/** Toggles the lowest bit of a number, or changes the last character of a string, as in Rust. */
export function mutateScalar(value: unknown): unknown {
  if (typeof value === 'number') return Number(BigInt(value) ^ 1n);
  const text = value as string;
  return text.slice(0, -1) + (text.endsWith('0') ? '1' : '0');
}

/** Returns the value at the JSON `pointer`. */
export function readJsonField(json: unknown, pointer: string): unknown {
  const keys = pointer.split('/').slice(1);
  return keys.reduce((value, key) => (value as Record<string, unknown>)[key], json);
}
