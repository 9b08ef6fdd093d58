/** The recoveries that any of their parties has signed on this device. */

import type { Hex } from '../schema/codec.js';
import type { TransactionBody } from '../schema/transaction.js';
import { SigningLog } from '../signing-log.js';
import { describeBody } from './group.js';

const log = new SigningLog('typescript-recovery-log');

export function recordRecoveries(chainId: Hex, body: TransactionBody): void {
  const { steps, preconditions } = describeBody(body);
  for (const entry of preconditions) {
    if (entry.type !== 'recovery') continue;
    if (
      steps.some(
        ({ operation }) =>
          operation.type === 'recover_account' && operation.account === entry.account,
      )
    )
      log.appendRows(`${chainId}-${entry.account}`, [[entry.version, body.expiry]], {
        isFlushed: true,
      });
  }
}

/** Returns the recovery version that each recorded recovery of `account` needs, and its expiry. */
export function loadRecoveries(
  chainId: Hex,
  account: number,
): { version: string; expiry: number }[] {
  return log
    .loadRows(`${chainId}-${account}`)
    .map(([version = '', expiry]) => ({ version, expiry: Number(expiry) }));
}
