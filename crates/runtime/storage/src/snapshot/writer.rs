//! Sequential writing of a snapshot.

use std::io::{self, Write};

use super::StagedSnapshot;
use super::format::{MAX_SNAPSHOT_BYTES, SNAPSHOT_CHUNK_BYTES, SnapshotManifest};
use crate::error::{Result, StorageError};

/// A sync after this many chunks bounds the dirty pages behind which the fsync of a vote or a block
/// can wait: 17 ms on a disk of 125 MB/s.
const SYNC_INTERVAL_CHUNKS: usize = 2;

/// Writes a snapshot payload through a buffer of one chunk. Dropping it discards the snapshot.
#[derive(Debug)]
pub struct SnapshotWriter {
    snapshot: StagedSnapshot,
    /// Describes the chunks that are already in the file.
    manifest: SnapshotManifest,
    chunk: Vec<u8>,
}

impl SnapshotWriter {
    pub(super) fn new(snapshot: StagedSnapshot) -> Self {
        let chunk = Vec::with_capacity(SNAPSHOT_CHUNK_BYTES);
        Self { snapshot, manifest: SnapshotManifest::default(), chunk }
    }

    /// Makes the snapshot durable and visible in the store.
    pub fn finish(mut self) -> Result<()> {
        if !self.chunk.is_empty() {
            self.write_buffered_chunk()?;
        }
        self.snapshot.publish(&self.manifest)
    }

    fn write_buffered_chunk(&mut self) -> Result<()> {
        let size_bytes = self.manifest.size_bytes + self.chunk.len() as u64;
        if size_bytes > MAX_SNAPSHOT_BYTES {
            let cause = format!("size_bytes {size_bytes} exceeds the maximum {MAX_SNAPSHOT_BYTES}");
            let path = self.snapshot.get_file().get_path();
            return Err(StorageError::new_invalid_input("write", path, cause));
        }
        self.snapshot.write_chunk(self.manifest.chunk_hashes.len(), &self.chunk)?;
        self.manifest.chunk_hashes.push(SnapshotManifest::hash_chunk(&self.chunk));
        self.manifest.size_bytes = size_bytes;
        self.chunk.clear();
        if self.manifest.chunk_hashes.len().is_multiple_of(SYNC_INTERVAL_CHUNKS) {
            self.snapshot.sync_chunks()?;
        }
        Ok(())
    }
}

impl Write for SnapshotWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.chunk.len() == SNAPSHOT_CHUNK_BYTES {
            self.write_buffered_chunk()?;
        }
        let byte_count = bytes.len().min(SNAPSHOT_CHUNK_BYTES - self.chunk.len());
        self.chunk.extend_from_slice(&bytes[..byte_count]);
        Ok(byte_count)
    }

    /// Has no effect: only [`SnapshotWriter::finish`] can write a partial chunk.
    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
