//! The description of a snapshot by which each chunk is verified alone.

use dervanta_crypto::hash_bytes;
use serde::{Deserialize, Serialize};

/// Size of every chunk of a snapshot except the last, which may be shorter.
pub const SNAPSHOT_CHUNK_BYTES: usize = 1 << 20;

/// Maximum size of a snapshot payload. It bounds the chunk hashes to 2 MiB.
pub const MAX_SNAPSHOT_BYTES: u64 = 64 << 30;

/// The size and the chunk hashes of a snapshot payload.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SnapshotManifest {
    /// Size of the payload.
    pub size_bytes: u64,
    /// SHA-256 of each [`SNAPSHOT_CHUNK_BYTES`] of the payload.
    pub chunk_hashes: Vec<[u8; 32]>,
}

impl SnapshotManifest {
    /// Returns whether `size_bytes` is within [`MAX_SNAPSHOT_BYTES`] and each chunk has one hash.
    pub fn is_well_formed(&self) -> bool {
        Self::count_chunks(self.size_bytes) == Some(self.chunk_hashes.len())
    }

    /// Returns the size of chunk `index` of a well-formed manifest, or `None` if it has no such chunk.
    pub fn get_chunk_size_bytes(&self, index: usize) -> Option<usize> {
        self.chunk_hashes.get(index)?;
        let remaining_bytes = self.size_bytes - index as u64 * SNAPSHOT_CHUNK_BYTES as u64;
        Some(remaining_bytes.min(SNAPSHOT_CHUNK_BYTES as u64) as usize)
    }

    /// Returns whether `chunk` has the size and the hash of chunk `index` of a well-formed manifest.
    pub fn matches_chunk(&self, index: usize, chunk: &[u8]) -> bool {
        self.get_chunk_size_bytes(index) == Some(chunk.len())
            && self.chunk_hashes[index] == Self::hash_chunk(chunk)
    }

    /// Returns the number of chunks in `size_bytes`, if that is within [`MAX_SNAPSHOT_BYTES`].
    pub fn count_chunks(size_bytes: u64) -> Option<usize> {
        (size_bytes <= MAX_SNAPSHOT_BYTES)
            .then(|| size_bytes.div_ceil(SNAPSHOT_CHUNK_BYTES as u64) as usize)
    }

    /// Returns the element of `chunk_hashes` for `chunk`.
    pub fn hash_chunk(chunk: &[u8]) -> [u8; 32] {
        hash_bytes(&[chunk]).0
    }
}
