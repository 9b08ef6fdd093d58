//! The requests to one node for some transactions.

use std::time::Duration;

use dervanta_types::api::*;
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::time::Instant;

use super::admission::{Submission, submit_batch};
use crate::pacing::{Permit, wait_until};
use crate::read::check_entry_count;
use crate::{Client, NodeError, VerifiedState};

/// One submission, followed by long polls. Dropping it cancels its request.
pub(super) struct Attempt<'a> {
    pub endpoint_index: usize,
    /// Indices of the chunk's entries that the node holds or is about to receive. A poll names a
    /// prefix of them.
    pub entry_indices: Vec<usize>,
    pub request: BoxFuture<'a, Reply>,
    /// Time at which `request` is sent.
    pub start_time: Instant,
    /// Whether the node has answered the submission.
    pub is_polling: bool,
    /// Whether the chunk has so far relied on other attempts for the receipts.
    pub is_standby: bool,
    /// Held by an attempt that started beside another.
    _redundancy_permit: Option<Permit<'a>>,
    /// Held by a retry until it ends, or waits for a block, with the time of its first request.
    pub retry_permit: Option<(Permit<'a>, Instant)>,
}

pub(super) enum Reply {
    Submission(Submission),
    Receipts(Result<Box<Receipts>, NodeError>),
}

/// A response with one result for each query, and its verified state.
pub(super) struct Receipts {
    pub response: ReceiptsResponse,
    pub state: Option<VerifiedState>,
}

impl<'a> Attempt<'a> {
    /// Returns an attempt that submits `transactions` at `start_time`.
    pub fn new(
        client: &'a Client,
        (endpoint_index, start_time): (usize, Instant),
        entry_indices: Vec<usize>,
        transactions: Vec<EncodedTransaction>,
        is_retry: bool,
        redundancy_permit: Option<Permit<'a>>,
    ) -> Self {
        let request = async move {
            wait_until(start_time).await;
            let node = client.endpoints.get_node(endpoint_index);
            Reply::Submission(
                submit_batch(node, transactions, is_retry, client.get_highest_height()).await,
            )
        };
        Self {
            endpoint_index,
            entry_indices,
            request: request.boxed(),
            start_time,
            is_polling: false,
            is_standby: redundancy_permit.is_some(),
            _redundancy_permit: redundancy_permit,
            retry_permit: None,
        }
    }

    /// Replaces the completed request with a long poll for `queries` at `start_time`.
    pub fn start_poll(
        &mut self,
        client: &'a Client,
        queries: Vec<ReceiptQuery>,
        start_time: Instant,
        wait_time: Duration,
    ) {
        let wait_ms = (wait_time.as_millis() as u64 + 1).min(MAX_WAIT_MS);
        let node = client.endpoints.get_node(self.endpoint_index);
        let poll_receipts = async move {
            wait_until(start_time).await;
            let request = ReceiptsRequest { queries, wait_ms };
            let response = node.get_receipts(&request).await?;
            check_entry_count(request.queries.len(), response.results.len())?;
            // An outcome never changes, so the state need not be current.
            let state = match &response.state {
                Some(state) => Some(client.accept_state(node, state).await?),
                None => None,
            };
            Ok(Box::new(Receipts { response, state }))
        };
        self.request = poll_receipts.map(Reply::Receipts).boxed();
        (self.start_time, self.is_polling) = (start_time, true);
    }
}
