//! Verification shards, which divide the account signatures of lane batches among the validators.
//!
//! Every signature is in one of eight slices, and each shard verifies an equal number of those. A
//! prepare certificate with over half of every shard thus has a correct verifier of each signature,
//! unless over half of one shard is faulty.

use std::ops::BitOr;

use dervanta_crypto::{Hash, Sampler};

use crate::encoding::hash_value;
use crate::{ExtensionParameter, Parameters, View, Vote, VoteKind};

/// The highest number of shards, which is also the number of slices.
pub const MAX_SHARD_COUNT: usize = 8;
/// From this view on, a voter verifies every signature, so that progress depends on no shard.
pub const FIRST_UNSHARDED_VIEW: View = View(2);
/// With 30% faulty, one day's shards of this size have a faulty majority with probability 2^-82.
const DEFAULT_MIN_SHARD_SIZE: u64 = 600;

impl Parameters {
    /// Returns the lowest number of validators in one of several shards.
    pub fn get_min_shard_size(&self) -> u64 {
        (self.extension.get_value(&ExtensionParameter::MIN_SHARD_SIZE))
            .unwrap_or(DEFAULT_MIN_SHARD_SIZE)
    }

    /// Returns the highest of 1, 2, 4 and 8 that leaves each shard its minimum size.
    pub fn compute_shard_count(&self, validator_count: usize) -> usize {
        let max_count = validator_count as u64 / self.get_min_shard_size().max(1);
        1 << max_count.clamp(1, MAX_SHARD_COUNT as u64).ilog2()
    }
}

/// A subset of the eight slices. Account signature `j` of the lane batch with the sequence number
/// `s` is in slice `(j + s) mod 8`, where `j` counts the cosignatures too.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct SliceSet(u8);

impl SliceSet {
    /// No signature.
    pub const NONE: Self = Self(0);
    /// Every signature.
    pub const ALL: Self = Self(u8::MAX);

    /// Returns the slices that `shard` verifies, as one of `shard_count` shards.
    pub fn from_shard(shard: usize, shard_count: usize) -> Self {
        let slices = (shard..MAX_SHARD_COUNT).step_by(shard_count);
        Self(slices.fold(0, |bits, slice| bits | 1 << slice))
    }

    /// Returns whether the set has account signature `signature_index` of the batch `sequence`.
    pub fn contains_signature(self, sequence: u32, signature_index: usize) -> bool {
        self.0 >> ((sequence as usize + signature_index) % MAX_SHARD_COUNT) & 1 == 1
    }

    /// Returns the number of slices.
    pub fn count_slices(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Returns the slices that are not in `other`.
    #[must_use]
    pub fn subtract_slices(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    /// Returns whether the set has every slice of `other`.
    pub fn contains_slices(self, other: Self) -> bool {
        other.subtract_slices(self) == Self::NONE
    }
}

impl BitOr for SliceSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

/// What determines the [`Shards`] of a height, if it has several.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ShardPlan {
    /// Size of the validator set.
    pub validator_count: usize,
    /// 2, 4 or 8.
    pub shard_count: usize,
    /// Randomness that nobody knew before the validator set was fixed.
    pub randomness: Hash,
}

/// The shard of each validator of a height, by position. The default is one shard, of any size.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Shards {
    /// Both are empty if there is one shard.
    indices: Vec<u8>,
    sizes: Vec<usize>,
}

impl Shards {
    /// Shuffles the validators into shards whose sizes differ by at most one.
    pub fn shuffle_validators(plan: &ShardPlan) -> Self {
        let positions = 0..plan.validator_count;
        let mut indices = Vec::from_iter(positions.map(|index| (index % plan.shard_count) as u8));
        let mut sampler = Sampler::new(hash_value("dervanta/shards", &plan.randomness));
        for position in 1..indices.len() {
            indices.swap(position, sampler.sample_below(position as u64 + 1) as usize);
        }
        Self::from_indices(indices)
    }

    /// Takes the shard of each position.
    ///
    /// # Panics
    ///
    /// Panics unless `indices` name 2, 4 or 8 shards, and every one of them.
    pub fn from_indices(indices: Vec<u8>) -> Self {
        let shard_count = indices.iter().max().map_or(0, |&index| usize::from(index) + 1);
        let mut sizes = vec![0; shard_count];
        indices.iter().for_each(|&index| sizes[usize::from(index)] += 1);
        assert!(
            [2, 4, MAX_SHARD_COUNT].contains(&shard_count) && !sizes.contains(&0),
            "the shards have the sizes {sizes:?}"
        );
        Self { indices, sizes }
    }

    /// Returns the number of shards.
    pub fn count_shards(&self) -> usize {
        self.sizes.len().max(1)
    }

    /// Returns the shard of the validator at `position`.
    pub fn get_shard(&self, position: usize) -> usize {
        if self.indices.is_empty() { 0 } else { self.indices[position].into() }
    }

    /// Returns the slices that the validator at `position` verifies in every batch.
    pub fn get_slices(&self, position: usize) -> SliceSet {
        SliceSet::from_shard(self.get_shard(position), self.count_shards())
    }

    /// Returns the slices that the validator at `position` verifies before it prepares a fresh
    /// block in `view`.
    pub fn get_required_slices(&self, position: usize, view: View) -> SliceSet {
        if view < FIRST_UNSHARDED_VIEW { self.get_slices(position) } else { SliceSet::ALL }
    }

    /// Returns whether a certificate of `vote` needs over half of each of several shards.
    pub fn needs_majorities(&self, vote: &Vote) -> bool {
        self.count_shards() > 1
            && matches!(vote.kind, VoteKind::Prepare(_))
            && vote.view < FIRST_UNSHARDED_VIEW
    }

    /// Returns the shard in which `vote` of the validator at `position` is added up: 0, unless its
    /// certificate needs majorities.
    pub fn get_counting_shard(&self, vote: &Vote, position: usize) -> usize {
        if self.needs_majorities(vote) { self.get_shard(position) } else { 0 }
    }

    /// Returns the number of `positions` in each shard.
    pub fn count_signers(
        &self,
        positions: impl IntoIterator<Item = usize>,
    ) -> [usize; MAX_SHARD_COUNT] {
        let mut signer_counts = [0; MAX_SHARD_COUNT];
        positions.into_iter().for_each(|position| signer_counts[self.get_shard(position)] += 1);
        signer_counts
    }

    /// Returns whether no shard's `signer_counts` is too low for a certificate of `vote`.
    pub fn has_majorities(&self, vote: &Vote, signer_counts: [usize; MAX_SHARD_COUNT]) -> bool {
        self.iter_shortfalls(vote, signer_counts).next().is_none()
    }

    /// Returns the shards whose `signer_counts` are too low for a certificate of `vote`, ascending.
    pub fn iter_shortfalls(
        &self,
        vote: &Vote,
        signer_counts: [usize; MAX_SHARD_COUNT],
    ) -> impl Iterator<Item = ShardShortfall> {
        let sizes = if self.needs_majorities(vote) { &self.sizes[..] } else { &[] };
        (sizes.iter().zip(signer_counts).enumerate())
            .map(|(shard, (size, signer_count))| ShardShortfall {
                shard,
                signer_count,
                required_count: size / 2 + 1,
            })
            .filter(|shortfall| shortfall.signer_count < shortfall.required_count)
    }
}

/// A shard that lacks its majority.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ShardShortfall {
    /// Index of the shard.
    pub shard: usize,
    /// Number of its validators that have signed.
    pub signer_count: usize,
    /// The lowest number that is over half of it.
    pub required_count: usize,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BlockId, Height, ParameterExtension};

    fn shuffle_validators(validator_count: usize, shard_count: usize, seed: u8) -> Shards {
        let randomness = Hash([seed; 32]);
        Shards::shuffle_validators(&ShardPlan { validator_count, shard_count, randomness })
    }

    #[test]
    fn leaves_each_shard_its_minimum_size() {
        let counts = [4, 1199, 1200, 2399, 2400, 4799, 4800, 10_000, 100_000];
        let shard_counts = counts.map(|count| Parameters::default().compute_shard_count(count));
        assert_eq!(shard_counts, [1, 1, 2, 2, 4, 4, 8, 8, 8]);
        let extension =
            ParameterExtension::default().with_value(&ExtensionParameter::MIN_SHARD_SIZE, 5);
        let parameters = Parameters { extension, ..Parameters::default() };
        assert_eq!([39, 40].map(|count| parameters.compute_shard_count(count)), [4, 8]);
    }

    #[test]
    fn assigns_each_signature_to_one_shard() {
        for shard_count in [1, 2, 4, 8] {
            for (sequence, index) in [0, 1, 13, u32::MAX].into_iter().flat_map(|sequence| {
                (0..20).map(move |signature_index| (sequence, signature_index))
            }) {
                let shards = (0..shard_count).filter(|&shard| {
                    SliceSet::from_shard(shard, shard_count).contains_signature(sequence, index)
                });
                assert_eq!(Vec::from_iter(shards), [(sequence as usize + index) % shard_count]);
            }
        }
    }

    /// Rows and columns of the grid follow declared regions, so neither may predict a shard.
    #[test]
    fn shuffles_into_equal_shards_that_depend_on_the_randomness() {
        let shards = shuffle_validators(10_003, 8, 1);
        assert_eq!(shards.sizes, [1251, 1251, 1251, 1250, 1250, 1250, 1250, 1250]);
        let other_shards = shuffle_validators(10_003, 8, 2);
        let first_shard = (0..10_003).filter(|&position| shards.get_shard(position) == 0);
        for signer_counts in [
            shards.count_signers(0..1250),
            shards.count_signers((0..10_000).step_by(8)),
            other_shards.count_signers(first_shard),
        ] {
            assert!(signer_counts.iter().all(|count| (110..205).contains(count)));
        }
    }

    /// Nodes of different releases must agree on the shuffle.
    #[test]
    fn keeps_the_shuffle_stable() {
        assert_eq!(shuffle_validators(12, 4, 7).indices, [0, 0, 3, 2, 1, 1, 2, 1, 3, 3, 0, 2]);
    }

    #[test]
    fn needs_majorities_only_for_prepare_votes_of_the_first_two_views() {
        let shards = Shards::from_indices(vec![0, 1, 0, 1, 0, 1, 0]);
        let list_shortfalls = |view, kind, positions: &[usize]| {
            let vote = Vote { height: Height(1), view: View(view), kind };
            let signer_counts = shards.count_signers(positions.iter().copied());
            Vec::from_iter(shards.iter_shortfalls(&vote, signer_counts))
        };
        let block_id = BlockId([1; 32]);
        let (prepare, half_of_shard_0) = (VoteKind::Prepare(block_id), [0, 1, 2, 3, 5]);
        let expected = [ShardShortfall { shard: 0, signer_count: 2, required_count: 3 }];
        assert_eq!(list_shortfalls(0, prepare, &half_of_shard_0), expected);
        assert_eq!(list_shortfalls(1, prepare, &half_of_shard_0), expected);
        assert_eq!(list_shortfalls(0, prepare, &[0, 1, 2, 3, 4]), []);
        assert_eq!(list_shortfalls(2, prepare, &half_of_shard_0), []);
        assert_eq!(list_shortfalls(0, VoteKind::Commit(block_id), &half_of_shard_0), []);
        assert_eq!(list_shortfalls(0, VoteKind::Skip, &half_of_shard_0), []);
    }
}
