/** Wallets whose key a browser derives from a passkey, with WebAuthn's PRF extension. */

import { randomBytes, utf8ToBytes } from '@noble/hashes/utils.js';
import { hashParts } from './crypto/hash.js';
import { WalletError } from './errors.js';
import { checkOptions } from './schema/unknown-keys.js';
import type { CallOptions } from './timing.js';
import { Wallet } from './wallet.js';

/** Neither value may ever change. They omit the chain ID, so that a key survives a relaunch. */
const [PRF_INPUT, SEED_DOMAIN] = ['dervanta/passkey', 'dervanta/passkey-seed'];
/** The COSE IDs of Ed25519, ES256 and RS256. Nothing verifies the passkey's own signature. */
const ALGORITHMS = [-8, -7, -257];
const RANDOM_VALUE_BYTES = 32;
/** After any other `DOMException`, a second request can succeed. */
const PERMANENT_ERROR_NAMES = ['SecurityError', 'NotSupportedError', 'ConstraintError'];

export interface PasskeyOptions extends CallOptions {
  /** The passkey's domain. Every page on it or on a subdomain can derive the key. Default: the page's host. */
  rpId?: string;
}

/** Creates a passkey that the device lists as `name`, and returns its wallet, which has no account yet. */
export async function createPasskeyWallet(
  name: string,
  options: PasskeyOptions = {},
): Promise<Wallet> {
  checkOptions(options, { rpId: true });
  const credential = await requestCredential(options, (request) =>
    navigator.credentials.create({
      signal: options.signal,
      publicKey: {
        ...request,
        rp: { id: options.rpId, name: options.rpId ?? location.hostname },
        // A repeated ID would overwrite an earlier passkey, and lose its key.
        user: { id: Uint8Array.from(randomBytes(RANDOM_VALUE_BYTES)), name, displayName: name },
        pubKeyCredParams: ALGORITHMS.map((alg) => ({ type: 'public-key', alg })),
        authenticatorSelection: { residentKey: 'required', userVerification: 'required' },
      },
    }),
  );
  const { prf } = credential.getClientExtensionResults();
  // Some authenticators evaluate the function only in an assertion, and some of those omit `enabled`.
  return deriveWallet(
    prf?.enabled !== false && !prf?.results
      ? await requestAssertion(options, [credential.rawId])
      : credential,
  );
}

/** Returns the wallet of the passkey that the user selects. `Client.findAccounts` finds its account. */
export async function openPasskeyWallet(options: PasskeyOptions = {}): Promise<Wallet> {
  checkOptions(options, { rpId: true });
  return deriveWallet(await requestAssertion(options, []));
}

function requestAssertion(options: PasskeyOptions, credentialIds: ArrayBuffer[]) {
  const allowCredentials = credentialIds.map((id) => ({ type: 'public-key', id }) as const);
  return requestCredential(options, (request) =>
    navigator.credentials.get({
      signal: options.signal,
      publicKey: { ...request, rpId: options.rpId, allowCredentials, userVerification: 'required' },
    }),
  );
}

async function requestCredential(
  { signal }: CallOptions,
  sendRequest: (
    request: Pick<PublicKeyCredentialRequestOptions, 'challenge' | 'extensions'>,
  ) => Promise<Credential | null>,
): Promise<PublicKeyCredential> {
  if (typeof PublicKeyCredential === 'undefined')
    throw new WalletError(
      'passkey_unsupported',
      'passkeys need a browser with WebAuthn, and HTTPS',
    );
  try {
    return (await sendRequest({
      challenge: Uint8Array.from(randomBytes(RANDOM_VALUE_BYTES)),
      extensions: { prf: { eval: { first: Uint8Array.from(utf8ToBytes(PRF_INPUT)) } } },
    })) as PublicKeyCredential;
  } catch (cause) {
    signal?.throwIfAborted();
    if (!(cause instanceof DOMException)) throw cause;
    if (cause.name === 'NotAllowedError')
      throw new WalletError(
        'passkey_cancelled',
        'the passkey request was cancelled or has timed out',
        { cause },
      );
    const message =
      cause.name === 'SecurityError'
        ? 'passkeys need a page with a domain name, which must match any rpId'
        : `the passkey request failed with ${cause.name}`;
    const isPermanent = PERMANENT_ERROR_NAMES.includes(cause.name);
    throw new WalletError(isPermanent ? 'passkey_unsupported' : 'passkey_failed', message, {
      cause,
    });
  }
}

function deriveWallet(credential: PublicKeyCredential): Wallet {
  const output = credential.getClientExtensionResults().prf?.results?.first;
  const bytes = new Uint8Array((output ?? []) as ArrayBuffer);
  if (bytes.length === RANDOM_VALUE_BYTES) return Wallet.importSeed(hashParts(SEED_DOMAIN, bytes));
  throw new WalletError(
    'passkey_unsupported',
    'the passkey cannot derive a key, because the device lacks the PRF extension',
  );
}
