/** The first read of a client. */

import type { PrefetchedState } from '../chain-view.js';
import type { NodeClient } from '../network/node-client.js';
import type { Hex } from '../schema/codec.js';
import { GENESIS, GENESIS_QUERY, type Genesis } from '../schema/genesis.js';
import { STATE_RESPONSE } from '../schema/responses.js';
import { Deadline } from '../timing.js';
import { checkGenesis } from '../verify/genesis.js';

/** Time by which the state may follow the genesis header. After it, a hedged read is faster. */
const PREFETCH_TIMEOUT_MS = 300;

/** Returns the genesis header of `chainId`, and requests the node's state at the same time. */
export async function fetchGenesis(
  chainId: Hex,
  node: NodeClient,
  signal: AbortSignal,
): Promise<{ genesis: Genesis; prefetch: Promise<PrefetchedState | undefined> }> {
  const response = node.fetchJson(GENESIS, { path: 'genesis', query: GENESIS_QUERY }, signal);
  // It outlives `signal`, which aborts when the read returns.
  const deadline = new Deadline(node.timeoutMs);
  const prefetch = node
    .fetchJson(STATE_RESPONSE, { path: 'state', query: { allow_stale: true } }, deadline.signal)
    .then(({ state }) => ({ node, state }))
    .catch(() => undefined)
    .finally(() => deadline.release());
  try {
    const genesis = await response;
    checkGenesis(chainId, genesis);
    if (!deadline.signal.aborted) deadline.restart(PREFETCH_TIMEOUT_MS);
    return { genesis, prefetch };
  } catch (error) {
    deadline.release();
    throw error;
  }
}
