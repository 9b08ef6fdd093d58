//! The decoded content of a node's safety log, for the checker.

use dervanta_consensus::{SafetyRecord, SafetyState};
use dervanta_node_core::SafetyLogCommand;

#[derive(Clone, Default)]
pub(crate) struct LogMirror {
    records: Vec<SafetyRecord>,
    synced_count: usize,
}

impl LogMirror {
    /// Returns a log in which all of `records` are synced.
    pub fn from_records(records: Vec<SafetyRecord>) -> Self {
        Self { synced_count: records.len(), records }
    }

    /// Applies a `command` that has succeeded. `has_synced` is whether the disk saw a sync meanwhile.
    pub fn apply_command(&mut self, command: SafetyLogCommand, has_synced: bool) {
        match command {
            SafetyLogCommand::Append(record) => self.records.push(record),
            SafetyLogCommand::Compact(_, records) if has_synced => self.records = records,
            SafetyLogCommand::Compact(..) | SafetyLogCommand::Sync(_) => {}
        }
        if has_synced {
            self.synced_count = self.records.len();
        }
    }

    pub fn get_synced_records(&self) -> &[SafetyRecord] {
        &self.records[..self.synced_count]
    }

    pub fn get_unsynced_records(&self) -> &[SafetyRecord] {
        &self.records[self.synced_count..]
    }

    /// Returns whether a synced record satisfies `predicate`.
    pub fn has_synced_record(&self, predicate: impl Fn(&SafetyRecord) -> bool) -> bool {
        self.get_synced_records().iter().rev().any(predicate)
    }

    pub fn load_state(&self) -> SafetyState {
        SafetyState::from_records(self.get_synced_records().iter().cloned())
    }
}
