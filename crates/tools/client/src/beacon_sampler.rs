//! An application's random choices from a beacon.

use dervanta_crypto::{Hash, Sampler, hash_parts};

use crate::VerifiedBeacon;

/// A deterministic stream of unbiased choices. The TypeScript SDK makes the same ones.
#[derive(Debug, Clone)]
pub struct BeaconSampler(Sampler);

impl BeaconSampler {
    /// Starts the stream for `context`, which names one use of the beacon, such as one loot box.
    /// Whoever can choose `context` after the beacon exists can choose the result.
    pub fn new(beacon: &VerifiedBeacon, context: &str) -> Self {
        Self::from_randomness(&beacon.randomness, context)
    }

    /// Performs [`Self::new`] for the `randomness` of a beacon that the caller has verified.
    pub fn from_randomness(randomness: &Hash, context: &str) -> Self {
        Self(Sampler::new(hash_parts(
            "dervanta/beacon-sample",
            &[&randomness.0, context.as_bytes()],
        )))
    }

    /// Returns a uniform integer in `0..bound`, or `None` if `bound` is 0.
    pub fn sample_below(&mut self, bound: u64) -> Option<u64> {
        (bound > 0).then(|| self.0.sample_below(bound))
    }

    /// Returns `min(count, population)` distinct integers in `0..population`, in random order.
    pub fn sample_distinct(&mut self, population: u64, count: usize) -> Vec<u64> {
        self.0.sample_distinct(population, count)
    }

    /// Returns an index with a probability proportional to its weight, or `None` if the sum of
    /// `weights` is 0 or exceeds `u64::MAX`.
    pub fn sample_weighted(&mut self, weights: &[u64]) -> Option<usize> {
        let total = weights.iter().try_fold(0, |sum: u64, &weight| sum.checked_add(weight))?;
        let (value, mut sum) = (self.sample_below(total)?, 0);
        weights.iter().position(|weight| {
            sum += weight;
            sum > value
        })
    }
}
