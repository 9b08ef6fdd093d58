/** Keeps a transaction that a replaced chain has executed from passing for expired. */

import type { Hex } from '../schema/codec.js';
import { ACCOUNT_TABLE } from '../schema/proofs.js';
import { findExtension } from '../schema/transaction.js';
import type { SendOptions, SendResult } from '../send/send.js';
import { hasInvalidSignature } from '../transaction/signer.js';
import type { Reader } from './reader.js';

/** Settings of a send of transactions that are already signed. */
export interface SignedSendOptions extends SendOptions {
  /**
   * The chain for which they were signed, if it was stored with them. Without it, a relaunched chain
   * reports `expired` only for a signature of the sender's current key or of a scoped key.
   */
  signedChainId?: Hex;
}

/**
 * Returns `result`, or `unknown` if it is the expiry of a transaction that may have been signed for a
 * replaced chain. Such a transaction has another ID on this chain.
 */
export async function confirmExpiry(
  reader: Reader,
  result: SendResult,
  { signal, signedChainId }: SignedSendOptions,
): Promise<SendResult> {
  const { chainId, genesis } = reader.view.keys;
  if (result.status !== 'expired' || !genesis.previousChains?.length) return result;
  const { transaction } = result;
  const { sender } = transaction.body;
  // A relaunch keeps every account.
  if (signedChainId === chainId || sender >= genesis.state.ledger.accountCount) return result;
  const account = await reader.getValue(ACCOUNT_TABLE, sender, { signal }).catch(() => undefined);
  if (!account) return { ...result, status: 'unknown' };
  const { publicKey } = findExtension(transaction.body, 'scoped_key') ?? account.value;
  const isSignedFor = (id: Hex) => !hasInvalidSignature(id, transaction, 0, publicKey);
  if (isSignedFor(chainId)) return result;
  const chain = genesis.previousChains.find((chain) => isSignedFor(chain.chainId));
  const message = chain
    ? `the transaction belongs to the replaced chain ${chain.chainId}, whose archives prove its outcome`
    : `the signature is not that of account ${sender}'s current key, so a replaced chain may have executed the transaction; pass signedChainId`;
  const { height } = account;
  return { ...result, status: 'unknown', cause: { code: 'invalid_signature', message, height } };
}
