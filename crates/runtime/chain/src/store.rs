//! The data directory.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{fs, io};

use dervanta_crypto::hash_bytes;
use dervanta_ledger::compute_max_results_bytes;
use dervanta_membership::MAX_BLOCK_BYTES;
use dervanta_state::migration::decode_results;
use dervanta_storage::{
    DirectoryLock, HeightLog, MAX_HEIGHT_RECORD_BYTES, SnapshotStore, write_file_atomically,
};
use dervanta_transfer::erase_lane_signatures;
use dervanta_types::encoding::{
    decode_versioned, decode_with_version, encode_versioned, encode_with_version,
};
use dervanta_types::{
    BlockResults, ChainId, FinalBlock, Header, Height, History, HistoryRecord, StateStatement,
};
use parking_lot::Mutex;

use super::history_store::HistoryStore;
use super::log_reads::read_log_record;
use super::recent::IndexedResults;
use super::results_digests::{DigestFile, has_digest_from};
use super::stored_ids::{ResultsRecord, decode_without_ids};
use super::unlinked_ranges::UnlinkedRanges;
use super::{AppliedBlock, ChainError};

/// Version of the data directory. It rises with each new format of a record, so that an older
/// release refuses the directory: that of version 1 deletes the blocks that it cannot decode.
const DIRECTORY_VERSION: u8 = 2;
/// Holds [`DIRECTORY_VERSION`] and the chain ID, followed by their SHA-256.
const MARKER_FILE_NAME: &str = "chain-id";
/// Holds the height of the last snapshot that a peer has supplied, in decimal.
const INSTALLATION_FILE_NAME: &str = "installed-snapshot";
/// A directory counts as an archive's from this height, at which pruning can first remove a segment.
const MIN_ARCHIVE_HEIGHT: u64 = 33;
/// Number of older history records that a pruning node keeps for peers: 23 hours of 5 s rounds. The
/// proofs of heights below an archive's gap need its records, even if its blocks are lost.
const MAX_PEER_RECORD_COUNT: u64 = 16_384;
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
    pub history: HistoryStore,
    pub snapshots: SnapshotStore,
    /// The lowest height that a peer has fetched since the last pruning.
    pub lowest_requested_height: AtomicU64,
    /// The highest missing block that no peer has supplied for a long time, or 0.
    pub unavailable_height: AtomicU64,
    /// Pruning keeps the history records from this height, since the index serves their states.
    pub min_provable_height: AtomicU64,
    /// The height above which no checkpoint has verified the records, and a state that is not above it.
    pub expired_tip: Mutex<Option<(Height, StateStatement)>>,
    /// No read returns a record of a height that it withholds.
    pub unlinked: UnlinkedRanges,
    /// The height after the highest withheld block that is known to be forged, or 0.
    pub forgery_end_height: AtomicU64,
    /// Held while pruning, and by a repair between its range check and its write.
    pub pruning_lock: Mutex<()>,
    marker_path: PathBuf,
    installation_path: PathBuf,
    _lock: DirectoryLock,
}

impl Store {
    /// Opens or creates the stores. An archive's directory stays one even without `is_archive`.
    pub fn open(
        directory: &Path,
        chain_id: &ChainId,
        is_archive: bool,
    ) -> Result<Self, ChainError> {
        let lock = DirectoryLock::acquire(directory)?;
        check_marker(directory, chain_id)?;
        let open_log = |name| HeightLog::open(directory.join(name));
        let logs = [open_log("blocks")?, open_log("results")?, open_log("history")?];
        let first_height = logs[0].get_range().map_or(0, |range| *range.start());
        let was_archive = has_digest_from(directory, Height(first_height.max(MIN_ARCHIVE_HEIGHT)))
            .map_err(ChainError::ResultsDigests)?;
        if was_archive && !is_archive {
            tracing::warn!(
                event = "archive_option_missing",
                "data_directory holds an archive, so the node runs as one; set --archive, or stop \
                 the node and delete the file results-digests to let it prune"
            );
        }
        let snapshots = SnapshotStore::open(directory.join("snapshots"))?;
        Self::from_parts(directory, lock, logs, snapshots, is_archive || was_archive)
    }

    /// Opens the stores for reads, and changes no file.
    pub fn open_read_only(directory: &Path, chain_id: &ChainId) -> Result<Self, ChainError> {
        let lock = DirectoryLock::acquire(directory)?;
        check_marker(directory, chain_id)?;
        let open_log = |name| HeightLog::open_read_only(directory.join(name));
        let logs = [open_log("blocks")?, open_log("results")?, open_log("history")?];
        let snapshots = SnapshotStore::open_read_only(directory.join("snapshots"))?;
        Self::from_parts(directory, lock, logs, snapshots, false)
    }

    fn from_parts(
        directory: &Path,
        lock: DirectoryLock,
        [blocks, results, history]: [HeightLog; 3],
        snapshots: SnapshotStore,
        is_archive: bool,
    ) -> Result<Self, ChainError> {
        let results_digests = is_archive.then(|| DigestFile::open(directory)).transpose();
        Ok(Self {
            blocks,
            results,
            results_digests: results_digests.map_err(ChainError::ResultsDigests)?,
            history: HistoryStore::open(directory, history, is_archive)?,
            snapshots,
            lowest_requested_height: AtomicU64::new(u64::MAX),
            unavailable_height: AtomicU64::new(0),
            min_provable_height: AtomicU64::new(u64::MAX),
            expired_tip: Mutex::default(),
            unlinked: UnlinkedRanges::open(directory)?,
            forgery_end_height: AtomicU64::new(0),
            pruning_lock: Mutex::default(),
            installation_path: directory.join(INSTALLATION_FILE_NAME),
            marker_path: directory.join(MARKER_FILE_NAME),
            _lock: lock,
        })
    }

    pub fn is_archive(&self) -> bool {
        self.results_digests.is_some()
    }

    /// Returns the highest height in any of the logs.
    pub fn get_last_height(&self) -> Option<Height> {
        let logs = [&self.blocks, &self.results, &self.history.log];
        logs.into_iter().filter_map(|log| Some(Height(*log.get_range()?.end()))).max()
    }

    /// Records durably that the snapshot of `height`, which is about to be published, is a peer's.
    pub fn record_installation(&self, height: Height) -> Result<(), ChainError> {
        Ok(write_file_atomically(&self.installation_path, height.to_string().as_bytes(), 0o644)?)
    }

    /// Returns the `height` of the last call of [`Self::record_installation`].
    pub fn read_installed_height(&self) -> Option<Height> {
        fs::read_to_string(&self.installation_path).ok()?.parse().ok()
    }

    /// Stores `block` at its height, without the signatures of its lane batches.
    pub fn write_block(&self, block: &FinalBlock) -> Result<(), ChainError> {
        let record = erase_lane_signatures(encode_versioned(block));
        Ok(self.blocks.write(block.get_height().0, &record)?)
    }

    /// Returns the checksummed record of a block, and remembers `height` if it is damaged.
    pub fn read_block_bytes(&self, height: Height) -> Option<Vec<u8>> {
        let height = self.unlinked.filter_height(height)?;
        // Earlier releases stored the signatures that peers had sent.
        read_log_record(&self.blocks, "a block", height).map(erase_lane_signatures)
    }

    pub fn read_block(&self, height: Height) -> Option<FinalBlock> {
        let block = decode_block(&self.read_block_bytes(height)?, height);
        if block.is_none() {
            self.blocks.mark_damaged(height.0..=height.0);
        }
        block
    }

    /// Returns the stored header of `height` even if it is withheld, for its verification.
    pub fn read_withheld_header(&self, height: Height) -> Option<Arc<Header>> {
        let record = read_log_record(&self.blocks, "a block", height)?;
        Some(decode_block(&record, height)?.block.header)
    }

    /// Returns whether `height` is in an unlinked range that the stored block above contradicts. That
    /// ends once a peer's block has replaced the range's last one.
    pub fn is_forged(&self, height: Height) -> bool {
        let read_header = |height| Some(self.read_block(height)?.block.header);
        self.unlinked.list_ranges().iter().any(|range| {
            range.get_heights().contains(&height.0)
                && read_header(range.last_height.get_next()).is_some_and(|child| {
                    let last_id = read_header(range.last_height).map(|header| header.compute_id());
                    child.parent_id != last_id.unwrap_or(range.last_block_id)
                })
        })
    }

    pub fn read_results(&self, height: Height) -> Option<BlockResults> {
        let results = decode_results(&self.read_results_bytes(height)?).ok()?;
        (results.height == height).then_some(results)
    }

    /// Reads the results of `height` for a client. The retired IDs of a large record stay on the disk.
    pub fn read_indexed_results(&self, height: Height) -> Option<IndexedResults> {
        let height = self.unlinked.filter_height(height)?;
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
        read_log_record(&self.results, "block results", self.unlinked.filter_height(height)?)
    }

    pub fn read_history_record(&self, height: Height) -> Option<HistoryRecord> {
        self.history.read_record(self.unlinked.filter_height(height)?)
    }

    /// Stores the results and the history records of `block`.
    pub fn append_results(&self, block: &AppliedBlock) -> Result<(), ChainError> {
        block.history_records.iter().try_for_each(|record| self.history.write_record(record))?;
        self.write_results(&block.results)
    }

    /// Stores `results` at their height, with their digest and their entries of the draw index.
    pub fn write_results(&self, results: &BlockResults) -> Result<(), ChainError> {
        self.index_finished_draws(results)?;
        let (height, record) = (results.height.0, ResultsRecord::new(results));
        if let Some(file) = &self.results_digests {
            file.write_digest(&record.compute_digest()).map_err(ChainError::ResultsDigests)?;
        }
        if self.results.get_range().is_none_or(|range| range.end() + 1 == height) {
            return Ok(self.results.append_payload(height, &record)?);
        }
        Ok(self.results.write(height, &encode_versioned(results))?)
    }

    /// Durably removes the results above `height`, and the digests that would accept a peer's copy.
    pub fn truncate_results(&self, height: Height) -> Result<(), ChainError> {
        if let Some(file) = &self.results_digests {
            file.erase_digests_after(height).map_err(ChainError::ResultsDigests)?;
        }
        Ok(self.results.truncate_after(height.0)?)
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
        let reader = self.results.open_record(results.height.0).ok().flatten();
        // Decoding also accepts an older format, but takes two copies of the retired IDs.
        (reader.is_some_and(|reader| ResultsRecord::new(results).matches_record(&reader))
            || self.read_results(results.height).as_ref() == Some(results))
            && history_records.last().is_none_or(|record| {
                self.history.read_record(results.height).as_ref() == Some(record)
            })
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

    /// Makes the logs reach the state of `height`, which has `history`. The heights that they lack
    /// become lost records.
    pub fn extend_logs(&self, height: Height, history: &History) -> Result<(), ChainError> {
        if height > Height(0) {
            self.blocks.extend_range(height.0)?;
            // Only an archive restores results.
            if self.is_archive() || self.results.get_range().is_some() {
                self.results.extend_range(height.0)?;
            }
        }
        self.history.write_window(history)
    }

    /// Removes the segments of the block log that lie below `height`, and those of the other logs
    /// that no remaining block needs. Each log has segment boundaries of its own.
    pub fn prune_before(&self, height: Height, evidence_period: u64) -> Result<(), ChainError> {
        let _guard = self.pruning_lock.lock();
        self.blocks.prune_before(height.0)?;
        let height = self.blocks.get_range().map_or(height.0, |range| height.0.min(*range.start()));
        self.results.prune_before(height)?;
        let peer_height = height.saturating_sub(MAX_PEER_RECORD_COUNT.min(evidence_period));
        Ok(self
            .history
            .log
            .prune_before(peer_height.min(self.get_first_provable_height(height)))?)
    }

    /// Returns the first history record that the index or the blocks from `oldest_height` need.
    pub fn get_first_provable_height(&self, oldest_height: u64) -> u64 {
        oldest_height.saturating_sub(1).min(self.min_provable_height.load(Ordering::Relaxed))
    }

    /// Removes every block, result and history record, and all snapshots but the installed one.
    pub fn remove_replaced_chain(&self) -> Result<(), ChainError> {
        self.snapshots.retain_newest(1)?;
        let _guard = self.pruning_lock.lock();
        self.blocks.clear()?;
        self.results.clear()?;
        Ok(self.history.log.clear()?)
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
