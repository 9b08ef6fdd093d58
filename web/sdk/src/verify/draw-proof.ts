/** Verification of the file that `dervanta draw export` writes. */

import { areRootsEqual } from '../crypto/merkle.js';
import { filterRules } from '../draw.js';
import { NotAnchoredError, requireField, VerificationError } from '../errors.js';
import { BEACON, type Beacon, type CertifiedState } from '../schema/chain.js';
import { areValuesEqual, checkArgument, HASH, type Hex } from '../schema/codec.js';
import {
  type ClosedDrawAnchor,
  type DrawAnchor,
  type DrawProof,
  parseDrawProof,
  parsePlayerProof,
  VERSION_1_DRAW,
} from '../schema/draw-proof.js';
import { DRAW, type Draw } from '../schema/draw.js';
import { DRAW_TABLE } from '../schema/proofs.js';
import { checkOptions } from '../schema/unknown-keys.js';
import {
  type Checkpoint,
  convertCheckpointOption,
  createGenesisCheckpoint,
  hashHistoryRoot,
  isExpired,
} from '../trust/checkpoint.js';
import { startsAtCheckpoint, verifyKeyPath } from '../trust/key-path.js';
import {
  checkCertificate,
  checkStateRoot,
  computeStateRoot,
  createUntrustedGroupError,
} from '../trust/state-checks.js';
import {
  type VerifiedTickets,
  verifyAccountPurchases,
  verifyAccountResult,
} from './account-tickets.js';
import {
  type VerifiedBeacon,
  verifyBeaconProof,
  verifyFirstBeacon,
  verifyPreviousBeacon,
} from './beacon.js';
import {
  areWinnersEqual,
  type DrawOptions,
  getBeaconHeight,
  type VerifiedDraw,
  verifyTickets,
  verifyWinners,
} from './draw.js';
import { checkGenesis, computeChainId } from './genesis.js';
import { checkHeight, verifyFinishedDraw, verifyRecord } from './proofs.js';

/** The roots of trust of an offline verification. */
export interface DrawProofOptions extends DrawOptions {
  chainId: Hex;
  /** The checkpoint that the proof is anchored to, or an unexpired one at which it starts. */
  checkpoint?: Checkpoint | string;
}

const DRAW_PROOF_OPTION_KEYS = { chainId: true, checkpoint: true, onProgress: true } as const;

/**
 * Verifies the JSON `text` of a draw proof without a node. A `NotAnchoredError` means that no root
 * of trust confirms it; `Client.verifyDrawProof` then decides it.
 */
export async function verifyDrawProof(
  text: string,
  options: DrawProofOptions,
): Promise<VerifiedDraw> {
  checkOptions(options, DRAW_PROOF_OPTION_KEYS);
  const checkpoint = convertCheckpointOption(options.checkpoint);
  options.onProgress?.({ stage: 'record' });
  const chainId = checkArgument('chainId', HASH, options.chainId);
  const proof = openDrawProof(chainId, text);
  const { anchor, closedAnchor } = proof;
  if (closedAnchor) {
    const { state, keyPath } = closedAnchor;
    const facts = {
      ...openClosedAnchor(proof, closedAnchor, options),
      height: state.certificate.statement.height,
      state,
    };
    checkFacts(proof, facts);
    const result = await checkClaims(proof, facts, options);
    // A checkpoint's history hash does not cover the draw table, so only a signature counts.
    if (
      await confirmCertification(proof, keyPath && { keyPath, state }, checkpoint, options.signal)
    )
      return result;
    throw new NotAnchoredError();
  }
  if (!anchor) throw new NotAnchoredError();
  const { draw, beacon } = openAnchor(proof, anchor, options);
  const facts = { height: anchor.historyRoot.leafCount, state: null, draw, beacon };
  checkFacts(proof, facts);
  const result = await checkClaims(proof, facts, options);
  if (hasFinalRoot(chainId, proof)) return result;
  return { ...result, state: await confirmAnchor(proof, anchor, checkpoint, options.signal) };
}

/** Verifies the JSON `text` of one player's proof without a node, like {@link verifyDrawProof}. */
export async function verifyPlayerProof(
  text: string,
  options: DrawProofOptions,
): Promise<VerifiedTickets> {
  checkOptions(options, DRAW_PROOF_OPTION_KEYS);
  const checkpoint = convertCheckpointOption(options.checkpoint);
  const chainId = checkArgument('chainId', HASH, options.chainId);
  const { proof, claims } = openPlayerProof(chainId, text, options);
  // An unconfirmed record could claim more prizes than any draw has.
  if (!hasFinalRoot(chainId, proof))
    await confirmAnchor(proof, proof.anchor, checkpoint, options.signal);
  return verifyAccountResult(claims);
}

/** Parses a player's proof, and checks it up to its history root, which is not confirmed yet. */
export function openPlayerProof(chainId: Hex, text: string, options: DrawOptions = {}) {
  const proof = parsePlayerProof(text);
  checkChain(chainId, proof);
  const { drawId, account, anchor } = proof;
  const { draw, beacon } = openAnchor(proof, anchor, options);
  const tickets = verifyAccountPurchases(draw, account, proof.leaves);
  if (tickets.purchases.length === 0 && !tickets.isComplete) {
    const message = `the proof has no ticket of account ${account}, so it proves no result`;
    throw new VerificationError('missing_field', message);
  }
  return { proof, claims: { drawId, account, draw, beacon, ...tickets } };
}

/** Returns the record and the beacon that the history root of `anchor` commits to. */
export function openAnchor(
  proof: Pick<DrawProof, 'chainId' | 'genesis' | 'drawId' | 'beacon'>,
  anchor: DrawAnchor,
  options: DrawOptions = {},
): { draw: Draw; beacon: VerifiedBeacon } {
  const draw = verifyFinishedDraw(anchor.historyRoot, proof.drawId, anchor.draw);
  return verifyDrawBeacon(proof, draw, anchor, options);
}

/** Returns the record and the beacon that the unconfirmed state of a closed anchor commits to. */
export function openClosedAnchor(
  proof: DrawProof,
  { state, record, beacon }: ClosedDrawAnchor,
  options: DrawOptions = {},
): { draw: Draw; beacon: VerifiedBeacon } {
  const draw = verifyRecord(state.summary, DRAW_TABLE, proof.drawId, record);
  if (proof.anchor || draw?.status.type !== 'closed') {
    const message = `closed_anchor requires a closed record of draw ${proof.drawId}, and no anchor`;
    throw new VerificationError('false_draw_record', message);
  }
  return verifyDrawBeacon(proof, draw, { historyRoot: state.summary.history, beacon }, options);
}

/** Verifies that the file's beacon decides `draw`, with the inputs in `anchor`. */
function verifyDrawBeacon(
  {
    chainId,
    genesis,
    drawId,
    beacon,
  }: Pick<DrawProof, 'chainId' | 'genesis' | 'drawId' | 'beacon'>,
  draw: Draw,
  anchor: Pick<DrawAnchor, 'historyRoot' | 'beacon'>,
  { onProgress }: DrawOptions,
): { draw: Draw; beacon: VerifiedBeacon } {
  checkHeight(getBeaconHeight(drawId, draw), beacon.height);
  onProgress?.({ stage: 'beacon' });
  const previousBeacon = verifyPreviousBeacon(draw);
  if (!previousBeacon && beacon.height > 1) {
    const beaconProof = requireField(anchor.beacon, 'beacon proof');
    return { draw, beacon: verifyBeaconProof(chainId, anchor.historyRoot, beaconProof, beacon) };
  }
  if (anchor.beacon)
    throw new VerificationError(
      'invalid_beacon',
      `the beacon at height ${beacon.height} has an invalid proof`,
    );
  if (!previousBeacon)
    return { draw, beacon: verifyFirstBeacon(chainId, genesis.groupKeys, beacon) };
  checkStatedBeacon(beacon, previousBeacon);
  return { draw, beacon: previousBeacon };
}

/** Parses the proof `text`, and checks that it belongs to the chain `chainId`. */
export function openDrawProof(chainId: Hex, text: string): DrawProof {
  const proof = parseDrawProof(text);
  checkChain(chainId, proof);
  return proof;
}

/** Returns whether the genesis of `trustedChainId` lists the file's history root as the end of its chain. */
export function hasFinalRoot(
  trustedChainId: Hex,
  { chainId, anchor }: Pick<DrawProof, 'chainId' | 'anchor'>,
): boolean {
  if (!anchor?.successor || computeChainId(anchor.successor) !== trustedChainId) return false;
  return (anchor.successor.previousChains ?? []).some(
    (end) => end.chainId === chainId && areRootsEqual(end.history, anchor.historyRoot),
  );
}

/** Fails unless `proof` belongs to the chain `trustedChainId`, or to one that it has replaced. */
function checkChain(
  trustedChainId: Hex,
  proof: Pick<DrawProof, 'chainId' | 'anchor' | 'genesis'>,
): void {
  if (!hasFinalRoot(trustedChainId, proof)) checkGenesis(trustedChainId, proof.genesis);
  checkGenesis(proof.chainId, proof.genesis);
}

function checkStatedBeacon(stated: Beacon, expected: Beacon): void {
  if (areValuesEqual(BEACON, stated, expected)) return;
  const message = `the proof's beacon is not that of height ${expected.height}`;
  throw new VerificationError('false_beacon', message);
}

/** Compares the beacon and the record that `proof` states with the proven ones. */
export function checkFacts(
  proof: Pick<DrawProof, 'drawId' | 'anchor' | 'beacon'> & Partial<Pick<DrawProof, 'record'>>,
  { draw, beacon }: Pick<VerifiedDraw, 'draw' | 'beacon'>,
): void {
  const { drawId, anchor, record } = proof;
  // The group ID of a version 1 beacon is not proven, so a node's false one must not fail a true file.
  const [previous] = filterRules(draw.rules, 'previous_beacon');
  const { groupId } = beacon.selection || previous ? beacon : proof.beacon;
  checkStatedBeacon(proof.beacon, { ...beacon, groupId });
  if (
    (anchor && !areValuesEqual(DRAW, anchor.draw.record.leaf.draw, draw)) ||
    record?.leaf.some((stated) => !areValuesEqual(VERSION_1_DRAW, stated, draw))
  ) {
    throw new VerificationError(
      'false_draw_record',
      `the proof's record is not that of draw ${drawId}`,
    );
  }
}

/** Compares the tickets and the winners of `proof` with those that follow from the proven `facts`. */
export async function checkClaims(
  proof: DrawProof,
  facts: Pick<VerifiedDraw, 'height' | 'state' | 'draw' | 'beacon'>,
  options: DrawOptions,
): Promise<VerifiedDraw> {
  const { drawId } = proof;
  const tickets = await verifyTickets(facts.draw, proof.purchasePages, options);
  options.onProgress?.({ stage: 'winners' });
  const result = verifyWinners({ ...facts, drawId, tickets });
  if (!areWinnersEqual(proof.winners, result.winners)) {
    const message = "the proof's winners differ from the recomputed winners";
    throw new VerificationError('false_winner', message);
  }
  return result;
}

/**
 * Checks that the verifier's own root of trust and clock confirm the history root of `anchor`.
 * Returns the certified state, unless `checkpoint` commits to that root itself.
 */
async function confirmAnchor(
  proof: Pick<DrawProof, 'chainId' | 'genesis'>,
  { historyRoot, certification }: DrawAnchor,
  checkpoint: Checkpoint | undefined,
  signal: AbortSignal | undefined,
): Promise<CertifiedState | null> {
  const isCommitted = checkpoint?.historyHash === hashHistoryRoot(proof.chainId, historyRoot);
  const state = await confirmCertification(proof, certification, checkpoint, signal);
  if (!state) {
    if (isCommitted) return null;
    throw new NotAnchoredError();
  }
  if (areRootsEqual(state.summary.history, historyRoot)) return isCommitted ? null : state;
  throw new VerificationError('invalid_path', "the proof's history root is not the certified one");
}

/** Returns the verified state of `certification`, or `null` if it starts at no unexpired root. */
async function confirmCertification(
  { chainId, genesis }: Pick<DrawProof, 'chainId' | 'genesis'>,
  certification: DrawAnchor['certification'],
  checkpoint: Checkpoint | undefined,
  signal: AbortSignal | undefined,
): Promise<CertifiedState | null> {
  const start =
    certification &&
    [createGenesisCheckpoint(chainId, genesis), checkpoint].find(
      (root) =>
        root &&
        !isExpired(root, genesis, Date.now()) &&
        startsAtCheckpoint(chainId, root, certification.keyPath),
    );
  if (!start) return null;
  const { keyPath, state } = certification;
  await verifyKeyPath(chainId, start, keyPath, signal);
  const { certificate, summary } = state;
  checkStateRoot(certificate.statement, computeStateRoot(summary));
  const signer = keyPath.groupKeys.find(({ groupId }) => groupId === certificate.groupId);
  if (!signer) throw createUntrustedGroupError(certificate);
  checkCertificate(chainId, certificate, signer);
  return state;
}
