//! What a node's data disk must still hold, found by reading the disk itself.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use dervanta_memory_storage::MemoryFileSystem;
use dervanta_storage::{HeightLog, SnapshotStore};
use dervanta_types::encoding::decode_versioned;
use dervanta_types::{BlockResults, FinalBlock, Height, HistoryRecord, ValidatorId, VoteKind};

use crate::Violation;
use crate::reference_chain::{FinalRecords, ReferenceChain};

pub(crate) const DATA_DIRECTORY: &str = "/data";
pub(crate) const LOG_NAMES: [&str; 3] = ["blocks", "results", "history"];
/// Number of history records that a snapshot holds.
const HISTORY_WINDOW_LENGTH: u64 = 32;

/// The name of a log, and a height in it.
pub(crate) type RecordKey = (&'static str, Height);

/// What a process had shown to clients when it ended.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct ServedHeights {
    pub executed: Height,
    pub certified: Height,
    pub beacon: Height,
}

#[derive(Default)]
pub(crate) struct Inventory {
    /// The records that were intact at the last check, and that no fault has destroyed since.
    pub records: BTreeSet<RecordKey>,
    /// Pruning may have removed the records below this height.
    pub min_retained_height: Height,
    pub served_heights: ServedHeights,
    /// Whether a fault has ever damaged synced data on this disk, which may set the node back.
    pub is_damaged: bool,
    /// Those of `records` that no log located at the last check, although a file has their bytes.
    hidden_records: BTreeSet<RecordKey>,
    /// The frames in which the records have been stored, by which a hidden one is found.
    frames: BTreeMap<RecordKey, BTreeSet<Vec<u8>>>,
    /// The files whose reads fail, with the records that return when they succeed again.
    unreadable_files: BTreeMap<PathBuf, BTreeSet<RecordKey>>,
}

impl Inventory {
    /// Fails if `disk` holds a record that is not in `chain`, or has lost one that it must retain.
    /// Records above `tip_height` may be unsynced, so only those that were due before are required.
    ///
    /// If the power has failed in the sync of a rename, the new records are read without that rename.
    pub fn check_disk(
        &mut self,
        validator: ValidatorId,
        disk: &MemoryFileSystem,
        chain: &ReferenceChain,
        tip_height: Height,
    ) -> Result<(), Violation> {
        let Some(view) = disk.view_without_interrupted_change() else {
            return self.check_records(validator, disk, chain, tip_height);
        };
        self.check_records(validator, &view, chain, tip_height)?;
        self.check_records(validator, disk, chain, Height(0))
    }

    /// Performs [`Self::check_disk`] on the visible files of `disk`.
    fn check_records(
        &mut self,
        validator: ValidatorId,
        disk: &MemoryFileSystem,
        chain: &ReferenceChain,
        tip_height: Height,
    ) -> Result<(), Violation> {
        let records = read_records(disk);
        for (&(log, height), bytes) in &records {
            if !chain.get_records(height).is_some_and(|expected| is_final(log, bytes, expected)) {
                return Err(Violation::ForgedRecordStored { validator, log, height });
            }
        }
        self.records.retain(|key| key.1 >= self.min_retained_height || records.contains_key(key));
        if let Some(&(log, height)) = self.find_lost_records(disk, &records).first() {
            return Err(Violation::IntactRecordLost { validator, log, height });
        }
        for (key, bytes) in records.into_iter().filter(|(key, _)| key.1 <= tip_height) {
            self.records.insert(key);
            self.frames.entry(key).or_default().insert(encode_frame(key.1, &bytes));
        }
        Ok(())
    }

    /// Returns the due records that are neither among `records` nor anywhere in a readable file of
    /// their log, and updates `hidden_records`.
    fn find_lost_records(
        &mut self,
        disk: &MemoryFileSystem,
        records: &BTreeMap<RecordKey, Vec<u8>>,
    ) -> BTreeSet<RecordKey> {
        let mut contents = BTreeMap::new();
        let keys = self.records.iter().filter(|key| !records.contains_key(key));
        let (hidden_records, lost_records) = keys.partition(|key| {
            let files = contents.entry(key.0).or_insert_with(|| read_log_files(disk, key.0));
            (self.frames.get(key).into_iter().flatten())
                .any(|frame| files.iter().any(|file| memchr::memmem::find(file, frame).is_some()))
        });
        self.hidden_records = hidden_records;
        lost_records
    }

    /// Returns whether a read of the log yielded the record of `key` at the last check.
    pub fn is_readable(&self, key: &RecordKey) -> bool {
        self.records.contains(key) && !self.hidden_records.contains(key)
    }

    /// Stops requiring what a fault has just destroyed on `disk`, and returns that.
    pub fn excuse_damage(&mut self, disk: &MemoryFileSystem) -> BTreeSet<RecordKey> {
        self.is_damaged = true;
        let keys = self.find_lost_records(disk, &read_records(disk));
        self.records.retain(|key| !keys.contains(key));
        keys
    }

    /// A power loss may take the results and history records that the newest snapshot yields.
    pub fn excuse_power_loss(&mut self, disk: &MemoryFileSystem) {
        let snapshot_height = find_newest_snapshot(disk);
        for records in self.unreadable_files.values_mut().chain([&mut self.records]) {
            records.retain(|&(log, height)| {
                let window_length = if log == "history" { HISTORY_WINDOW_LENGTH } else { 0 };
                log == "blocks" || height.0 + window_length <= snapshot_height.0
            });
        }
    }

    /// Returns whether a file without a substitute is unreadable, which is one outside the subdirectories.
    pub fn lacks_essential_file(&self) -> bool {
        self.unreadable_files.keys().any(|path| path.parent() == Some(Path::new(DATA_DIRECTORY)))
    }

    pub fn fail_reads(&mut self, disk: &MemoryFileSystem, path: &Path) {
        if disk.set_unreadable(path, true).is_ok() {
            let hidden_records = self.excuse_damage(disk);
            self.unreadable_files.entry(path.into()).or_default().extend(hidden_records);
        }
    }

    /// Makes every file readable. Its records are due again, even if the node has replaced it.
    pub fn restore_reads(&mut self, disk: &MemoryFileSystem) {
        let paths = disk.list_files(DATA_DIRECTORY);
        paths.iter().for_each(|path| _ = disk.set_unreadable(path, false));
        self.records.extend(std::mem::take(&mut self.unreadable_files).into_values().flatten());
    }
}

/// Returns the height of the newest snapshot file on `disk`, or 0.
pub(crate) fn find_newest_snapshot(disk: &MemoryFileSystem) -> Height {
    let store = SnapshotStore::open_read_only(disk.get_path(DATA_DIRECTORY).join("snapshots"));
    Height(store.expect("a listing succeeds").list_heights().pop().unwrap_or(0))
}

/// Reads every intact record, and changes no file.
fn read_records(disk: &MemoryFileSystem) -> BTreeMap<RecordKey, Vec<u8>> {
    let mut records = BTreeMap::new();
    for name in LOG_NAMES {
        let Ok(log) = HeightLog::open_read_only(disk.get_path(DATA_DIRECTORY).join(name)) else {
            continue;
        };
        let heights = log.get_range().into_iter().flatten();
        records.extend(
            heights.filter_map(|height| Some(((name, Height(height)), log.read(height).ok()??))),
        );
    }
    records
}

fn read_log_files(disk: &MemoryFileSystem, log_name: &str) -> Vec<Vec<u8>> {
    let paths = disk.list_files(Path::new(DATA_DIRECTORY).join(log_name)).into_iter();
    // A start removes the temporary files.
    let paths = paths.filter(|path| path.extension() != Some("tmp".as_ref()));
    paths.filter_map(|path| disk.get_path(path).read_file().ok()?).collect()
}

/// Returns the bytes with which a segment stores `payload`.
fn encode_frame(height: Height, payload: &[u8]) -> Vec<u8> {
    let fields = [&height.0.to_le_bytes()[..], &(payload.len() as u32).to_le_bytes()].concat();
    let checksum = crc32fast::hash(&[&fields, payload].concat());
    [&fields, &checksum.to_le_bytes()[..], payload].concat()
}

/// Returns whether `bytes` are the record of `expected` in the log `log_name`.
pub(crate) fn is_final(log_name: &str, bytes: &[u8], expected: &FinalRecords) -> bool {
    match log_name {
        // The signers of certificates and the signatures of lane batches differ between nodes.
        "blocks" => decode_versioned(bytes).is_ok_and(|FinalBlock { block, certificate }| {
            block.header == expected.block.block.header
                && block.is_body_consistent()
                && certificate.vote.kind == VoteKind::Commit(block.header.compute_id())
        }),
        "results" => decode_versioned::<BlockResults>(bytes).as_ref() == Ok(&expected.results),
        _ => decode_versioned::<HistoryRecord>(bytes).as_ref() == Ok(&expected.history_record),
    }
}
