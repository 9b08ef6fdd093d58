import type { Hex } from '@dervanta/sdk';

import { loadVerifiedTimestamp } from '../chain/verified-height.js';
import type { StoredWallet } from './stored-wallet.js';
import { SubmissionStore } from './submission-store.js';
import { WalletStore } from './wallet-store.js';

/** What this browser has stored for a chain that the site served earlier. */
export interface OtherChain {
  wallets: StoredWallet[];
  submissionStore: SubmissionStore | undefined;
}

/**
 * Loads every chain except `currentChainId`, the newest first. It omits unreadable data, which must
 * not disable the wallet.
 */
export async function loadOtherChains(currentChainId: Hex): Promise<OtherChain[]> {
  const chainIds = await WalletStore.listChainIds().catch(() => []);
  return Promise.all(
    chainIds
      .filter((chainId) => chainId !== currentChainId)
      .sort((first, second) => loadVerifiedTimestamp(second) - loadVerifiedTimestamp(first))
      .map(async (chainId) => ({
        wallets: await WalletStore.open(chainId)
          .then((store) => store.loadWallets())
          .catch(() => []),
        submissionStore: await SubmissionStore.open(chainId).catch(() => undefined),
      })),
  );
}
