/** The expiry of a purchase whose draw is known. */

import { expect, test } from 'vitest';
import { CloseTimes } from '../src/transaction/close-times.js';
import { describeDraw, selectCloseTimeMs, startFixture } from './support/fixture.js';
import { startProxy } from './support/proxy.js';

const { client, nodeUrl, seller, buyer, connectClient, createRecord } = await startFixture();
const PURCHASE = { type: 'buy_tickets', draw: 1, ticketCount: 1, total: 10n } as const;

test.each([
  // Block 104 can have exactly the close time plus the tolerance of 3 s and the grace of 10 s.
  [1, 1_007_000n, 0, 107],
  [1, 1_007_001n, 0, 108],
  [1, 5n, 0, 103],
  [1, 5n, 1_012_000, 106],
  [1, 2n ** 64n - 1n, 0, 112],
  [2, 1_007_000n, 0, 112],
])(
  'draw %i with closeTimeMs %i at nowMs %i gives expiry %i',
  (drawId, closeTimeMs, nowMs, expectedExpiry) => {
    const closeTimes = new CloseTimes({ roundIntervalMs: 5000, networkDelayMs: 500 });
    closeTimes.addDraw(drawId, closeTimeMs);
    const body = { sender: 0, expiry: 112, salt: 0, operation: PURCHASE };
    expect(
      closeTimes.limitExpiry(body, { height: 100, timestampMs: 1_000_000 }, nowMs).expiry,
    ).toBe(expectedExpiry);
  },
);

test('a timely purchase applies, and one that misses the close expires within a few blocks', async () => {
  const closeTimeMs = selectCloseTimeMs();
  const draw = await createRecord(seller, { ...describeDraw(5), closeTimeMs });
  const purchase = { ...PURCHASE, draw };
  expect((await client.executeOperation(buyer, purchase)).status).toBe('applied');
  const expiry = client.highestHeight + 100;
  expect((await client.signOperation(buyer, purchase, { expiry })).body.expiry).toBe(expiry);

  // No node receives the purchase, and the client cannot tell, so only its expiry decides it.
  const proxyUrl = await startProxy(
    nodeUrl,
    /transactions$/,
    () => new Response('', { status: 502 }),
  );
  const isolatedClient = await connectClient({ endpoints: [proxyUrl] });
  const earlierHeader = await client.getHeader((await isolatedClient.getState()).height);
  const { transaction, status } = await isolatedClient.executeOperation(buyer, purchase, {
    timeoutMs: 1000,
  });
  expect(status).toBe('unknown');
  const laterHeader = await client.getHeader(isolatedClient.highestHeight);

  const { roundIntervalMs, networkDelayMs } = client.genesis.parameters;
  const toleranceMs = 6 * networkDelayMs;
  // The grace is 10 s, and the margin 3 to 6 blocks.
  const estimateLastHeight = ({ height, timestampMs }: typeof earlierHeader) =>
    height +
    Math.ceil((Number(closeTimeMs) + toleranceMs + 10_000 - timestampMs) / roundIntervalMs);
  expect(transaction.body.expiry).toBeLessThanOrEqual(estimateLastHeight(earlierHeader) + 6);
  expect(transaction.body.expiry).toBeGreaterThanOrEqual(estimateLastHeight(laterHeader) + 3);

  const { statusHeight } = (await client.waitForDraw(draw)).value;
  // Each gap above one round plus the tolerance starts a grace period, and the expiry covers one.
  let [gapCount, previousTimeMs] = [0, laterHeader.timestampMs];
  for (let height = laterHeader.height + 1; height <= statusHeight; height++) {
    const { timestampMs } = await client.getHeader(height);
    if (timestampMs - previousTimeMs > roundIntervalMs + toleranceMs && timestampMs > closeTimeMs)
      gapCount++;
    previousTimeMs = timestampMs;
  }
  if (gapCount <= 1) expect(transaction.body.expiry).toBeGreaterThan(statusHeight);
});

test('consecutive salts give different expiries', () => {
  const closeTimes = new CloseTimes({ roundIntervalMs: 5000, networkDelayMs: 500 });
  closeTimes.addDraw(1, 0n);
  const expiries = [4, 5, 6, 7].map(
    (salt) =>
      closeTimes.limitExpiry(
        { sender: 0, expiry: 112, salt, operation: PURCHASE },
        { height: 100, timestampMs: 1_000_000 },
        0,
      ).expiry,
  );
  expect(expiries).toEqual([103, 104, 105, 106]);
});
