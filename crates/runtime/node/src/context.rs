//! Derives the consensus context of the next height from the chain's state.

use std::collections::BTreeMap;
use std::sync::Arc;

use dervanta_chain::Chain;
use dervanta_chain::genesis::{Genesis, GenesisError};
use dervanta_consensus::{Group, HeightContext, ParentBlock};
use dervanta_membership::{self as membership, Identity, Membership};
use dervanta_types::{GroupId, ValidatorId};

use crate::key_setup::KeySetup;
use crate::keyring::BlsGroupKeys;
use crate::registry::{find_local_id, get_next_epoch_height};
use crate::validator_sets::ValidatorSetCache;

/// Builds contexts, and keeps decoded keys for as long as consecutive contexts use them.
pub(crate) struct ContextBuilder {
    genesis: Arc<Genesis>,
    identity: Arc<Identity>,
    key_setup: Arc<KeySetup>,
    local_id: ValidatorId,
    validator_sets: ValidatorSetCache,
    groups: BTreeMap<GroupId, Arc<Group>>,
}

impl ContextBuilder {
    pub fn new(
        genesis: Arc<Genesis>,
        identity: Arc<Identity>,
        key_setup: Arc<KeySetup>,
        local_id: ValidatorId,
    ) -> Self {
        let validator_sets = ValidatorSetCache::default();
        Self { genesis, identity, key_setup, local_id, validator_sets, groups: BTreeMap::new() }
    }

    /// Returns the context of the height after the chain's tip.
    pub fn build_context(&mut self, chain: &Chain) -> Result<HeightContext, GenesisError> {
        let oldest_height = chain.get_oldest_height();
        let state = chain.read_state();
        let (tip, membership) = (&state.tip, &state.membership);
        self.local_id = find_local_id(membership, &self.identity);
        let parent_validators = self.validator_sets.load_set(membership, tip.height);
        let validators = self.validator_sets.load_set(membership, tip.height.get_next());
        let parent_group = self.load_group(membership, &tip.group)?;
        let active_groups =
            membership.get_active_groups().iter().map(|group| self.load_group(membership, group));
        let active_groups = active_groups.collect::<Result<Arc<[_]>, _>>()?;
        self.groups = active_groups.iter().map(|group| (group.id, group.clone())).collect();
        let parent = ParentBlock {
            version: tip.version,
            statement: state.get_statement(),
            beacon: tip.beacon,
            certificate: tip.certificate.clone(),
            receipt_root: tip.receipt_root,
        };
        Ok(HeightContext {
            parent,
            version: state.get_next_version(),
            parameters: state.get_parameters().clone(),
            parent_validators,
            parent_group,
            validators,
            active_groups,
            lane_schedule: membership.get_lane_schedule().clone(),
            oldest_height,
            last_signed_height: membership
                .get_last_signed_height(self.local_id)
                .unwrap_or_default(),
        })
    }

    /// Decodes the next epoch's validator set, so that the epoch's first height does not wait for it.
    pub fn prepare_next_epoch(&mut self, chain: &Chain) {
        let membership = &chain.read_state().membership;
        self.validator_sets.load_set(membership, get_next_epoch_height(membership));
    }

    /// The key-setup thread fills the seat of an on-chain group, so that costs nothing here.
    fn load_group(
        &mut self,
        membership: &Membership,
        group: &Arc<membership::Group>,
    ) -> Result<Arc<Group>, GenesisError> {
        if let Some(cached) = self.groups.get(&group.id) {
            return Ok(cached.clone());
        }
        let seat = self.key_setup.seats.load_seat(membership, group, self.local_id);
        if let Some(seat) = seat.as_ref().filter(|_| group.polynomial_hash.is_some()) {
            seat.set_polynomial(self.genesis.load_polynomial(group.id)?, true);
            seat.load_share();
        }
        let keys = Box::new(BlsGroupKeys::new(group, seat));
        let loaded = Arc::new(Group { id: group.id, members: group.members.clone(), keys });
        self.groups.insert(group.id, loaded.clone());
        Ok(loaded)
    }
}
