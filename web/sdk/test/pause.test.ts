import { expect, test, vi } from 'vitest';
import { collectElements, startFixture, TRANSFER } from './support/fixture.js';

const { devnet, nodeUrl, seller, connectClient } = await startFixture();

test('diagnoses a pause, and completes a stream and a send after it', async () => {
  const client = await connectClient({ endpoints: [nodeUrl] });
  const { height } = await client.getState();
  const transaction = await client.signOperation(seller, TRANSFER);
  for (const nodeIndex of [2, 3]) devnet.signalNode(nodeIndex, 'SIGSTOP');

  const diagnosis = await vi.waitUntil(async () => {
    const diagnosis = await client.unverified.getDiagnosis();
    return diagnosis.shortfalls[0]?.tally && diagnosis;
  }, 60_000);
  expect(diagnosis.state).toBe('paused');
  expect(diagnosis.shortfalls[0]).toMatchObject({ signerCount: 4, requiredCount: 3 });
  const blockCount = diagnosis.height - height + 2;
  const blocks = collectElements(
    client.streamEvents({ topics: ['block'], after: height }),
    blockCount,
  );
  expect((await client.sendTransaction(transaction, { timeoutMs: 1000 })).status).toBe('unknown');

  for (const nodeIndex of [2, 3]) devnet.signalNode(nodeIndex, 'SIGCONT');
  expect((await client.sendTransaction(transaction)).status).toBe('applied');
  expect((await blocks).map((block) => block.height - height - 1)).toEqual([
    ...Array(blockCount).keys(),
  ]);
});
