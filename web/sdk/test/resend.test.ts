/** When a transaction goes to further nodes. Time and `fetch` are simulated, and no proof arrives. */

import { afterEach, beforeEach, expect, test, vi } from 'vitest';
import { NodeError } from '../src/errors.js';
import type { ChainView } from '../src/chain-view.js';
import { Endpoints } from '../src/network/endpoints.js';
import { Pacing } from '../src/send/pacing.js';
import { sendTransactions } from '../src/send/send.js';
import { waitUntil } from '../src/timing.js';
import { Wallet } from '../src/wallet.js';

const PARAMETERS = { roundIntervalMs: 5000, networkDelayMs: 500 };
const CHAIN_ID = '00'.repeat(32);
const TRANSFER = { type: 'transfer', recipient: 2, amount: 5n } as const;
const TRANSACTION = Wallet.importSeed('00'.repeat(32), 1)
  .createSigner()
  .signOperation(CHAIN_ID, 50, TRANSFER);

type Fault =
  | 'none'
  | 'silent'
  | 'lagging'
  | 'overloaded'
  | 'proxy_delay'
  | 'proxy_date'
  | 'claiming'
  | 'refusing'
  | 'refusing_behind';

beforeEach(() => {
  vi.useFakeTimers({ now: 1_000_000 });
  // The first eligible endpoint is selected.
  vi.spyOn(Math, 'random').mockReturnValue(0);
});

afterEach(() => {
  vi.useRealTimers();
  vi.restoreAllMocks();
});

/**
 * Simulates 12 nodes, of which the first have `faults`. Height 10 is verified. If `nearCount` is
 * positive, the last nodes form a near region and the others a distant one.
 */
function simulateNetwork(faults: Fault[] = [], nodeCount = 12, roundTripMs = 0, nearCount = 0) {
  const chain = { height: 10 };
  const startTimeMs = performance.now();
  const submissions: { nodeIndex: number; timeMs: number; isRetry: boolean }[] = [];
  const counts = { openPolls: 0, maxOpenPolls: 0, maxQueries: 0 };
  const probedIndices: number[] = [];
  const polledIndices = new Set<number>();
  const isNear = (nodeIndex: number) => nodeIndex >= nodeCount - nearCount;

  vi.spyOn(globalThis, 'fetch').mockImplementation(async (url, options) => {
    const [{ port, pathname, searchParams }, signal] = [url as URL, options?.signal ?? undefined];
    const nodeIndex = Number(port) - 1;
    const fault = faults[nodeIndex];
    if (pathname === '/v1/status') {
      probedIndices.push(nodeIndex);
      const delayMs = fault === 'silent' ? Infinity : isNear(nodeIndex) ? 40 : 150;
      await waitUntil(performance.now() + delayMs, signal);
      return Response.json(chain);
    }
    const request = JSON.parse(options?.body as string) as {
      wait_ms: number;
      queries?: unknown[];
      transactions: unknown[];
    };
    const claimedStatus = request.queries ? 'unknown' : 'applied';
    const status = fault === 'claiming' ? claimedStatus : 'pending';
    const results = (request.queries ?? request.transactions).map(() => ({ status }));
    if (pathname === '/v1/receipts') {
      if (fault === 'claiming' || fault === 'refusing') {
        return Response.json({ ...chain, results: results.map(() => ({ status: 'unknown' })) });
      }
      counts.maxOpenPolls = Math.max(counts.maxOpenPolls, ++counts.openPolls);
      polledIndices.add(nodeIndex);
      counts.maxQueries = Math.max(counts.maxQueries, results.length);
      await waitUntil(performance.now() + request.wait_ms, signal).finally(
        () => counts.openPolls--,
      );
    } else {
      const timeMs = performance.now() - startTimeMs;
      submissions.push({ nodeIndex, timeMs, isRetry: searchParams.has('retry') });
    }
    await waitUntil(fault === 'silent' ? Infinity : performance.now() + roundTripMs, signal);
    const height = fault === 'lagging' ? chain.height - 2 : chain.height;
    if (fault === 'overloaded') {
      const headers = { 'retry-after': '1' };
      return Response.json({ code: 'overloaded', message: '', height }, { status: 429, headers });
    }
    if (fault === 'proxy_delay' || fault === 'proxy_date') {
      const value = fault === 'proxy_delay' ? '1' : new Date(Date.now() + 1000).toUTCString();
      return new Response('<html>', { status: 503, headers: { 'retry-after': value } });
    }
    if (fault === 'refusing_behind') {
      return Response.json(
        { code: 'unknown_sender', message: '', height: height - 1 },
        { status: 400 },
      );
    }
    if (fault === 'refusing') {
      return Response.json({ code: 'insufficient_fee', message: '', height }, { status: 400 });
    }
    return Response.json({ height, results });
  });

  const view = {
    keys: { chainId: CHAIN_ID },
    highestHeight: chain.height,
  };
  const urls = Array.from(
    { length: nodeCount },
    (_, index) =>
      `http://127.0.0.1:${index + 1}` + (nearCount > 0 ? `#region=${Number(isNear(index))}` : ''),
  );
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
  return {
    context,
    view,
    submissions,
    probedIndices,
    polledIndices,
    counts,
    listTimes,
    sendUntilTimeout,
  };
}

test('submits each of many concurrent sends to five nodes', async () => {
  const { submissions, sendUntilTimeout } = simulateNetwork();
  await sendUntilTimeout(3000, 150);
  expect(submissions).toHaveLength(5 * 150);
});

test('starts at five nodes of the nearest region, and adds three after the usual wait', async () => {
  const { submissions, probedIndices, listTimes, sendUntilTimeout } = simulateNetwork([], 12, 0, 5);
  await sendUntilTimeout(6900);
  expect(probedIndices).toEqual([0, 7]);
  expect(listTimes()).toEqual([40, 40, 40, 40, 40, 6000, 6020, 6060]);
  expect(submissions.map(({ nodeIndex }) => nodeIndex)).toEqual([7, 8, 9, 10, 11, 0, 1, 2]);
});

test('polls a distant node although other sends use the budget of standby polls', async () => {
  const { context, polledIndices, sendUntilTimeout } = simulateNetwork([], 12, 0, 5);
  while (context.pacing.allowsStandbyPoll()) context.pacing.takeRedundancyPermit(true);
  await sendUntilTimeout(6900);
  expect([...polledIndices]).toEqual([7, 0]);
});

test('leaves a node whose answer to a poll is two blocks behind', async () => {
  const { context, view, sendUntilTimeout } = simulateNetwork([], 1, 100);
  // The submission has started by then, and the first poll has not.
  setTimeout(() => (view.highestHeight += 2), 50);
  const recordFailure = vi.spyOn(context.endpoints, 'recordFailure');
  await sendUntilTimeout(7150);
  expect(recordFailure.mock.calls[0]?.[1].code).toBe('lagging');
});

test('probes a second node of each region beside a silent one, once for all sends', async () => {
  const { submissions, probedIndices, sendUntilTimeout } = simulateNetwork(
    ['none', 'none', 'silent'],
    4,
    0,
    2,
  );
  await sendUntilTimeout(200, 10);
  expect(probedIndices).toEqual([0, 2, 1, 3]);
  expect(submissions[0]).toEqual({ nodeIndex: 3, timeMs: 100, isRetry: false });
  expect(submissions).toHaveLength(20);
});

test('completes five nodes after a second if the nearest region has fewer', async () => {
  const { listTimes, sendUntilTimeout } = simulateNetwork([], 12, 0, 2);
  await sendUntilTimeout(6900);
  expect(listTimes()).toEqual([40, 40, 1000, 1020, 1060]);
});

test('uses one node for a second, and then five', async () => {
  const { submissions, listTimes, sendUntilTimeout } = simulateNetwork();
  await sendUntilTimeout(6900);
  expect(listTimes()).toEqual([0, 1000, 1020, 1060, 1140]);
  expect(new Set(submissions.map(({ nodeIndex }) => nodeIndex)).size).toBe(5);
  expect(vi.getTimerCount()).toBe(0);
});

test('adds two nodes after each 250 ms without an acceptance', async () => {
  const { listTimes, sendUntilTimeout } = simulateNetwork(['silent', 'silent', 'silent']);
  await sendUntilTimeout(5000);
  expect(listTimes()).toEqual([0, 250, 270, 500, 580]);
});

test('uses eight nodes after a second without an acceptance', async () => {
  const { listTimes, sendUntilTimeout } = simulateNetwork(Array<Fault>(7).fill('silent'));
  await sendUntilTimeout(3500);
  expect(listTimes()).toEqual([0, 250, 270, 500, 580, 1000, 1320, 1960]);
});

test('starts one send at the node of the last read', async () => {
  const { context, submissions, sendUntilTimeout } = simulateNetwork();
  const { endpoints } = context;
  const error = new NodeError('pruned', 'set by the test');
  await endpoints.readWithFailover(
    (node) => (node === endpoints.nodes[7] ? Promise.resolve() : Promise.reject(error)),
    {},
  );
  await sendUntilTimeout(100, 2);
  expect(submissions.map(({ nodeIndex }) => nodeIndex)).toEqual([7, 0]);
});

test('leaves a lagging node at once', async () => {
  const { listTimes, sendUntilTimeout } = simulateNetwork(['lagging']);
  await sendUntilTimeout(900);
  expect(listTimes()).toEqual([0, 10]);
});

test('replaces one node after each pending timeout, which doubles', async () => {
  const { listTimes, sendUntilTimeout } = simulateNetwork();
  await sendUntilTimeout(60_000);
  expect(listTimes().slice(5)).toEqual([7000, 21_000, 49_000]);
});

test('limits the redundant attempts of one send and of a client', async () => {
  const single = simulateNetwork(['silent', ...Array<Fault>(11).fill('lagging')]);
  await single.sendUntilTimeout(60_000);
  expect(single.submissions.length).toBe(1 + 8);
  const many = simulateNetwork(Array<Fault>(12).fill('silent'));
  await many.sendUntilTimeout(2000, 150);
  expect(many.submissions.length).toBe(150 + 512);
  const accepted = simulateNetwork(['none', ...Array<Fault>(11).fill('silent')]);
  await accepted.sendUntilTimeout(2000, 150);
  expect(accepted.submissions.length).toBe(150 + 384);
});

test('replaces no hedge that reports an overload', async () => {
  const network = simulateNetwork(['silent', ...Array<Fault>(11).fill('overloaded')]);
  await network.sendUntilTimeout(60_000);
  expect(network.submissions.length).toBe(1 + 4);
});

test('keeps its node in an overload, and tries one more after each pending timeout', async () => {
  const network = simulateNetwork(['none', ...Array<Fault>(11).fill('overloaded')]);
  await network.sendUntilTimeout(60_000);
  expect(network.listTimes().slice(5)).toEqual([7000, 21_000, 49_000]);
});

test.each<Fault>(['overloaded', 'proxy_delay'])(
  'waits for half of its age after five answers that are %s, and for at most 8 s',
  async (fault) => {
    vi.spyOn(Math, 'random').mockReturnValue(0.5);
    const { listTimes, sendUntilTimeout } = simulateNetwork(Array<Fault>(12).fill(fault));
    await sendUntilTimeout(40_000);
    const seconds = listTimes().map((timeMs) => Math.round(timeMs / 1000));
    expect(seconds).toEqual([0, 0, 0, 0, 0, 1, 2, 3, 5, 7, 11, 16, 24, 32]);
  },
);

test('holds one connection to a node for any number of polls', async () => {
  const { counts, sendUntilTimeout } = simulateNetwork([], 1);
  await sendUntilTimeout(5000, 12);
  expect(counts.maxOpenPolls).toBe(1);
  expect(counts.maxQueries).toBe(12);
});

test.each<Fault>(['overloaded', 'proxy_delay', 'proxy_date'])(
  'respects Retry-After: %s',
  async (fault) => {
    const { listTimes, sendUntilTimeout } = simulateNetwork([fault], 1);
    await sendUntilTimeout(2500);
    expect(listTimes()).toEqual([0, 1000, 2000]);
  },
);

test('marks a throttled transaction as a retry only after 4 s', async () => {
  const { submissions, sendUntilTimeout } = simulateNetwork(Array<Fault>(12).fill('overloaded'));
  await sendUntilTimeout(9000);
  const throttledSubmissions = submissions.slice(5);
  const flags = throttledSubmissions.map(({ isRetry }) => isRetry);
  expect(flags).toEqual(throttledSubmissions.map(({ timeMs }) => timeMs >= 4000));
  expect(new Set(flags).size).toBe(2);
});

test('adds jitter to Retry-After and to the backoff', async () => {
  vi.spyOn(Math, 'random').mockReturnValue(0.8);
  const overloaded = simulateNetwork(['overloaded'], 1);
  await overloaded.sendUntilTimeout(2500);
  expect(overloaded.listTimes()).toEqual([0, 1200, 2400]);
  const lagging = simulateNetwork(['lagging'], 1);
  await lagging.sendUntilTimeout(50);
  expect(lagging.listTimes()).toEqual([0, 12, 36]);
});

test('does not believe a refusal from below the verified height', async () => {
  expect(await simulateNetwork(['refusing_behind'], 1).sendUntilTimeout(9000)).toBe('unknown');
});

test('repeats a refused submission until the node could catch up', async () => {
  const faults: Fault[] = ['refusing'];
  const { counts, sendUntilTimeout } = simulateNetwork(faults, 1);
  setTimeout(() => faults.pop(), 900);
  expect([await sendUntilTimeout(5000), counts.maxOpenPolls]).toEqual(['unknown', 1]);
});

test('resends a refused batch about once a round, and names the refusal as the cause', async () => {
  const { context, submissions } = simulateNetwork(Array<Fault>(12).fill('refusing'), 12, 600);
  const transactions = Array.from({ length: 1000 }, () => TRANSACTION);
  const sends = sendTransactions(context, transactions, {});
  await vi.advanceTimersByTimeAsync(61_000);
  expect(await sends).toMatchObject(
    transactions.map(() => ({ status: 'unknown', cause: { code: 'insufficient_fee' } })),
  );
  // Each of the 8 chunks has 9 attempts in its first round, and one in each of the 12 rounds.
  expect(submissions.length).toBeLessThanOrEqual(8 * (9 + 12));
});

test.each<Fault>(['silent', 'lagging', 'overloaded', 'refusing'])(
  'after a node that is %s, refusals give unknown',
  async (fault) => {
    const { sendUntilTimeout } = simulateNetwork([fault, 'refusing', 'refusing'], 3);
    expect(await sendUntilTimeout(3000)).toBe('unknown');
  },
);

test('limits the concurrent retries of a client, and completes all of them', async () => {
  const faults: Fault[] = ['overloaded'];
  const { submissions, sendUntilTimeout } = simulateNetwork(faults, 1, 600);
  setTimeout(() => faults.pop(), 1000);
  await sendUntilTimeout(5000, 300);
  const retryTimesMs = submissions.slice(300).map(({ timeMs }) => timeMs);
  // After the round trip of 600 ms, Retry-After allows the first retries at 1,600 ms.
  expect(retryTimesMs).toEqual([
    ...Array<number>(128).fill(1600),
    ...Array<number>(128).fill(2200),
    ...Array<number>(44).fill(2800),
  ]);
});

test('avoids a node that claims an outcome in a retry and does not prove it', async () => {
  const { context, sendUntilTimeout } = simulateNetwork(['lagging', 'claiming'], 3);
  await sendUntilTimeout(200);
  expect(context.endpoints.nodes.map(({ failureCount }) => failureCount)).toEqual([1, 1, 0]);
});
