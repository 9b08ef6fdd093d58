//! The refusal of transactions for which the lanes have no capacity, and the exceptions to shedding.

use std::sync::atomic::Ordering;

use dervanta_lanes::AdmissionLimit;
use dervanta_types::api::{ApiError, EncodedTransaction, ErrorCode};
use dervanta_types::{MAX_TRANSACTION_BYTES, Transaction};

use super::Mempool;

/// A refused purchase is sent again after 1 to 2 s, so one with less time left may miss its draw.
const URGENT_PERIOD_MS: u64 = 4000;

impl Mempool {
    /// Returns, for each of `transactions`, whether it buys tickets of a draw that is about to close.
    pub(crate) fn flag_urgent_purchases(&self, transactions: &[EncodedTransaction]) -> Vec<bool> {
        let (state, now_ms) = (self.head.read_state(), self.head.get_clock().get_unix_time_ms());
        let start_ms = now_ms.saturating_sub(state.get_parameters().get_close_tolerance_ms() / 2);
        let is_urgent = |encoded: &EncodedTransaction| {
            let bytes = Some(&encoded.0).filter(|bytes| bytes.len() <= MAX_TRANSACTION_BYTES);
            let transaction = bytes.and_then(|bytes| Transaction::from_bytes(bytes).ok());
            let close = transaction.and_then(|held| state.ledger.find_first_close(&held.body));
            close.is_some_and(|(time_ms, _)| {
                (start_ms..=now_ms + URGENT_PERIOD_MS).contains(&time_ms)
            })
        };
        transactions.iter().map(is_urgent).collect()
    }

    /// Replaces what admission may accept. `None` means that there is no overload.
    pub fn set_admission_limit(&self, limit: Option<AdmissionLimit>) {
        *self.admission_limit.lock() = limit;
    }

    /// Returns whether the limit has refused a client's retry since the last call.
    pub fn take_retry_refusal(&self) -> bool {
        self.has_refused_retry.swap(false, Ordering::Relaxed)
    }

    /// Returns the limit for a request with `transactions`. An urgent purchase counts as new.
    pub(super) fn copy_limit(
        &self,
        transactions: &[EncodedTransaction],
        is_retry: bool,
    ) -> Option<AdmissionLimit> {
        let mut limit = self.admission_limit.lock().clone()?;
        if is_retry && !self.flag_urgent_purchases(transactions).contains(&true) {
            limit.restrict_to_retries();
        }
        Some(limit)
    }

    /// Returns the number of transactions that admission has refused in an overload.
    pub fn count_overload_refusals(&self) -> u64 {
        self.overload_refusal_count.load(Ordering::Relaxed)
    }

    /// Refuses a new transaction beyond `limit`, before its signature costs anything. `limit` is
    /// the request's own copy, so that forged transactions use up nothing.
    pub(super) fn check_capacity(
        &self,
        limit: &mut Option<AdmissionLimit>,
        transaction: Transaction,
    ) -> Result<Transaction, ApiError> {
        if limit.as_mut().is_none_or(|limit| limit.charge_transaction(&transaction)) {
            return Ok(transaction);
        }
        let (id, expiry) = (transaction.body.compute_id(&self.chain_id), transaction.body.expiry);
        let (state, pending) = self.lock_pending();
        let is_pending = pending.contains_id(&id);
        drop(pending);
        if is_pending || expiry <= state.tip.height || state.ledger.is_included(&id, expiry) {
            return Ok(transaction);
        }
        self.overload_refusal_count.fetch_add(1, Ordering::Relaxed);
        let message = if limit.as_ref().is_some_and(AdmissionLimit::is_for_retries) {
            self.has_refused_retry.store(true, Ordering::Relaxed);
            "retries exceed the spare capacity of the lanes"
        } else {
            "most lanes are full, and the node's backlog is at its limit"
        };
        Err(self.head.create_error(ErrorCode::Overloaded, message.to_owned()))
    }

    /// Subtracts `transaction` from the limit, and returns whether it was within that.
    pub fn charge_capacity(&self, transaction: &Transaction) -> bool {
        self.admission_limit
            .lock()
            .as_mut()
            .is_none_or(|limit| limit.charge_transaction(transaction))
    }
}
