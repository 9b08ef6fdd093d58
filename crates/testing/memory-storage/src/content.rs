//! The bytes of one file, in the page cache and on the disk.

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use rangemap::RangeSet;

use crate::extents::SparseBytes;

/// The unit that a disk writes atomically.
const SECTOR_BYTES: usize = 512;

#[derive(Debug, Clone, Default)]
pub(crate) struct Content {
    /// What a read returns.
    pub cached: SparseBytes,
    durable: SparseBytes,
    /// Indices of the sectors that have changed since the last sync.
    dirty_sectors: RangeSet<usize>,
    /// Those of a failed sync. As on Linux, no later sync writes them.
    failed_sectors: RangeSet<usize>,
}

impl Content {
    pub fn write_at(&mut self, offset: usize, bytes: &[u8]) {
        self.mark_dirty(offset, offset + bytes.len());
        self.cached.write_at(offset, bytes);
    }

    pub fn set_size(&mut self, size_bytes: usize) {
        self.mark_dirty(size_bytes, self.cached.get_size_bytes());
        self.cached.set_size(size_bytes);
    }

    pub fn complete_sync(&mut self) {
        for sectors in std::mem::take(&mut self.dirty_sectors) {
            let range = sectors.start * SECTOR_BYTES..sectors.end * SECTOR_BYTES;
            self.durable.copy_range(&self.cached, range);
        }
        self.durable.set_size(self.cached.get_size_bytes());
    }

    pub fn fail_sync(&mut self) {
        self.failed_sectors.extend(std::mem::take(&mut self.dirty_sectors));
    }

    /// Keeps each unsynced sector, and an unsynced size, with `survival_probability`.
    pub fn lose_power(&mut self, survival_probability: f64, rng: &mut ChaCha8Rng) {
        let [synced_bytes, cached_bytes] =
            [&self.durable, &self.cached].map(SparseBytes::get_size_bytes);
        let size_bytes = if rng.random_bool(survival_probability) {
            cached_bytes
        } else if synced_bytes < cached_bytes && rng.random_bool(survival_probability) {
            rng.random_range(synced_bytes..cached_bytes)
        } else {
            synced_bytes
        };
        self.fail_sync();
        for index in std::mem::take(&mut self.failed_sectors).into_iter().flatten() {
            let range = index * SECTOR_BYTES..cached_bytes.min((index + 1) * SECTOR_BYTES);
            if !range.is_empty() && rng.random_bool(survival_probability) {
                self.durable.copy_range(&self.cached, range);
            }
        }
        self.durable.set_size(size_bytes);
        self.cached = self.durable.clone();
    }

    /// Flips one bit, or overwrites one sector with zeros or random bytes.
    pub fn corrupt_sector(&mut self, rng: &mut ChaCha8Rng) {
        let size_bytes = self.cached.get_size_bytes();
        if size_bytes == 0 {
            return;
        }
        let offset = rng.random_range(0..size_bytes);
        let start = offset - offset % SECTOR_BYTES;
        let mut sector = vec![0; SECTOR_BYTES.min(size_bytes - start)];
        self.cached.read_at(start, &mut sector);
        match rng.random_range(0..3) {
            0 => sector[offset - start] ^= 1 << rng.random_range(0..8),
            1 => sector.fill(0),
            _ => rng.fill(&mut sector[..]),
        }
        self.cached.write_at(start, &sector);
        self.durable.copy_range(&self.cached, start..start + sector.len());
        self.durable.set_size(self.durable.get_size_bytes());
    }

    fn mark_dirty(&mut self, start_offset: usize, end_offset: usize) {
        if start_offset < end_offset {
            self.dirty_sectors
                .insert(start_offset / SECTOR_BYTES..end_offset.div_ceil(SECTOR_BYTES));
        }
    }
}
