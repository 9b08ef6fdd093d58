//! The roles that combine signatures: share collectors, vote aggregators and vote collectors.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::sync::{Arc, OnceLock};

use dervanta_crypto::{Hash, Sampler};
use dervanta_overlay::SECTOR_COUNT;
use dervanta_types::encoding::hash_value;
use dervanta_types::{
    ChainId, Parameters, RoleCandidates, ValidatorId, compute_randomness, select_group_index,
};

use crate::{Grid, HeightContext, SigningGroup, ValidatorSet};

pub(crate) const COLLECTOR_COUNT: usize = SECTOR_COUNT;
/// Validators of each sector from which the heights of an epoch select a vote collector. Every
/// primary aggregator keeps a link to each.
const SECTOR_POOL_SIZE: usize = 16;
pub(crate) const AGGREGATOR_COUNT: usize = 6;
/// Retries add one of this many further sets of recipients. With 30% faulty, 32 collectors are all
/// faulty with probability 2^-55, which is about the chance that a group cannot sign.
pub(crate) const BACKUP_SET_COUNT: usize = 3;

pub(crate) fn sample_validators(
    seed: Hash,
    population: &[ValidatorId],
    count: usize,
) -> Vec<ValidatorId> {
    let indices = Sampler::new(seed).sample_distinct(population.len() as u64, count);
    indices.into_iter().map(|index| population[index as usize]).collect()
}

/// The validators of one height, with those that may hold a primary role.
#[derive(Clone, Copy)]
pub(crate) struct Population<'a> {
    /// The validators, in position order.
    pub ids: &'a [ValidatorId],
    /// Those that are capable.
    pub candidates: &'a RoleCandidates,
}

/// A validator, and its position if it is in the set.
type Entrant = (ValidatorId, Option<usize>);

/// Returns `items` in the order of their validators' priorities under `seed`. It sorts only as many
/// as the caller takes.
fn iter_by_priority<T: Ord>(
    seed: Hash,
    items: impl IntoIterator<Item = T>,
    get_id: impl Fn(&T) -> ValidatorId,
) -> impl Iterator<Item = T> {
    let add_priority = |item| Reverse((compute_priority(&seed, get_id(&item)), item));
    let mut queue: BinaryHeap<_> = items.into_iter().map(add_priority).collect();
    std::iter::from_fn(move || queue.pop().map(|Reverse((_, item))| item))
}

impl Population<'_> {
    /// Returns the first `sector_quota` capable validators of each sector in `ranking`. The first
    /// remaining ones fill any gap, the capable ones first.
    fn select_by_sector(
        self,
        mut ranking: impl Iterator<Item = Entrant>,
        sector_quota: usize,
    ) -> Vec<Entrant> {
        let (grid, total_count) = (Grid::new(self.ids.len()), SECTOR_COUNT * sector_quota);
        let (mut selected, mut remaining, mut counts) = (Vec::new(), Vec::new(), [0; SECTOR_COUNT]);
        while selected.len() < total_count
            && let Some(entrant @ (id, position)) = ranking.next()
        {
            match position.map(|position| &mut counts[grid.get_sector(position)]) {
                Some(count) if *count < sector_quota && self.candidates.is_capable(id) => {
                    *count += 1;
                    selected.push(entrant);
                }
                _ => remaining.push(entrant),
            }
        }
        if selected.len() < total_count {
            remaining.sort_by_cached_key(|&(id, _)| !self.candidates.is_capable(id));
        }
        selected.into_iter().chain(remaining).take(total_count).collect()
    }

    /// Returns the validators from which each height selects its primary vote collectors.
    /// `ranked_positions` are from [`EpochSeed::rank_positions`].
    fn select_collector_pool(self, ranked_positions: impl Iterator<Item = usize>) -> Vec<Entrant> {
        let ranking = ranked_positions.map(|position| (self.ids[position], Some(position)));
        self.select_by_sector(ranking, SECTOR_POOL_SIZE)
    }
}

/// Selects the primary aggregators of one epoch, and the pool of its vote collectors.
///
/// Its beacon precedes the epoch by a whole epoch, so their links are open before they are needed.
/// It ranks validator IDs, so no change of position improves another validator's priority.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct EpochSeed(Hash);

impl EpochSeed {
    /// Returns the seed of the epoch of the height of `context`.
    pub fn new(chain_id: &ChainId, context: &HeightContext) -> Self {
        Self::list_seeds(chain_id, context)[0]
    }

    /// Returns the seeds of the epoch of `context`, and of the next.
    pub(crate) fn list_seeds(chain_id: &ChainId, context: &HeightContext) -> [Self; 2] {
        let epoch = context.get_height().0 / context.parameters.epoch_length;
        std::array::from_fn(|offset| {
            let input = (chain_id, epoch + offset as u64, context.epoch_randomness[offset]);
            Self(hash_value("dervanta/epoch-roles", &input))
        })
    }

    /// Returns the positions of `ids` in the order in which they enter the pool of vote collectors.
    fn rank_positions(self, ids: &[ValidatorId]) -> impl Iterator<Item = usize> {
        let seed = hash_value("dervanta/collector-pool", &self.0);
        iter_by_priority(seed, 0..ids.len(), |&position| ids[position])
    }

    pub(crate) fn select_aggregators(self, row_ids: &[ValidatorId]) -> Vec<ValidatorId> {
        let (seed, mut ids) = (hash_value("dervanta/aggregators", &self.0), row_ids.to_vec());
        let get_priority = |&id: &ValidatorId| compute_priority(&seed, id);
        if ids.len() > AGGREGATOR_COUNT {
            ids.select_nth_unstable_by_key(AGGREGATOR_COUNT, get_priority);
            ids.truncate(AGGREGATOR_COUNT);
        }
        ids.sort_unstable_by_key(get_priority);
        ids
    }

    /// Returns the validators from which `row` takes its sample backups in `period`. They are
    /// enough even if they include every primary aggregator.
    ///
    /// They come from the whole set, because faulty validators can fill a row by declaring its region.
    pub(crate) fn sample_backup_candidates(
        self,
        ids: &[ValidatorId],
        period: u64,
        row: usize,
    ) -> Vec<ValidatorId> {
        let seed = hash_value("dervanta/sample-backups", &(self.0, period, row as u64));
        sample_validators(seed, ids, 2 * AGGREGATOR_COUNT)
    }

    /// Returns the pool of vote collectors if `local_id` is a primary aggregator in this epoch.
    pub(crate) fn list_collector_links(
        self,
        local_id: ValidatorId,
        population: Population<'_>,
    ) -> Vec<ValidatorId> {
        let position = population.ids.iter().position(|&id| id == local_id);
        if !self.select_aggregators(&list_row_ids(population.ids, position)).contains(&local_id) {
            return Vec::new();
        }
        list_ids(population.select_collector_pool(self.rank_positions(population.ids)))
    }
}

/// What an [`EpochSeed`] selects from one validator set. The heights of the epoch share it, so that
/// none of them ranks the whole set.
pub(crate) struct EpochRoles {
    seed: EpochSeed,
    validators: Arc<ValidatorSet>,
    /// The result of [`EpochSeed::rank_positions`].
    ranked_positions: OnceLock<Vec<u32>>,
    /// The primary aggregators of each row.
    row_aggregators: Vec<OnceLock<Vec<ValidatorId>>>,
}

impl EpochRoles {
    /// Returns the roles of the epoch of `context`, which may be the `previous` ones.
    pub fn load_roles(
        chain_id: &ChainId,
        context: &HeightContext,
        previous: Option<&Arc<Self>>,
    ) -> Arc<Self> {
        let (seed, validators) = (EpochSeed::new(chain_id, context), context.validators.clone());
        let is_current =
            |roles: &&Arc<Self>| roles.seed == seed && Arc::ptr_eq(&roles.validators, &validators);
        previous.filter(is_current).cloned().unwrap_or_else(|| {
            // The first column has one cell in each row.
            let rows = Grid::new(validators.get_ids().len()).iter_column(0);
            let row_aggregators = rows.map(|_| OnceLock::new()).collect();
            Arc::new(Self { seed, validators, ranked_positions: OnceLock::new(), row_aggregators })
        })
    }

    fn load_aggregators(&self, row: usize) -> &[ValidatorId] {
        // The first cell of a row has the position `row`.
        self.row_aggregators[row].get_or_init(|| {
            self.seed.select_aggregators(&list_row_ids(self.validators.get_ids(), Some(row)))
        })
    }

    /// Returns the primary aggregators of all rows.
    pub fn list_aggregators(&self) -> Vec<ValidatorId> {
        Vec::from_iter((0..self.row_aggregators.len()).map(|row| self.load_aggregators(row)))
            .concat()
    }

    fn select_collector_pool(&self, candidates: &RoleCandidates) -> Vec<Entrant> {
        let ids = self.validators.get_ids();
        let positions = (self.ranked_positions).get_or_init(|| {
            self.seed.rank_positions(ids).map(|position| position as u32).collect()
        });
        let positions = positions.iter().map(|&position| position as usize);
        Population { ids, candidates }.select_collector_pool(positions)
    }

    /// Returns the aggregators of the row of `position` at the height with `randomness`.
    fn select_row_aggregators(&self, randomness: &Hash, position: Option<usize>) -> Recipients {
        let ids = self.validators.get_ids();
        let row = position.map(|position| Grid::new(ids.len()).get_row(position));
        let primary_ids = row.map_or(&[][..], |row| self.load_aggregators(row));
        let row_ids = list_row_ids(ids, position);
        let seed = hash_value("dervanta/vote-aggregators", &(randomness, row_ids.first()));
        Recipients::new(primary_ids.to_vec(), seed, &row_ids)
    }
}

fn list_ids(entrants: Vec<Entrant>) -> Vec<ValidatorId> {
    entrants.into_iter().map(|(id, _)| id).collect()
}

/// Returns the primary share collectors of `group`. They serve while it is active, so what they
/// learn about its faulty members stays useful.
///
/// Groups of one generation and class rank their members alike. In a small set a validator is in
/// many groups, which thus share collectors and links. In a large set the classes spread the links.
pub(crate) fn select_share_collectors(
    group: &SigningGroup,
    parameters: &Parameters,
    validators: &ValidatorSet,
    candidates: &RoleCandidates,
) -> Vec<ValidatorId> {
    let (ids, index) = (validators.get_ids(), group.id.to_index());
    let class = index % (ids.len() / (2 * group.members.len())).max(1);
    let generation = index / parameters.group_count as usize;
    let seed = hash_value("dervanta/group-roles", &(generation, class));
    let members = iter_by_priority(seed, group.members.iter().copied(), |&id| id);
    let ranking = members.map(|id| (id, validators.get_position(id)));
    list_ids(Population { ids, candidates }.select_by_sector(ranking, 1))
}

/// Returns output `id` of SplitMix64. An epoch ranks every validator, which would take
/// milliseconds with a cryptographic hash, and nobody chooses either input.
fn compute_priority(seed: &Hash, id: ValidatorId) -> u64 {
    let seed = u64::from_le_bytes(*seed.0.first_chunk().expect("a hash has 32 bytes"));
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
}

impl GroupRoles {
    /// Assigns the collectors of `group`, which `randomness` selected at a height with `validators`
    /// and `candidates`.
    fn new(
        group: Arc<SigningGroup>,
        parameters: &Parameters,
        validators: &ValidatorSet,
        candidates: &RoleCandidates,
        randomness: &Hash,
    ) -> Self {
        let primary_ids = select_share_collectors(&group, parameters, validators, candidates);
        let seed = hash_value("dervanta/share-collectors", randomness);
        let collectors = Recipients::new(primary_ids, seed, &group.members);
        Self { group, collectors }
    }

    /// Returns the roles of the group that `randomness` selects at the height of `context`.
    pub fn select_group(context: &HeightContext, randomness: &Hash) -> Self {
        let HeightContext { active_groups, parameters, validators, role_candidates, .. } = context;
        let group = active_groups[select_group_index(randomness, active_groups.len())].clone();
        Self::new(group, parameters, validators, role_candidates, randomness)
    }

    /// Returns the roles of the group of the height before that of `context`.
    pub fn select_parent_group(chain_id: &ChainId, context: &HeightContext) -> Self {
        let randomness = compute_randomness(chain_id, context.parent.beacon.as_ref());
        let (validators, candidates) =
            (&context.parent_validators, &context.parent_role_candidates);
        Self::new(
            context.parent_group.clone(),
            &context.parameters,
            validators,
            candidates,
            &randomness,
        )
    }

    /// Returns the member index of `id`, or `None` if it is not a member.
    pub fn get_member_index(&self, id: ValidatorId) -> Option<u16> {
        self.group.members.iter().position(|&member| member == id)?.try_into().ok()
    }
}

/// The priority of a sender's aggregates, the highest first. No sender can choose its class.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum SenderClass {
    Primary,
    Backup,
    /// Any other validator, which may be a volunteer.
    Unselected,
    /// A validator whose ban has expired.
    Offender,
}

/// The path of the local validator's votes.
pub struct VoteRoles {
    /// Aggregators in the local row; none for a node outside the validator set.
    pub aggregators: Recipients,
    /// Validators that add row aggregates into certificates.
    pub collectors: Recipients,
    /// The pool from which the beacon has selected the primary `collectors`.
    pub candidate_ids: Vec<ValidatorId>,
    epoch: Arc<EpochRoles>,
    randomness: Hash,
    /// The aggregators of each row from which an aggregate of another than a primary has arrived.
    row_aggregators: BTreeMap<usize, Recipients>,
}

impl VoteRoles {
    /// Assigns the roles of the height of `context`, which has `randomness`.
    pub fn new(
        chain_id: &ChainId,
        context: &HeightContext,
        local_id: ValidatorId,
        randomness: &Hash,
    ) -> Self {
        let epoch = EpochRoles::load_roles(chain_id, context, None);
        Self::from_epoch(epoch, &context.role_candidates, local_id, randomness)
    }

    /// Performs [`Self::new`] for a height of `epoch` with `candidates`.
    pub(crate) fn from_epoch(
        epoch: Arc<EpochRoles>,
        candidates: &RoleCandidates,
        local_id: ValidatorId,
        randomness: &Hash,
    ) -> Self {
        let ids = epoch.validators.get_ids();
        let collector_seed = hash_value("dervanta/vote-collectors", randomness);
        let pool = epoch.select_collector_pool(candidates);
        let candidate_ids = list_ids(pool.clone());
        let ranking = iter_by_priority(collector_seed, pool, |&(id, _)| id);
        let primary_ids = list_ids(Population { ids, candidates }.select_by_sector(ranking, 1));
        let collectors = Recipients::new(primary_ids, collector_seed, ids);
        let position = epoch.validators.get_position(local_id);
        Self {
            aggregators: epoch.select_row_aggregators(randomness, position),
            collectors,
            candidate_ids,
            epoch,
            randomness: *randomness,
            row_aggregators: BTreeMap::new(),
        }
    }

    /// Returns the role of `sender` in its row, or `None` if it is not in the validator set.
    pub(crate) fn classify_sender(&mut self, sender: ValidatorId) -> Option<SenderClass> {
        let validators = &self.epoch.validators;
        let position = validators.get_position(sender)?;
        let row = Grid::new(validators.get_ids().len()).get_row(position);
        if self.epoch.load_aggregators(row).contains(&sender) {
            return Some(SenderClass::Primary);
        }
        let aggregators = (self.row_aggregators.entry(row))
            .or_insert_with(|| self.epoch.select_row_aggregators(&self.randomness, Some(position)));
        Some(if aggregators.contains(sender) {
            SenderClass::Backup
        } else {
            SenderClass::Unselected
        })
    }
}
