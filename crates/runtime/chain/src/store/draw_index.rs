//! An archive's index of the height at which each draw finished.

use dervanta_storage::{DataFile, StorageError, StoragePath};
use dervanta_types::{DrawId, Height};

/// An entry is a little-endian height, or 0.
const ENTRY_BYTES: usize = 8;

/// Like the results, it is durable up to the newest snapshot, and recovery recomputes the rest.
pub(crate) struct DrawIndex(DataFile);

impl DrawIndex {
    pub fn open(directory: &StoragePath) -> Result<Self, StorageError> {
        DataFile::open_or_create(&directory.join("draw-heights")).map(Self)
    }

    pub fn write_height(&self, id: DrawId, height: Height) -> Result<(), StorageError> {
        self.0.write_at(get_entry_offset(id), &height.0.to_le_bytes())
    }

    /// The index has no checksum, so the caller confirms the height in its results.
    pub fn read_height(&self, id: DrawId) -> Option<Height> {
        let bytes = self.0.read_at(get_entry_offset(id), ENTRY_BYTES).ok()?;
        Some(Height(u64::from_le_bytes(*bytes.first_chunk()?))).filter(|&height| height > Height(0))
    }

    pub fn sync_entries(&self) -> Result<(), StorageError> {
        self.0.sync_data()
    }
}

fn get_entry_offset(id: DrawId) -> u64 {
    id.0.saturating_mul(ENTRY_BYTES as u64)
}
