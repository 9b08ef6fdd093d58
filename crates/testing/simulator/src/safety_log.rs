//! A safety log on a disk that loses unsynced writes.

use dervanta_consensus::{SafetyRecord, SafetyState};
use rand::RngExt;

use crate::Random;

#[derive(Clone, Default)]
pub(crate) struct SafetyLog {
    records: Vec<SafetyRecord>,
    synced_count: usize,
}

impl SafetyLog {
    /// Returns a log in which all of `records` are synced.
    pub fn from_records(records: Vec<SafetyRecord>) -> Self {
        Self { synced_count: records.len(), records }
    }

    pub fn append_record(&mut self, record: SafetyRecord) {
        self.records.push(record);
    }

    pub fn sync_records(&mut self) {
        self.synced_count = self.records.len();
    }

    /// Keeps a random prefix of the unsynced records, as a power loss does.
    pub fn truncate_unsynced_records(&mut self, random: &mut Random) {
        self.records.truncate(random.random_range(self.synced_count..=self.records.len()));
        self.sync_records();
    }

    pub fn get_synced_records(&self) -> &[SafetyRecord] {
        &self.records[..self.synced_count]
    }

    /// Returns whether a synced record satisfies `predicate`.
    pub fn has_synced_record(&self, predicate: impl Fn(&SafetyRecord) -> bool) -> bool {
        self.get_synced_records().iter().rev().any(predicate)
    }

    pub fn load_state(&self) -> SafetyState {
        SafetyState::from_records(self.get_synced_records().iter().cloned())
    }
}
