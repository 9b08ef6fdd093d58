//! The IDs of included, unexpired transactions.
//!
//! An ID covers its transaction's expiry, so the set has one bucket for each expiry, in a sparse
//! tree. A bucket is a list of immutable sorted runs. A block appends one run to each bucket that it
//! changes, and so hashes only its own IDs.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BTreeMap, BinaryHeap};
use std::sync::Arc;

use dervanta_crypto::merkle::hash_leaf;
use dervanta_crypto::{Hash, hash_parts};
use dervanta_types::encoding::encode;
use dervanta_types::{
    BlockResults, Height, ProtocolVersion, ReplayEntry, RetiredIds, TransactionId,
};

use crate::prefetch::prefetch_value;
use crate::stack_map::StackMap;
use crate::tree::{FANOUT, LeafUpdate, MAX_LEAF_COUNT, Tree};

/// Maximum number of IDs with one expiry, which one block retires.
pub(crate) const MAX_BUCKET_LENGTH: usize = 5_000_000;
/// Number of IDs at which a bucket admits only transactions within the default validity. The rest
/// of the bucket exceeds what the blocks of that time hold, so nobody can fill it in advance.
pub(crate) const EARLY_BUCKET_LENGTH: usize = 500_000;
/// Runs beyond this number merge while they are of similar length, so a bucket has a few dozen at most.
const UNMERGED_RUN_COUNT: usize = 4;
/// From version 3, no merge yields a longer run. A merge copies runs that the parent state still holds.
const MAX_MERGED_RUN_LENGTH: usize = 1 << 19;

/// An ID as two big-endian integers. It has the ID's order, and is faster to compare and to hash.
type IdKey = (u128, u128);

/// Returns the key of the ID at the start of `bytes`.
fn get_id_key<const LENGTH: usize>(bytes: &[u8; LENGTH]) -> IdKey {
    let (halves, _) = bytes.as_chunks();
    (u128::from_be_bytes(halves[0]), u128::from_be_bytes(halves[1]))
}

fn build_entry((high, low): IdKey, inclusion_distance: u32) -> ReplayEntry {
    let mut entry = [0; 36];
    entry[..16].copy_from_slice(&high.to_be_bytes());
    entry[16..32].copy_from_slice(&low.to_be_bytes());
    entry[32..].copy_from_slice(&inclusion_distance.to_le_bytes());
    entry
}

fn split_entry(entry: &ReplayEntry) -> (TransactionId, u32) {
    let [id @ .., byte_0, byte_1, byte_2, byte_3] = *entry;
    (TransactionId(id), u32::from_le_bytes([byte_0, byte_1, byte_2, byte_3]))
}

/// Entries in ascending order.
pub(crate) struct Run {
    pub entries: Arc<Vec<ReplayEntry>>,
    pub hash: Hash,
    /// A Bloom filter of 16 bits for each entry. Nearly every ID that a block looks up is new, and
    /// this saves the cache misses of a binary search for 99% of those.
    filter: Vec<u64>,
}

/// Returns the index of the word for `id` in a filter of `word_count`, and its bits in that word.
fn locate_filter_bits(id: &TransactionId, word_count: usize) -> (usize, u64) {
    let bits = u64::from_be_bytes(id.0.as_chunks().0[0]);
    let mask = [0, 6, 12].iter().fold(0, |mask, shift| mask | 1 << ((bits >> shift) % 64));
    // The word index ascends with the ID, so a run fills its filter sequentially.
    ((((bits >> 32) * word_count as u64) >> 32) as usize, mask)
}

impl Run {
    pub fn new(entries: Vec<ReplayEntry>) -> Arc<Self> {
        let mut filter = vec![0; 1 + entries.len() / 4];
        for entry in &entries {
            let (index, mask) = locate_filter_bits(&split_entry(entry).0, filter.len());
            filter[index] |= mask;
        }
        let hash = hash_parts("dervanta/replay-run", &[entries.as_flattened()]);
        Arc::new(Self { entries: Arc::new(entries), hash, filter })
    }

    fn find_inclusion_distance(&self, id: &TransactionId) -> Option<u32> {
        let (word_index, mask) = locate_filter_bits(id, self.filter.len());
        if self.filter[word_index] & mask != mask {
            return None;
        }
        let key = get_id_key(&id.0);
        let index = self.entries.binary_search_by_key(&key, get_id_key).ok()?;
        Some(split_entry(&self.entries[index]).1)
    }
}

/// The IDs with one expiry.
#[derive(Clone, Default)]
pub(crate) struct Bucket {
    pub runs: Vec<Arc<Run>>,
}

impl Bucket {
    /// Returns the bucket's leaf: the length and the hash of each run.
    pub fn encode_leaf(&self) -> Vec<u8> {
        encode(&Vec::from_iter(self.runs.iter().map(|run| (run.entries.len(), run.hash))))
    }

    fn count_ids(&self) -> usize {
        self.runs.iter().map(|run| run.entries.len()).sum()
    }

    fn append_entries(&mut self, mut entries: Vec<ReplayEntry>, version: ProtocolVersion) {
        let max_length =
            if version.limits_replay_runs() { MAX_MERGED_RUN_LENGTH } else { usize::MAX };
        entries.sort_unstable_by_key(get_id_key);
        let (mut merged_runs, mut entry_count) = (Vec::new(), entries.len());
        while self.runs.len() >= UNMERGED_RUN_COUNT
            && let Some(run) = self.runs.pop_if(|run| {
                run.entries.len() < 2 * entry_count && run.entries.len() + entry_count <= max_length
            })
        {
            entry_count += run.entries.len();
            merged_runs.push(run);
        }
        if !merged_runs.is_empty() {
            let runs = merged_runs.iter().map(|run| &run.entries[..]).chain([&entries[..]]);
            let runs = Vec::from_iter(runs);
            entries = merge_runs(&runs)
                .map(|(run_index, entry_index)| runs[run_index][entry_index])
                .collect();
        }
        self.runs.push(Run::new(entries));
    }
}

/// Returns the run index and the entry index of all entries of `runs`, in ascending order of ID.
fn merge_runs(runs: &[&[ReplayEntry]]) -> impl Iterator<Item = (usize, usize)> {
    let get_cursor = move |run_index: usize, entry_index: usize| {
        let key = get_id_key(runs[run_index].get(entry_index)?);
        Some(Reverse((key, run_index, entry_index)))
    };
    let mut cursors: BinaryHeap<_> =
        (0..runs.len()).filter_map(|run_index| get_cursor(run_index, 0)).collect();
    let entry_count: usize = runs.iter().map(|run| run.len()).sum();
    (0..entry_count).map(move |_| {
        let mut cursor = cursors.peek_mut().expect("the runs have entry_count entries");
        let Reverse((_, run_index, entry_index)) = *cursor;
        match get_cursor(run_index, entry_index + 1) {
            Some(next_cursor) => *cursor = next_cursor,
            None => _ = PeekMut::pop(cursor),
        }
        (run_index, entry_index)
    })
}

#[derive(Clone)]
pub(crate) struct ReplaySet {
    /// The leaf at each expiry is its bucket.
    buckets: Tree<[Bucket; FANOUT]>,
    id_count: u64,
    /// IDs of the block that is executing.
    pending_ids: BTreeMap<Height, PendingIds>,
}

/// The uncommitted IDs with one expiry.
#[derive(Clone)]
struct PendingIds {
    ids: StackMap<IdKey, ()>,
    /// A copy of the committed bucket, which takes twelve dependent loads to find in the tree.
    bucket: Bucket,
}

impl Default for ReplaySet {
    fn default() -> Self {
        let buckets = Tree::with_empty_leaves(MAX_LEAF_COUNT);
        Self { buckets, id_count: 0, pending_ids: BTreeMap::new() }
    }
}

/// The committed and the pending IDs with one expiry.
pub(crate) struct BucketView<'a> {
    runs: &'a [Arc<Run>],
    pending_ids: Option<&'a StackMap<IdKey, ()>>,
}

impl BucketView<'_> {
    pub fn count_ids(&self) -> usize {
        let lengths = self.runs.iter().map(|run| run.entries.len());
        lengths.chain(self.pending_ids.map(StackMap::count_entries)).sum()
    }

    /// Prefetches the memory that [`Self::contains_id`] reads for a new `id`.
    pub fn prefetch_id(&self, id: &TransactionId) {
        self.pending_ids.inspect(|ids| ids.prefetch_key(&get_id_key(&id.0)));
        for run in self.runs {
            prefetch_value(&run.filter[locate_filter_bits(id, run.filter.len()).0]);
        }
    }

    pub fn contains_id(&self, id: &TransactionId) -> bool {
        self.pending_ids.is_some_and(|ids| ids.find_entry(&get_id_key(&id.0)).is_some())
            || self.find_inclusion_distance(id).is_some()
    }

    /// Returns the distance from the committed block that included `id` to the expiry.
    pub fn find_inclusion_distance(&self, id: &TransactionId) -> Option<u32> {
        self.runs.iter().find_map(|run| run.find_inclusion_distance(id))
    }
}

impl ReplaySet {
    pub fn get_buckets(&self) -> &Tree<[Bucket; FANOUT]> {
        &self.buckets
    }

    /// Returns the number of committed IDs.
    pub fn get_id_count(&self) -> u64 {
        self.id_count
    }

    /// Returns the committed IDs, ascending.
    pub fn list_ids(&self) -> Vec<TransactionId> {
        let runs = self.buckets.iter_leaves(0).flat_map(|(_, bucket)| &bucket.runs);
        let mut ids = Vec::with_capacity(self.id_count as usize);
        ids.extend(runs.flat_map(|run| run.entries.iter()).map(|entry| split_entry(entry).0));
        ids.sort_unstable();
        ids
    }

    pub fn get_bucket(&self, expiry: Height) -> BucketView<'_> {
        let pending = self.pending_ids.get(&expiry);
        let bucket =
            pending.map(|pending| &pending.bucket).or_else(|| self.buckets.get_leaf(expiry.0));
        BucketView {
            runs: bucket.map_or(&[], |bucket| &bucket.runs),
            pending_ids: pending.map(|pending| &pending.ids),
        }
    }

    /// Inserts an `id` that is not in the set.
    pub fn insert_id(&mut self, id: TransactionId, expiry: Height) {
        let pending = self.pending_ids.entry(expiry).or_insert_with(|| PendingIds {
            ids: StackMap::default(),
            bucket: self.buckets.get_leaf(expiry.0).cloned().unwrap_or_default(),
        });
        pending.ids.push_entry(get_id_key(&id.0), ());
    }

    /// Commits the inserted IDs as included at `height`, or at their expiry if that is unknown,
    /// under the protocol `version`.
    pub fn commit_ids(&mut self, height: Option<Height>, version: ProtocolVersion) {
        let mut pending_ids = std::mem::take(&mut self.pending_ids);
        let expiries: Vec<_> = pending_ids.keys().map(|expiry| expiry.0).collect();
        self.edit_buckets(&expiries, |bucket| {
            let (expiry, PendingIds { ids, .. }) =
                pending_ids.pop_first().expect("each expiry has IDs");
            let distance = (expiry.0 - height.unwrap_or(expiry).0) as u32;
            let ids = ids.into_entries();
            bucket.append_entries(
                ids.iter().map(|&(key, ())| build_entry(key, distance)).collect(),
                version,
            );
        });
    }

    /// Moves the IDs that expire at the height of `results` there.
    pub fn retire_ids(&mut self, results: &mut BlockResults) {
        self.edit_buckets(&[results.height.0], |bucket| {
            let Bucket { runs } = std::mem::take(bucket);
            let entries = Vec::from_iter(runs.iter().map(|run| &run.entries[..]));
            let describe_entry = |(run_index, entry_index): (usize, usize)| {
                let location = u32::try_from(entry_index * runs.len() + run_index)
                    .expect("MAX_BUCKET_LENGTH times the run count is below 2^32");
                (location, split_entry(&entries[run_index][entry_index]).1)
            };
            let (locations, distances) = merge_runs(&entries).map(describe_entry).unzip();
            let runs = runs.iter().map(|run| run.entries.clone()).collect();
            results.retired_ids = RetiredIds::Shared { runs, locations };
            results.inclusion_distances = distances;
        });
    }

    /// Applies `edit` to the bucket of each of the ascending `expiries`, while no ID is pending.
    pub fn edit_buckets(&mut self, expiries: &[u64], mut edit: impl FnMut(&mut Bucket)) {
        debug_assert!(self.pending_ids.is_empty(), "pending_ids has copies of buckets");
        let updates = Vec::from_iter(expiries.iter().map(|&expiry| {
            let mut bucket = self.buckets.get_leaf(expiry).cloned().unwrap_or_default();
            self.id_count -= bucket.count_ids() as u64;
            edit(&mut bucket);
            self.id_count += bucket.count_ids() as u64;
            (expiry, LeafUpdate { hash: hash_leaf(&bucket.encode_leaf()), value: bucket })
        }));
        self.buckets.set_leaves(updates);
    }
}

#[cfg(test)]
mod tests {
    use dervanta_crypto::hash_bytes;

    use super::*;

    #[test]
    fn version_3_merges_runs_only_up_to_the_maximum_length() {
        const HALF: usize = MAX_MERGED_RUN_LENGTH / 2;
        let expiry = Height(9);
        for (version, expected_lengths) in [(2, &[4 * HALF][..]), (3, &[2 * HALF; 2][..])] {
            let (mut set, mut indices) = (ReplaySet::default(), 0_u64..);
            for (height, id_count) in (1..).zip([1, 1, 1, HALF, HALF, HALF, HALF]) {
                for index in indices.by_ref().take(id_count) {
                    set.insert_id(TransactionId(hash_bytes(&[&index.to_le_bytes()]).0), expiry);
                }
                set.commit_ids(Some(Height(height)), ProtocolVersion::from_number(version));
            }
            let lengths = set.get_bucket(expiry).runs[3..].iter().map(|run| run.entries.len());
            assert_eq!(Vec::from_iter(lengths), expected_lengths);
        }
    }

    #[test]
    fn small_blocks_neither_copy_a_large_run_nor_accumulate_runs() {
        let expiry = Height(5_000);
        let create_id = |index: u64| TransactionId(hash_bytes(&[&index.to_le_bytes()]).0);
        let mut set = ReplaySet::default();
        (10_000..20_000).for_each(|index| set.insert_id(create_id(index), expiry));
        set.commit_ids(Some(Height(1)), ProtocolVersion::V3);
        let large_run = set.get_bucket(expiry).runs[0].clone();
        for height in 2..1_000 {
            set.insert_id(create_id(height), expiry);
            set.commit_ids(Some(Height(height)), ProtocolVersion::V3);
            assert!(set.get_bucket(expiry).runs.len() <= UNMERGED_RUN_COUNT + 10);
        }
        let bucket = set.get_bucket(expiry);
        assert!(Arc::ptr_eq(&bucket.runs[0], &large_run));
        for height in 2..1_000 {
            let expected_distance = (expiry.0 - height) as u32;
            assert_eq!(bucket.find_inclusion_distance(&create_id(height)), Some(expected_distance));
        }
    }
}
