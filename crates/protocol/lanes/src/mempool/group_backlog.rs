//! Admission control for the atomic groups that count toward a block's budget. Blocks can exhaust
//! that budget while the lanes are far from full.

use std::sync::Arc;

use dervanta_types::{Batch, Entry, TransactionId};
use foldhash::{HashMap, HashSet};

use crate::admission_limit::MAX_LIGHT_BYTES;

/// A group is overdue once this many blocks have skipped it. One skip follows any short burst.
const OVERDUE_SKIP_COUNT: u32 = 2;

#[derive(Default)]
pub(super) struct GroupBacklog {
    /// The number of blocks that have skipped each held group.
    skip_counts: HashMap<TransactionId, u32>,
    /// The highest skip count among the groups that the newest block has skipped, or 0.
    max_skip_count: u32,
    /// The size of each payer's groups in the lanes since that block.
    lane_bytes: HashMap<u32, usize>,
    /// The payers whose `lane_bytes` have exceeded [`MAX_LIGHT_BYTES`] since `max_skip_count` was 0.
    heavy_payers: Arc<HashSet<u32>>,
}

impl GroupBacklog {
    pub fn add_entry(&mut self, id: TransactionId, entry: &Entry) {
        if let Entry::Account(transaction) = entry
            && transaction.body.count_budgeted_operations() > 0
        {
            self.skip_counts.insert(id, 0);
        }
    }

    pub fn remove_entry(&mut self, id: &TransactionId) {
        self.skip_counts.remove(id);
    }

    /// Records a final block whose batches held `skipped_ids` without a receipt.
    pub fn record_block(&mut self, skipped_ids: &[TransactionId]) {
        (self.max_skip_count, self.lane_bytes) = Default::default();
        for id in skipped_ids {
            if let Some(skip_count) = self.skip_counts.get_mut(id) {
                *skip_count += 1;
                self.max_skip_count = self.max_skip_count.max(*skip_count);
            }
        }
        if self.max_skip_count == 0 {
            self.heavy_payers = Arc::default();
        }
    }

    /// Finds the heavy payers. Those of the first lanes have no skipped group, but use up the budget.
    pub fn record_batch(&mut self, batch: &Batch) {
        if self.max_skip_count == 0 {
            return;
        }
        let transactions = batch.iter_entries().filter_map(|entry| entry.into_transaction());
        for group in transactions.filter(|group| group.body.count_budgeted_operations() > 0) {
            let payer_index = group.body.get_payer().0;
            let size_bytes = self.lane_bytes.entry(payer_index).or_default();
            *size_bytes += group.body.get_signed_size();
            if *size_bytes > MAX_LIGHT_BYTES && !self.heavy_payers.contains(&payer_index) {
                Arc::make_mut(&mut self.heavy_payers).insert(payer_index);
            }
        }
    }

    /// Returns the payers whose further groups admission refuses, or `None` if it has no limit.
    pub fn find_refused_payers(&self) -> Option<Arc<HashSet<u32>>> {
        (self.max_skip_count >= OVERDUE_SKIP_COUNT).then(|| self.heavy_payers.clone())
    }
}
