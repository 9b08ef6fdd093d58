//! Signs the batches of the local validator's terms.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use dervanta_types::encoding::get_encoded_size;
use dervanta_types::{
    Batch, Entry, Height, LANE_BATCH_NAMESPACE, LANE_BATCH_OVERHEAD_BYTES, LaneBatch,
    LaneBatchHeader, LaneBatchId, Term, TermId, ValidatorId,
};

use super::LIST_PREFIX_BYTES;
use super::candidates::Candidates;
use super::coverage::Coverage;
use crate::dissemination::count_produced_copies;
use crate::environment::{Environment, PUSH_FRACTION};
use crate::limits::{Limits, MAX_WHOLE_BATCH_BYTES, WINDOW_BATCH_COUNT};

/// A standby producer publishes for this many network delays after it has revealed its ticket.
const STANDBY_DELAY_COUNT: u32 = 6;

/// A producer waits for no further entries once it has this much, which still crosses regions whole.
const COLLECTED_BYTES: usize = MAX_WHOLE_BATCH_BYTES as usize * 7 / 8;

/// Returns the time for which a producer collects entries, of which it has `ready_bytes`. Each batch
/// costs every node a message, and only the last before a proposal adds latency.
fn poll_collection_interval(
    env: &mut Environment,
    ready_bytes: usize,
    max_size_bytes: usize,
) -> Duration {
    let Limits { batch_interval, delay, idle_interval, .. } = env.limits;
    if !env.is_large_set() {
        let may_wait =
            ready_bytes < COLLECTED_BYTES && env.get_time_to_round_end() > 4 * batch_interval;
        return if may_wait { (batch_interval * 3 / 2).min(idle_interval) } else { batch_interval };
    }
    // The last batch that reaches the proposer leaves its producer within these times of the proposal.
    let (min_lead_time, max_lead_time) = (delay / 5, delay * 3 / 5);
    let lead_time = env.estimate_time_to_proposal();
    let max_bytes = max_size_bytes.min(env.limits.compute_lane_bytes(batch_interval));
    if ready_bytes >= COLLECTED_BYTES.min(max_bytes)
        || (min_lead_time..=max_lead_time).contains(&lead_time)
    {
        return batch_interval;
    }
    if lead_time > max_lead_time {
        env.clock.schedule_after(lead_time - max_lead_time);
    }
    max_lead_time.clamp(batch_interval, batch_interval * 5 / 2)
}

/// One term in progress.
struct Lane {
    batch_count: u32,
    tip_id: LaneBatchId,
    /// Sizes of the batches that are not final.
    pending_sizes: VecDeque<usize>,
    total_bytes: usize,
    last_batch_time: Option<Duration>,
    /// The time that the copies of the last batch take on the uplink.
    upload_time: Duration,
    /// The weight that the capacity still allows the term at `credit_time`. One entry can exceed it.
    credit_bytes: f64,
    credit_time: Duration,
}

impl Lane {
    /// A standby term gets what the scheduled lanes leave unused between two tickets, and no more.
    fn new(env: &Environment, id: TermId, coverage: &Coverage) -> Self {
        let ticket_bytes = env.limits.compute_lane_bytes(env.limits.ticket_interval) as f64;
        let standby_bytes = coverage.activity.sum_unused_capacity(env) * ticket_bytes;
        Self {
            credit_bytes: if id.is_standby() { standby_bytes } else { f64::INFINITY },
            credit_time: env.get_time(),
            batch_count: 0,
            tip_id: LaneBatchId::ZERO,
            pending_sizes: VecDeque::new(),
            total_bytes: 0,
            last_batch_time: None,
            upload_time: Duration::ZERO,
        }
    }

    /// Adds the credit of a scheduled term since the last call. It saves up for two idle intervals.
    fn update_credit(&mut self, env: &Environment, coverage: &Coverage) {
        let (limits, now, pending_bytes) =
            (&env.limits, env.get_time(), self.pending_sizes.iter().sum());
        let fraction = env.capacity.get_producer_fraction(
            limits,
            now,
            pending_bytes,
            env.is_verification_late,
            coverage.find_full_lane_load(env),
        );
        let elapsed = now - std::mem::replace(&mut self.credit_time, now);
        let compute_credit = |duration| fraction * limits.compute_lane_bytes(duration) as f64;
        self.credit_bytes = match fraction < 1.0 {
            true => (self.credit_bytes + compute_credit(elapsed))
                .min(compute_credit(2 * limits.idle_interval)),
            false => f64::INFINITY,
        };
    }

    /// Returns whether the time for the next batch has come. The uplink allows it `max_size_bytes`.
    fn poll_interval(
        &self,
        env: &mut Environment,
        id: TermId,
        ready_bytes: usize,
        max_size_bytes: usize,
    ) -> bool {
        let has_entries = ready_bytes > 0;
        if id.is_standby()
            && (!has_entries
                || env.limits.is_standby_term_exhausted(self.batch_count, self.total_bytes))
        {
            return false;
        }
        // In a pause, the second half of the window is kept for few and large batches.
        let is_paused = self.pending_sizes.len() >= WINDOW_BATCH_COUNT as usize / 2;
        if self.pending_sizes.len() >= WINDOW_BATCH_COUNT as usize || (is_paused && !has_entries) {
            return false;
        }
        let limits = env.limits;
        let interval = if id.is_standby() {
            limits.batch_interval.max(limits.delay / 4)
        } else if has_entries && !is_paused {
            poll_collection_interval(env, ready_bytes, max_size_bytes)
        } else {
            limits.idle_interval
        };
        let rate_interval = limits.compute_lane_time(*self.pending_sizes.back().unwrap_or(&0));
        let interval = interval.max(rate_interval).max(self.upload_time);
        self.last_batch_time.is_none_or(|time| env.clock.has_reached(time + interval))
    }

    /// The uplink carries the copies of `max_bytes_per_second`. More would wait in the transport,
    /// where it delays votes, and reach some nodes long after a proposal has named it.
    fn poll_batch(
        &mut self,
        env: &mut Environment,
        term: &Term,
        max_bytes_per_second: f64,
        candidates: &mut Candidates,
        coverage: &Coverage,
    ) -> Option<Arc<LaneBatch>> {
        let pending_count = self.batch_count.checked_sub(term.final_batch_count)? as usize;
        self.pending_sizes.drain(..self.pending_sizes.len() - pending_count);
        let used_bytes =
            self.pending_sizes.iter().sum::<usize>() + LANE_BATCH_OVERHEAD_BYTES as usize;
        let payload_bytes =
            env.get_max_pending_bytes().checked_sub(used_bytes)?.min(env.limits.max_payload_bytes);
        let mut free_bytes = payload_bytes.checked_sub(LIST_PREFIX_BYTES)?;
        if !term.id.is_standby() {
            self.update_credit(env, coverage);
            // Account transactions then stay queued for a proposal. The empty batches go on, and end this.
            if coverage.have_all_lanes_failed(env) {
                self.credit_bytes = self.credit_bytes.min(0.0);
            }
        }
        let ready_bytes = candidates.sum_ready_bytes(env, self.credit_bytes > 0.0);
        let max_size_bytes = max_bytes_per_second * env.limits.batch_interval.as_secs_f64();
        if !self.poll_interval(env, term.id, ready_bytes, max_size_bytes as usize) {
            return None;
        }
        let (mut entries, mut size_bytes) = (Vec::new(), 0.0);
        // The lane's rate would turn a larger batch into a long wait for the next entries.
        let min_free_bytes =
            free_bytes.saturating_sub(env.limits.compute_lane_bytes(2 * env.limits.batch_interval));
        while size_bytes < max_size_bytes
            && free_bytes >= min_free_bytes
            && let Some((weight, _, entry)) =
                candidates.take_entry(env, coverage, free_bytes, self.credit_bytes > 0.0)
        {
            free_bytes -= weight;
            if matches!(entry, Entry::Account(_)) {
                self.credit_bytes -= weight as f64;
            }
            size_bytes += get_encoded_size(&entry) as f64;
            entries.push(entry);
        }
        let payload = Batch::from_entries(&entries);
        let mut header = LaneBatchHeader {
            term: term.id,
            sequence: self.batch_count,
            previous_id: self.tip_id,
            check_height: env.tip.height,
            payload: payload.compute_reference(),
        };
        if candidates.sum_ready_bytes(env, true) > header.get_weight() as usize / 2 {
            header.set_backlog_flag();
        }
        // One large entry must not make the lane look silent.
        self.upload_time = Duration::from_secs_f64(size_bytes / max_bytes_per_second)
            .min(env.limits.idle_interval);
        (self.batch_count, self.tip_id) = (self.batch_count + 1, header.compute_id());
        self.pending_sizes.push_back(header.get_weight() as usize);
        self.total_bytes += header.get_weight() as usize;
        self.last_batch_time = Some(env.get_time());
        env.clock.schedule_after(env.limits.batch_interval);
        let signature = env
            .tip
            .keys
            .sign_payload(LANE_BATCH_NAMESPACE, &self.tip_id.compute_payload(&env.chain_id));
        Some(Arc::new(LaneBatch { header, signature, payload }))
    }
}

#[derive(Default)]
pub(super) struct Producer {
    /// Height of the block that holds the restart fence. That block was built after the start, so
    /// no earlier run can have published in a term that starts at or after it.
    pub fence_height: Option<Height>,
    /// The same for standby terms, for which the safety log can show an earlier such block.
    pub standby_height: Option<Height>,
    lanes: BTreeMap<TermId, Lane>,
    /// For each lane, the start height of the newest term that this run has begun. No term is begun
    /// twice, whatever the clock and the tip do, since its second batch 0 would be slashable.
    begun_heights: BTreeMap<u32, Height>,
}

impl Producer {
    pub fn is_producing(&self, env: &Environment) -> bool {
        self.iter_terms(env).any(|term| term.is_active(env.tip.height))
    }

    /// Returns the producer that took over from the local validator with the newest block.
    pub fn find_successor(&self, env: &Environment) -> Option<ValidatorId> {
        let term = self.iter_terms(env).find(|term| term.end_height == env.tip.height)?;
        let id = TermId { lane: term.id.lane, start_height: term.end_height };
        Some(env.tip.schedule.get_term(id)?.producer)
    }

    pub fn poll_batches(
        &mut self,
        env: &mut Environment,
        candidates: &mut Candidates,
        coverage: &Coverage,
    ) -> Vec<Arc<LaneBatch>> {
        let terms: Vec<_> =
            self.iter_terms(env).filter(|term| term.is_active(env.tip.height)).collect();
        self.lanes.retain(|&id, _| terms.iter().any(|term| term.id == id));
        for &Term { id, .. } in &terms {
            if self.begun_heights.get(&id.lane).is_none_or(|&height| height < id.start_height) {
                self.begun_heights.insert(id.lane, id.start_height);
                self.lanes.insert(id, Lane::new(env, id, coverage));
            }
        }
        let copy_count: usize = terms.iter().map(|term| count_produced_copies(env, term.id)).sum();
        let max_bytes_per_second =
            PUSH_FRACTION * env.get_upload_bytes_per_second() / copy_count.max(1) as f64;
        let poll_term = |term: &Term| {
            let lane = self.lanes.get_mut(&term.id)?;
            lane.poll_batch(env, term, max_bytes_per_second, candidates, coverage)
        };
        terms.iter().filter_map(poll_term).collect()
    }

    /// Returns the terms in which this run of the node may publish.
    fn iter_terms(&self, env: &Environment) -> impl Iterator<Item = Term> {
        env.tip.schedule.get_terms().iter().copied().filter(|term| {
            let min_height =
                if term.id.is_standby() { self.standby_height } else { self.fence_height };
            term.producer == env.tip.local_id
                && min_height.is_some_and(|height| height <= term.id.start_height)
                && (!term.id.is_standby()
                    || env.has_recent_ticket(term.id, STANDBY_DELAY_COUNT * env.limits.delay))
        })
    }
}
