/** Keeps a transaction that a replaced chain has executed from passing for expired. */

import { ClientError } from '../errors.js';
import { ACCOUNT_TABLE } from '../schema/proofs.js';
import type { SendResult } from '../send/send.js';
import type { CallOptions } from '../timing.js';
import { hasInvalidSignature } from '../transaction/signer.js';
import type { Reader } from './reader.js';

/**
 * Returns `result`, or `unknown` if it is an expiry and the sender's current key has signed the
 * transaction for a replaced chain. Such a transaction has another ID on this chain.
 */
export async function confirmExpiry(
  reader: Reader,
  result: SendResult,
  { signal }: CallOptions,
): Promise<SendResult> {
  const { previousChains } = reader.view.keys.genesis;
  if (result.status !== 'expired' || !previousChains?.length) return result;
  const { transaction } = result;
  try {
    const { height, value } = await reader.getValue(ACCOUNT_TABLE, transaction.body.sender, {
      signal,
    });
    const chain = previousChains.find(
      ({ chainId }) => !hasInvalidSignature(chainId, transaction, 0, value.publicKey),
    );
    if (!chain) return result;
    const message = `the transaction belongs to the replaced chain ${chain.chainId}, whose archives prove its outcome`;
    return { ...result, status: 'unknown', cause: { code: 'invalid_signature', message, height } };
  } catch (error) {
    const isAbsent = error instanceof ClientError && error.code === 'not_found';
    return isAbsent ? result : { ...result, status: 'unknown' };
  }
}
