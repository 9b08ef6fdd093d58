/** Finds the nearest of the regions that an endpoint list states. */

import * as codec from '../schema/codec.js';
import { Deadline, waitForResult, waitUntil } from '../timing.js';
import type { NodeClient } from './node-client.js';

/** Times at which another node of each region is asked, since the previous one may be down. */
const WAVE_DELAYS_MS = [0, 60, 500];
const PROBE_TIMEOUT_MS = 1000;
/** Age after which a probe is repeated, since the client may have moved. */
const MAX_PROBE_AGE_MS = 60_000;
/** The same while no node of its region is usable. */
const MAX_UNUSABLE_PROBE_AGE_MS = 5000;
/**
 * Age up to which calls start at the node that answered a probe, whose connection is open. Later
 * calls spread over its region.
 */
const FRESH_PROBE_AGE_MS = 1000;
/** A probe measures only the time of the answer. */
const ANY_STATUS = codec.defineRecord({});

export class RegionProbe<Node extends NodeClient> {
  readonly #nodesByRegion = new Map<number | undefined, Node[]>();
  /** The node that answered the last probe first. */
  #winner: Node | undefined;
  #endTimeMs = -Infinity;
  /** Concurrent calls share one probe. */
  #runningProbe: Promise<void> | undefined;

  constructor(
    nodes: readonly Node[],
    private readonly isUsable: (node: Node) => boolean,
  ) {
    for (const node of nodes.filter(({ region }) => region !== undefined)) {
      const regionNodes = this.#nodesByRegion.get(node.region) ?? [];
      regionNodes.push(node);
      this.#nodesByRegion.set(node.region, regionNodes);
    }
  }

  get hasSeveralRegions(): boolean {
    return this.#nodesByRegion.size > 1;
  }

  /**
   * Returns up to `count` random, usable nodes of the nearest region, starting with one to which a
   * connection is open. It probes the regions if necessary.
   */
  async sampleNearNodes(count: number, signal: AbortSignal, connectedNode?: Node): Promise<Node[]> {
    const nodes = this.#sampleKnownNodes(count, connectedNode);
    const maxAgeMs = nodes.length === 0 ? MAX_UNUSABLE_PROBE_AGE_MS : MAX_PROBE_AGE_MS;
    if (performance.now() - this.#endTimeMs < maxAgeMs) return nodes;
    this.#runningProbe ??= this.#probeRegions().finally(() => (this.#runningProbe = undefined));
    // The caller's next request reports an abort.
    await waitForResult(this.#runningProbe, signal).catch(() => undefined);
    return this.#sampleKnownNodes(count, connectedNode);
  }

  #sampleKnownNodes(count: number, connectedNode: Node | undefined): Node[] {
    const isFresh = performance.now() - this.#endTimeMs < FRESH_PROBE_AGE_MS;
    const firstNode = isFresh ? this.#winner : connectedNode;
    const candidates = (this.#nodesByRegion.get(this.#winner?.region) ?? []).filter(this.isUsable);
    const firstNodes = candidates.filter((node) => node === firstNode);
    const otherNodes = candidates.filter((node) => node !== firstNode);
    return [...firstNodes, ...sampleDistinct(otherNodes, count - firstNodes.length)];
  }

  async #probeRegions(): Promise<void> {
    const [startTimeMs, deadline] = [performance.now(), new Deadline(PROBE_TIMEOUT_MS)];
    const probeNode = async (node: Node, waveIndex: number): Promise<Node> => {
      await waitUntil(startTimeMs + (WAVE_DELAYS_MS[waveIndex] ?? 0), deadline.signal);
      await node.fetchJson(ANY_STATUS, { path: 'status' }, deadline.signal);
      return node;
    };
    const attempts = [...this.#nodesByRegion.values()].flatMap((nodes) =>
      sampleDistinct(nodes, WAVE_DELAYS_MS.length).map(probeNode),
    );
    this.#winner = await Promise.any(attempts).catch(() => undefined);
    this.#endTimeMs = performance.now();
    deadline.release();
  }
}

/** Returns up to `count` distinct random elements of `values`. */
function sampleDistinct<T>(values: readonly T[], count: number): T[] {
  const remaining = [...values];
  return Array.from({ length: count }).flatMap(() =>
    remaining.splice(Math.floor(Math.random() * remaining.length), 1),
  );
}
