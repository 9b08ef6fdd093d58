//! The closing budgets. The model keeps no queue, and sorts the open draws in each block.

use dervanta_types::*;

use super::model::Model;

pub(super) fn is_sold_out(draw: &Draw) -> bool {
    draw.ticket_count == draw.terms.ticket_cap || draw.purchase_count == MAX_PURCHASE_COUNT
}

impl Model {
    /// Returns whether the current block can sell tickets of `draw`, or cancel it.
    pub(super) fn is_on_sale(&self, draw: &Draw) -> bool {
        let parent_height = Height(self.get_height().0 - 1);
        let is_overdue = Some(draw.terms.close_time_ms) <= self.get_timestamp_ms(parent_height);
        draw.status == DrawStatus::Open && !is_sold_out(draw) && !is_overdue
    }

    /// Starts the block's budget for sold-out draws, and spends it on those of earlier blocks.
    pub(super) fn close_waiting_sold_out_draws(&mut self) {
        self.sold_out_cost = 0;
        for id in self.list_open_draws(is_sold_out) {
            self.close_sold_out_draw(id);
        }
    }

    /// Closes the sold-out draw `id`, unless the budget is spent.
    pub(super) fn close_sold_out_draw(&mut self, id: DrawId) {
        if self.sold_out_cost < CLOSING_BUDGET {
            self.sold_out_cost += self.close_draw(id);
        }
    }

    pub(super) fn close_due_draws(&mut self, timestamp_ms: u64) {
        let mut ids = self
            .list_open_draws(|draw| !is_sold_out(draw) && draw.terms.close_time_ms <= timestamp_ms);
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
        draw.status = DrawStatus::Closed { closing_height };
        let prize_cost = PRIZE_SETTLEMENT_COST * draw.terms.prizes.len() as u64;
        PRIZE_SETTLEMENT_COST + prize_cost + self.ticket_lists[&id].len() as u64
    }
}
