/** The chain and the files that the release of protocol version 1 wrote. */

import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { expect, test } from 'vitest';
import { NotAnchoredError, parseCheckpoint, verifyDrawProof, Wallet } from '../src/index.js';
import { NodeClient } from '../src/network/node-client.js';
import { convertCheckpointOption } from '../src/trust/checkpoint.js';
import { verifyKeyPath } from '../src/trust/key-path.js';
import { KEY_PATH } from '../src/schema/key-path.js';
import { FIXTURE_DIRECTORY, startVersion1Devnet } from './support/devnet.js';
import { collectElements, createFixture, TRANSFER } from './support/fixture.js';
import { changeField, startProxy } from './support/proxy.js';

const LAST_VERSION_1_HEIGHT = 55;

const { client, nodeUrl, seller, buyer, applyOperation, connectClient } = await createFixture(
  await startVersion1Devnet(),
);

function readFixture(name: string): string {
  return readFileSync(join(FIXTURE_DIRECTORY, name), 'utf8');
}

test('anchors the draw proof with a node, and refuses a changed one', async () => {
  const text = readFixture('draw-proof.json');
  const { winners } = JSON.parse(text) as { winners: object[] };
  await expect(verifyDrawProof(text, { chainId: client.chainId })).rejects.toThrow(
    NotAnchoredError,
  );
  expect(await client.verifyDrawProof(text)).toMatchObject({
    winners,
    beacon: { selection: null },
  });
  expect(await client.verifyDraw(0)).toMatchObject({
    winners,
    draw: { ticketListFormat: 'chain' },
  });
  await expect(
    client.verifyDrawProof(text.replace('"Settled"', '"Changed"')),
  ).rejects.toMatchObject({
    code: 'false_draw_record',
  });
});

test('verifies the draw proof although a node changes the unproven group ID', async () => {
  const endpoints = [await startProxy(nodeUrl, /beacons/, changeField('/group_id'))];
  const result = await (
    await connectClient({ endpoints })
  ).verifyDrawProof(readFixture('draw-proof.json'));
  expect(result.winners).toHaveLength(2);
});

test('states the result of each account in the settled draw', async () => {
  const { winners } = JSON.parse(readFixture('draw-proof.json')) as {
    winners: { account: number }[];
  };
  for (const { account } of winners)
    expect(await client.verifyTickets(0, account)).toMatchObject({
      result: 'won',
      isComplete: true,
    });
  expect(await client.verifyTickets(0, 15)).toMatchObject({ result: 'no_tickets' });
});

test('proves each receipt and body', async () => {
  for (const line of readFixture('receipts.jsonl').trim().split('\n')) {
    const { id, expiry, height, status } = JSON.parse(line) as {
      id: string;
      expiry: number;
      height: number;
      status: string;
    };
    expect(await client.getReceipt(id, { expiry })).toMatchObject({
      height,
      fee: null,
      value: { type: status },
    });
    expect(await client.getTransactionBody(id)).toMatchObject({ expiry });
  }
});

test('verifies beacons and headers across the upgrade', async () => {
  const events = await collectElements(
    client.streamEvents({ topics: ['beacon'], after: 0 }),
    LAST_VERSION_1_HEIGHT + 3,
  );
  for (const height of [1, 2, LAST_VERSION_1_HEIGHT, LAST_VERSION_1_HEIGHT + 1]) {
    expect(await client.getHeader(height)).toMatchObject({
      version: height <= LAST_VERSION_1_HEIGHT ? 1 : 6,
      beacon: events[height - 1]?.beacon.signature,
    });
  }
});

test('settles the open draw, and lets a stored transaction of format 1 expire', async () => {
  await applyOperation(buyer, { type: 'buy_tickets', draw: 1, ticketCount: 2 });
  const body = { sender: 0, expiry: client.highestHeight + 12, salt: 1, operation: TRANSFER };
  expect(await client.sendTransaction(seller.signBody(client.chainId, body))).toMatchObject({
    status: 'expired',
    cause: { code: 'malformed_transaction' },
  });
  expect((await client.verifyDraw(1)).tickets.purchaseCount).toBe(2);
});

test('follows the keys from the checkpoint, as a file or as a stored object', async () => {
  const text = readFixture('checkpoint.json');
  const checkpoint = parseCheckpoint(text);
  const object: unknown = JSON.parse(
    text.replace(/_(\w)/g, (_, letter: string) => letter.toUpperCase()),
  );
  expect(convertCheckpointOption(object as typeof checkpoint)).toEqual(checkpoint);

  // The fixture is older than its evidence period, so this omits only the check of its age.
  const { groupId } = (await client.getState()).value.certificate;
  const request = { path: 'key-path', query: { from: checkpoint.height, group: groupId } };
  const path = await new NodeClient(nodeUrl, 30_000).fetchJson(KEY_PATH, request);
  await verifyKeyPath(client.chainId, checkpoint, path);
  expect(path.groupKeys.map((key) => key.groupId)).toContain(groupId);
});

test('opens the encrypted wallet', async () => {
  const text = readFixture('encrypted-wallet.json');
  expect(text).toContain(
    (await Wallet.importFile(text, readFixture('password.txt').trim())).publicKey,
  );
});
