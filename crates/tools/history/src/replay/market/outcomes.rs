//! The outcome of each play.

use dervanta_crypto::{Hash, hash_bytes};
use dervanta_types::{PrizeTable, TableId, TableKind};

use crate::replay::sampler::{Sampler, derive_seed};

const SHUFFLE_ROUND_COUNT: u8 = 32;

/// Returns the outcome index of each pending play of `table`, by position.
pub(super) fn compute_outcomes(randomness: &Hash, id: TableId, table: &PrizeTable) -> Vec<u8> {
    let counts = match table.terms.kind {
        TableKind::Series => table.remaining_counts.clone(),
        TableKind::FixedOdds => table.terms.outcomes.iter().map(|entry| entry.weight).collect(),
    };
    let total = counts.iter().copied().map(u64::from).sum();
    let (seed, positions) =
        (derive_seed("dervanta/table", randomness, id.0), 0..table.pending_count);
    let values: Vec<_> = match table.terms.kind {
        TableKind::Series => shuffle_positions(seed, total, positions.collect()),
        TableKind::FixedOdds => (positions.map(|index| derive_seed("dervanta/play", &seed, index)))
            .map(|play_seed| Sampler::new(play_seed).sample_below(total))
            .collect(),
    };
    let find_outcome = |value| {
        let mut sum = 0;
        let index = counts.iter().position(|&count| {
            sum += u64::from(count);
            value < sum
        });
        index.expect("value is below the sum of counts") as u8
    };
    values.into_iter().map(find_outcome).collect()
}

/// Maps each of `values` by the permutation of `0..total` that `seed` selects.
fn shuffle_positions(seed: Hash, total: u64, mut values: Vec<u64>) -> Vec<u64> {
    let mut sampler = Sampler::new(seed);
    let offset = sampler.sample_below(total);
    for round in 0..SHUFFLE_ROUND_COUNT {
        let pivot = sampler.sample_below(total);
        for value in &mut values {
            let partner = (total + pivot - *value) % total;
            if hash_bytes(&[&seed.0, &[round], &partner.max(*value).to_be_bytes()]).0[0] % 2 == 1 {
                *value = partner;
            }
        }
    }
    values.into_iter().map(|value| (value + offset) % total).collect()
}
