/** Lists that nodes serve in pages. */

import { NodeError } from './errors.js';
import {
  type Codec,
  defineList,
  defineOptional,
  defineRecord,
  defineString,
  isUnknownName,
  type Parser,
  U53,
} from './schema/codec.js';
import { MAX_PAGE_SIZE } from './schema/history.js';
import type { CallOptions } from './timing.js';

/** Consecutive entries of a list. */
export interface Page<T> {
  /** Height at which the node read the page. */
  height: number;
  /** In a list of past events: the first height that all of its pages cover together. */
  firstHeight: number | null;
  entries: T[];
  /** Cursor of the next page; `null` on the last. */
  nextCursor: string | null;
  /** The records that `entries` omits because this SDK cannot decode them, if there are any. */
  unsupportedIds?: number[];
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
  return defineRecord<Omit<Page<T>, 'unsupportedIds'>>({
    height: U53,
    firstHeight: defineOptional(U53),
    entries: defineList(entry as Codec<T>, MAX_PAGE_SIZE),
    nextCursor: defineOptional(CURSOR),
  });
}

const RECORD_ID = defineRecord({ id: U53 });

/** Defines a page of records, of which any may have a variant that this SDK lacks. */
export function defineOpenPage<T>(record: Parser<T>): Parser<Page<T>> {
  const page = definePage<{ record: T } | { id: number }>({
    parse(json) {
      try {
        return { record: record.parse(json) };
      } catch (error) {
        if (!isUnknownName(error)) throw error;
        return RECORD_ID.parse(json);
      }
    },
  });
  return {
    parse(json) {
      const { entries, ...fields } = page.parse(json);
      const unsupportedIds = entries.flatMap((entry) => ('id' in entry ? [entry.id] : []));
      return {
        ...fields,
        entries: entries.flatMap((entry) => ('record' in entry ? [entry.record] : [])),
        ...(unsupportedIds.length > 0 && { unsupportedIds }),
      };
    },
  };
}

/** An unverified list. Request single pages, or iterate over all entries with `for await`. */
export class PagedList<T> implements AsyncIterable<T> {
  constructor(
    /**
     * Returns the page at `cursor`, or the first. Pass the `height` of the previous page as `minHeight`,
     * since a node that lacks its block would omit entries.
     */
    readonly getPage: (cursor?: string | null, minHeight?: number) => Promise<Page<T>>,
  ) {}

  async *[Symbol.asyncIterator](): AsyncGenerator<T, void> {
    let cursor: string | null = null;
    let minHeight = 0;
    do {
      const page: Page<T> = await this.getPage(cursor, minHeight);
      if (cursor !== null && page.nextCursor === cursor) {
        throw new NodeError('invalid_response', 'next_cursor equals the cursor of its own page');
      }
      yield* page.entries;
      [cursor, minHeight] = [page.nextCursor, Math.max(minHeight, page.height)];
    } while (cursor !== null);
  }
}
