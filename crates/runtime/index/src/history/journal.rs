//! Removes the damaged part of fjall's journals before fjall replays them.
//!
//! fjall 3 refuses the whole store at one wrong checksum, allocates any length that it reads, and
//! aborts at some sequence numbers, which no checksum covers. The tables lack only the newest blocks
//! of a journal, and the follower executes those again.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use tracing::warn;
use xxhash_rust::xxh3::xxh3_64;

use super::error::HistoryResult;
use super::keyspace_files::read_flushed_sequence_number;

/// The content of the file `version`, and the end of each batch.
pub(super) const MAGIC_BYTES: &[u8; 4] = b"FJL\x03";
const START_TAG: u8 = 1;
const ITEM_TAG: u8 = 2;
const END_TAG: u8 = 3;
const CLEAR_TAG: u8 = 4;
/// Far above the number of batches that a store ever commits, and far below fjall's limit.
const MAX_SEQUENCE_NUMBER: u64 = 1 << 48;

/// Truncates the journals at `paths`, which are in the order of their creation, to valid batches.
pub(super) fn repair_journals(paths: &[PathBuf], keyspaces_directory: &Path) -> HistoryResult<()> {
    let mut scanner = Scanner::default();
    for (index, path) in paths.iter().enumerate() {
        let bytes = fs::read(path)?;
        let valid_length = scanner.scan_journal(&bytes);
        let remainder = &bytes[valid_length..];
        // fjall preallocates a journal with zeros.
        if remainder.iter().fold(0, |bits, byte| bits | byte) == 0 {
            continue;
        }
        let is_torn_tail = index + 1 == paths.len()
            && !remainder.windows(MAGIC_BYTES.len()).any(|window| window == MAGIC_BYTES);
        if !is_torn_tail {
            warn!(?path, valid_length, "truncating a damaged journal of the history");
        }
        if !scanner.cleared_keyspace_ids.is_empty() && !is_torn_tail {
            // A replayed clear deletes the keyspace's tables, which only an intact journal restores.
            paths[..=index].iter().try_for_each(|path| truncate_file(path, 0))?;
            scanner = Scanner::default();
        } else {
            truncate_file(path, valid_length)?;
        }
    }
    // A journal that lost its end looks like a torn one, but a keyspace's tables are ahead of it.
    for id in &scanner.cleared_keyspace_ids {
        let directory = keyspaces_directory.join(id.to_string());
        if directory.join("current").try_exists()?
            && read_flushed_sequence_number(&directory)? > scanner.sequence_numbers.get(id).copied()
        {
            warn!(?paths, "emptying the history's journals, which end before its tables");
            return Ok(paths.iter().try_for_each(|path| truncate_file(path, 0))?);
        }
    }
    Ok(())
}

fn truncate_file(path: &Path, length: usize) -> io::Result<()> {
    let file = File::options().write(true).open(path)?;
    file.set_len(length as u64)?;
    file.sync_all()
}

#[derive(Default)]
struct Scanner {
    /// The sequence number of each keyspace's last batch.
    sequence_numbers: BTreeMap<u64, u64>,
    cleared_keyspace_ids: BTreeSet<u64>,
}

impl Scanner {
    /// Returns the length of the prefix of valid batches.
    fn scan_journal(&mut self, bytes: &[u8]) -> usize {
        let (mut remainder, mut previous_offset, mut offset) = (bytes, 0, 0);
        while let Some(batch) = take_batch(&mut remainder) {
            let previous_number =
                self.sequence_numbers.insert(batch.keyspace_id, batch.sequence_number);
            if previous_number >= Some(batch.sequence_number) {
                // Either of the two numbers can be the damaged one.
                self.sequence_numbers.clear();
                return previous_offset;
            }
            self.cleared_keyspace_ids.extend(batch.has_clear.then_some(batch.keyspace_id));
            (previous_offset, offset) = (offset, bytes.len() - remainder.len());
        }
        offset
    }
}

/// Each batch of the history concerns one keyspace.
struct Batch {
    keyspace_id: u64,
    sequence_number: u64,
    has_clear: bool,
}

fn take_batch(bytes: &mut &[u8]) -> Option<Batch> {
    let [START_TAG] = take_array(bytes)? else { return None };
    let item_count = u32::from_le_bytes(take_array(bytes)?);
    let sequence_number = u64::from_le_bytes(take_array(bytes)?);
    let (items, mut keyspace_id, mut has_clear) = (*bytes, None, false);
    for _ in 0..item_count {
        match take_array(bytes)? {
            [CLEAR_TAG] => (keyspace_id, has_clear) = (Some(take_array(bytes)?), true),
            [ITEM_TAG] => {
                let [_value_type, _compression] = take_array(bytes)?;
                keyspace_id = Some(take_array(bytes)?);
                let key_length = u16::from_le_bytes(take_array(bytes)?);
                let _uncompressed_length: [u8; 4] = take_array(bytes)?;
                let value_length = u32::from_le_bytes(take_array(bytes)?);
                bytes.split_off(..usize::from(key_length) + value_length as usize)?;
            }
            _ => return None,
        }
    }
    let checksum = xxh3_64(&items[..items.len() - bytes.len()]);
    let is_valid = take_array(bytes)? == [END_TAG]
        && take_array(bytes)? == checksum.to_le_bytes()
        && take_array(bytes)? == *MAGIC_BYTES
        && sequence_number < MAX_SEQUENCE_NUMBER;
    let keyspace_id = u64::from_le_bytes(keyspace_id?);
    is_valid.then_some(Batch { keyspace_id, sequence_number, has_clear })
}

fn take_array<const LENGTH: usize>(bytes: &mut &[u8]) -> Option<[u8; LENGTH]> {
    bytes.split_off(..LENGTH)?.try_into().ok()
}
