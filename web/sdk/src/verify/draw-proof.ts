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
  type Parser,
  U32,
} from '../schema/codec.js';
import { type Purchase, WINNERS } from '../schema/ledger.js';
import { defineLeafProof, DRAW_TABLE } from '../schema/proofs.js';
import { TICKET_PAGE_SIZE } from '../schema/responses.js';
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

const PURCHASE_PAIR = definePair(U32, U32);
const DRAW_PROOF_FIELDS = defineRecord({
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
});

type DrawProof = ReturnType<typeof DRAW_PROOF_FIELDS.parse> & { purchases: unknown[] };

/** Leaves the purchases unchecked, so that they can be converted one page at a time. */
const DRAW_PROOF: Parser<DrawProof> = {
  parse(json) {
    const fields = DRAW_PROOF_FIELDS.parse(json);
    const { purchases } = json as { purchases: unknown };
    if (!Array.isArray(purchases)) throw new FormatError('expected a list', ['purchases']);
    return { ...fields, purchases };
  },
};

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
  const proof = parseJson(DRAW_PROOF, text);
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
  const tickets = await verifyTickets(draw, parsePurchasePages(proof.purchases), options);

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

function* parsePurchasePages(pairs: unknown[]): Generator<Purchase[]> {
  for (let firstIndex = 0; firstIndex < pairs.length; firstIndex += TICKET_PAGE_SIZE) {
    const page = pairs.slice(firstIndex, firstIndex + TICKET_PAGE_SIZE);
    yield convertField('purchases', () =>
      page.map((pair, index) => {
        const [buyer, ticketCount] = checkArgument(firstIndex + index, PURCHASE_PAIR, pair);
        return { buyer, ticketCount };
      }),
    );
  }
}
