/** What every stage uses. */

import { createHmac, randomBytes } from 'node:crypto';
import { readFile } from 'node:fs/promises';
import { join } from 'node:path';
import { Client, type Signer, Wallet } from '@dervanta/sdk';
import { Outbox } from './outbox.js';
import { Store } from './store.js';

export interface Game {
  client: Client;
  outbox: Outbox;
  store: Store;
  /** The studio's funded account. It pays every fee, or funds the account that does. */
  studio: Signer;
  /** Returns the wallet with `name`, which has the same key after a restart. */
  deriveWallet: (name: string, account?: number) => Wallet;
}

interface DevnetManifest {
  chain_id: string;
  checkpoint_url: string;
  nodes: { api_url: string }[];
}

export async function openGame(devnetDirectory: string, storePath: string): Promise<Game> {
  const readText = (path: string) => readFile(join(devnetDirectory, path), 'utf8');
  const devnet = JSON.parse(await readText('devnet.json')) as DevnetManifest;
  const store = new Store(storePath);
  const client = await Client.connect({
    chainId: devnet.chain_id,
    endpoints: devnet.nodes.map((node) => node.api_url),
    checkpointUrl: devnet.checkpoint_url,
    // A node that lags must not hide what the last run has done.
    minHeight: Number(store.getValue('height') ?? 0),
  });
  // A key must be on disk before it can own anything.
  const secret = store.getValue('secret') ?? randomBytes(32).toString('hex');
  store.putEntries([['secret', secret]]);
  return {
    client,
    outbox: new Outbox(client, store),
    store,
    studio: (await Wallet.importFile(await readText('wallets/account-0.json'))).createSigner(),
    deriveWallet: (name, account) =>
      Wallet.importSeed(createHmac('sha256', secret).update(name).digest('hex'), account),
  };
}
