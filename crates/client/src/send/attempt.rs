//! The requests to one node for some transactions, and the rules by which that node is late.

use std::time::Duration;

use dervanta_types::api::*;
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::*;
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::sync::SemaphorePermit;
use tokio::time::Instant;

use super::admission::{Submission, submit_batch};
use crate::endpoints::wait_until;
use crate::read::check_entry_count;
use crate::{Client, NodeError, VerifiedState};

/// One submission, followed by long polls. Dropping it cancels its request.
pub(super) struct Attempt<'a> {
    pub endpoint_index: usize,
    /// Indices of the chunk's entries that `request` names, in its order.
    pub entry_indices: Vec<usize>,
    pub request: BoxFuture<'a, Reply>,
    /// Time at which `request` is sent.
    pub start_time: Instant,
    /// Present once the node has accepted transactions.
    pub deadlines: Option<Deadlines>,
    /// An overdue attempt may still deliver outcomes, but the chunk no longer relies on it.
    pub is_overdue: bool,
    /// Held by a retry until it ends, is overdue, or waits for a block.
    pub retry_permit: Option<SemaphorePermit<'a>>,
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

/// When a node that holds transactions should have proven their outcomes.
pub(super) struct Deadlines {
    pub due_height: Height,
    /// The height that the node stated last, which is not verified.
    pub node_height: Height,
    receipt_time: Instant,
    timeout_time: Instant,
    /// End of the grace period that starts when any node proves a receipt from the due block.
    grace_end_time: Option<Instant>,
}

/// Reason that an attempt is late.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Delay {
    /// The node has not answered the submission within the hedge delay.
    Unanswered,
    /// The due block is final, and the node has no receipt.
    MissedBlock,
    /// The pending timeout has elapsed. The chain may be paused.
    Timeout,
}

impl Deadlines {
    /// Returns the deadlines of transactions that a node at `node_height` accepts now.
    pub fn new(client: &Client, node_height: Height, timeout_count: u32) -> Self {
        let (timing, statement, now) =
            (client.get_timing(), client.get_highest_statement(), Instant::now());
        let block = timing.predict_due_block(statement.as_ref(), node_height, get_unix_time_ms());
        Self {
            due_height: block.height,
            node_height,
            receipt_time: now + block.receipt_delay,
            timeout_time: now + timing.get_pending_timeout(timeout_count),
            grace_end_time: None,
        }
    }

    fn has_missed_block(&mut self, client: &Client, now: Instant) -> bool {
        if client.pacing.lock().receipt_height >= self.due_height {
            self.grace_end_time.get_or_insert(now + client.get_timing().get_grace_period());
        }
        self.node_height >= self.due_height || self.grace_end_time.is_some_and(|time| time <= now)
    }
}

impl<'a> Attempt<'a> {
    /// Returns an attempt that submits `transactions` at `start_time`.
    pub fn new(
        client: &'a Client,
        endpoint_index: usize,
        start_time: Instant,
        entry_indices: Vec<usize>,
        transactions: Vec<EncodedTransaction>,
    ) -> Self {
        let request = async move {
            wait_until(start_time).await;
            let min_height = client.get_highest_height();
            let node = client.endpoints.get_node(endpoint_index);
            let submission = submit_batch(node, transactions, min_height).await;
            if submission.height.is_some() {
                client.pacing.lock().record_submission_time(start_time.elapsed());
            }
            Reply::Submission(submission)
        };
        let request = request.boxed();
        Self {
            endpoint_index,
            entry_indices,
            request,
            start_time,
            deadlines: None,
            is_overdue: false,
            retry_permit: None,
        }
    }

    /// Replaces the completed request with a long poll for `queries` at `start_time`.
    pub fn start_poll(
        &mut self,
        client: &'a Client,
        queries: Vec<ReceiptQuery>,
        start_time: Instant,
    ) {
        // The poll ends when receipts are due, so that its response states the node's height then.
        let wait_time = (self.deadlines.as_ref())
            .map(|deadlines| deadlines.receipt_time - start_time)
            .filter(|wait_time| *wait_time > Duration::ZERO)
            .unwrap_or(client.get_timing().get_pending_timeout(0));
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
        (self.request, self.start_time) = (poll_receipts.map(Reply::Receipts).boxed(), start_time);
    }

    /// Returns the reason that the attempt is late at `now`, if it is.
    pub fn find_delay(
        &mut self,
        client: &Client,
        checks_block: bool,
        now: Instant,
    ) -> Option<Delay> {
        let Some(deadlines) = &mut self.deadlines else {
            let delay = client.pacing.lock().get_hedge_delay(client.get_timing().network_delay);
            return (self.start_time + delay <= now).then_some(Delay::Unanswered);
        };
        if checks_block && deadlines.has_missed_block(client, now) {
            return Some(Delay::MissedBlock);
        }
        (deadlines.timeout_time <= now).then_some(Delay::Timeout)
    }
}
