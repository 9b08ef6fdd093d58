/** Assembles one player's proof file from the answers of one node. */

import { BEACON } from '../schema/chain.js';
import { defineRecord, type Parser, retainJson } from '../schema/codec.js';
import { GENESIS } from '../schema/genesis.js';
import { HISTORY_PROOF } from '../schema/history.js';
import { KEY_PATH } from '../schema/key-path.js';
import { getBeaconHeight } from '../verify/draw.js';
import { openPlayerProof, verifyPlayerProof } from '../verify/draw-proof.js';
import type { Attempt } from './attempt.js';
import { fetchTicketProof } from './history.js';

const HISTORY_RESPONSE = defineRecord({ proof: HISTORY_PROOF });

/** Returns the verified JSON text of the proof of `account` in the settled draw `drawId`. */
export async function fetchPlayerProof(
  attempt: Attempt,
  drawId: number,
  account: number,
): Promise<string> {
  const { view, node, signal } = attempt;
  const fetchJson = async (parser: Parser<unknown>, path: string, query?: Record<string, number>) =>
    (await node.fetchJson(retainJson(parser), { path, query }, signal)).json;

  const { state, draw, json } = await fetchTicketProof(attempt, drawId, account);
  const beaconHeight = getBeaconHeight(drawId, draw);
  const { leafCount, hash } = state.summary.history;
  const [{ chainId }, checkpoint] = [view.keys, view.keys.findPublicRoot(Date.now())];
  const [genesis, beacon, history, keyPath] = await Promise.all([
    fetchJson(GENESIS, 'genesis'),
    fetchJson(BEACON, `beacons/${beaconHeight}`),
    fetchJson(HISTORY_RESPONSE, `history/blocks/${beaconHeight - 1}`, { root_height: leafCount }),
    checkpoint &&
      fetchJson(KEY_PATH, 'key-path', {
        from: checkpoint.height,
        group: state.certificate.groupId,
      }),
  ]);
  const proof = {
    chain_id: chainId,
    draw_id: drawId,
    account,
    genesis,
    anchor: {
      history_root: { leaf_count: leafCount, hash },
      draw: json.draw,
      beacon: { history: history.proof, headers: [] },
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
