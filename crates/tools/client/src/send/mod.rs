//! Submission of transactions, and the wait for their proven outcomes.
//!
//! Each attempt submits the same bytes to one node and long-polls that node. A transaction ID
//! executes at most once, so further attempts are always safe.

mod admission;
mod attempt;
mod chunk;
mod entry;

use std::time::Duration;

use dervanta_types::api::*;
use dervanta_types::*;
use futures::future::join_all;
use parking_lot::Mutex;

use self::chunk::Chunk;
use self::entry::Entry;
use crate::{Client, list_missing_signers};

/// Maximum number of transactions in one request. At [`MAX_TRANSACTION_BYTES`] each, their hex
/// encoding takes 1 MiB.
const MAX_CHUNK_LENGTH: usize = 128;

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
    /// The transaction is malformed, or enough nodes refused it and none may have accepted it.
    Refused(ApiError),
    /// The timeout elapsed. The transaction may still execute: send it again, and do not sign again.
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
        let mut result = SendOutcome::Unknown;
        let transactions = std::slice::from_ref(transaction);
        self.send_transactions(transactions, options, |_, outcome| result = outcome).await;
        result
    }

    /// Sends `transactions` until each has an outcome or `options.timeout` elapses.
    ///
    /// Calls `on_outcome` exactly once for each index, as soon as the outcome is known.
    pub async fn send_transactions(
        &self,
        transactions: &[Transaction],
        options: SendOptions,
        mut on_outcome: impl FnMut(usize, SendOutcome),
    ) {
        let on_event = move |event| {
            if let SendEvent::Resolved { index, outcome } = event {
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
        mut on_event: impl FnMut(SendEvent),
    ) {
        let mut entries = Vec::with_capacity(transactions.len());
        for (index, transaction) in transactions.iter().enumerate() {
            match self.resolve_locally(transaction) {
                Some(outcome) => on_event(SendEvent::Resolved { index, outcome }),
                None => entries.push(Entry::new(index, transaction, &self.config.chain_id)),
            }
        }
        let on_event = Mutex::new(on_event);
        let mut chunks = Vec::new();
        let mut entries = entries.into_iter();
        while entries.len() > 0 {
            let entries = entries.by_ref().take(MAX_CHUNK_LENGTH).collect();
            chunks.push(Chunk::send_entries(self, entries, options, &on_event));
        }
        join_all(chunks).await;
    }

    /// Returns the outcome of a transaction that no block can include.
    fn resolve_locally(&self, transaction: &Transaction) -> Option<SendOutcome> {
        let body = &transaction.body;
        let create_refusal = |code, message| {
            SendOutcome::Refused(ApiError { code, message, height: self.get_highest_height() })
        };
        if let Err(error) = body.check_form() {
            return Some(create_refusal(ErrorCode::MalformedTransaction, error.to_string()));
        }
        if let Some(signer) = list_missing_signers(transaction).first() {
            let message = format!("{signer} has not signed");
            return Some(create_refusal(ErrorCode::InvalidSignature, message));
        }
        // Genesis holds no transactions, and has no history entry to prove that.
        (body.expiry == Height(0)).then_some(SendOutcome::Expired)
    }
}
