//! The closing budgets. The model keeps no queue, and sorts the open draws in each block.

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
        for id in self.list_open_draws(closes_early) {
            if self.totals.sold_out_cost < CLOSING_BUDGET {
                self.totals.sold_out_cost += self.close_draw(id);
            }
        }
    }

    pub(super) fn close_due_draws(&mut self) {
        let mut ids = self
            .list_open_draws(|draw| !closes_early(draw) && self.is_due(draw, self.get_height()));
        ids.sort_by_key(|id| (self.draws.get_records()[id.to_index()].terms.close_time_ms, *id));
        let mut total_cost = 0;
        for id in ids {
            if total_cost < CLOSING_BUDGET {
                total_cost += self.close_draw(id);
            }
        }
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
