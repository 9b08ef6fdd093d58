/** The players' accounts and keys. */

import assert from 'node:assert/strict';
import type { Wallet } from '@dervanta/sdk';
import type { Game } from './game.js';

export interface Player {
  name: string;
  account: number;
  wallet: Wallet;
}

/** Creates `playerCount` accounts that hold no coins, and that the studio's support can recover. */
export async function onboardPlayers(
  { client, outbox, studio, deriveWallet }: Game,
  playerCount: number,
): Promise<Player[]> {
  const names = Array.from({ length: playerCount }, (_, index) => `player-${index}`);
  const recoveryKey = deriveWallet('recovery').publicKey;
  // A wallet without an account acts as the account that an earlier step creates for its key.
  const signOnboarding = (wallet: Wallet) =>
    client.signGroup([
      {
        signer: studio,
        operation: { type: 'create_account', publicKey: wallet.publicKey, amount: 0n },
      },
      { signer: wallet, operation: { type: 'set_recovery_key', recoveryKey } },
    ]);
  await outbox.executeJobs(
    names.map((name) => ({
      key: `onboarding/${name}`,
      signTransaction: () => signOnboarding(deriveWallet(name)),
    })),
  );
  return names.map((name) => {
    const { created } = outbox.getReceipt(`onboarding/${name}`);
    assert(created.type === 'account');
    return { name, account: created.id, wallet: deriveWallet(name, created.id) };
  });
}

/** Gives the account of `player` a new key, without the old one. Its coins and items stay. */
export async function recoverAccount(
  { client, outbox, studio, deriveWallet }: Game,
  player: Player,
): Promise<void> {
  const { name, account, wallet: lostWallet } = player;
  const newWallet = deriveWallet(`${name}/second-device`, account);
  const { publicKey } = newWallet;
  const { recoveryVersion: version } = (await client.getKeyHistory(account)).value;
  await outbox.executeJob(`recovery/${name}`, () =>
    client.signOperation(
      studio,
      { type: 'recover_account', account, publicKey },
      {
        cosigners: [deriveWallet('recovery'), newWallet],
        recoveryVersions: [{ account, version }],
      },
    ),
  );
  await client.getWalletAccount(newWallet);
  await assert.rejects(client.getWalletAccount(lostWallet), { code: 'key_replaced' });
  player.wallet = newWallet;
}
