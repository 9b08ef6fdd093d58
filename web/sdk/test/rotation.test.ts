/** Roots of trust, on a devnet that is several evidence periods old. */

import { readFile, writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import { afterEach, describe, expect, test, vi } from 'vitest';
import {
  type ClientOptions,
  formatCheckpoint,
  formatCheckpointText,
  NotAnchoredError,
  parseCheckpoint,
  verifyDrawProof,
} from '../src/index.js';
import { SHORT_PERIOD_FLAGS } from './support/devnet.js';
import { collectElements, startFixture, TRANSFER } from './support/fixture.js';
import { answerWithError, changeField, startProxy } from './support/proxy.js';

// Keys last 30 s, so a pause that leaves the nodes synced lets no root of trust expire.
const { devnet, nodeUrl, client, seller, connectClient, applyOperation, settleDraw, runCli } =
  await startFixture({ ...SHORT_PERIOD_FLAGS, 'evidence-period': 100, 'recent-draw-bytes': 0 });
const { chainId, genesis } = client;
const { evidencePeriod, roundIntervalMs } = genesis.parameters;

const drawId = await settleDraw(3);
const earlyDraw = await client.verifyDraw(drawId);
const earlyProof = await runCli('draw', 'export', String(drawId));
const earlyTransfer = await applyOperation(seller, TRANSFER);
const earlyCheckpoint = await client.exportCheckpoint();

/** Returns a client whose only roots of trust are in `options`. */
function connectWithRoot(options: Partial<ClientOptions>) {
  return connectClient({ checkpointUrl: [], ...options });
}

async function waitForBlocks(blockCount: number): Promise<void> {
  await collectElements(client.streamEvents({ topics: ['beacon'] }), blockCount);
}

await waitForBlocks(3 * evidencePeriod);

afterEach(() => void vi.useRealTimers().unstubAllEnvs());

test('verifies an early draw, beacon, header and receipt with only a current checkpoint', async () => {
  const checkpoint = formatCheckpointText(await client.exportCheckpoint());
  const newClient = await connectWithRoot({ checkpoint });
  const { draw, beacon, winners } = earlyDraw;
  expect(await newClient.verifyDraw(drawId)).toMatchObject({ draw, beacon, winners });
  expect((await newClient.getBeacon(1)).groupId).toBeLessThan(genesis.groupKeys.length);
  expect((await newClient.getHeader(beacon.height)).beacon).toBe(beacon.signature);
  const { id, height, fee, transaction } = earlyTransfer;
  expect(await newClient.getReceipt(id, transaction.body)).toMatchObject({ height, fee });
});

test('concurrent reads of a new client share one key path', async () => {
  const checkpoint = await client.exportCheckpoint();
  let [runningCount, maxRunningCount] = [0, 0];
  const endpoint = await startProxy(nodeUrl, /key-path/, async ({ forward }) => {
    maxRunningCount = Math.max(maxRunningCount, ++runningCount);
    // The delay lets every read receive its state first.
    await new Promise((resolve) => setTimeout(resolve, 200));
    return forward().finally(() => runningCount--);
  });
  const newClient = await connectWithRoot({ checkpoint, endpoints: [endpoint] });
  await Promise.all(Array.from({ length: 20 }, () => newClient.getAccount(seller.account)));
  expect(maxRunningCount).toBe(1);
});

test('calls an old proof not anchored, until a node or a checkpoint anchors it', async () => {
  const checkpoint = await client.exportCheckpoint();
  const { winners } = earlyDraw;
  await expect(verifyDrawProof(earlyProof, { chainId, checkpoint })).rejects.toThrow(
    NotAnchoredError,
  );
  expect(await client.verifyDrawProof(earlyProof)).toMatchObject({ winners });

  await writeFile(join(devnet.directory, 'proof.json'), earlyProof);
  await writeFile(join(devnet.directory, 'checkpoint.json'), formatCheckpoint(checkpoint));
  await runCli(
    'draw',
    'anchor',
    'proof.json',
    '--checkpoint-file=checkpoint.json',
    '--output=anchored.json',
  );
  const proof = await readFile(join(devnet.directory, 'anchored.json'), 'utf8');
  vi.setSystemTime(Date.now() + 1000 * evidencePeriod * roundIntervalMs);
  expect(await verifyDrawProof(proof, { chainId, checkpoint })).toMatchObject({ winners });
});

test.each([
  ['the chain ID', {}],
  ['an old checkpoint', { checkpoint: earlyCheckpoint }],
])('says how to get a root of trust if it has only %s', async (_, options) => {
  await expect(connectWithRoot(options)).rejects.toMatchObject({
    code: 'trust_expired',
    message: expect.stringContaining('checkpointUrl') as string,
  });
});

test('rejects a checkpoint whose timestamp was changed', async () => {
  const checkpoint = await client.exportCheckpoint();
  checkpoint.timestampMs++;
  await expect((await connectWithRoot({ checkpoint })).getState()).rejects.toMatchObject({
    cause: { code: 'checkpoint_mismatch' },
  });
});

test('uses the first checkpoint URL that works, and names one that does not', async () => {
  const failingUrl = `${await startProxy(nodeUrl, /./, answerWithError(404, 'not_found'))}/secret`;
  const oldUrl = await startProxy(
    nodeUrl,
    /./,
    () => new Response(formatCheckpointText(earlyCheckpoint)),
  );
  await expect(connectClient({ checkpointUrl: failingUrl })).rejects.toThrow(
    /^checkpointUrl (?!.*secret).*HTTP status 404/,
  );
  await expect(connectClient({ checkpointUrl: oldUrl })).rejects.toMatchObject({
    code: 'trust_expired',
  });
  const newClient = await connectClient({
    checkpointUrl: [failingUrl, oldUrl, devnet.manifest.checkpoint_url],
  });
  expect((await newClient.getState()).height).toBeGreaterThan(3 * evidencePeriod);
});

test('replaces a stored checkpoint that the chain does not have', async () => {
  const checkpoint = await client.exportCheckpoint();
  let text = formatCheckpointText({
    ...checkpoint,
    height: 10 ** 6,
    timestampMs: checkpoint.timestampMs - 1000,
  });
  const checkpointStore = {
    loadCheckpoint: () => text,
    saveCheckpoint: (_: string, newText: string) => void (text = newText),
  };
  const { height } = await (await connectClient({ checkpointStore })).getState();
  expect(parseCheckpoint(text).height).toBeGreaterThanOrEqual(height);
  expect(parseCheckpoint(text).height).toBeLessThan(10 ** 6);
});

test('replaces a stored checkpoint from a corrected clock step', async () => {
  const checkpoint = await client.exportCheckpoint();
  const futureTimeMs = Date.now() + 12 * 86_400_000;
  let text = formatCheckpointText({ ...checkpoint, timestampMs: futureTimeMs });
  const checkpointStore = {
    loadCheckpoint: () => text,
    saveCheckpoint: (_: string, newText: string) => void (text = newText),
  };
  await (await connectClient({ checkpointStore })).getState();
  expect(parseCheckpoint(text).timestampMs).toBeLessThan(futureTimeMs);
});

describe.concurrent('for longer than the evidence period', { timeout: 300_000 }, () => {
  test('successive clients renew the stored checkpoint, which the CLI shares', async () => {
    process.env.XDG_STATE_HOME = devnet.directory;
    await (await connectClient({ checkpointStore: undefined })).getState();
    for (let visitIndex = 0; visitIndex < 6; visitIndex++) {
      await waitForBlocks(evidencePeriod / 5);
      const checkpoint = await (
        await connectWithRoot({ checkpointStore: undefined })
      ).exportCheckpoint();
      const path = join(devnet.directory, 'dervanta/checkpoints', chainId);
      expect(parseCheckpoint(await readFile(path, 'utf8'))).toEqual(checkpoint);
    }
  });

  test('a stream renews its keys', async () => {
    const checkpoint = await runCli('checkpoint', '--json');
    const newClient = await connectWithRoot({ checkpoint });
    await collectElements(newClient.streamEvents({ topics: ['beacon'] }), evidencePeriod + 10);
    expect(newClient.highestHeight).toBeGreaterThan(
      parseCheckpoint(checkpoint).height + evidencePeriod,
    );
  });
});

test('ends a stream with expired keys although another node is unreachable', async () => {
  const unreachableUrl = await startProxy(nodeUrl, /./, () => {
    throw new Error('the proxy drops the connection');
  });
  const checkpoint = await client.exportCheckpoint();
  const newClient = await connectWithRoot({ checkpoint, endpoints: [nodeUrl, unreachableUrl] });
  const { height } = await newClient.getState();
  vi.setSystemTime(Date.now() + 2 * evidencePeriod * roundIntervalMs);
  await expect(newClient.streamEvents({ after: height }).next()).rejects.toMatchObject({
    cause: { code: 'trust_expired' },
  });
});

test.each([
  ['a changed key', changeField('/group_keys/0/public_key'), 'group_keys_mismatch'],
  [
    'a denial, which says nothing about the record',
    answerWithError(404, 'not_found'),
    'untrusted_group',
  ],
])('rejects a key path with %s', async (_, handler, code) => {
  const endpoints = [await startProxy(nodeUrl, /key-path/, handler)];
  await expect((await connectClient({ endpoints })).getAccount(0)).rejects.toMatchObject({
    cause: { code },
  });
});

test.each([
  ['/proof/record/leaf/draw/creator', /history\/draws/],
  ['/proof/leaf/block/recorded/group/public_key', /history\/blocks/],
])('rejects a history proof with a changed %s', async (pointer, pattern) => {
  const endpoints = [await startProxy(nodeUrl, pattern, changeField(pointer))];
  await expect((await connectClient({ endpoints })).verifyDraw(drawId)).rejects.toMatchObject({
    cause: { code: 'invalid_path' },
  });
});
