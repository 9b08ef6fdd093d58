import { type Account, type Transaction, Wallet } from '@dervanta/sdk';
import { computed, signal } from '@preact/signals';

import { classifyFailure } from '../chain/failure.js';
import type { ChainMonitor } from '../chain/monitor.js';
import { waitForDelay } from '../timing.js';
import { fetchGrant, type Grant } from './faucet.js';
import { Outbox } from './outbox.js';
import { WalletStore } from './wallet-store.js';

const VERIFICATION_TIMEOUT_MS = 60_000;
/** The wait for a node to reach the height of the faucet's payment. */
const HEIGHT_POLL_INTERVAL_MS = 250;

/** The visitor's key and account. */
export class Player {
  readonly outbox: Outbox;
  readonly #wallet = signal<Wallet | undefined>(undefined);
  /** Index of the visitor's account, once the faucet has created it or a wallet is imported. */
  readonly account = computed(() => this.#wallet.value?.account ?? undefined);
  readonly publicKey = computed(() => this.#wallet.value?.publicKey);
  /** The other accounts for which this browser has stored a key. */
  readonly otherAccounts = signal<number[]>([]);
  readonly #store: WalletStore;

  private constructor(
    private readonly monitor: ChainMonitor,
    private readonly faucetUrl: string,
  ) {
    this.#store = new WalletStore(monitor.client.chainId);
    this.outbox = new Outbox(monitor);
  }

  /**
   * Restores the visitor's wallet for this chain, and follows its creation in another tab. It
   * fails if the storage is blocked, or holds an unreadable wallet, which is never overwritten.
   */
  static async restore(monitor: ChainMonitor, faucetUrl: string): Promise<Player> {
    const player = new Player(monitor, faucetUrl);
    await player.#loadWallet();
    player.#store.addChangeListener(() => void player.#loadWallet());
    return player;
  }

  /** Requests coins from the faucet. The first request also creates the key and its account. */
  async requestCoins(): Promise<void> {
    const storedWallet = await this.#store.loadActiveWallet();
    const wallet = storedWallet ?? Wallet.generate();
    // The key is stored before it can own anything.
    if (!storedWallet) await this.#store.storeActiveWallet(wallet);
    const grant = await fetchGrant(this.faucetUrl, wallet);
    await this.#verifyGrant(grant, wallet);
    // Another request may have linked an account meanwhile, which may own something by now.
    if ((await this.#store.loadActiveWallet())?.account == null) {
      wallet.account = grant.account;
      await this.#store.storeActiveWallet(wallet);
    }
    await this.#loadWallet();
    await this.monitor.refreshState();
  }

  getWallet(): Wallet {
    const wallet = this.#wallet.peek();
    if (!wallet) throw new Error('the browser has no wallet');
    return wallet;
  }

  /** Reads the visitor's account. After a key change that this browser prepared, it activates the new key. */
  async refreshAccount(signal?: AbortSignal): Promise<Account> {
    const wallet = this.getWallet();
    const { account } = wallet.createSigner();
    const { value } = await this.monitor.client.getAccount(account, { signal });
    if (value.publicKey !== wallet.publicKey) {
      const newWallet = await this.#store.loadInactiveWallet(account, value.publicKey);
      if (newWallet && this.#wallet.peek() === wallet) await this.#activateWallet(newWallet);
    }
    return value;
  }

  /** Fails unless this browser holds the current key of the visitor's account. */
  async checkKey(): Promise<void> {
    if ((await this.refreshAccount()).publicKey === this.publicKey.peek()) return;
    throw new Error(
      'Your account has another key now. Import its wallet file, or recover the account.',
    );
  }

  /** Stores the key that a transaction is about to give to `wallet.account`. */
  async storeFutureWallet(wallet: Wallet): Promise<void> {
    await this.#store.storeInactiveWallet(wallet);
    await this.#loadWallet();
  }

  /** Activates `wallet` if it has the current key of its account. The previous wallet stays stored. */
  async importWallet(wallet: Wallet): Promise<void> {
    await this.monitor.client.getWalletAccount(wallet);
    await this.#activateWallet(wallet);
  }

  /** Activates the stored wallet that has the current key of `account`. */
  async switchAccount(account: number): Promise<void> {
    const { publicKey } = (await this.monitor.client.getAccount(account)).value;
    const wallet = await this.#store.loadInactiveWallet(account, publicKey);
    if (!wallet)
      throw new Error(`this browser does not hold the current key of account ${account}`);
    await this.#activateWallet(wallet);
  }

  /** Adds the signature of the visitor's account to `transaction`, without sending it. */
  signTransaction(transaction: Transaction): Promise<Transaction> {
    return this.getWallet()
      .createSigner()
      .signTransaction(this.monitor.client.chainId, transaction);
  }

  async #verifyGrant({ account, height }: Grant, wallet: Wallet): Promise<void> {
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
    const wallet = await this.#store.loadActiveWallet();
    this.#wallet.value = wallet;
    this.otherAccounts.value = this.#store
      .listAccounts()
      .filter((account) => account !== wallet?.account);
  }

  async #activateWallet(wallet: Wallet): Promise<void> {
    await this.#store.storeActiveWallet(wallet);
    await this.#loadWallet();
  }
}
