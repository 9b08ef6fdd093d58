/** Creates the records that tests look at, through the SDK. */

import { createHash } from 'node:crypto';

import {
  Client,
  type DrawRule,
  type DrawTerms,
  type GroupStep,
  type Operation,
  type SendResult,
  Wallet,
} from '@dervanta/sdk';
import { readRecords, selectVersions } from '../../src/wallet/versions.js';

import type { Devnet } from '../../../sdk/test/support/devnet.js';

const DRAW_DURATION_MS = 3_600_000;

export function connectClient({ chainId, endpoints }: Devnet): Promise<Client> {
  return Client.connect({ chainId, endpoints, checkpointStore: null });
}

/** Returns the signer of a genesis `account`, whose key follows from the devnet's seed. */
export function deriveSigner({ manifest }: Devnet, account: number) {
  const seed = createHash('sha256')
    .update('\x17dervanta/devnet-account')
    .update(manifest.account_seed + account.toString(16).padStart(8, '0'), 'hex')
    .digest('hex');
  return Wallet.importSeed(seed, account).createSigner();
}

/** Returns the current versions of the records that `steps` change. */
export async function readVersions(client: Client, steps: GroupStep[]) {
  return selectVersions(await readRecords(client, steps), steps, []);
}

/** Executes `operations` for a genesis `account`, and fails unless all are applied. */
export async function applyOperations(devnet: Devnet, account: number, operations: Operation[]) {
  const client = await connectClient(devnet);
  const signer = deriveSigner(devnet, account);
  const transactions = [];
  for (const operation of operations)
    transactions.push(
      await client.signOperation(
        signer,
        operation,
        await readVersions(client, [{ signer, operation }]),
      ),
    );
  return (await client.sendTransactions(transactions)).map(requireApplied);
}

/** Executes one operation, and returns its result with the index of the record that it created. */
export async function createRecord(devnet: Devnet, account: number, operation: Operation) {
  const [result] = await applyOperations(devnet, account, [operation]);
  if (!result || !('id' in result.created)) throw new Error(`${operation.type} created no record`);
  return { ...result, index: result.created.id };
}

/** Returns the wallet of a new account with 1,000 coins. */
export async function createWallet(devnet: Devnet): Promise<Wallet> {
  const wallet = Wallet.generate();
  const operation = { type: 'create_account', publicKey: wallet.publicKey, amount: 1000n } as const;
  return Object.assign(wallet, { account: (await createRecord(devnet, 0, operation)).index });
}

/** Returns the operation that creates a draw of one hour, with defaults for the omitted `terms`. */
export function defineDraw(terms: Partial<DrawTerms> & { rules?: DrawRule[] }): Operation {
  return {
    type: 'create_draw',
    name: 'Weekend draw',
    ticketPrice: 10n,
    ticketCap: 100,
    closeTimeMs: BigInt(Date.now() + DRAW_DURATION_MS),
    prizes: [{ type: 'coins', amount: 500n }],
    ...terms,
  };
}

function requireApplied(result: SendResult) {
  if (result.status !== 'applied')
    throw new Error(`transaction ${result.id} has status ${result.status}`);
  return result;
}
