/**
 * The nodes that have delivered receipts. A client cannot learn the health of 10,000 nodes, but it
 * can keep to a few hundred that work. Each client finds its own, which spreads the load.
 */

/** Few enough that a busy client finds those that turn faulty within about a round. */
const MAX_PREFERRED_COUNT = 256;
/** Upper bound of the number of members with which the preference applies in full. */
const MAX_MIN_COUNT = 128;
/** Share of the attempts that ignore the preference, so that nodes that recover are found. */
const EXPLORATION_PROBABILITY = 1 / 128;

export class PreferredNodes<T> {
  #nodes: T[] = [];
  /**
   * With fewer members, the preference applies to proportionally fewer attempts, so no member gets
   * much more than one in this many. It is attainable with 30% faulty nodes.
   */
  readonly #minCount: number;

  constructor(endpointCount: number) {
    this.#minCount = Math.min(Math.ceil((endpointCount * 3) / 5), MAX_MIN_COUNT);
  }

  /** Adds `node`, in place of a random member if the set is full. */
  addNode(node: T): void {
    if (this.#nodes.includes(node)) return;
    if (this.#nodes.length < MAX_PREFERRED_COUNT) this.#nodes.push(node);
    else this.#nodes[sampleIndex(MAX_PREFERRED_COUNT)] = node;
  }

  removeNode(node: T): void {
    this.#nodes = this.#nodes.filter((other) => other !== node);
  }

  /** Returns `count` random members, or none if the attempt should choose among all nodes. */
  sampleNodes(count: number): T[] {
    const nodes = this.#nodes;
    if (sampleIndex(this.#minCount) >= nodes.length || Math.random() < EXPLORATION_PROBABILITY) {
      return [];
    }
    return Array.from({ length: count }, () => nodes[sampleIndex(nodes.length)] as T);
  }
}

/** Returns a uniformly random integer below `length`. */
export function sampleIndex(length: number): number {
  return Math.floor(Math.random() * length);
}
