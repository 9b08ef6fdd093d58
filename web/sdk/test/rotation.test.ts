/** The client follows the group keys of a devnet that replaces every genesis group. */

import { writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import { afterEach, expect, test, vi } from 'vitest';
import { formatCheckpoint, parseCheckpoint, verifyDrawProof } from '../src/index.js';
import { startFixture, TRANSFER } from './support/fixture.js';
import { changeField, startProxy } from './support/proxy.js';

const { devnet, nodeUrl, client, seller, connectClient, applyOperation, settleDraw, runCli } =
  await startFixture({
    'round-interval': '300ms',
    'group-count': 2,
    'epoch-length': 4,
    'group-lifetime': 24,
    'activation-delay': 2,
    'dkg-phase-length': 4,
  });
const { groupKeys: genesisKeys, parameters } = client.genesis;
const earlyDrawId = await settleDraw(1);

/** Returns the first height whose signer is selected among new groups only. */
async function waitForRotation(): Promise<number> {
  const streamClient = await connectClient();
  for await (const { beacon } of streamClient.streamEvents({
    topics: ['beacon'],
    signal: AbortSignal.timeout(120_000),
  })) {
    const { groupKeys } = await client.exportCheckpoint();
    const isRotated = [beacon, ...groupKeys].every(({ groupId }) => groupId >= genesisKeys.length);
    if (isRotated) return beacon.height;
  }
  throw new Error('the stream ended');
}

const rotatedHeight = await waitForRotation();

afterEach(() => void vi.useRealTimers());

test('verifies reads, sends, and old and new beacons from the chain ID alone', async () => {
  expect((await applyOperation(seller, TRANSFER)).height).toBeGreaterThanOrEqual(rotatedHeight);
  const newClient = await connectClient();
  expect((await newClient.getBeacon(rotatedHeight)).groupId).toBeGreaterThanOrEqual(
    genesisKeys.length,
  );
  expect((await newClient.getBeacon(1)).groupId).toBeLessThan(genesisKeys.length);
  expect((await newClient.verifyDraw(earlyDrawId)).winners).toMatchObject([{ account: 1 }]);
});

test('verifies an exported draw across the rotation', async () => {
  const proof = await runCli('draw', 'export', String(earlyDrawId));
  expect((await verifyDrawProof(proof, devnet)).winners).toMatchObject([{ account: 1 }]);
});

test('exchanges checkpoints with the CLI, and verifies a beacon below one', async () => {
  await writeFile(
    join(devnet.directory, 'checkpoint.json'),
    formatCheckpoint(await client.exportCheckpoint()),
  );
  const checkpoint = parseCheckpoint(
    await runCli('checkpoint', '--json', '--checkpoint-file=checkpoint.json'),
  );
  const newClient = await connectClient({ checkpoint });
  expect((await newClient.getState()).height).toBeGreaterThanOrEqual(checkpoint.height);
  expect(await newClient.getBeacon(1)).toEqual(await client.getBeacon(1));
});

test('rejects a checkpoint of another chain, and keys older than the evidence period', async () => {
  const checkpoint = await client.exportCheckpoint();
  await expect(
    connectClient({ checkpoint: { ...checkpoint, chainId: '00'.repeat(32) } }),
  ).rejects.toMatchObject({ code: 'invalid_checkpoint' });

  vi.setSystemTime(Date.now() + 2 * parameters.evidencePeriod * parameters.roundIntervalMs);
  await expect(connectClient({ checkpoint })).rejects.toMatchObject({ code: 'trust_expired' });
  const newClient = await connectClient({ allowStale: true });
  await expect(newClient.getState()).rejects.toMatchObject({ cause: { code: 'trust_expired' } });
  await expect(newClient.streamEvents().next()).rejects.toMatchObject({
    cause: { code: 'trust_expired' },
  });
});

test('ends a stream with expired keys although another node is unreachable', async () => {
  const unreachableUrl = await startProxy(nodeUrl, /./, () => {
    throw new Error('the proxy drops the connection');
  });
  const newClient = await connectClient({ endpoints: [nodeUrl, unreachableUrl] });
  const { height } = await newClient.getState();
  vi.setSystemTime(Date.now() + 2 * parameters.evidencePeriod * parameters.roundIntervalMs);
  await expect(newClient.streamEvents({ after: height }).next()).rejects.toMatchObject({
    cause: { code: 'trust_expired' },
  });
});

test.each([
  ['/updates/0/changes/0/added/0/public_key', 'group_keys_mismatch'],
  ['/updates/0/changes/0/previous_hash', 'disconnected_change'],
  ['/updates/0/state/certificate/signature', 'invalid_certificate'],
])('rejects a key update with a changed %s', async (pointer, code) => {
  const endpoints = [await startProxy(nodeUrl, /key-updates/, changeField(pointer))];
  await expect((await connectClient({ endpoints })).getState()).rejects.toMatchObject({
    cause: { code },
  });
});
