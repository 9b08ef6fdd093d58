//! The two sources of keys, validator sets and groups.

use std::convert::Infallible;
use std::rc::Rc;
use std::sync::Arc;

use dervanta_consensus::{HeightContext, Overlay, SigningGroup, ValidatorSigner};
use dervanta_context::{ContextBuilder, IdentitySigner, MemberKeyCache, TipBuilder, build_overlay};
use dervanta_crypto::BlsPublicKey;
use dervanta_lanes::ChainTip;
use dervanta_membership::Identity;
use dervanta_test_keys::Secret;
use dervanta_types::{ChainId, GenesisHeader, GroupId, ValidatorId};

use crate::Membership;
use crate::block_store::BlockStore;

/// The identities and the results of the genesis ceremony.
pub(crate) struct RealKeys {
    pub chain_id: ChainId,
    pub genesis_header: GenesisHeader,
    /// By validator ID.
    pub identities: Arc<[Identity]>,
    /// Those of the genesis groups, by group ID.
    pub polynomials: Vec<Vec<BlsPublicKey>>,
}

impl RealKeys {
    pub fn get_identity(&self, id: ValidatorId) -> Arc<Identity> {
        Arc::new(self.identities[id.to_index()].clone())
    }
}

#[derive(Clone)]
pub(crate) enum Keys {
    /// Fake signatures, with fixed groups. A height costs microseconds.
    Synthetic(Rc<Membership>),
    /// Real signatures, with the validator sets and groups of the state.
    Real(Rc<RealKeys>),
}

impl Keys {
    pub fn get_chain_id(&self) -> ChainId {
        match self {
            Self::Synthetic(membership) => membership.chain_id,
            Self::Real(keys) => keys.chain_id,
        }
    }

    pub fn create_signer(&self, id: ValidatorId) -> Box<dyn ValidatorSigner> {
        match self {
            Self::Synthetic(_) => Box::new(Secret::from_validator(id)),
            Self::Real(keys) => Box::new(IdentitySigner(keys.get_identity(id))),
        }
    }

    /// Returns a builder with the secrets of `id` only, and empty caches.
    pub fn create_input_builder(&self, id: ValidatorId) -> InputBuilder {
        match self {
            Self::Synthetic(membership) => {
                let groups = membership.create_groups(id);
                InputBuilder::Synthetic { membership: membership.clone(), id, groups }
            }
            Self::Real(keys) => {
                let identity = keys.get_identity(id);
                let member_keys = Arc::new(MemberKeyCache::new(identity.clone()));
                InputBuilder::Real {
                    keys: keys.clone(),
                    contexts: ContextBuilder::new(identity.clone(), member_keys.clone()),
                    tips: TipBuilder::new(identity.clone()),
                    identity,
                    member_keys,
                }
            }
        }
    }
}

/// What a host tells its state machines about a new state.
pub(crate) struct StateInputs {
    pub context: HeightContext,
    pub tip: ChainTip,
    pub overlay: Overlay,
}

/// Derives the [`StateInputs`] of one process.
pub(crate) enum InputBuilder {
    Synthetic {
        membership: Rc<Membership>,
        id: ValidatorId,
        groups: Arc<[Arc<SigningGroup>]>,
    },
    Real {
        keys: Rc<RealKeys>,
        identity: Arc<Identity>,
        member_keys: Arc<MemberKeyCache>,
        contexts: ContextBuilder,
        tips: TipBuilder,
    },
}

impl InputBuilder {
    pub fn build_inputs(&mut self, store: &BlockStore) -> StateInputs {
        let state = &store.state;
        match self {
            Self::Synthetic { membership, id, groups } => StateInputs {
                context: membership.create_context(store, groups),
                tip: membership.create_tip(*id, state),
                overlay: membership.create_overlay(*id, state.tip.height),
            },
            Self::Real { keys, identity, contexts, tips, .. } => {
                let load_polynomial =
                    |id: GroupId| Ok::<_, Infallible>(keys.polynomials[id.to_index()].clone());
                let Ok(context) =
                    contexts.build_context(state, store.get_oldest_height(), load_polynomial);
                let overlay = build_overlay(&state.membership, identity, Vec::new());
                StateInputs { context, tip: tips.build_tip(state), overlay }
            }
        }
    }
}
