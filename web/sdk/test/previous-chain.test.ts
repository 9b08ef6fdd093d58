import { assert, expect, test, vi } from 'vitest';
import { hashLeaf, MerkleFrontier } from '../src/crypto/merkle.js';
import { PreviousChain, verifyDrawProof } from '../src/index.js';
import { encodeValue, HASH } from '../src/schema/codec.js';
import { GENESIS } from '../src/schema/genesis.js';
import { computeChainId } from '../src/verify/genesis.js';
import { startFixture, TRANSFER } from './support/fixture.js';
import { startProxy } from './support/proxy.js';

interface BlockTransactions {
  entries: { id: string; expiry: number }[];
}

const { devnet, nodeUrl, client, seller, applyOperation, settleDraw, runCli } =
  await startFixture();
const ABSENT_ID = '11'.repeat(32);
const fetchJson = async <T>(path: string) =>
  (await (await fetch(`${nodeUrl}/v1/${path}`)).json()) as T;

const drawId = await settleDraw(3);
await applyOperation(seller, TRANSFER);
for (const nodeIndex of [1, 2, 3]) devnet.signalNode(nodeIndex, 'SIGSTOP');
const status = await vi.waitUntil(async () => {
  const status = await fetchJson<{
    height: number;
    synced: boolean;
    executed_tip: { height: number };
  }>('status');
  return !status.synced && status;
}, 60_000);

// The header that a relaunch from this block would have. No block above `status.height` has a transaction.
const lastHeight = status.executed_tip.height;
const transactions: BlockTransactions['entries'] = [];
for (let height = 1; height <= status.height; height++)
  transactions.push(
    ...(await fetchJson<BlockTransactions>(`blocks/${height}/transactions?allow_stale=true`))
      .entries,
  );
const tree = new MerkleFrontier();
for (const id of transactions
  .filter(({ expiry }) => expiry > lastHeight)
  .map(({ id }) => id)
  .sort())
  tree.appendLeaf(hashLeaf(encodeValue(HASH, id)));
const { leafCount, hash } = tree.computeRoot();
const { root } = await fetchJson<{ root: unknown }>(`history/blocks/1?root_height=${lastHeight}`);
const successorJson = {
  ...(await fetchJson<object>('genesis')),
  version: 3,
  previous_chains: [
    { chain_id: client.chainId, history: root, unexpired_ids: { leaf_count: leafCount, hash } },
  ],
};
const successor = GENESIS.parse(successorJson);
const lastTransaction = transactions.at(-1);
assert(lastTransaction);
const { id, expiry } = lastTransaction;

test('proves the receipts, absences and draws of a replaced chain', async () => {
  const previous = await PreviousChain.connect(successor, { endpoints: [nodeUrl] });
  expect((await previous.getReceipt(id, expiry))?.value.type).toBe('applied');
  for (const expiry of [1, lastHeight, lastHeight + 1])
    expect(await previous.getReceipt(ABSENT_ID, expiry)).toBeNull();
  expect((await previous.verifyDraw(drawId)).winners[0]?.account).toBe(1);
  await expect(PreviousChain.connect(client.genesis, { endpoints: [nodeUrl] })).rejects.toThrow(
    'does not list',
  );
});

test('refuses the absence proof of another transaction', async () => {
  const proxy = await startProxy(nodeUrl, /receipts/, ({ url, forward }) =>
    forward(url.replace(id, ABSENT_ID)),
  );
  const previous = await PreviousChain.connect(successor, {
    endpoints: [proxy],
    readTimeoutMs: 2000,
  });
  await expect(previous.getReceipt(id, expiry)).rejects.toThrow('does not exclude');
});

test('verifies a proof file offline with the ID of the new chain', async () => {
  const flags = ['--allow-stale', '--endpoint', nodeUrl];
  const file = JSON.parse(await runCli('draw', 'export', String(drawId), ...flags)) as {
    beacon: { height: number };
  };
  const fetchProof = async (path: string) =>
    (await fetchJson<{ proof: unknown }>(`history/${path}?root_height=${lastHeight}`)).proof;
  const anchor = {
    history_root: root,
    draw: await fetchProof(`draws/${drawId}`),
    beacon: { history: await fetchProof(`blocks/${file.beacon.height - 1}`), headers: [] },
    certification: null,
    successor: successorJson,
  };
  // `JSON.parse` has rounded the draw's close time.
  const text = JSON.stringify({ ...file, anchor }).replace(String(2 ** 64), String(2n ** 64n - 1n));
  const result = await verifyDrawProof(text, { chainId: computeChainId(successor) });
  expect(result.winners[0]?.account).toBe(1);
  await expect(verifyDrawProof(text, { chainId: client.chainId })).rejects.toThrow('not anchored');
  await expect(verifyDrawProof(text, { chainId: ABSENT_ID })).rejects.toThrow('hashes to chain ID');
});
