/** The heights that a cosigner accepts as final, without a network. */

import { randomBytes } from 'node:crypto';
import { expect, test } from 'vitest';
import type { TransactionBody } from '../src/index.js';
import {
  checkSequence,
  getFirstSequence,
  setPositionSource,
} from '../src/transaction/listing-order.js';

/** Checks `signingHeight` in a process that verified height 5 a hundred rounds ago. */
function checkRecovery(signingHeight: number, finalHeight: number, height?: number) {
  const chainId = randomBytes(32).toString('hex');
  const position = { height: 5, timestampMs: 0, nowMs: 100_000, roundIntervalMs: 1000 };
  setPositionSource(chainId, {
    getPosition: () => position,
    fetchState: (minHeight) =>
      minHeight > finalHeight
        ? Promise.reject(new Error('set by the test'))
        : Promise.resolve((position.height = finalHeight)),
  });
  const body: TransactionBody = {
    sender: 1,
    expiry: 200,
    salt: 0,
    maxFee: 1n,
    operation: { type: 'set_recovery_key', recoveryKey: null },
    extensions: [{ type: 'listing_sequence', sequence: getFirstSequence(signingHeight) }],
  };
  return checkSequence(chainId, body, { type: 'account', id: 1 }, height);
}

test('a cosigner takes no unverified height for final', async () => {
  const refusal = { code: 'irrevocable_recovery' };
  await expect(checkRecovery(45, 5)).rejects.toMatchObject(refusal);
  await expect(checkRecovery(6, 5)).rejects.toMatchObject(refusal);
  await expect(checkRecovery(45, 45, 44)).rejects.toMatchObject(refusal);
});

test('an idle cosigner reads the state to verify a later height', async () => {
  await expect(checkRecovery(45, 45)).resolves.toBeUndefined();
});
