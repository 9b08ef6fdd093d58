//! A sparse array of bytes that shares its large parts.
//!
//! A thousand simulated nodes store the same blocks, which must take memory only once.

use std::cell::RefCell;
use std::collections::HashMap;
use std::ops::Range;
use std::sync::{Arc, Weak};

use rangemap::RangeMap;

/// A write is split into chunks of this size, and equal full chunks share one allocation.
const CHUNK_BYTES: usize = 8192;
const MIN_PURGE_COUNT: usize = 1024;

/// A chunk with the offset of its first byte. Later writes may hide parts of it.
#[derive(Debug, Clone)]
struct Extent {
    offset: usize,
    chunk: Arc<Vec<u8>>,
}

impl PartialEq for Extent {
    fn eq(&self, other: &Self) -> bool {
        self.offset == other.offset && Arc::ptr_eq(&self.chunk, &other.chunk)
    }
}

impl Eq for Extent {}

/// Bytes without an extent are zeros.
#[derive(Debug, Clone, Default)]
pub(crate) struct SparseBytes {
    extents: RangeMap<usize, Extent>,
    size_bytes: usize,
}

impl SparseBytes {
    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn set_size(&mut self, size_bytes: usize) {
        self.extents.remove(size_bytes..usize::MAX);
        self.size_bytes = size_bytes;
    }

    pub fn read_at(&self, offset: usize, buffer: &mut [u8]) {
        buffer.fill(0);
        for (range, extent) in self.iter_extents(offset..offset + buffer.len()) {
            let bytes = &extent.chunk[range.start - extent.offset..][..range.len()];
            buffer[range.start - offset..][..range.len()].copy_from_slice(bytes);
        }
    }

    pub fn write_at(&mut self, offset: usize, bytes: &[u8]) {
        self.size_bytes = self.size_bytes.max(offset + bytes.len());
        for (offset, bytes) in (offset..).step_by(CHUNK_BYTES).zip(bytes.chunks(CHUNK_BYTES)) {
            let extent = Extent { offset, chunk: intern_chunk(bytes) };
            self.extents.insert(offset..offset + bytes.len(), extent);
        }
    }

    /// Replaces the non-empty `range` with that of `source`. Call [`Self::set_size`] afterwards.
    pub fn copy_range(&mut self, source: &Self, range: Range<usize>) {
        self.extents.remove(range.clone());
        self.extents
            .extend(source.iter_extents(range).map(|(range, extent)| (range, extent.clone())));
    }

    /// Returns the extents in `bounds`, each with its visible range there.
    fn iter_extents(&self, bounds: Range<usize>) -> impl Iterator<Item = (Range<usize>, &Extent)> {
        self.extents.overlapping(bounds.clone()).map(move |(range, extent)| {
            (range.start.max(bounds.start)..range.end.min(bounds.end), extent)
        })
    }
}

/// The chunks that a thread has written, by checksum.
#[derive(Default)]
struct ChunkTable {
    chunks: HashMap<u32, Weak<Vec<u8>>>,
    /// The number of entries at which the unused ones are removed.
    purge_count: usize,
}

fn intern_chunk(bytes: &[u8]) -> Arc<Vec<u8>> {
    thread_local!(static TABLE: RefCell<ChunkTable> = RefCell::default());
    if bytes.len() < CHUNK_BYTES {
        return Arc::new(bytes.to_vec());
    }
    TABLE.with_borrow_mut(|table| {
        if table.chunks.len() >= table.purge_count {
            table.chunks.retain(|_, chunk| chunk.strong_count() > 0);
            table.purge_count = MIN_PURGE_COUNT.max(2 * table.chunks.len());
        }
        let entry = table.chunks.entry(crc32fast::hash(bytes)).or_default();
        let chunk = entry.upgrade().filter(|chunk| **chunk == bytes);
        let chunk = chunk.unwrap_or_else(|| Arc::new(bytes.to_vec()));
        *entry = Arc::downgrade(&chunk);
        chunk
    })
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn equals_a_vector_after_random_writes_and_truncations() {
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        let (mut sparse, mut expected) = (SparseBytes::default(), Vec::new());
        for _ in 0..500 {
            let [offset, length] = [(); 2].map(|()| rng.random_range(1..3 * CHUNK_BYTES));
            if rng.random_bool(0.2) {
                sparse.set_size(offset);
                expected.resize(offset, 0);
            } else {
                let step = rng.random_range(1..4);
                let bytes = Vec::from_iter((0..length).map(|index| (index * step % 251) as u8));
                sparse.write_at(offset, &bytes);
                expected.resize(expected.len().max(offset + length), 0);
                expected[offset..][..length].copy_from_slice(&bytes);
            }
            let mut actual = vec![1; sparse.get_size_bytes()];
            sparse.read_at(0, &mut actual);
            assert!(actual == expected);
        }
    }

    #[test]
    fn equal_chunks_share_one_allocation() {
        let [first, second] = [(); 2].map(|()| intern_chunk(&[7; CHUNK_BYTES]));
        assert!(Arc::ptr_eq(&first, &second));
    }
}
