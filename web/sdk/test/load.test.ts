/** Bursts of calls and long reads, against mocks. */

import { hexToBytes } from '@noble/hashes/utils.js';
import { expect, onTestFinished, test, vi } from 'vitest';
import { fetchRecords } from '../src/calls/named-records.js';
import { Reader } from '../src/calls/reader.js';
import { Sender } from '../src/calls/sender.js';
import type { ChainView } from '../src/chain-view.js';
import { isSignatureValid } from '../src/crypto/bls.js';
import { requireField } from '../src/errors.js';
import { Endpoints } from '../src/network/endpoints.js';
import { NodeClient } from '../src/network/node-client.js';
import { fetchStatement } from '../src/reads/statements.js';
import { CERTIFIED_STATE } from '../src/schema/chain.js';
import { GENESIS } from '../src/schema/genesis.js';
import { MAX_PAGE_SIZE } from '../src/schema/history.js';
import { waitUntil } from '../src/timing.js';
import { Wallet } from '../src/wallet.js';
import { answerWithError, startProxy } from './support/proxy.js';
import { VECTORS } from './support/vectors.js';

vi.mock('@noble/hashes/utils.js', { spy: true });

const PROOF = VECTORS.proofs.draw.input.proof as Record<string, unknown>;

/** Returns a reader that knows no recent state, and the mock that serves its reads. */
function createReader() {
  const state = CERTIFIED_STATE.parse(VECTORS.trust.key_path.input.state);
  const view = {
    keys: { chainId: PROOF.chain_id, genesis: GENESIS.parse(PROOF.genesis) },
    highestHeight: 0,
    nowMs: state.certificate.statement.timestampMs,
    findRecentState: () => Promise.resolve(undefined),
    getReadQuery: () => ({}),
  } as unknown as ChainView;
  const readWithFailover = vi.fn(() => Promise.resolve(state));
  const reader = new Reader(view, { readWithFailover } as unknown as Endpoints);
  return { reader, state, readWithFailover };
}

test('concurrent calls share one read of the state, which outlives an aborted call', async () => {
  const { reader, readWithFailover } = createReader();
  const controller = new AbortController();
  const abortedCall = reader.getRecentContext({ signal: controller.signal });
  const calls = Array.from({ length: 100 }, () => reader.getRecentContext({}));
  controller.abort();
  await expect(abortedCall).rejects.toMatchObject({ name: 'AbortError' });
  await Promise.all(calls);
  expect(readWithFailover).toHaveBeenCalledTimes(1);
  await reader.getRecentContext({});
  expect(readWithFailover).toHaveBeenCalledTimes(2);
});

test('a queued call fixes its expiry when its precheck starts', async () => {
  const { reader, state } = createReader();
  const sender = new Sender(reader);
  // The chain advances by one block during each check.
  vi.spyOn(sender, 'findPersistentFailure').mockImplementation(async () => {
    await new Promise((resolve) => setTimeout(resolve));
    state.certificate.statement.height++;
    return { code: 'insufficient_balance' } as never;
  });
  const signer = Wallet.importSeed('01'.repeat(32), 1).createSigner();
  const steps = [{ signer, operation: { type: 'transfer', recipient: 2, amount: 1n } as const }];
  const results = await Promise.all(
    Array.from({ length: 300 }, () => sender.executeSteps(steps, {})),
  );
  const expiries = results.map(({ transaction }) => transaction.body.expiry);
  expect(Math.max(...expiries) - Math.min(...expiries)).toBeGreaterThan(128);
});

test('a call beyond 128 that no node has admitted builds its transaction once one of them ends', async () => {
  const maxCount = 128;
  const { reader, state } = createReader();
  const sender = new Sender(reader);
  const endSends: (() => void)[] = [];
  const send = vi.spyOn(sender, 'sendTransaction').mockImplementation((transaction) => {
    return new Promise((resolve) => endSends.push(() => resolve({ transaction } as never)));
  });
  const signer = Wallet.importSeed('01'.repeat(32), 1).createSigner();
  const steps = [{ signer, operation: { type: 'transfer', recipient: 2, amount: 1n } as const }];
  const calls = Array.from({ length: maxCount + 1 }, () =>
    sender.executeSteps(steps, { precheck: false }),
  );
  const waitForSends = (count: number) =>
    vi.waitFor(() => expect(send).toHaveBeenCalledTimes(count), { timeout: 100_000 });
  await waitForSends(maxCount);
  state.certificate.statement.height += 7;
  endSends[0]?.();
  await waitForSends(maxCount + 1);
  for (const endSend of endSends) endSend();
  const expiries = (await Promise.all(calls)).map(({ transaction }) => transaction.body.expiry);
  expect(Math.max(...expiries) - Math.min(...expiries)).toBe(7);
});

test('a client executes 1,000 single calls in a round', async () => {
  const sender = new Sender(createReader().reader);
  let endRound = () => {};
  const round = new Promise<void>((resolve) => (endRound = resolve));
  const send = vi
    .spyOn(sender, 'sendTransaction')
    .mockImplementation(async (transaction, _, onAdmission) => {
      onAdmission?.();
      await round;
      return { transaction } as never;
    });
  const signer = Wallet.importSeed('01'.repeat(32), 1).createSigner();
  const steps = [{ signer, operation: { type: 'transfer', recipient: 2, amount: 1n } as const }];
  const calls = Array.from({ length: 1000 }, () => sender.executeSteps(steps, { precheck: false }));
  // The mocks resolve in microtasks, so every call that may start has done so before a macrotask.
  await new Promise((resolve) => setImmediate(resolve));
  const sendCount = send.mock.calls.length;
  endRound();
  await Promise.all(calls);
  expect(sendCount).toBe(1000);
});

test('a new call waits while 512 sent ones have outlasted a round', async () => {
  vi.useFakeTimers();
  onTestFinished(() => void vi.useRealTimers());
  const { reader, state } = createReader();
  const sender = new Sender(reader);
  const [endSends, expiries]: [(() => void)[], number[]] = [[], []];
  vi.spyOn(sender, 'sendTransaction').mockImplementation((transaction, _, onAdmission) => {
    onAdmission?.();
    expiries.push(transaction.body.expiry);
    return new Promise((resolve) => endSends.push(() => resolve({ transaction } as never)));
  });
  const signer = Wallet.importSeed('01'.repeat(32), 1).createSigner();
  const steps = [{ signer, operation: { type: 'transfer', recipient: 2, amount: 1n } as const }];
  const startCalls = async (length: number) => {
    for (let index = 0; index < length; index++)
      void sender.executeSteps(steps, { precheck: false });
    await vi.advanceTimersByTimeAsync(60_000);
    return endSends.length;
  };
  expect([await startCalls(511), await startCalls(1), await startCalls(1)]).toEqual([
    511, 512, 512,
  ]);
  state.certificate.statement.height += 7;
  endSends[0]?.();
  expect(await startCalls(0)).toBe(513);
  // The call fixes its expiry after the wait.
  expect(Math.max(...expiries) - Math.min(...expiries)).toBe(7);
});

test('concurrent prechecks share the reads of a record until the height rises', async () => {
  const { reader, readWithFailover } = createReader();
  const signers = [1, 2].map((id) => ({ type: 'account', id }) as const);
  const fetchSigners = () => fetchRecords(reader, { signers, steps: [], preconditions: [] }, {});
  const reads = [fetchSigners(), fetchSigners()];
  Object.assign(reader.view, { highestHeight: 1 });
  await Promise.all([...reads, fetchSigners()]);
  expect(readWithFailover).toHaveBeenCalledTimes(4);
});

test('a call that awaits its outcome after an admission delays no further call', async () => {
  const { reader, state } = createReader();
  const controllers = Array.from({ length: 385 }, () => new AbortController());
  const submissions = new Set<string>();
  const fetchMock = vi.spyOn(globalThis, 'fetch').mockImplementation(async (_, options) => {
    const { transactions } = JSON.parse(options?.body as string) as { transactions?: string[] };
    // No poll has an answer.
    if (!transactions) await waitUntil(Infinity, options?.signal ?? undefined);
    for (const transaction of transactions ?? []) submissions.add(transaction);
    return Response.json({
      height: 1_000_000,
      results: transactions?.map(() => ({ status: 'pending' })),
    });
  });
  const endpoints = new Endpoints({ endpoints: ['http://node.invalid'] });
  vi.spyOn(endpoints, 'readWithFailover').mockResolvedValue(state);
  const sender = new Sender(new Reader(reader.view, endpoints));
  const signer = Wallet.importSeed('01'.repeat(32), 1).createSigner();
  const steps = [{ signer, operation: { type: 'transfer', recipient: 2, amount: 1n } as const }];
  const calls = controllers.map(({ signal }) =>
    sender.executeSteps(steps, { precheck: false, timeoutMs: Infinity, signal }),
  );
  try {
    await vi.waitFor(() => expect(submissions.size).toBe(385), { timeout: 100_000 });
  } finally {
    for (const controller of controllers) controller.abort();
    await Promise.allSettled(calls);
    fetchMock.mockRestore();
  }
});

test('concurrent sends share their requests, and each ends at its own timeout or abort', async () => {
  const { reader } = createReader();
  const requests: string[][] = [];
  const fetchMock = vi.spyOn(globalThis, 'fetch').mockImplementation(async (_, options) => {
    const { transactions } = JSON.parse(options?.body as string) as { transactions?: string[] };
    if (!transactions) await waitUntil(Infinity, options?.signal ?? undefined);
    requests.push(transactions ?? []);
    const results = transactions?.map(() => ({ status: 'pending' }));
    return Response.json({ height: 1_000_000, results });
  });
  const signer = Wallet.importSeed('01'.repeat(32), 1).createSigner();
  const steps = [{ signer, operation: { type: 'transfer', recipient: 2, amount: 1n } as const }];
  const transactions = await Promise.all(
    Array.from({ length: 300 }, () => new Sender(reader).signSteps(steps, {})),
  );
  const endpoints = new Endpoints({ endpoints: ['http://node.invalid'] });
  const sender = new Sender(new Reader(reader.view, endpoints));
  const controllers = transactions.map(() => new AbortController());
  const endedIndices: number[] = [];
  const sends = transactions.map(async (transaction, index) => {
    const options = {
      timeoutMs: index === 20 ? 500 : Infinity,
      signal: controllers[index]?.signal,
    };
    const result = await sender.sendTransaction(transaction, options);
    expect(result).toMatchObject({ transaction, status: 'unknown' });
    endedIndices.push(index);
  });
  try {
    // This send has opened the first shared chunk, which has not started.
    controllers[4]?.abort();
    await vi.waitFor(() => expect(requests.flat()).toHaveLength(299), { timeout: 100_000 });
    expect(requests).toHaveLength(4 + 3);
    await sends[20];
    expect(endedIndices).toEqual([4, 20]);
  } finally {
    for (const controller of controllers) controller.abort();
    await Promise.all(sends).finally(() => fetchMock.mockRestore());
  }
});

test('repeats a refused transaction while its chunk polls every node', async () => {
  const { reader } = createReader();
  const signer = Wallet.importSeed('01'.repeat(32), 1).createSigner();
  const steps = [{ signer, operation: { type: 'transfer', recipient: 2, amount: 1n } as const }];
  const transactions = await Promise.all([0, 1].map(() => new Sender(reader).signSteps(steps, {})));
  const requests: string[][] = [];
  const fetchMock = vi.spyOn(globalThis, 'fetch').mockImplementation(async (_, options) => {
    const { transactions } = JSON.parse(options?.body as string) as { transactions?: string[] };
    if (!transactions) await waitUntil(Infinity, options?.signal ?? undefined);
    const error = { code: 'not_synced', message: '', height: 1_000_000 };
    const results = transactions?.map((_, index) =>
      index === 1 ? { status: 'refused', error } : { status: 'pending' },
    );
    requests.push(transactions ?? []);
    return Response.json({ height: 1_000_000, results });
  });
  const endpoints = new Endpoints({ endpoints: ['http://node.invalid'] });
  const controller = new AbortController();
  const send = new Sender(new Reader(reader.view, endpoints)).sendTransactions(transactions, {
    timeoutMs: Infinity,
    signal: controller.signal,
  });
  try {
    await vi.waitFor(() => expect(requests).toHaveLength(2), { timeout: 20_000 });
    expect(requests[1]).toEqual(requests[0]?.slice(1));
  } finally {
    controller.abort();
    await send.finally(() => fetchMock.mockRestore());
  }
});

test('checks a valid signature once, and accepts no other from the cache', () => {
  const vector = requireField(
    VECTORS.bls_signatures.find(({ is_valid }) => is_valid),
    'vector',
  );
  const { public_key, message, signature } = vector;
  const countDecodes = () => {
    vi.mocked(hexToBytes).mockClear();
    expect(isSignatureValid(public_key, message, signature)).toBe(true);
    return vi.mocked(hexToBytes).mock.calls.length;
  };
  expect([countDecodes(), countDecodes()]).toEqual([1, 0]);
  const checkOtherMessage = () => isSignatureValid(public_key, `${message}00`, signature);
  expect([checkOtherMessage(), checkOtherMessage()]).toEqual([false, false]);
});

test('a statement continues at the page that a node has refused', async () => {
  const refusals = [answerWithError(429, 'overloaded'), () => new Response('', { status: 503 })];
  const endpoint = await startProxy('', /./, (request) => {
    const isFirst = !request.url.includes('cursor=');
    const refuseRequest = isFirst ? undefined : refusals.pop();
    if (refuseRequest) return refuseRequest(request);
    const row = { account: 1, asset: 0, height: isFirst ? 1 : 2, timestamp_ms: 0, cause: 'fee' };
    return Response.json({
      height: 2,
      from_height: 0,
      to_height: 2,
      entries: Array.from({ length: isFirst ? MAX_PAGE_SIZE : 1 }, (_, index) => ({
        ...row,
        index,
        amount: '0',
        fee: '0',
        balance: '0',
      })),
      next_cursor: isFirst ? 'next' : null,
    });
  });
  const attempt = {
    view: createReader().reader.view,
    node: new NodeClient(endpoint, 60_000),
    signal: new AbortController().signal,
  };
  const balances = { openingBalance: undefined, closingBalance: 0n };
  const { rows } = await fetchStatement(attempt, 1, { toHeight: 2 }, balances);
  expect(rows).toHaveLength(MAX_PAGE_SIZE + 1);
});
