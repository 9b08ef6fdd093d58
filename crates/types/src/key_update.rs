//! The records by which a light client follows the active group keys.

use dervanta_crypto::Hash;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::encoding::hash_value;
use crate::{CertifiedState, ChainId, GroupKey, Height};

/// The difference between the active keys after a block and before it.
///
/// Changes form a hash chain that starts at the hash of the genesis keys. A state's
/// `group_keys_hash` is the head of that chain, so it commits to the keys of every height.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct KeyChange {
    /// Height of the block.
    pub height: Height,
    /// Height of the previous change, or 0 if this is the first.
    pub previous_height: Height,
    /// The `group_keys_hash` before the block.
    pub previous_hash: Hash,
    /// Keys of the groups that the block activated, ascending by ID.
    pub added: Vec<GroupKey>,
    /// Keys of the groups that the block retired, ascending by ID.
    pub removed: Vec<GroupKey>,
}

impl KeyChange {
    /// Returns the `group_keys_hash` after the block.
    pub fn compute_hash(&self) -> Hash {
        hash_value("dervanta/key-change", self)
    }
}

/// Consecutive changes, with a state that commits to the last of them. The group that certifies the
/// state was active before the first.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct KeyUpdate {
    /// The state.
    pub state: CertifiedState,
    /// The changes, ascending by height.
    pub changes: Vec<KeyChange>,
}

impl KeyUpdate {
    /// Returns the height of the state.
    pub fn get_height(&self) -> Height {
        self.state.certificate.statement.height
    }

    /// Returns the number of keys in the changes, and at least one for each change.
    pub fn count_keys(&self) -> usize {
        self.changes.iter().map(|change| (change.added.len() + change.removed.len()).max(1)).sum()
    }
}

/// The active keys at a recent height: a root of trust that replaces the genesis keys.
///
/// Nothing authenticates a checkpoint. Like a chain ID, it must come from a trusted source.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Checkpoint {
    /// Equals [`PROTOCOL_VERSION`](crate::PROTOCOL_VERSION).
    pub version: u32,
    /// The chain.
    pub chain_id: ChainId,
    /// Height of a final block.
    pub height: Height,
    /// Timestamp of that block.
    pub timestamp_ms: u64,
    /// Height of the newest [`KeyChange`] up to `height`, or 0 if there is none.
    pub change_height: Height,
    /// The `group_keys_hash` of the state at `height`.
    pub group_keys_hash: Hash,
    /// The keys that are active after that block, ascending by ID.
    pub group_keys: Vec<GroupKey>,
}
