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
mod sharing;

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
use crate::send_event::{SendEvent, SendOutcome};
use crate::send_queue::MAX_CHUNK_LENGTH;

/// Maximum size of the transactions in one request.
pub(crate) const MAX_CHUNK_BYTES: usize = MAX_CHUNK_LENGTH * MAX_TRANSACTION_BYTES;
const MAX_CONCURRENT_KEY_READ_COUNT: usize = 16;

/// How a send divides its transactions into requests.
#[derive(Clone, Copy)]
pub(crate) enum Chunking {
    /// Each request has this many, and those of no other send.
    Exclusive(usize),
    /// Less than a chunk may share its requests with concurrent sends.
    Shared,
}

/// Settings of one [`Client::send_transactions`] call.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SendOptions {
    /// Time after which the remaining transactions get [`SendOutcome::Unknown`].
    pub timeout: Duration,
    /// Endpoint to try first, unless it failed recently. `None` leaves the choice to the client.
    /// Sends that share their requests use the value of the first.
    pub first_endpoint_index: Option<usize>,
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
            self.send_chunks(transactions, options, Chunking::Shared, on_event).await;
        } else {
            self.send_and_confirm(transactions, options, Chunking::Shared, on_event).await;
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
        self.send_and_confirm(transactions, options, Chunking::Shared, on_event).await;
    }

    /// Performs [`Self::send_transactions`], and also reports the nodes' rejections. It never
    /// shares its requests with concurrent sends.
    pub async fn send_with_events(
        &self,
        transactions: &[Transaction],
        options: SendOptions,
        on_event: impl FnMut(SendEvent),
    ) {
        let chunking = Chunking::Exclusive(MAX_CHUNK_LENGTH);
        self.send_and_confirm(transactions, options, chunking, on_event).await;
    }

    /// Performs [`Self::send_chunks`], and confirms each expiry on a relaunched chain.
    async fn send_and_confirm(
        &self,
        transactions: &[Transaction],
        options: SendOptions,
        chunking: Chunking,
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
        join(self.send_chunks(transactions, options, chunking, handle_event), confirm_expiries)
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

    /// Sends `transactions`, and reports their outcomes on this chain.
    pub(crate) async fn send_chunks(
        &self,
        transactions: &[Transaction],
        options: SendOptions,
        chunking: Chunking,
        mut on_event: impl FnMut(SendEvent),
    ) {
        let deadline = sleep(options.timeout).deadline();
        let mut entries = Vec::with_capacity(transactions.len());
        for (index, transaction) in transactions.iter().enumerate() {
            self.record_listings(&transaction.body);
            match self.resolve_locally(transaction) {
                Some(outcome) => {
                    on_event(SendEvent::Resolved { index, outcome, last_refusal: None })
                }
                None => {
                    entries.push(Entry::new(index, transaction, &self.config.chain_id, deadline))
                }
            }
        }
        let on_event = Mutex::new(on_event);
        let chunk_length = match chunking {
            Chunking::Shared if (1..MAX_CHUNK_LENGTH).contains(&entries.len()) => {
                return self.send_small_chunk(entries, options, &on_event).await;
            }
            Chunking::Shared => MAX_CHUNK_LENGTH,
            Chunking::Exclusive(length) => length,
        };
        let mut chunks = Vec::new();
        let mut entries = entries.into_iter();
        while entries.len() > 0 {
            let entries = entries.by_ref().take(chunk_length).collect();
            chunks.push(Chunk::send_entries(
                self,
                entries,
                options.first_endpoint_index,
                &on_event,
            ));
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
