//! What the replica and the data path learn from each state.

use std::sync::Arc;

use anyhow::Result;
use dervanta_chain::genesis::Genesis;
use dervanta_consensus::{HeightContext, Overlay, ValidatorSigner};
use dervanta_context::{ContextBuilder, IdentitySigner, MemberKeyCache, TipBuilder, build_overlay};
use dervanta_lanes::ChainTip;
use dervanta_membership::Identity;
use dervanta_state::State;
use dervanta_types::{Height, ValidatorId};

/// The source of keys, validator sets and groups, which a simulation with fake signatures replaces.
pub trait StateInputs: Send {
    /// Returns the local validator's secret keys.
    fn create_signer(&self) -> Box<dyn ValidatorSigner>;

    /// Returns the context of the height after `state`, for a node with the blocks from `oldest_height`.
    fn build_context(&mut self, state: &State, oldest_height: Height) -> Result<HeightContext>;

    /// Returns the data path's view of `state`.
    fn build_tip(&mut self, state: &State) -> ChainTip;

    /// Returns the node's position in the overlay at the height after `state`.
    fn build_overlay(&self, state: &State, seeds: Vec<ValidatorId>) -> Overlay;

    /// Does ahead of time whatever the contexts of the next epoch need.
    fn prepare_next_epoch(&mut self, _state: &State) {}
}

/// The real keys of an identity, with the validator sets and groups of the state.
pub struct IdentityInputs {
    pub(crate) member_keys: Arc<MemberKeyCache>,
    genesis: Arc<Genesis>,
    identity: Arc<Identity>,
    contexts: ContextBuilder,
    tips: TipBuilder,
}

impl IdentityInputs {
    /// Starts with empty caches.
    pub fn new(genesis: Arc<Genesis>, identity: Arc<Identity>) -> Self {
        let member_keys = Arc::new(MemberKeyCache::new(identity.clone()));
        let contexts = ContextBuilder::new(identity.clone(), member_keys.clone());
        Self { contexts, tips: TipBuilder::new(identity.clone()), member_keys, genesis, identity }
    }
}

impl StateInputs for IdentityInputs {
    fn create_signer(&self) -> Box<dyn ValidatorSigner> {
        Box::new(IdentitySigner(self.identity.clone()))
    }

    fn build_context(&mut self, state: &State, oldest_height: Height) -> Result<HeightContext> {
        let load_polynomial = |group_id| self.genesis.load_polynomial(group_id);
        Ok(self.contexts.build_context(state, oldest_height, load_polynomial)?)
    }

    fn build_tip(&mut self, state: &State) -> ChainTip {
        self.tips.build_tip(state)
    }

    fn build_overlay(&self, state: &State, seeds: Vec<ValidatorId>) -> Overlay {
        build_overlay(&state.membership, &self.identity, seeds)
    }

    fn prepare_next_epoch(&mut self, state: &State) {
        self.contexts.prepare_next_epoch(&state.membership);
    }
}
