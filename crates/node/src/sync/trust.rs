//! Verifies the finality of blocks at heights that the node has not executed in order.

use std::sync::Arc;

use dervanta_consensus::ValidatorSet;
use dervanta_types::{Certificate, ChainId, Header, Height, VoteKind};

use crate::chain::Chain;
use crate::validator_sets::ValidatorSetCache;

/// The result of checking a commit certificate.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Finality {
    Proven,
    /// The node cannot determine the validator set of the height. The sender may be correct.
    Unverifiable,
    /// No correct node sends this certificate.
    Invalid,
}

/// Checks commit certificates. It is a trait so that tests need no BLS keys.
pub(super) trait FinalityVerifier {
    fn verify_finality(&mut self, header: &Header, certificate: &Certificate) -> Finality;
}

/// What the node trusts: its own state, which descends from genesis.
pub(super) struct TrustRoot {
    chain: Arc<Chain>,
    chain_id: ChainId,
    validator_sets: ValidatorSetCache,
}

impl TrustRoot {
    pub fn new(chain: Arc<Chain>, chain_id: ChainId) -> Self {
        Self { chain, chain_id, validator_sets: ValidatorSetCache::default() }
    }

    /// Returns the validators of `height`, or `None` if they cannot be determined.
    ///
    /// Every certificate that this module accepts is verified against this function's result. The
    /// local state determines the set of every height, because no transaction changes the set.
    fn find_validator_set(&mut self, height: Height) -> Option<Arc<ValidatorSet>> {
        let membership = self.chain.read_state().membership.clone();
        Some(self.validator_sets.load_set(&membership, height))
    }
}

impl FinalityVerifier for TrustRoot {
    fn verify_finality(&mut self, header: &Header, certificate: &Certificate) -> Finality {
        let (height, block_id, chain_id) = (header.height, header.compute_id(), self.chain_id);
        if certificate.vote.height != height || certificate.vote.kind != VoteKind::Commit(block_id)
        {
            return Finality::Invalid;
        }
        match self.find_validator_set(height) {
            Some(set) if set.verify_certificate(&chain_id, certificate) => Finality::Proven,
            Some(_) => Finality::Invalid,
            None => Finality::Unverifiable,
        }
    }
}
