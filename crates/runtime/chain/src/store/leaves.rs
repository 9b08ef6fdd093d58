//! The permanent store of the history tree's leaf hashes.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use dervanta_storage::{HeightLog, HeightSet, StorageError, StoragePath};
use dervanta_sync::{LEAF_PAGE_LENGTH, LeafRun};
use dervanta_types::Height;
use dervanta_types::encoding::{
    Versioned, decode_versioned, decode_with_version, encode_versioned, encode_with_version,
};
use parking_lot::Mutex;

use super::archive::read_log_record;
use super::checksummed_file::{read_payload, write_payload};

pub(crate) const LEAF_DIRECTORY_NAME: &str = "history-leaves";

pub(crate) struct LeafStore {
    /// The whole pages, with the page index in place of a height.
    pub pages: HeightLog,
    /// The leaves of incomplete pages, by first height: the newest, and those beside each gap.
    runs: Mutex<BTreeMap<u64, LeafRun>>,
    /// It holds `runs` as of the last sync, which the lock serializes.
    runs_path: Mutex<StoragePath>,
}

impl LeafStore {
    /// Damaged runs count as missing, and are restored like any other missing leaves.
    pub fn open(
        data_directory: &StoragePath,
        open_log: impl Fn(StoragePath) -> Result<HeightLog, StorageError>,
    ) -> Result<Self, StorageError> {
        let directory = data_directory.join(LEAF_DIRECTORY_NAME);
        let runs_path = directory.join("incomplete-pages");
        let payload = read_payload(&runs_path).unwrap_or_default().unwrap_or_default();
        let runs: Vec<LeafRun> =
            decode_with_version(LeafRun::FORMAT_VERSION, &payload).unwrap_or_default();
        let runs = runs.into_iter().map(|run| (*run.get_heights().start(), run)).collect();
        Ok(Self {
            pages: open_log(directory)?,
            runs: Mutex::new(runs),
            runs_path: runs_path.into(),
        })
    }

    /// Adds the verified `run`, which is durable after the next [`Self::sync_leaves`].
    pub fn insert_run(&self, mut run: LeafRun) -> Result<(), StorageError> {
        let page_index = run.get_page_index();
        if self.pages.is_intact(page_index) {
            return Ok(());
        }
        let mut runs = self.runs.lock();
        runs.retain(|_, other| !run.merge_run(other));
        let (first_height, page) =
            (*run.get_heights().start(), run.is_whole_page().then(|| encode_versioned(&run)));
        runs.insert(first_height, run);
        drop(runs);
        if let Some(page) = page {
            self.pages.write(page_index, &page)?;
            self.runs.lock().remove(&first_height);
        }
        Ok(())
    }

    /// Returns the longest stored run that ends at `last_height`.
    pub fn read_run(&self, last_height: Height) -> Option<LeafRun> {
        let run = self.runs.lock().range(..=last_height.0).next_back().map(|(_, run)| run.clone());
        run.and_then(|run| run.into_prefix(last_height)).or_else(|| {
            let page_index = last_height.get_previous()?.0 / LEAF_PAGE_LENGTH;
            let bytes = read_log_record(&self.pages, "a page of history leaves", page_index)?;
            decode_versioned::<LeafRun>(&bytes).ok()?.into_prefix(last_height)
        })
    }

    /// Returns the heights below the highest leaf whose leaves are known to be missing.
    pub fn get_missing_heights(&self) -> HeightSet {
        // A run becomes a page before it leaves `runs`, so this order misses none.
        let mut heights = HeightSet::from_iter(self.runs.lock().values().map(LeafRun::get_heights));
        heights.extend(self.pages.get_intact_heights().iter().map(get_page_heights));
        let last_height = heights.last().map_or(0, |range| *range.end());
        heights.insert(0..=0);
        heights.gaps(&(0..=last_height)).collect()
    }

    pub fn sync_leaves(&self) -> Result<(), StorageError> {
        let path = self.runs_path.lock();
        let runs = Vec::from_iter(self.runs.lock().values().cloned());
        self.pages.sync()?;
        write_payload(&path, &encode_with_version(LeafRun::FORMAT_VERSION, &runs))
    }
}

fn get_page_heights(page_indices: &RangeInclusive<u64>) -> RangeInclusive<u64> {
    page_indices.start() * LEAF_PAGE_LENGTH + 1..=(page_indices.end() + 1) * LEAF_PAGE_LENGTH
}
