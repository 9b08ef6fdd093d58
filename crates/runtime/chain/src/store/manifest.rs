//! The facts about a data directory that its records do not show.

use dervanta_storage::{StorageError, StoragePath};
use dervanta_sync::PinnedBlock;
use dervanta_types::Height;
use parking_lot::{RwLock, RwLockUpgradableReadGuard};
use serde::{Deserialize, Serialize};

use super::checksummed_file::{read_payload, write_payload};

/// No record's validity depends on it, so a missing or damaged file counts as the default.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Manifest {
    /// Height of the last snapshot that a peer has supplied.
    pub installed_height: Height,
    /// The last pinned block that the chain was shown to contain. Its ID outlasts pruning here.
    pub verified_block: Option<PinnedBlock>,
    /// Whether a checkpoint URL has reported a pause, and has supplied no current checkpoint since.
    pub awaits_checkpoint: bool,
    /// The height at which an unfinished scrub continues, or 0.
    pub scrub_height: Height,
}

/// The durable [`Manifest`].
pub struct ManifestFile {
    path: StoragePath,
    manifest: RwLock<Manifest>,
}

impl ManifestFile {
    pub(crate) fn open(directory: &StoragePath) -> Self {
        let path = directory.join("manifest");
        let payload = read_payload(&path).unwrap_or_default().unwrap_or_default();
        Self { manifest: RwLock::new(serde_json::from_slice(&payload).unwrap_or_default()), path }
    }

    /// Returns the manifest, without waiting for a write.
    pub fn get_fields(&self) -> Manifest {
        *self.manifest.read()
    }

    /// Applies `edit`, and replaces the file atomically if that changes a field.
    pub fn edit_fields(&self, edit: impl FnOnce(&mut Manifest)) -> Result<(), StorageError> {
        let guard = self.manifest.upgradable_read();
        let mut manifest = *guard;
        edit(&mut manifest);
        if manifest != *guard {
            let payload = serde_json::to_vec(&manifest).expect("every field has a JSON form");
            write_payload(&self.path, &payload)?;
            *RwLockUpgradableReadGuard::upgrade(guard) = manifest;
        }
        Ok(())
    }
}
