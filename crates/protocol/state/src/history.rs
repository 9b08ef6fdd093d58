//! The history entry of an executed block.

use dervanta_ledger::ExecutedBlock;
use dervanta_membership::KeyLog;
use dervanta_types::*;

/// Returns the entry of `block`. `key_log` has executed it.
pub fn build_history_entry(
    block: BlockRecord,
    ExecutedBlock { results, receipt_tree, retired_tree, draw_tree }: &ExecutedBlock,
    key_log: &KeyLog,
) -> HistoryEntry {
    let key_change = key_log.find_change(results.height);
    let retired_keys = key_change.iter().flat_map(|change| &change.removed);
    HistoryEntry {
        block: HistoryBlock::Recorded(block),
        receipt_root: receipt_tree.get_root(),
        retired_root: retired_tree.get_root(),
        draw_root: draw_tree.get_root(),
        activated_keys: key_change.map(|change| change.added.clone()).unwrap_or_default(),
        retired_groups: retired_keys.map(|key| key.group_id).collect(),
    }
}
