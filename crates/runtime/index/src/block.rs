//! A replayed block in the form that the history stores.

use dervanta_ledger::TraceEvent;
use dervanta_types::marketplace::TransactionEntry;
use dervanta_types::*;

/// Returns the `transactions` that have a receipt in `results`, in order.
pub(crate) fn describe_transactions(
    transactions: Vec<CheckedTransaction>,
    results: &BlockResults,
) -> Vec<TransactionEntry> {
    let (height, mut receipts) = (results.height, results.receipts.iter().peekable());
    // The receipts are in block order, and omit only the no-ops.
    let entries = transactions.into_iter().filter_map(|CheckedTransaction { id, body, .. }| {
        let &Receipt { outcome, fee, ref group, .. } =
            receipts.next_if(|receipt| receipt.transaction_id == id)?;
        let TransactionBody { sender, expiry, salt, max_fee, operation, extensions } = body;
        Some(TransactionEntry {
            id,
            height,
            sender,
            expiry,
            salt,
            operation,
            outcome,
            max_fee,
            extensions,
            fee,
            group: group.clone(),
        })
    });
    entries.collect()
}

/// Splits a block's `trace` into its settlements, each transaction with its index, and its end.
pub(crate) fn split_trace(
    trace: &[TraceEvent],
) -> impl Iterator<Item = (Option<u32>, &[TraceEvent])> {
    let mut transaction_indices = 0..;
    let is_boundary =
        |event: &_| matches!(event, TraceEvent::TransactionsStart | TraceEvent::Receipt);
    trace.split_inclusive(is_boundary).map(move |events| match events.last() {
        Some(TraceEvent::Receipt) => (transaction_indices.next(), events),
        _ => (None, events),
    })
}
