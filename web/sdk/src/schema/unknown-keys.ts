/**
 * Rejection of unknown keys in a caller's objects, where a misspelled optional key would otherwise
 * select the default. A key whose value is `undefined` counts as absent.
 */

import { FormatError } from '../errors.js';
import { checkObject, convertField, type Parser } from './codec.js';

/** Fails if the object `value` has a key outside `knownKeys`. */
export function checkKeys(value: unknown, knownKeys: readonly string[]): void {
  for (const [key, field] of Object.entries(checkObject(value))) {
    if (field !== undefined && !knownKeys.includes(key)) {
      throw new FormatError(`unknown key; expected one of ${knownKeys.join(', ')}`, [key]);
    }
  }
}

/** Fails if `options` has a key other than `signal` and `keys`, whose type requires all of `T`'s. */
export function checkOptions<T extends object>(
  options: T,
  keys: NoInfer<Record<Exclude<keyof T, 'signal'>, true>>,
): void {
  convertField('options', () => checkKeys(options, [...Object.keys(keys), 'signal']));
}

/** Performs {@link checkOptions}, and returns a shallow copy that also has the inherited values. */
export function copyOptions<T extends object>(
  options: T,
  keys: NoInfer<Record<Exclude<keyof T, 'signal'>, true>>,
): T {
  checkOptions(options, keys);
  const knownKeys = [...Object.keys(keys), 'signal'] as (keyof T)[];
  return Object.fromEntries(knownKeys.map((key) => [key, options[key]])) as T;
}

/** Fails if `value` has a key, at any depth, that its encoding omits and `decodedValue` thus lacks. */
export function checkEncodedKeys(value: unknown, decodedValue: unknown): void {
  if (typeof decodedValue !== 'object' || decodedValue === null) return;
  if (!Array.isArray(decodedValue)) checkKeys(value, Object.keys(decodedValue));
  for (const [key, field] of Object.entries(decodedValue)) {
    convertField(key, () => checkEncodedKeys((value as Record<string, unknown>)[key], field));
  }
}

/** Returns a parser that also fails if the JSON has a key, at any depth, that `parser` does not read. */
export function rejectUnreadKeys<T>(parser: Parser<T>): Parser<T> {
  return {
    parse(json) {
      const unreadPaths = new Map<string, string[]>();
      const trackReads = (value: unknown, path: string[]): unknown => {
        if (typeof value !== 'object' || value === null) return value;
        if (Array.isArray(value))
          return value.map((element, index) => trackReads(element, [...path, String(index)]));
        const copy = {};
        for (const [key, field] of Object.entries(value)) {
          const fieldPath = [...path, key];
          const name = JSON.stringify(fieldPath);
          unreadPaths.set(name, fieldPath);
          const trackedField = trackReads(field, fieldPath);
          const get = () => (unreadPaths.delete(name), trackedField);
          Object.defineProperty(copy, key, { get, enumerable: true });
        }
        return copy;
      };
      const result = parser.parse(trackReads(json, []));
      for (const path of unreadPaths.values()) throw new FormatError('unknown key', path);
      return result;
    },
  };
}
