//! The verified votes of one row, added up by shard.
//!
//! A collector needs over half of every shard, so it must be able to take each shard's votes from
//! another aggregator. Every sum in a report is therefore valid by itself.

use std::collections::BTreeMap;

use dervanta_crypto::BlsSignature;
use dervanta_crypto::bisection::find_invalid_items;
use dervanta_overlay::BanCause;
use dervanta_types::{Bitmap, Shards, Vote};

use crate::environment::Environment;
use crate::{Grid, ValidatorSet, VoteSum};

/// The fields of [`Message::RowAggregate`](crate::Message::RowAggregate) besides the vote.
#[derive(Clone)]
pub(crate) struct RowReport {
    pub columns: Bitmap,
    pub signature: BlsSignature,
    pub shard_signatures: Vec<BlsSignature>,
}

impl RowReport {
    /// Returns the sum of each shard among the signers, who have `positions`, unless the report has
    /// another number of sums.
    pub fn split_by_shard(
        &self,
        shards: &Shards,
        vote: &Vote,
        positions: &[usize],
    ) -> Option<Vec<(usize, VoteSum)>> {
        let mut signers = BTreeMap::<_, Vec<_>>::new();
        for &position in positions {
            signers.entry(shards.get_counting_shard(vote, position)).or_default().push(position);
        }
        let signatures = match signers.len() {
            1 => std::slice::from_ref(&self.signature),
            _ => &self.shard_signatures,
        };
        (signatures.len() == signers.len()).then(|| {
            let sums = signers.into_iter().zip(signatures);
            sums.map(|((shard, positions), &signature)| (shard, (positions, signature))).collect()
        })
    }
}

/// The sums of one vote.
#[derive(Default)]
pub(crate) struct RowSums {
    /// By shard, with whether a collector would accept the sum. Valid votes under keys that cancel
    /// each other add up to the identity, which is not a valid signature.
    sums: BTreeMap<usize, (VoteSum, bool)>,
}

impl RowSums {
    /// Adds the valid ones among `signatures`, with one pairing check unless one is invalid.
    pub fn add_votes(
        &mut self,
        env: &mut Environment,
        (validators, shards): (&ValidatorSet, &Shards),
        vote: &Vote,
        signatures: BTreeMap<usize, BlsSignature>,
    ) {
        let (keys, message) = (validators.get_keys(), vote.compute_message(&env.chain_id));
        let get_shard = |sum: &VoteSum| shards.get_counting_shard(vote, sum.0[0]);
        let mut remove_invalid_votes = |votes: &mut Vec<VoteSum>| {
            let verify_run = |run: &[VoteSum]| validators.verify_total(&message, run.iter());
            for index in find_invalid_items(votes, verify_run).into_iter().rev() {
                let (positions, _) = votes.remove(index);
                env.ban_peer(validators.get_ids()[positions[0]], BanCause::InvalidVote(*vote));
            }
        };
        let group_votes = |votes: &[VoteSum]| {
            let mut groups = BTreeMap::<_, Vec<_>>::new();
            votes
                .iter()
                .for_each(|held| groups.entry(get_shard(held)).or_default().push(held.clone()));
            groups
        };
        let extend_sum = |shard: &usize, votes: &[VoteSum]| {
            let terms = votes.iter().chain(self.sums.get(shard).map(|(sum, _)| sum));
            let mut positions = Vec::from_iter(terms.clone().flat_map(|sum| sum.0.iter().copied()));
            positions.sort_unstable();
            Some((positions, keys.aggregate_votes(&Vec::from_iter(terms.map(|sum| sum.1)))?))
        };
        let find_valid_sums = |votes: &[VoteSum]| {
            let groups = group_votes(votes);
            let sums = groups.iter().map(|(shard, votes)| extend_sum(shard, votes));
            let sums = sums.collect::<Option<Vec<_>>>();
            let sums = sums.filter(|sums| keys.verify_each_sum(sums, &message))?;
            Some(Vec::from_iter(sums.into_iter().map(|sum| (sum, true))))
        };

        let mut votes = Vec::from_iter(signatures.into_iter().map(|held| (vec![held.0], held.1)));
        let sums = find_valid_sums(&votes).or_else(|| {
            remove_invalid_votes(&mut votes);
            find_valid_sums(&votes)
        });
        // The errors of two votes in different shards have cancelled, or the keys of one shard do.
        let sums = sums.unwrap_or_else(|| {
            let sums = group_votes(&votes).into_iter().filter_map(|(shard, mut votes)| {
                remove_invalid_votes(&mut votes);
                let sum = extend_sum(&shard, &votes)?;
                let is_valid = keys.verify_votes(&sum.0, &message, &sum.1);
                Some((sum, is_valid))
            });
            sums.collect()
        });
        self.sums.extend(sums.into_iter().map(|held| (get_shard(&held.0), held)));
    }

    /// Returns the sums that a collector would accept, if there is one.
    pub fn build_report(&self, validators: &ValidatorSet) -> Option<RowReport> {
        let grid = Grid::new(validators.get_ids().len());
        let sums = self.sums.values().filter(|(_, is_valid)| *is_valid).map(|(sum, _)| sum);
        let positions = sums.clone().flat_map(|sum| &sum.0);
        let columns = positions.map(|&position| grid.get_column(position)).collect();
        let signatures = Vec::from_iter(sums.map(|sum| sum.1));
        Some(match signatures[..] {
            [signature] => RowReport { columns, signature, shard_signatures: Vec::new() },
            _ => RowReport {
                columns,
                signature: validators.get_keys().aggregate_votes(&signatures)?,
                shard_signatures: signatures,
            },
        })
    }
}
