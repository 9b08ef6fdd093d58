/** The times at which a read starts its attempts, with fake timers. */

import { afterEach, beforeEach, expect, test, vi } from 'vitest';
import { NodeError } from '../src/errors.js';
import { Endpoints, type ReadOptions } from '../src/network/endpoints.js';
import { waitUntil } from '../src/timing.js';

/** Times from the start of an attempt to the response's headers and to its end. */
interface NodeModel {
  headersMs: number;
  endMs?: number;
  isFailure?: boolean;
}

const DEAD: NodeModel = { headersMs: Infinity };
const NEAR: NodeModel = { headersMs: 20 };

beforeEach(() => {
  vi.useFakeTimers();
  // The first eligible endpoint is selected.
  vi.spyOn(Math, 'random').mockReturnValue(0);
});
afterEach(() => void vi.useRealTimers());

function simulateNodes(models: NodeModel[]) {
  const endpoints = new Endpoints({
    endpoints: models.map((_, index) => `http://127.0.0.1/${index}`),
  });
  async function runRead(options: ReadOptions = {}) {
    const readStartMs = performance.now();
    const startTimesMs: number[] = [];
    const signals: AbortSignal[] = [];
    const result = endpoints
      .readWithFailover(async (node, signal) => {
        const [index, nowMs] = [endpoints.nodes.indexOf(node), performance.now()];
        const { headersMs, endMs = headersMs, isFailure } = models[index] ?? DEAD;
        startTimesMs.push(nowMs - readStartMs);
        signals.push(signal);
        await waitUntil(nowMs + headersMs, signal);
        node.lastResponseTimeMs = performance.now();
        await waitUntil(nowMs + endMs, signal);
        if (isFailure) throw new NodeError('invalid_response', 'set by the test');
        return index;
      }, options)
      .catch((error: unknown) => error);
    await vi.runAllTimersAsync();
    expect(signals.every((signal) => signal.aborted)).toBe(true);
    return { result: await result, startTimesMs };
  }
  return { endpoints, runRead };
}

test('adds a node after each 300 ms without a response, and starts the next read elsewhere', async () => {
  const { endpoints, runRead } = simulateNodes([DEAD, DEAD, NEAR, NEAR]);
  expect(await runRead()).toEqual({ result: 2, startTimesMs: [0, 300, 600] });
  expect(await runRead()).toEqual({ result: 2, startTimesMs: [0] });
  expect(endpoints.nodes[0]).toMatchObject({ failureCount: 0, avoidedUntilMs: 0 });
});

test('runs at most five attempts at once', async () => {
  const { runRead } = simulateNodes(Array.from({ length: 8 }, () => DEAD));
  expect(await runRead()).toMatchObject({
    result: { code: 'timeout' },
    startTimesMs: [0, 300, 600, 900, 1200],
  });
});

test('waits for a slow node without repeating a failed one', async () => {
  const { runRead } = simulateNodes([{ headersMs: 4000 }, { ...NEAR, isFailure: true }]);
  expect(await runRead()).toEqual({ result: 0, startTimesMs: [0, 300] });
});

test('adds no node after the headers have arrived', async () => {
  const { runRead } = simulateNodes([{ ...NEAR, endMs: 4000 }, NEAR]);
  expect(await runRead()).toEqual({ result: 0, startTimesMs: [0] });
});

test('adds no node if isHedged is false', async () => {
  const { runRead } = simulateNodes([{ headersMs: 4000 }, NEAR]);
  expect(await runRead({ isHedged: false })).toEqual({ result: 0, startTimesMs: [0] });
});

test('a read of pages outlasts the read timeout, and still starts beside a slow node', async () => {
  const { runRead } = simulateNodes([
    { headersMs: 20, endMs: 900_000 },
    { headersMs: 20, endMs: 100_000 },
  ]);
  expect(await runRead({ isPaged: true })).toMatchObject({ result: 1 });
});

test('a read of pages repeats a failed node every 10 s, for as long as a slow one runs', async () => {
  const { runRead } = simulateNodes([
    { ...NEAR, endMs: 600_000 },
    { ...NEAR, isFailure: true },
  ]);
  const { result, startTimesMs } = await runRead({ isPaged: true });
  expect(result).toBe(0);
  const intervalIndices = startTimesMs.map((timeMs) => Math.floor(timeMs / 10_000));
  expect(intervalIndices.slice(0, 6)).toEqual([0, 1, 2, 3, 4, 5]);
  expect(new Set(intervalIndices).size).toBe(startTimesMs.length);
  expect(startTimesMs.at(-1)).toBeGreaterThan(300_000);
});

test('a read of pages ends although two nodes fail late', async () => {
  const model = { ...NEAR, endMs: 300_000, isFailure: true };
  const { result } = await simulateNodes([model, model]).runRead({ isPaged: true });
  expect(result).toMatchObject({ code: 'exhausted' });
});
