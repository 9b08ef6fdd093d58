/** The failures of one read, and the one among them that the read reports. */

import { type DervantaError, NodeError, ResponseError, VerificationError } from '../errors.js';
import { isUnknownName } from '../schema/codec.js';

/** The answers by which a node says that it cannot serve a request that another node may serve. */
const INCAPABLE_CODES = ['pruned', 'not_indexed'];
/** The answers by which a node says that the chain lacks the data. */
const ABSENT_CODES = ['no_receipt', 'not_final', 'not_found'];

/** Returns whether the node says that it keeps no such data. */
export function isNodeIncapable({ code }: DervantaError): boolean {
  return INCAPABLE_CODES.includes(code);
}

/** Returns whether the node says that the data does not exist, as a healthy node also may. */
export function isDataAbsent({ code }: DervantaError): boolean {
  return ABSENT_CODES.includes(code);
}

/** Returns whether a read failed because its answer has a variant that this SDK cannot decode. */
export function isUnsupported(error: unknown): boolean {
  if (error instanceof NodeError) return isUnknownName(error.cause);
  return error instanceof Error && isUnsupported(error.cause);
}

/** The most informative error of each node. */
export class ReadFailures<Node> {
  readonly #errors = new Map<Node, DervantaError>();

  recordError(node: Node, error: DervantaError): void {
    const previous = this.#errors.get(node);
    const getRank = (other: DervantaError) => (isNodeIncapable(other) ? 1 : rankError(other, true));
    if (!previous || getRank(error) >= getRank(previous)) this.#errors.set(node, error);
  }

  /** The lowest first height of the indexes that have answered `pruned`. */
  get firstHeight(): number | undefined {
    const height = Math.min(...[...this.#errors.values()].map(getFirstHeight));
    return height < Infinity ? height : undefined;
  }

  /**
   * Returns the failure that explains the read. A node that gave no answer may hold the data, so
   * its failure outranks `pruned` and `not_indexed`, and also a denial by fewer than
   * `confirmationCount` nodes.
   */
  selectFailure(confirmationCount: number): { node: Node; error: DervantaError } | undefined {
    const failures = [...this.#errors].map(([node, error]) => ({ node, error }));
    const isConfirmed =
      failures.filter(({ error }) => isDataAbsent(error)).length >= confirmationCount;
    return failures.sort(
      (left, right) =>
        rankError(right.error, isConfirmed) - rankError(left.error, isConfirmed) ||
        getFirstHeight(left.error) - getFirstHeight(right.error),
    )[0];
  }
}

function getFirstHeight(error: DervantaError): number {
  return (error instanceof ResponseError ? error.body.firstHeight : null) ?? Infinity;
}

function rankError(error: DervantaError, isAbsenceConfirmed: boolean): number {
  if (isNodeIncapable(error)) return error.code === 'pruned' ? -2 : -4;
  // A receipt without a state certificate outranks its denial by a node that lacks the block.
  if (error instanceof NodeError && error.code === 'not_final') return 4;
  // Nodes that have pruned a height contradict a single one that calls it not final.
  if (isDataAbsent(error) && !isAbsenceConfirmed) return error.code === 'not_final' ? -3 : -1;
  // Only the nodes that hold a pending transaction know of it.
  if (isDataAbsent(error)) return error.code === 'not_final' ? 4 : 3;
  if (error instanceof VerificationError) return 2;
  return error instanceof ResponseError ? 1 : 0;
}
