import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { inspect } from 'node:util';
import { expect, test } from 'vitest';
import { Wallet } from '../src/index.js';
import { FIXTURE_DIRECTORY } from './support/devnet.js';

const SEED = 'ab'.repeat(32);
const wallet = Wallet.importSeed(SEED, 7);

test('restores the key and the account from its file', async () => {
  const restored = await Wallet.importFile(await wallet.exportFile());
  expect([restored.exportSeed(), restored.account]).toEqual([SEED, 7]);
});

test('opens an encrypted file only with its password', async () => {
  const text = await wallet.exportFile('correct');
  expect(text).not.toContain(SEED);
  await expect(Wallet.importFile(text)).rejects.toMatchObject({ code: 'password_required' });
  await expect(Wallet.importFile(text, 'incorrect')).rejects.toMatchObject({
    code: 'incorrect_password',
  });
});

test('opens a file with any Unicode form of its password, and with byte order marks', async () => {
  const text = await wallet.exportFile('\ufeffcontrasen\u0303a\uff11');
  expect((await Wallet.importFile(`\ufeff${text}`, 'contrase\u00f1a1')).exportSeed()).toBe(SEED);
});

test('opens a released file whose password is not normalized', async () => {
  const readFixture = (name: string) => readFileSync(join(FIXTURE_DIRECTORY, name), 'utf8');
  const text = readFixture('unnormalized-wallet.json');
  const password = readFixture('unnormalized-password.txt').trimEnd();
  expect(text).toContain((await Wallet.importFile(text, password)).publicKey);
});

test.each(['', '\ufeff'])('does not encrypt with an empty password', async (password) => {
  await expect(wallet.exportFile(password)).rejects.toMatchObject({ code: 'empty_password' });
});

test.each([
  ['key_mismatch', (text: string) => text.replace(SEED, 'cd'.repeat(32))],
  ['malformed', (text: string) => text.replace('"version": 1', '"version": 2')],
  ['malformed', (text: string) => text.replace(SEED, `${SEED}00`)],
  ['malformed', (text: string) => text.slice(0, -5)],
  ['malformed', (text: string) => text + ' '.repeat(4096)],
])('rejects a changed file as %s, without quoting the seed', async (code, modify) => {
  const error = await Wallet.importFile(modify(await wallet.exportFile())).catch(
    (error: unknown) => error,
  );
  expect(error).toMatchObject({ code });
  expect(inspect(error)).not.toContain('abab');
});

test('hides the seed from logs and JSON', () => {
  expect(inspect([wallet, wallet.createSigner()], { showHidden: true })).not.toMatch(
    /abab|171, 171/,
  );
  expect(JSON.parse(JSON.stringify(wallet))).toEqual({ publicKey: wallet.publicKey, account: 7 });
});

test('gives equal operations of separate signers consecutive salts, which cannot collide', () => {
  const salts = Array.from(
    { length: 20 },
    () => wallet.createSigner().signOperation(SEED, 1, { type: 'cancel_draw', draw: 0 }).body.salt,
  );
  expect(salts.map((salt) => salt - (salts[0] ?? 0))).toEqual([...salts.keys()]);
});

test('has no signer without an account', () => {
  expect(() => Wallet.generate().createSigner()).toThrow('no account index');
});
