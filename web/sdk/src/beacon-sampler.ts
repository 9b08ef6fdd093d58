/** An application's random choices, which anybody can recompute from a beacon. */

import { utf8ToBytes } from '@noble/hashes/utils.js';
import { hashParts } from './crypto/hash.js';
import { Sampler } from './crypto/sampler.js';
import { checkArgument, defineInteger, defineList, HASH, TEXT, U53 } from './schema/codec.js';
import type { VerifiedBeacon } from './verify/beacon.js';

const MAX_ELEMENT_COUNT = 1_000_000;
const BOUND = defineInteger(1, Number.MAX_SAFE_INTEGER);
const WEIGHTS = defineList(U53, MAX_ELEMENT_COUNT, 1);

/** A deterministic stream of exactly uniform samples. Each call advances it. */
export class BeaconSampler {
  readonly #sampler: Sampler;

  /**
   * Each `context` has an independent stream. It must be fixed before the beacon exists: whoever
   * chooses it later can try values until the result suits them.
   */
  constructor(beacon: Pick<VerifiedBeacon, 'randomness'>, context: string) {
    const randomness = checkArgument('randomness', HASH, beacon.randomness);
    const contextBytes = utf8ToBytes(checkArgument('context', TEXT, context));
    this.#sampler = new Sampler(hashParts('dervanta/beacon-sample', randomness, contextBytes));
  }

  /** Returns an integer from 0 to `bound - 1`. */
  sampleBelow(bound: number): number {
    return Number(this.#sampler.sampleBelow(BigInt(checkArgument('bound', BOUND, bound))).value);
  }

  /** Returns an index of the integer `weights`, with a probability in proportion to its weight. */
  sampleWeighted(weights: readonly number[]): number {
    const total = checkArgument('weights', WEIGHTS, weights).reduce((sum, weight) => sum + weight);
    let remainder = this.sampleBelow(checkArgument('sum of weights', BOUND, total));
    return weights.findIndex((weight) => (remainder -= weight) < 0);
  }

  /** Returns `count` distinct integers below `population`, in random order. */
  sampleDistinct(population: number, count: number): number[] {
    const maxCount = Math.min(checkArgument('population', U53, population), MAX_ELEMENT_COUNT);
    checkArgument('count', defineInteger(0, maxCount), count);
    return this.#sampler.sampleDistinct(population, count).map(({ element }) => element);
  }
}
