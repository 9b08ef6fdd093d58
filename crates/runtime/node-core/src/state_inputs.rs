//! What the replica and the data path learn from each state.

use std::sync::Arc;

use anyhow::Result;
use dervanta_chain::{Chain, ChainState};
use dervanta_consensus::{HeightContext, Overlay, ValidatorSigner};
use dervanta_context::{ContextBuilder, IdentitySigner, MemberKeyCache, TipBuilder, build_overlay};
use dervanta_lanes::ChainTip;
use dervanta_membership::Identity;
use dervanta_types::ValidatorId;

/// The source of keys, validator sets and groups, which a simulation with fake signatures replaces.
pub trait StateInputs: Send {
    /// Returns the local validator's secret keys.
    fn create_signer(&self) -> Box<dyn ValidatorSigner>;

    /// Returns the context of the height after the tip of `chain`.
    fn build_context(&mut self, chain: &Chain) -> Result<HeightContext>;

    /// Returns the data path's view of `state`.
    fn build_tip(&mut self, state: &ChainState) -> ChainTip;

    /// Returns the node's position in the overlay at the height after `state`.
    fn build_overlay(&self, state: &ChainState, seeds: Vec<ValidatorId>) -> Overlay;

    /// Does ahead of time whatever the contexts of the next epoch need.
    fn prepare_next_epoch(&mut self, _state: &ChainState) {}
}

/// The real keys of an identity, with the validator sets and groups of the state.
pub struct IdentityInputs {
    identity: Arc<Identity>,
    contexts: ContextBuilder,
    tips: TipBuilder,
}

impl IdentityInputs {
    pub(crate) fn new(identity: Arc<Identity>, member_keys: Arc<MemberKeyCache>) -> Self {
        let contexts = ContextBuilder::new(identity.clone(), member_keys);
        Self { contexts, tips: TipBuilder::new(identity.clone()), identity }
    }
}

impl StateInputs for IdentityInputs {
    fn create_signer(&self) -> Box<dyn ValidatorSigner> {
        Box::new(IdentitySigner(self.identity.clone()))
    }

    fn build_context(&mut self, chain: &Chain) -> Result<HeightContext> {
        let (state, oldest_height) = (chain.head.read_state(), chain.stored.get_oldest_height());
        let load_polynomial = |group_id| chain.head.get_genesis().load_polynomial(group_id);
        Ok(self.contexts.build_context(&state, oldest_height, load_polynomial)?)
    }

    fn build_tip(&mut self, state: &ChainState) -> ChainTip {
        self.tips.build_tip(state)
    }

    fn build_overlay(&self, state: &ChainState, seeds: Vec<ValidatorId>) -> Overlay {
        build_overlay(&state.membership, &self.identity, seeds)
    }

    fn prepare_next_epoch(&mut self, state: &ChainState) {
        self.contexts.prepare_next_epoch(&state.membership);
    }
}
