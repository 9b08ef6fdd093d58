//! The stored part of the history: its records, and the height at which each draw finished.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use dervanta_storage::HeightLog;
use dervanta_types::encoding::{decode_versioned, encode_versioned};
use dervanta_types::{DrawId, Height, History, HistoryRecord};
use parking_lot::{Mutex, MutexGuard};

use super::{ChainError, MAX_DAMAGED_HEIGHT_COUNT};

/// Size of a draw's entry in the draw index: a little-endian height, or 0.
const DRAW_SLOT_BYTES: u64 = 8;

/// Like the results, it is durable up to the newest snapshot, and recovery recomputes the rest.
pub(super) struct HistoryStore {
    /// One [`HistoryRecord`] for each height.
    pub log: HeightLog,
    /// It grows with the chain's age, so only an archive has one.
    draw_index: Option<File>,
    damaged_heights: Mutex<BTreeSet<Height>>,
}

impl HistoryStore {
    pub fn open(directory: &Path, is_archive: bool) -> Result<Self, ChainError> {
        let open_index = || {
            let path = directory.join("draw-heights");
            let file =
                File::options().read(true).write(true).create(true).truncate(false).open(path)?;
            File::open(directory)?.sync_all().map(|()| file)
        };
        let draw_index = is_archive.then(open_index).transpose().map_err(ChainError::DrawIndex)?;
        let log = HeightLog::open(directory.join("history"))?;
        Ok(Self { log, draw_index, damaged_heights: Mutex::default() })
    }

    /// Makes the log end at the newest record of `history`, and restores a lost tail from it.
    pub fn align_log(&self, history: &History) -> Result<(), ChainError> {
        self.log.truncate_after(history.get_root().leaf_count)?;
        let last_height = self.log.get_range().map_or(0, |range| *range.end());
        (history.iter_records().filter(|record| record.get_height().0 > last_height))
            .try_for_each(|record| self.append_record(record))
    }

    /// Appends `record`. Records before a gap lead to no current root, so it removes them.
    pub fn append_record(&self, record: &HistoryRecord) -> Result<(), ChainError> {
        let height = record.get_height().0;
        if self.log.get_range().is_some_and(|range| range.end() + 1 < height) {
            self.log.clear()?;
        }
        Ok(self.log.append(height, &encode_versioned(record))?)
    }

    /// Returns the record of `height`, and remembers `height` if it is damaged.
    pub fn read_record(&self, height: Height) -> Option<HistoryRecord> {
        let bytes = self.log.read(height.0).inspect_err(|error| {
            let mut heights = self.damaged_heights.lock();
            if !error.is_corruption() || heights.insert(height) {
                tracing::warn!(height = height.0, %error, "cannot read a history record");
            }
            // A repair needs the next record, so the highest heights stay.
            if heights.len() > MAX_DAMAGED_HEIGHT_COUNT {
                heights.pop_first();
            }
        });
        let record: HistoryRecord = decode_versioned(&bytes.ok()??).ok()?;
        (record.get_height() == height).then_some(record)
    }

    /// Returns the retained heights whose records a read has found damaged.
    pub fn lock_damaged_heights(&self) -> MutexGuard<'_, BTreeSet<Height>> {
        let range = self.log.get_range();
        let mut heights = self.damaged_heights.lock();
        heights.retain(|height| range.as_ref().is_some_and(|range| range.contains(&height.0)));
        heights
    }

    /// Records that the draw `id` finished at `height`.
    pub fn write_draw_height(&self, id: DrawId, height: Height) -> Result<(), ChainError> {
        self.write_index(|file| file.write_all_at(&height.0.to_le_bytes(), get_slot_offset(id)))
    }

    /// Returns the height at which the draw `id` finished. The index has no checksum, so the caller
    /// confirms it in the results of that height.
    pub fn read_draw_height(&self, id: DrawId) -> Option<Height> {
        let mut bytes = [0; DRAW_SLOT_BYTES as usize];
        self.draw_index.as_ref()?.read_exact_at(&mut bytes, get_slot_offset(id)).ok()?;
        Some(Height(u64::from_le_bytes(bytes))).filter(|&height| height > Height(0))
    }

    /// Makes everything durable.
    pub fn sync_files(&self) -> Result<(), ChainError> {
        self.log.sync()?;
        self.write_index(File::sync_data)
    }

    fn write_index(&self, write: impl FnOnce(&File) -> io::Result<()>) -> Result<(), ChainError> {
        self.draw_index.as_ref().map_or(Ok(()), write).map_err(ChainError::DrawIndex)
    }
}

fn get_slot_offset(id: DrawId) -> u64 {
    id.0.saturating_mul(DRAW_SLOT_BYTES)
}
