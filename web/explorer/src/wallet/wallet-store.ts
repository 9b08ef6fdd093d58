import type { Hex, PublicWallet } from '@dervanta/sdk';

import { DurableStore, listLocalEntries } from './durable-store.js';
import { StoredWallet } from './stored-wallet.js';

const NAME_PREFIX = 'dervanta/wallet/';
/** Its value is the key of the active wallet's entry. */
const ACTIVE_KEY = 'active';
/** Replaces the account in the key of a wallet whose account is not known. */
const NO_ACCOUNT = 'none';

/**
 * The visitor's wallets. Besides the active one, it keeps every key that controlled
 * an account or may come to, so that no import or key change loses one. A write is on disk when it resolves.
 */
export class WalletStore {
  private constructor(private readonly store: DurableStore) {}

  /** Moves the wallets of earlier releases out of `localStorage`. It fails if the active one is unreadable. */
  static async open(chainId: Hex): Promise<WalletStore> {
    const name = NAME_PREFIX + chainId;
    const [store, oldEntries] = [await DurableStore.open(name), listLocalEntries(name)];
    const activeFile = new Map(oldEntries).get(name);
    const activeKey = activeFile && getEntryKey(await StoredWallet.parseEntry(activeFile));
    await store.updateEntries((entries) => {
      for (const [oldKey, file] of oldEntries) {
        const key = oldKey === name ? activeKey : oldKey.slice(name.length + 1);
        if (key) entries.set(key, file);
      }
      if (activeKey && !entries.has(ACTIVE_KEY)) entries.set(ACTIVE_KEY, activeKey);
    });
    for (const [oldKey] of oldEntries) localStorage.removeItem(oldKey);
    return new WalletStore(store);
  }

  /** Returns the IDs of the chains for which this browser has stored wallets. */
  static async listChainIds(): Promise<Hex[]> {
    const names = [
      ...(await indexedDB.databases()).map(({ name }) => name ?? ''),
      ...Object.keys(localStorage),
    ].filter((name) => name.startsWith(NAME_PREFIX));
    return [...new Set(names.map((name) => name.slice(NAME_PREFIX.length).replace(/\/.*/, '')))];
  }

  /** Returns every wallet, the active one first. */
  loadWallets(): Promise<StoredWallet[]> {
    const entries = this.store.entries.peek();
    const keys = new Set([entries.get(ACTIVE_KEY) ?? ACTIVE_KEY, ...entries.keys()]);
    keys.delete(ACTIVE_KEY);
    return Promise.all([...keys].map((key) => StoredWallet.parseEntry(entries.get(key) ?? '')));
  }

  /** Calls `listener` now, and whenever any tab changes a wallet. */
  addChangeListener(listener: () => void): void {
    this.store.entries.subscribe(listener);
  }

  async loadActiveWallet(): Promise<StoredWallet | undefined> {
    const entries = await this.store.loadEntries();
    return parseWallet(entries.get(entries.get(ACTIVE_KEY) ?? ''));
  }

  async loadWallet(account: number, publicKey: Hex): Promise<StoredWallet | undefined> {
    return parseWallet((await this.store.loadEntries()).get(getEntryKey({ account, publicKey })));
  }

  hasWallet(wallet: StoredWallet): boolean {
    return this.store.entries.peek().has(getEntryKey(wallet));
  }

  listPublicKeys(): Hex[] {
    return [...this.store.entries.peek().keys()].flatMap((key) => key.split('/').slice(1));
  }

  /** Returns the keys that may have an account which this browser does not know. */
  loadUnlinkedWallets(): Promise<StoredWallet[]> {
    const entries = [...this.store.entries.peek()].filter(([key]) => key.startsWith(NO_ACCOUNT));
    return Promise.all(entries.map(([, file]) => StoredWallet.parseEntry(file)));
  }

  /** Returns the accounts of all wallets, ascending. */
  listAccounts(): number[] {
    const accounts = [...this.store.entries.peek().keys()].map((key) => parseInt(key));
    return [...new Set(accounts.filter(Number.isInteger))].sort((left, right) => left - right);
  }

  async storeWallet(wallet: StoredWallet, { isActive }: { isActive: boolean }): Promise<void> {
    const [key, file] = [getEntryKey(wallet), await wallet.formatEntry()];
    requestPersistence();
    await this.store.updateEntries((entries) => {
      entries.set(key, file);
      if (isActive) entries.set(ACTIVE_KEY, key);
    });
  }

  /** Stores and activates `wallet` unless a wallet is active, and returns whether it did. */
  async storeFirstWallet(wallet: StoredWallet): Promise<boolean> {
    const [key, file] = [getEntryKey(wallet), await wallet.formatEntry()];
    requestPersistence();
    return this.store.updateEntries((entries) => {
      if (entries.has(ACTIVE_KEY)) return false;
      entries.set(key, file).set(ACTIVE_KEY, key);
      return true;
    });
  }

  /**
   * Stores the key of the unlinked `wallet` for `account`, which becomes active if `wallet` is. With
   * `isComplete`, the key has no unknown account, and is no longer listed as unlinked.
   */
  async linkWallet(
    wallet: StoredWallet,
    account: number,
    { isComplete }: { isComplete: boolean },
  ): Promise<StoredWallet> {
    const linkedWallet = wallet.withAccount(account);
    const [oldKey, key] = [getEntryKey(wallet), getEntryKey(linkedWallet)];
    const file = await linkedWallet.formatEntry();
    await this.store.updateEntries((entries) => {
      entries.set(key, file);
      if (entries.get(ACTIVE_KEY) === oldKey) entries.set(ACTIVE_KEY, key);
      if (isComplete) entries.delete(oldKey);
    });
    return linkedWallet;
  }
}

function getEntryKey({ account, publicKey }: PublicWallet): string {
  return `${account ?? NO_ACCOUNT}/${publicKey}`;
}

async function parseWallet(file: string | undefined): Promise<StoredWallet | undefined> {
  return file === undefined ? undefined : StoredWallet.parseEntry(file);
}

/** Asks the browser not to evict the site's data. It may ask the visitor, so nothing waits for it. */
function requestPersistence(): void {
  if (isSecureContext) navigator.storage.persist().catch(() => undefined);
}
