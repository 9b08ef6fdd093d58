//! The in-memory index of the newest blocks.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use dervanta_crypto::merkle::{MerkleTree, PrunedTree};
use dervanta_ledger::ExecutedBlock;
use dervanta_types::api::{BeaconResponse, BlockResponse};
use dervanta_types::{BlockResults, Height, LeafProof, Receipt, TransactionId, hash_leaf_value};

/// Number of newest blocks whose headers and receipt ID prefixes are in memory.
pub(super) const RECENT_BLOCK_COUNT: usize = 128;
/// Maximum number of receipts and retired IDs, at about 100 bytes each, in the results that stay
/// in memory. The tip's results stay whatever their size.
const MAX_CACHED_ID_COUNT: usize = 120_000;

/// The neighbors of an ID in a block's retired IDs: its predecessor and its successor.
pub(super) type RetiredNeighbors = [Option<LeafProof<TransactionId>>; 2];

/// A block's results, with what it takes to find and prove their entries.
pub(super) struct IndexedResults {
    pub results: Arc<BlockResults>,
    /// The ID prefix and the index of each receipt, ascending.
    receipt_index: Vec<(u32, u32)>,
    receipt_tree: OnceLock<MerkleTree>,
    retired_tree: OnceLock<MerkleTree>,
    /// Replaces `receipt_tree` in results that serve only one request.
    summary: Option<Arc<ReceiptSummary>>,
}

/// What stays in memory of a block's receipts after its results have left.
struct ReceiptSummary {
    /// The ascending ID prefixes.
    prefixes: Box<[u32]>,
    /// Built by the first late request. Otherwise each would hash the whole block, and clients that
    /// fell behind in an overload could not catch up.
    tree: OnceLock<PrunedTree>,
}

impl From<BlockResults> for IndexedResults {
    fn from(results: BlockResults) -> Self {
        let prefixes = results.receipts.iter().map(|receipt| get_prefix(&receipt.transaction_id));
        let mut receipt_index: Vec<_> = prefixes.zip(0..).collect();
        receipt_index.sort_unstable();
        let (receipt_tree, retired_tree) = Default::default();
        Self {
            results: Arc::new(results),
            receipt_index,
            receipt_tree,
            retired_tree,
            summary: None,
        }
    }
}

impl From<ExecutedBlock> for IndexedResults {
    fn from(ExecutedBlock { results, receipt_tree, retired_tree }: ExecutedBlock) -> Self {
        let (receipt_tree, retired_tree) = (receipt_tree.into(), retired_tree.into());
        Self { receipt_tree, retired_tree, ..results.into() }
    }
}

impl IndexedResults {
    /// Proves the receipt of `id`, if the block has one.
    pub fn prove_receipt(&self, id: &TransactionId) -> Option<LeafProof<Receipt>> {
        let prefix = get_prefix(id);
        let start = self.receipt_index.partition_point(|entry| entry.0 < prefix);
        let index = (self.receipt_index[start..].iter())
            .take_while(|entry| entry.0 == prefix)
            .map(|entry| entry.1 as usize)
            .find(|&index| self.results.receipts[index].transaction_id == *id)?;
        let (receipts, build_tree) = (&self.results.receipts, || self.results.build_receipt_tree());
        let path = match &self.summary {
            Some(summary) => (summary.tree.get_or_init(|| build_tree().into()))
                .prove_leaf(index, |index| hash_leaf_value(&receipts[index])),
            None => self.receipt_tree.get_or_init(build_tree).prove_leaf(index),
        };
        Some(LeafProof { leaf: receipts[index], path: path? })
    }

    /// Proves that `id` is not among the retired IDs, or returns `None` if it is.
    pub fn prove_not_retired(&self, id: &TransactionId) -> Option<RetiredNeighbors> {
        let ids = &self.results.retired_ids;
        let successor_index = ids.binary_search(id).err()?;
        let tree = self.retired_tree.get_or_init(|| self.results.build_retired_tree());
        Some([successor_index.checked_sub(1), Some(successor_index)].map(|index| {
            Some(LeafProof { leaf: *ids.get(index?)?, path: tree.prove_leaf(index?)? })
        }))
    }

    fn get_id_count(&self) -> usize {
        self.results.receipts.len() + self.results.retired_ids.len()
    }
}

/// Data of at most [`RECENT_BLOCK_COUNT`] blocks. Whatever is absent is read from the disk.
#[derive(Clone, Default)]
pub(super) struct RecentBlocks {
    descriptions: BTreeMap<Height, Arc<(BlockResponse, BeaconResponse)>>,
    summaries: BTreeMap<Height, Arc<ReceiptSummary>>,
    results: BTreeMap<Height, Arc<IndexedResults>>,
}

impl RecentBlocks {
    pub fn insert_description(&mut self, block: BlockResponse, beacon: BeaconResponse) {
        insert_bounded(&mut self.descriptions, block.height, Arc::new((block, beacon)));
    }

    pub fn insert_results(&mut self, results: IndexedResults) {
        let height = results.results.height;
        let prefixes = results.receipt_index.iter().map(|entry| entry.0).collect();
        let summary = ReceiptSummary { prefixes, tree: OnceLock::new() };
        insert_bounded(&mut self.summaries, height, Arc::new(summary));
        insert_bounded(&mut self.results, height, Arc::new(results));
        let mut id_count: usize = self.results.values().map(|entry| entry.get_id_count()).sum();
        while id_count > MAX_CACHED_ID_COUNT && self.results.len() > 1 {
            id_count -= self.results.pop_first().map_or(0, |(_, entry)| entry.get_id_count());
        }
    }

    pub fn get_description(&self, height: Height) -> Option<&(BlockResponse, BeaconResponse)> {
        self.descriptions.get(&height).map(Arc::as_ref)
    }

    pub fn get_results(&self, height: Height) -> Option<&Arc<IndexedResults>> {
        self.results.get(&height)
    }

    /// Indexes `results` that were read from the disk.
    pub fn index_stored_results(&self, results: BlockResults) -> IndexedResults {
        IndexedResults { summary: self.summaries.get(&results.height).cloned(), ..results.into() }
    }

    /// Returns whether the block may hold a receipt of `id`, or `None` if it is not indexed.
    pub fn may_contain_receipt(&self, height: Height, id: &TransactionId) -> Option<bool> {
        Some(self.summaries.get(&height)?.prefixes.binary_search(&get_prefix(id)).is_ok())
    }
}

fn insert_bounded<T>(map: &mut BTreeMap<Height, T>, height: Height, value: T) {
    map.insert(height, value);
    if map.len() > RECENT_BLOCK_COUNT {
        map.pop_first();
    }
}

fn get_prefix(TransactionId([first, second, third, fourth, ..]): &TransactionId) -> u32 {
    u32::from_be_bytes([*first, *second, *third, *fourth])
}

#[cfg(test)]
mod tests {
    use dervanta_crypto::hash_bytes;
    use dervanta_types::{Created, Outcome};

    use super::*;

    fn create_results(height: Height, receipt_count: usize) -> BlockResults {
        let create_receipt = |index: usize| Receipt {
            transaction_id: TransactionId(hash_bytes(&[&index.to_le_bytes()]).0),
            outcome: Outcome::Applied(Created::Nothing),
        };
        let receipts = (0..receipt_count).map(create_receipt).collect();
        let (retired_ids, settled_draws, draw_changes) = Default::default();
        BlockResults { height, receipts, retired_ids, settled_draws, draw_changes }
    }

    #[test]
    fn proves_receipts_of_evicted_block_from_one_shared_tree() {
        let (mut recent, results) = (RecentBlocks::default(), create_results(Height(1), 200));
        recent.insert_results(results.clone().into());
        recent.insert_results(create_results(Height(2), MAX_CACHED_ID_COUNT).into());
        assert!(recent.get_results(Height(1)).is_none());

        let root = results.build_receipt_tree().get_root();
        for receipt in &results.receipts {
            let stored_results = recent.index_stored_results(results.clone());
            let proof = stored_results.prove_receipt(&receipt.transaction_id).unwrap();
            assert!(proof.path.verify_leaf(hash_leaf_value(receipt), &root), "{receipt:?}");
            assert!(stored_results.receipt_tree.get().is_none());
        }
    }
}
