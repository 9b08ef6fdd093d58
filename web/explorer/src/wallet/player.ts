import {
  type Account,
  ClientError,
  type Hex,
  type Transaction,
  Wallet,
  WalletError,
} from '@dervanta/sdk';
import { computed, signal } from '@preact/signals';

import { classifyFailure } from '../chain/failure.js';
import type { ChainMonitor } from '../chain/monitor.js';
import { loadVerifiedHeight } from '../chain/verified-height.js';
import { waitForDelay } from '../timing.js';
import { fetchGrant, type Grant } from './faucet.js';
import { loadOtherChains, type OtherChain } from './other-chains.js';
import { Outbox } from './outbox.js';
import { StoredWallet } from './stored-wallet.js';
import { WalletStore } from './wallet-store.js';

const VERIFICATION_TIMEOUT_MS = 60_000;
/** The wait for a node to reach the height of the faucet's payment. */
const HEIGHT_POLL_INTERVAL_MS = 250;

/** A lookup of a key's accounts must not hold up the faucet for long. */
const LOOKUP_TIMEOUT_MS = 10_000;

const ADOPTION_RETRY_INTERVAL_MS = 5000;

/** The visitor's key and account. */
export class Player {
  readonly #wallet = signal<StoredWallet | undefined>(undefined);
  /** Index of the visitor's account, once the faucet has created it or a wallet is imported. */
  readonly account = computed(() => this.#wallet.value?.account ?? undefined);
  readonly publicKey = computed(() => this.#wallet.value?.publicKey);
  readonly hasPasskey = computed(() => this.#wallet.value?.isPasskey ?? false);
  /** The other accounts for which this browser has stored a key. */
  readonly otherAccounts = signal<number[]>([]);
  /** Every key in this browser. One that an account has replaced can still be a draw's admission key. */
  readonly storedKeys = signal<Hex[]>([]);
  #recoveryPayer: StoredWallet | undefined;

  private constructor(
    private readonly monitor: ChainMonitor,
    private readonly faucetUrl: string,
    private readonly store: WalletStore,
    readonly outbox: Outbox,
    private readonly otherChains: OtherChain[],
  ) {}

  /**
   * Restores the visitor's wallet for this chain, and follows its creation in another tab. It
   * fails if the storage is blocked, or holds an unreadable wallet, which is never overwritten.
   */
  static async restore(monitor: ChainMonitor, faucetUrl: string): Promise<Player> {
    const store = await WalletStore.open(monitor.client.chainId);
    const player = new Player(
      monitor,
      faucetUrl,
      store,
      await Outbox.open(monitor),
      await loadOtherChains(monitor.client.chainId),
    );
    await player.#loadWallet();
    store.addChangeListener(() => void player.#loadWallet());
    void player.#linkStoredKeys();
    void player.#adoptRelaunchedWallets();
    return player;
  }

  /** Requests coins from the faucet. The first request also creates the key and its account. */
  async requestCoins(): Promise<void> {
    if (!this.#wallet.peek() && !(await this.#adoptProvenWallets())) {
      throw new Error(
        'This browser holds a wallet of an earlier chain, and no node has proven yet whether its account still exists. Try again later.',
      );
    }
    const newWallet = StoredWallet.fromWallet(Wallet.generate());
    // The key is stored before it can own anything.
    const isNew = await this.store.storeFirstWallet(newWallet);
    const wallet = (await this.store.loadActiveWallet()) ?? newWallet;
    if (wallet.account !== null) {
      await this.#loadWallet();
      await this.checkKey();
      await this.#requestGrant(this.getWallet());
    } else {
      // An interrupted request may have created an account, which a restarted faucet has forgotten.
      const accountCount = isNew ? 0 : await this.#linkAccounts(wallet);
      if (!accountCount) {
        const isComplete = accountCount !== undefined;
        await this.store.linkWallet(wallet, await this.#requestGrant(wallet), { isComplete });
      }
    }
    await this.#loadWallet();
    await this.monitor.refreshState();
  }

  /** Has the faucet create an account for the new key of `wallet`, and activates it. */
  async createAccount(wallet: StoredWallet): Promise<void> {
    await this.#activateWallet(await this.#createInactiveAccount(wallet));
  }

  async #createInactiveAccount(wallet: StoredWallet): Promise<StoredWallet> {
    await this.store.storeWallet(wallet, { isActive: false });
    return this.store.linkWallet(wallet, await this.#requestGrant(wallet), { isComplete: true });
  }

  /**
   * Returns the wallet that pays for a recovery of `recoveredAccount`, and activates none. The faucet
   * creates another account unless the active one has its key and is not that account, whose thief can
   * empty it at any time.
   */
  async ensurePayer(recoveredAccount: number): Promise<StoredWallet> {
    const hasCurrentKey = this.account.peek() !== undefined && (await this.#hasCurrentKey());
    if (!hasCurrentKey || this.account.peek() === recoveredAccount) {
      try {
        return (this.#recoveryPayer ??= await this.#createInactiveAccount(
          StoredWallet.fromWallet(Wallet.generate()),
        ));
      } catch (error) {
        // The active account may still cover the fee.
        if (!hasCurrentKey) throw error;
      }
    }
    return this.getWallet();
  }

  getWallet(): StoredWallet {
    const wallet = this.#wallet.peek();
    if (!wallet) throw new Error('the browser has no wallet');
    return wallet;
  }

  /** Reads the visitor's account. After a key change that this browser prepared, it activates the new key. */
  async refreshAccount(signal?: AbortSignal): Promise<Account> {
    const wallet = this.getWallet();
    const account = wallet.getAccount();
    let { value } = await this.monitor.client.getAccount(account, { signal });
    // A lagging node still proves the key that another tab has replaced.
    if (value.publicKey !== wallet.publicKey) value = await this.#getCurrentAccount(wallet, signal);
    if (value.publicKey !== wallet.publicKey) {
      const newWallet = await this.store.loadWallet(account, value.publicKey);
      if (newWallet && this.account.peek() === account) await this.#activateWallet(newWallet);
    }
    return value;
  }

  /** Fails unless this browser holds the current key of the visitor's account. */
  async checkKey(): Promise<void> {
    if (await this.#hasCurrentKey()) return;
    throw new Error(
      'Your account has another key now. Import its wallet file, or recover the account.',
    );
  }

  /** Returns the wallet that has the account's key, and fails while that key may be replaced. */
  async getExportableWallet(): Promise<Wallet> {
    if (this.outbox.hasPendingKeyChange(this.getWallet().getAccount())) {
      throw new Error(
        'A key change is pending, and the file would stop working. Export the wallet once it is final.',
      );
    }
    // No later read accepts a lower state than this one.
    await this.#getCurrentAccount(this.getWallet());
    await this.checkKey();
    return this.getWallet().openWallet();
  }

  /** Stores the key that a transaction is about to give to `wallet.account`. */
  async storeFutureWallet(wallet: StoredWallet): Promise<void> {
    await this.store.storeWallet(wallet, { isActive: false });
    await this.#loadWallet();
  }

  /** Activates `wallet` if it has the current key of its account. The previous wallet stays stored. */
  async importWallet(wallet: StoredWallet): Promise<void> {
    await this.monitor.client.getWalletAccount(wallet);
    await this.#activateWallet(wallet);
    void this.#linkStoredKeys();
  }

  /** Activates the stored wallet that has the current key of `account`. */
  async switchAccount(account: number): Promise<void> {
    const { publicKey } = (await this.monitor.client.getAccount(account)).value;
    const wallet = await this.store.loadWallet(account, publicKey);
    if (!wallet)
      throw new Error(`this browser does not hold the current key of account ${account}`);
    await this.#activateWallet(wallet);
  }

  /** Adds the signature of the visitor's account to `transaction`, without sending it. */
  async signTransaction(transaction: Transaction, wallet = this.getWallet()): Promise<Transaction> {
    return (await wallet.openWallet())
      .createSigner()
      .signTransaction(this.monitor.client.chainId, transaction);
  }

  /** Adds the signature of the stored key `publicKey`, which does not act for an account. */
  async cosignTransaction(transaction: Transaction, publicKey: Hex): Promise<Transaction> {
    const wallet = (await this.store.loadWallets()).find(
      (wallet) => wallet.publicKey === publicKey,
    );
    if (!wallet) throw new Error(`this browser does not hold the key ${publicKey}`);
    return (await wallet.openWallet()).cosignTransaction(this.monitor.client.chainId, transaction);
  }

  /** Returns the account of `wallet` after every block that was final before the call, whatever its key. */
  async #getCurrentAccount(wallet: StoredWallet, signal?: AbortSignal): Promise<Account> {
    const { client } = this.monitor;
    // The client accepts stale states during a stall, but another tab may have verified a later one.
    const minHeight = loadVerifiedHeight(client.chainId);
    const readAccount = () =>
      client.getWalletAccount(wallet, { signal }).catch((error: unknown) => {
        if (!(error instanceof WalletError)) throw error;
        return client.getAccount(wallet.getAccount(), { signal });
      });
    const deadlineMs = performance.now() + VERIFICATION_TIMEOUT_MS;
    while (performance.now() < deadlineMs) {
      // In a pause, nodes refuse a read of current state before the monitor has detected the stall.
      const isRunning = this.monitor.healthType.peek() === 'running';
      const account = await readAccount().catch((error: unknown) => {
        if (!isRunning || !(error instanceof ClientError) || error.code === 'not_found')
          throw error;
      });
      if (account && account.height >= minHeight) return account.value;
      await waitForDelay(HEIGHT_POLL_INTERVAL_MS);
    }
    throw new Error(`no node has proven the account’s key at height ${minHeight} or above`);
  }

  async #hasCurrentKey(): Promise<boolean> {
    return (await this.refreshAccount()).publicKey === this.publicKey.peek();
  }

  /** Returns the account of `wallet` that the faucet has paid. */
  async #requestGrant(wallet: StoredWallet): Promise<number> {
    const grant = await fetchGrant(this.faucetUrl, wallet);
    await this.#verifyGrant(grant, wallet);
    return grant.account;
  }

  /** Finds the accounts of the keys whose faucet request was interrupted. */
  async #linkStoredKeys(): Promise<void> {
    for (const wallet of await this.store.loadUnlinkedWallets()) await this.#linkAccounts(wallet);
  }

  /**
   * A relaunch keeps accounts and keys under a new chain ID, so this stores each wallet of another
   * chain that has its account's key on this one, and that account's earlier keys. It repeats
   * failed reads, since no node proves an account before the new chain's first block.
   */
  async #adoptRelaunchedWallets(): Promise<void> {
    while (!(await this.#adoptProvenWallets())) await waitForDelay(ADOPTION_RETRY_INTERVAL_MS);
  }

  /**
   * Makes one attempt of {@link #adoptRelaunchedWallets}. It returns false at the first failed read,
   * because a later wallet would become active instead of that one.
   */
  async #adoptProvenWallets(): Promise<boolean> {
    const { client } = this.monitor;
    for (const { wallets } of this.otherChains) {
      // The active wallet is the first, but its account may have changed to another stored key.
      const activeAccountWallets = wallets.filter(({ account }) => account === wallets[0]?.account);
      for (const wallet of new Set([...activeAccountWallets, ...wallets])) {
        const { account, publicKey } = wallet;
        if (account === null || (await this.store.loadWallet(account, publicKey))) continue;
        let record;
        try {
          record = await client.getAccount(account);
        } catch (error) {
          if (classifyFailure(error) !== 'absent') return false;
        }
        if (record?.value.publicKey === publicKey && !(await this.store.storeFirstWallet(wallet)))
          await this.store.storeWallet(wallet, { isActive: false });
      }
      const accounts = wallets
        .filter((wallet) => this.store.hasWallet(wallet))
        .map(({ account }) => account);
      for (const wallet of wallets) {
        if (accounts.includes(wallet.account) && !this.store.hasWallet(wallet))
          await this.store.storeWallet(wallet, { isActive: false });
      }
    }
    return true;
  }

  /** Stores `wallet` for each account with its key. Returns their number, or `undefined` if no node tells. */
  async #linkAccounts(wallet: StoredWallet): Promise<number | undefined> {
    const accounts = await this.monitor.client
      .findAccounts(wallet.publicKey, { signal: AbortSignal.timeout(LOOKUP_TIMEOUT_MS) })
      .catch(() => undefined);
    for (const { id } of accounts ?? []) {
      await this.store.linkWallet(wallet, id, { isComplete: id === accounts?.at(-1)?.id });
    }
    return accounts?.length;
  }

  async #verifyGrant({ account, height }: Grant, wallet: StoredWallet): Promise<void> {
    const [{ client }, signal] = [this.monitor, AbortSignal.timeout(VERIFICATION_TIMEOUT_MS)];
    try {
      while ((await client.getState({ signal })).height < height)
        await waitForDelay(HEIGHT_POLL_INTERVAL_MS);
      if ((await client.getAccount(account, { signal })).value.publicKey === wallet.publicKey)
        return;
    } catch (cause) {
      if (classifyFailure(cause) !== 'unavailable') throw cause;
      throw new Error('the faucet reports a payment, which no node has proven yet. Try again', {
        cause,
      });
    }
    throw new Error(`the faucet named account ${account}, which has another key`);
  }

  async #loadWallet(): Promise<void> {
    const wallet = await this.store.loadActiveWallet();
    // No genesis names its predecessor. A shared wallet distinguishes it from an unrelated chain.
    this.outbox.previousStores.value = this.otherChains
      .filter(({ wallets }) => wallets.some((wallet) => this.store.hasWallet(wallet)))
      .flatMap(({ submissionStore }) => submissionStore ?? []);
    this.storedKeys.value = this.store.listPublicKeys();
    this.#wallet.value = wallet;
    this.otherAccounts.value = this.store
      .listAccounts()
      .filter((account) => account !== wallet?.account);
  }

  async #activateWallet(wallet: StoredWallet): Promise<void> {
    await this.store.storeWallet(wallet, { isActive: true });
    await this.#loadWallet();
  }
}
