/** A key change does not revoke a signed recovery, which would then replace the newer key. */

import { WalletError } from '../errors.js';
import { KEY_HISTORY_TABLE } from '../schema/proofs.js';
import type { TransactionBody } from '../schema/transaction.js';
import type { CallOptions } from '../timing.js';
import { describeBody } from '../transaction/group.js';
import { loadRecoveries } from '../transaction/recovery-log.js';
import type { Reader } from './reader.js';

/** Fails if `body` changes the key of an account for which a recorded recovery can still apply. */
export async function checkPendingRecoveries(
  reader: Reader,
  body: TransactionBody,
  { signal }: CallOptions,
): Promise<void> {
  const { steps, preconditions } = describeBody(body);
  const isRevoking = steps.some(
    ({ operation }) =>
      operation.type === 'set_recovery_key' || operation.type === 'recover_account',
  );
  for (const { signer, operation } of steps) {
    if (operation.type !== 'change_key' || signer.type !== 'account') continue;
    const account = signer.id;
    if (
      isRevoking &&
      preconditions.some((entry) => entry.type === 'recovery' && entry.account === account)
    )
      continue;
    const recoveries = loadRecoveries(reader.view.keys.chainId, account);
    if (recoveries.every(({ expiry }) => expiry <= reader.view.highestHeight)) continue;
    const { height, value } = await reader.getValue(
      KEY_HISTORY_TABLE,
      account,
      { signal },
      () => false,
    );
    const recovery = recoveries.find(
      ({ version, expiry }) => expiry > height && version === String(value.recoveryVersion),
    );
    if (!recovery) continue;
    const message = `a signed recovery of account ${account} can apply until height ${recovery.expiry}, and would replace the new key; revoke it with set_recovery_key, or wait for its outcome`;
    throw new WalletError('pending_recovery', message);
  }
}
