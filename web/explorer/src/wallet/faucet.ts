import type { PublicWallet } from '@dervanta/sdk';

const FAUCET_TIMEOUT_MS = 90_000;

/** A payment that the faucet reports as final. */
export interface Grant {
  account: number;
  height: number;
}

/** Asks the faucet to pay `wallet`. A repeat joins a payment that is still pending. */
export async function fetchGrant(faucetUrl: string, wallet: PublicWallet): Promise<Grant> {
  const response = await fetch(faucetUrl, {
    method: 'POST',
    body: JSON.stringify({ public_key: wallet.publicKey, account: wallet.account ?? undefined }),
    credentials: 'omit',
    signal: AbortSignal.timeout(FAUCET_TIMEOUT_MS),
  }).catch(() => undefined);
  const body: unknown = await response?.json().catch(() => undefined);
  const { account, height, message } = (body ?? {}) as Record<string, unknown>;
  if (response?.ok && typeof account === 'number' && typeof height === 'number')
    return { account, height };
  // Only a 4xx status excludes a payment. After any other failure, one may be pending.
  if (response && response.status >= 400 && response.status < 500) {
    const reason = typeof message === 'string' ? message : `HTTP status ${response.status}`;
    throw new Error(`the faucet refused the request: ${reason}`);
  }
  throw new Error(
    'the faucet has not confirmed a payment, but the coins may still arrive. Asking again is safe',
  );
}
