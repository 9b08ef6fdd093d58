//! The data directory.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::{fs, io};

use dervanta_crypto::hash_bytes;
use dervanta_ledger::compute_max_results_bytes;
use dervanta_membership::MAX_BLOCK_BYTES;
use dervanta_state::migration::decode_results;
use dervanta_storage::{
    DirectoryLock, HeightLog, MAX_HEIGHT_RECORD_BYTES, SnapshotStore, write_file_atomically,
};
use dervanta_sync::ResultsDigest;
use dervanta_types::encoding::{
    decode_versioned, decode_with_version, encode_versioned, encode_with_version,
};
use dervanta_types::{BlockResults, ChainId, FinalBlock, Height};
use parking_lot::Mutex;

use super::history_store::HistoryStore;
use super::recent::IndexedResults;
use super::results_digests::DigestFile;
use super::stored_ids::decode_without_ids;
use super::{AppliedBlock, ChainError, MAX_DAMAGED_HEIGHT_COUNT};

/// Version of the data directory. It rises with each new format of a record, so that an older
/// release refuses the directory: that of version 1 deletes the blocks that it cannot decode.
const DIRECTORY_VERSION: u8 = 2;
/// Holds [`DIRECTORY_VERSION`] and the chain ID, followed by their SHA-256.
const MARKER_FILE_NAME: &str = "chain-id";
/// Size of a results record above which a client's request does not load the retired IDs.
const MAX_FULL_DECODE_BYTES: usize = 32 << 20;

// Every node would stop at results that it cannot write, and again after a restart.
const _: () = assert!(compute_max_results_bytes(MAX_BLOCK_BYTES) <= MAX_HEIGHT_RECORD_BYTES as u64);

pub(super) struct Store {
    /// One [`FinalBlock`] for each height, fsynced before it is executed.
    pub blocks: HeightLog,
    /// One [`BlockResults`] for each height. It is durable up to the newest snapshot, and recovery
    /// recomputes the rest.
    pub results: HeightLog,
    /// Only an archive has them, and so repairs its results.
    pub results_digests: Option<DigestFile>,
    pub damaged_results: Mutex<BTreeMap<Height, ResultsDigest>>,
    pub history: HistoryStore,
    pub snapshots: SnapshotStore,
    /// The lowest height that a peer has fetched since the last pruning.
    pub lowest_requested_height: AtomicU64,
    damaged_heights: Mutex<BTreeSet<Height>>,
    /// Held while pruning, and by a repair between its range check and its write.
    pub pruning_lock: Mutex<()>,
    marker_path: PathBuf,
    _lock: DirectoryLock,
}

impl Store {
    pub fn open(
        directory: &Path,
        chain_id: &ChainId,
        is_archive: bool,
    ) -> Result<Self, ChainError> {
        let lock = DirectoryLock::acquire(directory)?;
        check_marker(directory, chain_id)?;
        let results_digests = is_archive.then(|| DigestFile::open(directory)).transpose();
        Ok(Self {
            blocks: HeightLog::open(directory.join("blocks"))?,
            results: HeightLog::open(directory.join("results"))?,
            results_digests: results_digests.map_err(ChainError::ResultsDigests)?,
            damaged_results: Mutex::default(),
            history: HistoryStore::open(directory, is_archive)?,
            snapshots: SnapshotStore::open(directory.join("snapshots"))?,
            lowest_requested_height: AtomicU64::new(u64::MAX),
            damaged_heights: Mutex::default(),
            pruning_lock: Mutex::default(),
            marker_path: directory.join(MARKER_FILE_NAME),
            _lock: lock,
        })
    }

    /// Returns the checksummed record of a block, and remembers `height` if it is damaged.
    pub fn read_block_bytes(&self, height: Height) -> Option<Vec<u8>> {
        self.blocks.read(height.0).unwrap_or_else(|error| {
            if !error.is_corruption() || self.mark_damaged(height) {
                tracing::warn!(height = height.0, %error, "cannot read a block");
            }
            None
        })
    }

    pub fn read_block(&self, height: Height) -> Option<FinalBlock> {
        let block = decode_block(&self.read_block_bytes(height)?, height);
        if block.is_none() {
            self.mark_damaged(height);
        }
        block
    }

    pub fn read_results(&self, height: Height) -> Option<BlockResults> {
        let results = decode_results(&self.read_results_bytes(height)?).ok()?;
        (results.height == height).then_some(results)
    }

    /// Reads the results of `height` for a client. The retired IDs of a large record stay on the disk.
    pub fn read_indexed_results(&self, height: Height) -> Option<IndexedResults> {
        if let Ok(Some(reader)) = self.results.open_record(height.0)
            && reader.get_payload_bytes() > MAX_FULL_DECODE_BYTES
            && let Some((results, ids)) = decode_without_ids(reader)
        {
            return (results.height == height)
                .then(|| IndexedResults::with_stored_ids(results, ids));
        }
        // This also reports a damaged record and queues its repair.
        self.read_results(height).map(IndexedResults::from)
    }

    /// Returns the results record of `height` as it is stored, unless it is absent or damaged.
    pub fn read_results_bytes(&self, height: Height) -> Option<Vec<u8>> {
        let record = self.results.read(height.0).inspect_err(|error| {
            if !error.is_corruption() || self.mark_results_damaged(height) {
                tracing::warn!(height = height.0, %error, "cannot read block results");
            }
        });
        record.ok()?
    }

    /// Queues the repair of the results of `height` if it can, and returns `false` if it already was.
    fn mark_results_damaged(&self, height: Height) -> bool {
        let digest = self.results_digests.as_ref().and_then(|file| file.read_digest(height));
        let mut damaged_results = self.damaged_results.lock();
        let digest = digest.filter(|_| damaged_results.len() < MAX_DAMAGED_HEIGHT_COUNT);
        digest.is_none_or(|digest| damaged_results.insert(height, digest).is_none())
    }

    /// Appends the results and the history records of `block`.
    pub fn append_results(&self, block: &AppliedBlock) -> Result<(), ChainError> {
        let results = &*block.results;
        block.history_records.iter().try_for_each(|record| self.history.append_record(record))?;
        self.index_finished_draws(results)?;
        let record = encode_versioned(results);
        if let Some(file) = &self.results_digests {
            let digest = ResultsDigest::from_record(results.height, &record);
            file.write_digest(&digest).map_err(ChainError::ResultsDigests)?;
            // Recovery recomputes the damaged results above its snapshot.
            self.damaged_results.lock().remove(&results.height);
        }
        Ok(self.results.append(results.height.0, &record)?)
    }

    pub fn index_finished_draws(&self, results: &BlockResults) -> Result<(), ChainError> {
        (results.finished_draws.iter())
            .try_for_each(|record| self.history.write_draw_height(record.draw_id, results.height))
    }

    /// Returns whether the logs hold the results and the history record of `block`.
    pub fn has_results(
        &self,
        AppliedBlock { results, history_records, .. }: &AppliedBlock,
    ) -> bool {
        self.read_results(results.height).as_ref() == Some(results)
            && self.history.read_record(results.height).as_ref()
                == history_records.last().map(AsRef::as_ref)
    }

    /// Marks the directory as that of `chain_id`, which recovery has shown it to be.
    pub fn claim_directory(&self, chain_id: &ChainId) -> Result<(), ChainError> {
        let mut marker = encode_with_version(DIRECTORY_VERSION, chain_id);
        marker.extend(hash_bytes(&[&marker]).0);
        if !fs::read(&self.marker_path).is_ok_and(|stored| stored == marker) {
            write_file_atomically(&self.marker_path, &marker, 0o644)?;
        }
        Ok(())
    }

    /// Removes the segments of the logs that lie below `height`.
    pub fn prune_before(&self, height: Height) -> Result<(), ChainError> {
        let _guard = self.pruning_lock.lock();
        self.blocks.prune_before(height.0)?;
        self.results.prune_before(height.0)?;
        self.history.log.prune_before(height.0.saturating_sub(1))?;
        if let Some(range) = self.blocks.get_range() {
            self.damaged_heights.lock().retain(|height| height.0 >= *range.start());
        }
        Ok(())
    }

    /// Removes every block, result and history record.
    pub fn clear_logs(&self) -> Result<(), ChainError> {
        self.blocks.clear()?;
        self.results.clear()?;
        self.history.log.clear()?;
        self.damaged_heights.lock().clear();
        Ok(())
    }

    /// Returns whether `height` was added.
    pub fn mark_damaged(&self, height: Height) -> bool {
        let mut heights = self.damaged_heights.lock();
        heights.len() < MAX_DAMAGED_HEIGHT_COUNT && heights.insert(height)
    }

    pub fn mark_repaired(&self, height: Height) {
        self.damaged_heights.lock().remove(&height);
    }

    pub fn get_damaged_heights(&self) -> Vec<Height> {
        self.damaged_heights.lock().iter().copied().collect()
    }
}

/// Decodes `record` if it is the block of `height`.
pub(super) fn decode_block(record: &[u8], height: Height) -> Option<FinalBlock> {
    decode_versioned(record).ok().filter(|block: &FinalBlock| block.get_height() == height)
}

/// Refuses the directory of another chain or format version.
///
/// A missing or damaged marker passes. That is safe, because recovery accepts only snapshots and
/// blocks that descend from this chain's genesis.
fn check_marker(directory: &Path, chain_id: &ChainId) -> Result<(), ChainError> {
    let path = directory.join(MARKER_FILE_NAME);
    let bytes = match fs::read(&path) {
        Ok(bytes) => bytes,
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        Err(cause) => return Err(ChainError::UnreadableMarker { path, cause }),
    };
    if let Some((payload, checksum)) = bytes.split_last_chunk()
        && hash_bytes(&[payload]).0 == *checksum
    {
        let version = payload.first().map_or(0, |&version| version.min(DIRECTORY_VERSION));
        let actual = decode_with_version(version, payload)
            .map_err(|cause| ChainError::UnsupportedMarker { path, cause })?;
        if actual == *chain_id {
            return Ok(());
        }
        let directory = directory.to_owned();
        return Err(ChainError::WrongChain { directory, actual, expected: *chain_id });
    }
    Ok(())
}
