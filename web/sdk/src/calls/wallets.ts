/** Which key an account has now. */

import { WalletError } from '../errors.js';
import type { Account } from '../schema/ledger.js';
import { ACCOUNT_TABLE } from '../schema/proofs.js';
import type { CallOptions } from '../timing.js';
import type { Verified } from '../verify/proofs.js';
import { type PublicWallet, requireAccount } from '../wallet.js';
import type { Reader } from './reader.js';

/** Returns the account of `wallet`, and fails if it has another key. */
export async function getWalletAccount(
  reader: Reader,
  wallet: PublicWallet,
  options: CallOptions,
): Promise<Verified<Account>> {
  const id = requireAccount(wallet);
  // The key of an older state may have been replaced, or restored.
  const account = await reader.getValue(ACCOUNT_TABLE, id, options, () => false);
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
