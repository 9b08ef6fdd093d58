//! Assembly of a snapshot from chunks that arrive in any order.

use std::collections::BTreeSet;

use super::{SnapshotManifest, SnapshotReader, StagedSnapshot};
use crate::error::{Result, StorageError};

/// A snapshot that is being fetched from peers. Dropping it discards the snapshot.
///
/// Chunks are verified against the manifest only. The caller validates the content through
/// [`open_reader`](Self::open_reader) before it calls [`finish`](Self::finish).
#[derive(Debug)]
pub struct SnapshotDownload {
    snapshot: StagedSnapshot,
    manifest: SnapshotManifest,
    missing_indices: BTreeSet<usize>,
}

impl SnapshotDownload {
    pub(super) fn new(snapshot: StagedSnapshot, manifest: SnapshotManifest) -> Self {
        Self { snapshot, missing_indices: (0..manifest.chunk_hashes.len()).collect(), manifest }
    }

    /// Stores chunk `index`. Returns `false`, and stores nothing, if the index, the length or the
    /// hash does not match the manifest. A valid duplicate returns `true`.
    pub fn write_chunk(&mut self, index: usize, chunk: &[u8]) -> Result<bool> {
        if !self.manifest.matches_chunk(index, chunk) {
            return Ok(false);
        }
        if self.missing_indices.contains(&index) {
            self.snapshot.write_chunk(index, chunk)?;
            self.missing_indices.remove(&index);
        }
        Ok(true)
    }

    /// Returns the indices of the chunks that are not yet stored, in ascending order.
    pub fn list_missing_chunks(&self) -> Vec<usize> {
        self.missing_indices.iter().copied().collect()
    }

    /// Opens the payload without publishing it. Fails if a chunk is missing.
    pub fn open_reader(&self) -> Result<SnapshotReader> {
        self.validate_completeness("read")?;
        Ok(SnapshotReader::new(self.snapshot.get_file().clone(), self.manifest.clone()))
    }

    /// Makes the snapshot durable and visible in the store. Fails if a chunk is missing.
    pub fn finish(self) -> Result<()> {
        self.validate_completeness("finish")?;
        self.snapshot.publish(&self.manifest)
    }

    fn validate_completeness(&self, operation: &'static str) -> Result<()> {
        if self.missing_indices.is_empty() {
            return Ok(());
        }
        let cause = format!(
            "{} of {} chunks are missing",
            self.missing_indices.len(),
            self.manifest.chunk_hashes.len()
        );
        Err(StorageError::new_invalid_input(operation, self.snapshot.get_file().get_path(), cause))
    }
}
