//! Remembers which of the operator's checkpoints the stored chain contains.
//!
//! They stay in the configuration long after the node has pruned or skipped their heights.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use dervanta_storage::write_file_atomically;

use crate::checkpoint_option::CheckpointOption;

/// One checkpoint or pinned block on each line, in the text form of `--checkpoint`.
const FILE_NAME: &str = "verified-checkpoints";
/// A new entry replaces the oldest from this count on.
const MAX_ENTRY_COUNT: usize = 64;

pub(super) struct VerifiedCheckpoints {
    path: PathBuf,
    entries: Vec<CheckpointOption>,
}

impl VerifiedCheckpoints {
    /// An unreadable file or a damaged line only makes the node verify that checkpoint again.
    pub fn load(data_directory: &Path) -> Self {
        let path = data_directory.join(FILE_NAME);
        let text = fs::read_to_string(&path).unwrap_or_default();
        Self { path, entries: text.lines().filter_map(|line| line.parse().ok()).collect() }
    }

    pub fn get_entries(&self) -> &[CheckpointOption] {
        &self.entries
    }

    /// Makes `entry` durable.
    pub fn insert_entry(&mut self, entry: CheckpointOption) -> Result<()> {
        if self.entries.contains(&entry) {
            return Ok(());
        }
        self.entries.push(entry);
        self.entries.drain(..self.entries.len().saturating_sub(MAX_ENTRY_COUNT));
        let text = String::from_iter(self.entries.iter().map(|entry| format!("{entry}\n")));
        Ok(write_file_atomically(&self.path, text.as_bytes(), 0o644)?)
    }
}
