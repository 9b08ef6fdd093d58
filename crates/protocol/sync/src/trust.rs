//! Verifies the finality of blocks at heights that the node has not executed in order.
//!
//! A signature counts only while its signers' bonds are certainly locked, by the node's own clock and
//! root of trust. That root leads to a history root, which proves every block up to its height.

use std::sync::Arc;

use dervanta_context::ValidatorSetCache;
use dervanta_crypto::bls::VoteScheme;
use dervanta_crypto::merkle::MerkleRoot;
use dervanta_membership::Membership;
use dervanta_state::State;
use dervanta_transfer::FinalityVerdict;
use dervanta_types::*;
use tracing::debug;

use crate::local_chain::LocalChain;
use crate::message::BlockProof;
use crate::version1_anchor::{AncestorSearch, verify_certified_block};
use crate::{CheckpointError, CheckpointSource, RequiredCheckpoints};

/// Checks proofs of finality. It is a trait so that tests need no BLS keys.
pub trait FinalityVerifier {
    /// Checks a commit certificate of `header`. If that cannot prove an anchor of protocol version 1,
    /// [`Self::list_missing_heights`] leads to it.
    fn verify_finality(&mut self, header: &Header, certificate: &Certificate) -> FinalityVerdict;

    /// Returns whether the validators that [`Self::verify_finality`] knows certainly have locked
    /// bonds. Only then may they anchor a snapshot, whose state the node does not execute.
    fn has_bonded_validators(&self) -> bool;

    /// Returns the ID of the final block of `height`, if `proof` leads to a trusted history root.
    fn verify_block_proof(&self, height: Height, proof: &BlockProof) -> Option<BlockId>;

    /// Returns whether `block_id` is a certified block, or a linked ancestor of one.
    fn is_block_certified(&self, _block_id: BlockId) -> bool {
        false
    }

    /// Sets or clears the `height` of a pinned block without a history proof, as under version 1.
    /// Returns the ID of that height once [`Self::list_missing_heights`] has led to it.
    fn search_pinned_block(&mut self, _height: Option<Height>) -> Option<BlockId> {
        None
    }

    /// Returns the heights of the next headers between a certified block and an anchor or a pinned
    /// block of version 1.
    fn list_missing_heights(&self) -> Vec<Height> {
        Vec::new()
    }

    /// Checks one of those headers by its ID alone, which then proves its parent's.
    fn link_header(&mut self, _header: &Header) -> FinalityVerdict {
        FinalityVerdict::Unverifiable
    }

    /// Returns the commit certificate of `header` that its stored child holds.
    fn find_stored_certificate(&self, header: &Header) -> Option<Certificate>;

    /// Selects the root of trust for the responses to one survey, and returns its height.
    fn select_root(&mut self) -> Height;

    /// Trusts the history root of `certification` if that follows from the selected root. Returns
    /// whether its key path is a valid prefix instead, which the next survey continues.
    fn apply_certification(&mut self, certification: &Certification) -> bool;
}

/// What the node trusts: its own state, which descends from genesis, and its operator's checkpoints.
pub struct TrustRoot<C> {
    chain: Arc<C>,
    genesis: GenesisHeader,
    chain_id: ChainId,
    validator_sets: ValidatorSetCache,
    required_checkpoints: Arc<RequiredCheckpoints>,
    /// The checkpoint in the node's options.
    configured_checkpoint: Option<Checkpoint>,
    /// A checkpoint that counts as unexpired, because the operator states that the chain is paused.
    confirmed_checkpoint: Option<Checkpoint>,
    is_download_pending: bool,
    /// The highest checkpoint that was downloaded or verified.
    newest_checkpoint: Option<Checkpoint>,
    /// The root of the current survey; `None` if every checkpoint has expired.
    selected_root: Option<Checkpoint>,
    /// The history root of the last valid certification.
    certified_history: Option<MerkleRoot>,
    /// It outlasts a survey only while the tip has protocol version 1.
    ancestor_search: AncestorSearch,
    /// The highest certificate that a peer has proven since the host last took one.
    verified_certificate: Option<StateCertificate>,
    has_lacked_root: bool,
}

impl<C: LocalChain> TrustRoot<C> {
    /// Trusts `chain` and `configured_checkpoint`, which it adds to `required_checkpoints`.
    pub fn new(
        chain: Arc<C>,
        genesis: GenesisHeader,
        configured_checkpoint: Option<Checkpoint>,
        required_checkpoints: Arc<RequiredCheckpoints>,
    ) -> Self {
        if let Some(checkpoint) = configured_checkpoint {
            required_checkpoints.insert_checkpoint(checkpoint, CheckpointSource::Option);
        }
        Self {
            chain,
            chain_id: genesis.compute_chain_id(),
            genesis,
            validator_sets: ValidatorSetCache::default(),
            required_checkpoints,
            configured_checkpoint,
            confirmed_checkpoint: None,
            is_download_pending: false,
            newest_checkpoint: None,
            selected_root: None,
            certified_history: None,
            ancestor_search: AncestorSearch::default(),
            verified_certificate: None,
            has_lacked_root: false,
        }
    }

    /// Fails if the tip has expired, and no checkpoint would expose a forged continuation of it.
    ///
    /// A validator of a stored tip starts anyway, and waits for a checkpoint or a confirmation.
    pub fn check_start(&self, local_id: ValidatorId) -> Result<(), CheckpointError> {
        let state = self.chain.read_state();
        let height = state.tip.height;
        let is_validator =
            state.membership.get_validator_set(height.get_next()).contains(&local_id);
        let has_checkpoint = self.confirmed_checkpoint.is_some() || self.is_download_pending;
        if has_checkpoint || !self.needs_checkpoint() || (is_validator && height > Height(0)) {
            return Ok(());
        }
        Err(CheckpointError::ExpiredTip { tip: state.create_checkpoint() })
    }

    /// Returns whether the tip and every required checkpoint have expired.
    pub fn needs_checkpoint(&self) -> bool {
        let (tip_height, now_ms) = (self.chain.read_state().tip.height, self.get_time_ms());
        self.is_tip_expired()
            && !self.required_checkpoints.has_current_target(&self.genesis, tip_height, now_ms)
    }

    /// Sets whether the host is downloading a checkpoint, which the tip may contradict.
    pub fn set_download_pending(&mut self, is_pending: bool) {
        self.is_download_pending = is_pending;
    }

    /// Trusts a downloaded `checkpoint`, and requires the chain to reach it.
    pub fn add_checkpoint(&mut self, checkpoint: Checkpoint) {
        self.required_checkpoints.insert_checkpoint(checkpoint, CheckpointSource::Url);
        self.record_checkpoint(Some(checkpoint));
    }

    /// Sets the checkpoint that the operator has confirmed, which the chain must then reach.
    pub fn set_confirmed_checkpoint(&mut self, checkpoint: Option<Checkpoint>) {
        self.confirmed_checkpoint = checkpoint.inspect(|&checkpoint| {
            self.required_checkpoints.insert_checkpoint(checkpoint, CheckpointSource::Confirmation)
        });
    }

    /// Fails if the chain contradicts a checkpoint. The host calls it before each poll of the fetcher.
    pub fn check_chain(&self) -> Result<(), CheckpointError> {
        self.required_checkpoints.check_chain(&*self.chain)
    }

    /// Until this holds, unbonded validators may have supplied the tip and so its timestamp.
    pub fn has_reached_checkpoints(&self) -> bool {
        self.required_checkpoints.is_empty() && !self.is_download_pending
    }

    /// Returns whether a survey has started without a root of trust since the last call.
    pub fn take_missing_root(&mut self) -> bool {
        std::mem::take(&mut self.has_lacked_root)
    }

    /// Returns the highest state certificate that a peer has proven since the last call. A node that
    /// syncs during a pause may get no other.
    pub fn take_verified_certificate(&mut self) -> Option<StateCertificate> {
        self.verified_certificate.take()
    }

    /// Returns whether the bonds of the tip's validators may have been unlocked.
    pub fn is_tip_expired(&self) -> bool {
        let confirmed_time_ms = self.chain.read_state().get_confirmed_time_ms();
        self.get_time_ms().saturating_sub(confirmed_time_ms) > self.genesis.get_max_key_age_ms()
    }

    /// Returns the ID of the final block of `height`, if that is the tip or its child is stored.
    fn find_local_block_id(&self, state: &State, height: Height) -> Option<BlockId> {
        if height == state.tip.height {
            return Some(state.tip.block_id);
        }
        Some(self.chain.load_final_block(height.get_next())?.block.header.parent_id)
    }

    fn get_time_ms(&self) -> u64 {
        self.chain.get_unix_time_ms()
    }

    fn record_checkpoint(&mut self, checkpoint: Option<Checkpoint>) {
        let checkpoints = self.newest_checkpoint.into_iter().chain(checkpoint);
        self.newest_checkpoint = checkpoints.max_by_key(|checkpoint| checkpoint.height);
    }
}

impl<C: LocalChain> FinalityVerifier for TrustRoot<C> {
    fn verify_finality(&mut self, header: &Header, certificate: &Certificate) -> FinalityVerdict {
        let (height, block_id, state) =
            (header.height, header.compute_id(), self.chain.read_state());
        if !certificate.vote.commits_block(height, block_id) {
            return FinalityVerdict::Invalid;
        }
        let has_set = has_validator_set(&state.membership, height);
        if header.version == 1
            && state.tip.version == 1
            && !(has_set && self.has_bonded_validators())
        {
            self.ancestor_search.add_anchor_height(height);
        }
        if !has_set {
            return FinalityVerdict::Unverifiable;
        }
        // The parent of a block of version 1 has that version too.
        let scheme = match header.version {
            1 if state.tip.version == 1 => VoteScheme::from_parent_version(1),
            _ => state.membership.get_vote_scheme(height),
        };
        let set = self.validator_sets.load_set_with_scheme(&state.membership, height, scheme);
        if !set.verify_certificate(&self.chain_id, certificate) {
            // The parent's version selects the signature tag, and version 1 may outlast the tip.
            let is_tag_known = state.tip.version > 1 || height <= state.tip.height.get_next();
            return if is_tag_known {
                FinalityVerdict::Invalid
            } else {
                FinalityVerdict::Unverifiable
            };
        }
        match self.find_local_block_id(&state, height) {
            Some(local_id) if local_id != block_id => FinalityVerdict::Invalid,
            _ => FinalityVerdict::Proven,
        }
    }

    fn has_bonded_validators(&self) -> bool {
        self.has_reached_checkpoints() && !self.is_tip_expired()
    }

    fn verify_block_proof(
        &self,
        height: Height,
        BlockProof { root, entry }: &BlockProof,
    ) -> Option<BlockId> {
        let is_trusted = self.certified_history == Some(*root)
            || self.selected_root?.has_history_root(&self.chain_id, root);
        let HistoryBlock::Recorded(block) = entry.leaf.block else { return None };
        let has_height = Some(Height(entry.path.leaf_index)) == height.get_previous();
        (is_trusted && has_height && entry.is_under_root(root)).then_some(block.block_id)
    }

    fn is_block_certified(&self, block_id: BlockId) -> bool {
        self.ancestor_search.is_block_proven(block_id)
    }

    fn search_pinned_block(&mut self, height: Option<Height>) -> Option<BlockId> {
        let has_version1_tip = self.chain.read_state().tip.version == 1;
        self.ancestor_search.search_pinned_block(height.filter(|_| has_version1_tip))
    }

    fn list_missing_heights(&self) -> Vec<Height> {
        self.ancestor_search.list_missing_heights(self.chain.read_state().tip.height)
    }

    fn link_header(&mut self, header: &Header) -> FinalityVerdict {
        self.ancestor_search.link_header(header)
    }

    fn find_stored_certificate(&self, header: &Header) -> Option<Certificate> {
        let child = self.chain.load_final_block(header.height.get_next())?.block.header;
        child.parent_certificate.clone().filter(|_| child.parent_id == header.compute_id())
    }

    fn select_root(&mut self) -> Height {
        let (local_checkpoint, now_ms) =
            (self.chain.read_state().create_checkpoint(), self.get_time_ms());
        let local_root = self.has_bonded_validators().then_some(local_checkpoint);
        self.certified_history = None;
        match self.chain.read_state().tip.version {
            1 => self.ancestor_search.start_survey(),
            _ => self.ancestor_search = AncestorSearch::default(),
        }
        self.selected_root = [local_root, self.newest_checkpoint, self.configured_checkpoint]
            .into_iter()
            .flatten()
            .filter(|checkpoint| !checkpoint.is_expired(&self.genesis, now_ms))
            .chain(self.confirmed_checkpoint)
            .max_by_key(|checkpoint| checkpoint.height);
        self.has_lacked_root |= self.selected_root.is_none();
        self.selected_root.unwrap_or(local_checkpoint).height
    }

    fn apply_certification(&mut self, certification: &Certification) -> bool {
        let Some(start) = self.selected_root else { return false };
        let Certification { key_path, state } = certification;
        if let Err(error) = key_path.verify_response(&self.chain_id, &start) {
            debug!(%error, "cannot follow a peer's key path");
            return false;
        }
        if state.check_summary().is_err()
            && let Some(statement) = verify_certified_block(&self.chain_id, certification)
        {
            self.ancestor_search.add_certified_block(&statement);
        }
        if certification.verify_signature(&self.chain_id).is_err() {
            let end = key_path.get_end_checkpoint(&self.chain_id);
            self.record_checkpoint(end);
            return end.is_some();
        }
        let statement = &state.certificate.statement;
        self.ancestor_search.add_certified_block(statement);
        self.record_checkpoint(Some(Checkpoint::from_state(
            &self.chain_id,
            statement,
            &state.summary,
        )));
        self.certified_history = Some(state.summary.history);
        self.verified_certificate = (self.verified_certificate.into_iter())
            .chain([state.certificate])
            .max_by_key(|certificate| certificate.statement.height);
        false
    }
}

/// Returns whether the validators that `state` names signed the commit certificate of its tip.
pub fn verify_tip_certificate(state: &State, chain_id: &ChainId) -> bool {
    let set = ValidatorSetCache::default().load_set(&state.membership, state.tip.height);
    state.tip.certificate.as_ref().is_some_and(|certificate| {
        certificate.vote.commits_block(state.tip.height, state.tip.block_id)
            && set.verify_certificate(chain_id, certificate)
    })
}

/// Returns whether `membership` stores the set of the epoch of `height`.
fn has_validator_set(membership: &Membership, height: Height) -> bool {
    let get_epoch = |height: Height| height.0 / membership.get_parameters().epoch_length;
    get_epoch(height).abs_diff(get_epoch(membership.get_height().get_next())) <= 1
}
