/** A group that retired two evidence periods ago signs false history. */

import { afterEach, describe, expect, test, vi } from 'vitest';
import { type Client, NotAnchoredError, verifyDrawProof } from '../src/index.js';
import { FALSE_WINNER, startOldChain } from './support/forgery.js';

const { client, nodeUrl, transfer, beacon, connectClient, startForgingNode, forgeDrawProof } =
  await startOldChain();
const { chainId, genesis } = client;

afterEach(() => void vi.useRealTimers().restoreAllMocks());

test('a client with only the chain ID does not connect', async () => {
  const options = { endpoints: [await startForgingNode(), nodeUrl], checkpointUrl: [] };
  await expect(connectClient(options)).rejects.toMatchObject({ code: 'trust_expired' });
});

describe.each<[string, (client: Client) => Promise<unknown>]>([
  ['draw', async (client) => (await client.getDraw(0)).value],
  ['beacon', (client) => client.getBeacon(beacon.height)],
  ['receipt', (client) => client.getReceipt(transfer.id, transfer.transaction.body)],
])('a forged %s', (_, read) => {
  test('has no fault but the age of its key', async () => {
    const trueValue = await read(await connectClient());
    vi.setSystemTime(genesis.timestampMs);
    const deceivedClient = await connectClient({ endpoints: [await startForgingNode()] });
    expect(await read(deceivedClient)).not.toEqual(trueValue);
  });

  test('is refused with a current checkpoint', async () => {
    const newClient = await connectClient({ endpoints: [await startForgingNode()] });
    await expect(read(newClient)).rejects.toMatchObject({ cause: { code: 'untrusted_group' } });
  });

  test('is replaced by the answer of a correct node', async () => {
    // The first endpoint is selected.
    vi.spyOn(Math, 'random').mockReturnValue(0);
    const newClient = await connectClient({ endpoints: [await startForgingNode(), nodeUrl] });
    expect(await read(newClient)).toEqual(await read(client));
  });
});

test('a forged proof file is not anchored offline, and refused online', async () => {
  const proof = await forgeDrawProof();
  for (const checkpoint of [undefined, await client.exportCheckpoint()]) {
    await expect(verifyDrawProof(proof, { chainId, checkpoint })).rejects.toThrow(NotAnchoredError);
  }
  await expect(client.verifyDrawProof(proof)).rejects.toMatchObject({ code: 'false_draw_record' });

  // The file has no fault but the age of its keys.
  vi.setSystemTime(genesis.timestampMs);
  expect((await verifyDrawProof(proof, { chainId })).winners).toMatchObject([
    { account: FALSE_WINNER },
  ]);
});
