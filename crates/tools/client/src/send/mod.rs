//! Submission of transactions, and the wait for their proven outcomes.
//!
//! Each attempt submits the same bytes to one node and long-polls that node. A transaction ID
//! executes at most once, so further attempts are always safe.
//!
//! A node's refusal never ends a send. That node may be faulty or lag, a proxy may have repeated the
//! request, and another node may hold the bytes from an earlier send.

mod admission;
mod attempt;
mod chunk;
mod entry;

use std::time::Duration;

use dervanta_types::api::*;
use dervanta_types::*;
use futures::StreamExt;
use futures::channel::mpsc;
use futures::future::{join, join_all};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout_at};

use self::chunk::Chunk;
use self::entry::Entry;
use crate::Client;

/// Maximum number of transactions in one request. At [`MAX_TRANSACTION_BYTES`] each, their hex
/// encoding takes 1 MiB.
const MAX_CHUNK_LENGTH: usize = 128;
/// Maximum size of the transactions in one request.
pub(crate) const MAX_CHUNK_BYTES: usize = MAX_CHUNK_LENGTH * MAX_TRANSACTION_BYTES;
const MAX_CONCURRENT_KEY_READ_COUNT: usize = 16;

/// Settings of one [`Client::send_transactions`] call.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SendOptions {
    /// Time after which the remaining transactions get [`SendOutcome::Unknown`].
    pub timeout: Duration,
    /// Endpoint to try first, unless it failed recently. `None` leaves the choice to the client.
    pub first_endpoint_index: Option<usize>,
}

/// What became of a transaction.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum SendOutcome {
    /// Proven: a final block includes the transaction.
    Final {
        /// Height of that block.
        height: Height,
        /// Outcome in the receipt.
        outcome: Outcome,
        /// The fee that was paid; `None` in a block of protocol version 1.
        fee: Option<Amount>,
        /// The result of each operation, or the index of the failed one, if there are several.
        group: Option<Box<GroupOutcome>>,
    },
    /// Proven: the transaction was never included and no longer can be. It is safe to sign again.
    Expired,
    /// No block can include the transaction: it is malformed, or [`Client::execute_operation`] has
    /// signed it and sent nothing. No answer of a node causes this outcome.
    Refused(ApiError),
    /// The timeout elapsed. The transaction may still execute: send it again, and do not sign again.
    /// So has one that a replaced chain may have executed; see [`Client::send_with_chain_id`].
    Unknown,
}

/// One step of a send. An `index` is that of a transaction in the caller's slice.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum SendEvent {
    /// The last event of a transaction.
    Resolved {
        /// The transaction.
        index: usize,
        /// Its outcome.
        outcome: SendOutcome,
        /// The unverified cause of [`SendOutcome::Expired`] or [`SendOutcome::Unknown`], if a node
        /// refused the transaction.
        last_refusal: Option<ApiError>,
    },
    /// One node did not accept a transaction. The answer is unverified, and the send continues.
    Rejected {
        /// The transaction.
        index: usize,
        /// The node's reason.
        code: ErrorCode,
    },
    /// One response rejected one or more transactions with [`ErrorCode::Overloaded`].
    Overloaded,
}

impl Client {
    /// Sends `transaction` and returns its outcome; see [`Self::send_transactions`].
    pub async fn send_transaction(
        &self,
        transaction: &Transaction,
        options: SendOptions,
    ) -> SendOutcome {
        self.send_with_cause(transaction, options).await.0
    }

    /// Performs [`Self::send_transaction`], and also returns the `last_refusal` of
    /// [`SendEvent::Resolved`].
    pub async fn send_with_cause(
        &self,
        transaction: &Transaction,
        options: SendOptions,
    ) -> (SendOutcome, Option<ApiError>) {
        self.send_with_chain_id(transaction, None, options).await
    }

    /// Performs [`Self::send_with_cause`] for a `transaction` that was signed for `chain_id`.
    ///
    /// On a relaunched chain, [`SendOutcome::Expired`] needs evidence that the transaction was signed
    /// for that chain: `chain_id`, or a signature of the sender's current key.
    pub async fn send_with_chain_id(
        &self,
        transaction: &Transaction,
        chain_id: Option<ChainId>,
        options: SendOptions,
    ) -> (SendOutcome, Option<ApiError>) {
        let mut result = (SendOutcome::Unknown, None);
        let on_event = |event| {
            if let SendEvent::Resolved { outcome, last_refusal, .. } = event {
                result = (outcome, last_refusal);
            }
        };
        let transactions = std::slice::from_ref(transaction);
        if chain_id == Some(self.config.chain_id) {
            self.send_chunks(transactions, options, MAX_CHUNK_LENGTH, on_event).await;
        } else {
            self.send_with_events(transactions, options, on_event).await;
        }
        result
    }

    /// Sends `transactions` until each has an outcome or `options.timeout` elapses.
    ///
    /// They may have been sent before. Calls `on_outcome` exactly once for each index, as soon as the outcome is known.
    pub async fn send_transactions(
        &self,
        transactions: &[Transaction],
        options: SendOptions,
        mut on_outcome: impl FnMut(usize, SendOutcome),
    ) {
        let on_event = move |event| {
            if let SendEvent::Resolved { index, outcome, .. } = event {
                on_outcome(index, outcome);
            }
        };
        self.send_with_events(transactions, options, on_event).await;
    }

    /// Performs [`Self::send_transactions`], and also reports the nodes' rejections.
    pub async fn send_with_events(
        &self,
        transactions: &[Transaction],
        options: SendOptions,
        on_event: impl FnMut(SendEvent),
    ) {
        let deadline = sleep(options.timeout).deadline();
        let has_previous_chain = !self.get_genesis().previous_chains.is_empty();
        let (on_event, (sender, expiries)) = (&Mutex::new(on_event), mpsc::unbounded());
        let handle_event = move |event| match event {
            SendEvent::Resolved { index, outcome: SendOutcome::Expired, last_refusal }
                if has_previous_chain =>
            {
                _ = sender.unbounded_send((index, last_refusal));
            }
            event => on_event.lock()(event),
        };
        let confirm_expiries = async {
            let mut batches = expiries.ready_chunks(MAX_CONCURRENT_KEY_READ_COUNT);
            while let Some(batch) = batches.next().await {
                let mut confirmations = Vec::new();
                for (index, last_refusal) in batch {
                    confirmations.push(async move {
                        let (outcome, cause) =
                            self.confirm_expiry(&transactions[index], deadline).await;
                        let last_refusal = cause.or(last_refusal);
                        on_event.lock()(SendEvent::Resolved { index, outcome, last_refusal });
                    });
                }
                join_all(confirmations).await;
            }
        };
        join(
            self.send_chunks(transactions, options, MAX_CHUNK_LENGTH, handle_event),
            confirm_expiries,
        )
        .await;
    }

    /// Returns the outcome of an expired `transaction` on a relaunched chain, and its cause. One that
    /// a replaced chain has executed expires here too, under another ID.
    async fn confirm_expiry(
        &self,
        transaction: &Transaction,
        deadline: Instant,
    ) -> (SendOutcome, Option<ApiError>) {
        match timeout_at(deadline, self.find_previous_chain_cause(transaction)).await {
            Ok(Ok(None)) => (SendOutcome::Expired, None),
            Ok(Ok(cause)) => (SendOutcome::Unknown, cause),
            Ok(Err(_)) | Err(_) => (SendOutcome::Unknown, None),
        }
    }

    /// Performs [`Self::send_with_events`] with `chunk_length` transactions in each request.
    pub(crate) async fn send_chunks(
        &self,
        transactions: &[Transaction],
        options: SendOptions,
        chunk_length: usize,
        mut on_event: impl FnMut(SendEvent),
    ) {
        let mut entries = Vec::with_capacity(transactions.len());
        for (index, transaction) in transactions.iter().enumerate() {
            self.record_listings(&transaction.body);
            match self.resolve_locally(transaction) {
                Some(outcome) => {
                    on_event(SendEvent::Resolved { index, outcome, last_refusal: None })
                }
                None => entries.push(Entry::new(index, transaction, &self.config.chain_id)),
            }
        }
        let on_event = Mutex::new(on_event);
        let mut chunks = Vec::new();
        let mut entries = entries.into_iter();
        while entries.len() > 0 {
            let entries = entries.by_ref().take(chunk_length).collect();
            chunks.push(Chunk::send_entries(self, entries, options, &on_event));
        }
        join_all(chunks).await;
    }

    /// Returns the outcome of a transaction whose ID no block can include. A missing signature is
    /// no such cause, because another copy with the same ID may have it.
    fn resolve_locally(&self, transaction: &Transaction) -> Option<SendOutcome> {
        let body = &transaction.body;
        // Protocol version 1 executed bodies of format 1 that are malformed in later versions.
        if body.max_fee.is_some()
            && let Err(error) = body.check_form()
        {
            let (code, height) = (ErrorCode::MalformedTransaction, self.get_highest_height());
            return Some(SendOutcome::Refused(ApiError {
                code,
                message: error.to_string(),
                height,
                first_height: None,
            }));
        }
        // Genesis holds no transactions, and has no history entry to prove that.
        (body.expiry == Height(0)).then_some(SendOutcome::Expired)
    }
}
