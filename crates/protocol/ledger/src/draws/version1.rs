//! The draws that finished under protocol version 1, whose blocks commit to no results.

use dervanta_types::BlockResults;

use super::Draws;
use crate::closing::{ClosingBudget, Queue};

impl Draws {
    /// Adds draws that finished under version 1 to `results`, while `budget` lasts.
    pub fn report_version_1_draws(
        &mut self,
        budget: &mut ClosingBudget,
        results: &mut BlockResults,
    ) {
        while let Some((id, draw)) = self.find_first_draw(Queue::Unreported, 0)
            && budget.charge_draw(&draw.record)
        {
            self.requeue_draw(id, |draw| draw.report_record(id, results));
        }
    }
}
