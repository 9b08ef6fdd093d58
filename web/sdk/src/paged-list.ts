/** Lists that nodes serve in pages. */

import { NodeError } from './errors.js';
import {
  type Codec,
  defineList,
  defineOptional,
  defineRecord,
  defineString,
  type Parser,
  U53,
} from './schema/codec.js';
import type { CallOptions } from './timing.js';

/** Maximum number of entries in one page. */
export const MAX_PAGE_SIZE = 200;

/** Consecutive entries of a list. */
export interface Page<T> {
  /** Height at which the node read the page. */
  height: number;
  /** In a list of past events: the first height that all of its pages cover together. */
  firstHeight: number | null;
  entries: T[];
  /** Cursor of the next page; `null` on the last. */
  nextCursor: string | null;
}

/** Settings of a list. */
export interface ListOptions extends CallOptions {
  /** Number of entries in each page, from 1 to 200. Default: the node's. */
  limit?: number;
}

/** Settings of a list of past events. */
export interface HistoryOptions extends ListOptions {
  /**
   * The first height. Default: the start of the chain. If no index has all of the heights, the read
   * fails, and its `ClientError` has a `firstHeight`.
   */
  fromHeight?: number;
}

const CURSOR_TEXT = defineString(256);
/** The lists of validators, groups and DKGs have an ID as their cursor. */
const CURSOR: Codec<string> = {
  ...CURSOR_TEXT,
  parse: (json) => (typeof json === 'number' ? String(U53.parse(json)) : CURSOR_TEXT.parse(json)),
};

/** Defines a page of entries. The lists are never encoded, so an entry needs only a parser. */
export function definePage<T>(entry: Parser<T>): Parser<Page<T>> {
  return defineRecord<Page<T>>({
    height: U53,
    firstHeight: defineOptional(U53),
    entries: defineList(entry as Codec<T>, MAX_PAGE_SIZE),
    nextCursor: defineOptional(CURSOR),
  });
}

/** An unverified list. Request single pages, or iterate over all entries with `for await`. */
export class PagedList<T> implements AsyncIterable<T> {
  constructor(
    /** Returns the page at `cursor`, or the first. */
    readonly getPage: (cursor?: string | null) => Promise<Page<T>>,
  ) {}

  async *[Symbol.asyncIterator](): AsyncGenerator<T, void> {
    let cursor: string | null = null;
    do {
      const page: Page<T> = await this.getPage(cursor);
      if (cursor !== null && page.nextCursor === cursor) {
        throw new NodeError('invalid_response', 'next_cursor equals the cursor of its own page');
      }
      yield* page.entries;
      cursor = page.nextCursor;
    } while (cursor !== null);
  }
}
