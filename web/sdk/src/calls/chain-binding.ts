/** A relaunch restarts the heights, so a stored height identifies a block only together with its chain. */

import { FormatError } from '../errors.js';
import { checkArgument, HASH, type Hex } from '../schema/codec.js';
import type { Transaction } from '../schema/transaction.js';
import { computeTransactionId } from '../transaction/encoding.js';
import type { TrustRoot } from '../trust/trust-root.js';

/** The fields of a send's result that name its chain. A chain that replaced another requires one way. */
export interface ChainBinding {
  chainId?: Hex;
  /** With `transaction`, it replaces `chainId`. */
  id?: Hex;
  transaction?: Transaction;
}

/** Fails unless `binding` names the chain of `keys`, or names none while no earlier chain exists. */
export function checkChainBinding(
  keys: Pick<TrustRoot, 'chainId' | 'genesis'>,
  { chainId, id, transaction }: ChainBinding,
  field = 'chainId',
): void {
  const advice = 'PreviousChain reads a chain that a relaunch has replaced';
  if (chainId !== undefined) {
    if (checkArgument(field, HASH, chainId) === keys.chainId) return;
    throw new FormatError(`expected ${keys.chainId}, not ${chainId}; ${advice}`, [field]);
  }
  if (id !== undefined && transaction) {
    if (computeTransactionId(keys.chainId, transaction.body) === id) return;
    throw new FormatError(`transaction ${id} does not belong to chain ${keys.chainId}; ${advice}`, [
      'id',
    ]);
  }
  if (keys.genesis.previousChains?.length)
    throw new FormatError(
      'expected the chain of the transaction, because this chain has replaced another',
      [field],
    );
}
