/** A durable map of strings, in one append-only file. A real backend uses its database instead. */

import {
  appendFileSync,
  closeSync,
  fsyncSync,
  openSync,
  readFileSync,
  truncateSync,
} from 'node:fs';
import { dirname } from 'node:path';

type Entry = readonly [key: string, value: string];

export class Store {
  readonly #values: Map<string, string>;

  constructor(private readonly path: string) {
    appendFileSync(path, '', { mode: 0o600 });
    const directory = openSync(dirname(path), 'r');
    fsyncSync(directory);
    closeSync(directory);

    // A crash can leave an incomplete last line. Its write never returned, so nothing relies on it.
    truncateSync(path, readFileSync(path).lastIndexOf('\n') + 1);
    const lines = readFileSync(path, 'utf8').split('\n').slice(0, -1);
    this.#values = new Map(lines.flatMap((line) => JSON.parse(line) as Entry[]));
  }

  getValue(key: string): string | undefined {
    return this.#values.get(key);
  }

  /** Returns once `entries` are on disk. */
  putEntries(entries: Entry[]): void {
    if (entries.length === 0) return;
    appendFileSync(this.path, `${JSON.stringify(entries)}\n`, { flush: true });
    for (const [key, value] of entries) this.#values.set(key, value);
  }
}
