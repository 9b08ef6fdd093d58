//! The facts about a data directory that its records do not show.

use std::sync::atomic::{AtomicBool, Ordering};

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
    /// Whether every read of the file has failed, so that it may hold more than `manifest`.
    is_unread: AtomicBool,
}

impl ManifestFile {
    pub(crate) fn open(directory: &StoragePath) -> Self {
        let path = directory.join("manifest");
        let manifest = read_manifest(&path).ok();
        let is_unread = AtomicBool::new(manifest.is_none());
        Self { manifest: RwLock::new(manifest.unwrap_or_default()), is_unread, path }
    }

    /// Returns the manifest, without waiting for a write.
    pub fn get_fields(&self) -> Manifest {
        *self.manifest.read()
    }

    /// Applies `edit`, and replaces the file atomically if that changes a field. It first repeats
    /// a failed read, and replaces an unreadable file only for more than the scrub's position.
    pub fn edit_fields(&self, edit: impl FnOnce(&mut Manifest)) -> Result<(), StorageError> {
        let guard = self.manifest.upgradable_read();
        let stored = self.is_unread.load(Ordering::Relaxed).then(|| read_manifest(&self.path).ok());
        let old_manifest = stored.flatten().unwrap_or(*guard);
        let mut manifest = old_manifest;
        edit(&mut manifest);
        if stored == Some(None)
            && old_manifest == (Manifest { scrub_height: Height(0), ..manifest })
        {
            return Ok(());
        }
        if manifest != old_manifest {
            let payload = serde_json::to_vec(&manifest).expect("every field has a JSON form");
            write_payload(&self.path, &payload)?;
        }
        self.is_unread.store(false, Ordering::Relaxed);
        *RwLockUpgradableReadGuard::upgrade(guard) = manifest;
        Ok(())
    }
}

fn read_manifest(path: &StoragePath) -> Result<Manifest, StorageError> {
    Ok(serde_json::from_slice(&read_payload(path)?.unwrap_or_default()).unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use dervanta_memory_storage::MemoryFileSystem;

    use super::*;

    #[test]
    fn keeps_the_fields_of_a_file_that_was_unreadable_at_the_start() {
        let disk = MemoryFileSystem::new(0);
        let open_file = || ManifestFile::open(&disk.get_path("/"));
        open_file().edit_fields(|manifest| manifest.installed_height = Height(7)).unwrap();
        disk.set_unreadable("/manifest", true).unwrap();
        let file = open_file();
        file.edit_fields(|manifest| manifest.scrub_height = Height(1)).unwrap();
        disk.set_unreadable("/manifest", false).unwrap();
        file.edit_fields(|manifest| manifest.scrub_height = Height(2)).unwrap();
        for file in [file, open_file()] {
            assert_eq!(file.get_fields().installed_height, Height(7));
        }
    }
}
