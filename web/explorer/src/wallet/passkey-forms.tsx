import { createPasskeyWallet, openPasskeyWallet, WalletError } from '@dervanta/sdk';
import { useState } from 'preact/hooks';

import { Form } from '../components/form.js';
import { Notice } from '../components/status.js';
import { useExplorer } from '../context.js';
import { formatTimestamp } from '../text/format.js';
import { getErrorMessage } from '../text/sanitize.js';
import type { Player } from './player.js';
import { StoredWallet } from './stored-wallet.js';

/** Creates an account for a new passkey, or finds that of an existing one. */
export function PasskeyForms({ player }: { player: Player }) {
  const { client } = useExplorer();
  const [unsupportedReason, setUnsupportedReason] = useState<string>();

  function reportUnsupported(error: unknown) {
    if (!(error instanceof WalletError && error.code === 'passkey_unsupported')) throw error;
    setUnsupportedReason(getErrorMessage(error));
  }

  async function createAccount() {
    await player.createAccount(
      StoredWallet.fromPasskey(
        await createPasskeyWallet(`Dervanta, ${formatTimestamp(Date.now())}`),
      ),
    );
  }

  async function findAccount() {
    const wallet = StoredWallet.fromPasskey(await openPasskeyWallet());
    // Anybody can create further accounts for a key, but only once the first has published it.
    const [account] = await client.findAccounts(wallet.publicKey);
    if (!account) throw new Error('No account on this network has the key of this passkey.');
    await player.importWallet(wallet.withAccount(account.id));
  }

  if (unsupportedReason !== undefined) {
    return (
      <div role="alert">
        <Notice tone="warning" title="Passkeys do not work here">
          <p>{unsupportedReason} Use a key in this browser instead.</p>
        </Notice>
      </div>
    );
  }
  return (
    <>
      <p class="muted">
        With a passkey you have no file to keep, and your other devices find the account.
      </p>
      <Form
        submitLabel="Sign up with a passkey"
        onSubmit={() => createAccount().catch(reportUnsupported)}
      />
      <Form
        submitLabel="Sign in with a passkey"
        isPrimary={false}
        onSubmit={() => findAccount().catch(reportUnsupported)}
      />
    </>
  );
}
