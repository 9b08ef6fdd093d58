//! Decides when the host verifies batches. A signature costs about half as much among thousands as
//! in one batch, and most of a round has no use for the verdict.

use std::collections::BTreeMap;
use std::time::Duration;

use dervanta_types::{LaneBatch, LaneBatchId, LaneSegment, SliceSet, TermId};

use super::Report;
use super::term_log::{DueSummary, TermLog};
use crate::environment::Environment;
use crate::limits::INCLUSION_DELAY_COUNT;
use crate::{Action, BatchVerdict, FraudProof, LaneEvent};

/// More signatures in one verification save nothing.
const TARGET_ENTRY_COUNT: usize = 4096;

/// How soon the replica needs verified batches.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum RoundPhase {
    /// By the round's end.
    #[default]
    Waiting,
    /// At once, because a proposal names them.
    Assembling,
    /// When the votes are over.
    Voting,
}

#[derive(Default)]
pub(crate) struct Verifier {
    /// The batches of the verification in progress.
    active_ids: Vec<(TermId, LaneBatchId)>,
    /// The slices of that verification.
    active_slices: SliceSet,
    /// Whether the tip has advanced since the start of the verification in progress.
    has_tip_advanced: bool,
    /// When the oldest of the batches that await a verification became due.
    due_time: Option<Duration>,
    /// The start of the verification in progress, or of the first of those that left batches due.
    busy_time: Option<Duration>,
    /// Until when the verification in progress holds back the entries that the node forwards.
    blocking_deadline: Duration,
    phase: RoundPhase,
    /// For each term, the end of the sequence numbers that the proposals of this height name.
    named_end_sequences: BTreeMap<TermId, u32>,
    /// Whether the node is known to have no public rank in the current view.
    is_unranked: bool,
    /// Whether the tip has advanced since the last poll that could start a verification.
    has_height_started: bool,
    /// The value of the newest [`LaneEvent::VerificationDeferred`].
    is_deferring: bool,
    /// Whether the mempool awaits each due batch, as far as it has been asked.
    awaited_batches: BTreeMap<LaneBatchId, bool>,
}

impl Verifier {
    /// Starts a verification if one is due. `is_awaited` returns whether a batch may hold an entry
    /// that the node would otherwise send or publish, and `awaits_every_batch` is whether it does so
    /// for any batch.
    pub(super) fn start_verification(
        &mut self,
        env: &mut Environment,
        logs: &mut BTreeMap<TermId, TermLog>,
        is_awaited: impl Fn(&Environment, &LaneBatch) -> bool,
        awaits_every_batch: bool,
    ) {
        env.is_verification_late =
            self.busy_time.is_some_and(|time| env.get_time() > time + env.limits.delay);
        if env.is_verification_late {
            env.verification_overload_end = env.get_time() + 2 * env.limits.delay;
        }
        if !self.active_ids.is_empty() {
            return;
        }
        let summary = self.summarize_due_batches(env, logs, is_awaited);
        if summary.batch_count == 0 {
            (self.due_time, self.busy_time, self.has_height_started) = (None, None, false);
            self.awaited_batches.clear();
            return self.report_deferral(env, false);
        }
        let (now, short_delay) = (env.get_time(), env.limits.delay / 5);
        let due_time = *self.due_time.get_or_insert(now);
        // Every entry node would otherwise verify a few batches for each of its entries.
        let defers_own_entries = env.is_large_set() && !awaits_every_batch;
        let mut deadline =
            self.compute_phase_deadline(env, due_time, summary.is_awaited && !defers_own_entries);
        if summary.is_awaited {
            deadline = deadline.min(due_time + env.get_max_entry_deferral());
        }
        // A cautious proposer takes the absence of a fraud proof for a verdict.
        if env.has_shards() {
            deadline = deadline.min(due_time + env.limits.delay / 2);
        }
        let is_all_due =
            summary.entry_count >= TARGET_ENTRY_COUNT || env.clock.has_reached(deadline);
        let is_vote_waiting = self.phase == RoundPhase::Assembling
            && logs.iter().any(|(term, log)| {
                let first_sequence = log.due_summary.and_then(|summary| summary.min_sequence);
                first_sequence.is_some_and(|sequence| self.is_named(term, sequence))
            });
        if !is_all_due && !is_vote_waiting {
            self.has_height_started = false;
            if env.is_large_set() {
                self.busy_time = None;
            }
            return self.report_deferral(env, true);
        }
        env.deferral_end = if defers_own_entries { now } else { Duration::ZERO };
        self.has_height_started = false;
        self.awaited_batches.clear();
        logs.values_mut().for_each(|log| log.due_summary = None);
        let lists = logs.values().map(|log| log.list_due_batches(env));
        let mut due_batches = Vec::from_iter(lists.flat_map(|list| list.into_iter().enumerate()));
        // Terms take turns, so that one term's backlog delays no other.
        let is_named = |batch: &LaneBatch| self.is_named(&batch.header.term, batch.header.sequence);
        due_batches.sort_by_key(|(index, (_, batch))| (!is_named(batch), *index));
        let (mut batches, mut entry_count, due_count) = (Vec::new(), 0, due_batches.len());
        // A vote waits for the named batches, and not for later ones that are deferred or a backlog.
        if (env.is_verification_late || !is_all_due) && is_named(&due_batches[0].1.1) {
            due_batches.retain(|(_, (_, batch))| is_named(batch));
        }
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
        (self.has_tip_advanced, self.active_slices) = (false, env.tip.slices);
        env.actions.push(Action::VerifyBatches(batches, self.active_slices));
    }

    /// Returns until when the batches that are due from `due_time` may wait, unless a proposal names
    /// one. `is_awaited` is whether the mempool needs one of them soon.
    fn compute_phase_deadline(
        &self,
        env: &Environment,
        due_time: Duration,
        is_awaited: bool,
    ) -> Duration {
        let delay = if is_awaited { env.limits.delay / 5 } else { 2 * env.limits.delay };
        match self.phase {
            RoundPhase::Assembling if !env.is_large_set() => env.get_time(),
            RoundPhase::Waiting | RoundPhase::Assembling => {
                let deadline = compute_deadline(env, due_time).min(due_time + delay);
                // Late in a round, an unranked node needs a batch only when a proposal names it.
                let may_wait = self.is_unranked && !self.has_height_started && !is_awaited;
                if may_wait { deadline.max(due_time + delay / 4) } else { deadline }
            }
            RoundPhase::Voting => due_time + delay / if is_awaited { 4 } else { 2 },
        }
    }

    /// Visits the batches of only those terms that have changed since the last call.
    fn summarize_due_batches(
        &mut self,
        env: &Environment,
        logs: &mut BTreeMap<TermId, TermLog>,
        is_awaited: impl Fn(&Environment, &LaneBatch) -> bool,
    ) -> DueSummary {
        let mut total = DueSummary::default();
        for log in logs.values_mut() {
            let summary = log.due_summary.unwrap_or_else(|| {
                let batches = log.list_due_batches(env);
                DueSummary {
                    batch_count: batches.len(),
                    min_sequence: batches.iter().map(|(_, batch)| batch.header.sequence).min(),
                    entry_count: batches
                        .iter()
                        .map(|(_, batch)| batch.payload.count_entries())
                        .sum(),
                    is_awaited: batches.iter().any(|(id, batch)| {
                        *self.awaited_batches.entry(*id).or_insert_with(|| is_awaited(env, batch))
                    }),
                }
            });
            debug_assert_eq!(summary.batch_count, log.list_due_batches(env).len());
            log.due_summary = Some(summary);
            total.batch_count += summary.batch_count;
            total.entry_count += summary.entry_count;
            total.is_awaited |= summary.is_awaited;
        }
        total
    }

    /// If the round is nearly over, the node verifies what it holds while it waits for the beacon,
    /// which leaves little for the proposal.
    pub(super) fn follow_tip(&mut self) {
        (self.phase, self.has_tip_advanced) = (RoundPhase::Waiting, true);
        self.has_height_started = true;
        self.named_end_sequences.clear();
    }

    /// Has the batches of a proposal's `segment` verified before all others.
    pub(super) fn prioritize_segment(&mut self, segment: &LaneSegment) {
        let end_sequence = self.named_end_sequences.entry(segment.term).or_default();
        *end_sequence = segment.get_end_sequence().max(*end_sequence);
    }

    fn is_named(&self, term: &TermId, sequence: u32) -> bool {
        self.named_end_sequences.get(term).is_some_and(|&end| sequence < end)
    }

    /// Returns whether a verification is in progress.
    pub fn is_active(&self) -> bool {
        !self.active_ids.is_empty()
    }

    fn report_deferral(&mut self, env: &mut Environment, is_deferring: bool) {
        if std::mem::replace(&mut self.is_deferring, is_deferring) != is_deferring {
            env.actions.push(Action::Notify(LaneEvent::VerificationDeferred(is_deferring)));
        }
    }

    pub fn start_view(&mut self, has_public_rank: bool) {
        if self.phase == RoundPhase::Voting {
            self.phase = RoundPhase::Waiting;
        }
        self.is_unranked = !has_public_rank;
    }

    pub fn start_assembly(&mut self) {
        self.phase = RoundPhase::Assembling;
    }

    pub fn start_votes(&mut self) {
        (self.phase, self.is_unranked) = (RoundPhase::Voting, true);
    }

    /// Applies the `verdicts` of the verification in progress, and returns the invalid entries.
    pub(super) fn finish_verification(
        &mut self,
        logs: &mut BTreeMap<TermId, TermLog>,
        verdicts: &[BatchVerdict],
        reports: &mut Vec<Report>,
    ) -> Vec<FraudProof> {
        let mut proofs = Vec::new();
        for ((term, batch_id), &verdict) in self.active_ids.drain(..).zip(verdicts) {
            let Some(log) = logs.get_mut(&term) else { continue };
            let valid_slices = verdict.is_ok().then_some(self.active_slices);
            log.finish_verification(batch_id, valid_slices, self.has_tip_advanced);
            if let (Err(entry_index), Some(batch)) = (verdict, log.get_batch(&batch_id)) {
                reports.push(Report::Invalid(term, batch.header.sequence));
                // The term's first is the one that counts, and later ones would displace its claim.
                if proofs.iter().all(|proof: &FraudProof| proof.term != term) {
                    proofs.push(FraudProof { term, batch_id, entry_index });
                }
            }
        }
        self.blocking_deadline = Duration::ZERO;
        self.busy_time.take_if(|_| self.due_time.is_none());
        proofs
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
