/** The protocol version of a verified state. */

import { findRoot } from './market-proofs.js';
import type { TableRoots } from './proofs.js';

/** The version with which a new chain starts. */
export const LATEST_PROTOCOL_VERSION = 6;
/** The tree has one leaf for each version from 5 that has started. */
const VERSION_TREE = { rootKind: 3 };

/** Returns the version of the state with `summary`, or 4 for an earlier one. */
export function getProtocolVersion(summary: Pick<TableRoots, 'extension'>): number {
  return 4 + (findRoot(summary, VERSION_TREE)?.leafCount ?? 0);
}
