import { type Operation, type Signer, type Transaction, Wallet } from '@dervanta/sdk';
import { computed, signal } from '@preact/signals';

import { classifyFailure } from '../chain/failure.js';
import type { ChainMonitor } from '../chain/monitor.js';
import { waitForDelay } from '../timing.js';
import { fetchGrant, type Grant } from './faucet.js';
import { Outbox } from './outbox.js';

const VERIFICATION_TIMEOUT_MS = 60_000;
/** The wait for a node to reach the height of the faucet's payment. */
const HEIGHT_POLL_INTERVAL_MS = 250;

/** The visitor's key and account. The key is an unencrypted wallet file in `localStorage`. */
export class Player {
  readonly outbox: Outbox;
  readonly #signer = signal<Signer | undefined>(undefined);
  /** Index of the visitor's account, once the faucet has created it. */
  readonly account = computed(() => this.#signer.value?.account);
  readonly #storageKey: string;

  private constructor(
    private readonly monitor: ChainMonitor,
    private readonly faucetUrl: string,
  ) {
    this.#storageKey = `dervanta/wallet/${monitor.client.chainId}`;
    this.outbox = new Outbox(monitor);
  }

  /**
   * Restores the visitor's wallet for this chain, and follows its creation in another tab. It
   * fails if the storage is blocked, or holds an unreadable wallet, which is never overwritten.
   */
  static async restore(monitor: ChainMonitor, faucetUrl: string): Promise<Player> {
    const player = new Player(monitor, faucetUrl);
    await player.#loadWallet();
    addEventListener('storage', ({ key }) => {
      if (key === null || key === player.#storageKey) void player.#loadWallet();
    });
    return player;
  }

  /** Requests coins from the faucet. The first request also creates the key and its account. */
  async requestCoins(): Promise<void> {
    const wallet = (await this.#loadWallet()) ?? Wallet.generate();
    // The key is stored before it can own anything.
    await this.#storeWallet(wallet);
    const grant = await fetchGrant(this.faucetUrl, wallet);
    await this.#verifyGrant(grant, wallet);
    // Another request may have linked an account meanwhile, which may own something by now.
    wallet.account = (await this.#loadWallet())?.account ?? grant.account;
    await this.#storeWallet(wallet);
    await this.#loadWallet();
    await this.monitor.refreshState();
  }

  /** Signs `operation` without sending it. */
  signOperation(operation: Operation, maxFee: bigint): Promise<Transaction> {
    const signer = this.#signer.peek();
    if (!signer) throw new Error('the wallet has no account');
    return this.monitor.client.signOperation(signer, operation, { maxFee });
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

  async #loadWallet(): Promise<Wallet | undefined> {
    const file = localStorage.getItem(this.#storageKey);
    const wallet = file === null ? undefined : await Wallet.importFile(file);
    this.#signer.value = wallet?.account == null ? undefined : wallet.createSigner();
    return wallet;
  }

  async #storeWallet(wallet: Wallet): Promise<void> {
    localStorage.setItem(this.#storageKey, await wallet.exportFile());
  }
}
