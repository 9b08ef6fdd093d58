//! The counters of a running verification, and the file from which it resumes.

use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};

use dervanta_storage::{StoragePath, create_directory, write_file_atomically};
use dervanta_types::{Height, StateStatement};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

const FILE_MODE: u32 = 0o600;

/// The blocks after `start` are valid if that state is, and lead to `end`.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct VerifiedRange {
    pub start: StateStatement,
    pub end: StateStatement,
    /// Whether a commit certificate or a trust anchor names the last block.
    pub is_end_proven: bool,
    pub transaction_count: u64,
    pub draw_count: u64,
}

/// What a verification has done. The default has no file.
#[derive(Default)]
pub struct Progress {
    path: Option<StoragePath>,
    ranges: Mutex<Vec<VerifiedRange>>,
    height_count: AtomicU64,
    total_height_count: AtomicU64,
}

impl Progress {
    /// Resumes from the file at `path`. An absent or damaged file only repeats work.
    pub fn open_file(path: PathBuf) -> Self {
        let ranges = serde_json::from_slice(&std::fs::read(&path).unwrap_or_default());
        let ranges = Mutex::new(ranges.unwrap_or_default());
        Self { path: Some(path.into()), ranges, ..Self::default() }
    }

    /// Returns the number of checked heights, and that of all heights to check.
    pub fn get_height_counts(&self) -> [u64; 2] {
        [&self.height_count, &self.total_height_count].map(|count| count.load(Ordering::Relaxed))
    }

    pub(crate) fn reset_height_counts(&self, total_count: u64) {
        self.height_count.store(0, Ordering::Relaxed);
        self.total_height_count.store(total_count, Ordering::Relaxed);
    }

    pub(crate) fn add_heights(&self, count: u64) {
        self.height_count.fetch_add(count, Ordering::Relaxed);
    }

    pub(crate) fn find_range(&self, heights: (Height, Height)) -> Option<VerifiedRange> {
        let ranges = self.ranges.lock();
        ranges.iter().find(|range| (range.start.height, range.end.height) == heights).copied()
    }

    pub(crate) fn store_range(&self, range: VerifiedRange) {
        let Some(path) = &self.path else { return };
        let mut ranges = self.ranges.lock();
        ranges.retain(|other| other.start.height != range.start.height);
        ranges.push(range);
        let bytes = serde_json::to_vec(&*ranges).expect("the ranges have a JSON form");
        let result = create_directory(path.get_parent())
            .and_then(|()| write_file_atomically(path, &bytes, FILE_MODE));
        if let Err(error) = result {
            tracing::warn!(%error, "cannot store the progress, so an interrupted run starts again");
        }
    }

    pub(crate) fn remove_file(&self) {
        if let Some(Err(error)) =
            self.path.as_ref().filter(|path| path.exists()).map(StoragePath::remove_file)
        {
            tracing::warn!(%error, "cannot remove the progress file, so the next run resumes from it");
        }
    }
}
