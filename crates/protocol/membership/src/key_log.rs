//! The certified changes of the active group keys, which light clients follow.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use dervanta_crypto::Hash;
use dervanta_types::encoding::{get_encoded_size, hash_value};
use dervanta_types::*;
use serde::{Deserialize, Serialize};

use crate::encoded_size::EncodedSize;

type KeyMap = BTreeMap<GroupId, GroupKey>;

/// Consecutive changes, with a certified state that follows the last of them. Its signer was active
/// before the first.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyUpdate {
    /// The signature on the state.
    pub certificate: StateCertificate,
    /// The preimage of the state root. One of protocol version 1 is stored without its changes.
    pub preimage: StatePreimage,
    /// The changes, ascending by height.
    pub changes: Vec<KeyChange>,
}

impl KeyUpdate {
    /// Returns the height of the state.
    pub fn get_height(&self) -> Height {
        self.certificate.statement.height
    }
}

/// The updates of the last evidence period, and the changes that no update covers yet.
///
/// The commitment is two running hashes, so its cost does not depend on the length of the log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyLog {
    /// The last height of protocol version 1, or 0.
    version1_height: Height,
    /// Height of the newest pruned update, or 0.
    pruned_height: Height,
    /// The running hash over the pruned updates.
    pruned_hash: Hash,
    updates: Arc<VecDeque<Arc<KeyUpdate>>>,
    pending_changes: Vec<KeyChange>,
    /// Height of the newest change, or 0.
    change_height: Height,
    group_keys_hash: Hash,
    /// The running hash over all updates. Decoding recomputes it and `pending_hash`, so a snapshot
    /// cannot pair forged entries with the genuine hashes.
    #[serde(skip, default = "get_empty_hash")]
    updates_hash: Hash,
    /// The running hash over `pending_changes`.
    #[serde(skip, default = "get_empty_hash")]
    pending_hash: Hash,
    /// The sum of the encoded sizes of `updates`, which is derived with `updates_hash`.
    #[serde(skip)]
    update_bytes: usize,
}

impl KeyLog {
    /// Returns the log of a genesis with `genesis_keys`.
    pub fn create_initial(genesis_keys: &[GroupKey]) -> Self {
        Self {
            version1_height: Height(0),
            pruned_height: Height(0),
            pruned_hash: Hash::ZERO,
            updates: Arc::default(),
            pending_changes: Vec::new(),
            change_height: Height(0),
            group_keys_hash: hash_group_keys(genesis_keys),
            updates_hash: Hash::ZERO,
            pending_hash: Hash::ZERO,
            update_bytes: 0,
        }
    }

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

    /// Returns the lowest trusted height that the retained updates extend.
    pub fn get_pruned_height(&self) -> Height {
        self.pruned_height
    }

    /// Returns whether the log determines the signer keys of `height`. Those of the pruned height
    /// may include keys that only its pruned change had.
    pub fn has_signer_keys(&self, height: Height) -> bool {
        height > self.pruned_height
            || (height == self.pruned_height && height <= self.version1_height)
    }

    /// Returns the retained updates above `height`, ascending.
    pub fn iter_updates_after(&self, height: Height) -> impl Iterator<Item = &KeyUpdate> {
        let index = self.updates.partition_point(|update| update.get_height() <= height);
        self.updates.range(index..).map(Arc::as_ref)
    }

    /// Returns the change that the block of `height` made, if it is retained.
    pub fn find_change(&self, height: Height) -> Option<&KeyChange> {
        self.iter_newest_changes()
            .find(|change| change.height <= height)
            .filter(|change| change.height == height)
    }

    /// Returns the keys of the groups that are active before or after the block of `height`,
    /// ascending by ID. Checkpoints of protocol version 1 hold only those that are active after it.
    ///
    /// `active_keys` are those of the newest state, and `height` passes [`Self::has_signer_keys`].
    pub fn list_signer_keys(&self, active_keys: &[GroupKey], height: Height) -> Vec<GroupKey> {
        self.add_retired_keys(self.revert_keys(active_keys, height), height)
    }

    /// Returns the keys that were active after the block of `height`.
    fn revert_keys(&self, active_keys: &[GroupKey], height: Height) -> KeyMap {
        let mut keys = active_keys.iter().map(|key| (key.group_id, *key)).collect();
        for change in self.iter_newest_changes().take_while(|change| change.height > height) {
            replace_keys(&mut keys, &change.added, &change.removed);
        }
        keys
    }

    /// Lists `keys` together with those that the block of `height` retired under version 2 or later.
    fn add_retired_keys(&self, mut keys: KeyMap, height: Height) -> Vec<GroupKey> {
        if let Some(change) = self.find_change(height).filter(|_| height > self.version1_height) {
            replace_keys(&mut keys, &[], &change.removed);
        }
        keys.into_values().collect()
    }

    /// Returns the shortest path from the keys of `start_height` to those that include `group_id`,
    /// or a prefix of a long one. The arguments are as for [`Self::list_signer_keys`].
    pub fn find_path(
        &self,
        active_keys: &[GroupKey],
        start_height: Height,
        group_id: GroupId,
    ) -> Option<KeyPath> {
        let has_group = |keys: &[GroupKey]| find_key_index(keys, group_id).is_some();
        let mut step_keys = self.revert_keys(active_keys, start_height);
        let mut group_keys = self.add_retired_keys(step_keys.clone(), start_height);
        let (start_keys, mut steps) = (compute_list_root(&group_keys), Vec::new());
        let retirement = self.iter_newest_changes().find(|change| has_group(&change.removed));
        let updates: Vec<_> = (self.iter_updates_after(start_height))
            .take_while(|update| {
                retirement.is_none_or(|change| update.get_height() <= change.height)
            })
            .collect();
        let mut updates = &updates[..];
        while !has_group(&group_keys) {
            let (index, signer_index) =
                updates.iter().enumerate().rev().find_map(|(index, update)| {
                    Some((index, find_key_index(&group_keys, update.certificate.group_id)?))
                })?;
            let (update, skipped_updates) = (updates[index], updates.split_off(..=index)?);
            let signer = prove_list_element(&group_keys, signer_index)?;
            let new_changes = skipped_updates.iter().flat_map(|update| &update.changes);
            for change in new_changes.clone().filter(|change| change.height > start_height) {
                replace_keys(&mut step_keys, &change.removed, &change.added);
            }
            let mut preimage = update.preimage.clone();
            group_keys = match &mut preimage {
                StatePreimage::Summary(_) => {
                    self.add_retired_keys(step_keys.clone(), update.get_height())
                }
                StatePreimage::Version1 { changes, .. } => {
                    changes.extend(new_changes.cloned());
                    list_surviving_keys(changes)
                }
            };
            steps.push(KeyStep { signer, certificate: update.certificate, preimage });
            if steps.len() >= MAX_PATH_STEP_COUNT && update.get_height() > self.version1_height {
                break;
            }
        }
        Some(KeyPath { start_keys, steps, group_keys })
    }

    /// Returns whether some change is not covered by an update yet.
    pub fn has_pending_changes(&self) -> bool {
        !self.pending_changes.is_empty()
    }

    /// Returns whether a change that no update covers yet activated `group_id`.
    pub fn is_key_pending(&self, group_id: GroupId) -> bool {
        self.pending_changes.iter().any(|change| find_key_index(&change.added, group_id).is_some())
    }

    fn iter_newest_changes(&self) -> impl Iterator<Item = &KeyChange> {
        self.updates.iter().flat_map(|update| &update.changes).chain(&self.pending_changes).rev()
    }

    /// Records the difference between `old_keys` and `new_keys`, if there is one.
    pub fn record_change(&mut self, height: Height, old_keys: &[GroupKey], new_keys: &[GroupKey]) {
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
    pub fn append_update(&mut self, state: CertifiedState) {
        if !self.pending_changes.is_empty() {
            let update = KeyUpdate {
                certificate: state.certificate,
                preimage: StatePreimage::Summary(state.summary.into()),
                changes: std::mem::take(&mut self.pending_changes),
            };
            self.updates_hash = extend_hash(self.updates_hash, &update);
            self.pending_hash = Hash::ZERO;
            self.update_bytes += get_encoded_size(&update);
            Arc::make_mut(&mut self.updates).push_back(Arc::new(update));
        }
    }

    /// Removes the updates below `height`.
    pub(crate) fn prune_before(&mut self, height: Height) {
        while let Some(update) = self.updates.front().filter(|update| update.get_height() < height)
        {
            self.pruned_height = update.get_height();
            self.pruned_hash = extend_hash(self.pruned_hash, update);
            self.update_bytes -= get_encoded_size(update);
            Arc::make_mut(&mut self.updates).pop_front();
        }
    }

    pub(crate) fn rebuild_running_hashes(&mut self) {
        self.updates_hash = self.updates.iter().fold(self.pruned_hash, extend_hash);
        self.pending_hash = self.pending_changes.iter().fold(Hash::ZERO, extend_hash);
        self.update_bytes = self.updates.iter().map(get_encoded_size).sum();
    }

    pub(crate) fn compute_hash(&self) -> Hash {
        let Self { pruned_height, pruned_hash, change_height, group_keys_hash, .. } = self;
        let fields =
            (self.version1_height, pruned_height, pruned_hash, change_height, group_keys_hash);
        hash_value("dervanta/key-log", &(fields, self.updates_hash, self.pending_hash))
    }
}

impl EncodedSize for KeyLog {
    fn count_encoded_bytes(&self) -> usize {
        let Self {
            version1_height,
            pruned_height,
            pruned_hash,
            updates,
            pending_changes,
            change_height,
            group_keys_hash,
            updates_hash: _,
            pending_hash: _,
            update_bytes,
        } = self;
        let pruning = (version1_height, pruned_height, pruned_hash);
        let changes = (pending_changes, change_height, group_keys_hash);
        get_encoded_size(&(pruning, updates.len(), changes)) + update_bytes
    }
}

/// Returns the index of `group_id` in `keys`, which ascend by ID.
fn find_key_index(keys: &[GroupKey], group_id: GroupId) -> Option<usize> {
    keys.binary_search_by_key(&group_id, |key| key.group_id).ok()
}

fn replace_keys(keys: &mut KeyMap, old_keys: &[GroupKey], new_keys: &[GroupKey]) {
    for key in old_keys {
        keys.remove(&key.group_id);
    }
    keys.extend(new_keys.iter().map(|key| (key.group_id, *key)));
}

fn get_empty_hash() -> Hash {
    Hash::ZERO
}

fn extend_hash<T: Serialize>(hash: Hash, entry: &T) -> Hash {
    hash_value("dervanta/key-log-entry", &(hash, entry))
}
