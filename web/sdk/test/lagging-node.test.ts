/** Reads from a node that answers with a true state, which a later block has replaced. */

import { expect, test } from 'vitest';
import { type Client, Wallet } from '../src/index.js';
import { describeDraw, startFixture, TRANSFER } from './support/fixture.js';
import { answerWithError, startProxy } from './support/proxy.js';

const { client, nodeUrl, seller, connectClient, applyOperation, createAccount, createRecord } =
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

test('reads of a draw outlast a state in which it is absent or open', async () => {
  const fetchText = async (path: string) =>
    (await fetch(`${nodeUrl}/v1/${path}?proof=true&min_height=${client.highestHeight}`)).text();
  const oldStateText = await fetchText('state');
  const draw = await createRecord(seller, describeDraw(1));
  const openDrawText = await fetchText(`draws/${draw}`);
  await applyOperation(seller, { type: 'buy_tickets', draw, ticketCount: 1 });
  await client.waitForDraw(draw);

  const denyDraw = answerWithError(404, 'not_found');
  const connectLaggingNode = async (isAbsent: boolean) => {
    let oldAnswerCount = 0;
    const proxy = await startProxy(nodeUrl, /draws|state\?min_height/, (request) => {
      if (oldAnswerCount++ >= (isAbsent ? 2 : 1)) return request.forward();
      if (!isAbsent) return new Response(openDrawText);
      return request.url.includes('draws') ? denyDraw(request) : new Response(oldStateText);
    });
    return connectClient({ endpoints: [proxy] });
  };
  const reads = [
    (other: Client) => other.waitForDraw(draw),
    (other: Client) => other.verifyTickets(draw, seller.account),
    (other: Client) => other.verifyDraw(draw),
    (other: Client) => other.exportPlayerProof(draw, seller.account),
  ];
  for (const read of reads) {
    for (const isAbsent of [true, false])
      await expect(read(await connectLaggingNode(isAbsent))).resolves.toBeDefined();
  }
  await expect(client.waitForDraw(draw + 1)).rejects.toMatchObject({ code: 'not_found' });
});
