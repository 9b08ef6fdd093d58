/** Event streams, through faulty proxies and across the failure of a node. */

import { setTimeout as sleep } from 'node:timers/promises';
import { beforeEach, expect, test, vi } from 'vitest';
import type { ChainEvent } from '../src/index.js';
import { collectElements, startFixture, TRANSFER } from './support/fixture.js';
import { answerWithError, changeEvents, type ProxyHandler, startProxy } from './support/proxy.js';

/** A correct node that stalls for longer is no longer synced. */
const REQUEST_TIMEOUT_MS = 15_000;

const { devnet, nodeUrl, client, seller, connectClient, applyOperation, settleDraw } =
  await startFixture();
const drawId = await settleDraw(2);
const { height: settledHeight } = await client.getState();
/** A beacon and a block for each height, and the three changes of the draw. */
const pastEvents = await collectElements(client.streamEvents({ after: 0 }), 2 * settledHeight + 3);

// The first healthy endpoint is selected, so every stream starts there.
beforeEach(() => void vi.spyOn(Math, 'random').mockReturnValue(0));

function listHeights(firstHeight: number, count: number): number[] {
  return Array.from({ length: count }, (_, index) => firstHeight + index);
}

function getHeights(events: ChainEvent[], type: ChainEvent['type']): number[] {
  return events.filter((event) => event.type === type).map((event) => event.height);
}

test('yields each beacon, block and change of a draw once', async () => {
  expect(getHeights(pastEvents, 'beacon')).toEqual(listHeights(1, settledHeight));
  expect(getHeights(pastEvents, 'block')).toEqual(listHeights(1, settledHeight));
  const drawEvents = await collectElements(client.streamEvents({ topics: ['draw'], after: 0 }), 3);
  expect(drawEvents).toEqual(pastEvents.filter((event) => event.type === 'draw'));
  expect(drawEvents.map((event) => event.unverifiedChange)).toMatchObject([
    { draw: drawId, status: 'open' },
    { draw: drawId, status: 'closed' },
    { draw: drawId, status: 'settled', winners: [{ account: 1 }] },
  ]);
});

test('resumes after every event', async () => {
  for (const [index, { id }] of pastEvents.slice(0, -1).entries()) {
    const events = await collectElements(client.streamEvents({ lastEventId: id }), 1);
    expect(events).toEqual([pastEvents[index + 1]]);
  }
});

function changeEvent(id: string, modify: (event: string) => string): ProxyHandler {
  return changeEvents((event) =>
    new RegExp(`^id: ?${id}$`, 'm').test(event) ? modify(event) : event,
  );
}

test.each<[string, ProxyHandler, string]>([
  [
    'a changed beacon',
    changeEvent('2-0', (event) =>
      event.replace(/"randomness":"\w+/, `"randomness":"${'00'.repeat(32)}`),
    ),
    'invalid_beacon',
  ],
  ['an omitted beacon', changeEvent('2-0', () => ''), 'event_out_of_order'],
  ['an omitted block', changeEvent('2-1', () => ''), 'event_out_of_order'],
  ['a repeated block', changeEvent('2-1', (event) => event + event), 'event_out_of_order'],
  [
    'a truncated event',
    changeEvent('2-1', (event) => `${event.slice(0, 99)}\n\n`),
    'invalid_format',
  ],
  [
    'an event without end',
    changeEvent('2-1', () => `data: ${'0'.repeat(2 ** 21)}`),
    'invalid_response',
  ],
  ['only comments', changeEvents(() => ':\n\n'), 'transport'],
  ['slow beacons', changeEvents((event) => sleep(0.4 * REQUEST_TIMEOUT_MS, event)), 'transport'],
  ['pruned', answerWithError(410, 'pruned'), 'pruned'],
])('fails over without a gap after %s', async (_name, handler, code) => {
  const errorCodes: string[] = [];
  const other = await connectClient({
    endpoints: [await startProxy(nodeUrl, /events/, handler), nodeUrl],
    requestTimeoutMs: REQUEST_TIMEOUT_MS,
    onEndpointError: (_endpoint, error) => errorCodes.push(error.code),
  });
  const events = await collectElements(other.streamEvents({ after: 0 }), pastEvents.length);
  expect([events, errorCodes]).toEqual([pastEvents, [code]]);
});

test('a new stream has a payment that is final before its first request is answered', async () => {
  let releaseAnswers = () => {};
  const release = new Promise<void>((resolve) => (releaseAnswers = resolve));
  const proxy = await startProxy(nodeUrl, /state|status|events/, ({ forward }) =>
    release.then(() => forward()),
  );
  const other = await connectClient({ endpoints: [proxy], minHeight: client.highestHeight });
  const options = {
    topics: ['transaction'] as const,
    accounts: [71],
    signal: AbortSignal.timeout(100_000),
  };
  const streams = [other.streamEvents(options), client.streamEvents(options)];
  const { id, height } = await applyOperation(seller, { ...TRANSFER, recipient: 71 });
  await client.waitForBeacon(height + 3);
  releaseAnswers();
  for (const stream of streams)
    expect(await collectElements(stream, 1)).toMatchObject([{ unverifiedTransaction: { id } }]);
});

test('fails once every node has pruned the position', async () => {
  const endpoints = [await startProxy(nodeUrl, /events/, answerWithError(410, 'pruned'))];
  const events = (await connectClient({ endpoints })).streamEvents({ after: 0 });
  await expect(events.next()).rejects.toMatchObject({ cause: { code: 'pruned' } });
});

test('ends with the reason of an abort', async () => {
  const controller = new AbortController();
  const events = client.streamEvents({ signal: controller.signal });
  await events.next();
  const nextEvent = events.next();
  controller.abort(new Error('aborted by the test'));
  await expect(nextEvent).rejects.toThrow('aborted by the test');
});

test('yields no buffered event after an abort', async () => {
  // The first beacon is withheld until its block follows, so that both arrive in one chunk.
  let withheldText = '';
  const joinEvents = changeEvents((event) => {
    withheldText += event;
    return /^id: ?1-1$/m.test(event) ? withheldText : '';
  });
  const other = await connectClient({
    endpoints: [await startProxy(nodeUrl, /events/, joinEvents)],
  });
  const controller = new AbortController();
  const events = other.streamEvents({ after: 0, signal: controller.signal });
  await events.next();
  const nextEvent = events.next();
  controller.abort(new Error('aborted by the test'));
  await expect(nextEvent).rejects.toThrow('aborted by the test');
});

test('continues a stream, a send and reads when their node is killed', async () => {
  const failedEndpoints = new Set<string>();
  const other = await connectClient({
    onEndpointError: (endpoint) => failedEndpoints.add(endpoint),
  });
  const { value: accountBefore } = await other.getAccount(TRANSFER.recipient);
  const stream = other.streamEvents({ topics: ['beacon', 'block'] });
  const firstEvent = (await stream.next()).value as ChainEvent;
  const execution = other.executeOperation(seller, TRANSFER);
  devnet.signalNode(0, 'SIGKILL');

  const events = [firstEvent, ...(await collectElements(stream, 11))];
  expect(events.map((event) => event.id)).toEqual(
    listHeights(firstEvent.height, 6).flatMap((height) => [`${height}-0`, `${height}-1`]),
  );
  expect((await execution).status).toBe('applied');
  expect((await other.getAccount(TRANSFER.recipient)).value.balance).toBe(
    accountBefore.balance + TRANSFER.amount,
  );
  expect((await other.unverified.listDraws().getPage()).entries).toHaveLength(1);
  expect(failedEndpoints).toContain(nodeUrl);
});
