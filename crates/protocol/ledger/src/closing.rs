//! The order and the rate at which draws close.
//!
//! The budgets apply to closing and not to settlement, so every closed draw still settles in the
//! next block. The order depends on no beacon, and the block that closes a draw is final before
//! the deciding beacon exists, so a party that delays a draw cannot select its winners.

use dervanta_types::{
    AccountId, CLOSING_BUDGET, Draw, DrawId, DrawRule, DrawStatus, Height, PRIZE_SETTLEMENT_COST,
    ProtocolVersion,
};
use imbl::OrdSet;

/// Returns the settlement cost of a draw. The draw itself costs as much as one prize.
pub(crate) const fn compute_settlement_cost(prize_count: usize, purchase_count: u32) -> u64 {
    PRIZE_SETTLEMENT_COST * (1 + prize_count as u64) + purchase_count as u64
}

/// Settlement cost of a rule, whose encoding can be twice as large as a prize's cost allows.
pub(crate) const RULE_SETTLEMENT_COST: u64 = 2 * PRIZE_SETTLEMENT_COST;

/// Returns the cost of finishing `draw`, with its rules and any refunds.
pub(crate) fn compute_closing_cost(draw: &Draw) -> u64 {
    let refund_count = if draw.is_below_minimum() { draw.purchase_count } else { 0 };
    compute_settlement_cost(draw.count_prizes() + refund_count as usize, draw.purchase_count)
        + RULE_SETTLEMENT_COST * draw.rules.len() as u64
}

/// One of a block's closing budgets.
#[derive(Default)]
pub(crate) struct ClosingBudget {
    spent_cost: u64,
    /// The last part of the budget, in which creators take turns.
    turn_cost: u64,
}

impl ClosingBudget {
    /// Half of the budget keeps the order of the queue, so that no draw waits indefinitely.
    pub fn new(version: ProtocolVersion) -> Self {
        let turn_cost = if version.closes_draws_in_turns() { CLOSING_BUDGET / 2 } else { 0 };
        Self { spent_cost: 0, turn_cost }
    }

    /// Returns whether the next draw closes in the order of its queue.
    pub fn follows_queue(&self) -> bool {
        self.spent_cost + self.turn_cost < CLOSING_BUDGET
    }

    /// Returns the number of creators that could get a turn, which bounds the work of selecting them.
    pub fn count_max_turns(&self) -> usize {
        (self.turn_cost / compute_settlement_cost(1, 0)) as usize
    }

    /// Charges the cost of `draw` and returns `true`, if any budget remains.
    ///
    /// The cost may exceed the remainder. Otherwise a draw that costs more than the whole budget
    /// would block its queue.
    pub fn charge_draw(&mut self, draw: &Draw) -> bool {
        self.charge_cost(compute_closing_cost(draw))
    }

    /// Performs [`Self::charge_draw`] for a draw with `cost`.
    pub fn charge_cost(&mut self, cost: u64) -> bool {
        let has_remainder = self.spent_cost < CLOSING_BUDGET;
        self.spent_cost += cost;
        has_remainder
    }
}

/// The step for which a draw waits. Each draw in the state is in exactly one queue.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Queue {
    /// Open with tickets left or a fixed date, in order of close time.
    Selling,
    /// Open and sold out. A separate queue keeps new draws, which can sell out at once, from
    /// delaying the others indefinitely.
    SoldOut,
    /// Closed; the next block settles it.
    Closed,
    /// Finished under version 1, and not yet in the results of a later version.
    Unreported,
    /// Finished, in order of height. The oldest leave the state first.
    Finished,
}

/// A draw's queue, and the key that orders it there before its ID does.
pub(crate) type QueuePosition = (Queue, u64);
type QueueEntry = (QueuePosition, DrawId);

pub(crate) fn get_queue_position(draw: &Draw) -> QueuePosition {
    match draw.status {
        DrawStatus::Open
            if draw.count_remaining_tickets() == 0
                && !draw.rules.contains(&DrawRule::FixedDate) =>
        {
            (Queue::SoldOut, 0)
        }
        DrawStatus::Open => (Queue::Selling, draw.terms.close_time_ms),
        DrawStatus::Closed { .. } => (Queue::Closed, 0),
        _ if draw.status_height == Height(0) => (Queue::Unreported, 0),
        _ => (Queue::Finished, draw.status_height.0),
    }
}

/// An index of the draw table, which keeps a block's cost independent of the number of draws.
#[derive(Clone, Default)]
pub(crate) struct DrawQueues {
    entries: OrdSet<QueueEntry>,
    /// The entries of the open draws, by creator.
    creator_entries: OrdSet<(AccountId, QueueEntry)>,
    /// The first of those entries for each creator and queue.
    first_entries: OrdSet<QueueEntry>,
    /// Total size of the records in [`Queue::Finished`].
    finished_bytes: u64,
}

impl DrawQueues {
    pub fn insert_draw(&mut self, id: DrawId, draw: &Draw) {
        let position = get_queue_position(draw);
        self.entries.insert((position, id));
        self.edit_creator_entries(draw, |entries| {
            _ = entries.insert((draw.creator, (position, id)))
        });
        if position.0 == Queue::Finished {
            self.finished_bytes += draw.terms.get_record_bytes(&draw.rules);
        }
    }

    pub fn remove_draw(&mut self, id: DrawId, draw: &Draw) {
        let position = get_queue_position(draw);
        self.entries.remove(&(position, id));
        self.edit_creator_entries(draw, |entries| {
            _ = entries.remove(&(draw.creator, (position, id)))
        });
        if position.0 == Queue::Finished {
            self.finished_bytes -= draw.terms.get_record_bytes(&draw.rules);
        }
    }

    /// Returns the draws of `queue` whose key is at most `max_key`, in order.
    pub fn iter_draws(&self, queue: Queue, max_key: u64) -> impl Iterator<Item = DrawId> {
        iter_entries(&self.entries, queue, max_key)
    }

    /// Returns the first of [`Self::iter_draws`] for each creator, in order.
    pub fn iter_first_draws(&self, queue: Queue, max_key: u64) -> impl Iterator<Item = DrawId> {
        iter_entries(&self.first_entries, queue, max_key)
    }

    /// Returns the first open draw of `creator` in `queue`, with its position.
    pub fn find_first_entry(&self, creator: AccountId, queue: Queue) -> Option<QueueEntry> {
        let bounds =
            (creator, ((queue, 0), DrawId(0)))..=(creator, ((queue, u64::MAX), DrawId(u64::MAX)));
        self.creator_entries.range(bounds).next().map(|&(_, entry)| entry)
    }

    /// Applies `edit`, which concerns `draw`, if that is open.
    fn edit_creator_entries(
        &mut self,
        draw: &Draw,
        edit: impl FnOnce(&mut OrdSet<(AccountId, QueueEntry)>),
    ) {
        if draw.status != DrawStatus::Open {
            return;
        }
        let (queue, _) = get_queue_position(draw);
        if let Some(entry) = self.find_first_entry(draw.creator, queue) {
            self.first_entries.remove(&entry);
        }
        edit(&mut self.creator_entries);
        self.first_entries.extend(self.find_first_entry(draw.creator, queue));
    }

    pub fn get_finished_bytes(&self) -> u64 {
        self.finished_bytes
    }
}

fn iter_entries(
    entries: &OrdSet<QueueEntry>,
    queue: Queue,
    max_key: u64,
) -> impl Iterator<Item = DrawId> {
    let entries = entries.range(((queue, 0), DrawId(0))..);
    entries.take_while(move |entry| entry.0 <= (queue, max_key)).map(|entry| entry.1)
}

#[cfg(test)]
mod tests {
    use dervanta_crypto::Hash;
    use dervanta_types::*;

    use super::{ClosingBudget, Queue};
    use crate::draws::Draws;

    /// The ticket lists omit the earlier purchases, which closing does not read.
    #[test]
    fn closes_one_draw_of_the_maximum_purchase_count_in_each_block() {
        let (name, prizes) = (String::new(), vec![Prize::Coins(Amount(0))]);
        let (ticket_price, ticket_cap, close_time_ms) = (Amount(0), u32::MAX, u64::MAX);
        let draw = Draw {
            creator: AccountId(0),
            terms: DrawTerms { name, ticket_price, ticket_cap, close_time_ms, prizes },
            ticket_count: MAX_PURCHASE_COUNT - 1,
            purchase_count: MAX_PURCHASE_COUNT - 1,
            ticket_list_hash: Hash::ZERO,
            status: DrawStatus::Open,
            ticket_list_format: TicketListFormat::Tree,
            status_height: Height(1),
            open_time_ms: 1,
            deposit: Amount(0),
            rules: Vec::new(),
        };
        assert!(draw.is_active(&Parameters::default(), 0));
        let mut draws = Draws::default();
        let ids = [(); 2].map(|()| draws.open_draw(draw.clone()).unwrap());
        for id in ids {
            draws.add_purchase(id, Purchase { buyer: AccountId(0), ticket_count: 1 });
            assert!(!draws.get_draw(id).unwrap().record.is_active(&Parameters::default(), 0));
        }
        draws.apply_events(&mut BlockResults::default());
        for (id, height) in ids.into_iter().zip((1..).map(Height)) {
            let mut results = BlockResults { height, ..BlockResults::default() };
            draws.close_draws((Queue::SoldOut, 0), &mut ClosingBudget::default(), &mut results);
            let status = DrawStatus::Closed { closing_height: height };
            assert_eq!(results.draw_changes, [DrawChange { draw: id, status }]);
        }
    }
}
