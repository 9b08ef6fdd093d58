//! Records the installation of a peer's snapshot in the manifest, even across a crash.

use dervanta_storage::{StorageError, write_file_atomically};
use dervanta_types::Height;

use super::Store;

/// An empty file that exists while the manifest may not name the newest snapshot from a peer.
const MARKER_FILE_NAME: &str = "installation-pending";

impl Store {
    /// Call it before a peer's snapshot gets its final name.
    pub fn begin_installation(&self) -> Result<(), StorageError> {
        write_file_atomically(self.directory.join(MARKER_FILE_NAME), &[], 0o644)
    }

    /// Records that the peer's snapshot of `height` is durable.
    pub fn finish_installation(&self, height: Height) -> Result<(), StorageError> {
        self.manifest.edit_fields(|manifest| manifest.installed_height = height)?;
        self.directory.join(MARKER_FILE_NAME).remove_file()
    }

    /// Finishes an interrupted installation, if recovery has loaded its snapshot as `base_height`.
    /// Without the marker, logs that end below a snapshot are damaged, and have skipped nothing.
    pub fn recover_installation(&self, base_height: Height) -> Result<(), StorageError> {
        let marker_path = self.directory.join(MARKER_FILE_NAME);
        if !marker_path.exists() {
            return Ok(());
        }
        let last_heights = [&self.logs.blocks, &self.logs.results]
            .map(|log| log.get_range().map_or(0, |range| *range.end()));
        match last_heights.iter().all(|&height| height < base_height.0) {
            true => self.finish_installation(base_height),
            false => marker_path.remove_file(),
        }
    }
}
