//! The IDs of included, unexpired transactions.
//!
//! An ID covers its transaction's expiry, so the set is partitioned by expiry. Each bucket is a
//! sorted array with no spare capacity, and a block hashes only the buckets that it changes.

use std::collections::{BTreeMap, HashSet};

use crate::types::encoding::hash_value;
use crate::types::{Height, TransactionId};
use dervanta_crypto::{Hash, hash_parts};

/// Ascending IDs, as plain arrays so that they hash as one contiguous byte string.
pub(crate) type SortedIds = Vec<[u8; 32]>;

/// Returns a key with the order of the bytes of `id`, whose comparison needs no `memcmp` call.
fn get_sort_key(id: &[u8; 32]) -> (u128, u128) {
    let (halves, _) = id.as_chunks();
    (u128::from_be_bytes(halves[0]), u128::from_be_bytes(halves[1]))
}

/// The IDs with one expiry. It is never empty.
#[derive(Clone)]
struct Bucket {
    ids: SortedIds,
    hash: Hash,
}

impl Bucket {
    fn new(mut ids: SortedIds) -> Self {
        ids.shrink_to_fit();
        Self { hash: hash_parts("dervanta/replay-bucket", &[ids.as_flattened()]), ids }
    }
}

#[derive(Clone)]
pub(crate) struct ReplaySet {
    buckets: BTreeMap<Height, Bucket>,
    /// IDs of the block that is executing. Empty between blocks, and sorted before use.
    pending_ids: BTreeMap<Height, HashSet<TransactionId>>,
}

impl ReplaySet {
    pub(crate) fn new(ids_by_expiry: BTreeMap<Height, SortedIds>) -> Self {
        let buckets = ids_by_expiry.into_iter().map(|(expiry, ids)| (expiry, Bucket::new(ids)));
        Self { buckets: buckets.collect(), pending_ids: BTreeMap::new() }
    }

    /// Returns whether a committed block inserted `id`.
    pub(crate) fn contains_id(&self, id: &TransactionId, expiry: Height) -> bool {
        let key = get_sort_key(&id.0);
        (self.buckets.get(&expiry))
            .is_some_and(|bucket| bucket.ids.binary_search_by_key(&key, get_sort_key).is_ok())
    }

    /// Inserts `id`, and returns whether it was absent.
    pub(crate) fn insert_id(&mut self, id: TransactionId, expiry: Height) -> bool {
        !self.contains_id(&id, expiry) && self.pending_ids.entry(expiry).or_default().insert(id)
    }

    /// Merges the block's IDs, then removes and returns the ascending IDs that expire at `height`.
    pub(crate) fn commit_block(&mut self, height: Height) -> Vec<TransactionId> {
        for (expiry, new_ids) in std::mem::take(&mut self.pending_ids) {
            let mut ids = self.remove_bucket(expiry);
            ids.reserve_exact(new_ids.len());
            let old_count = ids.len();
            ids.extend(new_ids.into_iter().map(|id| id.0));
            ids[old_count..].sort_unstable_by_key(get_sort_key);
            // The stable sort detects the two ascending runs and merges them.
            ids.sort_by_key(get_sort_key);
            self.buckets.insert(expiry, Bucket::new(ids));
        }
        self.remove_bucket(height).into_iter().map(TransactionId).collect()
    }

    pub(crate) fn compute_hash(&self) -> Hash {
        let bucket_hashes: Vec<(Height, Hash)> =
            self.buckets.iter().map(|(&expiry, bucket)| (expiry, bucket.hash)).collect();
        hash_value("dervanta/replay-set", &bucket_hashes)
    }

    /// Returns each expiry and ID, in ascending order.
    pub(crate) fn iter_entries(&self) -> impl Iterator<Item = (Height, TransactionId)> {
        self.buckets.iter().flat_map(|(&expiry, bucket)| {
            bucket.ids.iter().map(move |&id| (expiry, TransactionId(id)))
        })
    }

    fn remove_bucket(&mut self, expiry: Height) -> SortedIds {
        self.buckets.remove(&expiry).map(|bucket| bucket.ids).unwrap_or_default()
    }
}
