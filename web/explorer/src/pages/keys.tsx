import { type Client, Wallet } from '@dervanta/sdk';
import { useLocation } from 'preact-iso/router';

import { useQuery } from '../chain/use-query.js';
import { Field, Form } from '../components/form.js';
import { hasValue, readAddress } from '../components/form-values.js';
import { Page, Section } from '../components/layout.js';
import { QueryView } from '../components/query-view.js';
import { Notice } from '../components/status.js';
import { useExplorer } from '../context.js';
import { abbreviateHex, formatNumber } from '../text/format.js';
import {
  ReadOnlyState,
  RequestForm,
  type TransactionRequest,
  WalletForm,
} from '../wallet/action-form.js';
import type { Player } from '../wallet/player.js';
import { StoredWallet } from '../wallet/stored-wallet.js';
import { readWallet, WalletDownloadForm, WalletFileFields } from '../wallet/wallet-file.js';

const ADDRESS_HINT = 'Optional. It is needed if several accounts name the key.';

interface AccountProps {
  player: Player;
  account: number;
}

export function KeysPage() {
  const { player } = useExplorer();
  const account = player?.account.value;
  return (
    <Page
      title="Backup and keys"
      subtitle="Whoever has an account’s key controls its coins and items. Never give anybody these files."
    >
      <ReadOnlyState />
      {player && (
        <div class="columns equal">
          <div class="stack wide">
            {account !== undefined && <WalletExport player={player} account={account} />}
            <WalletImport player={player} />
            <OtherAccounts player={player} />
            {account !== undefined && <KeyChange player={player} />}
          </div>
          <div class="stack wide">
            {account !== undefined && <RecoveryKey player={player} account={account} />}
            <AccountRecovery player={player} />
          </div>
        </div>
      )}
    </Page>
  );
}

function generateWallet(account: number): Wallet {
  return Object.assign(Wallet.generate(), { account });
}

/** Returns the account in the field `label`, or else the only candidate. Any account can name any key. */
async function selectAccount(
  { chainId }: Client,
  values: FormData,
  label: string,
  findCandidates: () => Promise<{ id: number }[]>,
): Promise<number> {
  if (hasValue(values, label)) return readAddress(values, label, chainId);
  const [candidate, ...otherCandidates] = await findCandidates();
  if (!candidate) throw new Error('No account with this key was found on this network.');
  if (otherCandidates.length > 0)
    throw new Error(`Several accounts name this key. Fill in “${label}”.`);
  return candidate.id;
}

function WalletExport({ player, account }: AccountProps) {
  return (
    <Section title="Export the wallet">
      <p class="muted">
        The file opens your account in another browser, or with the command line. Nobody can reset
        its password.
      </p>
      <WalletDownloadForm
        submitLabel="Download the wallet file"
        fileName={`dervanta-wallet-${account}.json`}
        getWallet={() => player.getExportableWallet()}
      />
    </Section>
  );
}

function WalletImport({ player }: { player: Player }) {
  const { client } = useExplorer();
  const { route } = useLocation();
  async function importWallet(values: FormData) {
    const wallet = await readWallet(values, 'Wallet file');
    wallet.account = await selectAccount(client, values, 'Address to import', async () =>
      wallet.account === null ? client.findAccounts(wallet.publicKey) : [{ id: wallet.account }],
    );
    await player.importWallet(StoredWallet.fromWallet(wallet));
    route('/wallet');
  }
  return (
    <Section title="Import a wallet">
      <p class="muted">
        This browser then stores the key without a password. It also keeps your current account.
      </p>
      <Form submitLabel="Import the wallet" isPrimary={false} onSubmit={importWallet}>
        <WalletFileFields label="Wallet file" />
        <Field label="Address to import" hint={ADDRESS_HINT} />
      </Form>
    </Section>
  );
}

function OtherAccounts({ player }: { player: Player }) {
  const { route } = useLocation();
  if (player.otherAccounts.value.length === 0) return null;
  return (
    <Section title="Other accounts in this browser">
      {player.otherAccounts.value.map((account) => (
        <Form
          key={account}
          submitLabel={`Switch to account ${formatNumber(account)}`}
          isPrimary={false}
          onSubmit={() => player.switchAccount(account).then(() => route('/wallet'))}
        />
      ))}
    </Section>
  );
}

function KeyChange({ player }: { player: Player }) {
  async function createRequest(_: FormData, signer: number): Promise<TransactionRequest> {
    if (player.outbox.hasPendingKeyChange(signer))
      throw new Error(
        'A key change or a recovery is pending, and could replace the new key. Wait for its outcome.',
      );
    const hasRecoveryKey = Boolean((await player.refreshAccount()).keyChange?.recoveryKey);
    const wallet = generateWallet(signer);
    return {
      createSteps: () => [
        { signer, operation: { type: 'change_key', publicKey: wallet.publicKey } },
      ],
      options: { cosigners: [wallet] },
      renderDetails: () => (
        <Notice tone="warning" title="Your exported wallet files stop working">
          <p>
            So does any passkey. Only this browser has the new key, so export the wallet again
            afterwards.
          </p>
          {hasRecoveryKey && (
            <p>
              A recovery that was signed earlier can still replace the new key. Setting the recovery
              key again revokes it.
            </p>
          )}
        </Notice>
      ),
      onConfirmed: () => player.storeFutureWallet(StoredWallet.fromWallet(wallet)),
      onApplied: () => player.checkKey(),
    };
  }
  return (
    <Section title="Change the key">
      <p class="muted">
        Do this if somebody else may have your wallet file. Your address, coins and items stay.
      </p>
      <RequestForm submitLabel="Change the key" isPrimary={false} createRequest={createRequest} />
    </Section>
  );
}

function RecoveryKey({ player, account }: AccountProps) {
  const query = useQuery((signal) => player.refreshAccount(signal), [account], 'live');
  const currentKey = query.status === 'ready' ? query.value.keyChange?.recoveryKey : undefined;
  async function createRequest(values: FormData, signer: number): Promise<TransactionRequest> {
    // Opening the file proves that it was saved, and that the visitor knows its password.
    const recoveryKey = (await readWallet(values, 'New recovery file')).publicKey;
    if (recoveryKey === player.publicKey.peek())
      throw new Error('New recovery file has the account’s own key; expected a separate key.');
    return {
      createSteps: () => [{ signer, operation: { type: 'set_recovery_key', recoveryKey } }],
      options: { cosigners: currentKey ? [await readWallet(values, 'Current recovery file')] : [] },
      renderDetails: () => (
        <Notice tone="warning" title="This file can take over your account">
          <p>You also need it to name another recovery key. Keep it off this device.</p>
        </Notice>
      ),
    };
  }
  return (
    <Section title="Recovery key">
      <QueryView query={query}>
        {() => (
          <>
            <p class="muted">
              A recovery key restores your account if its key is lost or stolen.{' '}
              {currentKey ? (
                <>
                  Yours is <code>{abbreviateHex(currentKey)}</code>.
                </>
              ) : (
                'You have none.'
              )}
            </p>
            <h3>1. Create a recovery file</h3>
            <WalletDownloadForm
              submitLabel="Download a recovery file"
              fileName={`dervanta-recovery-${account}.json`}
              getWallet={() => Wallet.generate()}
            />
            <h3>2. Register it for your account</h3>
            <RequestForm
              submitLabel="Set the recovery key"
              isPrimary={false}
              createRequest={createRequest}
            >
              <WalletFileFields label="New recovery file" />
              {currentKey && <WalletFileFields label="Current recovery file" />}
            </RequestForm>
          </>
        )}
      </QueryView>
    </Section>
  );
}

function AccountRecovery({ player }: { player: Player }) {
  const { client } = useExplorer();
  const { route } = useLocation();
  async function createRequest(values: FormData): Promise<TransactionRequest> {
    const recoveryWallet = await readWallet(values, 'Recovery file');
    const recoveryKey = (await readWallet(values, 'Replacement file')).publicKey;
    if (recoveryKey === recoveryWallet.publicKey)
      throw new Error('Replacement file has the key of Recovery file; expected a new key.');
    const account = await selectAccount(
      client,
      values,
      'Address to recover',
      async () =>
        (await client.unverified.listAccountsByRecoveryKey(recoveryWallet.publicKey).getPage())
          .entries,
    );
    const { publicKey, keyChange } = (await client.getAccount(account)).value;
    if (keyChange?.recoveryKey !== recoveryWallet.publicKey)
      throw new Error(`Recovery file does not have the recovery key of account ${account}.`);
    if (recoveryKey === publicKey)
      throw new Error('Replacement file has the account’s own key; expected a separate key.');
    const [payer, wallet] = [await player.ensurePayer(account), generateWallet(account)];
    const signer = payer.getAccount();
    return {
      wallet: payer,
      createSteps: () => [
        { signer, operation: { type: 'recover_account', account, publicKey: wallet.publicKey } },
        // An earlier recovery that arrives late would otherwise reinstate its key.
        { signer: wallet.publicKey, operation: { type: 'set_recovery_key', recoveryKey } },
      ],
      options: { cosigners: [recoveryWallet, wallet] },
      renderDetails: () => (
        <Notice tone="warning" title="The replacement file becomes your recovery file">
          <p>Keep both files until the recovery is final, and keep them off this device.</p>
        </Notice>
      ),
      onConfirmed: () => player.storeFutureWallet(StoredWallet.fromWallet(wallet)),
      onApplied: () =>
        player.importWallet(StoredWallet.fromWallet(wallet)).then(() => route('/wallet')),
    };
  }
  return (
    <Section title="Recover an account">
      <p class="muted">
        The lost or stolen account gets a new key in this browser, and a new recovery key. Your
        current account pays the fee. If you have none, or it is the stolen one, the faucet funds
        another.
      </p>
      <h3>1. Create a replacement for the recovery file</h3>
      <WalletDownloadForm
        submitLabel="Download a replacement file"
        fileName="dervanta-recovery-replacement.json"
        getWallet={() => Wallet.generate()}
      />
      <h3>2. Recover the account with both files</h3>
      <WalletForm submitLabel="Recover the account" isPrimary={false} createRequest={createRequest}>
        <WalletFileFields label="Recovery file" />
        <WalletFileFields label="Replacement file" />
        <Field label="Address to recover" hint={ADDRESS_HINT} />
      </WalletForm>
    </Section>
  );
}
