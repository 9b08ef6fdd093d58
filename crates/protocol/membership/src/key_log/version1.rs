//! The conversion of a key log of protocol version 1.

use std::sync::Arc;

use dervanta_crypto::Hash;
use dervanta_types::{Height, KeyChange};

use super::{KeyLog, KeyUpdate};

impl KeyLog {
    /// Returns the log of a state of protocol version 1 at `version1_height`. The last argument is
    /// the height and the hash of the newest change.
    pub fn from_version1(
        version1_height: Height,
        pruned_height: Height,
        updates: impl Iterator<Item = KeyUpdate>,
        pending_changes: Vec<KeyChange>,
        (change_height, group_keys_hash): (Height, Hash),
    ) -> Self {
        let updates = Arc::new(updates.map(Arc::new).collect());
        let mut log = Self {
            version1_height,
            pruned_height,
            updates,
            pending_changes,
            change_height,
            group_keys_hash,
            ..Self::create_initial(&[])
        };
        log.rebuild_running_hashes();
        log
    }
}
