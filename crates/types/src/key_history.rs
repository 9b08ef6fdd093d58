//! Verification of key updates, for light clients and for nodes that sync from a snapshot.

use std::borrow::Cow;
use std::collections::VecDeque;

use dervanta_crypto::Hash;

use crate::*;

/// Maximum number of changes that a [`KeyHistory`] retains.
const MAX_CHANGE_COUNT: usize = 1 << 16;

/// Reason that the trusted keys do not verify a state or an update.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error message documents each variant")]
pub enum TrustError {
    #[error("the checkpoint has an invalid {0} for this chain")]
    InvalidCheckpoint(&'static str),
    #[error(
        "the trusted group keys of height {0} are older than evidence_period; supply a recent \
         checkpoint"
    )]
    Expired(Height),
    #[error("the group keys of height {0} precede the known key changes")]
    UnknownKeys(Height),
    #[error("the state at height {0} is more than evidence_period below the trusted height")]
    ObsoleteState(Height),
    #[error("group {group_id} is not a trusted group that is active at height {height}")]
    UntrustedGroup { group_id: GroupId, height: Height },
    #[error("the state at height {0} commits to other group keys than the trusted ones")]
    GroupKeysMismatch(Height),
    #[error("the key change at height {0} does not extend the trusted group keys")]
    DisconnectedChange(Height),
    #[error("the state summary does not hash to the certified state_root at height {0}")]
    StateRootMismatch(Height),
    #[error("the state certificate at height {0} has an invalid signature")]
    InvalidCertificate(Height),
}

/// The active group keys of a range of heights, as far as they follow from a root of trust.
///
/// A group's bonds stay locked for the evidence period after it retires. The keys of the trusted
/// height therefore verify newer states for that long, and no longer.
#[derive(Debug, Clone)]
pub struct KeyHistory {
    /// The trusted height, and its keys.
    head: Checkpoint,
    /// The newest changes, ascending. The last one hashes to `head.group_keys_hash`.
    changes: VecDeque<KeyChange>,
    evidence_period: u64,
    round_interval_ms: u64,
}

impl KeyHistory {
    /// Trusts the keys of `genesis`.
    pub fn from_genesis(genesis: &GenesisHeader) -> Self {
        let head = Checkpoint {
            version: PROTOCOL_VERSION,
            chain_id: genesis.compute_chain_id(),
            height: Height(0),
            timestamp_ms: genesis.timestamp_ms,
            change_height: Height(0),
            group_keys_hash: hash_group_keys(&genesis.group_keys),
            group_keys: genesis.group_keys.clone(),
        };
        let Parameters { evidence_period, round_interval_ms, .. } = genesis.parameters;
        Self { head, changes: VecDeque::new(), evidence_period, round_interval_ms }
    }

    /// Trusts the keys of `checkpoint`, which must belong to the chain of `genesis`.
    pub fn from_checkpoint(
        genesis: &GenesisHeader,
        checkpoint: Checkpoint,
    ) -> Result<Self, TrustError> {
        let history = Self::from_genesis(genesis);
        let keys = &checkpoint.group_keys;
        let is_sorted = keys.is_sorted_by(|left, right| left.group_id < right.group_id);
        let checks = [
            ("version", checkpoint.version == PROTOCOL_VERSION),
            ("chain_id", checkpoint.chain_id == history.head.chain_id),
            ("change_height", checkpoint.change_height <= checkpoint.height),
            ("group_keys", is_sorted && !keys.is_empty()),
        ];
        match checks.into_iter().find(|(_, is_valid)| !is_valid) {
            Some((field, _)) => Err(TrustError::InvalidCheckpoint(field)),
            None => Ok(Self { head: checkpoint, ..history }),
        }
    }

    /// Returns the trusted height and its keys.
    pub fn get_checkpoint(&self) -> &Checkpoint {
        &self.head
    }

    /// Returns the lowest height whose keys are known.
    pub fn get_oldest_height(&self) -> Height {
        self.changes.front().map_or(self.head.change_height, |change| change.previous_height)
    }

    /// Fails if the trusted keys are older than the evidence period at the time `now_ms`.
    ///
    /// A chain may start long after its genesis timestamp, so height 0 has no age. The first state
    /// that the genesis keys verify dates them: check again after it.
    pub fn check_age(&self, now_ms: u64) -> Result<(), TrustError> {
        let Checkpoint { height, timestamp_ms, .. } = self.head;
        let max_age_ms = self.evidence_period.saturating_mul(self.round_interval_ms);
        if height > Height(0) && now_ms.saturating_sub(timestamp_ms) > max_age_ms {
            return Err(TrustError::Expired(height));
        }
        Ok(())
    }

    /// Returns the keys that are active after the block of `height`, ascending by ID. Above the
    /// trusted height, it assumes that they have not changed.
    pub fn get_keys(&self, height: Height) -> Result<Cow<'_, [GroupKey]>, TrustError> {
        self.check_range(height)?;
        let mut keys = Cow::from(&self.head.group_keys);
        for change in self.changes.iter().rev().take_while(|change| change.height > height) {
            replace_keys(keys.to_mut(), &change.added, &change.removed);
        }
        Ok(keys)
    }

    /// Checks all of `state` except its signature, and returns the key that must verify that.
    pub fn find_signer(&self, state: &CertifiedState) -> Result<GroupKey, TrustError> {
        let height = state.certificate.statement.height;
        if height.0.saturating_add(self.evidence_period) < self.head.height.0 {
            return Err(TrustError::ObsoleteState(height));
        }
        let next_change =
            self.changes.iter().rev().take_while(|change| change.height > height).last();
        let expected_hash = next_change.map_or(self.head.group_keys_hash, |c| c.previous_hash);
        self.check_state(state, expected_hash)
    }

    /// Raises the trusted height to `statement`, whose state has passed [`Self::find_signer`] and
    /// the check of its signature.
    pub fn record_statement(&mut self, statement: &StateStatement, group_keys_hash: Hash) {
        if statement.height > self.head.height && group_keys_hash == self.head.group_keys_hash {
            self.head.height = statement.height;
            self.head.timestamp_ms = statement.timestamp_ms;
        }
    }

    /// Verifies `update` and raises the trusted height to it. It ignores an update at or below
    /// that height, and changes nothing if it fails.
    pub fn apply_update(&mut self, update: &KeyUpdate, now_ms: u64) -> Result<(), TrustError> {
        let (height, trusted_height) = (update.get_height(), self.head.height);
        if height <= trusted_height {
            return Ok(());
        }
        self.check_age(now_ms)?;
        let changes = update.changes.iter().skip_while(|change| change.height <= trusted_height);
        let mut head = self.head.clone();
        for change in changes.clone() {
            if change.previous_hash != head.group_keys_hash {
                return Err(TrustError::DisconnectedChange(change.height));
            }
            (head.group_keys_hash, head.change_height) = (change.compute_hash(), change.height);
        }
        let signer = self.check_state(&update.state, head.group_keys_hash)?;
        let StateCertificate { statement, group_id, signature } = update.state.certificate;
        // A group still certifies the block that retires it, but no later one.
        let mut earlier_changes = changes.clone().filter(|change| change.height < height);
        if earlier_changes.any(|change| change.removed.contains(&signer)) {
            return Err(TrustError::UntrustedGroup { group_id, height });
        }
        if !signer.verify_signature(&statement.compute_message(&head.chain_id), &signature) {
            return Err(TrustError::InvalidCertificate(height));
        }

        for change in changes {
            replace_keys(&mut head.group_keys, &change.removed, &change.added);
            self.changes.push_back(change.clone());
        }
        self.changes.drain(..self.changes.len().saturating_sub(MAX_CHANGE_COUNT));
        self.head = Checkpoint { height, timestamp_ms: statement.timestamp_ms, ..head };
        Ok(())
    }

    /// Extends the history backwards by the ascending `changes`, and ignores those that it has.
    /// The hash chain authenticates them, so they need no signature.
    pub fn prepend_changes(&mut self, changes: &[KeyChange]) -> Result<(), TrustError> {
        for change in changes.iter().rev() {
            if change.height > self.get_oldest_height() || self.changes.len() == MAX_CHANGE_COUNT {
                continue;
            }
            let oldest_hash =
                self.changes.front().map_or(self.head.group_keys_hash, |next| next.previous_hash);
            if change.compute_hash() != oldest_hash {
                return Err(TrustError::DisconnectedChange(change.height));
            }
            self.changes.push_front(change.clone());
        }
        Ok(())
    }

    fn check_range(&self, height: Height) -> Result<(), TrustError> {
        if height < self.get_oldest_height() {
            Err(TrustError::UnknownKeys(height))
        } else if height.0 >= self.head.height.0.saturating_add(self.evidence_period) {
            Err(TrustError::Expired(self.head.height))
        } else {
            Ok(())
        }
    }

    fn check_state(&self, state: &CertifiedState, keys_hash: Hash) -> Result<GroupKey, TrustError> {
        let StateCertificate { statement, group_id, .. } = state.certificate;
        let height = statement.height;
        if state.summary.compute_root() != statement.state_root {
            return Err(TrustError::StateRootMismatch(height));
        }
        // The group of a height is selected among those that are active after its parent.
        let keys = self.get_keys(height.get_previous().unwrap_or(height))?;
        if state.summary.group_keys_hash != keys_hash {
            return Err(TrustError::GroupKeysMismatch(height));
        }
        let signer = keys.iter().find(|key| key.group_id == group_id);
        signer.copied().ok_or(TrustError::UntrustedGroup { group_id, height })
    }
}

fn replace_keys(keys: &mut Vec<GroupKey>, old_keys: &[GroupKey], new_keys: &[GroupKey]) {
    keys.retain(|key| !old_keys.contains(key));
    keys.extend(new_keys);
    keys.sort_by_key(|key| key.group_id);
}
