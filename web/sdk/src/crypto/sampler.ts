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

/** Step `i` of a Fisher-Yates shuffle, which swaps the elements at `i` and `position`. */
export interface ShuffleStep {
  sample: Sample;
  /** `i + sample.value`. */
  position: number;
  /** The selected element, which was at `position`. */
  element: number;
  /** The earlier step that moved `element` to `position`, if any did. */
  movedByStep: number | null;
  /** The element that moves from `i` to `position`. */
  displacedElement: number;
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
  sampleDistinct(population: number, count: number): ShuffleStep[] {
    const swapped = new Map<number, { element: number; stepIndex: number }>();
    return Array.from({ length: Math.min(count, population) }, (_, index) => {
      const sample = this.sampleBelow(BigInt(population - index));
      const position = index + Number(sample.value);
      const occupant = swapped.get(position);
      const displacedElement = swapped.get(index)?.element ?? index;
      swapped.set(position, { element: displacedElement, stepIndex: index });
      const [element, movedByStep] = [occupant?.element ?? position, occupant?.stepIndex ?? null];
      return { sample, position, element, movedByStep, displacedElement };
    });
  }
}
