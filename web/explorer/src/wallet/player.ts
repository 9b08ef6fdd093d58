import { type Operation, type SendOutcome, type Signer, Wallet } from '@dervanta/sdk';
import { computed, signal } from '@preact/signals';

import type { ChainMonitor } from '../chain/monitor.js';
import { waitForDelay } from '../timing.js';
import { Outbox } from './outbox.js';

const FAUCET_TIMEOUT_MS = 90_000;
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
    this.outbox = new Outbox(monitor.client, () => monitor.refreshState());
  }

  /**
   * Restores the visitor's wallet for this chain, and follows its creation in another tab. It
   * fails if the storage is blocked, or holds an unreadable wallet, which is never overwritten.
   */
  static async restore(monitor: ChainMonitor, faucetUrl: string): Promise<Player> {
    const player = new Player(monitor, faucetUrl);
    await player.#loadWallet();
    addEventListener('storage', () => void player.#loadWallet());
    return player;
  }

  /** Requests coins from the faucet. The first request also creates the key and its account. */
  async requestCoins(): Promise<void> {
    const wallet = (await this.#loadWallet()) ?? Wallet.generate();
    // The key is stored before it can own anything.
    await this.#storeWallet(wallet);
    const signal = AbortSignal.timeout(FAUCET_TIMEOUT_MS);
    const { account, height } = await fetchGrant(this.faucetUrl, wallet, signal);
    const { client } = this.monitor;
    while ((await client.getState({ signal })).height < height)
      await waitForDelay(HEIGHT_POLL_INTERVAL_MS);
    if ((await client.getAccount(account, { signal })).value.publicKey !== wallet.publicKey) {
      throw new Error(`the faucet named account ${account}, which has another key`);
    }
    wallet.account ??= account;
    await this.#storeWallet(wallet);
    await this.#loadWallet();
    await this.monitor.refreshState();
  }

  /** Signs `operation` once, and sends it until it has an outcome. */
  async executeOperation(operation: Operation): Promise<SendOutcome> {
    const signer = this.#signer.peek();
    if (!signer) throw new Error('the wallet has no account');
    return this.outbox.sendTransaction(await this.monitor.client.signOperation(signer, operation));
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

async function fetchGrant(faucetUrl: string, wallet: Wallet, signal: AbortSignal) {
  const response = await fetch(faucetUrl, {
    method: 'POST',
    body: JSON.stringify({ public_key: wallet.publicKey, account: wallet.account ?? undefined }),
    credentials: 'omit',
    signal,
  }).catch((cause: unknown) => {
    throw new Error('the faucet does not answer', { cause });
  });
  const body: unknown = await response.json().catch(() => undefined);
  const { account, height, message } = (body ?? {}) as Record<string, unknown>;
  if (response.ok && typeof account === 'number' && typeof height === 'number')
    return { account, height };
  const reason = typeof message === 'string' ? message : `HTTP status ${response.status}`;
  throw new Error(`the faucet paid nothing: ${reason}`);
}
