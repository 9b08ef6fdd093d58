//! The transactions that clients have submitted to this node.

mod admission;
mod delivery;
mod overload;
mod pending;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};

use dervanta_lanes::AdmissionLimit;
use dervanta_types::{ChainId, Transaction, TransactionId};
use parking_lot::{Mutex, MutexGuard};

use self::delivery::DeliveryReport;
pub(crate) use self::pending::PendingSet;
pub use self::pending::{MAX_PENDING_BYTES, MAX_PENDING_COUNT};
use crate::ChainState;
use crate::head::ChainHead;

/// Hands newly admitted transactions to the data path.
///
/// It is called with no lock held, so a transaction may have become final in the meantime.
/// [`EntryVerifier`](crate::EntryVerifier) rejects such a transaction, and the data path drops it at its expiry.
pub type SubmitCallback = Box<dyn Fn(Vec<(TransactionId, Transaction)>) + Send + Sync>;

/// Admits transactions, and accounts for them until they are final, expired or unusable.
pub struct Mempool {
    chain_id: ChainId,
    head: Arc<ChainHead>,
    /// Holds no transaction that the tip has included or passed the expiry of.
    pending: Mutex<PendingSet>,
    submit: SubmitCallback,
    verification_pool: Arc<rayon::ThreadPool>,
    admission_limit: Mutex<Option<AdmissionLimit>>,
    overload_refusal_count: AtomicU64,
    has_refused_retry: AtomicBool,
    /// `None` without a consensus driver.
    delivery_report: Mutex<Option<DeliveryReport>>,
}

impl Mempool {
    pub(crate) fn new(
        head: Arc<ChainHead>,
        verification_pool: Arc<rayon::ThreadPool>,
        submit: SubmitCallback,
    ) -> Self {
        Self {
            chain_id: head.get_genesis().chain_id,
            head,
            pending: Mutex::default(),
            submit,
            verification_pool,
            admission_limit: Mutex::default(),
            overload_refusal_count: AtomicU64::new(0),
            has_refused_retry: AtomicBool::new(false),
            delivery_report: Mutex::default(),
        }
    }

    /// Locks the pending set, and returns the state that stays current until it is unlocked.
    pub(crate) fn lock_pending(&self) -> (Arc<ChainState>, MutexGuard<'_, PendingSet>) {
        let pending = self.pending.lock();
        (self.head.read_state(), pending)
    }

    /// Drops the pending transactions that the next block could not execute. Call it after each block.
    ///
    /// `withdraw` gets their IDs before any of them can be admitted again, and must not block.
    pub fn drop_unusable_transactions(&self, withdraw: impl FnOnce(Vec<TransactionId>)) {
        let (state, mut pending) = self.lock_pending();
        let ids = pending.remove_unusable(&state);
        if !ids.is_empty() {
            withdraw(ids);
        }
    }

    pub(crate) fn is_pending(&self, id: &TransactionId) -> bool {
        self.pending.lock().contains_id(id)
    }
}
