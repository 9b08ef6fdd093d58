/** When a transaction goes to further nodes. Time and `fetch` are simulated, and no proof arrives. */

import { afterEach, beforeEach, expect, test, vi } from 'vitest';
import type { ChainView } from '../src/chain-view.js';
import { Endpoints } from '../src/network/endpoints.js';
import { PreferredNodes } from '../src/network/preferred-nodes.js';
import { Pacing } from '../src/send/pacing.js';
import { sendTransactions } from '../src/send/send.js';
import { waitUntil } from '../src/timing.js';
import { Signer } from '../src/transaction.js';

const PARAMETERS = { roundIntervalMs: 5000, networkDelayMs: 500 };
const CHAIN_ID = '00'.repeat(32);
const TRANSFER = { type: 'transfer', recipient: 2, amount: 5n } as const;
const TRANSACTION = new Signer(1, new Uint8Array(32)).signOperation(CHAIN_ID, 50, TRANSFER);

type Fault = 'silent' | 'lagging' | 'overloaded' | 'refusing';

beforeEach(() => {
  vi.useFakeTimers({ now: 1_000_000 });
  // The first eligible endpoint is selected.
  vi.spyOn(Math, 'random').mockReturnValue(0);
});

afterEach(() => {
  vi.useRealTimers();
  vi.restoreAllMocks();
});

/** Simulates 12 nodes, of which the first have `faults`. Block 10 was sealed 1 s ago. */
function simulateNetwork(faults: Fault[] = [], nodeCount = 12) {
  const chain = { height: 10, timestampMs: Date.now() - 1000 };
  const startTimeMs = performance.now();
  const submissions: { nodeIndex: number; timeMs: number }[] = [];
  const counts = { poll: 0 };

  vi.spyOn(globalThis, 'fetch').mockImplementation(async (url, options) => {
    const [{ port, pathname }, signal] = [url as URL, options?.signal ?? undefined];
    const nodeIndex = Number(port) - 1;
    const fault = faults[nodeIndex];
    if (pathname === '/v1/receipts') {
      counts.poll++;
      const request = JSON.parse(options?.body as string) as { wait_ms: number };
      await waitUntil(performance.now() + request.wait_ms, signal);
    } else submissions.push({ nodeIndex, timeMs: performance.now() - startTimeMs });
    if (fault === 'silent') await waitUntil(Infinity, signal);
    const height = fault === 'lagging' ? chain.height - 2 : chain.height;
    if (fault === 'overloaded') {
      const headers = { 'retry-after': '1' };
      return Response.json({ code: 'overloaded', message: '', height }, { status: 429, headers });
    }
    if (fault === 'refusing') {
      return Response.json({ code: 'insufficient_fee', message: '', height }, { status: 400 });
    }
    return Response.json({ height, results: [{ status: 'pending' }] });
  });

  const view = {
    keys: { chainId: CHAIN_ID },
    highestStatement: { ...chain },
    highestHeight: chain.height,
  };
  const urls = Array.from({ length: nodeCount }, (_, index) => `http://127.0.0.1:${index + 1}`);
  const context = {
    view: view as unknown as ChainView,
    endpoints: new Endpoints({ endpoints: urls, requestTimeoutMs: 3_600_000 }),
    pacing: new Pacing(PARAMETERS),
  };

  /** Sends for `timeoutMs`, with `sendCount` concurrent calls, and returns the first status. */
  async function sendUntilTimeout(timeoutMs: number, sendCount = 1) {
    const sends = Array.from({ length: sendCount }, () =>
      sendTransactions(context, [TRANSACTION], { timeoutMs }),
    );
    await vi.advanceTimersByTimeAsync(timeoutMs);
    return (await Promise.all(sends))[0]?.[0]?.status;
  }

  const listTimes = () => submissions.map(({ timeMs }) => timeMs);
  return { chain, context, submissions, counts, listTimes, sendUntilTimeout };
}

test('submits and polls once until the receipts of the due block are expected', async () => {
  const { submissions, counts, sendUntilTimeout } = simulateNetwork();
  await sendUntilTimeout(5900);
  expect([submissions.length, counts.poll]).toEqual([1, 1]);
  expect(vi.getTimerCount()).toBe(0);
});

test('hedges each unanswered submission', async () => {
  const { listTimes, sendUntilTimeout } = simulateNetwork(['silent', 'silent']);
  await sendUntilTimeout(5000);
  expect(listTimes()).toEqual([0, 500, 1000]);
});

test('leaves a lagging node at once', async () => {
  const { listTimes, sendUntilTimeout } = simulateNetwork(['lagging']);
  await sendUntilTimeout(5000);
  expect(listTimes()).toEqual([0, 10]);
});

test('resends one grace period after another receipt reveals the due block', async () => {
  const { context, listTimes, sendUntilTimeout } = simulateNetwork();
  setTimeout(() => (context.pacing.receiptHeight = 11), 4400);
  await sendUntilTimeout(5900);
  expect(listTimes()).toEqual([0, 5500, 5520]);
});

test('widens after each of two missed blocks', async () => {
  const { chain, submissions, context, listTimes, sendUntilTimeout } = simulateNetwork();
  for (const timeMs of [5000, 10_000, 15_000]) {
    setTimeout(() => {
      Object.assign(chain, { height: chain.height + 1, timestampMs: Date.now() - 1000 });
      Object.assign(context.view, { highestStatement: { ...chain } });
    }, timeMs);
  }
  await sendUntilTimeout(17_000);
  expect(listTimes().map((timeMs) => Math.floor(timeMs / 1000))).toEqual([0, 6, 6, 11, 11, 11]);
  expect(new Set(submissions.map(({ nodeIndex }) => nodeIndex)).size).toBe(6);
});

test('doubles the pending timeout during a pause', async () => {
  const { listTimes, sendUntilTimeout } = simulateNetwork();
  await sendUntilTimeout(40_000);
  expect(listTimes().map((timeMs) => Math.floor(timeMs / 1000))).toEqual([0, 7, 7, 21, 21]);
});

test('limits the resends of many transactions during a pause', async () => {
  const { submissions, sendUntilTimeout } = simulateNetwork();
  // Without the budget, the first pending timeout would cause 600 resends.
  await sendUntilTimeout(8000, 300);
  expect(submissions.length - 300).toBe(512);
});

test('respects Retry-After', async () => {
  const { listTimes, sendUntilTimeout } = simulateNetwork(['overloaded'], 1);
  await sendUntilTimeout(2500);
  expect(listTimes()).toEqual([0, 1000, 2000]);
});

test.each<[Fault, string]>([
  ['silent', 'unknown'],
  ['lagging', 'unknown'],
  ['overloaded', 'refused'],
])('after a node that is %s, refusals give %s', async (fault, expectedStatus) => {
  const { sendUntilTimeout } = simulateNetwork([fault, 'refusing', 'refusing'], 3);
  expect(await sendUntilTimeout(3000)).toBe(expectedStatus);
});

test('starts at a node that has delivered a receipt', async () => {
  vi.spyOn(Math, 'random').mockReturnValue(0.1);
  const { context, submissions, sendUntilTimeout } = simulateNetwork();
  for (const node of context.endpoints.nodes.slice(7, 8)) context.endpoints.recordDelivery(node);
  await sendUntilTimeout(100);
  expect(submissions).toEqual([{ nodeIndex: 7, timeMs: 0 }]);
});

test('applies the preference in proportion to the number of preferred nodes', () => {
  const nodes = new PreferredNodes<number>(10_000);
  for (let index = 0; index < 64; index++) nodes.addNode(index);
  const countSamples = (randomValue: number) => {
    vi.spyOn(Math, 'random').mockReturnValue(randomValue);
    return nodes.sampleNodes(1).length;
  };
  expect([0.005, 0.01, 0.49, 0.5].map(countSamples)).toEqual([0, 1, 1, 0]);
});
