//! The closing budgets. The model keeps no queue, and sorts the open draws in each block.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use dervanta_types::*;

use super::model::Model;
use super::sizes::count_prizes;
use super::time::compute_tolerance_ms;

pub(super) fn is_sold_out(draw: &Draw) -> bool {
    draw.ticket_count == draw.terms.ticket_cap || draw.purchase_count == MAX_PURCHASE_COUNT
}

fn closes_early(draw: &Draw) -> bool {
    is_sold_out(draw) && !draw.rules.contains(&DrawRule::FixedDate)
}

fn misses_minimum(draw: &Draw) -> bool {
    draw.rules.iter().any(|rule| match *rule {
        DrawRule::MinTicketCount(minimum) => minimum > draw.ticket_count,
        _ => false,
    })
}

/// Returns the settlement cost of `draw`.
pub(super) fn compute_cost(draw: &Draw) -> u64 {
    let purchase_cost = if misses_minimum(draw) { 17 } else { 1 };
    let unit_count = 1 + count_prizes(&draw.terms, &draw.rules) + 2 * draw.rules.len();
    PRIZE_SETTLEMENT_COST * unit_count as u64 + purchase_cost * u64::from(draw.purchase_count)
}

impl Model {
    /// Fails unless the current block can sell tickets of `draw`, or cancel it.
    pub(super) fn check_sale_period(&self, draw: &Draw) -> Result<(), Failure> {
        let height = self.get_height();
        let timestamp_ms = self.get_timestamp_ms(height).expect("the height is replayed");
        let is_late = timestamp_ms > draw.terms.close_time_ms.saturating_add(MAX_SALE_DELAY_MS);
        let is_over = self.is_due(draw, if is_late { height } else { Height(height.0 - 1) });
        if draw.status != DrawStatus::Open || is_sold_out(draw) || is_over {
            return Err(Failure::DrawNotOpen);
        }
        if is_late { Err(Failure::SalesSuspended) } else { Ok(()) }
    }

    fn is_due(&self, draw: &Draw, height: Height) -> bool {
        let times = self.timeline.get_times(height).expect("the height is replayed");
        let tolerance_ms = compute_tolerance_ms(&self.parameters);
        draw.terms.close_time_ms.saturating_add(tolerance_ms) <= times.closing_time_ms
    }

    /// Closes the sold-out draws until the block's budget for them is spent.
    pub(super) fn close_sold_out_draws(&mut self) {
        let ids = self.list_open_draws(closes_early);
        self.totals.sold_out_cost = self.close_queue(ids, self.totals.sold_out_cost);
    }

    pub(super) fn close_due_draws(&mut self) {
        let mut ids = self
            .list_open_draws(|draw| !closes_early(draw) && self.is_due(draw, self.get_height()));
        ids.sort_by_key(|id| (self.draws.get_records()[id.to_index()].terms.close_time_ms, *id));
        self.close_queue(ids, 0);
    }

    /// Closes draws of the queue `ids` from a budget that has spent `total_cost`. Returns the new total.
    fn close_queue(&mut self, ids: Vec<DrawId>, mut total_cost: u64) -> u64 {
        let ordered_cost = if self.version >= 4 { CLOSING_BUDGET / 2 } else { CLOSING_BUDGET };
        // For each creator, the cost that it has received, and each waiting draw's cost and index.
        let mut creators = BTreeMap::<AccountId, (u64, VecDeque<(u64, usize)>)>::new();
        for (index, &id) in ids.iter().enumerate() {
            let draw = &self.draws.get_records()[id.to_index()];
            if total_cost < ordered_cost {
                total_cost += self.close_draw(id);
            } else if creators.len() < 65_536 || creators.contains_key(&draw.creator) {
                creators.entry(draw.creator).or_default().1.push_back((compute_cost(draw), index));
            }
        }
        let mut turns: BTreeSet<_> = creators.into_values().collect();
        while total_cost < CLOSING_BUDGET
            && let Some((received_cost, mut draws)) = turns.pop_first()
        {
            let Some((cost, index)) = draws.pop_front() else { continue };
            total_cost += self.close_draw(ids[index]);
            turns.insert((received_cost + cost, draws));
        }
        total_cost
    }

    /// Returns the ascending IDs of the open draws that satisfy `predicate`.
    fn list_open_draws(&self, predicate: impl Fn(&Draw) -> bool) -> Vec<DrawId> {
        let is_selected = |id: &DrawId| {
            let draw = &self.draws.get_records()[id.to_index()];
            draw.status == DrawStatus::Open && predicate(draw)
        };
        self.ticket_lists.keys().copied().filter(is_selected).collect()
    }

    /// Returns the settlement cost of the draw.
    fn close_draw(&mut self, id: DrawId) -> u64 {
        let closing_height = self.get_height();
        let draw = self.draws.edit_record(id.to_index());
        let cost = compute_cost(draw);
        if misses_minimum(draw) {
            self.finish_draw(id, DrawStatus::Refunded { closing_height });
        } else {
            draw.status = DrawStatus::Closed { closing_height };
            draw.status_height = closing_height;
        }
        cost
    }
}
