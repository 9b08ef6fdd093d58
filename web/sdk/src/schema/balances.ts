/** Proofs of past balances. */

import { STATE_SUMMARY } from './chain.js';
import { defineList, defineRecord } from './codec.js';
import { ACCOUNT_TABLE, defineLeafProof } from './proofs.js';

/** Maximum number of accounts in one request for balances. */
export const MAX_BALANCE_COUNT = 1000;

export const BALANCES_RESPONSE = defineRecord({
  summary: STATE_SUMMARY,
  proofs: defineList(defineLeafProof(ACCOUNT_TABLE.leaf), MAX_BALANCE_COUNT),
});
