//! The history and the key log of version 1 as those of version 2.

use dervanta_membership::{KeyLog, KeyUpdate};
use dervanta_types::encoding::encode;
use dervanta_types::{BlockRecord, Height, History, HistoryBlock, HistoryEntry, StatePreimage};
use dervanta_version1 as version1;

use crate::Tip;
use crate::reencoding::reencode_value;

/// Returns the entries of all heights up to `tip`, on a chain whose version 1 ends at `last_height`.
///
/// They hold no draws: the ledger lists those that have finished in the first blocks of version 2.
pub(super) fn list_history_entries(
    source: &version1::State,
    tip: &Tip,
    last_height: Height,
) -> Vec<HistoryEntry> {
    let mut entries: Vec<_> = (source.ledger.get_history().iter())
        .map(|entry| HistoryEntry {
            block: HistoryBlock::AncestorOf(last_height),
            receipt_root: entry.receipt_root,
            retired_root: entry.retired_root,
            draw_root: History::default().get_root(),
            activated_keys: Vec::new(),
            retired_groups: Vec::new(),
        })
        .collect();
    let mut terms: Vec<_> = source.membership.groups.terms.iter().collect();
    terms.sort_by_key(|term| term.key.group_id);
    let (get_index, mut active_group_count) =
        (|height: Height| height.to_index().checked_sub(1), 0);
    for term in terms {
        if let Some(index) = get_index(term.activation_height) {
            entries[index].activated_keys.push(term.key);
        }
        if let Some(index) = term.retirement_height.and_then(get_index) {
            entries[index].retired_groups.push(term.key.group_id);
        }
        let was_selectable = term.activation_height < tip.height
            && term.retirement_height.is_none_or(|height| height == tip.height);
        active_group_count += u32::from(was_selectable);
    }
    if tip.height == last_height
        && let Some((entry, beacon)) = entries.last_mut().zip(tip.beacon)
    {
        let (&Tip { block_id, timestamp_ms, .. }, group) = (tip, tip.group.get_key());
        entry.block = HistoryBlock::Recorded(BlockRecord {
            block_id,
            timestamp_ms,
            beacon,
            group,
            active_group_count,
        });
    }
    entries
}

/// Keeps every update, so that genesis keys and checkpoints of version 1 lead to later groups.
pub(super) fn migrate_key_log(source: &version1::membership::Membership) -> KeyLog {
    let log = &source.groups.key_log;
    let updates = log.updates.iter().map(|update| {
        let summary = &update.state.summary;
        let (ledger, membership_hash) = (encode(&summary.ledger), summary.membership_hash);
        KeyUpdate {
            certificate: reencode_value(&update.state.certificate),
            preimage: StatePreimage::Version1 { ledger, changes: Vec::new(), membership_hash },
            changes: reencode_value(&update.changes),
        }
    });
    let (pending_changes, head) =
        (reencode_value(&log.pending_changes), (log.change_height, log.group_keys_hash));
    KeyLog::from_version1(source.height, log.pruned_height, updates, pending_changes, head)
}
