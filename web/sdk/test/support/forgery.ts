/** A chain that is several evidence periods old, and forgeries by one of its retired groups. */

import { bls12_381 } from '@noble/curves/bls12-381.js';
import { hexToBytes } from '@noble/hashes/utils.js';
import { assert, vi } from 'vitest';
import { hashBytes } from '../../src/crypto/hash.js';
import { computeRootHash } from '../../src/crypto/merkle.js';
import { type Codec, convertToSnakeCase, encodeValue, type Hex } from '../../src/schema/codec.js';
import { CERTIFIED_STATE, MERKLE_ROOT } from '../../src/schema/chain.js';
import { DRAW_RECORD, HISTORY_LEAF, RECEIPT } from '../../src/schema/history.js';
import { KEY_PATH } from '../../src/schema/key-path.js';
import { defineLeafProof } from '../../src/schema/proofs.js';
import { computeStateRoot, hashStateStatement } from '../../src/trust/state-checks.js';
import { TicketList } from '../../src/verify/ticket-list.js';
import { SHORT_PERIOD_FLAGS } from './devnet.js';
import { collectElements, startFixture, TRANSFER } from './fixture.js';
import { deriveGroupSecret } from './group-secret.js';
import { modifyJson, parseAnyJson, readJsonField } from './json.js';
import { startProxy } from './proxy.js';

/** The first group after those of genesis. */
export const RETIRED_GROUP_ID = SHORT_PERIOD_FLAGS['group-count'];
/** The only ticket of draw 0 belongs to account 1. The forgery gives it to this account. */
export const FALSE_WINNER = 3;
/** Precedes the activation of the retired group, whose forgery would else be the true beacon. */
const BEACON_HEIGHT = 3;

type Change = (json: unknown) => void;

/** Changes answers in place, so that every hash and every signature in them is consistent. */
class Forger {
  constructor(
    private readonly chainId: Hex,
    private readonly secretKey: Uint8Array,
  ) {}

  signMessage(message: Hex): Hex {
    const { shortSignatures } = bls12_381;
    return shortSignatures
      .sign(shortSignatures.hash(hexToBytes(message)), this.secretKey)
      .toHex(true);
  }

  /** Makes the state at `statePointer` commit to the changed history proof at `historyPointer`. */
  certifyHistory(json: unknown, historyPointer: string, statePointer: string): void {
    updateRoot(json, HISTORY_LEAF, historyPointer, `${statePointer}/summary/history`);
    const { certificate, summary } = CERTIFIED_STATE.parse(readJsonField(json, statePointer));
    const statement = { ...certificate.statement, stateRoot: computeStateRoot(summary) };
    const signature = this.signMessage(hashStateStatement(this.chainId, statement));
    setFields(json, `${statePointer}/certificate`, {
      statement,
      groupId: RETIRED_GROUP_ID,
      signature,
    });
  }
}

/** Overwrites fields of the object at `pointer`. The names in `fields` are in camel case. */
function setFields(json: unknown, pointer: string, fields: object): void {
  Object.assign(
    readJsonField(json, pointer) as object,
    JSON.parse(convertToSnakeCase(JSON.stringify(fields))),
  );
}

/** Recomputes the root at `rootPointer` from the leaf proof at `proofPointer`. */
function updateRoot<T>(json: unknown, codec: Codec<T>, proofPointer: string, rootPointer: string) {
  const { leaf, path } = defineLeafProof(codec).parse(readJsonField(json, proofPointer));
  const { leafCount } = MERKLE_ROOT.parse(readJsonField(json, rootPointer));
  setFields(json, rootPointer, {
    hash: computeRootHash(encodeValue(codec, leaf), path, leafCount),
  });
}

/** Changes the winner in the proof of a finished draw at `pointer`. */
function changeWinner(json: unknown, pointer: string): void {
  const tickets = new TicketList('tree');
  tickets.appendPurchases([{ buyer: FALSE_WINNER, ticketCount: 1 }]);
  setFields(json, `${pointer}/record/leaf/draw`, { ticketListHash: tickets.hash });
  setFields(json, `${pointer}/record/leaf/draw/status/settled/winners/0`, {
    account: FALSE_WINNER,
  });
  updateRoot(json, DRAW_RECORD, `${pointer}/record`, `${pointer}/history/leaf/draw_root`);
}

/** Returns the JSON of the true path from genesis to the group, as soon as the node has it. */
function waitForKeyPath(nodeUrl: string): Promise<unknown> {
  async function fetchPath(): Promise<unknown> {
    const response = await fetch(`${nodeUrl}/v1/key-path?from=0&group=${RETIRED_GROUP_ID}`);
    const json: unknown = await response.json();
    assert(response.ok, JSON.stringify(json));
    return json;
  }
  return vi.waitFor(fetchPath, { timeout: 120_000, interval: 200 });
}

/** Starts the chain, with an early draw 0, `transfer` and `beacon`. */
export async function startOldChain(flags: Record<string, string> = {}) {
  const fixture = await startFixture({
    ...SHORT_PERIOD_FLAGS,
    nodes: 1,
    'recent-draw-bytes': 0,
    ...flags,
  });
  const { client, devnet, nodeUrl } = fixture;
  // The node prunes this path after an evidence period, so the request cannot wait for the draw.
  const [keyPath] = await Promise.all([waitForKeyPath(nodeUrl), fixture.settleDraw(1)]);
  const transfer = await fixture.applyOperation(fixture.seller, TRANSFER);
  const beacon = await client.getBeacon(BEACON_HEIGHT);
  const readBeacons = (count: number) =>
    collectElements(client.streamEvents({ topics: ['beacon'], after: 0 }), count);

  const events = await readBeacons(SHORT_PERIOD_FLAGS['evidence-period']);
  const group = KEY_PATH.parse(keyPath).groupKeys.find(
    ({ groupId }) => groupId === RETIRED_GROUP_ID,
  );
  const secretKey = (
    await Promise.all(
      events.map(({ beacon }) => deriveGroupSecret(devnet, RETIRED_GROUP_ID, beacon.randomness)),
    )
  ).find((key) => bls12_381.shortSignatures.getPublicKey(key).toHex(true) === group?.publicKey);
  assert(group && secretKey, `no beacon yields the key of group ${RETIRED_GROUP_ID}`);
  const forger = new Forger(devnet.chainId, secretKey);
  await readBeacons(3 * SHORT_PERIOD_FLAGS['evidence-period']);

  const signature = forger.signMessage(beacon.message);
  const falseBeacon = {
    signature,
    randomness: hashBytes(signature),
    groupId: group.groupId,
    groupPublicKey: group.publicKey,
  };
  const changeByPath: Record<string, Change> = {
    '/v1/history/draws/0'(json) {
      changeWinner(json, '/proof');
      forger.certifyHistory(json, '/proof/history', '/state');
    },
    '/v1/draws/0/tickets': (json) => setFields(json, '/purchases/0', { buyer: FALSE_WINNER }),
    [`/v1/beacons/${beacon.height}`]: (json) => setFields(json, '', falseBeacon),
    [`/v1/history/blocks/${beacon.height - 1}`](json) {
      setFields(json, '/proof/leaf/block/recorded', { group });
      forger.certifyHistory(json, '/proof', '/state');
    },
    '/v1/receipts'(json) {
      const pointer = '/results/0/receipt_proof';
      setFields(json, `${pointer}/receipt/leaf`, { outcome: { failed: 'insufficient_balance' } });
      updateRoot(json, RECEIPT, `${pointer}/receipt`, `${pointer}/history/leaf/receipt_root`);
      forger.certifyHistory(json, `${pointer}/history`, '/state');
    },
  };

  /** Returns the URL of a node that forges the three, and otherwise answers correctly. */
  function startForgingNode(): Promise<string> {
    return startProxy(nodeUrl, /./, async ({ url, forward }) => {
      if (url.startsWith('/v1/key-path?from=0&')) return Response.json(keyPath);
      const [change, response] = [changeByPath[url.replace(/\?.*/, '')], await forward()];
      if (!change || !response.ok) return response;
      const json = parseAnyJson(await response.text());
      change(json);
      return Response.json(json);
    });
  }

  /** Returns a proof file of the forged draw, whose key path starts at genesis. */
  async function forgeDrawProof(): Promise<string> {
    const json = parseAnyJson(await fixture.runCli('draw', 'export', '0'));
    const entryHeight = Number(readJsonField(json, '/beacon/height')) - 1;
    const response = await fetch(`${nodeUrl}/v1/history/blocks/${entryHeight}`);
    const { state, proof } = (await response.json()) as { state: unknown; proof: unknown };
    // The draw and the beacon share one entry, so both paths lead to the changed root.
    setFields(proof, '/leaf', {
      drawRoot: readJsonField(json, '/anchor/draw/history/leaf/draw_root'),
    });
    for (const name of ['draw', 'beacon']) modifyJson(json, `/anchor/${name}/history`, () => proof);
    setFields(json, '/anchor', { certification: { keyPath, state } });
    changeWinner(json, '/anchor/draw');
    forger.certifyHistory(json, '/anchor/draw/history', '/anchor/certification/state');
    setFields(json, '/anchor', {
      historyRoot: readJsonField(json, '/anchor/certification/state/summary/history'),
    });
    setFields(json, '', {
      winners: [{ ticket: 0, account: FALSE_WINNER }],
      purchases: [[FALSE_WINNER, 1]],
    });
    return JSON.stringify(json);
  }

  return { ...fixture, transfer, beacon, startForgingNode, forgeDrawProof };
}
