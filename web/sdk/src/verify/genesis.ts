/** The check of a genesis header against a chain ID. */

import { hashParts } from '../crypto/hash.js';
import { VerificationError } from '../errors.js';
import { encodeValue, type Hex } from '../schema/codec.js';
import { GENESIS, type Genesis } from '../schema/genesis.js';

export function computeChainId(genesis: Genesis): Hex {
  return hashParts('dervanta/genesis', encodeValue(GENESIS, genesis));
}

/** Checks that `genesis` is that of the chain `chainId`. */
export function checkGenesis(chainId: Hex, genesis: Genesis): void {
  const actual = computeChainId(genesis);
  if (actual !== chainId) {
    const message = `the genesis header hashes to chain ID ${actual}; expected ${chainId}`;
    throw new VerificationError('chain_id_mismatch', message);
  }
}
