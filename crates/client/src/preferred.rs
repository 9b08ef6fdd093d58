//! The endpoints that have delivered receipts. A client cannot learn the health of 10,000 nodes,
//! but it can keep to a few hundred that work. Each client finds its own, which spreads the load.

use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};

/// Few enough that a busy client finds those that turn faulty within about a round.
const MAX_PREFERRED_COUNT: usize = 256;
/// Upper bound of [`PreferredEndpoints::min_count`].
const MAX_MIN_COUNT: usize = 128;
/// One in this many attempts ignores the preference, so that nodes that recover are found.
const EXPLORATION_INTERVAL: u32 = 128;

pub(crate) struct PreferredEndpoints {
    indices: Vec<usize>,
    /// With fewer members, the preference applies to proportionally fewer attempts, so no member
    /// gets much more than one in `min_count`. It is attainable with 30% faulty nodes.
    min_count: usize,
}

impl PreferredEndpoints {
    pub fn new(endpoint_count: usize) -> Self {
        let min_count = (endpoint_count * 3).div_ceil(5).clamp(1, MAX_MIN_COUNT);
        Self { indices: Vec::new(), min_count }
    }

    /// Adds `endpoint_index`, in place of a random member if the set is full.
    pub fn insert_endpoint(&mut self, endpoint_index: usize, rng: &mut impl Rng) {
        if self.indices.contains(&endpoint_index) {
            return;
        }
        if self.indices.len() == MAX_PREFERRED_COUNT {
            self.indices.swap_remove(rng.random_range(0..MAX_PREFERRED_COUNT));
        }
        self.indices.push(endpoint_index);
    }

    pub fn remove_endpoint(&mut self, endpoint_index: usize) {
        self.indices.retain(|&index| index != endpoint_index);
    }

    /// Returns `count` random members, or none if the attempt should choose among all endpoints.
    pub fn sample_endpoints(&self, count: usize, rng: &mut impl Rng) -> Vec<usize> {
        if rng.random_range(0..self.min_count) >= self.indices.len()
            || rng.random_ratio(1, EXPLORATION_INTERVAL)
        {
            return Vec::new();
        }
        (0..count).filter_map(|_| self.indices.choose(rng).copied()).collect()
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    const SAMPLE_COUNT: usize = 100_000;

    #[test]
    fn prefers_members_without_concentrating_load() {
        let rng = &mut StdRng::seed_from_u64(1);
        for (member_count, expected_range) in
            [(0, 0..1), (1, 700..900), (64, 49_000..51_000), (1000, 99_000..99_400)]
        {
            let mut preferred = PreferredEndpoints::new(10_000);
            (0..member_count).for_each(|index| preferred.insert_endpoint(index, rng));
            assert_eq!(preferred.indices.len(), member_count.min(MAX_PREFERRED_COUNT));
            let mut counts = vec![0; member_count];
            for _ in 0..SAMPLE_COUNT {
                preferred.sample_endpoints(1, rng).into_iter().for_each(|index| counts[index] += 1);
            }
            let total_count: usize = counts.iter().sum();
            assert!(expected_range.contains(&total_count), "{member_count}: {total_count}");
            assert!(counts.iter().all(|&count| count < SAMPLE_COUNT / 100), "{member_count}");
        }
    }
}
