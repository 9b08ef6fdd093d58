//! The groups that have qualified, and the terms of those that retired recently.

use std::sync::Arc;

use dervanta_crypto::Hash;
use dervanta_types::encoding::{get_encoded_size, hash_value};
use dervanta_types::{Bitmap, GroupId, GroupKey, Height, select_group_index};
use serde::{Deserialize, Serialize};

use crate::encoded_size::EncodedSize;
use crate::hashed::Hashed;
use crate::table::Table;
use crate::{Group, KeyLog};

/// A group retires once this percentage of its members has departed.
const DEPARTURE_LIMIT_PERCENT: usize = 8;

/// Returns the number of departures at which a group of `member_count` retires.
pub fn compute_departure_limit(member_count: usize) -> usize {
    (member_count * DEPARTURE_LIMIT_PERCENT).div_ceil(100)
}

/// The part of a qualified group's state that can change.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupStatus {
    /// The group is active after the block of this height.
    pub activation_height: Height,
    /// Height at which its lifetime ends.
    pub expiry_height: Height,
    /// The `member_index` of each member that reported. In a genesis group, that is every member.
    pub reporters: Bitmap,
    /// Number of members that are slashed, or whose exit or ejection is fixed.
    pub departed_count: usize,
    /// Number of further members that are at the head of the exit queue.
    pub exiting_count: usize,
}

/// A group that is active or awaits activation.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupEntry {
    pub(crate) group: Hashed<Group>,
    pub(crate) status: GroupStatus,
}

impl GroupEntry {
    pub(crate) fn new(
        group: Arc<Group>,
        reporters: Bitmap,
        activation_height: Height,
        lifetime: u64,
    ) -> Self {
        let status = GroupStatus {
            activation_height,
            expiry_height: Height(activation_height.0 + lifetime),
            reporters,
            departed_count: 0,
            exiting_count: 0,
        };
        Self { group: Hashed::new(group), status }
    }

    /// Returns the result of the DKG.
    pub fn get_group(&self) -> &Arc<Group> {
        &self.group
    }

    /// Returns the heights and counters.
    pub fn get_status(&self) -> &GroupStatus {
        &self.status
    }

    /// Returns whether the report of `member_index` is final. Such a member holds a valid share.
    pub fn has_reported(&self, member_index: u16) -> bool {
        self.status.reporters.contains(member_index.into())
    }

    /// Returns the number of further departures that reach the limit.
    pub(crate) fn get_departure_allowance(&self) -> usize {
        compute_departure_limit(self.group.members.len()).saturating_sub(self.status.departed_count)
    }

    pub(crate) fn is_unfit(&self) -> bool {
        self.get_departure_allowance() == 0
    }
}

/// The heights between which a group was active.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupTerm {
    /// The group and its key.
    pub key: GroupKey,
    /// The first block after which it was active.
    pub activation_height: Height,
    /// The first block after which it was no longer active.
    pub retirement_height: Option<Height>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Groups {
    /// Ascending by ID.
    pub active: Vec<GroupEntry>,
    /// Awaiting activation, in order of qualification.
    pub qualified: Vec<GroupEntry>,
    /// The group of the newest block, which signs the next beacon even if that block retired it.
    pub tip_group: Option<Hashed<Group>>,
    /// In order of activation.
    pub terms: Table<GroupTerm>,
    pub key_log: KeyLog,
    /// The newest height whose certified state a client can reach through the key log. The groups
    /// that were active after it are the logged groups.
    pub logged_height: Height,
    /// The groups of `active`, derived by [`Self::rebuild_active_groups`].
    #[serde(skip)]
    pub active_groups: Vec<Arc<Group>>,
}

impl Groups {
    pub fn create_initial(entries: impl IntoIterator<Item = GroupEntry>) -> Self {
        let mut groups = Self {
            active: Vec::new(),
            qualified: Vec::new(),
            tip_group: None,
            terms: Table::new(Vec::new()),
            key_log: KeyLog::create_initial(&[]),
            logged_height: Height(0),
            active_groups: Vec::new(),
        };
        entries.into_iter().for_each(|entry| groups.activate_group(entry));
        groups.terms.commit_changes();
        groups.key_log = KeyLog::create_initial(&groups.list_active_keys());
        groups
    }

    pub fn rebuild_active_groups(&mut self) {
        self.active_groups = self.active.iter().map(|entry| entry.get_group().clone()).collect();
    }

    pub fn list_active_keys(&self) -> Vec<GroupKey> {
        self.active.iter().map(|entry| entry.group.get_key()).collect()
    }

    /// Returns whether a client that has followed the key log trusts the group of the newest block.
    pub fn is_tip_group_logged(&self) -> bool {
        let Some(group) = &self.tip_group else { return false };
        let term = self.terms.iter().rfind(|term| term.key.group_id == group.id);
        term.is_some_and(|term| term.activation_height <= self.logged_height)
    }

    /// Returns whether the active group of `entry` can extend the key log.
    pub fn is_logged(&self, entry: &GroupEntry) -> bool {
        entry.status.activation_height <= self.logged_height
    }

    /// Returns the active groups that can extend the key log.
    pub fn iter_logged_entries(&self) -> impl Iterator<Item = &GroupEntry> {
        self.active.iter().filter(|entry| self.is_logged(entry))
    }

    pub fn find_entry(&self, group_id: GroupId) -> Option<&GroupEntry> {
        self.iter_entries().find(|entry| entry.group.id == group_id)
    }

    pub fn find_qualified_index(&self, group_id: GroupId) -> Option<usize> {
        self.qualified.iter().position(|entry| entry.group.id == group_id)
    }

    pub fn iter_entries(&self) -> impl Iterator<Item = &GroupEntry> {
        self.active.iter().chain(&self.qualified)
    }

    pub fn iter_entries_mut(&mut self) -> impl Iterator<Item = &mut GroupEntry> {
        self.active.iter_mut().chain(&mut self.qualified)
    }

    pub fn select_entry(&self, randomness: &Hash) -> &GroupEntry {
        &self.active[select_group_index(randomness, self.active.len())]
    }

    pub fn activate_group(&mut self, entry: GroupEntry) {
        self.terms.push_record(GroupTerm {
            key: entry.group.get_key(),
            activation_height: entry.status.activation_height,
            retirement_height: None,
        });
        let index = self.active.partition_point(|other| other.group.id < entry.group.id);
        self.active_groups.insert(index, entry.get_group().clone());
        self.active.insert(index, entry);
    }

    /// Retires the group at `index` of `active`.
    pub fn retire_group(&mut self, index: usize, height: Height) -> Arc<Group> {
        self.active.remove(index);
        let group = self.active_groups.remove(index);
        let term_index = self.terms.iter().rposition(|term| term.key.group_id == group.id);
        let term = self.terms.edit_record(term_index.expect("an active group has a term"));
        term.retirement_height = Some(height);
        group
    }

    /// Removes the terms of the groups that retired below `height`.
    pub fn prune_terms(&mut self, height: Height) {
        let is_old = |term: &GroupTerm| term.retirement_height.is_some_and(|end| end < height);
        let indices: Vec<_> =
            (0..self.terms.len()).filter(|&index| is_old(&self.terms[index])).collect();
        self.terms.remove_records(&indices);
    }

    pub fn compute_hash(&self) -> Hash {
        let Self { active, qualified, tip_group, terms, key_log, logged_height, active_groups: _ } =
            self;
        let lists = [active, qualified].map(|entries| {
            entries.iter().map(|entry| (entry.group.get_hash(), &entry.status)).collect::<Vec<_>>()
        });
        let tip_group_hash = tip_group.as_ref().map(Hashed::get_hash);
        let log_fields = (key_log.compute_hash(), logged_height);
        hash_value("dervanta/groups", &(lists, tip_group_hash, terms.get_root(), log_fields))
    }
}

impl EncodedSize for GroupEntry {
    fn count_encoded_bytes(&self) -> usize {
        let Self { group, status } = self;
        group.count_encoded_bytes() + get_encoded_size(status)
    }
}

impl EncodedSize for Groups {
    fn count_encoded_bytes(&self) -> usize {
        let Self { active, qualified, tip_group, terms, key_log, logged_height, active_groups: _ } =
            self;
        active.count_encoded_bytes()
            + qualified.count_encoded_bytes()
            + tip_group.count_encoded_bytes()
            + terms.count_encoded_bytes()
            + key_log.count_encoded_bytes()
            + get_encoded_size(logged_height)
    }
}
