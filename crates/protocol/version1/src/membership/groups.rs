//! The groups that have qualified, and the keys of all that were ever active.

use std::sync::Arc;

use crate::types::encoding::hash_value;
use crate::types::{Bitmap, GroupId, GroupKey, Height, select_group_index};
use dervanta_crypto::Hash;
use serde::{Deserialize, Serialize};

use crate::membership::hashed::Hashed;
use crate::membership::table::Table;
use crate::membership::{Group, KeyLog};

/// A group retires once this percentage of its members has departed.
const DEPARTURE_LIMIT_PERCENT: usize = 8;

/// Returns the number of departures at which a group of `member_count` retires.
pub(crate) fn compute_departure_limit(member_count: usize) -> usize {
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
    /// Number of further members that await exit.
    pub exiting_count: usize,
    /// Whether a late complaint has shown that one of its dealings is bad.
    pub has_bad_dealing: bool,
}

/// A group that is active or awaits activation.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupEntry {
    pub group: Hashed<Group>,
    pub status: GroupStatus,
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
            has_bad_dealing: false,
        };
        Self { group: Hashed::new(group), status }
    }

    /// Returns the result of the DKG.
    pub(crate) fn get_group(&self) -> &Arc<Group> {
        &self.group
    }

    /// Returns whether the report of `member_index` is final. Such a member holds a valid share.
    pub(crate) fn has_reported(&self, member_index: u16) -> bool {
        self.status.reporters.contains(member_index.into())
    }

    /// Returns the number of further departures that reach the limit, or 0 if the group is unfit:
    /// at the limit, or with a bad dealing.
    pub(crate) fn get_departure_allowance(&self) -> usize {
        let limit = compute_departure_limit(self.group.members.len());
        if self.status.has_bad_dealing {
            0
        } else {
            limit.saturating_sub(self.status.departed_count)
        }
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
pub struct Groups {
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
}

impl Groups {
    pub(crate) fn list_active_keys(&self) -> Vec<GroupKey> {
        self.active.iter().map(|entry| entry.group.get_key()).collect()
    }

    /// Returns whether a client that has followed the key log trusts the group of the newest block.
    pub(crate) fn is_tip_group_logged(&self) -> bool {
        let Some(group) = &self.tip_group else { return false };
        let term = self.terms.iter().rfind(|term| term.key.group_id == group.id);
        term.is_some_and(|term| term.activation_height <= self.logged_height)
    }

    /// Returns whether the active group of `entry` can extend the key log.
    pub(crate) fn is_logged(&self, entry: &GroupEntry) -> bool {
        entry.status.activation_height <= self.logged_height
    }

    /// Returns the active groups that can extend the key log.
    pub(crate) fn iter_logged_entries(&self) -> impl Iterator<Item = &GroupEntry> {
        self.active.iter().filter(|entry| self.is_logged(entry))
    }

    pub(crate) fn find_entry(&self, group_id: GroupId) -> Option<&GroupEntry> {
        self.iter_entries().find(|entry| entry.group.id == group_id)
    }

    pub(crate) fn iter_entries(&self) -> impl Iterator<Item = &GroupEntry> {
        self.active.iter().chain(&self.qualified)
    }

    pub(crate) fn iter_entries_mut(&mut self) -> impl Iterator<Item = &mut GroupEntry> {
        self.active.iter_mut().chain(&mut self.qualified)
    }

    pub(crate) fn select_entry(&self, randomness: &Hash) -> &GroupEntry {
        &self.active[select_group_index(randomness, self.active.len())]
    }

    pub(crate) fn activate_group(&mut self, entry: GroupEntry) {
        self.terms.push_record(GroupTerm {
            key: entry.group.get_key(),
            activation_height: entry.status.activation_height,
            retirement_height: None,
        });
        let index = self.active.partition_point(|other| other.group.id < entry.group.id);
        self.active.insert(index, entry);
    }

    /// Retires the group at `index` of `active`.
    pub(crate) fn retire_group(&mut self, index: usize, height: Height) -> Arc<Group> {
        let group = self.active.remove(index).get_group().clone();
        let term_index = self.terms.iter().rposition(|term| term.key.group_id == group.id);
        let term = self.terms.edit_record(term_index.expect("an active group has a term"));
        term.retirement_height = Some(height);
        group
    }

    pub(crate) fn compute_hash(&self) -> Hash {
        let Self { active, qualified, tip_group, terms, key_log, logged_height } = self;
        let lists = [active, qualified].map(|entries| {
            entries.iter().map(|entry| (entry.group.get_hash(), &entry.status)).collect::<Vec<_>>()
        });
        let tip_group_hash = tip_group.as_ref().map(Hashed::get_hash);
        let log_fields = (key_log.compute_hash(), logged_height);
        hash_value("dervanta/groups", &(lists, tip_group_hash, terms.get_root(), log_fields))
    }
}
