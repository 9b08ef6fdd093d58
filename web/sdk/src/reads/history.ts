/** Reads of blocks, beacons and finished draws of any age, under the history root of a current state. */

import type { BlockReference } from '../ancestor-ids.js';
import { removeRightSiblings } from '../crypto/merkle.js';
import { checkEntryCount, requireField } from '../errors.js';
import type { NodeRequest } from '../network/node-client.js';
import { BEACON, type Beacon } from '../schema/chain.js';
import { checkObject, type Codec, defineRecord, type Hex, retainJson } from '../schema/codec.js';
import { PURCHASES_PER_LEAF } from '../schema/draw.js';
import {
  FINISHED_DRAW_PROOF,
  HISTORY_PROOF,
  type HistoryLeaf,
  MAX_PAGE_SIZE,
  TICKET_PROOF,
} from '../schema/history.js';
import type { LeafProof } from '../schema/proofs.js';
import { defineHistoryResponse } from '../schema/responses.js';
import { BLOCK } from '../schema/api.js';
import { verifyAccountPurchases } from '../verify/account-tickets.js';
import {
  type VerifiedBeacon,
  verifyBeacon,
  verifyBeaconByHeader,
  verifyFirstBeacon,
} from '../verify/beacon.js';
import { type VerifiedHeader, verifyHeader } from '../verify/header.js';
import { checkHeight, verifyFinishedDraw, verifyHistory } from '../verify/proofs.js';
import { type Attempt, CONCURRENT_REQUEST_COUNT } from './attempt.js';
import { retryPage } from './page-retries.js';

/** Returns an unverified proof with its verified state. History never changes, so any state does. */
async function fetchHistoryProof<Proof>(
  { view, node, signal }: Attempt,
  codec: Codec<Proof>,
  path: string,
  query?: NodeRequest['query'],
) {
  const { value, json } = await node.fetchJson(
    retainJson(defineHistoryResponse(codec)),
    { path, query },
    signal,
  );
  await view.acceptState(node, value.state, signal);
  return { ...value, json };
}

/** Returns an unverified proof with the trusted root that it must lead to. */
export async function fetchProofWithRoot<Proof>(
  attempt: Attempt,
  codec: Codec<Proof>,
  path: string,
) {
  const { node, signal, finalRoot } = attempt;
  if (!finalRoot) {
    const { state, proof } = await fetchHistoryProof(attempt, codec, path);
    return { root: state.summary.history, proof };
  }
  const request = { path, query: { root_height: finalRoot.leafCount } };
  const { proof } = await node.fetchJson(
    defineRecord<{ proof: Proof }>({ proof: codec }),
    request,
    signal,
  );
  return { root: finalRoot, proof };
}

/** Returns the verified history entry of `height`, with its path to the history root of that height. */
export async function fetchHistoryEntry(
  attempt: Attempt,
  height: number,
): Promise<LeafProof<HistoryLeaf>> {
  const { root, proof } = await fetchProofWithRoot(
    attempt,
    HISTORY_PROOF,
    `history/blocks/${height}`,
  );
  checkHeight(height, verifyHistory(root, proof));
  return { leaf: proof.leaf, path: removeRightSiblings(proof.path, root.leafCount) };
}

async function fetchHistoryBlock(attempt: Attempt, height: number): Promise<HistoryLeaf['block']> {
  return (await fetchHistoryEntry(attempt, height)).leaf.block;
}

/** Returns the final record of the finished draw `drawId`, and the state that proves it. */
export async function fetchFinishedDraw(attempt: Attempt, drawId: number) {
  const { state, proof } = await fetchHistoryProof(
    attempt,
    FINISHED_DRAW_PROOF,
    `history/draws/${drawId}`,
  );
  return { state, record: verifyFinishedDraw(state.summary.history, drawId, proof) };
}

/** Returns the record of the settled or refunded draw `drawId`, and the purchases of `account` in it. */
export async function fetchTicketProof(attempt: Attempt, drawId: number, account: number) {
  const fetchPage = (cursor: number) =>
    fetchHistoryProof(attempt, TICKET_PROOF, `draws/${drawId}/ticket-proof`, {
      account,
      cursor,
      limit: MAX_PAGE_SIZE,
    });
  const { state, proof, json } = await fetchPage(0);
  const firstPageJson = checkObject(json.proof);
  const leafPagesJson = [firstPageJson.leaves];
  const draw = verifyFinishedDraw(state.summary.history, drawId, proof.draw);
  const leaves = [...proof.leaves];
  // Pages must be full, so the certified `purchaseCount` bounds the memory and the request count.
  for (
    let page = proof;
    page.nextCursor !== null && leaves.length * PURCHASES_PER_LEAF < draw.purchaseCount;
  ) {
    checkEntryCount(MAX_PAGE_SIZE, page.leaves.length);
    const cursor = page.nextCursor;
    const response = await retryPage(() => fetchPage(cursor), attempt.signal);
    page = response.proof;
    leafPagesJson.push(checkObject(response.json.proof).leaves);
    leaves.push(...page.leaves);
  }
  return {
    state,
    draw,
    ...verifyAccountPurchases(draw, account, leaves),
    json: { state: json.state, draw: firstPageJson.draw, leaves: leafPagesJson.flat() },
  };
}

/** Returns the verified beacon of `height`. */
export async function fetchBeacon(attempt: Attempt, height: number): Promise<VerifiedBeacon> {
  const beacon = await attempt.node.fetchJson(
    BEACON,
    { path: `beacons/${height}` },
    attempt.signal,
  );
  checkHeight(height, beacon.height);
  attempt.node.recordHeight(height - 1);
  return acceptBeacon(attempt, beacon);
}

/** Verifies `beacon` with a proof from the node of `attempt`. */
export async function acceptBeacon(attempt: Attempt, beacon: Beacon): Promise<VerifiedBeacon> {
  const { chainId, genesis } = attempt.view.keys;
  if (beacon.height <= 1) return verifyFirstBeacon(chainId, genesis.groupKeys, beacon);
  const previous = await fetchHistoryBlock(attempt, beacon.height - 1);
  if (previous.type === 'recorded') return verifyBeacon(chainId, previous, beacon);
  const header = await fetchAncestorHeader(attempt, beacon.height, previous.height);
  return verifyBeaconByHeader(chainId, header, beacon);
}

/** Returns the verified header of `height`. */
export async function fetchHeader(attempt: Attempt, height: number): Promise<VerifiedHeader> {
  const block = await fetchHistoryBlock(attempt, height);
  if (block.type === 'ancestor_of') return fetchAncestorHeader(attempt, height, block.height);
  return verifyHeader(block.blockId, await fetchUnverifiedHeader(attempt, height));
}

/** Searches the newest `blockCount` blocks for `blockId`, by parent IDs from the current state. */
export async function findRecentBlock(
  attempt: Attempt,
  blockId: Hex,
  blockCount: number,
): Promise<number | undefined> {
  const { statement } = (await attempt.view.fetchState(attempt.node, attempt.signal)).certificate;
  if (statement.blockId === blockId) return statement.height;
  const minHeight = Math.max(statement.height - blockCount + 2, 1);
  for await (const header of walkHeaders(attempt, statement, minHeight)) {
    if (header.parentId === blockId) return header.height - 1;
  }
  return undefined;
}

/** Returns the header of `height`, by parent IDs from `lastHeight`, the last of protocol version 1. */
async function fetchAncestorHeader(
  attempt: Attempt,
  height: number,
  lastHeight: number,
): Promise<VerifiedHeader> {
  const { ancestorIds } = attempt.view;
  const block = await fetchHistoryBlock(attempt, lastHeight);
  const { blockId } = requireField(block.type === 'recorded' ? block : null, 'recorded block');
  const start = ancestorIds.findLowestBlock(height, { height: lastHeight, blockId });
  let header: VerifiedHeader | undefined;
  for await (header of walkHeaders(attempt, start, height)) ancestorIds.addBlock(header);
  return requireField(header, 'header');
}

/** Yields the verified headers from the proven block `start` down to `minHeight`. */
async function* walkHeaders(
  attempt: Attempt,
  start: BlockReference,
  minHeight: number,
): AsyncGenerator<VerifiedHeader> {
  let { blockId } = start;
  for (let height = start.height; height >= minHeight; height -= CONCURRENT_REQUEST_COUNT) {
    const length = Math.min(CONCURRENT_REQUEST_COUNT, height - minHeight + 1);
    const requests = Array.from({ length }, (_, index) =>
      fetchUnverifiedHeader(attempt, height - index),
    );
    for (const header of await Promise.all(requests)) {
      yield verifyHeader(blockId, header);
      blockId = header.parentId;
    }
  }
}

async function fetchUnverifiedHeader({ node, signal }: Attempt, height: number) {
  const { header } = await node.fetchJson(BLOCK, { path: `blocks/${height}` }, signal);
  return requireField(header, 'header');
}
