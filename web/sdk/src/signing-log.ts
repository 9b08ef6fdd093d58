/** Rows about signed transactions, which the processes of one user or the tabs of one site share. */

import { createLocalStore, type LocalStore } from './local-store.js';

/** Without usable storage, the logs that were written least recently are lost beyond this number. */
const MAX_UNSTORED_LOG_COUNT = 4096;
const ROW_END = ';';

/** Fields without white space. */
export type Row = (string | number | bigint)[];

/** Append-only logs of `kind`. Where the storage fails, rows last as long as the process. */
export class SigningLog {
  readonly #unstoredTextByKey = new Map<string, string>();

  constructor(private readonly kind: string) {}

  get #store(): LocalStore {
    return createLocalStore(this.kind, { isFlushed: true });
  }

  /** Returns the rows of the log `key`, oldest first. A row that a crash has cut off is omitted. */
  loadRows(key: string): string[][] {
    let text = '';
    try {
      text = this.#store.loadText(key) ?? '';
    } catch {
      // The log does not exist, or the storage is unusable.
    }
    return (text + (this.#unstoredTextByKey.get(key) ?? ''))
      .split('\n')
      .filter((line) => line.endsWith(ROW_END))
      .map((line) => line.slice(0, -1).split(' '));
  }

  /** The rows survive the end of the process, and with `isFlushed` also a power loss. */
  appendRows(key: string, rows: readonly Row[], { isFlushed } = { isFlushed: false }): void {
    if (rows.length === 0 && !isFlushed) return;
    try {
      this.#store.appendText(key, formatRows(rows), { isFlushed });
    } catch {
      this.#retainText(key, (this.#unstoredTextByKey.get(key) ?? '') + formatRows(rows));
    }
  }

  replaceRows(key: string, rows: readonly Row[]): void {
    try {
      this.#store.saveText(key, formatRows(rows));
      this.#unstoredTextByKey.delete(key);
    } catch {
      this.#retainText(key, formatRows(rows));
    }
  }

  #retainText(key: string, text: string): void {
    const texts = this.#unstoredTextByKey;
    texts.delete(key);
    const [oldestKey = key] = texts.set(key, text).keys();
    if (texts.size > MAX_UNSTORED_LOG_COUNT) texts.delete(oldestKey);
  }
}

/** Each row starts its own line, so that it does not continue one that was cut off. */
function formatRows(rows: readonly Row[]): string {
  return rows.map((row) => `\n${row.join(' ')}${ROW_END}`).join('');
}
