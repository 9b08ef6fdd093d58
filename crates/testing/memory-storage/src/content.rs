//! The bytes of one file, in the page cache and on the disk.

use std::collections::BTreeMap;
use std::ops::Range;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;

/// The unit that a disk writes atomically.
const SECTOR_BYTES: usize = 512;

#[derive(Debug, Clone, Default)]
pub(crate) struct Content {
    /// What a read returns.
    pub bytes: Vec<u8>,
    /// The disk's content of each sector that has changed since the last sync, by sector index.
    /// Omitted trailing bytes are zeros.
    dirty_sectors: BTreeMap<usize, Vec<u8>>,
    /// The same for the sectors of a failed sync. As on Linux, no later sync writes them.
    failed_sectors: BTreeMap<usize, Vec<u8>>,
    synced_size_bytes: usize,
}

impl Content {
    pub fn write_at(&mut self, offset: usize, bytes: &[u8]) {
        let range = offset..offset + bytes.len();
        self.mark_dirty(range.clone());
        self.bytes.resize(self.bytes.len().max(range.end), 0);
        self.bytes[range].copy_from_slice(bytes);
    }

    pub fn set_size(&mut self, size_bytes: usize) {
        self.mark_dirty(size_bytes..self.bytes.len());
        self.bytes.resize(size_bytes, 0);
    }

    pub fn complete_sync(&mut self) {
        self.dirty_sectors.clear();
        self.synced_size_bytes = self.bytes.len();
    }

    pub fn fail_sync(&mut self) {
        self.failed_sectors.append(&mut self.dirty_sectors);
    }

    /// Keeps each unsynced sector, and an unsynced size, with `survival_probability`.
    pub fn lose_power(&mut self, survival_probability: f64, rng: &mut ChaCha8Rng) {
        let (synced_bytes, cached_bytes) = (self.synced_size_bytes, self.bytes.len());
        let size_bytes = if rng.random_bool(survival_probability) {
            cached_bytes
        } else if synced_bytes < cached_bytes && rng.random_bool(survival_probability) {
            rng.random_range(synced_bytes..cached_bytes)
        } else {
            synced_bytes
        };
        self.bytes.resize(size_bytes, 0);
        self.fail_sync();
        for (index, mut old_bytes) in std::mem::take(&mut self.failed_sectors) {
            let range = self.get_sector_range(index);
            if range.end > cached_bytes || !rng.random_bool(survival_probability) {
                old_bytes.resize(range.len(), 0);
                self.bytes[range].copy_from_slice(&old_bytes);
            }
        }
        self.complete_sync();
    }

    /// Flips one bit, or overwrites one sector with zeros or random bytes.
    pub fn corrupt_sector(&mut self, rng: &mut ChaCha8Rng) {
        if self.bytes.is_empty() {
            return;
        }
        let offset = rng.random_range(0..self.bytes.len());
        let range = self.get_sector_range(offset / SECTOR_BYTES);
        match rng.random_range(0..3) {
            0 => self.bytes[offset] ^= 1 << rng.random_range(0..8),
            1 => self.bytes[range].fill(0),
            _ => rng.fill(&mut self.bytes[range]),
        }
    }

    fn mark_dirty(&mut self, range: Range<usize>) {
        for index in range.start / SECTOR_BYTES..range.end.div_ceil(SECTOR_BYTES) {
            let cached_bytes = &self.bytes[self.get_sector_range(index)];
            self.dirty_sectors.entry(index).or_insert_with(|| {
                self.failed_sectors.remove(&index).unwrap_or_else(|| cached_bytes.to_vec())
            });
        }
    }

    /// Returns the offsets of the sector `index` that are within the file.
    fn get_sector_range(&self, index: usize) -> Range<usize> {
        let [start, end] =
            [index, index + 1].map(|index| self.bytes.len().min(index * SECTOR_BYTES));
        start..end
    }
}
