//! Derives the consensus context of the next height from the chain's state.

use std::collections::BTreeMap;
use std::sync::Arc;

use dervanta_consensus::{HeightContext, ParentBlock, SigningGroup};
use dervanta_crypto::BlsPublicKey;
use dervanta_membership::{self as membership, Identity, Membership};
use dervanta_state::State;
use dervanta_types::{GroupId, Height};

use crate::keys::BlsGroupKeys;
use crate::member_keys::MemberKeyCache;
use crate::overlay::{find_local_id, get_next_epoch_height};
use crate::shard_cache::ShardCache;
use crate::validator_sets::ValidatorSetCache;

/// Builds contexts, and keeps decoded keys for as long as consecutive contexts use them.
pub struct ContextBuilder {
    identity: Arc<Identity>,
    member_keys: Arc<MemberKeyCache>,
    validator_sets: ValidatorSetCache,
    shards: ShardCache,
    groups: BTreeMap<GroupId, Arc<SigningGroup>>,
}

impl ContextBuilder {
    /// Returns a builder for the node of `identity`, whose key setup completes `member_keys`.
    pub fn new(identity: Arc<Identity>, member_keys: Arc<MemberKeyCache>) -> Self {
        let (validator_sets, shards, groups) = Default::default();
        Self { identity, member_keys, validator_sets, shards, groups }
    }

    /// Returns the context of the height after `state`, for a node that retains the blocks from
    /// `oldest_height`. `load_polynomial` supplies the polynomial of a genesis group.
    pub fn build_context<E>(
        &mut self,
        state: &State,
        oldest_height: Height,
        load_polynomial: impl Fn(GroupId) -> Result<Vec<BlsPublicKey>, E>,
    ) -> Result<HeightContext, E> {
        let (tip, membership) = (&state.tip, &state.membership);
        let local_id = find_local_id(membership, &self.identity);
        let parent_validators = self.validator_sets.load_set(membership, tip.height);
        let validators = self.validator_sets.load_set(membership, tip.height.get_next());
        let parent_group = self.load_group(membership, &tip.group, &load_polynomial)?;
        let active_groups = membership
            .get_active_groups()
            .iter()
            .map(|group| self.load_group(membership, group, &load_polynomial));
        let active_groups = active_groups.collect::<Result<Arc<[_]>, _>>()?;
        self.groups = active_groups.iter().map(|group| (group.id, group.clone())).collect();
        Ok(HeightContext {
            parent: describe_tip(state),
            version: state.get_next_version(),
            parameters: state.get_parameters().clone(),
            parent_validators,
            parent_group,
            validators,
            shards: self.shards.load_shards(membership).clone(),
            epoch_randomness: membership.get_epoch_randomness(),
            parent_role_candidates: membership.get_tip_role_candidates(),
            role_candidates: membership.get_role_candidates(),
            open_sample: membership.get_open_sample().cloned(),
            has_missed_sample: membership.has_missed_sample(local_id),
            active_groups,
            lane_schedule: membership.get_lane_schedule().clone(),
            needs_state_signature: membership.get_key_log().has_pending_changes()
                && membership.is_tip_group_logged(),
            oldest_height,
            last_signed_height: membership.get_last_signed_height(local_id).unwrap_or_default(),
        })
    }

    /// Decodes the next epoch's validator set, so that the epoch's first height does not wait for it.
    pub fn prepare_next_epoch(&mut self, membership: &Membership) {
        self.validator_sets.load_set(membership, get_next_epoch_height(membership));
        self.validator_sets.extend_key_tables();
    }

    /// The key-setup thread completes the keys of an on-chain group, so that costs nothing here.
    fn load_group<E>(
        &mut self,
        membership: &Membership,
        group: &Arc<membership::Group>,
        load_polynomial: impl Fn(GroupId) -> Result<Vec<BlsPublicKey>, E>,
    ) -> Result<Arc<SigningGroup>, E> {
        if let Some(cached) = self.groups.get(&group.id) {
            return Ok(cached.clone());
        }
        let local_id = find_local_id(membership, &self.identity);
        let member_keys = self.member_keys.load_keys(membership, group, local_id);
        if let Some(keys) = member_keys.as_ref().filter(|_| group.polynomial_hash.is_some()) {
            keys.set_polynomial(load_polynomial(group.id)?, true);
        }
        let keys = Box::new(BlsGroupKeys::new(group, member_keys));
        let loaded = Arc::new(SigningGroup { id: group.id, members: group.members.clone(), keys });
        self.groups.insert(group.id, loaded.clone());
        Ok(loaded)
    }
}

/// Returns the tip of `state` as the parent of the next block.
pub fn describe_tip(state: &State) -> ParentBlock {
    let tip = &state.tip;
    ParentBlock {
        version: tip.version,
        statement: state.get_statement(),
        time: tip.time.clone(),
        beacon: tip.beacon,
        certificate: tip.certificate.clone(),
        receipt_root: tip.receipt_root,
    }
}
