//! The proof that leads from a checkpoint to the keys of younger groups.
//!
//! Nothing here reads a clock. The caller first checks that its checkpoint is at most
//! [`GenesisHeader::get_max_key_age_ms`] old; every signer on the path was active since then.

use std::collections::BTreeMap;

use dervanta_crypto::merkle::MerkleRoot;
use dervanta_crypto::{Hash, hash_parts};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::encoding::{hash_value, serde_bytes};
use crate::*;

/// A node ends a path at the first step from this count on that yields a checkpoint.
pub const MAX_PATH_STEP_COUNT: usize = 64;

/// The difference between the active keys after a block and before it.
///
/// Changes form a hash chain that starts at [`hash_group_keys`] of the genesis keys.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct KeyChange {
    /// Height of the block.
    pub height: Height,
    /// Height of the previous change, or 0 if this is the first.
    pub previous_height: Height,
    /// The head of the hash chain before the block.
    pub previous_hash: Hash,
    /// Keys of the groups that the block activated, ascending by ID.
    pub added: Vec<GroupKey>,
    /// Keys of the groups that the block retired, ascending by ID.
    pub removed: Vec<GroupKey>,
}

impl KeyChange {
    /// Returns the head of the hash chain after the block.
    pub fn compute_hash(&self) -> Hash {
        hash_value("dervanta/key-change", self)
    }
}

/// Returns the keys that the ascending `changes` add and do not remove, ascending by ID.
pub fn list_surviving_keys(changes: &[KeyChange]) -> Vec<GroupKey> {
    let mut keys = BTreeMap::new();
    for change in changes {
        keys.extend(change.added.iter().map(|key| (key.group_id, *key)));
        for key in &change.removed {
            keys.remove(&key.group_id);
        }
    }
    keys.into_values().collect()
}

/// The preimage of a state root, as far as it proves group keys.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum StatePreimage {
    /// A summary, which proves the keys under [`StateSummary::group_keys`].
    Summary(Box<StateSummary>),
    /// A state of protocol version 1, which commits to the hash chain of key changes instead.
    Version1 {
        /// The encoded ledger summary.
        #[serde(with = "serde_bytes")]
        #[schema(value_type = String, pattern = "^([0-9a-f]{2})+$")]
        ledger: Vec<u8>,
        /// The newest changes up to the state, ascending. They prove [`list_surviving_keys`].
        changes: Vec<KeyChange>,
        /// Commitment to validators and groups.
        membership_hash: Hash,
    },
}

impl StatePreimage {
    /// Returns the root of the proven keys, if this is the preimage of `state_root`.
    fn open_keys(&self, state_root: &Hash) -> Option<MerkleRoot> {
        match self {
            Self::Summary(summary) => {
                (summary.compute_root() == *state_root).then_some(summary.group_keys)
            }
            Self::Version1 { ledger, changes, membership_hash } => {
                let head_hash = (changes.iter())
                    .try_fold(changes.first()?.previous_hash, |hash, change| {
                        (change.previous_hash == hash).then(|| change.compute_hash())
                    })?;
                let parts: [&[u8]; 3] = [ledger, &head_hash.0, &membership_hash.0];
                (hash_parts("dervanta/state-root", &parts) == *state_root)
                    .then(|| compute_list_root(&list_surviving_keys(changes)))
            }
        }
    }
}

/// A state that an already trusted group certified, normally late in that group's lifetime.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct KeyStep {
    /// The signer's key, under the keys of the previous step or of the checkpoint.
    pub signer: LeafProof<GroupKey>,
    /// The signature on the state.
    pub certificate: StateCertificate,
    /// The preimage of the state root.
    pub preimage: StatePreimage,
}

/// `GET /v1/key-path?from=H&group=G`
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct KeyPath {
    /// Root of the checkpoint's keys.
    pub start_keys: MerkleRoot,
    /// The steps, ascending by height.
    pub steps: Vec<KeyStep>,
    /// The keys that the last step proves, or those of the checkpoint if there is no step.
    pub group_keys: Vec<GroupKey>,
}

impl KeyPath {
    /// Checks that the path leads from the trusted `start` to [`Self::group_keys`], with one pairing
    /// equation for each step.
    pub fn verify_keys(&self, chain_id: &ChainId, start: &Checkpoint) -> Result<(), TrustError> {
        start.check_keys(chain_id, &self.start_keys)?;
        let (mut trusted_height, mut keys_root) = (start.height, self.start_keys);
        for KeyStep { signer, certificate, preimage } in &self.steps {
            let (group_id, height) = (certificate.group_id, certificate.statement.height);
            if height <= trusted_height {
                return Err(TrustError::DisconnectedStep(height));
            }
            if signer.leaf.group_id != group_id || !signer.is_under_root(&keys_root) {
                return Err(TrustError::UntrustedGroup { group_id, height });
            }
            keys_root = (preimage.open_keys(&certificate.statement.state_root))
                .ok_or(TrustError::StateRootMismatch(height))?;
            certificate.verify_signature(chain_id, &signer.leaf)?;
            trusted_height = height;
        }
        let is_complete = compute_list_root(&self.group_keys) == keys_root;
        if is_complete { Ok(()) } else { Err(TrustError::GroupKeysMismatch(trusted_height)) }
    }

    /// Performs [`Self::verify_keys`] on one response of a node. Every state has a true certificate,
    /// so a faulty node could otherwise cost a pairing equation for each height.
    pub fn verify_response(
        &self,
        chain_id: &ChainId,
        start: &Checkpoint,
    ) -> Result<(), TrustError> {
        let has_summary = |step: &KeyStep| matches!(step.preimage, StatePreimage::Summary(_));
        match self.steps.windows(2).skip(MAX_PATH_STEP_COUNT - 1).find(|pair| has_summary(&pair[0]))
        {
            Some(pair) => Err(TrustError::DisconnectedStep(pair[1].certificate.statement.height)),
            None => self.verify_keys(chain_id, start),
        }
    }

    /// Returns the checkpoint of the last step, unless there is none or it has protocol version 1.
    pub fn get_end_checkpoint(&self, chain_id: &ChainId) -> Option<Checkpoint> {
        let KeyStep { certificate, preimage, .. } = self.steps.last()?;
        let StatePreimage::Summary(summary) = preimage else { return None };
        Some(Checkpoint::from_state(chain_id, &certificate.statement, summary))
    }
}

/// A certified state with the path to its signer's key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certification {
    /// The path from a checkpoint.
    pub key_path: KeyPath,
    /// The state.
    pub state: CertifiedState,
}

impl Certification {
    /// Checks that a group that follows from the trusted `start` certified the state.
    pub fn verify_state(&self, chain_id: &ChainId, start: &Checkpoint) -> Result<(), TrustError> {
        self.key_path.verify_keys(chain_id, start)?;
        self.verify_signature(chain_id)
    }

    /// Checks that a group at the end of the key path certified the state. The caller has verified
    /// that path.
    pub fn verify_signature(&self, chain_id: &ChainId) -> Result<(), TrustError> {
        self.state.check_summary()?;
        let StateCertificate { statement, group_id, .. } = self.state.certificate;
        let signer = (self.key_path.group_keys.iter().find(|key| key.group_id == group_id))
            .ok_or(TrustError::UntrustedGroup { group_id, height: statement.height })?;
        self.state.certificate.verify_signature(chain_id, signer)
    }
}

impl CertifiedState {
    /// Returns the height of the state.
    pub fn get_height(&self) -> Height {
        self.certificate.statement.height
    }

    /// Fails unless the summary hashes to the state root of the certificate.
    pub fn check_summary(&self) -> Result<(), TrustError> {
        let is_equal = self.summary.compute_root() == self.certificate.statement.state_root;
        if is_equal { Ok(()) } else { Err(TrustError::StateRootMismatch(self.get_height())) }
    }
}

impl StateCertificate {
    /// Fails unless `signer` signed the statement on the chain `chain_id`.
    pub fn verify_signature(
        &self,
        chain_id: &ChainId,
        signer: &GroupKey,
    ) -> Result<(), TrustError> {
        let message = self.statement.compute_message(chain_id);
        let is_valid = signer.verify_signature(&message, &self.signature);
        if is_valid { Ok(()) } else { Err(TrustError::InvalidCertificate(self.statement.height)) }
    }
}
