//! Unbiased sampling from a seed, for group selection, ranks and draw winners.
//!
//! The algorithm is part of the protocol, so it does not use a library whose output may change
//! between versions.

use std::collections::BTreeMap;

use crate::{Hash, hash_bytes};

/// A deterministic stream of integers.
///
/// Word `i` is the first 8 bytes, big-endian, of `SHA-256(seed || i as big-endian u64)`.
#[derive(Debug, Clone)]
pub struct Sampler {
    seed: Hash,
    word_index: u64,
}

impl Sampler {
    /// Starts the stream of `seed`, which the caller derives with a domain of its own.
    pub fn new(seed: Hash) -> Self {
        Self { seed, word_index: 0 }
    }

    /// Returns a uniform integer in `0..bound`, by rejection sampling.
    ///
    /// # Panics
    ///
    /// Panics if `bound` is zero.
    pub fn sample_below(&mut self, bound: u64) -> u64 {
        // The first `2^64 mod bound` words are rejected; the rest cover each residue equally.
        let rejected_word_count = bound.wrapping_neg() % bound;
        loop {
            let word = self.read_word();
            if word >= rejected_word_count {
                return word % bound;
            }
        }
    }

    /// Returns the first `min(count, population)` entries of a Fisher-Yates shuffle of
    /// `0..population`, in time and memory proportional to `count`.
    pub fn sample_distinct(&mut self, population: u64, count: usize) -> Vec<u64> {
        let mut swapped = BTreeMap::new();
        (0..population.min(count as u64))
            .map(|index| {
                let chosen_index = index + self.sample_below(population - index);
                let displaced_value = swapped.remove(&index).unwrap_or(index);
                if chosen_index == index {
                    return displaced_value;
                }
                swapped.insert(chosen_index, displaced_value).unwrap_or(chosen_index)
            })
            .collect()
    }

    fn read_word(&mut self) -> u64 {
        let digest = hash_bytes(&[&self.seed.0, &self.word_index.to_be_bytes()]);
        self.word_index += 1;
        u64::from_be_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"))
    }
}
