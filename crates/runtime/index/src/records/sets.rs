//! Ordered sets that file IDs under the values of a filter.

use std::collections::BTreeSet;

use dervanta_ledger::RecordChange;

/// An ID under two optional filters.
pub(crate) type FilterKey<A, B> = ((Option<A>, Option<B>), u64);

/// Returns the keys of `id` for each combination of two optional filters.
pub(super) fn list_filter_keys<A: Copy, B: Copy>(
    first: A,
    second: B,
    id: u64,
) -> [FilterKey<A, B>; 4] {
    let (first, second) = (Some(first), Some(second));
    [(None, None), (first, None), (None, second), (first, second)].map(|scope| (scope, id))
}

/// Returns the IDs of `scope` from `start`, descending.
pub(crate) fn iter_newest_ids<S: Copy + Ord>(
    set: &BTreeSet<(S, u64)>,
    scope: S,
    start: Option<u64>,
) -> impl Iterator<Item = u64> {
    set.range((scope, 0)..=(scope, start.unwrap_or(u64::MAX))).rev().map(|key| key.1)
}

/// Replaces the entries of the old record with those of the new one.
pub(super) fn update_set<R, K: Ord, I: IntoIterator<Item = K>>(
    set: &mut BTreeSet<K>,
    RecordChange { id, old, new }: &RecordChange<R>,
    list_entries: impl Fn(u64, &R) -> I,
) {
    for entry in old.iter().flat_map(|record| list_entries(*id, record)) {
        set.remove(&entry);
    }
    set.extend(new.iter().flat_map(|record| list_entries(*id, record)));
}
