//! A synthetic membership: fixed validators and groups, and the [`HeightContext`] built from them.

use std::sync::{Arc, OnceLock};

use dervanta_consensus::{
    GroupRoles, HeightContext, Overlay, SigningGroup, ValidatorSet, ValidatorSigner, VoteRoles,
    rank_proposers,
};
use dervanta_context::describe_tip;
use dervanta_crypto::{BlsSignature, Hash, Sampler};
use dervanta_lanes::{ChainTip, Topology};
use dervanta_node_core::StateInputs;
use dervanta_overlay::sort_rows_by_region;
use dervanta_state::State;
use dervanta_test_keys::{GroupSecret, IdentityKeys, MemberKeys, Secret, SetKeys};
use dervanta_types::{
    ChainId, GroupId, Height, Parameters, Region, RoleCandidates, ShardPlan, Shards, ValidatorId,
    View, compute_beacon_message, compute_randomness, select_group_index,
};
use parking_lot::Mutex;
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::{Random, SimulationConfig};

/// Number of epochs after which the shards repeat. It is a multiple of the number of sets.
const SHARD_PERIOD: usize = 6;

/// The validators and groups of a simulation. It holds every key, so it can tell a scenario the
/// roles of a height in advance.
pub struct Membership {
    pub(crate) chain_id: ChainId,
    pub(crate) parameters: Parameters,
    /// Two orders of the validators. Epochs alternate, so positions and neighbours change.
    validator_sets: [Arc<ValidatorSet>; 2],
    topologies: [Arc<Topology>; 2],
    shards: [Arc<Shards>; SHARD_PERIOD],
    groups: Vec<(Vec<ValidatorId>, Arc<GroupSecret>)>,
    /// The beacons computed so far, by height.
    beacons: Mutex<Vec<Option<BlsSignature>>>,
    /// The candidates from a height on, instead of the state's, which counts no synthetic vote.
    role_candidates: OnceLock<(Height, RoleCandidates)>,
}

impl Membership {
    /// Each group has a majority of validators without a faulty behaviour, and no shard has a
    /// majority with one.
    pub(crate) fn generate(
        config: &SimulationConfig,
        chain_id: ChainId,
        random: &mut Random,
    ) -> Self {
        let mut ids: Vec<_> = (0..config.validator_count as u32).map(ValidatorId).collect();
        // Otherwise a validator declares the region that the link model gives it.
        let get_region = |id: ValidatorId| {
            Region(if config.false_region_nodes.contains(&id.to_index()) {
                0
            } else {
                id.0 as u8 % 8
            })
        };
        let validator_sets: [_; 2] = std::array::from_fn(|parity| {
            ids.shuffle(random);
            let member_count = ids.len() - parity * config.observer_count;
            let mut ids: Vec<_> =
                ids.iter().copied().filter(|id| id.to_index() < member_count).collect();
            sort_rows_by_region(&mut ids, get_region, &mut Sampler::new(Hash(chain_id.0)));
            let keys = SetKeys::from_validators(&ids);
            Arc::new(ValidatorSet::new(ids.into(), Box::new(keys)))
        });
        let mut groups = Vec::new();
        while groups.len() < config.parameters.group_count as usize {
            let members: Vec<_> =
                ids.sample(random, config.parameters.group_size.into()).copied().collect();
            let is_faulty = |id: &&ValidatorId| config.corruptions.contains_key(&id.to_index());
            if 2 * members.iter().filter(is_faulty).count() < members.len() {
                let secret = Arc::new(GroupSecret::from_seed(random.random(), members.len()));
                groups.push((members, secret));
            }
        }
        let topologies = validator_sets.each_ref().map(|set| {
            let members = set.get_ids().iter().map(|&id| (id, get_region(id)));
            Arc::new(Topology::new(members.collect()))
        });
        let shards = std::array::from_fn(|epoch| {
            Arc::new(sample_shards(config, validator_sets[epoch % 2].get_ids(), random))
        });
        let parameters = config.parameters.clone();
        let beacons = Mutex::new(vec![None]);
        Self {
            chain_id,
            parameters,
            validator_sets,
            topologies,
            shards,
            groups,
            beacons,
            role_candidates: OnceLock::new(),
        }
    }

    /// Keeps `nodes` from ranks and from collecting, from `height` on. They remain producers.
    pub(crate) fn mark_absent(&self, height: Height, nodes: &[usize]) {
        let ids = nodes.iter().map(|&index| ValidatorId(index as u32)).collect();
        _ = self.role_candidates.set((height, RoleCandidates::new(ids, Vec::new())));
    }

    fn find_role_candidates(&self, height: Height) -> Option<RoleCandidates> {
        let (start_height, candidates) = self.role_candidates.get()?;
        (height >= *start_height).then(|| candidates.clone())
    }

    /// Returns the only valid beacon of `height`, or `None` for height 0.
    pub fn get_beacon(&self, height: Height) -> Option<BlsSignature> {
        let mut beacons = self.beacons.lock();
        while beacons.len() <= height.to_index() {
            let (next_height, previous) =
                (Height(beacons.len() as u64), beacons[beacons.len() - 1]);
            let message = compute_beacon_message(&self.chain_id, next_height, previous.as_ref());
            let randomness = compute_randomness(&self.chain_id, previous.as_ref());
            let (_, secret) = &self.groups[select_group_index(&randomness, self.groups.len())];
            beacons.push(Some(secret.compute_signature(&message)));
        }
        beacons[height.to_index()]
    }

    /// Returns the members of the group that notarizes `height` and signs the next beacon.
    pub fn get_group_members(&self, height: Height) -> &[ValidatorId] {
        &self.groups[self.get_group_index(height)].0
    }

    /// Returns the public ranks of a view, if every validator is live.
    pub fn get_ranking(&self, height: Height, view: View) -> Vec<ValidatorId> {
        rank_proposers(
            &self.get_randomness(height),
            view,
            self.get_validators(height).get_ids(),
            &Default::default(),
        )
    }

    /// Returns the group of `height` with its collectors, among the candidates of `state`.
    pub fn select_group_roles(&self, state: &State, height: Height) -> GroupRoles {
        GroupRoles::select_group(&self.predict_context(state, height), &self.get_randomness(height))
    }

    /// Returns the path of the votes of `id` at `height`, which follows `state`.
    pub(crate) fn select_vote_roles(
        &self,
        state: &State,
        height: Height,
        id: ValidatorId,
    ) -> VoteRoles {
        let context = self.predict_context(state, height);
        VoteRoles::new(&self.chain_id, &context, id, &self.get_randomness(height))
    }

    fn predict_context(&self, state: &State, height: Height) -> HeightContext {
        let context = self.create_context(state, &self.create_groups(ValidatorId(0)));
        HeightContext { validators: self.get_validators(height).clone(), ..context }
    }

    pub(crate) fn get_group_index(&self, height: Height) -> usize {
        select_group_index(&self.get_randomness(height), self.groups.len())
    }

    pub(crate) fn get_validators(&self, height: Height) -> &Arc<ValidatorSet> {
        &self.validator_sets[self.get_set_index(height)]
    }

    /// Returns the verification shard of `id` at `height`, if it is a validator there.
    pub fn find_shard(&self, height: Height, id: ValidatorId) -> Option<usize> {
        Some(self.get_shards(height).get_shard(self.get_validators(height).get_position(id)?))
    }

    fn get_shards(&self, height: Height) -> &Arc<Shards> {
        &self.shards[(height.0 / self.parameters.epoch_length) as usize % SHARD_PERIOD]
    }

    fn get_set_index(&self, height: Height) -> usize {
        (height.0 / self.parameters.epoch_length % 2) as usize
    }

    /// Returns the groups with the shares of the validator `id`.
    pub(crate) fn create_groups(&self, id: ValidatorId) -> Arc<[Arc<SigningGroup>]> {
        (self.groups.iter().zip((0..).map(GroupId)))
            .map(|((members, secret), group_id)| {
                let member_index = members.iter().zip(0..).find(|pair| *pair.0 == id);
                let member_index = member_index.map(|pair| pair.1);
                let keys = Box::new(MemberKeys { secret: secret.clone(), member_index });
                Arc::new(SigningGroup { id: group_id, members: members.clone(), keys })
            })
            .collect()
    }

    /// Returns the context of the height after `state`. `groups` is from `create_groups`.
    fn create_context(&self, state: &State, groups: &Arc<[Arc<SigningGroup>]>) -> HeightContext {
        let (parent, parent_height) = (describe_tip(state), state.tip.height);
        HeightContext {
            version: state.get_next_version(),
            parent,
            parameters: self.parameters.clone(),
            parent_validators: self.get_validators(parent_height).clone(),
            parent_group: groups[self.get_group_index(parent_height)].clone(),
            validators: self.get_validators(parent_height.get_next()).clone(),
            shards: self.get_shards(parent_height.get_next()).clone(),
            epoch_randomness: state.membership.get_epoch_randomness(),
            parent_role_candidates: (self.find_role_candidates(parent_height))
                .unwrap_or_else(|| state.membership.get_tip_role_candidates()),
            role_candidates: (self.find_role_candidates(parent_height.get_next()))
                .unwrap_or_else(|| state.membership.get_role_candidates()),
            open_sample: None,
            has_missed_sample: false,
            active_groups: groups.clone(),
            lane_schedule: state.membership.get_lane_schedule().clone(),
            needs_state_signature: false,
            oldest_height: Height(1),
            last_signed_height: Height(0),
        }
    }

    fn create_tip(&self, local_id: ValidatorId, state: &State) -> ChainTip {
        let height = state.tip.height.get_next();
        let position = self.get_validators(height).get_position(local_id).unwrap_or(0);
        ChainTip {
            slices: self.get_shards(height).get_slices(position),
            segments: state.tip.header.iter().flat_map(|header| header.lanes.clone()).collect(),
            epoch_randomness: state.membership.get_epoch_randomness(),
            has_weights: true,
            height: state.tip.height,
            timestamp_ms: state.tip.timestamp_ms,
            parameters: self.parameters.clone(),
            local_id,
            schedule: state.membership.get_lane_schedule().clone(),
            topology: self.topologies[self.get_set_index(height)].clone(),
            keys: Arc::new(IdentityKeys(local_id)),
        }
    }

    /// Returns the overlay of the validator `local_id` once it has executed `height`.
    fn create_overlay(&self, local_id: ValidatorId, height: Height) -> Overlay {
        let next_set = self.get_validators(Height(height.0 + self.parameters.epoch_length));
        Overlay {
            local_id,
            needs_fence: true,
            seeds: Vec::new(),
            next_validators: next_set.get_ids().into(),
        }
    }

    pub(crate) fn get_randomness(&self, height: Height) -> Hash {
        compute_randomness(&self.chain_id, self.get_beacon(height).as_ref())
    }
}

/// Returns shards of `ids` of which none has a majority with a faulty behaviour.
fn sample_shards(config: &SimulationConfig, ids: &[ValidatorId], random: &mut Random) -> Shards {
    let (validator_count, shard_count) =
        (ids.len(), config.parameters.compute_shard_count(ids.len()));
    let is_faulty = |position: &usize| config.corruptions.contains_key(&ids[*position].to_index());
    if shard_count == 1 {
        return Shards::default();
    }
    loop {
        let plan = ShardPlan { validator_count, shard_count, randomness: Hash(random.random()) };
        let shards = Shards::shuffle_validators(&plan);
        let sizes = shards.count_signers(0..validator_count);
        let faulty_counts = shards.count_signers((0..validator_count).filter(is_faulty));
        if faulty_counts.into_iter().zip(sizes).all(|(count, size)| 2 * count <= size) {
            return shards;
        }
    }
}

/// One validator's view of a [`Membership`].
pub(crate) struct SyntheticInputs {
    membership: Arc<Membership>,
    id: ValidatorId,
    groups: Arc<[Arc<SigningGroup>]>,
}

impl SyntheticInputs {
    pub fn new(membership: Arc<Membership>, id: ValidatorId) -> Self {
        Self { groups: membership.create_groups(id), membership, id }
    }
}

impl StateInputs for SyntheticInputs {
    fn create_signer(&self) -> Box<dyn ValidatorSigner> {
        Box::new(Secret::from_validator(self.id))
    }

    fn build_context(&mut self, state: &State, _: Height) -> anyhow::Result<HeightContext> {
        Ok(self.membership.create_context(state, &self.groups))
    }

    fn build_tip(&mut self, state: &State) -> ChainTip {
        self.membership.create_tip(self.id, state)
    }

    fn build_overlay(&self, state: &State, _seeds: Vec<ValidatorId>) -> Overlay {
        self.membership.create_overlay(self.id, state.tip.height)
    }
}
