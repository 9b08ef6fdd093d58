//! Derives the consensus context of the next height from the chain's state.

use std::collections::BTreeMap;
use std::sync::Arc;

use dervanta_consensus::{Group, HeightContext, ParentBlock};
use dervanta_membership::{self as membership, Identity};
use dervanta_types::{GroupId, StateStatement, ValidatorId};

use crate::chain::Chain;
use crate::genesis::{Genesis, GenesisError};
use crate::keyring::{BlsGroupKeys, Seat};
use crate::registry::{find_local_id, get_next_epoch_height};
use crate::validator_sets::ValidatorSetCache;

/// Builds contexts, and keeps decoded keys for as long as consecutive contexts use them.
pub(crate) struct ContextBuilder {
    genesis: Arc<Genesis>,
    identity: Arc<Identity>,
    local_id: ValidatorId,
    validator_sets: ValidatorSetCache,
    groups: BTreeMap<GroupId, Arc<Group>>,
}

impl ContextBuilder {
    pub fn new(genesis: Arc<Genesis>, identity: Arc<Identity>, local_id: ValidatorId) -> Self {
        let validator_sets = ValidatorSetCache::default();
        Self { genesis, identity, local_id, validator_sets, groups: BTreeMap::new() }
    }

    /// Returns the context of the height after the chain's tip.
    pub fn build_context(&mut self, chain: &Chain) -> Result<HeightContext, GenesisError> {
        let oldest_height = chain.get_oldest_height();
        let state = chain.read_state();
        let (tip, membership) = (&state.tip, &state.membership);
        self.local_id = find_local_id(membership, &self.identity);
        let parent_validators = self.validator_sets.load_set(membership, tip.height);
        let validators = self.validator_sets.load_set(membership, tip.height.get_next());
        let parent_group = self.load_group(&tip.group)?;
        let active_groups =
            membership.get_active_groups().iter().map(|group| self.load_group(group));
        let active_groups = active_groups.collect::<Result<Arc<[_]>, _>>()?;
        self.groups = active_groups.iter().map(|group| (group.id, group.clone())).collect();
        let statement = StateStatement {
            height: tip.height,
            block_id: tip.block_id,
            timestamp_ms: tip.timestamp_ms,
            state_root: state.summary.compute_root(),
        };
        let parent = ParentBlock {
            statement,
            beacon: tip.beacon,
            certificate: tip.certificate.clone(),
            receipt_root: tip.receipt_root,
        };
        Ok(HeightContext {
            parent,
            parent_validators,
            parent_group,
            validators,
            active_groups,
            oldest_height,
        })
    }

    /// Decodes the next epoch's validator set, so that the epoch's first height does not wait for it.
    pub fn prepare_next_epoch(&mut self, chain: &Chain) {
        let membership = &chain.read_state().membership;
        self.validator_sets.load_set(membership, get_next_epoch_height(membership));
    }

    fn load_group(&mut self, group: &membership::Group) -> Result<Arc<Group>, GenesisError> {
        if let Some(cached) = self.groups.get(&group.id) {
            return Ok(cached.clone());
        }
        let seat = match group.find_member_index(self.local_id) {
            Some(member_index) => Some(Seat {
                secret_share: group.recover_share(member_index, &self.identity),
                coefficients: self.genesis.load_polynomial(group.id)?,
            }),
            None => None,
        };
        let keys = Box::new(BlsGroupKeys::new(group, seat));
        let loaded = Arc::new(Group { id: group.id, members: group.members.clone(), keys });
        self.groups.insert(group.id, loaded.clone());
        Ok(loaded)
    }
}
