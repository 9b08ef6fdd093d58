/** A devnet for the tests of one file, with a client and signers. */

import { execFile } from 'node:child_process';
import { readFile } from 'node:fs/promises';
import { promisify } from 'node:util';
import { afterAll, assert, vi } from 'vitest';
import {
  Client,
  type ClientOptions,
  type ExecuteOptions,
  listRequiredPreconditions,
  type Operation,
  type Signer,
  Wallet,
} from '../../src/index.js';
import { BINARY_PATH, type Devnet, startDevnet } from './devnet.js';

export const TRANSFER = { type: 'transfer', recipient: 2, amount: 5n } satisfies Operation;

/** Time for a short draw's set-up. It equals the default `readTimeoutMs`, on which every test relies. */
const SHORT_DRAW_DURATION_MS = 30_000;

/** Returns the close time of a draw whose close a test waits for. */
export function selectCloseTimeMs(): bigint {
  return BigInt(Date.now() + SHORT_DRAW_DURATION_MS);
}

/** Returns the operation that opens a draw of `ticketCap` tickets with one prize in coins. */
export function describeDraw(ticketCap: number) {
  return {
    type: 'create_draw',
    name: 'Test draw',
    ticketPrice: 10n,
    ticketCap,
    closeTimeMs: 2n ** 64n - 1n,
    prizes: [{ type: 'coins', amount: 500n }],
  } satisfies Operation;
}

/** Returns the operation that creates a collection with a royalty of 10%. */
export function describeCollection(supplyCap: number) {
  const metadata = { uri: 'https://game.example/dragons.json', hash: '01'.repeat(32) };
  return {
    type: 'create_collection',
    name: 'Dragons',
    supplyCap,
    metadata,
    royaltyPpm: 100_000,
  } satisfies Operation;
}

/** Starts a devnet that stops after the tests of the calling file. */
export async function startFixture(flags?: Parameters<typeof startDevnet>[0]) {
  return createFixture(await startDevnet(flags));
}

/** Connects to `devnet`, which stops after the tests of the calling file. */
export async function createFixture(devnet: Devnet) {
  afterAll(devnet.stop);
  const { chainId, endpoints } = devnet;
  const [nodeUrl = ''] = endpoints;
  const connectClient = (options: Partial<ClientOptions> = {}) =>
    Client.connect({
      chainId,
      endpoints,
      checkpointUrl: devnet.manifest.checkpoint_url,
      checkpointStore: null,
      ...options,
    });
  const loadSigner = async (account: number) =>
    (await Wallet.importFile(await readFile(devnet.getWalletPath(account), 'utf8'))).createSigner();
  const client = await connectClient();
  const [seller, buyer] = [await loadSigner(0), await loadSigner(1)];

  /** Returns the options that state the current versions of `items`, and of the keys of `accounts`. */
  async function readVersions(items: number[], accounts: number[] = []) {
    const readItem = async (item: number) => ({
      item,
      version: (await client.getItem(item)).value.version,
    });
    const readAccount = async (account: number) => ({
      account,
      version: (await client.getKeyHistory(account)).value.recoveryVersion,
    });
    return {
      itemVersions: await Promise.all(items.map(readItem)),
      recoveryVersions: await Promise.all(accounts.map(readAccount)),
    };
  }

  /** Applies `operation` to the current versions of its records. */
  async function applyOperation(signer: Signer, operation: Operation, options?: ExecuteOptions) {
    const step = { signer: { type: 'account', id: signer.account }, operation } as const;
    const keys = listRequiredPreconditions([step], options?.sponsor !== undefined);
    const versions = await readVersions(
      keys.flatMap((key) => (key.type === 'item' ? key.item : [])),
      keys.flatMap((key) => (key.type === 'recovery' ? key.account : [])),
    );
    const result = await client.executeOperation(signer, operation, { ...versions, ...options });
    assert(result.status === 'applied', `${operation.type} has status ${result.status}`);
    return result;
  }

  /** Returns the ID of the record that `operation` creates. */
  async function createRecord(signer: Signer, operation: Operation) {
    const { created } = await applyOperation(signer, operation);
    assert('id' in created);
    return created.id;
  }

  async function createAccount(amount: bigint) {
    const wallet = Wallet.generate();
    const id = await createRecord(seller, {
      type: 'create_account',
      publicKey: wallet.publicKey,
      amount,
    });
    wallet.account = id;
    return { id, wallet, signer: wallet.createSigner() };
  }

  /** Returns the ID of a draw that `purchaseCount` purchases have closed, once it has settled. */
  async function settleDraw(purchaseCount: number) {
    const draw = await createRecord(seller, describeDraw(purchaseCount));
    const purchase = { type: 'buy_tickets', draw, ticketCount: 1 } as const;
    const transactions = await Promise.all(
      Array.from({ length: purchaseCount }, () => client.signOperation(buyer, purchase)),
    );
    assert(
      (await client.sendTransactions(transactions)).every(({ status }) => status === 'applied'),
    );
    await applyOperation(seller, TRANSFER);
    return draw;
  }

  /** Runs the CLI in the devnet's directory, and returns its output. */
  async function runCli(...commandArguments: string[]) {
    const options = {
      cwd: devnet.directory,
      env: { DERVANTA_DEVNET: 'devnet.json', XDG_STATE_HOME: devnet.directory },
    };
    return (await promisify(execFile)(BINARY_PATH, commandArguments, options)).stdout;
  }

  return {
    devnet,
    nodeUrl,
    client,
    seller,
    buyer,
    connectClient,
    readVersions,
    applyOperation,
    createRecord,
    createAccount,
    settleDraw,
    runCli,
  };
}

/** Returns the first `maxCount` elements of `source`, and ends its iteration. */
export async function collectElements<T>(
  source: AsyncIterable<T>,
  maxCount = Infinity,
): Promise<T[]> {
  const elements: T[] = [];
  for await (const element of source) if (elements.push(element) === maxCount) break;
  return elements;
}

/** Returns a copy of the SDK that shares no memory with the imported one, as after a restart. */
export function importRestartedSdk() {
  vi.resetModules();
  return import('../../src/index.js');
}
