//! The file that keeps the node's time across a restart of the process.
//!
//! It holds the offset from the monotonic clock, so it is valid only within one boot.

use std::fs;
use std::path::{Path, PathBuf};

use dervanta_crypto::{Hash, hash_parts};
use dervanta_storage::write_file_atomically;
use dervanta_types::clock::CLOCK_OFFSET_FILE_NAME;

/// A smaller change of the offset is not written.
const MIN_CHANGE_NS: u128 = 250_000_000;

/// The content is a checksum that covers `boot_id`, and the little-endian offset in 16 bytes.
pub(super) struct OffsetFile {
    path: PathBuf,
    boot_id: Vec<u8>,
    offset_ns: Option<i128>,
}

impl OffsetFile {
    /// Reads the file in `directory`. One that is damaged or has another `boot_id` counts as empty.
    pub fn open(directory: &Path, boot_id: Vec<u8>) -> Self {
        let path = directory.join(CLOCK_OFFSET_FILE_NAME);
        let offset_ns = fs::read(&path).ok().and_then(|bytes| {
            let (checksum, record) = bytes.split_first_chunk()?;
            let offset_ns = i128::from_le_bytes(record.try_into().ok()?);
            (compute_checksum(&boot_id, record).0 == *checksum).then_some(offset_ns)
        });
        Self { path, boot_id, offset_ns }
    }

    pub fn get_offset_ns(&self) -> Option<i128> {
        self.offset_ns
    }

    /// A failed write does not stop the node, which needs the file only at its next start.
    pub fn store_offset(&mut self, offset_ns: i128) {
        if self.offset_ns.is_some_and(|stored_ns| stored_ns.abs_diff(offset_ns) < MIN_CHANGE_NS) {
            return;
        }
        let record = offset_ns.to_le_bytes();
        let bytes = [&compute_checksum(&self.boot_id, &record).0[..], &record].concat();
        match write_file_atomically(&self.path, &bytes, 0o644) {
            Ok(_) => self.offset_ns = Some(offset_ns),
            Err(error) => tracing::warn!(%error, "cannot write {CLOCK_OFFSET_FILE_NAME}"),
        }
    }
}

fn compute_checksum(boot_id: &[u8], record: &[u8]) -> Hash {
    hash_parts("dervanta/clock-offset", &[boot_id, record])
}
