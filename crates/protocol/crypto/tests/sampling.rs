//! The sampler's stream and its distribution.

use std::collections::BTreeMap;

use dervanta_crypto::{Hash, Sampler, hash_bytes};

const SEED: Hash = Hash([1; 32]);

/// Draws 2,000 samples for each outcome, and checks Pearson's statistic to 5 standard deviations.
fn assert_uniform<T: Ord>(outcome_count: usize, mut sample: impl FnMut(&mut Sampler) -> T) {
    let mut sampler = Sampler::new(SEED);
    let mut counts = BTreeMap::<T, f64>::new();
    for _ in 0..2_000 * outcome_count {
        *counts.entry(sample(&mut sampler)).or_default() += 1.0;
    }
    assert_eq!(counts.len(), outcome_count);
    let statistic: f64 = counts.values().map(|count| (count - 2_000.0).powi(2) / 2_000.0).sum();
    let degrees_of_freedom = (outcome_count - 1) as f64;
    let limit = degrees_of_freedom + 5.0 * (2.0 * degrees_of_freedom).sqrt();
    assert!(statistic < limit, "statistic {statistic} exceeds limit {limit}");
}

#[test]
fn stream_follows_its_definition() {
    let mut sampler = Sampler::new(SEED);
    for word_index in 0..4u64 {
        let digest = hash_bytes(&[&SEED.0, &word_index.to_be_bytes()]);
        let word = u64::from_be_bytes(digest.0[..8].try_into().unwrap());
        assert_eq!(sampler.sample_below(1 << 63), word % (1 << 63));
    }
}

#[test]
fn small_bound_is_uniform() {
    assert_uniform(37, |sampler| sampler.sample_below(37));
}

/// Without rejection, the lowest third of this range would be twice as likely as the others.
#[test]
fn large_bound_has_no_modulo_bias() {
    assert_uniform(3, |sampler| sampler.sample_below(3 << 62) >> 62);
}

#[test]
fn ordered_selections_are_uniform() {
    assert_uniform(5 * 4 * 3, |sampler| sampler.sample_distinct(5, 3));
}

#[test]
fn sparse_shuffle_equals_a_dense_shuffle() {
    for population in 0..50 {
        let mut sampler = Sampler::new(SEED);
        let mut expected: Vec<u64> = (0..population).collect();
        for index in 0..population {
            let chosen_index = index + sampler.sample_below(population - index);
            expected.swap(index as usize, chosen_index as usize);
        }
        assert_eq!(Sampler::new(SEED).sample_distinct(population, 60), expected);
    }
}
