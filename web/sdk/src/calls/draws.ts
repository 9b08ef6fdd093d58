/** The wait for a draw, and the verification of its result. */

import { filterRules } from '../draw.js';
import { ClientError, VerificationError } from '../errors.js';
import { fetchHistoryEntry, fetchTicketProof } from '../reads/history.js';
import { fetchPlayerProof } from '../reads/player-proof.js';
import { fetchTicketPages } from '../reads/records.js';
import type { MerkleRoot } from '../schema/chain.js';
import { areValuesEqual } from '../schema/codec.js';
import { DRAW, type Draw } from '../schema/draw.js';
import type { ClosedDrawAnchor, DrawProof } from '../schema/draw-proof.js';
import { HISTORY_LEAF } from '../schema/history.js';
import { DRAW_TABLE } from '../schema/proofs.js';
import { TICKET_PAGE_SIZE } from '../schema/responses.js';
import { type CallOptions, waitUntil } from '../timing.js';
import { type VerifiedTickets, verifyAccountResult } from '../verify/account-tickets.js';
import { verifyPreviousBeacon } from '../verify/beacon.js';
import { type DrawOptions, getBeaconHeight, verifyTickets, verifyWinners } from '../verify/draw.js';
import {
  checkClaims,
  checkFacts,
  hasFinalRoot,
  openAnchor,
  openClosedAnchor,
  openDrawProof,
  openPlayerProof,
  verifyDrawProof,
} from '../verify/draw-proof.js';
import { type Verified, verifyHistory } from '../verify/proofs.js';
import { getBeacon } from './beacons.js';
import type { Reader } from './reader.js';

/** Time that each purchase adds to the read timeout of a ticket list: enough for 3 Mbit/s. */
const PURCHASE_TIMEOUT_MS = 0.1;

export async function waitForDraw(
  reader: Reader,
  drawId: number,
  { signal }: CallOptions,
): Promise<Verified<Draw>> {
  for (;;) {
    const draw = await reader.retryRead(
      () => reader.getValue(DRAW_TABLE, drawId, { signal }, () => true),
      signal,
    );
    if (isFinished(draw.value)) return draw;
    await waitUntil(performance.now() + reader.roundIntervalMs / 2, signal);
  }
}

export async function verifyDraw(reader: Reader, drawId: number, options: DrawOptions) {
  const facts = await getDrawFacts(reader, drawId, options);
  const tickets = await downloadTickets(reader, drawId, facts.draw, options);
  options.onProgress?.({ stage: 'winners' });
  return verifyWinners({ ...facts, drawId, tickets });
}

export async function verifyDrawProofOnline(reader: Reader, text: string, options: DrawOptions) {
  const { chainId } = reader.view.keys;
  const proof = openDrawProof(chainId, text);
  if (hasFinalRoot(chainId, proof)) return verifyDrawProof(text, { ...options, chainId });
  const facts = proof.closedAnchor
    ? await confirmClosedDraw(reader, proof, proof.closedAnchor, options)
    : await confirmDraw(reader, proof, options);
  return checkClaims(proof, facts, options);
}

/**
 * Only the whole ticket list proves that no ticket is omitted. The call downloads it, unless it has
 * several pages and the account's own leaves prove a win or a loss.
 */
export async function verifyAccountTickets(
  reader: Reader,
  drawId: number,
  account: number,
  options: CallOptions,
): Promise<VerifiedTickets> {
  // A node's refusal has no proof, so it would count as a failure of that node.
  const { state, record } = await reader.getRecord(DRAW_TABLE, drawId, options, isFinished);
  const [{ status }, { height }] = [record, state.certificate.statement];
  if (status.type !== 'settled' && status.type !== 'refunded') {
    const message = `draw ${drawId} is ${status.type}, so its tickets have no result at height ${height}`;
    throw new VerificationError('draw_not_closed', message);
  }
  // The list of a draw that finished under protocol version 1 has no leaves.
  const { draw, purchases, isComplete } =
    record.ticketListFormat === 'chain'
      ? { draw: record, purchases: [], isComplete: false }
      : await reader.readWithFailover(
          (attempt) => fetchTicketProof(attempt, drawId, account),
          options,
        );
  const isSettled = draw.status.type === 'settled';
  const beacon = isSettled
    ? await getDrawBeacon(reader, draw, getBeaconHeight(drawId, draw), options)
    : null;
  const inputs = { drawId, account, draw, beacon, purchases, isComplete };
  const isDecided = isSettled && purchases.length > 0;
  if (isComplete || (isDecided && draw.purchaseCount > TICKET_PAGE_SIZE))
    return verifyAccountResult(inputs);
  const allPurchases = [];
  for (const purchase of await downloadTickets(reader, drawId, draw, options))
    if (purchase.buyer === account) allPurchases.push(purchase);
  return verifyAccountResult({ ...inputs, purchases: allPurchases, isComplete: true });
}

export async function exportPlayerProof(
  reader: Reader,
  drawId: number,
  account: number,
  options: CallOptions,
): Promise<string> {
  // A draw without winners is the caller's error, which must not count against a node.
  const { record } = await reader.getRecord(DRAW_TABLE, drawId, options, isFinished);
  getBeaconHeight(drawId, record);
  const tickets = await verifyAccountTickets(reader, drawId, account, options);
  if (tickets.result === 'no_tickets')
    throw new ClientError('not_found', `account ${account} has no ticket in draw ${drawId}`);
  const shortPaths = { remainingCount: reader.endpoints.confirmationCount };
  return reader.readWithFailover(
    (attempt) => fetchPlayerProof(attempt, tickets, shortPaths),
    options,
  );
}

export async function verifyPlayerProofOnline(
  reader: Reader,
  text: string,
  options: CallOptions,
): Promise<VerifiedTickets> {
  const { proof, claims } = openPlayerProof(reader.view.keys.chainId, text);
  if (!hasFinalRoot(reader.view.keys.chainId, proof)) await confirmDraw(reader, proof, options);
  return verifyAccountResult(claims);
}

function isFinished({ status }: Draw): boolean {
  return status.type !== 'open' && status.type !== 'closed';
}

/** Returns the beacon of `height` that decides the verified `draw`. */
export async function getDrawBeacon(
  reader: Reader,
  draw: Draw,
  height: number,
  options: CallOptions,
) {
  return verifyPreviousBeacon(draw) ?? (await getBeacon(reader, height, options));
}

/** Returns the verified ticket list of the verified `draw`, whose sales have ended. */
export function downloadTickets(
  reader: Reader,
  drawId: number,
  draw: Draw,
  { signal, onProgress }: DrawOptions,
) {
  return reader.readWithFailover(
    (attempt) =>
      verifyTickets(draw, fetchTicketPages(attempt, drawId, draw), { ...attempt, onProgress }),
    {
      signal,
      timeoutMs: reader.endpoints.readTimeoutMs + PURCHASE_TIMEOUT_MS * draw.purchaseCount,
      isHedged: false,
    },
  );
}

/** Returns the proven record and beacon of a file's draw, if the file agrees with the history. */
async function confirmDraw(
  reader: Reader,
  proof: Pick<DrawProof, 'chainId' | 'genesis' | 'drawId' | 'anchor' | 'beacon'>,
  options: DrawOptions,
) {
  const [{ drawId, anchor }, { signal }] = [proof, options];
  // Block 1 settles a draw whose beacon has a height of the previous chain.
  const [previous] = filterRules(anchor?.draw.record.leaf.draw.rules ?? [], 'previous_beacon');
  const facts = await getDrawFacts(reader, drawId, options, previous ? 1 : proof.beacon.height);
  checkFacts(proof, facts);
  if (!anchor) return facts;
  openAnchor(proof, anchor);
  const getEntry = (height: number) =>
    reader.readWithFailover((attempt) => fetchHistoryEntry(attempt, height), { signal });
  for (const [entry, code] of [
    [anchor.beacon?.history, 'false_beacon'],
    [anchor.draw.history, 'false_draw_record'],
  ] as const) {
    if (!entry) continue;
    const height = entry.path.leafIndex + 1;
    const { leaf } = await getEntry(height);
    if (!areValuesEqual(HISTORY_LEAF, entry.leaf, leaf))
      throw new VerificationError(
        code,
        `the proof's history entry is not that of height ${height}`,
      );
  }
  await confirmHistoryRoot(reader, anchor.historyRoot, options);
  return facts;
}

/** Performs `confirmDraw` for a closed `anchor`. The draw may have been settled since the export. */
async function confirmClosedDraw(
  reader: Reader,
  proof: DrawProof,
  anchor: ClosedDrawAnchor,
  options: DrawOptions,
) {
  const { draw } = openClosedAnchor(proof, anchor);
  await confirmHistoryRoot(reader, anchor.state.summary.history, options);
  const facts = await getDrawFacts(reader, proof.drawId, options);
  checkFacts(proof, facts);
  const { status, statusHeight } = facts.draw;
  if (areValuesEqual(DRAW, { ...draw, status, statusHeight }, facts.draw)) return facts;
  const message = `the proof's record is not that of draw ${proof.drawId}`;
  throw new VerificationError('false_draw_record', message);
}

/** Fails unless `root` is the history root of a final block. */
async function confirmHistoryRoot(reader: Reader, root: MerkleRoot, { signal }: CallOptions) {
  const height = root.leafCount;
  if (reader.view.highestHeight < height) await reader.getState({ signal }, height);
  verifyHistory(
    root,
    await reader.readWithFailover((attempt) => fetchHistoryEntry(attempt, height), { signal }),
  );
}

/**
 * Proves the record and the beacon of a closed or settled draw. An unfinished or absent record
 * comes from a state of at least `minHeight`, since a lower one refutes no settlement.
 */
async function getDrawFacts(
  reader: Reader,
  drawId: number,
  { signal, onProgress }: DrawOptions,
  minHeight = 0,
) {
  onProgress?.({ stage: 'record' });
  if (reader.view.highestHeight < minHeight) {
    const { record } = await reader.findRecord(DRAW_TABLE, drawId, { signal });
    if (!record || !isFinished(record)) await reader.getState({ signal }, minHeight);
  }
  const { state, record: draw } = await reader.getRecord(
    DRAW_TABLE,
    drawId,
    { signal },
    ({ status }) => status.type !== 'open',
  );
  const { height } = state.certificate.statement;
  const beaconHeight = getBeaconHeight(drawId, draw, height);
  onProgress?.({ stage: 'beacon' });
  const beacon = await getDrawBeacon(reader, draw, beaconHeight, { signal });
  return { height, state, draw, beacon };
}
