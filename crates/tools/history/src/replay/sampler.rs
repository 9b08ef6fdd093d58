//! The sampler of draws and plays, written from its specification.

use dervanta_crypto::{Hash, hash_bytes};
use dervanta_types::encoding::encode;

pub(super) struct Sampler {
    seed: Hash,
    word_index: u64,
}

impl Sampler {
    pub fn new(seed: Hash) -> Self {
        Self { seed, word_index: 0 }
    }

    /// Returns a uniform value below `bound`, which must be positive.
    pub fn sample_below(&mut self, bound: u64) -> u64 {
        loop {
            let digest = hash_bytes(&[&self.seed.0, &self.word_index.to_be_bytes()]);
            self.word_index += 1;
            let word = digest.0[..8].iter().fold(0, |word, &byte| word << 8 | u64::from(byte));
            if u128::from(word) >= (1 << 64) % u128::from(bound) {
                return word % bound;
            }
        }
    }
}

/// Returns `H(domain, parent, index)`.
pub(super) fn derive_seed(domain: &str, parent: &Hash, index: u64) -> Hash {
    hash_bytes(&[&[domain.len() as u8], domain.as_bytes(), &parent.0, &encode(&index)])
}
