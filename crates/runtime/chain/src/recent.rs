//! The in-memory index of the newest blocks.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use dervanta_crypto::merkle::MerkleTree;
use dervanta_ledger::{ExecutedBlock, Ledger, RetiredTree};
use dervanta_types::api::{BeaconResponse, BlockResponse};
use dervanta_types::encoding::get_encoded_size;
use dervanta_types::{
    BlockResults, DrawRecord, DrawStatus, GroupOutcome, Height, LeafProof, Receipt, TransactionId,
    hash_leaf_value,
};
use vers_vecs::EliasFanoVec;

use crate::stored_ids::StoredIds;

/// Number of newest blocks whose headers and receipt ID prefixes are in memory.
pub(super) const RECENT_BLOCK_COUNT: usize = 128;
/// Maximum size of the results that stay in memory: about 60,000 receipts and as many retired IDs.
const MAX_CACHED_BYTES: usize = 12 << 20;
/// Number of newest results that stay whatever their size. Until the tip has its state certificate,
/// the newest provable receipts are those of its parent.
const MIN_CACHED_BLOCK_COUNT: usize = 2;
/// A receipt's share of `receipt_index` and `receipt_tree`.
const RECEIPT_INDEX_BYTES: usize = 72;
/// A finished draw's share of `draw_tree`.
const DRAW_TREE_BYTES: usize = 64;
/// A retired ID's entry of the replay set, and its location.
const RETIRED_ID_BYTES: usize = 40;
/// A retired ID's share of `retired_tree`.
const RETIRED_TREE_BYTES: usize = 4;

/// The neighbors of an ID in a block's retired IDs: its predecessor and its successor.
pub(super) type RetiredNeighbors = [Option<LeafProof<TransactionId>>; 2];

/// A block's results, with what it takes to find and prove their entries.
pub(super) struct IndexedResults {
    pub results: Arc<BlockResults>,
    /// Imported results lack `draw_changes`, and their `inclusion_distances` are unverified.
    pub is_imported: bool,
    /// The ID prefix and the index of each receipt, ascending.
    receipt_index: Vec<(u32, u32)>,
    receipt_tree: OnceLock<MerkleTree>,
    retired_tree: OnceLock<RetiredTree>,
    draw_tree: OnceLock<MerkleTree>,
    /// The heap size, once all trees are built.
    pub size_bytes: usize,
    /// If this is set, `results.retired_ids` is empty and the IDs are read from the disk.
    stored_ids: Option<StoredIds>,
}

impl From<BlockResults> for IndexedResults {
    fn from(results: BlockResults) -> Self {
        let prefixes = results.receipts.iter().map(|receipt| get_prefix(&receipt.transaction_id));
        let mut receipt_index: Vec<_> = prefixes.zip(0..).collect();
        receipt_index.sort_unstable();
        let (receipt_tree, retired_tree, draw_tree) = Default::default();
        Self {
            size_bytes: compute_heap_bytes(&results),
            results: Arc::new(results),
            receipt_index,
            receipt_tree,
            retired_tree,
            draw_tree,
            stored_ids: None,
            is_imported: false,
        }
    }
}

impl From<ExecutedBlock> for IndexedResults {
    /// Few blocks prove an expiry, so the tree of the retired IDs is built again on demand.
    fn from(ExecutedBlock { results, receipt_tree, .. }: ExecutedBlock) -> Self {
        Self { receipt_tree: receipt_tree.into(), ..results.into() }
    }
}

impl IndexedResults {
    pub fn with_stored_ids(results: BlockResults, ids: StoredIds) -> Self {
        let results = Self::from(results);
        let size_bytes = results.size_bytes + ids.id_count * RETIRED_TREE_BYTES;
        Self { stored_ids: Some(ids), size_bytes, ..results }
    }

    pub fn from_imported(results: BlockResults) -> Self {
        Self { is_imported: true, ..results.into() }
    }

    pub fn has_stored_ids(&self) -> bool {
        self.stored_ids.is_some()
    }

    /// Proves the receipt of `id`, if the block has one.
    pub fn prove_receipt(&self, id: &TransactionId) -> Option<LeafProof<Receipt>> {
        let prefix = get_prefix(id);
        let start = self.receipt_index.partition_point(|entry| entry.0 < prefix);
        let index = (self.receipt_index[start..].iter())
            .take_while(|entry| entry.0 == prefix)
            .map(|entry| entry.1 as usize)
            .find(|&index| self.results.receipts[index].transaction_id == *id)?;
        let tree = self.receipt_tree.get_or_init(|| self.results.build_receipt_tree());
        Some(LeafProof {
            leaf: self.results.receipts[index].clone(),
            path: tree.prove_leaf(index)?,
        })
    }

    /// Proves the entry `index` of `finished_draws`.
    pub fn prove_draw_record(&self, index: usize) -> Option<LeafProof<DrawRecord>> {
        let records = &self.results.finished_draws;
        let build_tree = || MerkleTree::from_leaves(records.iter().map(hash_leaf_value));
        let path = self.draw_tree.get_or_init(build_tree).prove_leaf(index)?;
        Some(LeafProof { leaf: records[index].clone(), path })
    }

    /// Performs [`slice::binary_search`] on the retired IDs. Returns `None` if a disk read fails.
    pub fn search_retired_ids(&self, id: &TransactionId) -> Option<Result<usize, usize>> {
        let (mut start, mut end) = (0, self.count_retired_ids());
        while start < end {
            let index = usize::midpoint(start, end);
            match self.read_retired_ids(index..index + 1)?[0].cmp(id) {
                Ordering::Less => start = index + 1,
                Ordering::Equal => return Some(Ok(index)),
                Ordering::Greater => end = index,
            }
        }
        Some(Err(start))
    }

    /// Proves the retired IDs before and at `successor_index`. Returns `None` if a disk read fails.
    pub fn prove_neighbors(&self, successor_index: usize) -> Option<RetiredNeighbors> {
        let id_count = self.count_retired_ids();
        let read_ids = |indices| self.read_retired_ids(indices);
        // A failed read leaves the cell empty, so the next request builds the tree again.
        if self.retired_tree.get().is_none() {
            _ = self.retired_tree.set(RetiredTree::from_reader(id_count, read_ids)?);
        }
        let tree = self.retired_tree.get()?;
        let prove_neighbor = |index: Option<usize>| match index.filter(|&index| index < id_count) {
            Some(index) => tree.prove_id_with_reader(index, read_ids).map(Some),
            None => Some(None),
        };
        Some([
            prove_neighbor(successor_index.checked_sub(1))?,
            prove_neighbor(Some(successor_index))?,
        ])
    }

    fn read_retired_ids(&self, indices: Range<usize>) -> Option<Vec<TransactionId>> {
        match &self.stored_ids {
            Some(stored_ids) => stored_ids.read_ids(indices),
            None => self.results.retired_ids.read_ids(indices),
        }
    }

    fn count_retired_ids(&self) -> usize {
        self.stored_ids.as_ref().map_or(self.results.retired_ids.count_ids(), |ids| ids.id_count)
    }
}

/// Returns the heap size of `results` and of their [`IndexedResults`].
fn compute_heap_bytes(results: &BlockResults) -> usize {
    let BlockResults {
        height: _,
        receipts,
        retired_ids,
        inclusion_distances,
        finished_draws,
        settled_draws,
        draw_changes,
    } = results;
    let get_winner_bytes = |status: &DrawStatus| match status {
        DrawStatus::Settled { winners, .. } => size_of_val(&winners[..]),
        _ => 0,
    };
    let get_group_bytes = |group: &GroupOutcome| match group {
        GroupOutcome::Applied(created) => size_of_val(group) + size_of_val(&created[..]),
        GroupOutcome::Failed { .. } => size_of_val(group),
    };
    sum_bytes(receipts, |receipt| {
        RECEIPT_INDEX_BYTES + receipt.group.as_deref().map_or(0, get_group_bytes)
    }) + retired_ids.count_ids() * (RETIRED_ID_BYTES + RETIRED_TREE_BYTES)
        + size_of_val(&inclusion_distances[..])
        + sum_bytes(finished_draws, |DrawRecord { draw, .. }| {
            DRAW_TREE_BYTES
                + draw.terms.name.len()
                + size_of_val(&draw.terms.prizes[..])
                + sum_bytes(&draw.rules, get_encoded_size)
                + get_winner_bytes(&draw.status)
        })
        + sum_bytes(settled_draws, |settled| size_of_val(&settled.purchases[..]))
        + sum_bytes(draw_changes, |change| get_winner_bytes(&change.status))
}

/// Returns the size of `values` and of what each of them owns.
fn sum_bytes<T>(values: &[T], get_owned_bytes: impl Fn(&T) -> usize) -> usize {
    size_of_val(values) + values.iter().map(get_owned_bytes).sum::<usize>()
}

/// Data of at most [`RECENT_BLOCK_COUNT`] blocks. Whatever is absent is read from the disk.
#[derive(Clone, Default)]
pub(super) struct RecentBlocks {
    descriptions: BTreeMap<Height, Arc<(BlockResponse, BeaconResponse)>>,
    /// The ascending ID prefixes of each block's receipts, in 17 to 20 bits each for large blocks.
    prefixes: BTreeMap<Height, Arc<EliasFanoVec>>,
    results: BTreeMap<Height, Arc<IndexedResults>>,
    /// The unexpired IDs at this tip, in the form of retired IDs, from their first request.
    unexpired_ids: Arc<OnceLock<IndexedResults>>,
}

impl RecentBlocks {
    pub fn insert_description(&mut self, block: BlockResponse, beacon: BeaconResponse) {
        insert_bounded(&mut self.descriptions, block.height, Arc::new((block, beacon)));
    }

    pub fn insert_results(&mut self, results: IndexedResults) {
        let height = results.results.height;
        self.unexpired_ids = Arc::default();
        let prefixes = Vec::from_iter(results.receipt_index.iter().map(|entry| entry.0.into()));
        insert_bounded(&mut self.prefixes, height, Arc::new(EliasFanoVec::from_slice(&prefixes)));
        insert_bounded(&mut self.results, height, Arc::new(results));
        let mut size_bytes: usize = self.results.values().map(|entry| entry.size_bytes).sum();
        while size_bytes > MAX_CACHED_BYTES && self.results.len() > MIN_CACHED_BLOCK_COUNT {
            size_bytes -= self.results.pop_first().map_or(0, |(_, entry)| entry.size_bytes);
        }
    }

    pub fn get_description(&self, height: Height) -> Option<&(BlockResponse, BeaconResponse)> {
        self.descriptions.get(&height).map(Arc::as_ref)
    }

    pub fn get_results(&self, height: Height) -> Option<&Arc<IndexedResults>> {
        self.results.get(&height)
    }

    /// Proves that `id` is not among the unexpired IDs of `ledger`, which is that of this tip.
    pub fn prove_absence(&self, ledger: &Ledger, id: &TransactionId) -> Option<RetiredNeighbors> {
        let ids = self.unexpired_ids.get_or_init(|| {
            let retired_ids = ledger.list_unexpired_ids().into();
            BlockResults { retired_ids, ..BlockResults::default() }.into()
        });
        ids.prove_neighbors(ids.search_retired_ids(id)?.err()?)
    }

    /// Returns whether the cached results of a block above `height` hold a receipt of `id`.
    pub fn has_receipt_above(&self, height: Height, id: &TransactionId) -> bool {
        self.results
            .range(height.get_next()..)
            .any(|(_, results)| results.prove_receipt(id).is_some())
    }

    /// Returns whether the block may hold a receipt of `id`, or `None` if it is not indexed.
    pub fn may_contain_receipt(&self, height: Height, id: &TransactionId) -> Option<bool> {
        let prefix = get_prefix(id).into();
        Some(self.prefixes.get(&height)?.predecessor(prefix) == Some(prefix))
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
    use std::collections::BTreeSet;

    use dervanta_crypto::hash_bytes;
    use dervanta_types::encoding::encode_versioned;
    use dervanta_types::{AccountId, ChainId, Created, DrawChange, DrawId, Outcome, Winner};

    use super::*;
    use crate::store::Store;

    fn create_results(height: u64, ids: &[TransactionId]) -> IndexedResults {
        let outcome = Outcome::Applied(Created::Nothing);
        let create_receipt =
            |&transaction_id| Receipt { transaction_id, outcome, fee: None, group: None };
        let receipts = ids.iter().map(create_receipt).collect();
        BlockResults { height: Height(height), receipts, ..BlockResults::default() }.into()
    }

    /// The first `equal_byte_count` bytes are 7 in nine of ten IDs, as a sender can arrange.
    fn create_ids(id_count: usize, equal_byte_count: usize) -> Vec<TransactionId> {
        Vec::from_iter((0..id_count).map(|index| {
            let mut id = TransactionId(hash_bytes(&[&index.to_le_bytes()]).0);
            id.0[..if index % 10 == 9 { 0 } else { equal_byte_count }].fill(7);
            id
        }))
    }

    #[test]
    fn compressed_prefixes_match_exactly_at_any_count_and_distribution() {
        for receipt_count in [0, 1, 2, 9, 64, 1_000, 20_000] {
            for equal_byte_count in 0..=4 {
                let ids = create_ids(2 * receipt_count + 10, equal_byte_count);
                let mut recent = RecentBlocks::default();
                recent.insert_results(create_results(1, &ids[..receipt_count]));
                let prefixes: BTreeSet<_> = ids[..receipt_count].iter().map(get_prefix).collect();
                for id in ids.iter().chain(&[0, 255].map(|byte| TransactionId([byte; 32]))) {
                    let is_expected = prefixes.contains(&get_prefix(id));
                    assert_eq!(recent.may_contain_receipt(Height(1), id), Some(is_expected));
                }
            }
        }
    }

    #[test]
    fn large_record_yields_the_same_proofs_without_loading_its_retired_ids() {
        const ID_COUNT: usize = 1_050_003;
        let create_id = |value: usize| {
            let mut id = TransactionId([0; 32]);
            id.0[..8].copy_from_slice(&(value as u64).to_be_bytes());
            id
        };
        // The receipts exceed the initial prefix.
        let expected_results = BlockResults {
            inclusion_distances: (0..ID_COUNT as u32).map(|index| index % 200).collect(),
            draw_changes: vec![DrawChange { draw: DrawId(7), status: DrawStatus::Open }],
            ..(*create_results(300, &create_ids(40_000, 0)).results).clone()
        };
        let retired_ids = Vec::from_iter((0..ID_COUNT).map(|index| create_id(2 * index + 1)));
        let results =
            BlockResults { retired_ids: retired_ids.clone().into(), ..expected_results.clone() };
        let directory = tempfile::tempdir().unwrap();
        let store = Store::open(directory.path(), &ChainId([0; 32]), false).unwrap();
        store.write_results(&results).unwrap();
        assert!(store.logs.read_results_bytes(Height(300)) == Some(encode_versioned(&results)));

        let loaded = store.decode_indexed_results(Height(300)).unwrap();
        assert_eq!(loaded.results.retired_ids.count_ids(), 0);
        assert!(*loaded.results == expected_results, "a field other than retired_ids differs");
        let whole_tree = results.build_retired_tree();
        let prove_id = |index| {
            Some(LeafProof { path: whole_tree.prove_leaf(index)?, leaf: retired_ids[index] })
        };
        for index in [0, 1, 16, 4_096, 777_777, ID_COUNT - 1, ID_COUNT] {
            for id in [2 * index, 2 * index + 1].map(create_id) {
                assert_eq!(loaded.search_retired_ids(&id), Some(retired_ids.binary_search(&id)));
            }
            let expected_neighbors = [index.checked_sub(1).and_then(prove_id), prove_id(index)];
            assert_eq!(loaded.prove_neighbors(index), Some(expected_neighbors));
        }

        // A read that fails once does not disable the proofs.
        let mut entries = std::fs::read_dir(directory.path().join("results")).unwrap();
        let segment_path = entries.next().unwrap().unwrap().path();
        let mut bytes = std::fs::read(&segment_path).unwrap();
        let reloaded = store.decode_indexed_results(Height(300)).unwrap();
        std::fs::write(&segment_path, []).unwrap();
        assert_eq!(reloaded.prove_neighbors(0), None);
        std::fs::write(&segment_path, &bytes).unwrap();
        assert_eq!(reloaded.prove_neighbors(0), Some([None, prove_id(0)]));

        // The checksum still covers the retired IDs.
        bytes[20 << 20] ^= 1;
        std::fs::write(&segment_path, bytes).unwrap();
        assert!(store.decode_indexed_results(Height(300)).is_none());
    }

    #[test]
    fn counts_winners_towards_the_size_of_results() {
        let winners = vec![Winner { ticket: 0, account: AccountId(0) }; 12_000];
        let status = DrawStatus::Settled { closing_height: Height(0), winners };
        let create_settlement = |height| {
            let draw_changes = vec![DrawChange { draw: DrawId(0), status: status.clone() }; 44];
            IndexedResults::from(BlockResults {
                height: Height(height),
                draw_changes,
                ..BlockResults::default()
            })
        };
        let mut recent = RecentBlocks::default();
        (1..=8).for_each(|height| recent.insert_results(create_settlement(height)));
        assert_eq!(Vec::from_iter(recent.results.keys().copied()), [Height(7), Height(8)]);
    }

    #[test]
    fn keeps_two_large_blocks() {
        let (mut recent, ids) = (RecentBlocks::default(), create_ids(120_000, 0));
        (1..=3).for_each(|height| recent.insert_results(create_results(height, &ids)));
        assert_eq!(Vec::from_iter(recent.results.keys().copied()), [Height(2), Height(3)]);
    }
}
