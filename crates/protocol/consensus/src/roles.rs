//! The roles of a height: proposers, share collectors, vote aggregators and vote collectors.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use dervanta_crypto::{Hash, Sampler};
use dervanta_types::encoding::hash_value;
use dervanta_types::{ChainId, Height, Parameters, ValidatorId};

use crate::{Grid, SigningGroup, ValidatorSet};

pub(crate) const COLLECTOR_COUNT: usize = 8;
const AGGREGATOR_COUNT: usize = 6;
/// Retries add one of this many further sets of recipients. With 30% faulty, 32 collectors are all
/// faulty with probability 2^-55, which is about the chance that a group cannot sign.
const BACKUP_SET_COUNT: usize = 3;

pub(crate) fn sample_validators(
    seed: Hash,
    population: &[ValidatorId],
    count: usize,
) -> Vec<ValidatorId> {
    let indices = Sampler::new(seed).sample_distinct(population.len() as u64, count);
    indices.into_iter().map(|index| population[index as usize]).collect()
}

/// Selects the primary collectors and aggregators of one epoch.
///
/// It depends on no beacon, so their links are open before they are needed. It ranks validator IDs,
/// so no join, exit or change of position improves another validator's rank.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct EpochSeed(Hash);

impl EpochSeed {
    /// Returns the seed of the epoch of `height`.
    pub fn new(chain_id: &ChainId, parameters: &Parameters, height: Height) -> Self {
        Self(hash_value("dervanta/epoch-roles", &(chain_id, height.0 / parameters.epoch_length)))
    }

    /// Groups of one class rank their members alike. In a small set a validator is in many groups,
    /// which thus share collectors and links. In a large set the classes spread the inbound links.
    fn select_share_collectors(
        self,
        group: &SigningGroup,
        validator_count: usize,
    ) -> Vec<ValidatorId> {
        let class_count = (validator_count / (2 * group.members.len())).max(1);
        let role = ("share-collectors", group.id.to_index() % class_count);
        self.select_validators(role, &group.members, COLLECTOR_COUNT)
    }

    fn select_vote_collectors(self, validators: &[ValidatorId]) -> Vec<ValidatorId> {
        self.select_validators(("vote-collectors", 0), validators, COLLECTOR_COUNT)
    }

    pub(crate) fn select_aggregators(self, row_ids: &[ValidatorId]) -> Vec<ValidatorId> {
        self.select_validators(("vote-aggregators", 0), row_ids, AGGREGATOR_COUNT)
    }

    fn select_validators(
        self,
        role: (&str, usize),
        population: &[ValidatorId],
        count: usize,
    ) -> Vec<ValidatorId> {
        let seed = hash_value("dervanta/role", &(self.0, role));
        let seed = u64::from_le_bytes(*seed.0.first_chunk().expect("a hash has 32 bytes"));
        let mut ranked_ids: Vec<_> =
            population.iter().map(|&id| (compute_priority(seed, id), id)).collect();
        if count < ranked_ids.len() {
            ranked_ids.select_nth_unstable(count);
            ranked_ids.truncate(count);
        }
        ranked_ids.sort_unstable();
        ranked_ids.into_iter().map(|(_, id)| id).collect()
    }

    /// Returns the collectors to which `local_id` sends in this epoch while nothing times out.
    pub(crate) fn list_collector_links(
        self,
        local_id: ValidatorId,
        validators: &[ValidatorId],
        groups: &[Arc<SigningGroup>],
    ) -> BTreeSet<ValidatorId> {
        let own_groups = groups.iter().filter(|group| group.members.contains(&local_id));
        let mut collectors: BTreeSet<_> = own_groups
            .flat_map(|group| self.select_share_collectors(group, validators.len()))
            .collect();
        let position = validators.iter().position(|&id| id == local_id);
        if self.select_aggregators(&list_row_ids(validators, position)).contains(&local_id) {
            collectors.extend(self.select_vote_collectors(validators));
        }
        collectors
    }
}

/// Returns output `id` of SplitMix64. Each height ranks every validator, which would take
/// milliseconds with a cryptographic hash, and nobody chooses either input.
fn compute_priority(seed: u64, id: ValidatorId) -> u64 {
    let value = seed.wrapping_add(u64::from(id.0).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

/// Returns the validators in the row of `position`.
pub(crate) fn list_row_ids(
    validators: &[ValidatorId],
    position: Option<usize>,
) -> Vec<ValidatorId> {
    let grid = Grid::new(validators.len());
    let positions = position.into_iter().flat_map(|held| grid.iter_row(grid.get_row(held)));
    positions.map(|position| validators[position]).collect()
}

/// The holders of a role: the primary ones, backups that the height's beacon samples, and volunteers.
#[derive(Debug, Clone)]
pub struct Recipients {
    ids: Vec<ValidatorId>,
    primary_count: usize,
    volunteer_ids: Vec<ValidatorId>,
    /// The volunteers that the previous poll did not have.
    new_volunteer_ids: Vec<ValidatorId>,
}

impl Recipients {
    fn new(mut ids: Vec<ValidatorId>, backup_seed: Hash, population: &[ValidatorId]) -> Self {
        let (primary_count, total_count) = (ids.len(), ids.len() * (1 + BACKUP_SET_COUNT));
        let mut backups = sample_validators(backup_seed, population, total_count);
        backups.retain(|id| !ids.contains(id));
        ids.append(&mut backups);
        ids.truncate(total_count);
        Self { ids, primary_count, volunteer_ids: Vec::new(), new_volunteer_ids: Vec::new() }
    }

    /// Replaces the volunteers, once in each poll.
    pub(crate) fn set_volunteers(&mut self, mut ids: Vec<ValidatorId>) {
        ids.retain(|&id| !self.is_primary(id));
        self.new_volunteer_ids =
            ids.iter().copied().filter(|id| !self.volunteer_ids.contains(id)).collect();
        self.volunteer_ids = ids;
    }

    /// Returns who gets a message in this poll: the recipients of `attempt` and all volunteers, or
    /// between two attempts only the new volunteers.
    pub(crate) fn list_due_ids(&self, attempt: Option<usize>) -> Vec<ValidatorId> {
        let Some(attempt) = attempt else { return self.new_volunteer_ids.clone() };
        let mut ids = self.list_for_attempt(attempt);
        ids.retain(|id| !self.volunteer_ids.contains(id));
        ids.extend(&self.volunteer_ids);
        ids
    }

    /// Returns the recipients of the first attempt.
    pub fn get_primary_ids(&self) -> &[ValidatorId] {
        &self.ids[..self.primary_count]
    }

    /// Returns the recipients of all attempts.
    pub fn get_all_ids(&self) -> &[ValidatorId] {
        &self.ids
    }

    /// Returns the recipients of the attempt with index `attempt`. The sets of backups take turns,
    /// so a retry costs at most twice as much as the first attempt.
    pub fn list_for_attempt(&self, attempt: usize) -> Vec<ValidatorId> {
        let (primary_ids, backup_ids) = self.ids.split_at(self.primary_count);
        let mut backup_sets = backup_ids.chunks(self.primary_count.max(1));
        let set_index =
            attempt.checked_sub(1).and_then(|index| index.checked_rem(backup_sets.len()));
        [primary_ids, set_index.and_then(|index| backup_sets.nth(index)).unwrap_or_default()]
            .concat()
    }

    /// Returns whether `id` receives the first attempt.
    pub fn is_primary(&self, id: ValidatorId) -> bool {
        self.get_primary_ids().contains(&id)
    }

    /// Returns the number of attempts after which `id` is a recipient again.
    pub(crate) fn get_attempt_period(&self, id: ValidatorId) -> u32 {
        if self.is_primary(id) { 1 } else { BACKUP_SET_COUNT as u32 }
    }

    /// Returns whether `id` receives any attempt, or is a volunteer.
    pub fn contains(&self, id: ValidatorId) -> bool {
        self.ids.contains(&id) || self.volunteer_ids.contains(&id)
    }
}

/// A selected group with its share collectors. The same collectors serve all three of the group's
/// signatures, so members dial them once.
pub struct GroupRoles {
    /// The group.
    pub group: Arc<SigningGroup>,
    /// Members that combine its shares.
    pub collectors: Recipients,
    member_indices: BTreeMap<ValidatorId, u16>,
}

impl GroupRoles {
    /// Assigns the collectors of `group`, which `randomness` selected at a height with
    /// `validator_count` validators.
    pub fn new(
        group: Arc<SigningGroup>,
        validator_count: usize,
        epoch: EpochSeed,
        randomness: &Hash,
    ) -> Self {
        let primary_ids = epoch.select_share_collectors(&group, validator_count);
        let seed = hash_value("dervanta/share-collectors", randomness);
        let collectors = Recipients::new(primary_ids, seed, &group.members);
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
    pub fn new(
        validators: &ValidatorSet,
        local_id: ValidatorId,
        epoch: EpochSeed,
        randomness: &Hash,
    ) -> Self {
        let ids = validators.get_ids();
        let select_aggregators = |position: Option<usize>| {
            let row_ids = list_row_ids(ids, position);
            let seed = hash_value("dervanta/vote-aggregators", &(randomness, row_ids.first()));
            Recipients::new(epoch.select_aggregators(&row_ids), seed, &row_ids)
        };
        let collector_seed = hash_value("dervanta/vote-collectors", randomness);
        let collectors = Recipients::new(epoch.select_vote_collectors(ids), collector_seed, ids);
        // The first column has one cell in each row.
        let positions =
            Grid::new(ids.len()).iter_column(0).filter(|_| collectors.contains(local_id));
        let reporters =
            positions.flat_map(|position| select_aggregators(Some(position)).ids).collect();
        Self {
            aggregators: select_aggregators(validators.get_position(local_id)),
            collectors,
            reporters,
        }
    }

    /// Returns whether the local validator is a primary or backup collector, and `sender` is such an
    /// aggregator of its row.
    pub fn accepts_aggregate(&self, sender: ValidatorId) -> bool {
        self.reporters.contains(&sender)
    }
}
