/** Unbiased sampling from a seed, for group selection and draw winners. */

import type { Hex } from '../schema/codec.js';
import { encodeBigEndian, hashBytes } from './hash.js';

/** One uniform integer, with its derivation. */
export interface Sample {
  /** Index of `word` in the stream. It skips any rejected words. */
  wordIndex: number;
  /** The first 8 bytes, big-endian, of `SHA-256(seed ‖ wordIndex)`. */
  word: bigint;
  bound: bigint;
  /** `word` modulo `bound`. */
  value: bigint;
}

/** A deterministic stream of integers. */
export class Sampler {
  #nextWordIndex = 0;

  constructor(private readonly seed: Hex) {}

  /** Samples an integer below the positive `bound`. */
  sampleBelow(bound: bigint): Sample {
    // The first `2^64 mod bound` words are rejected; the rest cover each residue equally.
    const rejectedWordCount = 2n ** 64n % bound;
    for (;;) {
      const wordIndex = this.#nextWordIndex++;
      const word = BigInt(`0x${hashBytes(this.seed, encodeBigEndian(wordIndex)).slice(0, 16)}`);
      if (word >= rejectedWordCount) return { wordIndex, word, bound, value: word % bound };
    }
  }

  /** Performs the first `count` steps of a Fisher-Yates shuffle of the integers below `population`. */
  sampleDistinct(population: number, count: number): { sample: Sample; element: number }[] {
    const swapped = new Map<number, number>();
    return Array.from({ length: Math.min(count, population) }, (_, index) => {
      const sample = this.sampleBelow(BigInt(population - index));
      const chosenIndex = index + Number(sample.value);
      const element = swapped.get(chosenIndex) ?? chosenIndex;
      swapped.set(chosenIndex, swapped.get(index) ?? index);
      return { sample, element };
    });
  }
}
