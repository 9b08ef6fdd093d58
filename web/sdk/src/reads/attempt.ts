/** Each module here reads from one node and verifies its answer. The client adds failover. */

import type { ChainView } from '../chain-view.js';
import type { NodeClient } from '../network/node-client.js';
import type { MerkleRoot } from '../schema/chain.js';

/** Number of requests that one read has in flight. Browsers open six HTTP/1.1 connections to a host. */
export const CONCURRENT_REQUEST_COUNT = 4;

/** One attempt of a read. */
export interface Attempt {
  view: ChainView;
  node: NodeClient;
  signal: AbortSignal;
  /** The trusted last history root of a replaced chain. Without it, a certified state supplies the root. */
  finalRoot?: MerkleRoot;
}
