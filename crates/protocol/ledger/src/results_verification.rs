//! Verifies block results from an untrusted source, without executing their block.

use dervanta_types::encoding::{Versioned, decode_prefix, get_encoded_size};
use dervanta_types::{BlockResults, DrawRecord, HistoryRecord, SettledDraw};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::compute_max_entry_results_bytes;

/// Decodes the part of the versioned results in `bytes` that the proven `record` commits to. Returns
/// `None` if that part is false or incomplete.
///
/// No hash covers `draw_changes` or the ticket lists of a block of protocol version 1, so those lists
/// are empty in the returned value. Its `inclusion_distances` are unverified, and may only order a search.
pub fn decode_proven_results(bytes: &[u8], record: &HistoryRecord) -> Option<BlockResults> {
    let (height, entry) = (record.get_height(), &record.entry);
    if bytes.len() > compute_max_entry_results_bytes(entry) {
        return None;
    }
    let bytes = &mut bytes.strip_prefix(&[BlockResults::FORMAT_VERSION])?;
    let mut results = BlockResults::default();
    (results.height, results.receipts, results.retired_ids) = take_value(bytes)?;
    results.inclusion_distances = take_value(bytes)?;
    results.inclusion_distances.truncate(results.retired_ids.count_ids());
    results.finished_draws = take_value(bytes)?;
    let is_proven = results.height == height
        // A leaf omits an absent `fee`, so a `group` without one could have the bytes of a true `fee`.
        && results.receipts.iter().all(|receipt| receipt.fee.is_some() || receipt.group.is_none())
        && results.build_receipt_tree().get_root() == entry.receipt_root
        && results.build_retired_tree().get_root() == entry.retired_root
        && results.build_draw_tree().get_root() == entry.draw_root;
    if !is_proven {
        return None;
    }
    let _list_count: usize = take_value(bytes)?;
    results.settled_draws = (results.finished_draws.iter())
        .filter(|record| record.draw.status.get_payout_height() == Some(height))
        .map(|record| take_value(bytes).filter(|list| is_ticket_list_of(list, record)))
        .collect::<Option<_>>()?;
    Some(results)
}

/// Returns whether `list` is the one that the draw's record commits to.
pub fn is_ticket_list_of(list: &SettledDraw, DrawRecord { draw_id, draw }: &DrawRecord) -> bool {
    list.draw == *draw_id
        && list.purchases.len() == draw.purchase_count as usize
        && list.purchases.iter().map(|purchase| u64::from(purchase.ticket_count)).sum::<u64>()
            == u64::from(draw.ticket_count)
        && draw.ticket_list_format.hash_purchases(list.purchases.iter().copied())
            == draw.ticket_list_hash
}

/// Decodes the value at the start of `bytes`, and advances `bytes` by its canonical size.
fn take_value<T: DeserializeOwned + Serialize>(bytes: &mut &[u8]) -> Option<T> {
    let value = decode_prefix(bytes).ok()?;
    *bytes = bytes.get(get_encoded_size(&value)..)?;
    Some(value)
}
