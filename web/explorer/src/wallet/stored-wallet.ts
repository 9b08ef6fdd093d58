import { type Hex, openPasskeyWallet, type PublicWallet, Wallet } from '@dervanta/sdk';

/** The seeds that passkeys have derived since the page was loaded, by public key. No disk has them. */
const passkeySeeds = new Map<Hex, Hex>();

/** A wallet in the form that the browser stores. That of a passkey has no secret. */
export class StoredWallet implements PublicWallet {
  private constructor(
    readonly account: number | null,
    readonly publicKey: Hex,
    private readonly seed?: Hex,
  ) {}

  static fromWallet(wallet: Wallet): StoredWallet {
    return new StoredWallet(wallet.account, wallet.publicKey, wallet.exportSeed());
  }

  /** Takes a `wallet` that a passkey has derived. It signs without a prompt until the page is closed. */
  static fromPasskey(wallet: Wallet): StoredWallet {
    passkeySeeds.set(wallet.publicKey, wallet.exportSeed());
    return new StoredWallet(wallet.account, wallet.publicKey);
  }

  /** Parses the result of {@link formatEntry}. */
  static async parseEntry(text: string): Promise<StoredWallet> {
    const { passkey } = JSON.parse(text) as { passkey?: PublicWallet };
    if (passkey) return new StoredWallet(passkey.account, passkey.publicKey);
    return StoredWallet.fromWallet(await Wallet.importFile(text));
  }

  get isPasskey(): boolean {
    return this.seed === undefined;
  }

  /** Returns an unencrypted wallet file, or the account and the public key of a passkey. */
  async formatEntry(): Promise<string> {
    const { account, publicKey, seed } = this;
    if (seed === undefined) return JSON.stringify({ passkey: { account, publicKey } });
    return Wallet.importSeed(seed, account).exportFile();
  }

  getAccount(): number {
    if (this.account === null) throw new Error('the wallet has no account');
    return this.account;
  }

  withAccount(account: number): StoredWallet {
    return new StoredWallet(account, this.publicKey, this.seed);
  }

  /** Returns the wallet with its secret, for which it may ask the visitor's passkey. */
  async openWallet(): Promise<Wallet> {
    const seed = this.seed ?? passkeySeeds.get(this.publicKey);
    if (seed !== undefined) return Wallet.importSeed(seed, this.account);
    const wallet = await openPasskeyWallet();
    if (wallet.publicKey !== this.publicKey)
      throw new Error('This passkey has another key than your account. Select the other passkey.');
    return StoredWallet.fromPasskey(Object.assign(wallet, { account: this.account })).openWallet();
  }
}
