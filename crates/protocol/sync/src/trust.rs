//! Decides which blocks are verified, and so may enter the store.
//!
//! A signature counts only while its signers' bonds are certainly locked, by the node's own clock and
//! root of trust. That root leads to a history root, which proves every block up to its height.

use std::sync::Arc;

use dervanta_context::ValidatorSetCache;
use dervanta_crypto::merkle::MerkleRoot;
use dervanta_membership::Membership;
use dervanta_state::State;
use dervanta_transfer::FinalityVerdict;
use dervanta_types::*;
use tracing::debug;

use crate::local_chain::LocalChain;
use crate::message::BlockProof;
use crate::{CheckpointError, CheckpointSource};

/// Checks proofs of finality. It is a trait so that tests need no BLS keys.
pub trait FinalityVerifier {
    /// Checks that a quorum of its height's validators has committed `header`, whatever their age.
    fn verify_certificate(&mut self, header: &Header, certificate: &Certificate)
    -> FinalityVerdict;

    /// Returns whether the validators that [`Self::verify_certificate`] knows certainly have locked
    /// bonds.
    fn has_bonded_validators(&self) -> bool;

    /// Returns the ID of the final block of `height`, if the local chain names it.
    fn find_block_id(&self, height: Height) -> Option<BlockId>;

    /// Checks a commit certificate of `header`. Expired validators prove no block by themselves.
    fn verify_finality(&mut self, header: &Header, certificate: &Certificate) -> FinalityVerdict {
        match (self.verify_certificate(header, certificate), self.find_block_id(header.height)) {
            (_, Some(block_id)) if block_id != header.compute_id() => FinalityVerdict::Invalid,
            (FinalityVerdict::Proven, None) if !self.has_bonded_validators() => {
                FinalityVerdict::Unverifiable
            }
            (verdict, _) => verdict,
        }
    }

    /// Returns the ID of the final block of `height`, if `proof` leads to a trusted history root.
    fn verify_block_proof(&self, height: Height, proof: &BlockProof) -> Option<BlockId>;

    /// Returns whether `proof` shows that a trusted history names the block of `height` only as an
    /// ancestor, as it does for protocol version 1.
    fn verify_ancestor_proof(&self, height: Height, proof: &BlockProof) -> bool;

    /// Returns the height of a trusted history root above the tip, if only that can prove the next
    /// block.
    fn get_target_height(&self) -> Option<Height>;

    /// Returns the certificate with which to store `header`, if the local chain names that block.
    fn find_stored_certificate(&self, header: &Header) -> Option<Certificate>;

    /// Selects the root of trust for the responses to one survey, and returns its height.
    fn select_root(&mut self) -> Height;

    /// Trusts the history root of `certification` if that follows from the selected root. Returns
    /// whether its key path is a valid prefix instead, which the next survey continues.
    fn apply_certification(&mut self, certification: &Certification) -> bool;
}

/// A trusted statement that the chain had not advanced beyond `checkpoint` at `time_ms`.
///
/// No bond unlocks during a pause, so the checkpoint's keys age from that time.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct PauseStatement {
    /// The checkpoint of the paused chain's tip.
    pub checkpoint: Checkpoint,
    /// Unix time of the statement.
    pub time_ms: u64,
    /// Where the operator has supplied it.
    pub source: CheckpointSource,
}

/// What the node trusts: its own chain, which is verified, and its operator's checkpoints.
pub struct TrustRoot<C> {
    chain: Arc<C>,
    genesis: GenesisHeader,
    chain_id: ChainId,
    validator_sets: ValidatorSetCache,
    /// The operator's checkpoints that are above the tip, or whose history root the node lacks.
    pending_checkpoints: Vec<(Checkpoint, CheckpointSource)>,
    pause: Option<PauseStatement>,
    /// The highest checkpoint that the operator has supplied or a peer has proven.
    newest_checkpoint: Option<Checkpoint>,
    /// The root of the current survey; `None` if every checkpoint has expired.
    selected_root: Option<Checkpoint>,
    /// The history root of the last valid certification.
    certified_history: Option<MerkleRoot>,
    /// The highest certificate that a peer has proven since the host last took one.
    verified_certificate: Option<StateCertificate>,
    has_lacked_root: bool,
}

impl<C: LocalChain> TrustRoot<C> {
    /// Trusts only `chain`.
    pub fn new(chain: Arc<C>, genesis: GenesisHeader) -> Self {
        Self {
            chain,
            chain_id: genesis.compute_chain_id(),
            genesis,
            validator_sets: ValidatorSetCache::default(),
            pending_checkpoints: Vec::new(),
            pause: None,
            newest_checkpoint: None,
            selected_root: None,
            certified_history: None,
            verified_certificate: None,
            has_lacked_root: false,
        }
    }

    /// Trusts `checkpoint`, and requires the chain to contain it.
    pub fn add_checkpoint(&mut self, checkpoint: Checkpoint, source: CheckpointSource) {
        if self.pending_checkpoints.iter().all(|(other, _)| *other != checkpoint) {
            self.pending_checkpoints.push((checkpoint, source));
        }
        self.record_checkpoint(Some(checkpoint));
    }

    /// Replaces the statement of a pause, whose checkpoint the chain must contain. A new confirmation
    /// withdraws the earlier ones.
    pub fn set_pause(&mut self, pause: Option<PauseStatement>) {
        if std::mem::replace(&mut self.pause, pause) != pause
            && let Some(PauseStatement { checkpoint, source, .. }) = pause
        {
            if source == CheckpointSource::Confirmation {
                self.withdraw_confirmations();
            }
            self.add_checkpoint(checkpoint, source);
        }
    }

    /// Stops requiring the chain to contain the checkpoints that the operator has confirmed.
    pub fn withdraw_confirmations(&mut self) {
        self.pending_checkpoints.retain(|&(_, source)| source != CheckpointSource::Confirmation);
    }

    /// Fails if the chain contradicts a checkpoint, and otherwise forgets those that it contains.
    pub fn check_chain(&mut self) -> Result<(), CheckpointError> {
        let (state, mut contained) = (self.chain.read_state(), Vec::new());
        let tip = state.create_checkpoint();
        // The tip's timestamp can fall, so only its confirmed time bounds a later checkpoint's.
        let min_timestamp_ms = state.get_confirmed_time_ms();
        for &(checkpoint, origin) in &self.pending_checkpoints {
            let Checkpoint { height, timestamp_ms, history_hash, .. } = checkpoint;
            // Another chain's checkpoint is detected before the tip reaches its height.
            if tip.height <= height && min_timestamp_ms > timestamp_ms {
                return Err(CheckpointError::HistoryMismatch { height: tip.height, origin });
            }
            if history_hash.is_some()
                && height <= tip.height
                && let Some(leaf) = self.chain.load_history_leaf(height)
            {
                if !checkpoint.has_history_root(&self.chain_id, &leaf.into_root()) {
                    return Err(CheckpointError::HistoryMismatch { height, origin });
                }
                contained.push(checkpoint);
            }
        }
        self.pending_checkpoints.retain(|(checkpoint, source)| {
            // The URLs' later checkpoints replace their earlier ones.
            let is_replaced = *source == CheckpointSource::Url
                && contained.iter().any(|other| other.height >= checkpoint.height);
            // A checkpoint of format 1 commits to no history.
            let is_passed = checkpoint.history_hash.is_none() && checkpoint.height <= tip.height;
            !(contained.contains(checkpoint) || is_replaced || is_passed)
        });
        Ok(())
    }

    /// Returns the checkpoints that the last [`Self::check_chain`] could not compare with the chain.
    pub fn get_pending_checkpoints(&self) -> &[(Checkpoint, CheckpointSource)] {
        &self.pending_checkpoints
    }

    /// Returns the Unix time until which the statement of a pause keeps the tip's bonds locked.
    ///
    /// A tip below the statement's checkpoint reaches it by hashes. A checkpoint of format 1 has
    /// none, so the missing rounds instead count toward the age of the tip's keys.
    pub fn get_pause_expiry_ms(&self) -> Option<u64> {
        let PauseStatement { checkpoint, time_ms, .. } = self.pause?;
        let lag = checkpoint.height.0.saturating_sub(self.chain.read_state().tip.height.0);
        let lag_ms = lag.saturating_mul(self.genesis.parameters.round_interval_ms);
        let lifetime_ms = self.genesis.get_max_key_age_ms().checked_sub(lag_ms)?;
        (lag == 0 || checkpoint.history_hash.is_none()).then(|| time_ms.saturating_add(lifetime_ms))
    }

    /// Returns whether the tip and every checkpoint have expired.
    pub fn needs_checkpoint(&self) -> bool {
        self.iter_unexpired_checkpoints().next().is_none()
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

    fn iter_unexpired_checkpoints(&self) -> impl Iterator<Item = Checkpoint> {
        let (now_ms, tip) =
            (self.chain.get_unix_time_ms(), self.chain.read_state().create_checkpoint());
        (self.newest_checkpoint.into_iter().chain([tip]))
            .filter(move |checkpoint| !checkpoint.is_expired(&self.genesis, now_ms))
    }

    /// Returns the highest checkpoint that proves blocks above the tip. A peer's comes last, because
    /// each survey replaces it, and so invalidates the proofs in transit.
    pub fn find_target(&self) -> Option<Checkpoint> {
        let tip_height = self.chain.read_state().tip.height;
        let is_target =
            |target: &Checkpoint| target.history_hash.is_some() && target.height > tip_height;
        (self.pending_checkpoints.iter().map(|&(checkpoint, _)| checkpoint))
            .filter(is_target)
            .max_by_key(|checkpoint| checkpoint.height)
            .or(self.newest_checkpoint.filter(is_target))
    }

    /// Returns how the history commits to the block of `height`, if `proof` leads to a trusted root.
    fn verify_history_entry(
        &self,
        height: Height,
        BlockProof { root, entry }: &BlockProof,
    ) -> Option<HistoryBlock> {
        let is_trusted = self.certified_history == Some(*root)
            || (self.selected_root.into_iter().chain(self.find_target()))
                .any(|checkpoint| checkpoint.has_history_root(&self.chain_id, root));
        let has_height = Some(Height(entry.path.leaf_index)) == height.get_previous();
        (is_trusted && has_height && entry.is_under_root(root)).then_some(entry.leaf.block)
    }

    fn record_checkpoint(&mut self, checkpoint: Option<Checkpoint>) {
        let checkpoints = self.newest_checkpoint.into_iter().chain(checkpoint);
        self.newest_checkpoint = checkpoints.max_by_key(|checkpoint| checkpoint.height);
    }
}

impl<C: LocalChain> FinalityVerifier for TrustRoot<C> {
    fn verify_certificate(
        &mut self,
        header: &Header,
        certificate: &Certificate,
    ) -> FinalityVerdict {
        let (height, state) = (header.height, self.chain.read_state());
        if !certificate.vote.commits_block(height, header.compute_id()) {
            return FinalityVerdict::Invalid;
        }
        // The parent's version selects the signature tag, and version 1 may outlast the tip.
        let is_tag_known = state.tip.version > 1 || height <= state.tip.height.get_next();
        // Below the tip, only hashes show that a block is an ancestor.
        let is_unlinked = height < state.tip.height && self.chain.find_block_id(height).is_none();
        if is_unlinked || !is_tag_known || !has_validator_set(&state.membership, height) {
            return FinalityVerdict::Unverifiable;
        }
        let set = self.validator_sets.load_set(&state.membership, height);
        match set.verify_certificate(&self.chain_id, certificate) {
            true => FinalityVerdict::Proven,
            false => FinalityVerdict::Invalid,
        }
    }

    fn has_bonded_validators(&self) -> bool {
        let now_ms = self.chain.get_unix_time_ms();
        let age_ms = now_ms.saturating_sub(self.chain.read_state().get_lock_time_ms());
        age_ms <= self.genesis.get_max_key_age_ms() || Some(now_ms) <= self.get_pause_expiry_ms()
    }

    fn find_block_id(&self, height: Height) -> Option<BlockId> {
        self.chain.find_block_id(height)
    }

    fn verify_block_proof(&self, height: Height, proof: &BlockProof) -> Option<BlockId> {
        match self.verify_history_entry(height, proof)? {
            HistoryBlock::Recorded(block) => Some(block.block_id),
            HistoryBlock::AncestorOf(_) => None,
        }
    }

    fn verify_ancestor_proof(&self, height: Height, proof: &BlockProof) -> bool {
        matches!(self.verify_history_entry(height, proof), Some(HistoryBlock::AncestorOf(_)))
    }

    fn get_target_height(&self) -> Option<Height> {
        Some(self.find_target().filter(|_| !self.has_bonded_validators())?.height)
    }

    fn find_stored_certificate(&self, header: &Header) -> Option<Certificate> {
        self.chain.find_stored_certificate(header)
    }

    fn select_root(&mut self) -> Height {
        self.certified_history = None;
        self.selected_root = (self.iter_unexpired_checkpoints())
            .chain(self.pause.map(|pause| pause.checkpoint))
            .max_by_key(|checkpoint| checkpoint.height);
        self.has_lacked_root |= self.selected_root.is_none();
        self.selected_root.map_or(self.chain.read_state().tip.height, |root| root.height)
    }

    fn apply_certification(&mut self, certification: &Certification) -> bool {
        let Some(start) = self.selected_root else { return false };
        let Certification { key_path, state } = certification;
        if let Err(error) = key_path.verify_response(&self.chain_id, &start) {
            debug!(%error, "cannot follow a peer's key path");
            return false;
        }
        if certification.verify_signature(&self.chain_id).is_err() {
            let end = key_path.get_end_checkpoint(&self.chain_id);
            self.record_checkpoint(end);
            return end.is_some();
        }
        let statement = &state.certificate.statement;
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
