/** The storage of signing records, without a node. */

import { appendFileSync, readdirSync, statSync } from 'node:fs';
import { join } from 'node:path';
import { expect, onTestFinished, test, vi } from 'vitest';
import { computeTransactionId, getListingVersion, Wallet } from '../src/index.js';
import { SigningLog } from '../src/signing-log.js';
import { listOwnListings } from '../src/transaction/own-listings.js';

const CHAIN_ID = '00'.repeat(32);
const STATE_DIRECTORY = join(process.env.XDG_STATE_HOME ?? '', 'dervanta');

test('a row that a crash has cut off hides no later one', () => {
  new SigningLog('example').appendRows('key', [[1, 'first']]);
  appendFileSync(join(STATE_DIRECTORY, 'examples/key'), '\n2 sec');
  new SigningLog('example').appendRows('key', [[3, 'third']]);
  expect(new SigningLog('example').loadRows('key')).toEqual([
    ['1', 'first'],
    ['3', 'third'],
  ]);
});

test('rows stay in memory where the directory cannot be created', () => {
  vi.stubEnv('XDG_STATE_HOME', import.meta.filename);
  onTestFinished(() => void vi.unstubAllEnvs());
  const log = new SigningLog('example');
  log.appendRows('key', [[1]]);
  expect(log.loadRows('key')).toEqual([['1']]);
});

test('the record of an item stays small through 2,000 prices, and keeps the newest three', () => {
  const signer = Wallet.importSeed('01'.repeat(32), 1).createSigner();
  const versions = [0n];
  for (let price = 1n; price <= 2000n; price++) {
    const itemVersions = [{ item: 7, version: versions.at(-1) ?? 0n }];
    const { body } = signer.signOperation(
      CHAIN_ID,
      50,
      { type: 'list_item', item: 7, price },
      { itemVersions },
    );
    versions.push(getListingVersion(computeTransactionId(CHAIN_ID, body)));
  }
  expect(listOwnListings(CHAIN_ID, 7)).toEqual(versions.slice(-3));
  const directory = join(STATE_DIRECTORY, 'typescript-items');
  expect(
    readdirSync(directory).map((name) => statSync(join(directory, name)).size < 10_000),
  ).toEqual([true]);
});
