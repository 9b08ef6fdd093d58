//! The order and the rate at which draws close.
//!
//! The budgets apply to closing and not to settlement, so every closed draw still settles in the
//! next block. The order depends on no beacon, and the block that closes a draw is final before
//! the deciding beacon exists, so a party that delays a draw cannot select its winners.

use std::collections::BTreeSet;

use crate::types::{CLOSING_BUDGET, Draw, DrawId, PRIZE_SETTLEMENT_COST};

/// Returns the settlement cost of a draw. The draw itself costs as much as one prize.
pub(crate) const fn compute_settlement_cost(prize_count: usize, purchase_count: u32) -> u64 {
    PRIZE_SETTLEMENT_COST * (1 + prize_count as u64) + purchase_count as u64
}

/// Open draws in closing order, and the cost of those that the current block has closed.
#[derive(Clone, Default)]
pub(crate) struct ClosingQueue {
    /// Each draw with the least block timestamp at which it may close.
    entries: BTreeSet<(u64, DrawId)>,
    spent_cost: u64,
}

impl ClosingQueue {
    pub(crate) fn insert_draw(&mut self, due_time_ms: u64, id: DrawId) {
        self.entries.insert((due_time_ms, id));
    }

    pub(crate) fn remove_draw(&mut self, due_time_ms: u64, id: DrawId) {
        self.entries.remove(&(due_time_ms, id));
    }

    /// Removes the first draw and charges its cost, if it is due at `timestamp_ms` and any budget
    /// remains.
    ///
    /// The cost may exceed the remaining budget. Otherwise a draw that costs more than the whole
    /// budget would block the queue.
    pub(crate) fn pop_due_draw(&mut self, timestamp_ms: u64, draws: &[Draw]) -> Option<DrawId> {
        let &(due_time_ms, id) = self.entries.first()?;
        if due_time_ms > timestamp_ms || self.spent_cost >= CLOSING_BUDGET {
            return None;
        }
        self.entries.pop_first();
        let draw = &draws[id.to_index()];
        self.spent_cost += compute_settlement_cost(draw.terms.prizes.len(), draw.purchase_count);
        Some(id)
    }

    pub(crate) fn reset_budget(&mut self) {
        self.spent_cost = 0;
    }
}
