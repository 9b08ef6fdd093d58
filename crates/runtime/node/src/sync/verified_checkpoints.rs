//! Remembers which of the operator's checkpoints the stored chain contains.
//!
//! They stay in the configuration long after the node has pruned or skipped their heights.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use dervanta_storage::write_file_atomically;
use dervanta_sync::PinnedBlock;

use crate::checkpoint_option::CheckpointOption;

/// One checkpoint or pinned block on each line, in the text form of `--checkpoint`.
const FILE_NAME: &str = "verified-checkpoints";
/// Separates a staged entry from the block of the snapshot that would verify it.
const CONDITION_SEPARATOR: &str = " if ";
/// A new entry replaces the oldest from this count on.
const MAX_ENTRY_COUNT: usize = 64;

pub(super) struct VerifiedCheckpoints {
    path: PathBuf,
    entries: Vec<CheckpointOption>,
    /// Entries that count only once the chain contains their block.
    staged_entries: Vec<(CheckpointOption, PinnedBlock)>,
}

impl VerifiedCheckpoints {
    /// An unreadable file or a damaged line only makes the node verify that checkpoint again.
    pub fn load(data_directory: &Path) -> Self {
        let path = data_directory.join(FILE_NAME);
        let text = fs::read_to_string(&path).unwrap_or_default();
        let entries = text.lines().filter_map(|line| line.parse().ok()).collect();
        let staged_entries = (text.lines().filter_map(|line| line.split_once(CONDITION_SEPARATOR)))
            .filter_map(|(entry, block)| entry.parse().ok().zip(block.parse().ok()))
            .collect();
        Self { path, entries, staged_entries }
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
        self.write_entries()
    }

    /// Makes `entry` durable, on the condition that the chain contains `block`.
    pub fn stage_entry(&mut self, entry: CheckpointOption, block: PinnedBlock) -> Result<()> {
        self.staged_entries.push((entry, block));
        self.write_entries()
    }

    /// Inserts the staged entries whose block `is_contained`, and discards the others.
    pub fn commit_entries(&mut self, is_contained: impl Fn(&PinnedBlock) -> bool) -> Result<()> {
        while let Some((entry, block)) = self.staged_entries.pop() {
            if is_contained(&block) {
                self.insert_entry(entry)?;
            }
        }
        Ok(())
    }

    fn write_entries(&self) -> Result<()> {
        let staged_lines = (self.staged_entries.iter()).map(|&(entry, block)| {
            format!("{entry}{CONDITION_SEPARATOR}{}\n", CheckpointOption::Block(block))
        });
        let lines = self.entries.iter().map(|entry| format!("{entry}\n"));
        let text = String::from_iter(lines.chain(staged_lines));
        Ok(write_file_atomically(&self.path, text.as_bytes(), 0o644)?)
    }
}
