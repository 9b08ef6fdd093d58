//! The outcomes of plays. Each follows from its own position, and needs no other play of its block.

use dervanta_crypto::{Hash, Sampler, hash_bytes};

use crate::encoding::hash_value;
use crate::{PendingPlay, PrizeTable, TableId, TableKind};

/// Number of rounds of the swap-or-not shuffle. Each halves the dependence between two plays.
const SHUFFLE_ROUND_COUNT: usize = 32;

/// Decides the plays that one table sold in one block.
pub struct PlaySampler {
    seed: Hash,
    /// The cumulative weights or remaining counts of the outcomes.
    bounds: Vec<u64>,
    /// The last of `bounds`.
    total: u64,
    /// `None` with fixed odds.
    shuffle: Option<Shuffle>,
}

/// A permutation of the stock of a series.
struct Shuffle {
    /// A uniform rotation, which makes the odds of each single play exact.
    offset: u64,
    pivots: [u64; SHUFFLE_ROUND_COUNT],
}

impl PlaySampler {
    /// `table` is the record of `id` after the block that sold the plays, and `randomness` is that of
    /// the next height. Returns `None` if the table has no outcome left.
    pub fn new(randomness: &Hash, id: TableId, table: &PrizeTable) -> Option<Self> {
        let previous_beacon = table.previous_beacon.as_ref();
        let randomness = previous_beacon.map_or(randomness, |previous| &previous.beacon.randomness);
        let seed = hash_value("dervanta/table", &(randomness, id));
        let mut bounds: Vec<u64> = match table.terms.kind {
            TableKind::Series => table.remaining_counts.iter().map(|&count| count.into()).collect(),
            TableKind::FixedOdds => {
                table.terms.outcomes.iter().map(|outcome| outcome.weight.into()).collect()
            }
        };
        let mut total = 0;
        for bound in &mut bounds {
            total += *bound;
            *bound = total;
        }
        if total == 0 {
            return None;
        }
        let shuffle = (table.terms.kind == TableKind::Series).then(|| {
            let mut sampler = Sampler::new(seed);
            let offset = sampler.sample_below(total);
            Shuffle { offset, pivots: std::array::from_fn(|_| sampler.sample_below(total)) }
        });
        Some(Self { seed, bounds, total, shuffle })
    }

    /// Returns the outcome index of each play of `play`, which is pending in the table.
    pub fn iter_outcomes(&self, play: &PendingPlay) -> impl Iterator<Item = u8> {
        (play.first_position..).take(play.count as usize).map(|position| {
            let value = self.sample_value(position);
            self.bounds.partition_point(|&bound| bound <= value) as u8
        })
    }

    /// Returns a uniform value below `total`. In a series, distinct positions get distinct values.
    fn sample_value(&self, position: u64) -> u64 {
        let Self { seed, total, .. } = *self;
        let Some(Shuffle { offset, pivots }) = &self.shuffle else {
            return Sampler::new(hash_value("dervanta/play", &(seed, position)))
                .sample_below(total);
        };
        let value = (0_u8..).zip(pivots).fold(position, |value, (round, pivot)| {
            let partner = (pivot + total - value) % total;
            let digest = hash_bytes(&[&seed.0, &[round], &value.max(partner).to_be_bytes()]);
            if digest.0[0] % 2 == 1 { partner } else { value }
        });
        (value + offset) % total
    }
}
