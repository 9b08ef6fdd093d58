/** Assembles one player's proof file from the answers of one node. */

import { VerificationError } from '../errors.js';
import { BEACON, type CertifiedState } from '../schema/chain.js';
import { defineRecord, type Parser, retainJson } from '../schema/codec.js';
import { GENESIS, GENESIS_QUERY } from '../schema/genesis.js';
import { HISTORY_PROOF } from '../schema/history.js';
import { KEY_PATH } from '../schema/key-path.js';
import { createUntrustedGroupError } from '../trust/state-checks.js';
import { hasLongSteps, PARTIAL_PATH_STEP_COUNT } from '../trust/trust-root.js';
import type { VerifiedTickets } from '../verify/account-tickets.js';
import { getBeaconHeight } from '../verify/draw.js';
import { openPlayerProof, verifyPlayerProof } from '../verify/draw-proof.js';
import type { Attempt } from './attempt.js';
import { fetchTicketProof } from './history.js';

const HISTORY_RESPONSE = defineRecord({ proof: HISTORY_PROOF });

/**
 * The number of nodes that an export still replaces for short steps of a key path. Sustained exits
 * shorten every node's steps, so the export then accepts them.
 */
export interface ShortPathBudget {
  remainingCount: number;
}

/** Returns the verified JSON text of a proof of the verified `tickets` in a settled draw. */
export async function fetchPlayerProof(
  attempt: Attempt,
  tickets: VerifiedTickets,
  shortPaths: ShortPathBudget,
): Promise<string> {
  const [{ view, node, signal }, { drawId, account }] = [attempt, tickets];
  const fetchJson = async (parser: Parser<unknown>, path: string, query?: Record<string, number>) =>
    (await node.fetchJson(retainJson(parser), { path, query }, signal)).json;

  const { state, draw, purchases, json } = await fetchTicketProof(attempt, drawId, account);
  if (purchases.length < tickets.purchases.length)
    throw new VerificationError('missing_field', `the proof omits a ticket of account ${account}`);
  const beaconHeight = getBeaconHeight(drawId, draw);
  const previousBeacon = findPreviousBeaconJson(json.draw);
  const { leafCount, hash } = state.summary.history;
  const [{ chainId }, checkpoint] = [view.keys, view.keys.findPublicRoot(Date.now())];
  const [genesis, beacon, history, keyPath] = await Promise.all([
    fetchJson(GENESIS, 'genesis', GENESIS_QUERY),
    previousBeacon ? Promise.resolve(previousBeacon) : fetchJson(BEACON, `beacons/${beaconHeight}`),
    !previousBeacon &&
      beaconHeight > 1 &&
      fetchJson(HISTORY_RESPONSE, `history/blocks/${beaconHeight - 1}`, { root_height: leafCount }),
    checkpoint && fetchKeyPathJson(attempt, checkpoint.height, state.certificate, shortPaths),
  ]);
  const proof = {
    chain_id: chainId,
    draw_id: drawId,
    account,
    genesis,
    anchor: {
      history_root: { leaf_count: leafCount, hash },
      draw: json.draw,
      beacon: history ? { history: history.proof, headers: [] } : null,
      certification: keyPath ? { key_path: keyPath, state: json.state } : null,
    },
    beacon,
    leaves: json.leaves,
  };
  // `parseJson` has quoted a close time above 2^53, which is a number in the format.
  const text = JSON.stringify(proof).replace(/("close_time_ms":)"(\d+)"/g, '$1$2');
  if (checkpoint) await verifyPlayerProof(text, { chainId, checkpoint, signal });
  else openPlayerProof(chainId, text);
  return text;
}

/** Returns the JSON of the beacon in the `previous_beacon` rule of a finished draw's proof, if any. */
function findPreviousBeaconJson(proofJson: unknown): unknown {
  type RuleJson = { previous_beacon?: { beacon: unknown } };
  const { record } = proofJson as { record: { leaf: { draw: { rules: RuleJson[] } } } };
  return record.leaf.draw.rules.at(-1)?.previous_beacon?.beacon;
}

/** Returns the JSON of the whole, unverified path from `startHeight` to the signer of `certificate`. */
export async function fetchKeyPathJson(
  { view, node, signal }: Attempt,
  startHeight: number,
  certificate: CertifiedState['certificate'],
  shortPaths: ShortPathBudget,
) {
  const [{ groupId }, acceptsShortSteps] = [certificate, shortPaths.remainingCount <= 0];
  const parts: Record<string, unknown>[] = [];
  for (let height = startHeight; ;) {
    const request = { path: 'key-path', query: { from: height, group: groupId } };
    const { value: path, json } = await node.fetchJson(retainJson(KEY_PATH), request, signal);
    parts.push(json);
    if (path.groupKeys.some((key) => key.groupId === groupId)) {
      const steps = parts.flatMap((part) => part.steps);
      return { start_keys: parts[0]?.start_keys, steps, group_keys: json.group_keys };
    }
    // Full parts that ascend towards the certified height bound the number of requests.
    const endHeight = path.steps.at(-1)?.certificate.statement.height ?? height;
    const isProgress =
      path.steps.length >= PARTIAL_PATH_STEP_COUNT &&
      height + path.steps.length <= endHeight &&
      endHeight <= certificate.statement.height;
    if (!isProgress || !(acceptsShortSteps || hasLongSteps(view.keys.genesis, height, path))) {
      shortPaths.remainingCount--;
      throw createUntrustedGroupError(certificate);
    }
    height = endHeight;
  }
}
