/** The wait for a draw, and the verification of its result. */

import { VerificationError } from '../errors.js';
import { fetchFinishedDraw, fetchTicketProof } from '../reads/history.js';
import { fetchPlayerProof } from '../reads/player-proof.js';
import { fetchTicketPages } from '../reads/records.js';
import { BEACON } from '../schema/chain.js';
import { areValuesEqual } from '../schema/codec.js';
import { DRAW, type Draw } from '../schema/draw.js';
import { DRAW_TABLE } from '../schema/proofs.js';
import { type CallOptions, waitUntil } from '../timing.js';
import { type VerifiedTickets, verifyAccountResult } from '../verify/account-tickets.js';
import { type DrawOptions, getBeaconHeight, verifyTickets, verifyWinners } from '../verify/draw.js';
import { checkClaims, openDrawProof, openPlayerProof } from '../verify/draw-proof.js';
import type { Verified } from '../verify/proofs.js';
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
    const draw = await reader.getValue(DRAW_TABLE, drawId, { signal });
    if (!['open', 'closed'].includes(draw.value.status.type)) return draw;
    await waitUntil(performance.now() + reader.roundIntervalMs / 2, signal);
  }
}

export async function verifyDraw(reader: Reader, drawId: number, options: DrawOptions) {
  const facts = await getDrawFacts(reader, drawId, options);
  const [{ draw }, { signal, onProgress }] = [facts, options];
  const tickets = await reader.readWithFailover(
    (attempt) =>
      verifyTickets(draw, fetchTicketPages(attempt, drawId, draw), { ...attempt, onProgress }),
    {
      signal,
      timeoutMs: reader.endpoints.readTimeoutMs + PURCHASE_TIMEOUT_MS * draw.purchaseCount,
      isHedged: false,
    },
  );
  onProgress?.({ stage: 'winners' });
  return verifyWinners({ ...facts, drawId, tickets });
}

export async function verifyDrawProofOnline(reader: Reader, text: string, options: DrawOptions) {
  const proof = openDrawProof(reader.view.keys.chainId, text);
  const facts = await getDrawFacts(reader, proof.drawId, options);
  if (proof.anchor && facts.draw.status.type === 'closed') {
    // The file holds the settled record, and the node may be one block behind that.
    const { state, record } = await reader.readWithFailover(
      (attempt) => fetchFinishedDraw(attempt, proof.drawId),
      options,
    );
    Object.assign(facts, { height: state.certificate.statement.height, state, draw: record });
  }
  return checkClaims(proof, facts, options);
}

export async function verifyAccountTickets(
  reader: Reader,
  drawId: number,
  account: number,
  options: CallOptions,
): Promise<VerifiedTickets> {
  // A node's refusal has no proof, so it would count as a failure of that node.
  const { status } = (await reader.getRecord(DRAW_TABLE, drawId, options)).record;
  if (status.type !== 'settled' && status.type !== 'refunded') {
    const message = `draw ${drawId} is ${status.type}, so its tickets have no result`;
    throw new VerificationError('draw_not_closed', message);
  }
  const { draw, purchases } = await reader.readWithFailover(
    (attempt) => fetchTicketProof(attempt, drawId, account),
    options,
  );
  const isSettled = draw.status.type === 'settled';
  const beacon = isSettled ? await getBeacon(reader, getBeaconHeight(drawId, draw), options) : null;
  return verifyAccountResult({ drawId, account, draw, beacon, purchases });
}

export async function exportPlayerProof(
  reader: Reader,
  drawId: number,
  account: number,
  options: CallOptions,
): Promise<string> {
  // A draw without winners is the caller's error, which must not count against a node.
  getBeaconHeight(drawId, (await reader.getRecord(DRAW_TABLE, drawId, options)).record);
  return reader.readWithFailover((attempt) => fetchPlayerProof(attempt, drawId, account), options);
}

export async function verifyPlayerProofOnline(
  reader: Reader,
  text: string,
  options: CallOptions,
): Promise<VerifiedTickets> {
  const { claims } = openPlayerProof(reader.view.keys.chainId, text);
  const { drawId } = claims;
  const { record } = await reader.readWithFailover(
    (attempt) => fetchFinishedDraw(attempt, drawId),
    options,
  );
  if (!areValuesEqual(DRAW, claims.draw, record)) {
    throw new VerificationError(
      'false_draw_record',
      `the proof's record is not that of draw ${drawId}`,
    );
  }
  const beacon = await getBeacon(reader, claims.beacon.height, options);
  if (!areValuesEqual(BEACON, claims.beacon, beacon)) {
    throw new VerificationError(
      'false_beacon',
      `the proof's beacon is not that of height ${beacon.height}`,
    );
  }
  return verifyAccountResult({ ...claims, beacon });
}

/** Proves the record and the beacon of a closed or settled draw. */
async function getDrawFacts(reader: Reader, drawId: number, { signal, onProgress }: DrawOptions) {
  onProgress?.({ stage: 'record' });
  const { state, record: draw } = await reader.getRecord(DRAW_TABLE, drawId, { signal });
  const beaconHeight = getBeaconHeight(drawId, draw);
  onProgress?.({ stage: 'beacon' });
  const beacon = await getBeacon(reader, beaconHeight, { signal });
  return { height: state.certificate.statement.height, state, draw, beacon };
}
