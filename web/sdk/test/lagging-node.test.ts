/** Reads from a node that answers with a true state, which a later block has replaced. */

import { expect, test } from 'vitest';
import { Wallet } from '../src/index.js';
import { startFixture, TRANSFER } from './support/fixture.js';
import { startProxy } from './support/proxy.js';

const { client, nodeUrl, seller, connectClient, applyOperation, createAccount } =
  await startFixture();

/** Returns a function that starts an endpoint, which first answers with the present account `id`. */
async function recordAccount(id: number) {
  const query = `proof=true&min_height=${client.highestHeight}`;
  const oldText = await (await fetch(`${nodeUrl}/v1/accounts/${id}?${query}`)).text();
  return () => {
    let requestCount = 0;
    return startProxy(nodeUrl, /accounts/, ({ forward }) =>
      requestCount++ === 0 ? new Response(oldText) : forward(),
    );
  };
}

test('getWalletAccount sees a key change that is final', async () => {
  const { id, wallet: oldWallet, signer } = await createAccount(1000n);
  const startLaggingNode = await recordAccount(id);
  const newWallet = Object.assign(Wallet.generate(), { account: id });
  const operation = { type: 'change_key', publicKey: newWallet.publicKey } as const;
  await applyOperation(signer, operation, { cosigners: [newWallet] });
  const getAccount = async (wallet: Wallet) =>
    (await connectClient({ endpoints: [await startLaggingNode()] })).getWalletAccount(wallet);
  await expect(getAccount(oldWallet)).rejects.toMatchObject({ code: 'key_replaced' });
  expect((await getAccount(newWallet)).value.publicKey).toBe(newWallet.publicKey);
});

test('a new client reads no state below minHeight', async () => {
  const { id } = await createAccount(0n);
  const startLaggingNode = await recordAccount(id);
  const { height } = await applyOperation(seller, { ...TRANSFER, recipient: id });
  const other = await connectClient({ endpoints: [await startLaggingNode()], minHeight: height });
  expect((await other.getAccount(id)).value.balance).toBe(TRANSFER.amount);
});
