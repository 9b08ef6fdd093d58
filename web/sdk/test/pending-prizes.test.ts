/** Calls that wait for the block which pays the prizes of pending plays. */

import { expect, test, vi } from 'vitest';
import { startFixture, TRANSFER } from './support/fixture.js';

const block = vi.hoisted(() => {
  let release = () => {};
  const arrival = new Promise<void>((resolve) => (release = resolve));
  return { arrival, release, waitCount: 0 };
});
// Plays are always pending, and the test decides when their block arrives.
vi.mock('../src/calls/pending-prizes.js', async (importOriginal) => ({
  ...(await importOriginal<object>()),
  canPrizeRemoveFailure: () => Promise.resolve(++block.waitCount > 0),
  waitForNextBlock: () => block.arrival,
}));

const { client, seller, createAccount, applyOperation } = await startFixture();

test('more waiting calls than permits delay no other call, and are sent once they can apply', async () => {
  const callCount = 200;
  const { id, signer } = await createAccount(10n);
  const payment = { type: 'transfer', recipient: seller.account, amount: 100n } as const;
  const calls = Array.from({ length: callCount }, () =>
    client.executeOperation(signer, payment, { precheck: true, validForMs: 600_000 }),
  );
  await vi.waitFor(() => expect(block.waitCount).toBe(callCount), { timeout: 60_000 });
  await applyOperation(seller, TRANSFER);

  await applyOperation(seller, { type: 'transfer', recipient: id, amount: 100_000n });
  block.release();
  const statuses = (await Promise.all(calls)).map(({ status }) => status);
  expect(new Set(statuses)).toEqual(new Set(['applied']));
});
