//! State snapshots, one immutable file for each height.

mod download;
mod format;
mod reader;
mod writer;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

pub use self::download::SnapshotDownload;
pub use self::format::{MAX_SNAPSHOT_BYTES, SNAPSHOT_CHUNK_BYTES, SnapshotManifest};
pub use self::reader::SnapshotReader;
pub use self::writer::SnapshotWriter;
use crate::error::{Result, StorageError};
use crate::file_system::{DataFile, HeightDirectory, PUBLIC_FILE_MODE, StagedFile, StoragePath};
use crate::write_guard::WriteGuard;

/// A directory of snapshots. Clones share the store and may be used on any thread.
#[derive(Clone, Debug)]
pub struct SnapshotStore {
    state: Arc<StoreState>,
}

#[derive(Debug)]
struct StoreState {
    directory: HeightDirectory,
    /// Heights of the finished snapshots. Never held during I/O.
    heights: Mutex<BTreeSet<u64>>,
    /// Serializes publication and removal, so that `heights` matches the directory.
    directory_mutex: Mutex<()>,
    /// Distinguishes the temporary files of concurrent writers at the same height.
    next_file_id: AtomicU64,
    write_guard: WriteGuard,
}

impl SnapshotStore {
    /// Opens or creates the store in `directory` and removes unfinished snapshots.
    pub fn open(directory: impl Into<StoragePath>) -> Result<Self> {
        HeightDirectory::open(directory.into(), "snapshot").map(Self::from_directory)
    }

    /// Opens the store in `directory` for reads, and changes no file.
    pub fn open_read_only(directory: impl Into<StoragePath>) -> Result<Self> {
        HeightDirectory::open_read_only(directory.into(), "snapshot").map(Self::from_directory)
    }

    fn from_directory((directory, heights): (HeightDirectory, BTreeSet<u64>)) -> Self {
        let state = StoreState {
            write_guard: WriteGuard::new(directory.get_path()),
            directory,
            heights: Mutex::new(heights),
            directory_mutex: Mutex::new(()),
            next_file_id: AtomicU64::new(0),
        };
        Self { state: Arc::new(state) }
    }

    /// Returns the heights of the finished snapshots in ascending order.
    pub fn list_heights(&self) -> Vec<u64> {
        self.state.heights.lock().iter().copied().collect()
    }

    /// Starts writing a snapshot. When finished, it replaces any snapshot at `height`.
    pub fn begin_snapshot(&self, height: u64) -> Result<SnapshotWriter> {
        self.stage_snapshot(height).map(SnapshotWriter::new)
    }

    /// Starts assembling the snapshot that `manifest` describes.
    ///
    /// A manifest that is not [well formed](SnapshotManifest::is_well_formed) is a
    /// [`StorageError::InvalidInput`].
    pub fn begin_download(
        &self,
        height: u64,
        manifest: SnapshotManifest,
    ) -> Result<SnapshotDownload> {
        if !manifest.is_well_formed() {
            let cause = format!(
                "manifest with size_bytes {} and {} chunk hashes is malformed",
                manifest.size_bytes,
                manifest.chunk_hashes.len()
            );
            let path = self.state.directory.get_file_path(height);
            return Err(StorageError::new_invalid_input("download", path.get_path(), cause));
        }
        Ok(SnapshotDownload::new(self.stage_snapshot(height)?, manifest))
    }

    /// Opens the payload of the snapshot at `height`. The reader outlives a removal of the snapshot.
    pub fn open_snapshot(&self, height: u64) -> Result<SnapshotReader> {
        let (file, manifest) = self.open_file(height)?;
        Ok(SnapshotReader::new(file, manifest))
    }

    /// Returns the manifest of the snapshot at `height` without reading its payload.
    pub fn read_manifest(&self, height: u64) -> Result<SnapshotManifest> {
        self.open_file(height).map(|(_, manifest)| manifest)
    }

    /// Returns the verified chunk `index` of the snapshot at `height`.
    ///
    /// An `index` that is out of range is a [`StorageError::InvalidInput`].
    pub fn read_chunk(&self, height: u64, index: usize) -> Result<Vec<u8>> {
        let (file, manifest) = self.open_file(height)?;
        format::read_chunk(&file, &manifest, index)
    }

    /// Durably removes the snapshot at `height`, if there is one.
    pub fn remove_snapshot(&self, height: u64) -> Result<()> {
        let _directory_lock = self.state.directory_mutex.lock();
        self.state.write_guard.run_write(|| {
            self.state.heights.lock().remove(&height);
            self.state.directory.remove_file(height)
        })
    }

    /// Omits `height` from [`Self::list_heights`] until the store is opened again, and keeps its file.
    pub fn exclude_snapshot(&self, height: u64) {
        self.state.heights.lock().remove(&height);
    }

    /// Durably removes all snapshots except the `count` highest, lowest first.
    pub fn retain_newest(&self, count: usize) -> Result<()> {
        let mut heights = self.list_heights();
        heights.truncate(heights.len().saturating_sub(count));
        heights.into_iter().try_for_each(|height| self.remove_snapshot(height))
    }

    fn open_file(&self, height: u64) -> Result<(DataFile, SnapshotManifest)> {
        let directory = &self.state.directory;
        let file = match DataFile::open_read_only(&directory.get_file_path(height)) {
            Err(error) if error.is_file_missing() => {
                return Err(StorageError::SnapshotMissing {
                    path: directory.get_path().into(),
                    height,
                });
            }
            result => result?,
        };
        let manifest = format::read_manifest(&file, height)?;
        Ok((file, manifest))
    }

    fn stage_snapshot(&self, height: u64) -> Result<StagedSnapshot> {
        let file_id = self.state.next_file_id.fetch_add(1, Ordering::Relaxed);
        let path = self.state.directory.get_file_path(height);
        let base_path = path.with_added_extension(file_id.to_string());
        let staged = self
            .state
            .write_guard
            .run_write(|| StagedFile::create(&base_path, PUBLIC_FILE_MODE))?;
        Ok(StagedSnapshot { store: Arc::clone(&self.state), height, staged })
    }
}

/// The temporary file of a [`SnapshotWriter`] or a [`SnapshotDownload`].
#[derive(Debug)]
struct StagedSnapshot {
    store: Arc<StoreState>,
    height: u64,
    staged: StagedFile,
}

impl StagedSnapshot {
    fn get_file(&self) -> &DataFile {
        &self.staged.file
    }

    fn write_chunk(&self, index: usize, chunk: &[u8]) -> Result<()> {
        self.store.write_guard.run_write(|| format::write_chunk(self.get_file(), index, chunk))
    }

    fn sync_chunks(&self) -> Result<()> {
        self.store.write_guard.run_write(|| self.get_file().sync_data())
    }

    fn publish(self, manifest: &SnapshotManifest) -> Result<()> {
        let Self { store, height, staged } = self;
        let _directory_lock = store.directory_mutex.lock();
        store.write_guard.run_write(|| {
            format::write_manifest(&staged.file, height, manifest)?;
            staged.publish(&store.directory.get_file_path(height))?;
            store.heights.lock().insert(height);
            Ok(())
        })
    }
}
