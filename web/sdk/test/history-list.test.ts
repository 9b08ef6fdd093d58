/** Traversals of a history over indexes of different lengths, without a network. */

import { expect, onTestFinished, test, vi } from 'vitest';
import { NodeError, ResponseError } from '../src/errors.js';
import { createHistoryList } from '../src/history-list.js';
import { Endpoint, Endpoints } from '../src/network/endpoints.js';
import type { Page } from '../src/paged-list.js';
import { waitUntil } from '../src/timing.js';
import { collectElements } from './support/fixture.js';

const HEIGHTS = [90, 80, 70, 20, 10];

type Query = { limit: number; cursor: string | null };
type Index = (query: Query, signal: AbortSignal) => Promise<Page<{ height: number }>>;

/** Returns a correct index that covers the heights from `firstHeight`. */
function createIndex(firstHeight: number): Index {
  return ({ limit, cursor }) => {
    const maxHeight = cursor === null ? 100 : parseInt(cursor.slice(0, -8), 16);
    if (maxHeight < firstHeight)
      return Promise.reject(new ResponseError(410, { code: 'pruned', message: '', height: 100 }));
    const heights = HEIGHTS.filter((height) => height >= firstHeight && height <= maxHeight);
    const nextCursor = heights[limit]?.toString(16).concat('00000000') ?? null;
    const entries = heights.slice(0, limit).map((height) => ({ height }));
    return Promise.resolve({ height: 100, firstHeight, entries, nextCursor });
  };
}

function createEndpoints(count: number, readTimeoutMs = 30_000): Endpoints {
  const checkIndex = vi.spyOn(Endpoint.prototype, 'checkIndex').mockResolvedValue();
  onTestFinished(() => checkIndex.mockRestore());
  const urls = Array.from({ length: count }, (_, index) => `http://127.0.0.1/${index}`);
  return new Endpoints({ endpoints: urls, readTimeoutMs });
}

/** Returns a list whose requests go to the result of `selectIndex` for their sequence number. */
function createList(endpoints: Endpoints, selectIndex: (number: number) => Index, limit = 50) {
  let requestCount = 0;
  const fetchPage = (_: Endpoint, query: Query, signal: AbortSignal) =>
    selectIndex(requestCount++)(query, signal);
  return createHistoryList(endpoints, fetchPage, { limit });
}

async function listHeights(list: AsyncIterable<{ height: number }>): Promise<number[]> {
  return (await collectElements(list)).map(({ height }) => height);
}

test.each([1, 2, 3, 4, 50])('continues at the archive with pages of %i entries', async (limit) => {
  const endpoints = createEndpoints(4);
  for (let iteration = 0; iteration < 20; iteration++) {
    const list = createHistoryList(
      endpoints,
      (node, query, signal) => createIndex(node === endpoints.nodes[0] ? 1 : 50)(query, signal),
      { limit },
    );
    expect(await listHeights(list)).toEqual(HEIGHTS);
  }
});

test.each([1, 2, 3, 4, 50])(
  'joins unequal indexes behind one URL with pages of %i entries',
  async (limit) => {
    for (const firstHeights of [
      [50, 1],
      [50, 30, 1],
      [85, 75, 15, 1],
    ]) {
      const headers = new Headers({ 'dervanta-node-count': String(firstHeights.length) });
      let requestCount = 0;
      const fetchPage = (node: Endpoint, query: Query, signal: AbortSignal) => {
        node.repeats.recordHeaders(headers);
        return node.repeats.repeatRequest(() =>
          createIndex(firstHeights[requestCount++ % firstHeights.length] ?? 1)(query, signal),
        );
      };
      const list = createHistoryList(createEndpoints(1), fetchPage, { limit });
      expect(await listHeights(list)).toEqual(HEIGHTS);
    }
  },
);

test.each([5, 50])('a proxy states the range of its archive with a limit of %i', async (limit) => {
  const headers = new Headers({ 'dervanta-node-count': '2' });
  let requestCount = 0;
  const fetchPage = (node: Endpoint, query: Query, signal: AbortSignal) => {
    node.repeats.recordHeaders(headers);
    return createIndex(requestCount++ === 0 ? 5 : 1)(query, signal);
  };
  expect(await createHistoryList(createEndpoints(1), fetchPage, { limit }).getPage()).toEqual({
    height: 100,
    firstHeight: 1,
    entries: HEIGHTS.map((height) => ({ height })),
    nextCursor: null,
  });
});

test.each([
  [2, HEIGHTS],
  [Infinity, 'transport'],
])('after %d failed requests to a proxy, a traversal gives %j', async (failureCount, expected) => {
  const headers = new Headers({ 'dervanta-node-count': '3' });
  let requestCount = 0;
  const fetchPage = (node: Endpoint, query: Query, signal: AbortSignal) => {
    node.repeats.recordHeaders(headers);
    if (query.cursor !== null && requestCount++ < failureCount)
      return Promise.reject(new NodeError('transport', 'set by the test'));
    return createIndex(query.cursor === null ? 50 : 1)(query, signal);
  };
  const result = listHeights(createHistoryList(createEndpoints(1), fetchPage, {}));
  expect(await result.catch((error: unknown) => (error as NodeError).code)).toEqual(expected);
});

test.each([[[]], [[99, 98, 97, 96]]])(
  'the entries %j of other nodes do not replace a page',
  async (heights) => {
    const entries = heights.map((height) => ({ height }));
    const falseIndex = () =>
      Promise.resolve({ height: 100, firstHeight: 1, entries, nextCursor: null });
    const list = createList(createEndpoints(4), (number) =>
      number === 0 ? createIndex(50) : falseIndex,
    );
    expect(await list.getPage()).toMatchObject({
      firstHeight: 50,
      entries: [{ height: 90 }, { height: 80 }, { height: 70 }],
    });
  },
);

test.each([1, 4])('%i indexes may prune during a traversal', async (endpointCount) => {
  const list = createList(createEndpoints(endpointCount), (number) => createIndex(30 + number), 1);
  expect(await listHeights(list)).toEqual([90, 80, 70]);
});

test('a traversal fails if the longer index of an earlier page is down for the last', async () => {
  const endpoints = createEndpoints(2);
  let archive: Endpoint | undefined;
  const fetchPage = (node: Endpoint, query: Query, signal: AbortSignal) => {
    archive ??= node;
    if (node === archive && query.cursor !== null)
      return Promise.reject(new NodeError('connect', 'set by the test'));
    return createIndex(node === archive ? 1 : 50)(query, signal);
  };
  const list = createHistoryList(endpoints, fetchPage, { limit: 1 });
  await expect(listHeights(list)).rejects.toMatchObject({ code: 'pruned' });
});

test.each([30, 50])(
  'a traversal fails if the URL of a complete index passes the search to one from height %i',
  async (firstHeight) => {
    let proxy: Endpoint | undefined;
    const fetchPage = (node: Endpoint, query: Query, signal: AbortSignal) => {
      proxy ??= node;
      if (node !== proxy) return createIndex(50)(query, signal);
      if (query.cursor === null) return createIndex(1)(query, signal);
      if (query.cursor.endsWith('ffffffff')) return createIndex(firstHeight)(query, signal);
      return Promise.reject(new NodeError('connect', 'set by the test'));
    };
    const list = createHistoryList(createEndpoints(2), fetchPage, { limit: 2 });
    await expect(listHeights(list)).rejects.toMatchObject({ code: 'pruned' });
  },
);

test.each([
  [30_000, HEIGHTS],
  [1000, 'timeout'],
])(
  'with 98 unresponsive endpoints and %i ms, a traversal gives %j',
  async (readTimeoutMs, expected) => {
    vi.useFakeTimers();
    onTestFinished(() => void vi.useRealTimers());
    const unresponsiveIndex: Index = async (_, signal) => {
      await waitUntil(performance.now() + 5000, signal);
      throw new NodeError('transport', 'set by the test');
    };
    const selectIndex = (number: number) =>
      number === 0 ? createIndex(50) : number === 99 ? createIndex(1) : unresponsiveIndex;
    const result = listHeights(createList(createEndpoints(100, readTimeoutMs), selectIndex)).catch(
      (error: unknown) => (error as NodeError).code,
    );
    await vi.advanceTimersByTimeAsync(31_000);
    expect(await result).toEqual(expected);
  },
);
