//! The refusal of transactions for which the lanes have no capacity.

use std::sync::atomic::Ordering;

use dervanta_lanes::AdmissionLimit;
use dervanta_types::Transaction;
use dervanta_types::api::{ApiError, ErrorCode};

use super::Mempool;

impl Mempool {
    /// Replaces what admission may accept. `None` means that there is no overload.
    pub fn set_admission_limit(&self, limit: Option<AdmissionLimit>) {
        *self.admission_limit.lock() = limit;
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
        let message = "most lanes are full, and the node's backlog is at its limit".to_owned();
        Err(self.head.create_error(ErrorCode::Overloaded, message))
    }

    /// Subtracts an admitted transaction from the limit.
    pub(super) fn charge_capacity(&self, transaction: &Transaction) {
        if let Some(limit) = &mut *self.admission_limit.lock() {
            limit.charge_transaction(transaction);
        }
    }
}
