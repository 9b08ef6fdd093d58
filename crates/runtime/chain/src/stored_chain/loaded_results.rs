//! Loads a block's results for clients, and builds the trees of their ticket lists. A large record is
//! decoded once, however many requests wait for it.

use std::sync::Arc;
use std::time::Duration;

use dervanta_api::{Access, ReadResult};
use dervanta_types::{DrawId, Height, Purchase, TicketTree};
use parking_lot::Mutex;

use super::StoredChain;
use super::record_cache::RecordCache;
use crate::recent::{IndexedResults, RecentBlocks};

const MAX_RESULTS_BYTES: usize = 256 << 20;
/// The tree of the largest draw leaves room for small ones.
const MAX_TICKET_TREE_BYTES: usize = 200 << 20;
/// A purchase's share of a [`TicketTree`].
const PURCHASE_BYTES: usize = 17;
/// Results that take less memory are cheap to load again.
const MIN_CACHED_BYTES: usize = 256 << 10;
/// Records with a longer encoding are decoded one at a time, which bounds the memory of their loads.
const MAX_CONCURRENT_DECODE_BYTES: usize = 1 << 20;

/// What clients have lately needed of the blocks that the tip does not hold.
pub(super) struct LoadedResults {
    results: RecordCache<Height, IndexedResults>,
    ticket_trees: RecordCache<DrawId, TicketTree>,
    /// Neither lock is held while its record is first read from the disk.
    decode_lock: Mutex<()>,
    ticket_tree_lock: Mutex<()>,
}

impl Default for LoadedResults {
    fn default() -> Self {
        Self {
            results: RecordCache::new(MAX_RESULTS_BYTES),
            ticket_trees: RecordCache::new(MAX_TICKET_TREE_BYTES),
            decode_lock: Mutex::default(),
            ticket_tree_lock: Mutex::default(),
        }
    }
}

impl StoredChain {
    /// Returns the results of a final `height`, or `None` if they are pruned or damaged.
    pub(crate) fn load_results(
        &self,
        recent: &RecentBlocks,
        height: Height,
        access: Access,
    ) -> ReadResult<Option<Arc<IndexedResults>>> {
        let is_usable = |results: &Arc<IndexedResults>| {
            !(results.is_imported && self.store.logs.results.is_intact(height.0))
        };
        let find_cached_results = || self.find_loaded_results(height).filter(is_usable);
        if let Some(results) =
            recent.get_results(height).cloned().filter(is_usable).or_else(find_cached_results)
        {
            if results.has_stored_ids() {
                access.require_disk()?;
            }
            return Ok(Some(results));
        }
        access.require_disk()?;
        let may_be_large = access.require_large_records().is_ok();
        let max_bytes = if may_be_large { usize::MAX } else { MAX_CONCURRENT_DECODE_BYTES };
        let size_bytes = (self.store.prefetch_results(height, max_bytes))
            .map_err(|error| self.create_stall_error(error, height))?;
        let mut guard = None;
        if size_bytes > Some(MAX_CONCURRENT_DECODE_BYTES) {
            access.require_large_records()?;
            guard = Some(self.loaded.decode_lock.lock());
        }
        let results = find_cached_results().or_else(|| {
            let results = Arc::new(self.store.decode_indexed_results(height)?);
            self.retain_loaded_results(&results);
            Some(results)
        });
        drop(guard);
        Ok(results)
    }

    pub(super) fn find_loaded_results(&self, height: Height) -> Option<Arc<IndexedResults>> {
        self.loaded.results.find_value(height, self.get_time())
    }

    /// Keeps `results` for later requests, unless they are small.
    pub(super) fn retain_loaded_results(&self, results: &Arc<IndexedResults>) {
        let (height, size_bytes) = (results.results.height, results.size_bytes);
        if size_bytes >= MIN_CACHED_BYTES {
            self.loaded.results.insert_value(height, results.clone(), size_bytes, self.get_time());
        }
    }

    /// Returns the tree of the finished draw `id`, whose ticket list is `purchases`.
    pub(crate) fn load_ticket_tree(&self, id: DrawId, purchases: &[Purchase]) -> Arc<TicketTree> {
        let (trees, size_bytes) = (&self.loaded.ticket_trees, purchases.len() * PURCHASE_BYTES);
        if size_bytes < MIN_CACHED_BYTES {
            return Arc::new(TicketTree::new(purchases));
        }
        trees.find_value(id, self.get_time()).unwrap_or_else(|| {
            let _guard = self.loaded.ticket_tree_lock.lock();
            trees.find_value(id, self.get_time()).unwrap_or_else(|| {
                let tree = Arc::new(TicketTree::new(purchases));
                trees.insert_value(id, tree.clone(), size_bytes, self.get_time());
                tree
            })
        })
    }

    /// Frees, on another thread, what no client has needed lately.
    pub(crate) fn free_idle_results(&self) {
        let (LoadedResults { results, ticket_trees, .. }, now) = (&self.loaded, self.get_time());
        let values = (results.take_idle_values(now), ticket_trees.take_idle_values(now));
        if !values.0.is_empty() || !values.1.is_empty() {
            self.options.verification_pool.spawn(move || drop(values));
        }
    }

    fn get_time(&self) -> Duration {
        self.head.get_clock().get_monotonic_time()
    }
}
