//! Admission control for the atomic groups that count toward a block's budget. Blocks can exhaust
//! that budget while the lanes are far from full.
//!
//! A *busy period* is a sequence of blocks that spend the budget and skip groups. A skipped group has
//! no priority over a new one, so only the end of the period bounds its wait. An overload derives from
//! final blocks alone, so all nodes refuse together. A block shows a new heavy payer only after its
//! burst, so in an overload each node also limits every payer to [`MAX_LIGHT_BYTES`] per block.

use std::sync::Arc;

use dervanta_types::Entry;
use foldhash::{HashMap, HashSet};

use crate::admission_limit::MAX_LIGHT_BYTES;
use crate::{AdmissionLimit, GroupUsage};

/// Refusals start once the blocks of a busy period and the budgets that the newest of them has
/// skipped reach this number. A shorter period follows any burst.
const OVERLOAD_BLOCK_COUNT: u64 = 3;

#[derive(Default)]
pub(super) struct GroupBacklog {
    /// The usage of the block that the host reports next, if that has spent its budget.
    pub next_usage: Option<GroupUsage>,
    /// The number of blocks in the current busy period.
    busy_block_count: u64,
    /// The payers with over [`MAX_LIGHT_BYTES`] of groups in one block of that period.
    heavy_payers: Arc<HashSet<u32>>,
    /// The `heavy_payers` from before the refusals. They do not count toward `has_light_majority`.
    initial_heavy_payers: HashSet<u32>,
    is_overloaded: bool,
    /// Whether most of the newest block's budget is spent even if only [`MAX_LIGHT_BYTES`] of each
    /// payer's executed groups count. A few accounts therefore cannot set it.
    has_light_majority: bool,
    /// Each payer's bytes of budgeted groups that this node has admitted since that block.
    admitted_bytes: Arc<HashMap<u32, usize>>,
}

impl GroupBacklog {
    /// Records an `entry` that this node has admitted.
    pub fn add_entry(&mut self, entry: &Entry) {
        if self.is_overloaded
            && let Entry::Account(transaction) = entry
            && transaction.body.count_budgeted_operations() > 0
        {
            let payer_index = transaction.body.get_payer().0;
            *Arc::make_mut(&mut self.admitted_bytes).entry(payer_index).or_default() +=
                transaction.body.get_signed_size();
        }
    }

    /// Extends the busy period with `next_usage`, or ends it.
    pub fn follow_tip(&mut self) {
        let usage = self.next_usage.take().filter(|usage| usage.count_skipped_operations() > 0);
        let Some(usage) = usage else { return *self = Self::default() };
        let (heavy_payers, mut light_count) = (Arc::make_mut(&mut self.heavy_payers), 0);
        for (&payer_index, payer) in &usage.payers {
            if payer.size_bytes > MAX_LIGHT_BYTES {
                heavy_payers.insert(payer_index);
                if !self.is_overloaded {
                    self.initial_heavy_payers.insert(payer_index);
                }
            }
            if self.initial_heavy_payers.contains(&payer_index) {
                continue;
            }
            light_count += payer.executed_operation_count * MAX_LIGHT_BYTES as u64
                / payer.executed_size_bytes.max(MAX_LIGHT_BYTES) as u64;
        }
        self.admitted_bytes = Arc::default();
        let executed_count = usage.count_executed_operations();
        self.busy_block_count += 1;
        self.is_overloaded |= usage.count_skipped_operations()
            >= OVERLOAD_BLOCK_COUNT.saturating_sub(self.busy_block_count) * executed_count;
        self.has_light_majority = 2 * light_count > executed_count;
    }

    /// Adds the refusals of an overload to `limit`.
    pub fn restrict_limit(&self, limit: &mut Option<AdmissionLimit>) {
        if self.is_overloaded {
            let limit = limit.get_or_insert_with(AdmissionLimit::create_unlimited);
            limit.refused_group_payers = self.heavy_payers.clone();
            limit.refuses_all_groups = self.has_light_majority;
            limit.admitted_group_bytes = Some(self.admitted_bytes.clone());
        }
    }
}
