//! The certified changes of the active group keys, which light clients follow.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::types::encoding::hash_value;
use crate::types::{CertifiedState, GroupKey, Height, KeyChange, KeyUpdate};
use dervanta_crypto::Hash;
use serde::{Deserialize, Serialize};

/// The updates of the last evidence period, and the changes that no update covers yet.
///
/// The commitment is two running hashes, so its cost does not depend on the length of the log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyLog {
    /// Height of the newest pruned update, or 0.
    pub pruned_height: Height,
    /// The running hash over the pruned updates.
    pub pruned_hash: Hash,
    pub updates: Arc<VecDeque<Arc<KeyUpdate>>>,
    pub pending_changes: Vec<KeyChange>,
    /// Height of the newest change, or 0.
    pub change_height: Height,
    pub group_keys_hash: Hash,
    /// The running hash over all updates. Decoding recomputes it and `pending_hash`, so a snapshot
    /// cannot pair forged entries with the genuine hashes.
    #[serde(skip, default = "get_empty_hash")]
    updates_hash: Hash,
    /// The running hash over `pending_changes`.
    #[serde(skip, default = "get_empty_hash")]
    pending_hash: Hash,
}

impl KeyLog {
    /// Records the difference between `old_keys` and `new_keys`, if there is one.
    pub(crate) fn record_change(
        &mut self,
        height: Height,
        old_keys: &[GroupKey],
        new_keys: &[GroupKey],
    ) {
        if old_keys == new_keys {
            return;
        }
        let subtract_keys = |keys: &[GroupKey], excluded_keys: &[GroupKey]| {
            keys.iter().filter(|key| !excluded_keys.contains(key)).copied().collect()
        };
        let change = KeyChange {
            height,
            previous_height: self.change_height,
            previous_hash: self.group_keys_hash,
            added: subtract_keys(new_keys, old_keys),
            removed: subtract_keys(old_keys, new_keys),
        };
        (self.change_height, self.group_keys_hash) = (height, change.compute_hash());
        self.pending_hash = extend_hash(self.pending_hash, &change);
        self.pending_changes.push(change);
    }

    /// Turns the pending changes, if there are any, into an update that `state` certifies.
    pub(crate) fn append_update(&mut self, state: CertifiedState) {
        if !self.pending_changes.is_empty() {
            let update = KeyUpdate { state, changes: std::mem::take(&mut self.pending_changes) };
            self.updates_hash = extend_hash(self.updates_hash, &update);
            self.pending_hash = Hash::ZERO;
            Arc::make_mut(&mut self.updates).push_back(Arc::new(update));
        }
    }

    /// Removes the updates below `height`.
    pub(crate) fn prune_before(&mut self, height: Height) {
        while let Some(update) = self.updates.front().filter(|update| update.get_height() < height)
        {
            self.pruned_height = update.get_height();
            self.pruned_hash = extend_hash(self.pruned_hash, update);
            Arc::make_mut(&mut self.updates).pop_front();
        }
    }

    pub(crate) fn rebuild_running_hashes(&mut self) {
        self.updates_hash = self.updates.iter().fold(self.pruned_hash, extend_hash);
        self.pending_hash = self.pending_changes.iter().fold(Hash::ZERO, extend_hash);
    }

    pub(crate) fn compute_hash(&self) -> Hash {
        let Self { pruned_height, pruned_hash, change_height, group_keys_hash, .. } = self;
        let fields = (pruned_height, pruned_hash, change_height, group_keys_hash);
        hash_value("dervanta/key-log", &(fields, self.updates_hash, self.pending_hash))
    }
}

fn get_empty_hash() -> Hash {
    Hash::ZERO
}

fn extend_hash<T: Serialize>(hash: Hash, entry: &T) -> Hash {
    hash_value("dervanta/key-log-entry", &(hash, entry))
}
