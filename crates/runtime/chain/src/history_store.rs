//! The stored part of the history: its records, and the height at which each draw finished.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use dervanta_storage::HeightLog;
use dervanta_types::encoding::{decode_versioned, encode_versioned};
use dervanta_types::{DrawId, Height, History, HistoryRecord};

use super::ChainError;
use super::log_reads::read_log_record;

/// Size of a draw's entry in the draw index: a little-endian height, or 0.
const DRAW_SLOT_BYTES: u64 = 8;

/// Like the results, it is durable up to the newest snapshot, and recovery recomputes the rest.
pub(super) struct HistoryStore {
    /// One [`HistoryRecord`] for each height.
    pub log: HeightLog,
    /// It grows with the chain's age, so only an archive has one.
    draw_index: Option<File>,
}

impl HistoryStore {
    pub fn open(directory: &Path, log: HeightLog, is_archive: bool) -> Result<Self, ChainError> {
        let open_index = || {
            let path = directory.join("draw-heights");
            let file =
                File::options().read(true).write(true).create(true).truncate(false).open(path)?;
            File::open(directory)?.sync_all().map(|()| file)
        };
        let draw_index = is_archive.then(open_index).transpose().map_err(ChainError::DrawIndex)?;
        Ok(Self { log, draw_index })
    }

    /// Makes the log reach the newest record of `history`, and restores its end from that window.
    pub fn write_window(&self, history: &History) -> Result<(), ChainError> {
        history.iter_records().try_for_each(|record| self.write_record(record))
    }

    /// Stores `record` at its height.
    pub fn write_record(&self, record: &HistoryRecord) -> Result<(), ChainError> {
        Ok(self.log.write(record.get_height().0, &encode_versioned(record))?)
    }

    /// Returns the record of `height`, and remembers `height` if it is damaged.
    pub fn read_record(&self, height: Height) -> Option<HistoryRecord> {
        let bytes = read_log_record(&self.log, "a history record", height)?;
        decode_versioned(&bytes).ok().filter(|record: &HistoryRecord| record.get_height() == height)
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
