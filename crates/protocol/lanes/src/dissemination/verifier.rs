//! Decides when the host verifies batches. A signature costs about half as much among thousands as
//! in one batch, and most of a round has no use for the verdict.

use std::collections::BTreeMap;
use std::time::Duration;

use dervanta_types::{LaneBatch, LaneBatchId, LaneSegment, TermId};

use super::term_log::TermLog;
use crate::environment::Environment;
use crate::limits::INCLUSION_DELAY_COUNT;
use crate::{Action, LaneEvent};

/// More signatures in one verification save nothing.
const TARGET_ENTRY_COUNT: usize = 4096;

/// What the mempool needs verified batches for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum VerificationDemand {
    None,
    /// To stop holding its entries. A signed batch has already stopped their attempts.
    OwnEntries,
    /// To decide what it publishes or admits.
    EveryBatch,
}

#[derive(Default)]
pub(crate) struct Verifier {
    /// The batches of the verification in progress.
    active_ids: Vec<(TermId, LaneBatchId)>,
    /// The time of the last poll.
    poll_time: Duration,
    /// Whether the process was paused during the verification in progress.
    has_paused: bool,
    /// Whether the tip has advanced since the start of the verification in progress.
    has_tip_advanced: bool,
    /// Whether the size of the verification in progress has left batches due.
    has_backlog: bool,
    /// The start of the verification in progress, or of the first of those that left batches due.
    busy_time: Option<Duration>,
    /// Until when the verification in progress holds back the entries that the node forwards.
    blocking_deadline: Duration,
    /// Whether the replica holds the likely block, and needs no batch until the votes are over.
    is_voting: bool,
    /// For each term, the end of the sequence numbers that the proposals of this height name.
    named_end_sequences: BTreeMap<TermId, u32>,
    /// Whether the node is known to have no public rank in the current view.
    is_unranked: bool,
    /// Whether the tip has advanced since the last poll that could start a verification.
    has_height_started: bool,
    /// The value of the newest [`LaneEvent::VerificationDeferred`].
    is_deferring: bool,
    /// When each batch that awaits a verification became due.
    due_times: BTreeMap<LaneBatchId, Duration>,
}

impl Verifier {
    /// Starts a verification if one is due.
    pub(super) fn start_verification(
        &mut self,
        env: &mut Environment,
        logs: &BTreeMap<TermId, TermLog>,
        demand: VerificationDemand,
    ) {
        self.detect_pause(env);
        if self.is_late(env) {
            env.verification_overload_end = env.get_time() + 2 * env.limits.delay;
        }
        if !self.active_ids.is_empty() {
            return;
        }
        let lists = logs.values().map(|log| log.list_due_batches(env));
        let mut due_batches = Vec::from_iter(lists.flat_map(|list| list.into_iter().enumerate()));
        if due_batches.is_empty() {
            (self.busy_time, self.has_height_started) = (None, false);
            self.due_times.clear();
            return self.report_deferral(env, false);
        }
        let (now, short_delay) = (env.get_time(), env.limits.delay / 5);
        let (mut due_time, mut entry_count) = (now, 0);
        for (_, (id, batch)) in &due_batches {
            due_time = due_time.min(*self.due_times.entry(*id).or_insert(now));
            entry_count += batch.payload.count_entries();
        }
        let (delay, is_awaited) = (env.limits.delay, demand == VerificationDemand::EveryBatch);
        let deadline = if self.is_voting {
            due_time + if is_awaited { short_delay / 4 } else { delay }
        } else {
            let max_delay = match demand {
                VerificationDemand::None => 2 * delay,
                VerificationDemand::OwnEntries => delay,
                VerificationDemand::EveryBatch => short_delay,
            };
            let deadline = compute_deadline(env, due_time).min(due_time + max_delay);
            // Late in a round, an unranked node needs a batch only when a proposal names it.
            let may_wait = self.is_unranked && !self.has_height_started && !is_awaited;
            if may_wait { deadline.max(due_time + delay / 2) } else { deadline }
        };
        self.has_height_started = false;
        if entry_count < TARGET_ENTRY_COUNT && !env.clock.has_reached(deadline) {
            // A vote waits for the named batches, and should not wait for the later ones.
            due_batches.retain(|(_, (_, batch))| self.is_named(batch));
            if due_batches.is_empty() {
                return self.report_deferral(env, true);
            }
        }
        // Terms take turns, so that one term's backlog delays no other.
        due_batches.sort_by_key(|&(index, _)| index);
        let (mut batches, mut entry_count, due_count) = (Vec::new(), 0, due_batches.len());
        for (_, (id, batch)) in due_batches {
            if entry_count < 2 * TARGET_ENTRY_COUNT {
                entry_count += batch.payload.count_entries();
                self.due_times.remove(&id);
                self.active_ids.push((batch.header.term, id));
                batches.push(batch);
            }
        }
        self.busy_time.get_or_insert(now);
        self.has_backlog = batches.len() < due_count;
        if now > due_time + 2 * short_delay {
            self.blocking_deadline = now + env.limits.delay / 10;
        }
        self.has_tip_advanced = false;
        env.actions.push(Action::VerifyBatches(batches));
    }

    /// If the round is nearly over, the node verifies what it holds while it waits for the beacon,
    /// which leaves little for the proposal.
    pub(super) fn follow_tip(&mut self, logs: &mut BTreeMap<TermId, TermLog>) {
        (self.is_voting, self.has_tip_advanced, self.has_height_started) = (false, true, true);
        self.named_end_sequences.clear();
        self.due_times.retain(|id, _| logs.values().any(|log| log.get_batch(id).is_some()));
        if !self.has_backlog {
            for log in logs.values_mut() {
                self.due_times.keys().for_each(|&id| log.record_deferral(id));
            }
        }
    }

    fn is_named(&self, LaneBatch { header, .. }: &LaneBatch) -> bool {
        self.named_end_sequences.get(&header.term).is_some_and(|&end| header.sequence < end)
    }

    /// A busy process still polls while it verifies, and a paused one does not.
    fn detect_pause(&mut self, env: &Environment) {
        let gap = env.get_time() - std::mem::replace(&mut self.poll_time, env.get_time());
        self.has_paused |= !self.active_ids.is_empty() && gap > 2 * env.limits.delay;
    }

    fn is_late(&self, env: &Environment) -> bool {
        self.busy_time.is_some_and(|time| env.get_time() > time + env.limits.delay)
    }

    fn report_deferral(&mut self, env: &mut Environment, is_deferring: bool) {
        if std::mem::replace(&mut self.is_deferring, is_deferring) != is_deferring {
            env.actions.push(Action::Notify(LaneEvent::VerificationDeferred(is_deferring)));
        }
    }

    pub fn start_view(&mut self, has_public_rank: bool) {
        (self.is_voting, self.is_unranked) = (false, !has_public_rank);
    }

    /// Has the batches of a proposal's `segment` verified as soon as they are due.
    pub(super) fn expedite_segment(&mut self, segment: &LaneSegment) {
        let end_sequence = self.named_end_sequences.entry(segment.term).or_default();
        *end_sequence = segment.get_end_sequence().max(*end_sequence);
    }

    pub fn start_votes(&mut self) {
        (self.is_voting, self.is_unranked) = (true, true);
    }

    pub(super) fn finish_verification(
        &mut self,
        env: &mut Environment,
        logs: &mut BTreeMap<TermId, TermLog>,
        verdicts: &[bool],
    ) {
        self.detect_pause(env);
        if !std::mem::take(&mut self.has_paused) && self.is_late(env) {
            env.record_late_verification();
        }
        for ((term, id), &is_valid) in self.active_ids.drain(..).zip(verdicts) {
            if let Some(log) = logs.get_mut(&term) {
                log.finish_verification(id, is_valid, self.has_tip_advanced);
            }
        }
        self.blocking_deadline = Duration::ZERO;
        self.busy_time.take_if(|_| !self.has_backlog);
    }

    /// Returns whether old batches are about to be reported. They probably hold what a client has
    /// just resent, which the node then need not forward.
    pub fn is_blocking(&self, env: &mut Environment) -> bool {
        !env.clock.has_reached(self.blocking_deadline)
    }
}

/// Returns the latest start for a batch that is due from `due_time`, at which it still counts for
/// the inclusion rule and for the next proposal as if it had been verified at once.
fn compute_deadline(env: &Environment, due_time: Duration) -> Duration {
    let proposal_time =
        (env.get_time() + env.get_time_to_round_end()).saturating_sub(env.limits.delay / 3);
    let inclusion_time = proposal_time.saturating_sub(INCLUSION_DELAY_COUNT * env.limits.delay);
    if due_time < inclusion_time { inclusion_time } else { proposal_time }
}
