//! The root of trust of clients and of syncing nodes.

use std::fmt;
use std::str::FromStr;

use dervanta_crypto::Hash;
use dervanta_crypto::merkle::MerkleRoot;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::encoding::hash_value;
use crate::*;

/// Keys expire this fraction of the evidence period early, which allows for a slow local clock.
const CLOCK_MARGIN_DIVISOR: u64 = 32;

/// Reason that a root of trust does not verify a signature.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error message documents each variant")]
pub enum TrustError {
    #[error(
        "the trusted group keys of height {0} are older than evidence_period by the local clock; \
         supply a current checkpoint, or a trusted checkpoint URL such as /v1/checkpoint of your \
         own node"
    )]
    Expired(Height),
    #[error("the group keys do not match the checkpoint of height {0} on this chain")]
    CheckpointMismatch(Height),
    #[error("group {group_id} is not a trusted group at height {height}")]
    UntrustedGroup { group_id: GroupId, height: Height },
    #[error("the group keys do not match the certified state at height {0}")]
    GroupKeysMismatch(Height),
    #[error("the step at height {0} does not extend the key path")]
    DisconnectedStep(Height),
    #[error("the state summary does not hash to the certified state_root at height {0}")]
    StateRootMismatch(Height),
    #[error("the state certificate at height {0} has an invalid signature")]
    InvalidCertificate(Height),
}

/// A commitment to the history up to one height, and to the group keys that certify later states.
///
/// Nothing authenticates a checkpoint. Like a chain ID, it must come from a trusted source.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(try_from = "CheckpointObject")]
pub struct Checkpoint {
    /// Height of a final block.
    pub height: Height,
    /// Time from which the keys age: that block's timestamp, or its confirmed time under protocol
    /// version 4.
    pub timestamp_ms: u64,
    /// Hash of the chain ID and the history root; `None` at genesis and under protocol version 1.
    pub history_hash: Option<Hash>,
    /// Hash of the chain ID, the other fields and the root of the group keys.
    pub digest: Hash,
}

impl Checkpoint {
    /// Returns the checkpoint of the chain `chain_id` whose group keys have `keys_root`.
    pub fn new(
        chain_id: &ChainId,
        height: Height,
        timestamp_ms: u64,
        history_hash: Option<Hash>,
        keys_root: &MerkleRoot,
    ) -> Self {
        let fields = (chain_id, height, timestamp_ms, history_hash, keys_root);
        let digest = hash_value("dervanta/checkpoint", &fields);
        Self { height, timestamp_ms, history_hash, digest }
    }

    /// Returns the checkpoint of height 0.
    pub fn from_genesis(genesis: &GenesisHeader) -> Self {
        let keys_root = compute_list_root(&genesis.group_keys);
        Self::new(&genesis.compute_chain_id(), Height(0), genesis.timestamp_ms, None, &keys_root)
    }

    /// Returns the checkpoint of the state with `statement` and `summary`.
    pub fn from_state(
        chain_id: &ChainId,
        statement: &StateStatement,
        summary: &StateSummary,
    ) -> Self {
        let (height, timestamp_ms) = (statement.height, summary.get_lock_time_ms(statement));
        let history_hash = hash_history_root(chain_id, &summary.history);
        Self::new(chain_id, height, timestamp_ms, Some(history_hash), &summary.group_keys)
    }

    /// Returns whether this checkpoint commits to `history_root` on the chain `chain_id`. That root
    /// then proves every height up to the checkpoint's, at any age.
    pub fn has_history_root(&self, chain_id: &ChainId, history_root: &MerkleRoot) -> bool {
        self.history_hash == Some(hash_history_root(chain_id, history_root))
    }

    /// Returns whether a bond of the checkpoint's groups may have been unlocked by `now_ms`.
    pub fn is_expired(&self, genesis: &GenesisHeader, now_ms: u64) -> bool {
        now_ms.saturating_sub(self.timestamp_ms) > genesis.get_max_key_age_ms()
    }

    /// Fails unless this is a checkpoint of `chain_id` whose group keys have `keys_root`.
    pub fn check_keys(&self, chain_id: &ChainId, keys_root: &MerkleRoot) -> Result<(), TrustError> {
        let Self { height, timestamp_ms, history_hash, .. } = *self;
        let is_equal = Self::new(chain_id, height, timestamp_ms, history_hash, keys_root) == *self;
        if is_equal { Ok(()) } else { Err(TrustError::CheckpointMismatch(height)) }
    }
}

fn hash_history_root(chain_id: &ChainId, history_root: &MerkleRoot) -> Hash {
    hash_value("dervanta/checkpoint-history", &(chain_id, history_root))
}

impl GenesisHeader {
    /// Returns the time after a block for which the bonds of its groups are certainly locked.
    ///
    /// No protocol version shortens the evidence period, so the value of genesis is always safe.
    pub fn get_max_key_age_ms(&self) -> u64 {
        self.parameters.get_max_key_age_ms()
    }
}

impl Parameters {
    pub(crate) fn get_max_key_age_ms(&self) -> u64 {
        let period_ms = self.evidence_period.saturating_mul(self.round_interval_ms);
        period_ms - period_ms / CLOCK_MARGIN_DIVISOR
    }
}

impl fmt::Display for Checkpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { height, timestamp_ms, history_hash, digest } = self;
        let history_hash = history_hash.map(|hash| hash.to_string()).unwrap_or_default();
        write!(formatter, "{height}:{timestamp_ms}:{history_hash}:{digest}")
    }
}

/// The input is not a checkpoint.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error(
    "expected a checkpoint as HEIGHT:TIMESTAMP_MS:HISTORY_HASH:DIGEST, or the JSON object of \
     `dervanta checkpoint --json`"
)]
pub struct ParseCheckpointError;

impl FromStr for Checkpoint {
    type Err = ParseCheckpointError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse_fields = |[height, timestamp_ms, history_hash, digest]: [&str; 4]| {
            let history_hash = (!history_hash.is_empty()).then(|| history_hash.parse());
            Some(Self {
                height: height.parse().ok()?,
                timestamp_ms: timestamp_ms.parse().ok()?,
                history_hash: history_hash.transpose().ok()?,
                digest: digest.parse().ok()?,
            })
        };
        let fields: Vec<_> = text.trim().splitn(4, ':').collect();
        fields.try_into().ok().and_then(parse_fields).ok_or(ParseCheckpointError)
    }
}

/// The JSON object of a checkpoint. That of format version 1 lists its keys and has no `digest`.
#[derive(Deserialize)]
struct CheckpointObject {
    height: Height,
    timestamp_ms: u64,
    history_hash: Option<Hash>,
    digest: Option<Hash>,
    chain_id: Option<ChainId>,
    group_keys: Option<Vec<GroupKey>>,
}

impl TryFrom<CheckpointObject> for Checkpoint {
    type Error = ParseCheckpointError;

    fn try_from(object: CheckpointObject) -> Result<Self, Self::Error> {
        let CheckpointObject { height, timestamp_ms, history_hash, .. } = object;
        match (object.digest, object.chain_id, object.group_keys) {
            (Some(digest), ..) => Ok(Self { height, timestamp_ms, history_hash, digest }),
            (None, Some(chain_id), Some(keys)) => {
                Ok(Self::new(&chain_id, height, timestamp_ms, None, &compute_list_root(&keys)))
            }
            _ => Err(ParseCheckpointError),
        }
    }
}
