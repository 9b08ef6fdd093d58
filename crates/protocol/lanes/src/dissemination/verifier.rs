//! Decides when the host verifies batches. A signature costs about half as much among thousands as
//! in one batch, and most of a round has no use for the verdict.

use std::collections::BTreeMap;
use std::time::Duration;

use dervanta_types::{LaneBatchId, TermId};

use super::term_log::TermLog;
use crate::Action;
use crate::environment::Environment;
use crate::limits::INCLUSION_DELAY_COUNT;

/// More signatures in one verification save nothing.
const TARGET_ENTRY_COUNT: usize = 4096;

/// How soon the replica needs verified batches.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum RoundPhase {
    /// By the round's end.
    #[default]
    Waiting,
    /// At once.
    Proposing,
    /// When the votes are over.
    Voting,
}

#[derive(Default)]
pub(crate) struct Verifier {
    /// The batches of the verification in progress.
    active_ids: Vec<(TermId, LaneBatchId)>,
    /// Whether the tip has advanced since the start of the verification in progress.
    has_tip_advanced: bool,
    /// When the oldest of the batches that await a verification became due.
    due_time: Option<Duration>,
    /// The start of the verification in progress, or of the first of those that left batches due.
    busy_time: Option<Duration>,
    /// Until when the verification in progress holds back the entries that the node forwards.
    blocking_deadline: Duration,
    pub phase: RoundPhase,
}

impl Verifier {
    /// Starts a verification if one is due. `awaits_entries` states that the node has entries that
    /// it sends or publishes unless a verified batch holds them.
    pub(super) fn start_verification(
        &mut self,
        env: &mut Environment,
        logs: &BTreeMap<TermId, TermLog>,
        awaits_entries: bool,
    ) {
        if self.busy_time.is_some_and(|time| env.get_time() > time + env.limits.delay) {
            env.verification_overload_end = env.get_time() + 2 * env.limits.delay;
        }
        if !self.active_ids.is_empty() {
            return;
        }
        let lists = logs.values().map(|log| log.list_due_batches(env));
        let mut due_batches = Vec::from_iter(lists.flat_map(|list| list.into_iter().enumerate()));
        if due_batches.is_empty() {
            return (self.due_time, self.busy_time) = (None, None);
        }
        let (now, short_delay) = (env.get_time(), env.limits.delay / 5);
        let due_time = *self.due_time.get_or_insert(now);
        let delay = if awaits_entries { short_delay } else { 2 * env.limits.delay };
        let entry_counts = due_batches.iter().map(|(_, (_, batch))| batch.payload.count_entries());
        let deadline = match self.phase {
            RoundPhase::Waiting => compute_deadline(env, due_time).min(due_time + delay),
            RoundPhase::Proposing => now,
            RoundPhase::Voting => due_time + delay / 4,
        };
        if entry_counts.sum::<usize>() < TARGET_ENTRY_COUNT && !env.clock.has_reached(deadline) {
            return;
        }
        // Terms take turns, so that one term's backlog delays no other.
        due_batches.sort_by_key(|&(index, _)| index);
        let (mut batches, mut entry_count, due_count) = (Vec::new(), 0, due_batches.len());
        for (_, (id, batch)) in due_batches {
            if entry_count < 2 * TARGET_ENTRY_COUNT {
                entry_count += batch.payload.count_entries();
                self.active_ids.push((batch.header.term, id));
                batches.push(batch);
            }
        }
        self.busy_time.get_or_insert(now);
        self.due_time.take_if(|_| batches.len() == due_count);
        if now > due_time + 2 * short_delay {
            self.blocking_deadline = now + env.limits.delay / 10;
        }
        self.has_tip_advanced = false;
        env.actions.push(Action::VerifyBatches(batches));
    }

    pub(super) fn follow_tip(&mut self) {
        (self.phase, self.has_tip_advanced) = (RoundPhase::Waiting, true);
    }

    /// Ends the deferral for the votes, because a view has started.
    pub fn end_votes(&mut self) {
        if self.phase == RoundPhase::Voting {
            self.phase = RoundPhase::Proposing;
        }
    }

    pub(super) fn finish_verification(
        &mut self,
        logs: &mut BTreeMap<TermId, TermLog>,
        verdicts: &[bool],
    ) {
        for ((term, id), &is_valid) in self.active_ids.drain(..).zip(verdicts) {
            if let Some(log) = logs.get_mut(&term) {
                log.finish_verification(id, is_valid, self.has_tip_advanced);
            }
        }
        self.blocking_deadline = Duration::ZERO;
        self.busy_time.take_if(|_| self.due_time.is_none());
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
