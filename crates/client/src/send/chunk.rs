//! Drives the concurrent attempts of transactions that share their requests.
//!
//! Invariant: each unresolved entry is in an attempt that is not overdue, unless every endpoint or
//! every attempt slot is in use. A failed attempt is replaced by one other. A late one continues,
//! and further attempts join it if the client's budget allows.

use std::time::Duration;

use dervanta_types::api::TransactionStatus;
use futures::future::select_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::admission::{Admission, Submission};
use super::attempt::{Attempt, Deadlines, Delay, Receipts, Reply};
use super::entry::Entry;
use super::{SendOptions, SendOutcome};
use crate::endpoints::Rotation;
use crate::{Client, NodeError};

/// Maximum number of concurrent attempts, and so of connections, of one chunk.
const MAX_ATTEMPT_COUNT: usize = 4;
/// Number of further nodes after each missed block. Six nodes are all faulty with probability
/// `0.3^6`, below `10^-3`, so later misses are the chain's and only the pending timeout applies.
const MISSED_BLOCK_WIDTHS: [usize; 2] = [2, 3];
/// Number of further nodes after each pending timeout.
const TIMEOUT_WIDTH: usize = 2;
/// Minimum time between polls that bring no outcome, in case a node ignores `wait_ms`.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct Chunk<'a, F> {
    client: &'a Client,
    entries: Vec<Entry<'a>>,
    on_outcome: &'a Mutex<F>,
    rotation: Rotation<'a>,
    /// Oldest first.
    attempts: Vec<Attempt<'a>>,
    missed_block_count: usize,
    timeout_count: u32,
}

impl<'a, F: FnMut(usize, SendOutcome)> Chunk<'a, F> {
    /// Reports exactly one outcome for each of `entries`.
    pub async fn send_entries(
        client: &'a Client,
        entries: Vec<Entry<'a>>,
        options: SendOptions,
        on_outcome: &'a Mutex<F>,
    ) {
        let mut chunk = Self {
            client,
            entries,
            on_outcome,
            rotation: client.endpoints.start_rotation(options.first_endpoint_index),
            attempts: Vec::new(),
            missed_block_count: 0,
            timeout_count: 0,
        };
        if timeout(options.timeout, chunk.resolve_entries()).await.is_err() {
            (0..chunk.entries.len())
                .for_each(|index| chunk.report_outcome(index, SendOutcome::Unknown));
        }
    }

    async fn resolve_entries(&mut self) {
        let check_interval = self.client.get_timing().get_check_interval();
        self.start_attempts(&self.list_uncovered_entries(), 1);
        while self.entries.iter().any(|entry| !entry.is_resolved) {
            self.attempts.retain(|attempt| {
                attempt.entry_indices.iter().any(|&index| !self.entries[index].is_resolved)
            });
            if self.attempts.is_empty() {
                self.start_retry().await;
            }
            self.start_attempts(&self.list_uncovered_entries(), 1);
            (0..self.attempts.len()).for_each(|index| self.check_attempt(index));

            let requests = select_all(self.attempts.iter_mut().map(|value| &mut value.request));
            let (reply, attempt_index) = tokio::select! {
                (reply, attempt_index, _) = requests => (reply, attempt_index),
                () = sleep(check_interval) => continue,
            };
            self.handle_reply(attempt_index, reply);
        }
        self.client.pacing.lock().record_completed_chunk();
    }

    /// Starts over after every attempt has failed. Retries take turns: in an overload, thousands at
    /// once would all time out, and so keep the overload going.
    async fn start_retry(&mut self) {
        self.rotation.wait_for_backoff().await;
        let permit = self.client.retry_permits.acquire().await.ok();
        self.start_attempts(&self.list_uncovered_entries(), 1);
        self.attempts[0].retry_permit = permit;
    }

    /// Returns the unresolved entries that only overdue attempts have, or none.
    fn list_uncovered_entries(&self) -> Vec<usize> {
        let mut is_covered: Vec<_> = self.entries.iter().map(|entry| entry.is_resolved).collect();
        for attempt in self.attempts.iter().filter(|attempt| !attempt.is_overdue) {
            attempt.entry_indices.iter().for_each(|&index| is_covered[index] = true);
        }
        (0..is_covered.len()).filter(|&index| !is_covered[index]).collect()
    }

    /// Submits `entry_indices` to at most `width` nodes that have no attempt.
    fn start_attempts(&mut self, entry_indices: &[usize], width: usize) {
        for _ in 0..if entry_indices.is_empty() { 0 } else { width } {
            let busy_indices: Vec<_> =
                self.attempts.iter().map(|value| value.endpoint_index).collect();
            if busy_indices.len() == self.client.endpoints.count_nodes() {
                return;
            }
            if self.attempts.len() == MAX_ATTEMPT_COUNT {
                let Some(index) = self.attempts.iter().position(|value| value.is_overdue) else {
                    return;
                };
                self.attempts.remove(index);
            }
            let (endpoint_index, start_time) = self.rotation.schedule_attempt(&busy_indices);
            let mut transactions = Vec::with_capacity(entry_indices.len());
            for &index in entry_indices {
                self.entries[index].holder_count += 1;
                transactions.push(self.entries[index].transaction.into());
            }
            let indices = entry_indices.to_vec();
            (self.attempts).push(Attempt::new(
                self.client,
                endpoint_index,
                start_time,
                indices,
                transactions,
            ));
        }
    }

    /// Marks the attempt as overdue if it is late, and resends what no other attempt covers.
    fn check_attempt(&mut self, attempt_index: usize) {
        let (client, now) = (self.client, Instant::now());
        let missed_block_width = MISSED_BLOCK_WIDTHS.get(self.missed_block_count).copied();
        let attempt = &mut self.attempts[attempt_index];
        if attempt.is_overdue {
            return;
        }
        let Some(delay) = attempt.find_delay(client, missed_block_width.is_some(), now) else {
            return;
        };
        attempt.is_overdue = true;
        let entry_indices = self.list_uncovered_entries();
        let attempt = &mut self.attempts[attempt_index];
        if entry_indices.is_empty() {
            return record_delay(client, attempt);
        }
        let width = match (delay, missed_block_width) {
            (Delay::Unanswered, _) => 1,
            (Delay::MissedBlock, Some(width)) => width,
            _ => TIMEOUT_WIDTH,
        };
        let width = client.pacing.lock().take_tokens(width, now);
        if width == 0 {
            // New deadlines keep a backlog from claiming each token that its own receipts release.
            attempt.is_overdue = false;
            if let Some(deadlines) = &mut attempt.deadlines {
                *deadlines = Deadlines::new(client, deadlines.node_height, self.timeout_count);
            }
            return;
        }
        attempt.retry_permit = None;
        record_delay(client, attempt);
        self.missed_block_count += usize::from(delay == Delay::MissedBlock);
        self.timeout_count += u32::from(delay == Delay::Timeout);
        self.start_attempts(&entry_indices, width);
    }

    /// Applies `reply`, and polls the node for the entries that it still holds.
    fn handle_reply(&mut self, attempt_index: usize, reply: Reply) {
        let mut attempt = self.attempts.remove(attempt_index);
        let mut poll_time = Instant::now();
        if !matches!(reply, Reply::Submission(Submission { is_decided: true, .. })) {
            attempt.retry_permit = None;
        }
        match reply {
            Reply::Submission(submission) => self.apply_submission(&mut attempt, submission),
            Reply::Receipts(receipts) => {
                match receipts.and_then(|receipts| self.apply_receipts(&mut attempt, &receipts)) {
                    Ok(true) => {}
                    Ok(false) => poll_time = poll_time.max(attempt.start_time + MIN_POLL_INTERVAL),
                    Err(error) => {
                        return self
                            .client
                            .endpoints
                            .record_failure(attempt.endpoint_index, &error);
                    }
                }
            }
        }
        attempt.entry_indices.retain(|&index| !self.entries[index].is_resolved);
        if !attempt.entry_indices.is_empty() {
            let queries =
                attempt.entry_indices.iter().map(|&index| self.entries[index].create_query());
            attempt.start_poll(self.client, queries.collect(), poll_time);
            self.attempts.insert(attempt_index, attempt);
        }
    }

    fn apply_submission(&mut self, attempt: &mut Attempt<'a>, submission: Submission) {
        let (endpoints, endpoint_index) = (&self.client.endpoints, attempt.endpoint_index);
        let mut failure = None;
        let entry_indices = std::mem::take(&mut attempt.entry_indices);
        for (index, admission) in entry_indices.into_iter().zip(submission.admissions) {
            let entry = &mut self.entries[index];
            entry.record_admission(endpoint_index, &admission);
            if let Some(refusal) = entry.get_confirmed_refusal(endpoints.get_confirmation_count()) {
                self.report_outcome(index, refusal);
            }
            match admission {
                Admission::Accepted => attempt.entry_indices.push(index),
                Admission::Refused(_) => {}
                Admission::Failed(error) => failure = Some(error),
            }
        }
        if let Some(error) = failure {
            endpoints.record_failure(endpoint_index, &error);
        }
        let node_height = submission.height.unwrap_or_default();
        attempt.deadlines = Some(Deadlines::new(self.client, node_height, self.timeout_count));
        attempt.is_overdue = false;
    }

    /// Reports each outcome that `receipts` proves, and returns whether there was one.
    fn apply_receipts(
        &mut self,
        attempt: &mut Attempt<'a>,
        Receipts { response, state }: &Receipts,
    ) -> Result<bool, NodeError> {
        if let Some(deadlines) = &mut attempt.deadlines {
            deadlines.node_height = response.height;
        }
        let (mut has_outcome, mut is_sole_holder, mut failure) = (false, false, None);
        let entry_indices = std::mem::take(&mut attempt.entry_indices);
        for (index, result) in entry_indices.into_iter().zip(&response.results) {
            let entry = &self.entries[index];
            match entry.verify_result(&self.client.verifier, state.as_ref(), result) {
                Ok(Some(outcome)) => {
                    has_outcome = true;
                    is_sole_holder |= entry.holder_count == 1 && outcome != SendOutcome::Expired;
                    self.report_outcome(index, outcome);
                }
                Ok(None) if result.status == TransactionStatus::Pending => {
                    attempt.entry_indices.push(index);
                }
                Ok(None) => {}
                Err(error) => failure = Some(error),
            }
        }
        // A node that drops transactions can still prove those that another node forwarded.
        if is_sole_holder && failure.is_none() {
            self.client.endpoints.record_delivery(attempt.endpoint_index);
        }
        failure.map_or(Ok(has_outcome), |error| Err(error.into()))
    }

    /// Calls `on_outcome`, unless the entry is resolved already.
    fn report_outcome(&mut self, entry_index: usize, outcome: SendOutcome) {
        let entry = &mut self.entries[entry_index];
        if std::mem::replace(&mut entry.is_resolved, true) {
            return;
        }
        if let SendOutcome::Final { height, .. } = outcome {
            for &index in &entry.refusing_endpoints {
                self.client.endpoints.record_failure(index, &NodeError::FalseRefusal(entry.id));
            }
            let mut pacing = self.client.pacing.lock();
            pacing.receipt_height = pacing.receipt_height.max(height);
        }
        (self.on_outcome.lock())(entry.index, outcome);
    }
}

/// Holds the node responsible for a late `attempt`, unless an empty block or a pause explains it.
fn record_delay(client: &Client, attempt: &Attempt<'_>) {
    let receipt_height = client.pacing.lock().receipt_height;
    if attempt.deadlines.as_ref().is_some_and(|value| value.due_height > receipt_height) {
        client.endpoints.avoid_endpoint(attempt.endpoint_index);
    } else {
        let error = NodeError::StillPending(attempt.entry_indices.len());
        client.endpoints.record_failure(attempt.endpoint_index, &error);
    }
}
