//! Verifies the finality of blocks at heights that the node has not executed in order.
//!
//! The local state names the validators of three epochs only. Above those, a state certificate
//! proves finality, under group keys that the key log yields. Below them, the hash chain does.

use std::sync::Arc;

use dervanta_membership::Membership;
use dervanta_types::api::KeyUpdatePage;
use dervanta_types::*;
use tracing::{debug, warn};

use super::message::MAX_DESCENDANT_COUNT;
use crate::chain::{Chain, ChainState};
use crate::validator_sets::ValidatorSetCache;

/// The result of checking a proof of finality.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Finality {
    Proven,
    /// The node lacks the keys that the proof needs. The sender may be correct.
    Unverifiable,
    /// No correct node sends this proof.
    Invalid,
}

/// Checks proofs of finality. It is a trait so that tests need no BLS keys.
pub(super) trait FinalityVerifier {
    /// Checks a commit certificate of `header`.
    fn verify_finality(&mut self, header: &Header, certificate: &Certificate) -> Finality;

    /// Checks that `descendants` extend `header`, and that the last certifies its parent's state.
    fn verify_descendants(&mut self, header: &Header, descendants: &[Arc<Header>]) -> Finality;

    /// Returns the commit certificate of `header` that its stored child holds.
    fn find_stored_certificate(&self, header: &Header) -> Option<Certificate>;

    /// Returns the height above which the verifier needs key updates.
    fn get_key_height(&mut self) -> Height;

    /// Applies the valid prefix of `page`, and returns whether it added keys.
    fn apply_key_updates(&mut self, page: &KeyUpdatePage) -> bool;
}

/// What the node trusts: its own state, which descends from genesis, and `--checkpoint-file`.
pub(super) struct TrustRoot {
    chain: Arc<Chain>,
    genesis: GenesisHeader,
    chain_id: ChainId,
    validator_sets: ValidatorSetCache,
    keys: KeyHistory,
    /// A height below the checkpoint whose keys a proof needed.
    missing_key_height: Option<Height>,
    has_reported_expiry: bool,
}

impl TrustRoot {
    pub fn new(
        chain: Arc<Chain>,
        genesis: GenesisHeader,
        checkpoint: Option<Checkpoint>,
    ) -> Result<Self, TrustError> {
        let keys = match checkpoint {
            Some(checkpoint) => KeyHistory::from_checkpoint(&genesis, checkpoint)?,
            None => KeyHistory::from_genesis(&genesis),
        };
        Ok(Self {
            chain,
            chain_id: genesis.compute_chain_id(),
            genesis,
            validator_sets: ValidatorSetCache::default(),
            keys,
            missing_key_height: None,
            has_reported_expiry: false,
        })
    }

    fn find_signer(&self, header: &Header) -> Result<GroupKey, TrustError> {
        self.keys.check_age(self.chain.get_clock().get_unix_time_ms())?;
        let keys = self.keys.get_keys(header.height.get_previous().unwrap_or_default())?;
        let randomness = compute_randomness(&self.chain_id, Some(&header.beacon));
        Ok(keys[select_group_index(&randomness, keys.len())])
    }

    fn follow_page(&mut self, page: &KeyUpdatePage) -> Result<(), TrustError> {
        let changes = page.updates.iter().flat_map(|update| update.changes.iter().cloned());
        self.keys.prepend_changes(&changes.collect::<Vec<_>>())?;
        let trusted_height = self.keys.get_checkpoint().height;
        if page.pruned_height > trusted_height {
            return Err(TrustError::Expired(trusted_height));
        }
        let now_ms = self.chain.get_clock().get_unix_time_ms();
        page.updates.iter().try_for_each(|update| self.keys.apply_update(update, now_ms))
    }

    fn record_error(&mut self, error: &TrustError) {
        match error {
            TrustError::UnknownKeys(height) => self.missing_key_height = Some(*height),
            TrustError::Expired(_) if !std::mem::replace(&mut self.has_reported_expiry, true) => {
                warn!(%error, "cannot verify a peer's snapshot without --checkpoint-file");
            }
            _ => debug!(%error, "cannot follow the group keys"),
        }
    }
}

impl FinalityVerifier for TrustRoot {
    fn verify_finality(&mut self, header: &Header, certificate: &Certificate) -> Finality {
        let height = header.height;
        if certificate.vote.height != height
            || certificate.vote.kind != VoteKind::Commit(header.compute_id())
        {
            return Finality::Invalid;
        }
        let membership = self.chain.read_state().membership.clone();
        if !has_validator_set(&membership, height) {
            return Finality::Unverifiable;
        }
        let set = self.validator_sets.load_set(&membership, height);
        let is_valid = set.verify_certificate(&self.chain_id, certificate);
        if is_valid { Finality::Proven } else { Finality::Invalid }
    }

    fn verify_descendants(&mut self, header: &Header, descendants: &[Arc<Header>]) -> Finality {
        let parents = std::iter::once(header).chain(descendants.iter().map(Arc::as_ref));
        let links = parents.zip(descendants);
        if descendants.len() > MAX_DESCENDANT_COUNT
            || links.clone().any(|(parent, child)| child.parent_id != parent.compute_id())
        {
            return Finality::Invalid;
        }
        let Some((parent, child)) = links.last() else { return Finality::Unverifiable };
        let Some(signature) = &child.parent_state_signature else { return Finality::Invalid };
        let Ok(signer) = self.find_signer(parent).inspect_err(|error| self.record_error(error))
        else {
            return Finality::Unverifiable;
        };
        let statement = StateStatement {
            height: parent.height,
            block_id: child.parent_id,
            timestamp_ms: parent.timestamp_ms,
            state_root: child.parent_state_root,
        };
        // The signer may be wrong because an update is missing, so a failure proves nothing.
        let is_valid =
            signer.verify_signature(&statement.compute_message(&self.chain_id), signature);
        if is_valid { Finality::Proven } else { Finality::Unverifiable }
    }

    fn find_stored_certificate(&self, header: &Header) -> Option<Certificate> {
        let child = self.chain.load_final_block(header.height.get_next())?.block.header;
        child.parent_certificate.clone().filter(|_| child.parent_id == header.compute_id())
    }

    fn get_key_height(&mut self) -> Height {
        let local_checkpoint = self.chain.read_state().create_checkpoint();
        if local_checkpoint.height > self.keys.get_checkpoint().height {
            self.keys = KeyHistory::from_checkpoint(&self.genesis, local_checkpoint)
                .expect("the local state has valid keys");
        }
        // A height that a faulty peer named affects one survey, and none below the tip matters.
        (self.missing_key_height.take())
            .filter(|&height| height >= self.chain.get_height())
            .unwrap_or(self.keys.get_checkpoint().height)
    }

    fn apply_key_updates(&mut self, page: &KeyUpdatePage) -> bool {
        let trusted_height = self.keys.get_checkpoint().height;
        if let Err(error) = self.follow_page(page) {
            self.record_error(&error);
        }
        self.keys.get_checkpoint().height > trusted_height
    }
}

/// Returns whether the validators that `state` names signed the commit certificate of its tip.
pub(super) fn verify_tip_certificate(state: &ChainState, chain_id: &ChainId) -> bool {
    let set = ValidatorSetCache::default().load_set(&state.membership, state.tip.height);
    state.tip.certificate.as_ref().is_some_and(|certificate| {
        certificate.vote.kind == VoteKind::Commit(state.tip.block_id)
            && set.verify_certificate(chain_id, certificate)
    })
}

/// Returns whether `membership` stores the set of the epoch of `height`.
fn has_validator_set(membership: &Membership, height: Height) -> bool {
    let get_epoch = |height: Height| height.0 / membership.get_parameters().epoch_length;
    get_epoch(height).abs_diff(get_epoch(membership.get_height().get_next())) <= 1
}
