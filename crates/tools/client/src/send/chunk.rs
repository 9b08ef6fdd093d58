//! Drives the concurrent attempts of transactions that share their requests.
//!
//! A node can accept a transaction and then drop it or withhold its receipt, and nothing reveals
//! that in time. So the number of attempts for each entry, its *width*, grows with time, and each
//! answer that reports an overload lowers it. Invariant: each unresolved entry has an attempt, unless
//! it is throttled, or every attempt slot is in use.

use std::time::Duration;

use dervanta_types::api::{ErrorCode, TransactionStatus};
use futures::future::select_all;
use parking_lot::Mutex;
use tokio::time::{Instant, MissedTickBehavior, interval_at, timeout_at};

use super::admission::{Admission, Submission, check_lag, is_overload};
use super::attempt::{Attempt, Receipts, Reply};
use super::entry::Entry;
use super::{SendEvent, SendOutcome};
use crate::endpoints::Rotation;
use crate::pacing::{MIN_RETRY_AGE, sample_overload_delay, wait_until};
use crate::{Client, NodeError, VerificationError};

/// Maximum number of concurrent attempts, and so of connections, of one chunk.
const MAX_ATTEMPT_COUNT: usize = 8;
/// Redundant attempts that a chunk may start before its first pending timeout. Four reach the full
/// width, and the others replace those that fail.
const INITIAL_REDUNDANCY_BUDGET: usize = 8;
/// The same after each pending timeout.
const RENEWED_REDUNDANCY_BUDGET: usize = 2;
/// Maximum number of queries in a standby attempt's poll. They reveal that a block is final, and
/// spare each node of a large chunk from sending every proof.
const MAX_STANDBY_QUERY_COUNT: usize = 8;
/// Minimum time between polls that bring no outcome, in case a node ignores `wait_ms`.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct Chunk<'a, F> {
    client: &'a Client,
    entries: Vec<Entry<'a>>,
    on_event: &'a Mutex<F>,
    rotation: Rotation<'a>,
    /// Number of nodes of the nearest region, at all of which the send starts.
    near_count: usize,
    /// Oldest first.
    attempts: Vec<Attempt<'a>>,
    start_time: Instant,
    /// Number of redundant attempts that may still start.
    redundancy_budget: usize,
    /// End of the current pending timeout.
    timeout_time: Instant,
    timeout_count: u32,
    /// Until this time, a throttled entry gets no new attempt.
    throttle_end: Instant,
}

/// Returns the earliest deadline of an unresolved entry.
fn find_deadline(entries: &[Entry<'_>]) -> Option<Instant> {
    entries.iter().filter(|entry| !entry.is_resolved).map(|entry| entry.deadline).min()
}

impl<'a, F: FnMut(SendEvent)> Chunk<'a, F> {
    /// Reports exactly one outcome for each of `entries`.
    pub async fn send_entries(
        client: &'a Client,
        entries: Vec<Entry<'a>>,
        first_endpoint_index: Option<usize>,
        on_event: &'a Mutex<F>,
    ) {
        let Some(mut deadline) = find_deadline(&entries) else { return };
        let rotation = client.endpoints.start_send_rotation(first_endpoint_index);
        let rotation = (timeout_at(deadline, rotation).await)
            .unwrap_or_else(|_| client.endpoints.start_rotation(None));
        let start_time = Instant::now();
        let mut chunk = Self {
            client,
            entries,
            on_event,
            near_count: rotation.count_near_nodes(),
            rotation,
            attempts: Vec::new(),
            start_time,
            redundancy_budget: INITIAL_REDUNDANCY_BUDGET.min(client.endpoints.count_nodes()),
            timeout_time: start_time + client.pacing.get_pending_timeout(0),
            timeout_count: 0,
            throttle_end: start_time,
        };
        chunk.start_attempt();
        while timeout_at(deadline, chunk.resolve_entries()).await.is_err() {
            for index in 0..chunk.entries.len() {
                if chunk.entries[index].deadline <= deadline {
                    chunk.report_outcome(index, SendOutcome::Unknown);
                }
            }
            let Some(next_deadline) = find_deadline(&chunk.entries) else { return };
            deadline = next_deadline;
            chunk.cancel_obsolete_attempts();
        }
    }

    /// Runs until every entry is resolved. A later call continues a cancelled one.
    async fn resolve_entries(&mut self) {
        let pacing = &self.client.pacing;
        let hedge_delay = pacing.get_hedge_delay();
        let mut width_timer = interval_at(self.start_time + hedge_delay, hedge_delay);
        width_timer.set_missed_tick_behavior(MissedTickBehavior::Skip);
        while self.entries.iter().any(|entry| !entry.is_resolved) {
            if self.attempts.is_empty() {
                if self.entries.iter().all(|entry| entry.is_resolved || entry.is_throttled()) {
                    wait_until(self.throttle_end).await;
                }
                self.rotation.wait_for_backoff().await;
                let permit = pacing.acquire_retry_permit().await;
                self.start_attempt();
                self.attempts[0].retry_permit = Some((permit, self.attempts[0].start_time));
            }
            while self.start_attempt() {}

            let requests = select_all(self.attempts.iter_mut().map(|value| &mut value.request));
            let (reply, attempt_index) = tokio::select! {
                biased;
                (reply, attempt_index, _) = requests => (reply, attempt_index),
                _ = width_timer.tick() => {
                    self.record_slow_retries();
                    continue;
                }
            };
            self.handle_reply(attempt_index, reply);
            self.cancel_obsolete_attempts();
        }
    }

    /// Submits the entries that are below their width to one more node. Returns `false` if there is
    /// no such entry or node, or if a budget is exhausted.
    fn start_attempt(&mut self) -> bool {
        let Client { endpoints, pacing, .. } = self.client;
        if self.attempts.len() == MAX_ATTEMPT_COUNT {
            return false;
        }
        // A refused entry must not wait for the block that ends the polls of the others.
        let has_idle_node = self.attempts.len() < endpoints.count_nodes();
        let mut attempt_counts = vec![0; self.entries.len()];
        for attempt in &self.attempts {
            attempt.entry_indices.iter().for_each(|&index| attempt_counts[index] += 1);
        }
        let age = self.start_time.elapsed();
        let entry_indices: Vec<_> = (0..self.entries.len())
            .filter(|&index| attempt_counts[index] < self.get_width(&self.entries[index], age))
            .filter(|&index| has_idle_node || attempt_counts[index] == 0)
            .collect();
        let mut permit = None;
        if entry_indices.iter().all(|&index| attempt_counts[index] > 0) {
            if entry_indices.is_empty() || self.redundancy_budget == 0 {
                return false;
            }
            let is_accepted = entry_indices.iter().all(|&index| self.entries[index].is_accepted);
            permit = pacing.take_redundancy_permit(is_accepted);
            if permit.is_none() {
                return false;
            }
            self.redundancy_budget -= 1;
        }

        let transactions =
            entry_indices.iter().map(|&index| self.entries[index].transaction.into()).collect();
        let busy_indices: Vec<_> = self
            .attempts
            .iter()
            .filter(|_| has_idle_node)
            .map(|value| value.endpoint_index)
            .collect();
        let target = self.rotation.schedule_attempt(&busy_indices);
        let is_retry = age >= MIN_RETRY_AGE
            && entry_indices.iter().all(|&index| self.entries[index].is_throttled());
        let attempt =
            Attempt::new(self.client, target, entry_indices, transactions, is_retry, permit);
        self.attempts.push(attempt);
        true
    }

    fn get_width(&self, entry: &Entry<'_>, age: Duration) -> usize {
        if entry.is_resolved || entry.is_throttled() && self.start_time + age < self.throttle_end {
            0
        } else if !entry.is_accepted
            && entry.has_enough_refusals(self.client.endpoints.get_confirmation_count())
        {
            1
        } else {
            let Client { endpoints, pacing, .. } = self.client;
            let min_width = if entry.overload_count > 0 {
                1
            } else if self.rotation.count_near_nodes() > 0 {
                self.near_count
            } else {
                pacing.get_min_width(age, entry.is_accepted, self.near_count)
            };
            let width = pacing
                .get_width(age, entry.is_accepted)
                .max(min_width)
                .min(endpoints.count_nodes());
            width.saturating_sub(entry.unpolled_count + entry.overload_count).max(1)
        }
    }

    /// Cancels the attempts whose entries are all resolved. A silent node would otherwise never
    /// reach its request timeout, so it is recorded as failed here.
    fn cancel_obsolete_attempts(&mut self) {
        let is_obsolete = |attempt: &mut Attempt<'_>| {
            attempt.entry_indices.iter().all(|&index| self.entries[index].is_resolved)
        };
        let spread_delay = self.client.pacing.get_spread_delay();
        for attempt in self.attempts.extract_if(.., is_obsolete) {
            if !attempt.is_polling && attempt.start_time.elapsed() >= spread_delay {
                let error = NodeError::StillPending(attempt.entry_indices.len());
                self.client.endpoints.record_failure(attempt.endpoint_index, &error);
            }
        }
    }

    /// Records the node of each retry that has held its permit for the spread delay as failed. Later
    /// retries then prefer other nodes, so that faulty ones cannot collect every permit.
    fn record_slow_retries(&self) {
        let Client { endpoints, pacing, .. } = self.client;
        for attempt in &self.attempts {
            if let Some((_, start_time)) = &attempt.retry_permit
                && start_time.elapsed() >= pacing.get_spread_delay()
            {
                let error = NodeError::StillPending(attempt.entry_indices.len());
                endpoints.record_failure(attempt.endpoint_index, &error);
            }
        }
    }

    /// Applies `reply`, and polls the node for the entries that it still holds.
    fn handle_reply(&mut self, attempt_index: usize, reply: Reply) {
        let Client { endpoints, pacing, .. } = self.client;
        let (mut attempt, now) = (self.attempts.remove(attempt_index), Instant::now());
        let is_decided = matches!(reply, Reply::Submission(Submission { is_decided: true, .. }));
        let has_held_permit = attempt.retry_permit.take_if(|_| !is_decided).is_some();
        let mut is_long_poll = true;
        let poll_time = match reply {
            Reply::Submission(submission) => {
                let is_refused = self.apply_submission(&mut attempt, submission);
                if !is_decided && !pacing.allows_standby_poll() && self.is_redundant(&attempt) {
                    for &index in &attempt.entry_indices {
                        self.entries[index].unpolled_count += usize::from(!is_refused);
                    }
                    return;
                }
                let is_confirmed = |&index: &usize| {
                    self.entries[index].has_enough_refusals(endpoints.get_confirmation_count())
                };
                if is_refused && attempt.entry_indices.iter().all(is_confirmed) {
                    attempt.retry_permit = None;
                    now + pacing.get_refusal_delay()
                } else {
                    // Another node may still accept the entries, so a refusing one must answer at once.
                    is_long_poll = !is_refused;
                    now
                }
            }
            Reply::Receipts(receipts) => {
                match receipts.and_then(|receipts| self.apply_receipts(&mut attempt, &receipts)) {
                    Err(error) => {
                        if is_overload(&error) {
                            self.record_overload(&attempt.entry_indices);
                        }
                        return endpoints.record_failure(attempt.endpoint_index, &error);
                    }
                    Ok(true) => now,
                    // The node kept the permit with a claim of outcomes, and now has none.
                    Ok(false) if has_held_permit && attempt.entry_indices.is_empty() => {
                        let error = VerificationError::MissingField("proof of a stated outcome");
                        return endpoints.record_failure(attempt.endpoint_index, &error.into());
                    }
                    Ok(false) if attempt_index == 0 && now >= self.timeout_time => {
                        self.restart_pending_timeout(now);
                        // Another node replaces the oldest. In an overload it is added instead,
                        // because it may not accept the entries.
                        let restored_entries = (attempt.entry_indices.iter())
                            .filter(|&&index| self.entries[index].restore_attempt());
                        if restored_entries.count() == 0 {
                            return;
                        }
                        now
                    }
                    // Another node was first, and its other proofs are probably arriving.
                    Ok(false) if attempt.is_standby => {
                        now + pacing.get_hedge_delay().max(MIN_POLL_INTERVAL)
                    }
                    Ok(false) => now.max(attempt.start_time + MIN_POLL_INTERVAL),
                }
            }
        };
        attempt.entry_indices.retain(|&index| !self.entries[index].is_resolved);
        if !attempt.entry_indices.is_empty() {
            let max_count = if attempt.is_standby { MAX_STANDBY_QUERY_COUNT } else { usize::MAX };
            let indices = attempt.entry_indices.iter().take(max_count);
            let queries = indices.map(|&index| self.entries[index].create_query()).collect();
            let wait_time = (self.timeout_time.checked_duration_since(poll_time))
                .unwrap_or(pacing.get_pending_timeout(0));
            let wait_time = if is_long_poll { wait_time } else { Duration::ZERO };
            attempt.start_poll(self.client, queries, poll_time, wait_time);
            self.attempts.insert(attempt_index, attempt);
        }
    }

    /// Returns whether another attempt polls for every entry of the standby `attempt`.
    fn is_redundant(&self, attempt: &Attempt<'_>) -> bool {
        let covers_entries = |other: &Attempt<'_>| {
            attempt.entry_indices.iter().all(|index| other.entry_indices.contains(index))
        };
        attempt.is_standby
            && self.attempts.iter().any(|other| other.is_polling && covers_entries(other))
    }

    fn record_overload(&mut self, entry_indices: &[usize]) {
        entry_indices.iter().for_each(|&index| self.entries[index].record_overload());
        if entry_indices.iter().any(|&index| self.entries[index].is_throttled()) {
            self.throttle_end = Instant::now() + sample_overload_delay(self.start_time.elapsed());
        }
    }

    fn restart_pending_timeout(&mut self, now: Instant) {
        self.timeout_count = self.timeout_count.saturating_add(1);
        self.timeout_time = now + self.client.pacing.get_pending_timeout(self.timeout_count);
        self.redundancy_budget = self.redundancy_budget.max(RENEWED_REDUNDANCY_BUDGET);
    }

    /// Leaves the accepted entries in `attempt`. If instead the node has refused all of them,
    /// it leaves those and returns `true`: a node that refuses the bytes may still prove the outcome
    /// of their ID.
    fn apply_submission(&mut self, attempt: &mut Attempt<'a>, submission: Submission) -> bool {
        let Client { endpoints, pacing, .. } = self.client;
        // Until then, a node may lack a block that the caller knows of through another client.
        let mut is_refused = attempt.start_time >= self.start_time + pacing.get_spread_delay();
        self.report_rejections(&attempt.entry_indices, &submission.admissions);
        let (mut failure, mut overloaded_indices) = (None, Vec::new());
        let entry_indices = std::mem::take(&mut attempt.entry_indices);
        for (&index, admission) in entry_indices.iter().zip(submission.admissions) {
            let entry = &mut self.entries[index];
            entry.record_admission(attempt.endpoint_index, &admission);
            is_refused &= matches!(admission, Admission::Refused(_));
            match admission {
                Admission::Accepted => attempt.entry_indices.push(index),
                Admission::Refused(_) => {}
                Admission::Failed(error) => {
                    overloaded_indices.extend(is_overload(&error).then_some(index));
                    failure = Some(error);
                }
            }
        }
        self.record_overload(&overloaded_indices);
        if let Some(error) = failure {
            endpoints.record_failure(attempt.endpoint_index, &error);
        }
        if is_refused {
            attempt.entry_indices = entry_indices;
        }
        is_refused
    }

    fn report_rejections(&self, entry_indices: &[usize], admissions: &[Admission]) {
        let (mut on_event, mut is_overloaded) = (self.on_event.lock(), false);
        for (&index, admission) in entry_indices.iter().zip(admissions) {
            let entry = &self.entries[index];
            if let Some(code) = admission.get_error_code().filter(|_| !entry.is_resolved) {
                is_overloaded |= code == ErrorCode::Overloaded;
                on_event(SendEvent::Rejected { index: entry.index, code });
            }
        }
        if is_overloaded {
            on_event(SendEvent::Overloaded);
        }
    }

    /// Reports each outcome that `receipts` proves, and returns whether one was new.
    fn apply_receipts(
        &mut self,
        attempt: &mut Attempt<'a>,
        Receipts { response, state }: &Receipts,
    ) -> Result<bool, NodeError> {
        let (mut has_outcome, mut failure) = (false, None);
        let mut pending_indices = Vec::new();
        for (&index, result) in attempt.entry_indices.iter().zip(&response.results) {
            let entry = &self.entries[index];
            if entry.is_resolved {
                continue;
            }
            match entry.verify_result(&self.client.verifier, state.as_ref(), result) {
                Ok(Some(outcome)) => {
                    has_outcome = true;
                    self.report_outcome(index, outcome);
                }
                Ok(None) if result.status == TransactionStatus::Pending => {
                    pending_indices.push(index)
                }
                Ok(None) => {}
                Err(error) => failure = Some(error),
            }
        }
        attempt.entry_indices.splice(..response.results.len(), pending_indices);
        if has_outcome && failure.is_none() {
            attempt.is_standby = false;
            self.client.endpoints.record_success(attempt.endpoint_index);
        }
        // A node that is cut off would otherwise keep its attempt for several pending timeouts.
        if !has_outcome && failure.is_none() {
            check_lag(response.height, self.client.get_highest_height())?;
        }
        failure.map_or(Ok(has_outcome), |error| Err(error.into()))
    }

    /// Calls `on_event`, unless the entry is resolved already.
    fn report_outcome(&mut self, entry_index: usize, outcome: SendOutcome) {
        let entry = &mut self.entries[entry_index];
        if std::mem::replace(&mut entry.is_resolved, true) {
            return;
        }
        let mut last_refusal = entry.last_refusal.take();
        if let SendOutcome::Final { .. } = outcome {
            last_refusal = None;
            for &index in &entry.refusing_endpoints {
                self.client.endpoints.record_failure(index, &NodeError::FalseRefusal(entry.id));
            }
        }
        (self.on_event.lock())(SendEvent::Resolved { index: entry.index, outcome, last_refusal });
    }
}
