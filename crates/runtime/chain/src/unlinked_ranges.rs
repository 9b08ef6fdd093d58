//! The file that lists the stored heights below a snapshot that no checkpoint has verified.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::{fs, io};

use dervanta_crypto::hash_bytes;
use dervanta_storage::{HeightSet, write_file_atomically};
use dervanta_types::encoding::{decode_with_version, encode_with_version};
use dervanta_types::{BlockId, Height};
use parking_lot::{RwLock, RwLockUpgradableReadGuard};
use serde::{Deserialize, Serialize};

use super::ChainError;

/// Holds a checksum, and then [`FORMAT_VERSION`] and the ranges.
const FILE_NAME: &str = "unlinked-ranges";
const FORMAT_VERSION: u8 = 1;

/// Consecutive executed blocks, which are all true if the last one is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct UnlinkedRange {
    pub first_height: Height,
    pub last_height: Height,
    pub last_block_id: BlockId,
}

impl UnlinkedRange {
    pub fn get_heights(&self) -> RangeInclusive<u64> {
        self.first_height.0..=self.last_height.0
    }
}

pub(super) struct UnlinkedRanges {
    path: PathBuf,
    ranges: RwLock<Vec<UnlinkedRange>>,
    /// The height of the snapshot from which the tip was executed.
    base_height: AtomicU64,
}

impl UnlinkedRanges {
    /// Reads the file in `directory`. Damage is an error, since any stored block could then be forged.
    pub fn open(directory: &Path) -> Result<Self, ChainError> {
        let path = directory.join(FILE_NAME);
        let ranges = match fs::read(&path).and_then(|bytes| decode_ranges(&bytes)) {
            Ok(ranges) => ranges,
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            Err(cause) => return Err(ChainError::UnlinkedRanges { path, cause }),
        };
        Ok(Self { path, ranges: RwLock::new(ranges), base_height: AtomicU64::new(0) })
    }

    /// Withholds the ranges below the snapshot of `height`. Any other one is a part of the tip's own
    /// chain, because its snapshot was never published or has been lost.
    pub fn set_base_height(&self, height: Height) {
        self.base_height.store(height.0, Ordering::SeqCst);
    }

    pub fn is_withheld(&self, range: &UnlinkedRange) -> bool {
        range.last_height.0 < self.base_height.load(Ordering::SeqCst)
    }

    pub fn list_ranges(&self) -> Vec<UnlinkedRange> {
        self.ranges.read().clone()
    }

    pub fn get_withheld_heights(&self) -> HeightSet {
        let ranges = self.ranges.read();
        ranges
            .iter()
            .filter(|range| self.is_withheld(range))
            .map(UnlinkedRange::get_heights)
            .collect()
    }

    /// Returns `height` unless it is withheld.
    pub fn filter_height(&self, height: Height) -> Option<Height> {
        (!self.get_withheld_heights().contains(&height.0)).then_some(height)
    }

    /// Applies `edit` durably. No reader waits for the write.
    pub fn edit_ranges(
        &self,
        edit: impl FnOnce(&mut Vec<UnlinkedRange>),
    ) -> Result<(), ChainError> {
        let guard = self.ranges.upgradable_read();
        let mut ranges = guard.clone();
        edit(&mut ranges);
        let record = encode_with_version(FORMAT_VERSION, &ranges);
        let bytes = [&hash_bytes(&[&record]).0[..], &record].concat();
        write_file_atomically(&self.path, &bytes, 0o644)?;
        *RwLockUpgradableReadGuard::upgrade(guard) = ranges;
        Ok(())
    }
}

fn decode_ranges(bytes: &[u8]) -> io::Result<Vec<UnlinkedRange>> {
    let (_, record) = (bytes.split_first_chunk())
        .filter(|(checksum, record)| hash_bytes(&[record]).0 == **checksum)
        .ok_or_else(|| io::Error::other("checksum mismatch"))?;
    decode_with_version(FORMAT_VERSION, record).map_err(io::Error::other)
}
