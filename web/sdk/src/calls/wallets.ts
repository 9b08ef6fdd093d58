/** Which key an account has now. */

import { ClientError, WalletError } from '../errors.js';
import type { Account } from '../schema/ledger.js';
import { ACCOUNT_TABLE } from '../schema/proofs.js';
import { type CallOptions, waitUntil } from '../timing.js';
import type { Verified } from '../verify/proofs.js';
import type { Wallet } from '../wallet.js';
import type { Reader } from './reader.js';

/** A block's timestamp can be this many network delays ahead of a correct clock. */
const CLOCK_TOLERANCE_DELAY_COUNT = 2;
const RETRY_INTERVAL_MS = 250;

/** Returns the account of `wallet`, and fails if it has another key. */
export async function getWalletAccount(
  reader: Reader,
  wallet: Wallet,
  options: CallOptions,
): Promise<Verified<Account>> {
  const id = wallet.createSigner().account;
  const account = await getNewestAccount(reader, id, options);
  if (account.value.publicKey === wallet.publicKey) return account;
  const changeHeight = account.value.keyChange?.height;
  const advice = 'keep the wallet while a transaction that assigns its key can still execute';
  if (changeHeight) {
    const message = `account ${id} has had another key than the wallet's since height ${changeHeight}; ${advice}`;
    throw new WalletError('key_replaced', message);
  }
  const message = `account ${id} of chain ${reader.view.keys.chainId} does not have the wallet's key; the wallet belongs to another chain or account, or its key change is pending; ${advice}`;
  throw new WalletError('wrong_account', message);
}

/**
 * Reads the account `id` in a state that includes every block that was final at the start of the
 * call. Block timestamps are at least a round interval apart, which a lagging node cannot conceal.
 */
async function getNewestAccount(
  reader: Reader,
  id: number,
  options: CallOptions,
): Promise<Verified<Account>> {
  const { view, endpoints } = reader;
  const { roundIntervalMs, networkDelayMs } = view.keys.genesis.parameters;
  const startTimeMs = performance.now();
  for (;;) {
    const { state, record } = await reader.getRecord(ACCOUNT_TABLE, id, options);
    const { height, timestampMs } = state.certificate.statement;
    const elapsedMs = performance.now() - startTimeMs;
    const nextBlockTimeMs =
      timestampMs + roundIntervalMs - CLOCK_TOLERANCE_DELAY_COUNT * networkDelayMs;
    if (nextBlockTimeMs > view.nowMs - elapsedMs || view.getReadQuery().allow_stale) {
      return { height, value: record };
    }
    if (elapsedMs > endpoints.readTimeoutMs + roundIntervalMs) {
      const message = `no endpoint has a block after height ${height}, so the key of account ${id} may have changed`;
      throw new ClientError('timeout', message);
    }
    await waitUntil(performance.now() + RETRY_INTERVAL_MS, options.signal);
  }
}
