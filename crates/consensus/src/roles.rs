//! The roles that a height's randomness assigns.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use dervanta_crypto::{Hash, Sampler};
use dervanta_types::encoding::hash_value;
use dervanta_types::{ValidatorId, View};

use crate::{Grid, Group, ValidatorSet};

/// Number of ranks that get a turn before a view times out. With 30% faulty, all of them are
/// faulty in one view of two million.
pub const RANK_COUNT: usize = 12;
const COLLECTOR_COUNT: usize = 8;
const AGGREGATOR_COUNT: usize = 6;
/// Each retry doubles a set of recipients, up to this factor. With 30% faulty, 32 collectors are
/// all faulty with probability 2^-55, which is about the chance that a group cannot sign.
const MAX_WIDENING_FACTOR: usize = 4;

/// Returns the first ranks of the shuffle of `validators` for `view`.
pub fn rank_proposers(
    randomness: &Hash,
    view: View,
    validators: &[ValidatorId],
) -> Vec<ValidatorId> {
    sample_validators(hash_value("dervanta/ranks", &(randomness, view)), validators, RANK_COUNT)
}

fn sample_validators(seed: Hash, population: &[ValidatorId], count: usize) -> Vec<ValidatorId> {
    let indices = Sampler::new(seed).sample_distinct(population.len() as u64, count);
    indices.into_iter().map(|index| population[index as usize]).collect()
}

/// The holders of a role, in the order in which retries add them.
#[derive(Debug, Clone)]
pub struct Recipients {
    ids: Vec<ValidatorId>,
    initial_count: usize,
}

impl Recipients {
    fn sample(seed: Hash, population: &[ValidatorId], initial_count: usize) -> Self {
        let ids = sample_validators(seed, population, initial_count * MAX_WIDENING_FACTOR);
        Self { ids, initial_count }
    }

    /// Returns the recipients of the attempt with index `attempt`.
    pub fn get_for_attempt(&self, attempt: usize) -> &[ValidatorId] {
        let factor = 1 << attempt.min(MAX_WIDENING_FACTOR.ilog2() as usize);
        &self.ids[..self.ids.len().min(self.initial_count * factor)]
    }

    /// Returns whether `id` receives the first attempt.
    pub fn is_primary(&self, id: ValidatorId) -> bool {
        self.get_for_attempt(0).contains(&id)
    }

    /// Returns whether `id` receives any attempt.
    pub fn contains(&self, id: ValidatorId) -> bool {
        self.ids.contains(&id)
    }
}

/// A selected group with its share collectors. The same collectors serve all three of the group's
/// signatures, so members dial them once.
pub struct GroupRoles {
    /// The group.
    pub group: Arc<Group>,
    /// Members that combine its shares.
    pub collectors: Recipients,
    member_indices: BTreeMap<ValidatorId, u16>,
}

impl GroupRoles {
    /// Assigns the collectors of `group`, which `randomness` selected.
    pub fn new(group: Arc<Group>, randomness: &Hash) -> Self {
        let seed = hash_value("dervanta/share-collectors", randomness);
        let collectors = Recipients::sample(seed, &group.members, COLLECTOR_COUNT);
        let member_indices = group.members.iter().copied().zip(0..).collect();
        Self { group, collectors, member_indices }
    }

    /// Returns the member index of `id`, or `None` if it is not a member.
    pub fn get_member_index(&self, id: ValidatorId) -> Option<u16> {
        self.member_indices.get(&id).copied()
    }
}

/// The path of the local validator's votes.
pub struct VoteRoles {
    /// Aggregators in the local row; none for a node outside the validator set.
    pub aggregators: Recipients,
    /// Validators that add row aggregates into certificates.
    pub collectors: Recipients,
    /// Aggregators of every row, if the local validator is a collector.
    reporters: BTreeSet<ValidatorId>,
}

impl VoteRoles {
    /// Assigns the roles of the height that has `randomness`.
    pub fn new(validators: &ValidatorSet, local_id: ValidatorId, randomness: &Hash) -> Self {
        let ids = validators.get_ids();
        let grid = Grid::new(ids.len());
        let sample_aggregators = |row: Option<usize>| {
            let positions = row.into_iter().flat_map(|row| grid.iter_row(row));
            let row_ids: Vec<_> = positions.map(|position| ids[position]).collect();
            let seed = hash_value("dervanta/vote-aggregators", &(randomness, row));
            Recipients::sample(seed, &row_ids, AGGREGATOR_COUNT)
        };
        let collector_seed = hash_value("dervanta/vote-collectors", randomness);
        let collectors = Recipients::sample(collector_seed, ids, COLLECTOR_COUNT);
        // The first column has one cell in each row.
        let rows = grid.iter_column(0).filter(|_| collectors.contains(local_id));
        let reporters = rows.flat_map(|row| sample_aggregators(Some(row)).ids).collect();
        let local_row = validators.get_position(local_id).map(|position| grid.get_row(position));
        Self { aggregators: sample_aggregators(local_row), collectors, reporters }
    }

    /// Returns whether the local validator is a collector, and `sender` an aggregator of its row.
    pub fn accepts_aggregate(&self, sender: ValidatorId) -> bool {
        self.reporters.contains(&sender)
    }
}
