/** The expiry of a purchase whose draw is known. */

import { expect, test } from 'vitest';
import { CloseTimes } from '../src/transaction/close-times.js';
import { describeDraw, startFixture } from './support/fixture.js';
import { startProxy } from './support/proxy.js';
import { repeatAfterPause, setUpBefore } from './support/timeliness.js';

const { devnet, client, nodeUrl, seller, buyer, connectClient, createRecord } =
  await startFixture();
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

/** Returns a draw, and the expiry of a purchase that no node has received before `closeTimeMs`. */
async function missDraw(closeTimeMs: bigint) {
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
  const { transaction, status } = await isolatedClient.executeOperation(buyer, purchase, {
    timeoutMs: 1000,
  });
  expect(status).toBe('unknown');
  return { draw, expiry: transaction.body.expiry, height: isolatedClient.highestHeight };
}

test('a timely purchase applies, and one that misses the close expires within a few blocks', async () => {
  // A gap above one round plus the tolerance starts a grace period, which delays the close.
  await repeatAfterPause(devnet, 1500, async () => {
    const { draw, expiry, height } = await setUpBefore(10_000, missDraw);
    // At most 20 rounds until the close, 2 of tolerance, 20 of grace and 6 of margin, instead of 120.
    expect(expiry).toBeLessThanOrEqual(height + 48);
    const { statusHeight } = (await client.waitForDraw(draw)).value;
    expect(expiry).toBeGreaterThan(statusHeight);
  });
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
