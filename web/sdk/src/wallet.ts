/** An account's key, and the wallet file format that the CLI shares. */

import { chacha20poly1305 } from '@noble/ciphers/chacha.js';
import { argon2idAsync } from '@noble/hashes/argon2.js';
import { bytesToHex, hexToBytes, randomBytes } from '@noble/hashes/utils.js';
import { SigningKey } from './crypto/ed25519.js';
import { FormatError, WalletError } from './errors.js';
import {
  checkArgument,
  defineByteArray,
  defineInteger,
  defineOptional,
  defineRecord,
  defineVariant,
  defineWrapper,
  ED25519_PUBLIC_KEY,
  type Hex,
  parseJson,
  U32,
} from './schema/codec.js';
import type { Transaction } from './schema/transaction.js';
import { addSignature, Signer } from './transaction/signer.js';

const WALLET_VERSION = 1;
const MAX_WALLET_LENGTH = 4096;
const SEED_BYTES = 32;
const SALT_BYTES = 16;
const TAG_BYTES = 16;
/** The version fixes these costs, so a file cannot demand unbounded work. */
const ARGON2_OPTIONS = { m: 64 * 1024, t: 3, p: 1, dkLen: 32 };
/** Each encryption has a random salt and so its own key, which makes a zero nonce safe. */
const NONCE = new Uint8Array(12);

type Secret = { type: 'seed'; seed: Hex } | { type: 'encrypted'; salt: Hex; ciphertext: Hex };

const SEED = defineByteArray(SEED_BYTES);
const WALLET_FILE = defineRecord({
  version: defineInteger(WALLET_VERSION, WALLET_VERSION),
  publicKey: ED25519_PUBLIC_KEY,
  account: defineOptional(U32),
  secret: defineVariant<Secret>({
    seed: defineWrapper('seed', SEED),
    encrypted: defineRecord({
      salt: defineByteArray(SALT_BYTES),
      ciphertext: defineByteArray(SEED_BYTES + TAG_BYTES),
    }),
  }),
});

/** A signing key, with the index of its account once that exists. */
export class Wallet {
  readonly publicKey: Hex;
  /** Index of the account. Set it once the account is created. */
  account: number | null;
  readonly #key: SigningKey;

  private constructor(seed: Uint8Array, account: number | null) {
    this.#key = new SigningKey(seed);
    this.publicKey = this.#key.publicKey;
    this.account = account;
  }

  /** Returns a wallet with a random key and no account. */
  static generate(): Wallet {
    return new Wallet(randomBytes(SEED_BYTES), null);
  }

  /** Returns the wallet of the 32-byte Ed25519 `seed`. */
  static importSeed(seed: Hex, account: number | null = null): Wallet {
    return new Wallet(hexToBytes(checkArgument('seed', SEED, seed)), account);
  }

  /** Opens the content of a wallet file. `password` is ignored if the file is not encrypted. */
  static async importFile(text: string, password?: string): Promise<Wallet> {
    const { publicKey, account, secret } = parseWalletFile(text);
    const seed =
      secret.type === 'seed' ? hexToBytes(secret.seed) : await decryptSeed(secret, password);
    const wallet = new Wallet(seed, account);
    if (wallet.publicKey !== publicKey) {
      const message = `the wallet's seed does not match its public_key ${publicKey}`;
      throw new WalletError('key_mismatch', message);
    }
    return wallet;
  }

  /** Returns the secret seed. */
  exportSeed(): Hex {
    return this.#key.exportSeed();
  }

  /** Returns the content of a wallet file. Without `password`, it holds the seed in the clear. */
  async exportFile(password?: string): Promise<string> {
    const secret =
      password === undefined
        ? { seed: this.exportSeed() }
        : { encrypted: await encryptSeed(hexToBytes(this.exportSeed()), password) };
    const file = {
      version: WALLET_VERSION,
      public_key: this.publicKey,
      account: this.account,
      secret,
    };
    return `${JSON.stringify(file, null, 2)}\n`;
  }

  /**
   * Returns a copy of `transaction` that this key has signed by itself, as an admission key, a
   * recovery key or a new key. The signature does not act for the wallet's account.
   */
  cosignTransaction(chainId: Hex, transaction: Transaction): Promise<Transaction> {
    return addSignature(
      chainId,
      transaction,
      { type: 'key', publicKey: this.publicKey },
      this.#key,
    );
  }

  /** Returns a signer for the wallet's account. */
  createSigner(): Signer {
    return new Signer(requireAccount(this), this.#key);
  }

  /** Returns a signer for `account`, which has given this key the grant with the ID `grant`. */
  createScopedSigner(account: number, grant: number): Signer {
    return new Signer(account, this.#key, checkArgument('grant', U32, grant));
  }
}

/** The part of a wallet that is not secret. */
export type PublicWallet = Pick<Wallet, 'account' | 'publicKey'>;

/** Returns the account of `wallet`, and fails if it has none. */
export function requireAccount({ account }: PublicWallet): number {
  if (account === null) throw new WalletError('no_account', 'the wallet has no account index');
  return account;
}

function parseWalletFile(text: string) {
  try {
    if (text.length > MAX_WALLET_LENGTH) {
      throw new FormatError(`expected at most ${MAX_WALLET_LENGTH} characters`);
    }
    return parseJson(WALLET_FILE, text);
  } catch (error) {
    if (!(error instanceof FormatError)) throw error;
    throw new WalletError('malformed', `the file is not a wallet: ${error.message}`);
  }
}

/** Returns `password` in NFKC and without a byte order mark, which depend on the keyboard and editor. */
function normalizePassword(password: string): string {
  return password.replace(/^\ufeff/, '').normalize('NFKC');
}

async function deriveCipher(password: string, salt: Uint8Array) {
  return chacha20poly1305(await argon2idAsync(password, salt, ARGON2_OPTIONS), NONCE);
}

async function encryptSeed(seed: Uint8Array, password: string) {
  const normalizedPassword = normalizePassword(password);
  if (normalizedPassword === '') {
    const message =
      'the password is empty, so it would not protect the key; omit it for no encryption';
    throw new WalletError('empty_password', message);
  }
  const salt = randomBytes(SALT_BYTES);
  const cipher = await deriveCipher(normalizedPassword, salt);
  return { salt: bytesToHex(salt), ciphertext: bytesToHex(cipher.encrypt(seed)) };
}

async function decryptSeed(secret: { salt: Hex; ciphertext: Hex }, password: string | undefined) {
  if (password === undefined) {
    throw new WalletError('password_required', 'the wallet is encrypted and needs a password');
  }
  // The first release derived the key from the password as it was given.
  for (const candidate of new Set([normalizePassword(password), password])) {
    const cipher = await deriveCipher(candidate, hexToBytes(secret.salt));
    try {
      return cipher.decrypt(hexToBytes(secret.ciphertext));
    } catch {
      // The authentication tag does not match.
    }
  }
  const message = 'the password is incorrect, or the ciphertext is corrupt';
  throw new WalletError('incorrect_password', message);
}
