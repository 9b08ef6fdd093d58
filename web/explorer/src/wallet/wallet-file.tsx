/** Forms and fields for wallet files, which the CLI also reads and writes. */

import { Wallet, WalletError } from '@dervanta/sdk';

import { Field, Form } from '../components/form.js';
import { readFile, readUntrimmedText } from '../components/form-values.js';
import { downloadJson } from '../download.js';

const REASON_BY_CODE: Partial<Record<WalletError['code'], string>> = {
  password_required: 'needs a password',
  incorrect_password: 'password is incorrect',
};

/** The fields for the file `label` and its password. */
export function WalletFileFields({ label }: { label: string }) {
  return (
    <>
      <Field label={label} type="file" />
      <Field label={`${label} password`} type="password" />
    </>
  );
}

/** Opens the wallet in the {@link WalletFileFields} with `label`. */
export async function readWallet(values: FormData, label: string): Promise<Wallet> {
  const password = readUntrimmedText(values, `${label} password`);
  try {
    return await Wallet.importFile(await readFile(values, label).text(), password || undefined);
  } catch (cause) {
    if (!(cause instanceof WalletError)) throw cause;
    const reason = REASON_BY_CODE[cause.code] ?? 'is not a wallet file, or is damaged';
    throw new Error(`${label} ${reason}.`, { cause });
  }
}

interface DownloadFormProps {
  submitLabel: string;
  fileName: string;
  getWallet: () => Promise<Wallet> | Wallet;
}

/** Saves a wallet as an encrypted file. */
export function WalletDownloadForm({ submitLabel, fileName, getWallet }: DownloadFormProps) {
  async function downloadWallet(values: FormData) {
    const password = readUntrimmedText(values, 'New password');
    if (password === '') throw new Error('New password must not be empty.');
    if (password !== readUntrimmedText(values, 'Repeat the password'))
      throw new Error('The two passwords differ.');
    downloadJson(fileName, await (await getWallet()).exportFile(password));
  }
  return (
    <Form submitLabel={submitLabel} isPrimary={false} onSubmit={downloadWallet}>
      <div class="field-row">
        <Field label="New password" type="password" />
        <Field label="Repeat the password" type="password" />
      </div>
    </Form>
  );
}
