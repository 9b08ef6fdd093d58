import { type Hex, Wallet } from '@dervanta/sdk';

/**
 * The visitor's unencrypted wallet files in `localStorage`. Besides the active one, it keeps every
 * key that controlled an account or may come to, so that no import or key change loses one.
 */
export class WalletStore {
  readonly #activeKey: string;

  constructor(chainId: Hex) {
    this.#activeKey = `dervanta/wallet/${chainId}`;
  }

  /** Calls `listener` whenever another tab changes a wallet. */
  addChangeListener(listener: () => void): void {
    addEventListener('storage', ({ key }) => {
      if (key === null || key.startsWith(this.#activeKey)) listener();
    });
  }

  loadActiveWallet(): Promise<Wallet | undefined> {
    return loadWallet(this.#activeKey);
  }

  async storeActiveWallet(wallet: Wallet): Promise<void> {
    const previousWallet = await this.loadActiveWallet();
    if (previousWallet) await this.storeInactiveWallet(previousWallet);
    localStorage.setItem(this.#activeKey, await wallet.exportFile());
  }

  loadInactiveWallet(account: number, publicKey: Hex): Promise<Wallet | undefined> {
    return loadWallet(this.#getInactiveKey(account, publicKey));
  }

  async storeInactiveWallet(wallet: Wallet): Promise<void> {
    localStorage.setItem(
      this.#getInactiveKey(wallet.account, wallet.publicKey),
      await wallet.exportFile(),
    );
  }

  /** Returns the accounts of the inactive wallets, ascending. */
  listAccounts(): number[] {
    const prefix = `${this.#activeKey}/`;
    const accounts = Object.keys(localStorage)
      .filter((key) => key.startsWith(prefix))
      .map((key) => parseInt(key.slice(prefix.length)))
      .filter(Number.isInteger);
    return [...new Set(accounts)].sort((left, right) => left - right);
  }

  #getInactiveKey(account: number | null, publicKey: Hex): string {
    return `${this.#activeKey}/${account ?? 'none'}/${publicKey}`;
  }
}

async function loadWallet(storageKey: string): Promise<Wallet | undefined> {
  const file = localStorage.getItem(storageKey);
  return file === null ? undefined : Wallet.importFile(file);
}
