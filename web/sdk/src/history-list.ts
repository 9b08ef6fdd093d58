/** Lists of past events, which each node serves from its own `firstHeight`. */

import { ClientError, type DervantaError, NodeError, ResponseError } from './errors.js';
import type { Endpoint, Endpoints } from './network/endpoints.js';
import { requireNodeFault } from './network/node-client.js';
import { isDataAbsent, isNodeIncapable } from './network/read-failures.js';
import { type ListOptions, type Page, PagedList } from './paged-list.js';

const DEFAULT_PAGE_SIZE = 50;
const MAX_PROXY_ATTEMPT_COUNT = 6;

type PageFetcher<T> = (
  node: Endpoint,
  query: { limit: number; cursor: string | null },
  signal: AbortSignal,
) => Promise<Page<T>>;

/** Returns a list whose last page continues with the older entries of another node. */
export function createHistoryList<T extends { height: number }>(
  endpoints: Endpoints,
  fetchPage: PageFetcher<T>,
  options: ListOptions,
): PagedList<T> {
  const startTraversal = () => {
    const traversal = new HistoryTraversal(endpoints, fetchPage, options);
    return (cursor: string | null = null) => traversal.getPage(cursor);
  };
  return new PagedList((cursor) => startTraversal()(cursor), startTraversal);
}

class HistoryTraversal<T extends { height: number }> {
  /**
   * The latest `firstHeight` of each node that has served a page, until it answers the last survey.
   * Only a complete answer replaces the value 1: a proxy can alternate between an archive and a
   * shorter index.
   */
  readonly #firstHeights = new Map<Endpoint, number>();

  constructor(
    private readonly endpoints: Endpoints,
    private readonly fetchPage: PageFetcher<T>,
    private readonly options: ListOptions,
  ) {}

  async getPage(cursor: string | null): Promise<Page<T>> {
    const { limit = DEFAULT_PAGE_SIZE, signal } = this.options;
    const { node, page } = await this.endpoints.readWithFailover(
      async (node, signal) => ({
        node,
        page: await this.fetchPage(node, { limit, cursor }, signal),
      }),
      { signal, needsIndex: true },
    );
    if (this.#firstHeights.get(node) !== 1) this.#firstHeights.set(node, getFirstHeight(page));
    const maxHeight = getMaxOmittedHeight(page);
    if (maxHeight <= 0) return page;

    const olderCursor = clampCursor(cursor, maxHeight);
    const freeCount = limit - page.entries.length;
    const query = { limit: Math.max(freeCount, 1), cursor: olderCursor };
    const older = await this.#findOlderPage(node, query, maxHeight);
    if (!older) return page;
    if (freeCount <= 0 && older.entries.length > 0) return { ...page, nextCursor: olderCursor };
    return joinPages(page, older);
  }

  /**
   * Returns the longest page whose entries are at most at `maxHeight`. A claim that the history is
   * complete without further entries ends the search only if several nodes make it.
   */
  async #findOlderPage(
    firstNode: Endpoint,
    query: { limit: number; cursor: string },
    maxHeight: number,
  ): Promise<Page<T> | undefined> {
    const { endpoints } = this;
    const isValid = ({ entries, nextCursor }: Page<T>) =>
      entries.length > 0 &&
      entries.length <= query.limit &&
      entries.every(({ height }) => height <= maxHeight) &&
      (nextCursor === null || isBelow(nextCursor, query.cursor));
    const isSufficient = (pages: readonly Page<T>[]) => {
      const completePages = pages.filter((page) => getLowerBound(page) <= 1);
      return completePages.length >= endpoints.confirmationCount || completePages.some(isValid);
    };
    // Only the proxy that served the first page may state that the range below it has no entries.
    let emptyPage: Page<T> | undefined;
    let proxyError: DervantaError | undefined;
    const { results, isTimedOut } = await endpoints.surveyOtherIndexes(
      firstNode,
      async (node, signal) => {
        const wasComplete = this.#firstHeights.get(node) === 1;
        const reportError = (error: DervantaError) => {
          if (node === firstNode) proxyError = error;
        };
        const page = await this.#fetchJoinedPage(node, query, reportError, signal).catch(
          (error: unknown) => {
            if (!wasComplete && error instanceof ResponseError && error.code === 'pruned')
              this.#firstHeights.delete(node);
            throw error;
          },
        );
        if (!wasComplete || getFirstHeight(page) === 1) this.#firstHeights.delete(node);
        if (node === firstNode && isEmptyUpTo(page, maxHeight)) emptyPage = page;
        return page;
      },
      isSufficient,
      this.options.signal,
    );
    if (isTimedOut) {
      const message = `the search for entries up to height ${maxHeight} did not reach every indexed endpoint within ${endpoints.readTimeoutMs} ms`;
      throw new ClientError('timeout', message);
    }
    if (proxyError && !isSufficient(results)) throw proxyError;
    const [older] = results
      .filter(isValid)
      .sort(
        (left, right) =>
          right.entries.length - left.entries.length || getLowerBound(left) - getLowerBound(right),
      );
    const lowerBound = older ? getLowerBound(older) : maxHeight + 1;
    const minFirstHeight = Math.min(...this.#firstHeights.values());
    if (!isSufficient(results) && minFirstHeight < lowerBound) {
      const message = `a node listed the heights from ${minFirstHeight} for an earlier page, but none that answers now lists those below ${lowerBound}`;
      throw new NodeError('pruned', message);
    }
    return older ?? emptyPage;
  }

  /**
   * Returns a page of `node`, continued by the longer indexes behind the same URL. A shorter index
   * answers `pruned` to a cursor below its `firstHeight`, so the repeats reach a longer one.
   * `reportError` gets the failure of a proxy that may have hidden such an index.
   */
  async #fetchJoinedPage(
    node: Endpoint,
    query: { limit: number; cursor: string },
    reportError: (error: DervantaError) => void,
    signal: AbortSignal,
  ): Promise<Page<T>> {
    // A faulty endpoint must not delay the survey until `readTimeoutMs`.
    const endTimeMs =
      performance.now() + Math.max(node.timeoutMs, this.endpoints.readTimeoutMs / 2);
    const fetchWithRetries = async (pageQuery: typeof query) => {
      // HAProxy's own error responses state no node count.
      const wasProxy = node.repeats.hasSeveralNodes;
      for (let attemptCount = 1; ; attemptCount++) {
        try {
          return await this.fetchPage(node, pageQuery, signal);
        } catch (thrown) {
          signal.throwIfAborted();
          const error = requireNodeFault(thrown);
          const isProxy = wasProxy || node.repeats.hasSeveralNodes;
          if (!isProxy || isNodeIncapable(error) || isDataAbsent(error)) throw error;
          const hasAttempts =
            attemptCount < MAX_PROXY_ATTEMPT_COUNT && performance.now() < endTimeMs;
          if (hasAttempts && error.code !== 'overloaded') continue;
          reportError(error);
          throw error;
        }
      }
    };
    let page = await fetchWithRetries(query);
    for (let joinCount = 0; joinCount < node.repeats.otherNodeCount; joinCount++) {
      const maxHeight = getMaxOmittedHeight(page);
      if (maxHeight <= 0) break;
      if (performance.now() >= endTimeMs) {
        reportError(new NodeError('transport', "the search of the endpoint's indexes timed out"));
        break;
      }
      const cursor = clampCursor(query.cursor, maxHeight);
      const freeCount = query.limit - page.entries.length;
      const older = await fetchWithRetries({ limit: Math.max(freeCount, 1), cursor }).catch(
        (error: unknown) => void requireNodeFault(error),
      );
      if (!older) break;
      if (freeCount <= 0 && older.entries.length > 0) return { ...page, nextCursor: cursor };
      page = joinPages(page, older);
    }
    return page;
  }
}

/** Returns the highest height below the range of a last `page`. It is positive only if one exists. */
function getMaxOmittedHeight(page: Page<unknown>): number {
  return Math.min(getLowerBound(page) - 1, page.height);
}

/** Returns whether `page` is a last page without entries whose range includes `maxHeight`. */
function isEmptyUpTo(page: Page<unknown>, maxHeight: number): boolean {
  const isEmpty = page.entries.length === 0 && page.nextCursor === null;
  return isEmpty && getFirstHeight(page) <= maxHeight && maxHeight <= page.height;
}

/** A cursor of a history is a height, followed by 32 bits for the position in its block. */
function clampCursor(cursor: string | null, maxHeight: number): string {
  const lastCursor = `${maxHeight.toString(16)}ffffffff`;
  return cursor !== null && isBelow(cursor, lastCursor) ? cursor : lastCursor;
}

function joinPages<T>(page: Page<T>, older: Page<T>): Page<T> {
  return { ...older, height: page.height, entries: [...page.entries, ...older.entries] };
}

function getFirstHeight({ firstHeight }: Page<unknown>): number {
  return firstHeight ?? 1;
}

/** Returns the height at which `page` ends the list, or 0 if it has a cursor. */
function getLowerBound(page: Page<unknown>): number {
  return page.nextCursor === null ? getFirstHeight(page) : 0;
}

/** Returns whether `cursor` is well-formed and below `maxCursor`. */
function isBelow(cursor: string, maxCursor: string): boolean {
  return /^[0-9a-f]+$/.test(cursor) && BigInt(`0x${cursor}`) < BigInt(`0x${maxCursor}`);
}
