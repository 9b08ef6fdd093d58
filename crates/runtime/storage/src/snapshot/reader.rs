//! Sequential, verified reading of a snapshot.

use std::io::{self, BufRead, Cursor, Read};

use super::format::{self, SnapshotManifest};
use crate::file_system::DataFile;

/// Reads a snapshot payload, verifying each chunk before returning any of its bytes.
///
/// Damage is an [`io::ErrorKind::InvalidData`] error that wraps a
/// [`StorageError::Corrupt`](crate::StorageError::Corrupt).
#[derive(Debug)]
pub struct SnapshotReader {
    file: DataFile,
    manifest: SnapshotManifest,
    chunk: Cursor<Vec<u8>>,
    next_chunk_index: usize,
}

impl SnapshotReader {
    pub(super) fn new(file: DataFile, manifest: SnapshotManifest) -> Self {
        Self { file, manifest, chunk: Cursor::default(), next_chunk_index: 0 }
    }

    /// Returns the verified chunk `index`, and leaves the position unchanged.
    pub fn read_chunk(&self, index: usize) -> crate::Result<Vec<u8>> {
        format::read_chunk(&self.file, &self.manifest, index)
    }
}

impl BufRead for SnapshotReader {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        let has_next_chunk = self.next_chunk_index < self.manifest.chunk_hashes.len();
        if self.chunk.fill_buf()?.is_empty() && has_next_chunk {
            let chunk = format::read_chunk(&self.file, &self.manifest, self.next_chunk_index)?;
            self.chunk = Cursor::new(chunk);
            self.next_chunk_index += 1;
        }
        self.chunk.fill_buf()
    }

    fn consume(&mut self, byte_count: usize) {
        self.chunk.consume(byte_count);
    }
}

impl Read for SnapshotReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.fill_buf()?;
        self.chunk.read(buffer)
    }
}
