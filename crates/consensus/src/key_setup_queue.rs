//! Selects the dealings, reports and late complaints of one block, within its byte budget.

use std::collections::{BTreeMap, BTreeSet};

use dervanta_types::encoding::get_encoded_size;
use dervanta_types::{Entry, GroupId, TransactionId, ValidatorId, ValidatorOperation};

/// One update takes at most this fraction of the budget. The kind whose entries arrive first can
/// thus not exhaust the budget before the other kinds arrive.
const MIN_UPDATES_PER_BUDGET: usize = 2;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Report,
    LateComplaint,
    Deal,
}

/// A block has at most one entry for each key.
type Key = (ValidatorId, Kind, GroupId);

fn find_key(entry: &Entry) -> Option<Key> {
    let Entry::Validator(transaction) = entry else { return None };
    let body = &transaction.body;
    let kind = match body.operation {
        ValidatorOperation::Report { .. } => Kind::Report,
        ValidatorOperation::LateComplaint { .. } => Kind::LateComplaint,
        _ => Kind::Deal,
    };
    Some((body.validator, kind, body.operation.get_group_id()?))
}

/// The entries of one kind.
#[derive(Default)]
struct KindQueue {
    /// Smallest first, so that padded entries cannot displace correct ones.
    entries: BTreeMap<(usize, TransactionId), Entry>,
    queued_bytes: usize,
    selected_bytes: usize,
}

pub(crate) struct KeySetupQueue {
    budget_bytes: usize,
    keys: BTreeSet<Key>,
    /// Indexed by [`Kind`].
    queues: [KindQueue; 3],
}

impl KeySetupQueue {
    pub fn new(budget_bytes: u32) -> Self {
        Self {
            budget_bytes: budget_bytes as usize,
            keys: BTreeSet::new(),
            queues: Default::default(),
        }
    }

    /// Charges the key-setup entries of an adopted batch, and returns whether all of them fit. If
    /// they do not, nothing is charged.
    pub fn adopt_entries(&mut self, entries: &[Entry]) -> bool {
        let (mut sizes, mut remaining_bytes) = (BTreeMap::new(), self.get_remaining_bytes());
        for (key, entry) in entries.iter().filter_map(|entry| Some((find_key(entry)?, entry))) {
            let size_bytes = get_encoded_size(entry);
            if size_bytes > remaining_bytes
                || self.keys.contains(&key)
                || sizes.insert(key, size_bytes).is_some()
            {
                return false;
            }
            remaining_bytes -= size_bytes;
        }
        for (key, size_bytes) in sizes {
            self.keys.insert(key);
            self.queues[key.1 as usize].selected_bytes += size_bytes;
        }
        true
    }

    /// Takes `entry` if it belongs to key setup, and otherwise returns it. Each kind queues at most
    /// one budget.
    pub fn offer_entry(&mut self, id: TransactionId, entry: Entry) -> Option<Entry> {
        let Some(key) = find_key(&entry) else { return Some(entry) };
        if self.keys.insert(key) {
            let (queue, size_bytes) = (&mut self.queues[key.1 as usize], get_encoded_size(&entry));
            queue.entries.insert((size_bytes, id), entry);
            queue.queued_bytes += size_bytes;
            while queue.queued_bytes > self.budget_bytes
                && let Some(((size_bytes, _), _)) = queue.entries.pop_last()
            {
                queue.queued_bytes -= size_bytes;
            }
        }
        None
    }

    /// Returns one update's entries with their sizes. Each comes from the kind that has used the
    /// fewest bytes.
    pub fn select_entries(&mut self) -> Vec<(TransactionId, Entry, usize)> {
        let (mut entries, mut update_bytes) = (Vec::new(), 0);
        while update_bytes < self.budget_bytes / MIN_UPDATES_PER_BUDGET {
            let remaining_bytes = self.get_remaining_bytes();
            let queues = self.queues.iter_mut().filter(|queue| {
                queue.entries.keys().next().is_some_and(|(size, _)| *size <= remaining_bytes)
            });
            let Some(queue) = queues.min_by_key(|queue| queue.selected_bytes) else { break };
            let Some(((size_bytes, id), entry)) = queue.entries.pop_first() else { break };
            queue.queued_bytes -= size_bytes;
            queue.selected_bytes += size_bytes;
            update_bytes += size_bytes;
            entries.push((id, entry, size_bytes));
        }
        entries
    }

    fn get_remaining_bytes(&self) -> usize {
        self.budget_bytes - self.queues.iter().map(|queue| queue.selected_bytes).sum::<usize>()
    }
}

#[cfg(test)]
mod tests;
