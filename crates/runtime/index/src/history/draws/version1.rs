//! The purchases of protocol version 1. Their value is empty, and their slot is the transaction's.

use dervanta_ledger::Ledger;
use dervanta_types::marketplace::{TicketResult, TransactionEntry};
use dervanta_types::{Draw, DrawId};

use super::{StoredPurchase, Wins, describe_purchase, iter_wins};
use crate::history::error::{HistoryError, HistoryResult};
use crate::history::keys::{FIRST_TRANSACTION_SLOT, Position};
use crate::history::reader::HistoryReader;

impl HistoryReader<'_> {
    /// Returns the purchase at `position`, unless a later version has stored it.
    pub(super) fn find_version1_purchase(
        &self,
        position: Position,
    ) -> HistoryResult<Option<StoredPurchase>> {
        let Some(index) = position.slot.checked_sub(FIRST_TRANSACTION_SLOT) else {
            return Ok(None);
        };
        let TransactionEntry { operation, outcome, .. } =
            self.load_transaction(position.height, index)?;
        describe_purchase(index, &operation, outcome)
            .map(Some)
            .ok_or_else(|| HistoryError::Inconsistent(format!("{position:?} is not a purchase")))
    }
}

/// Returns the result of the draw `id`, which no block has reported yet.
pub(super) fn find_version1_result(ledger: &Ledger, id: DrawId) -> (TicketResult, Wins) {
    match ledger.get_draw(id).filter(Draw::is_finished) {
        Some(draw) => (
            TicketResult::Lost,
            iter_wins(&draw).map(|(winner, prize)| (winner.ticket, prize)).collect(),
        ),
        None => (TicketResult::Open, Wins::new()),
    }
}
