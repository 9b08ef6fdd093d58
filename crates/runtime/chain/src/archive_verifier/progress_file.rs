//! The height up to which an archive has verified each block or reported it as unverified.

use dervanta_storage::StoragePath;
use dervanta_types::Height;

use crate::store::{read_payload, write_payload};

const FILE_NAME: &str = "verified-height";

/// An old or a missing file only makes the next start report more blocks, so no error stops the node.
pub(super) struct ProgressFile(StoragePath);

impl ProgressFile {
    pub fn new(directory: &StoragePath) -> Self {
        Self(directory.join(FILE_NAME))
    }

    /// Returns `None` if the file is missing, damaged or unreadable.
    pub fn read_height(&self) -> Option<Height> {
        Some(Height(u64::from_le_bytes(read_payload(&self.0).ok()??.try_into().ok()?)))
    }

    pub fn write_height(&self, height: Height) {
        if let Err(error) = write_payload(&self.0, &height.0.to_le_bytes()) {
            tracing::warn!(%error, "cannot write the file {FILE_NAME}");
        }
    }
}
