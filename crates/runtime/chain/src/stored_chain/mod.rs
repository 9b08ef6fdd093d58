//! The stored blocks, results and snapshots, as they relate to the tip.

mod backfill;
mod gaps;
mod history_proofs;
mod history_repair;
mod index_lag;
mod leases;
mod loaded_results;
mod pruning;
mod published;
mod record_cache;
mod results_import;
mod results_repair;
mod results_replay;
mod retention;
mod salvage;
mod transfer;

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use dervanta_api::{Access, ReadResult};
use dervanta_storage::HeightLog;
use dervanta_types::api::{ApiError, ErrorCode};
use dervanta_types::{
    BlockId, BlockResults, Created, DrawId, Height, Outcome, TransactionId, ValidatorId,
};
use parking_lot::Mutex;

pub use self::history_proofs::HistoryReader;
pub use self::leases::SnapshotLeases;
use self::loaded_results::LoadedResults;
use self::pruning::RetentionHolds;
pub use self::pruning::{is_disk_full, prune_full_disk};
pub use self::published::PublishedArchive;
use self::published::PublishedHistory;
pub(crate) use self::published::PublishedReader;
pub use self::transfer::VerifiedSnapshot;
use crate::ChainOptions;
use crate::genesis::Genesis;
use crate::head::{ChainHead, check_finality};
use crate::recent::{IndexedResults, RecentBlocks};
use crate::store::{BlockArchive, ManifestFile, StalledSegment, Store, get_recorded_id};

/// The only access to stored blocks: their reads, repair and retention.
pub struct StoredChain {
    pub(crate) genesis: Arc<Genesis>,
    pub(crate) options: ChainOptions,
    pub(crate) head: Arc<ChainHead>,
    pub(crate) store: Store,
    published: OnceLock<PublishedHistory>,
    loaded: LoadedResults,
    pub(crate) snapshot_count: AtomicU64,
    pub(crate) holds: Mutex<RetentionHolds>,
    /// The highest missing block that no peer has supplied for a long time, or 0.
    unavailable_height: AtomicU64,
    /// The final height at the start of this process.
    pub(crate) start_height: Height,
}

/// What the node knows about a stored record without reading it.
pub(crate) enum RecordCondition {
    Absent,
    Damaged,
    Intact,
}

/// Returns each transaction in `results` that has bonded a validator, with that validator.
pub(crate) fn iter_bonds(
    results: &BlockResults,
) -> impl Iterator<Item = (TransactionId, ValidatorId)> {
    results.receipts.iter().filter_map(|receipt| {
        let Outcome::Applied(Created::Validator(id)) = receipt.outcome else { return None };
        Some((receipt.transaction_id, id))
    })
}

impl StoredChain {
    pub(crate) fn new(
        genesis: Arc<Genesis>,
        options: ChainOptions,
        head: Arc<ChainHead>,
        store: Store,
    ) -> Self {
        Self {
            start_height: head.get_height(),
            snapshot_count: AtomicU64::new(0),
            holds: Mutex::default(),
            published: OnceLock::new(),
            loaded: LoadedResults::default(),
            unavailable_height: AtomicU64::new(0),
            genesis,
            options,
            head,
            store,
        }
    }

    /// Returns the data directory.
    pub fn get_directory(&self) -> &dervanta_storage::StoragePath {
        &self.store.directory
    }

    /// Returns the options with which the chain was opened.
    pub fn get_options(&self) -> &ChainOptions {
        &self.options
    }

    /// Returns the number of snapshots that this process has written.
    pub fn get_snapshot_count(&self) -> u64 {
        self.snapshot_count.load(Ordering::Relaxed)
    }

    /// Returns the versioned encoding of a [`FinalBlock`](dervanta_types::FinalBlock), or `None` if
    /// it is not final, pruned or damaged.
    pub fn read_final_block(&self, height: Height) -> Option<Vec<u8>> {
        (height <= self.head.get_height()).then(|| self.store.read_block_bytes(height))?
    }

    /// Returns the lowest height in the block log, or the next height if no block is below that.
    pub fn get_first_block_height(&self) -> Height {
        let first_height =
            self.store.logs.blocks.get_range().map_or(u64::MAX, |range| *range.start());
        Height(first_height).min(self.head.get_height().get_next())
    }

    /// Returns the height from which the node retains every record. A pruning node backfills the
    /// blocks that a snapshot has skipped, but not their results.
    pub fn get_oldest_height(&self) -> Height {
        let installed_height = self.store.manifest.get_fields().installed_height;
        let has_skipped = !self.is_archive() && installed_height <= self.head.get_height();
        (self.get_first_block_height()).max(if has_skipped {
            installed_height.get_next()
        } else {
            Height(0)
        })
    }

    /// Returns the height of the executed tip.
    pub fn get_height(&self) -> Height {
        self.head.get_height()
    }

    /// Returns the manifest of the data directory.
    pub fn get_manifest(&self) -> &ManifestFile {
        &self.store.manifest
    }

    /// Returns the ID of the final block of `height`, if the tip or a stored record names it.
    pub fn find_block_id(&self, height: Height) -> Option<BlockId> {
        let tip = self.head.read_state().get_statement();
        let read_header = |height| Some(self.store.logs.read_block(height)?.block.header);
        ((height == tip.height).then_some(tip.block_id))
            .or_else(|| get_recorded_id(&*self.read_history_record(height)?))
            .or_else(|| Some(read_header(height)?.compute_id()))
            .or_else(|| Some(read_header(Height(height.0.checked_add(1)?))?.parent_id))
    }

    /// Returns the height at which the draw `id` finished, which the caller confirms in its results.
    pub(crate) fn read_draw_height(&self, id: DrawId) -> Option<Height> {
        self.store.read_draw_height(id)
    }

    /// Returns the ascending IDs of the draws that `height` has finished and of the validators that
    /// it has bonded, or `None` if that needs results which the node cannot read.
    pub fn list_indexed_ids(&self, height: Height) -> Option<(Vec<DrawId>, Vec<ValidatorId>)> {
        if self.read_history_record(height).is_some_and(|record| {
            record.entry.draw_root.leaf_count == 0 && record.entry.receipt_root.leaf_count == 0
        }) {
            return Some(Default::default());
        }
        let results = self.store.logs.read_results(height)?;
        let draw_ids = results.finished_draws.iter().map(|record| record.draw_id);
        Some((draw_ids.collect(), iter_bonds(&results).map(|(_, id)| id).collect()))
    }

    pub(crate) fn get_results_condition(&self, height: Height) -> RecordCondition {
        let log = &self.store.logs.results;
        if self.store.find_imported_log(height).is_some() {
            RecordCondition::Intact
        } else if !log.get_range().is_some_and(|range| range.contains(&height.0)) {
            RecordCondition::Absent
        } else if log.is_damaged(height.0) {
            RecordCondition::Damaged
        } else {
            RecordCondition::Intact
        }
    }

    pub(crate) fn are_results_pruned(&self, height: Height) -> bool {
        self.is_pruned(&self.store.logs.results, height)
    }

    /// Explains why the results of a final `height`, which hold `record_name`, are absent.
    pub(crate) fn create_results_error(&self, record_name: &str, height: Height) -> ApiError {
        self.create_absence_error(&self.store.logs.results, record_name, height)
    }

    /// Applies `read` to the block log, and explains why it found no block at `height`.
    pub(crate) fn load_block_record<T>(
        &self,
        height: Height,
        access: Access,
        read: impl FnOnce() -> Option<T>,
    ) -> ReadResult<T> {
        if height == Height(0) {
            let message = "height 0 has no beacon signature and no body; see /v1/genesis";
            return Err(self.head.create_error(ErrorCode::NotFound, message.into()).into());
        }
        check_finality(height, self.head.get_height())?;
        access.require_disk()?;
        let log = &self.store.logs.blocks;
        (self.store.segment_readers.run_read(("blocks", log), height, read))
            .map_err(|error| self.create_stall_error(error, height))?
            .ok_or_else(|| self.create_absence_error(log, "block", height).into())
    }

    fn create_stall_error(&self, _: StalledSegment, height: Height) -> ApiError {
        let message =
            format!("earlier reads of the file with height {height} are stalled; use another node");
        self.head.create_error(ErrorCode::Unavailable, message)
    }

    /// Returns the results of a final `height`, which hold `record_name`, from any source.
    pub(crate) fn require_results(
        &self,
        recent: &RecentBlocks,
        record_name: &str,
        height: Height,
        access: Access,
    ) -> ReadResult<Arc<IndexedResults>> {
        let results = (self.load_results(recent, height, access)).and_then(|results| {
            results.ok_or_else(|| self.create_results_error(record_name, height).into())
        });
        self.complete_read(results, access, |published| published.read_results(height))
    }

    /// Returns whether the record of a final `height` is older than all that the node retains.
    pub(crate) fn is_pruned(&self, log: &HeightLog, height: Height) -> bool {
        height < self.get_oldest_height()
            && !(self.is_archive()
                && log.get_range().is_some_and(|range| range.contains(&height.0)))
    }

    /// Explains why `log` did not yield its record of a final `height`.
    pub(crate) fn create_absence_error(
        &self,
        log: &HeightLog,
        record_name: &str,
        height: Height,
    ) -> ApiError {
        if self.is_pruned(log, height) {
            return self.create_pruned_error(record_name, height);
        }
        let message = format!(
            "the {record_name} of height {height} is damaged at this node; use another node"
        );
        self.head.create_error(ErrorCode::Unavailable, message)
    }

    pub(crate) fn create_pruned_error(&self, record_name: &str, height: Height) -> ApiError {
        let cause = "is not retained by this node; use an archive node";
        self.head.create_error(
            ErrorCode::Pruned,
            format!("the {record_name} of height {height} {cause}"),
        )
    }
}
