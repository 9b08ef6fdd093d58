//! The data directory. Every record in it is verified, and never loses that status.

mod archive;
mod checksummed_file;
mod draw_index;
mod installation;
mod leaves;
mod links;
mod manifest;
mod marker;
mod results_digests;
mod segment_readers;

use dervanta_ledger::compute_max_results_bytes;
use dervanta_membership::MAX_BLOCK_BYTES;
use dervanta_state::migration::decode_results;
use dervanta_storage::{
    DirectoryLock, HeightLog, MAX_HEIGHT_RECORD_BYTES, SnapshotStore, StorageError, StoragePath,
};
use dervanta_sync::HistoryLeaf;
use dervanta_transfer::erase_lane_signatures;
use dervanta_types::encoding::encode_versioned;
use dervanta_types::{BlockResults, ChainId, DrawId, FinalBlock, Height, History, HistoryRecord};
use parking_lot::Mutex;

pub use self::archive::BlockArchive;
pub(crate) use self::archive::BlockLogs;
use self::archive::read_log_record;
pub(crate) use self::checksummed_file::{read_payload, write_payload};
use self::draw_index::DrawIndex;
pub(crate) use self::leaves::LEAF_DIRECTORY_NAME;
use self::leaves::LeafStore;
pub(crate) use self::links::{HeightRecords, Link, get_recorded_id};
pub use self::manifest::{Manifest, ManifestFile};
pub(crate) use self::marker::{DIRECTORY_VERSION, read_directory_version, write_marker};
pub(crate) use self::results_digests::DigestFile;
use self::results_digests::has_digest_from;
use self::segment_readers::SegmentReaders;
pub(crate) use self::segment_readers::StalledSegment;
use crate::recent::IndexedResults;
use crate::stored_ids::{ResultsRecord, decode_without_ids};
use crate::{AppliedBlock, ChainError};

/// Holds the records that the upgrade could not verify, in the layout of a data directory.
pub(crate) const IMPORT_DIRECTORY_NAME: &str = "import";
/// A directory counts as an archive's from this height, at which pruning can first remove a segment.
const MIN_ARCHIVE_HEIGHT: u64 = 33;
/// Size of a results record above which a client's request does not load the retired IDs.
const MAX_FULL_DECODE_BYTES: usize = 32 << 20;

// Every node would stop at results that it cannot write, and again after a restart.
const _: () = assert!(compute_max_results_bytes(MAX_BLOCK_BYTES) <= MAX_HEIGHT_RECORD_BYTES as u64);

pub(crate) struct Store {
    pub segment_readers: SegmentReaders,
    pub directory: StoragePath,
    pub logs: BlockLogs,
    pub leaves: LeafStore,
    pub snapshots: SnapshotStore,
    pub manifest: ManifestFile,
    /// Only an archive has them, and so repairs its results.
    pub results_digests: Option<DigestFile>,
    /// The proven part of the results that the node cannot recompute. `None` if it is read-only.
    pub imported_results: Option<HeightLog>,
    /// It grows with the chain's age, so only an archive has one.
    draw_index: Option<DrawIndex>,
    /// Held while pruning, and by a repair between its range check and its write.
    pub pruning_lock: Mutex<()>,
    _lock: DirectoryLock,
}

impl Store {
    /// Opens or creates the stores. An archive's directory stays one even without `is_archive`.
    pub fn open(
        directory: impl Into<StoragePath>,
        chain_id: &ChainId,
        is_archive: bool,
    ) -> Result<Self, ChainError> {
        let mut store =
            Self::open_with(directory.into(), chain_id, HeightLog::open, SnapshotStore::open)?;
        let was_archive = store.check_was_archive()?;
        if was_archive && !is_archive {
            tracing::warn!(
                event = "archive_option_missing",
                "data_directory holds an archive, so the node runs as one; set --archive, or stop \
                 the node and delete the file results-digests to let it prune"
            );
        }
        if is_archive || was_archive {
            store.results_digests = Some(DigestFile::open(&store.directory)?);
            store.draw_index = Some(DrawIndex::open(&store.directory)?);
        }
        store.imported_results = Some(HeightLog::open(store.directory.join("imported-results"))?);
        Ok(store)
    }

    /// Opens the stores for reads and for pruning, and changes no file.
    pub fn open_read_only(
        directory: impl Into<StoragePath>,
        chain_id: &ChainId,
    ) -> Result<Self, ChainError> {
        let directory = directory.into();
        Self::open_with(
            directory,
            chain_id,
            HeightLog::open_read_only,
            SnapshotStore::open_read_only,
        )
    }

    fn open_with(
        directory: StoragePath,
        chain_id: &ChainId,
        open_log: fn(StoragePath) -> Result<HeightLog, StorageError>,
        open_snapshots: fn(StoragePath) -> Result<SnapshotStore, StorageError>,
    ) -> Result<Self, ChainError> {
        let lock = DirectoryLock::acquire(&directory)?;
        read_directory_version(&directory, chain_id)?;
        Ok(Self {
            segment_readers: SegmentReaders::default(),
            logs: BlockLogs::open(&directory, open_log)?,
            leaves: LeafStore::open(&directory, open_log)?,
            snapshots: open_snapshots(directory.join("snapshots"))?,
            manifest: ManifestFile::open(&directory),
            results_digests: None,
            imported_results: None,
            draw_index: None,
            pruning_lock: Mutex::default(),
            directory,
            _lock: lock,
        })
    }

    /// Returns whether an archive has used the directory.
    pub fn check_was_archive(&self) -> Result<bool, StorageError> {
        let first_height = self.logs.blocks.get_range().map_or(0, |range| *range.start());
        has_digest_from(&self.directory, Height(first_height.max(MIN_ARCHIVE_HEIGHT)))
    }

    pub fn is_archive(&self) -> bool {
        self.results_digests.is_some()
    }

    /// Stores `block` at its height.
    pub fn write_block(&self, block: &FinalBlock) -> Result<(), ChainError> {
        Ok(self.logs.blocks.write(block.get_height().0, &encode_block(block))?)
    }

    /// Stores `blocks`, which are below the tip and ascend by height.
    pub fn write_old_blocks(&self, blocks: &[FinalBlock]) -> Result<(), ChainError> {
        let records = Vec::from_iter(blocks.iter().map(encode_block));
        let heights = blocks.iter().map(|block| block.get_height().0);
        Ok(self
            .logs
            .blocks
            .write_batch(&Vec::from_iter(heights.zip(records.iter().map(Vec::as_slice))))?)
    }

    /// Returns the checksummed record of a block, and remembers `height` if it is damaged.
    pub fn read_block_bytes(&self, height: Height) -> Option<Vec<u8>> {
        // Earlier releases stored the signatures that peers had sent.
        self.logs.read_block_bytes(height).map(erase_lane_signatures)
    }

    /// Returns the size of the record that has the results of `height`, for a client. Unless that
    /// exceeds `max_bytes`, the record is then in the page cache.
    pub fn prefetch_results(
        &self,
        height: Height,
        max_bytes: usize,
    ) -> Result<Option<usize>, StalledSegment> {
        let log = self.find_imported_log(height).filter(|_| !self.logs.results.is_intact(height.0));
        let (log_name, log) =
            log.map_or(("results", &self.logs.results), |log| ("imported-results", log));
        self.segment_readers.run_read((log_name, log), height, || {
            let reader = log.open_record(height.0).ok()??;
            if reader.get_payload_bytes() <= max_bytes {
                _ = reader.verify_checksum();
            }
            Some(reader.get_payload_bytes())
        })
    }

    /// Reads the results of `height`. The retired IDs of a large record stay on the disk.
    pub fn decode_indexed_results(&self, height: Height) -> Option<IndexedResults> {
        if let Ok(Some(reader)) = self.logs.results.open_record(height.0)
            && reader.get_payload_bytes() > MAX_FULL_DECODE_BYTES
            && let Some((results, ids)) = decode_without_ids(reader)
        {
            return (results.height == height)
                .then(|| IndexedResults::with_stored_ids(results, ids));
        }
        // This also reports a damaged record and queues its repair.
        (self.logs.read_results(height).map(IndexedResults::from))
            .or_else(|| self.read_imported_results(height).map(IndexedResults::from_imported))
    }

    /// Returns the log of imported results, if it has a record of `height`.
    pub fn find_imported_log(&self, height: Height) -> Option<&HeightLog> {
        self.imported_results.as_ref().filter(|log| log.is_intact(height.0))
    }

    pub fn read_imported_record(&self, height: Height) -> Option<Vec<u8>> {
        read_log_record(self.find_imported_log(height)?, "imported block results", height.0)
    }

    pub fn read_imported_results(&self, height: Height) -> Option<BlockResults> {
        decode_results(&self.read_imported_record(height)?).ok()
    }

    /// Recovery does not restore the draw index for these `results`, so that is durable before them.
    pub fn write_imported_results(&self, results: &BlockResults) -> Result<(), ChainError> {
        let Some(log) = &self.imported_results else { return Ok(()) };
        self.index_finished_draws(results)?;
        self.draw_index.as_ref().map_or(Ok(()), DrawIndex::sync_entries)?;
        // The repairs from peers and from history stores run on different threads.
        let _guard = self.pruning_lock.lock();
        log.write(results.height.0, &encode_versioned(results))?;
        Ok(log.sync()?)
    }

    /// Stores `record` at its height, with its leaf.
    pub fn write_history_record(&self, record: &HistoryRecord) -> Result<(), ChainError> {
        self.logs.history.write(record.get_height().0, &encode_versioned(record))?;
        self.insert_leaf(record)
    }

    /// Performs [`Self::write_history_record`] for `records`, which ascend by height.
    pub fn write_history_records(&self, records: &[HistoryRecord]) -> Result<(), ChainError> {
        let payloads = Vec::from_iter(records.iter().map(encode_versioned));
        let heights = records.iter().map(|record| record.get_height().0);
        self.logs
            .history
            .write_batch(&Vec::from_iter(heights.zip(payloads.iter().map(Vec::as_slice))))?;
        records.iter().rev().try_for_each(|record| self.insert_leaf(record))
    }

    /// Stores all of `results` but the record itself, and returns that for [`HeightLog::write_batch`].
    pub fn prepare_old_results(&self, results: &BlockResults) -> Result<Vec<u8>, ChainError> {
        self.write_results_metadata(results, &ResultsRecord::new(results))?;
        Ok(encode_versioned(results))
    }

    fn write_results_metadata(
        &self,
        results: &BlockResults,
        record: &ResultsRecord,
    ) -> Result<(), ChainError> {
        self.index_finished_draws(results)?;
        if let Some(file) = &self.results_digests {
            file.write_digest(&record.compute_digest())?;
        }
        Ok(())
    }

    pub fn insert_leaf(&self, record: &HistoryRecord) -> Result<(), ChainError> {
        Ok(self.leaves.insert_run(HistoryLeaf::from(record).into())?)
    }

    /// Restores the missing leaves whose records are stored.
    pub fn restore_leaves(&self) -> Result<(), ChainError> {
        let stored_heights = self.logs.history.get_intact_heights();
        (self.leaves.get_missing_heights().intersection(&stored_heights).flatten())
            .filter_map(|height| self.logs.read_history_record(Height(height)))
            .try_for_each(|record| self.insert_leaf(&record))
    }

    /// Stores the results and the history records of `block`.
    pub fn append_results(&self, block: &AppliedBlock) -> Result<(), ChainError> {
        block.history_records.iter().try_for_each(|record| self.write_history_record(record))?;
        self.write_results(&block.results)
    }

    /// Stores `results` at their height, with their digest and their entries of the draw index.
    pub fn write_results(&self, results: &BlockResults) -> Result<(), ChainError> {
        let (height, record) = (results.height.0, ResultsRecord::new(results));
        self.write_results_metadata(results, &record)?;
        if self.logs.results.get_range().is_none_or(|range| range.end() + 1 == height) {
            match self.logs.results.append_payload(height, &record) {
                // A salvage has extended the log meanwhile.
                Err(StorageError::InvalidInput { .. }) => {}
                result => return Ok(result?),
            }
        }
        Ok(self.logs.results.write(height, &encode_versioned(results))?)
    }

    /// Writes the entries of the draw index that `results` have and it lacks.
    pub fn index_finished_draws(&self, results: &BlockResults) -> Result<(), ChainError> {
        let Some(index) = &self.draw_index else { return Ok(()) };
        Ok((results.finished_draws.iter())
            .filter(|record| index.read_height(record.draw_id) != Some(results.height))
            .try_for_each(|record| index.write_height(record.draw_id, results.height))?)
    }

    /// Returns the height at which the draw `id` finished, which the caller confirms in its results.
    pub fn read_draw_height(&self, id: DrawId) -> Option<Height> {
        self.draw_index.as_ref()?.read_height(id)
    }

    /// Makes durable all that recovery does not recompute below a snapshot.
    pub fn sync_results(&self) -> Result<(), ChainError> {
        self.logs.results.sync()?;
        self.logs.history.sync()?;
        self.leaves.sync_leaves()?;
        Ok(self.draw_index.as_ref().map_or(Ok(()), DrawIndex::sync_entries)?)
    }

    /// Returns whether the logs hold the results and the history record of `block`.
    pub fn has_results(
        &self,
        AppliedBlock { results, history_records, .. }: &AppliedBlock,
    ) -> bool {
        let reader = self.logs.results.open_record(results.height.0).ok().flatten();
        // Decoding also accepts an older format, but takes two copies of the retired IDs.
        (reader.is_some_and(|reader| ResultsRecord::new(results).matches_record(&reader))
            || self.logs.read_results(results.height).as_ref() == Some(results))
            && history_records.last().is_none_or(|record| {
                self.logs.read_history_record(results.height).as_ref() == Some(record)
            })
    }

    /// Makes the logs reach the state of `height`, which has `history`. The heights that they lack
    /// become lost records.
    pub fn extend_logs(&self, height: Height, history: &History) -> Result<(), ChainError> {
        if height > Height(0) {
            self.logs.blocks.extend_range(height.0)?;
            // Only an archive restores results.
            if self.is_archive() || self.logs.results.get_range().is_some() {
                self.logs.results.extend_range(height.0)?;
            }
        }
        history.iter_records().try_for_each(|record| self.write_history_record(record))
    }

    /// Removes the segments of the block log that lie below `height`, and those of the other logs
    /// that no remaining block needs, except the history records from `min_provable_height`. Each log
    /// has segment boundaries of its own.
    pub fn prune_before(
        &self,
        height: Height,
        min_provable_height: Option<Height>,
    ) -> Result<(), ChainError> {
        let _guard = self.pruning_lock.lock();
        self.logs.blocks.prune_before(height.0)?;
        let height =
            self.logs.blocks.get_range().map_or(height.0, |range| height.0.min(*range.start()));
        self.logs.results.prune_before(height)?;
        self.imported_results.iter().try_for_each(|log| log.prune_before(height))?;
        self.restore_leaves()?;
        self.leaves.sync_leaves()?;
        let provable_height = min_provable_height.map_or(u64::MAX, |height| height.0);
        Ok(self.logs.history.prune_before(height.saturating_sub(1).min(provable_height))?)
    }
}

/// Omits the signatures of the lane batches, which no block ID covers.
pub(crate) fn encode_block(block: &FinalBlock) -> Vec<u8> {
    erase_lane_signatures(encode_versioned(block))
}
