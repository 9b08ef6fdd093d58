//! Reads for clients the records that the node lacks from untrusted history stores, and verifies them.
//!
//! It writes nothing to the data directory, and holds no lock that a local read or a vote needs.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use dervanta_api::{Access, ReadError, ReadResult};
use dervanta_ledger::{compute_max_entry_results_bytes, decode_proven_results, is_ticket_list_of};
use dervanta_sync::{HistoryLeaf, prove_record};
use dervanta_types::api::{ApiError, ErrorCode};
use dervanta_types::encoding::decode_versioned;
use dervanta_types::*;
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use crate::recent::IndexedResults;
use crate::store::get_recorded_id;
use crate::{BlockArchive, StoredChain};

const MAX_CACHED_RESULTS_BYTES: u64 = 64 << 20;
/// It keeps the cache in one shard, so that one entry can take most of its capacity.
const ESTIMATED_RESULTS_COUNT: usize = 32;
const MAX_CACHED_RECORD_COUNT: usize = 1024;
/// One request follows this many parent IDs, and the next one continues.
const MAX_ANCESTOR_READ_COUNT: usize = 128;

/// An archive that is not the node's own. Its reads can block for a network timeout.
pub trait PublishedArchive: BlockArchive + Send + Sync {
    /// Returns the encoded results of `height`, unless they exceed `max_bytes`.
    fn read_results_bytes(&self, height: Height, max_bytes: usize) -> Option<Vec<u8>>;

    /// Returns the height at which the draw `id` finished.
    fn read_draw_height(&self, id: DrawId) -> Option<Height>;

    /// Returns the height at which the validator `id` was bonded.
    fn read_bond_height(&self, id: ValidatorId) -> Option<Height>;

    /// Returns the number of reads that have failed, and so have not shown their record to be absent.
    fn get_failure_count(&self) -> u64;

    /// Reports that the chain contradicts the archive's `record_name` of `height`.
    fn report_false_record(&self, record_name: &str, height: Height);
}

#[derive(Clone)]
struct ResultsWeighter;

impl Weighter<Height, Arc<IndexedResults>> for ResultsWeighter {
    fn weight(&self, _: &Height, results: &Arc<IndexedResults>) -> u64 {
        (size_of::<IndexedResults>() + size_of::<BlockResults>() + results.size_bytes) as u64
    }
}

/// The history stores, and what has been verified of them.
pub(super) struct PublishedHistory {
    archives: Vec<Box<dyn PublishedArchive>>,
    /// The archive that last supplied a record, which is asked first.
    preferred_index: AtomicUsize,
    records: Cache<Height, Arc<HistoryRecord>>,
    results: Cache<Height, Arc<IndexedResults>, ResultsWeighter>,
    /// The IDs of blocks that the history names only as ancestors. No new block is one.
    ancestor_ids: Mutex<BTreeMap<Height, BlockId>>,
}

/// Each read returns a verified value, or `None` if no archive supplies one.
pub(crate) struct PublishedReader<'a> {
    chain: &'a StoredChain,
    history: &'a PublishedHistory,
    is_inconclusive: Cell<bool>,
}

impl StoredChain {
    /// Lets clients' reads use `archives`. Only the first call has an effect.
    pub fn set_published_archives(&self, archives: Vec<Box<dyn PublishedArchive>>) {
        self.published.get_or_init(|| PublishedHistory {
            archives,
            preferred_index: AtomicUsize::new(0),
            records: Cache::new(MAX_CACHED_RECORD_COUNT),
            results: Cache::with_weighter(
                ESTIMATED_RESULTS_COUNT,
                MAX_CACHED_RESULTS_BYTES,
                ResultsWeighter,
            ),
            ancestor_ids: Mutex::default(),
        });
    }

    /// Returns the verified ID of the block of `height` from the history stores. For a block of
    /// protocol version 1, each call continues to follow the parent IDs.
    pub fn find_published_block_id(&self, height: Height) -> Option<BlockId> {
        self.open_published()?.find_block_id(height)
    }

    /// Returns `None` if the node has no history store.
    pub(crate) fn open_published(&self) -> Option<PublishedReader<'_>> {
        Some(PublishedReader {
            chain: self,
            history: self.published.get()?,
            is_inconclusive: Cell::new(false),
        })
    }

    /// Returns `local_result`, unless that lacks a record which `read` finds in a history store.
    pub(crate) fn complete_read<T>(
        &self,
        local_result: ReadResult<T>,
        access: Access,
        read: impl FnOnce(&PublishedReader) -> Option<T>,
    ) -> ReadResult<T> {
        use ErrorCode::{Pruned, Unavailable};
        match (local_result, self.open_published()) {
            (
                Err(ReadError::Api(error @ ApiError { code: Pruned | Unavailable, .. })),
                Some(reader),
            ) => {
                access.require_disk()?;
                match access {
                    Access::Remote => {
                        read(&reader).ok_or_else(|| reader.explain_failure(error).into())
                    }
                    _ => Err(ReadError::RequiresRemote(error)),
                }
            }
            (result, _) => result,
        }
    }
}

impl PublishedReader<'_> {
    /// Returns whether a read that yielded nothing may succeed if it is repeated.
    pub fn is_inconclusive(&self) -> bool {
        self.is_inconclusive.get()
    }

    fn explain_failure(&self, local_error: ApiError) -> ApiError {
        if !self.is_inconclusive() {
            return local_error;
        }
        let message = "this node lacks the record, and its read of a history store has failed or is \
                       unfinished; retry, or use an archive node";
        self.chain.head.create_error(ErrorCode::Unavailable, message.into())
    }

    pub fn read_history_record(&self, height: Height) -> Option<Arc<HistoryRecord>> {
        let fetch_record = || {
            let record = self.fetch_verified(
                ("history record", height),
                |archive| archive.read_history_record(height),
                |archive, record| self.is_true_record(archive, &record).then(|| Arc::new(record)),
            );
            record.ok_or(())
        };
        (self.chain.read_history_record(height))
            .or_else(|| self.history.records.get_or_insert_with(&height, fetch_record).ok())
    }

    /// The results are like imported ones.
    pub fn read_results(&self, height: Height) -> Option<Arc<IndexedResults>> {
        let fetch_results = || {
            // The archives' own cache refuses the largest results.
            if let Some(results) = self.chain.find_loaded_results(height) {
                return Ok(results);
            }
            let record = self.read_history_record(height).ok_or(())?;
            let max_bytes = compute_max_entry_results_bytes(&record.entry);
            let results = self.fetch_verified(
                ("results record", height),
                |archive| archive.read_results_bytes(height, max_bytes),
                |_, bytes| decode_proven_results(&bytes, &record),
            );
            let results = results.map(|results| Arc::new(IndexedResults::from_imported(results)));
            results.inspect(|results| self.chain.retain_loaded_results(results)).ok_or(())
        };
        self.history.results.get_or_insert_with(&height, fetch_results).ok()
    }

    pub fn read_block(&self, height: Height) -> Option<Block> {
        self.fetch_block(height, self.find_block_id(height)?)
    }

    fn find_block_id(&self, height: Height) -> Option<BlockId> {
        match self.read_history_record(height)?.entry.block {
            HistoryBlock::Recorded(block) => Some(block.block_id),
            HistoryBlock::AncestorOf(last_height) => self.find_ancestor_id(height, last_height),
        }
    }

    /// No hash covers a published certificate, so this takes the one in the block's child.
    pub fn read_final_block(&self, height: Height) -> Option<FinalBlock> {
        let block = self.read_block(height)?;
        let child = self.chain.load_final_block(height.get_next()).map(|child| child.block);
        let certificate = (child.or_else(|| self.read_block(height.get_next())))
            .and_then(|child| child.header.parent_certificate.clone());
        // The block exists, and its child may be published later.
        self.is_inconclusive.set(certificate.is_none());
        Some(FinalBlock { block, certificate: certificate? })
    }

    /// Returns the heights that the archives state for the bond of validator `id`, unverified.
    pub fn list_bond_heights(&self, id: ValidatorId) -> Vec<Height> {
        let heights =
            self.history.archives.iter().filter_map(|archive| archive.read_bond_height(id));
        heights.filter(|&height| Height(0) < height && height <= self.chain.get_height()).collect()
    }

    /// Returns the height whose results hold the record of the draw `id`.
    pub fn find_draw_height(&self, id: DrawId) -> Option<Height> {
        self.search_archives(|archive| {
            let height =
                archive.read_draw_height(id).filter(|&height| height <= self.chain.get_height())?;
            let records = &self.read_results(height)?.results.finished_draws;
            if records.iter().any(|record| record.draw_id == id) {
                return Some(height);
            }
            archive.report_false_record("draw", height);
            None
        })
    }

    /// Reads the ticket list of `record` from results whose own history entry does not cover it.
    pub fn read_ticket_list(&self, record: &DrawRecord) -> Option<Vec<Purchase>> {
        let height = record.draw.status.get_payout_height()?;
        let max_bytes = compute_max_entry_results_bytes(&self.read_history_record(height)?.entry);
        self.fetch_verified(
            ("ticket list", height),
            |archive| archive.read_results_bytes(height, max_bytes),
            |_, bytes| {
                let mut lists =
                    decode_versioned::<BlockResults>(&bytes).ok()?.settled_draws.into_iter();
                Some(lists.find(|list| is_ticket_list_of(list, record))?.purchases)
            },
        )
    }

    /// Until the node has backfilled the leaves, the path to its root comes from `archive` too.
    fn is_true_record(&self, archive: &dyn PublishedArchive, record: &HistoryRecord) -> bool {
        if let Some(root) = self.chain.find_history_root(record.get_height()) {
            return root == record.compute_root();
        }
        let load_leaf = |height| {
            (self.chain.read_history_leaf(height))
                .or_else(|| Some(HistoryLeaf::from(&*self.history.records.get(&height)?)))
                .or_else(|| Some(HistoryLeaf::from(&archive.read_history_record(height)?)))
        };
        let root = self.chain.head.read_state().history.get_root();
        prove_record(record, Height(root.leaf_count), load_leaf)
            .is_some_and(|proof| proof.is_under_root(&root))
    }

    fn find_ancestor_id(&self, height: Height, last_height: Height) -> Option<BlockId> {
        let ids = &self.history.ancestor_ids;
        let last_id = get_recorded_id(&*self.read_history_record(last_height)?)?;
        ids.lock().insert(last_height, last_id);
        for _ in 0..=MAX_ANCESTOR_READ_COUNT {
            let (&known_height, &block_id) = ids.lock().range(height..).next()?;
            if known_height == height {
                return Some(block_id);
            }
            let block = self.chain.load_final_block(known_height).map(|stored| stored.block);
            let block = block.or_else(|| self.fetch_block(known_height, block_id))?;
            ids.lock().insert(known_height.get_previous()?, block.header.parent_id);
        }
        self.is_inconclusive.set(true);
        None
    }

    fn fetch_block(&self, height: Height, block_id: BlockId) -> Option<Block> {
        self.fetch_verified(
            ("block", height),
            |archive| archive.read_block(height),
            |_, FinalBlock { block, .. }| {
                (block.header.compute_id() == block_id && block.is_body_consistent())
                    .then_some(block)
            },
        )
    }

    /// Returns the first result of `read` that `verify` accepts, and reports the others.
    fn fetch_verified<Unverified, T>(
        &self,
        (record_name, height): (&str, Height),
        read: impl Fn(&dyn PublishedArchive) -> Option<Unverified>,
        verify: impl Fn(&dyn PublishedArchive, Unverified) -> Option<T>,
    ) -> Option<T> {
        self.search_archives(|archive| {
            let value = verify(archive, read(archive)?);
            if value.is_none() {
                archive.report_false_record(record_name, height);
            }
            value
        })
    }

    fn search_archives<T>(&self, read: impl Fn(&dyn PublishedArchive) -> Option<T>) -> Option<T> {
        let PublishedHistory { archives, preferred_index, .. } = self.history;
        let first_index = preferred_index.load(Ordering::Relaxed);
        (first_index..archives.len()).chain(0..first_index).find_map(|index| {
            let archive = &*archives[index];
            let (failure_count, value) = (archive.get_failure_count(), read(archive));
            if value.is_some() {
                preferred_index.store(index, Ordering::Relaxed);
            } else if archive.get_failure_count() != failure_count {
                self.is_inconclusive.set(true);
            }
            value
        })
    }
}
