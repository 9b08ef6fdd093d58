//! The history entry of an executed block.

use dervanta_ledger::{ExecutedBlock, Ledger};
use dervanta_membership::KeyLog;
use dervanta_types::*;

/// Returns the entry of `block`. `ledger` and `key_log` have executed it.
pub fn build_history_entry(
    block: BlockRecord,
    ExecutedBlock { results, receipt_tree, retired_tree }: &ExecutedBlock,
    ledger: &Ledger,
    key_log: &KeyLog,
) -> HistoryEntry {
    let key_change = key_log.find_change(results.height);
    let retired_keys = key_change.iter().flat_map(|change| &change.removed);
    HistoryEntry {
        block: HistoryBlock::Recorded(block),
        receipt_root: receipt_tree.get_root(),
        retired_root: retired_tree.get_root(),
        draw_root: compute_list_root(&list_finished_draws(ledger, results)),
        activated_keys: key_change.map(|change| change.added.clone()).unwrap_or_default(),
        retired_groups: retired_keys.map(|key| key.group_id).collect(),
    }
}

/// Returns the draws that were settled or cancelled in the block of `results`.
pub fn list_finished_draws(ledger: &Ledger, results: &BlockResults) -> Vec<DrawRecord> {
    (results.draw_changes.iter())
        .filter(|change| {
            matches!(change.status, DrawStatus::Settled { .. } | DrawStatus::Cancelled)
        })
        .filter_map(|change| {
            Some(DrawRecord { draw_id: change.draw, draw: ledger.get_draw(change.draw)? })
        })
        .collect()
}
