//! The two sources of keys, validator sets and groups.

use std::sync::Arc;

use dervanta_consensus::ValidatorSigner;
use dervanta_context::IdentitySigner;
use dervanta_node_core::{IdentityInputs, StateInputs};
use dervanta_test_keys::Secret;
use dervanta_types::{ChainId, ValidatorId};

use crate::genesis::SimulatedGenesis;
use crate::membership::{Membership, SyntheticInputs};
use crate::verdict_cache::{CachedInputs, VerdictCache};

#[derive(Clone)]
pub(crate) enum Keys {
    /// Fake signatures, with fixed groups. A height costs microseconds.
    Synthetic(Arc<Membership>),
    /// Real signatures, with the validator sets and groups of the state.
    Real(Arc<SimulatedGenesis>, VerdictCache),
}

impl Keys {
    pub fn are_real(&self) -> bool {
        matches!(self, Self::Real(..))
    }

    pub fn get_chain_id(&self) -> ChainId {
        match self {
            Self::Synthetic(membership) => membership.chain_id,
            Self::Real(genesis, _) => genesis.directory.chain_id,
        }
    }

    pub fn create_signer(&self, id: ValidatorId) -> Box<dyn ValidatorSigner> {
        match self {
            Self::Synthetic(_) => Box::new(Secret::from_validator(id)),
            Self::Real(genesis, _) => Box::new(IdentitySigner(genesis.get_identity(id))),
        }
    }

    /// Returns the inputs of a process, which hold the secrets of `id` only.
    pub fn select_inputs(
        &self,
        id: ValidatorId,
        real_inputs: IdentityInputs,
    ) -> Box<dyn StateInputs> {
        match self {
            Self::Synthetic(membership) => Box::new(SyntheticInputs::new(membership.clone(), id)),
            Self::Real(_, cache) => Box::new(CachedInputs::new(real_inputs, cache.clone())),
        }
    }
}
