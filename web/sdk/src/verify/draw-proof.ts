/** Offline verification of the file that `dervanta draw export` writes. */

import { FormatError, VerificationError } from '../errors.js';
import {
  BEACON,
  CERTIFIED_STATE,
  CHECKPOINT,
  type Checkpoint,
  GENESIS,
  KEY_UPDATE,
} from '../schema/chain.js';
import {
  checkArgument,
  convertField,
  defineInteger,
  defineList,
  defineOptional,
  definePair,
  defineRecord,
  HASH,
  type Hex,
  parseJson,
  U32,
} from '../schema/codec.js';
import { type Purchase, WINNERS } from '../schema/ledger.js';
import { defineLeafProof, DRAW_TABLE } from '../schema/proofs.js';
import { yieldToEventLoop } from '../timing.js';
import { getBeaconKeyHeight, verifyBeacon } from './beacon.js';
import {
  areWinnersEqual,
  type DrawOptions,
  getBeaconHeight,
  type VerifiedDraw,
  verifyTickets,
  verifyWinners,
} from './draw.js';
import { checkGenesis, countKeys, KeyHistory } from './key-history.js';
import { checkHeight, verifyRecord } from './proofs.js';

const DRAW_PROOF_VERSION = 1;
/** Maximum number of group keys in a proof's genesis and key updates together. */
const MAX_KEY_COUNT = 2 ** 16;
/** Maximum number of characters in a proof. */
const MAX_PROOF_LENGTH = 512 * 1024 * 1024;
/** Number of characters of the ticket list that are parsed at once: about 10,000 purchases. */
const CHUNK_LENGTH = 100_000;

const PURCHASE_PAIRS = defineList(definePair(U32, U32), CHUNK_LENGTH);
/** The proof after `splitProof` has emptied `purchases`. */
const DRAW_PROOF = defineRecord({
  version: defineInteger(DRAW_PROOF_VERSION, DRAW_PROOF_VERSION),
  chainId: HASH,
  drawId: U32,
  winners: WINNERS,
  genesis: GENESIS,
  checkpoint: defineOptional(CHECKPOINT),
  keyUpdates: defineList(KEY_UPDATE, MAX_KEY_COUNT),
  state: CERTIFIED_STATE,
  record: defineLeafProof(DRAW_TABLE.leaf),
  beacon: BEACON,
  purchases: defineList(U32, 0),
});
/** The same text with one placeholder instead of the removed elements. */
const PLACEHOLDER_PROOF = defineRecord({ purchases: defineList(U32, 1, 1) });

type DrawProof = ReturnType<typeof DRAW_PROOF.parse>;

/** The roots of trust of an offline verification. */
export interface DrawProofOptions extends DrawOptions {
  chainId: Hex;
  /** Required if the proof starts at a checkpoint, which it replaces. Otherwise ignored. */
  checkpoint?: Checkpoint;
}

/** Verifies the JSON `text` of a draw proof, without I/O or a clock. */
export async function verifyDrawProof(
  text: string,
  options: DrawProofOptions,
): Promise<VerifiedDraw> {
  const chainId = checkArgument('chainId', HASH, options.chainId);
  options.onProgress?.({ stage: 'record' });
  const { fieldsText, pairsText } = splitProof(text);
  const proof = parseJson(DRAW_PROOF, fieldsText);
  const { drawId, state } = proof;
  checkGenesis(proof.chainId, proof.genesis);
  const keys = await followKeys(proof, options);
  keys.verifyState(state);
  const draw = verifyRecord(state.summary.ledger, DRAW_TABLE, drawId, proof.record);

  const beaconHeight = getBeaconHeight(drawId, draw);
  options.onProgress?.({ stage: 'beacon' });
  checkHeight(beaconHeight, proof.beacon.height);
  const beacon = verifyBeacon(
    chainId,
    keys.getKeys(getBeaconKeyHeight(beaconHeight)),
    proof.beacon,
  );
  const tickets = await verifyTickets(draw, parsePurchasePages(pairsText), options);

  options.onProgress?.({ stage: 'winners' });
  const result = verifyWinners({ drawId, state, draw, tickets, beacon });
  if (!areWinnersEqual(proof.winners, result.winners)) {
    const message = "the proof's winners differ from the recomputed winners";
    throw new VerificationError('false_winner', message);
  }
  return result;
}

/** The hash chain authenticates the changes below a checkpoint, and signatures those above it. */
async function followKeys(
  proof: DrawProof,
  { chainId, checkpoint, signal }: DrawProofOptions,
): Promise<KeyHistory> {
  const { genesis, keyUpdates } = proof;
  if (proof.checkpoint && !checkpoint) {
    const message = `the proof starts at a checkpoint of height ${proof.checkpoint.height}; supply a trusted checkpoint`;
    throw new VerificationError('untrusted_checkpoint', message);
  }
  const keyCount = keyUpdates.reduce(
    (count, update) => count + countKeys(update),
    genesis.groupKeys.length,
  );
  if (keyCount > MAX_KEY_COUNT) {
    throw new FormatError(`expected at most ${MAX_KEY_COUNT} group keys; found ${keyCount}`);
  }
  const keys = new KeyHistory(chainId, genesis, proof.checkpoint ? checkpoint : undefined);
  if (proof.checkpoint) keys.prependChanges(keyUpdates.flatMap((update) => update.changes));
  for (const update of keyUpdates) {
    keys.applyUpdate(update);
    await yieldToEventLoop(signal);
  }
  return keys;
}

/**
 * Separates the elements of `purchases` from the other fields. Parsed at once, a long list would
 * block the event loop and take an array for each purchase. The certified hash checks the result.
 */
function splitProof(text: string): { fieldsText: string; pairsText: string } {
  if (text.length > MAX_PROOF_LENGTH) {
    throw new FormatError(`expected at most ${MAX_PROOF_LENGTH} characters`);
  }
  const key = /"purchases"\s*:\s*\[/.exec(text);
  const startIndex = key ? key.index + key[0].length : text.length;
  // The list ends at once, or where its bracket follows that of a pair.
  const end = /^\s*\]|\]\s*\]/.exec(text.slice(startIndex));
  if (!end) throw new FormatError('expected a draw proof with a list of purchases');
  const endIndex = startIndex + end.index + end[0].length - 1;
  const [prefix, suffix] = [text.slice(0, startIndex), text.slice(endIndex)];
  // The match may be a nested or a repeated key, which would leave the field that a JSON parser
  // returns unchecked. It is that field only if the field's length follows the replacement.
  parseJson(PLACEHOLDER_PROOF, `${prefix}0${suffix}`);
  return { fieldsText: prefix + suffix, pairsText: text.slice(startIndex, endIndex).trim() };
}

function* parsePurchasePages(pairsText: string): Generator<Purchase[]> {
  for (let startIndex = 0; startIndex < pairsText.length;) {
    const endIndex = pairsText.indexOf(']', startIndex + CHUNK_LENGTH) + 1 || pairsText.length;
    const chunk = pairsText.slice(startIndex, endIndex).replace(/^\s*,/, '');
    const pairs = convertField('purchases', () => parseJson(PURCHASE_PAIRS, `[${chunk}]`));
    yield pairs.map(([buyer, ticketCount]) => ({ buyer, ticketCount }));
    startIndex = endIndex;
  }
}
