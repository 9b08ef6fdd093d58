//! Producers that equivocate, and the fetch of the branch that a proposal names.

use std::sync::Arc;
use std::time::Duration;

use dervanta_crypto::Ed25519Signature;
use dervanta_overlay::{BanCause, Retry};
use dervanta_types::{
    Conflict, Evidence, LaneBatch, LaneBatchHeader, LaneBatchId, LaneSegment, MAX_LANE_BATCH_COUNT,
    TermId, ValidatorId, View,
};

use super::term_log::{Link, Trace};
use super::{Dissemination, Report};
use crate::environment::Environment;
use crate::{Action, Content};

const MAX_HOLDER_COUNT: usize = 16;

/// A segment of a proposal whose batches are not all stored.
#[derive(Default)]
pub(super) struct Fetch {
    holders: Vec<ValidatorId>,
    retry: Retry,
    /// When a batch was first missing.
    start_time: Option<Duration>,
    /// Whether correct members have signed the block. Other proposals cannot use up its capacity.
    is_chosen: bool,
    /// Whether the block has a certificate, so that every shard has verified its part.
    is_certified: bool,
}

impl Dissemination {
    pub fn fetch_segment(
        &mut self,
        env: &mut Environment,
        segment: LaneSegment,
        holders: &[ValidatorId],
        is_chosen: bool,
    ) {
        if segment.batch_count as usize > MAX_LANE_BATCH_COUNT {
            return;
        }
        self.add_standby_term(env, segment.term);
        if is_chosen {
            self.puller.prioritize_segment(env, &segment);
        }
        self.verifier.prioritize_segment(&segment);
        let fetch = self.fetches.entry(segment).or_default();
        fetch.is_chosen |= is_chosen;
        for &holder in holders.iter().filter(|&&holder| holder != env.tip.local_id) {
            if fetch.holders.len() < MAX_HOLDER_COUNT && !fetch.holders.contains(&holder) {
                fetch.holders.push(holder);
            }
        }
    }

    /// Has the batches of a certified block's `segment` reported once they are stored.
    pub fn waive_verification(&mut self, env: &mut Environment, segment: LaneSegment) {
        self.fetch_segment(env, segment, &[], true);
        self.fetches.entry(segment).and_modify(|fetch| fetch.is_certified = true);
    }

    /// Stores batches whose signatures the node checked before a restart.
    pub fn restore_batches(&mut self, env: &mut Environment, batches: Vec<Arc<LaneBatch>>) {
        for batch in batches {
            self.add_standby_term(env, batch.header.term);
            self.store_batch(env, env.tip.local_id, batch.header.compute_id(), batch);
        }
    }

    /// Returns whether a proposal is waiting for the batch `id`, which has `header`.
    pub(super) fn is_fetching(
        &self,
        env: &Environment,
        id: LaneBatchId,
        header: &LaneBatchHeader,
    ) -> bool {
        let log = &self.logs[&header.term];
        let mut fetches = self.fetches.iter().filter(|(segment, fetch)| {
            segment.term == header.term && (fetch.is_chosen || log.can_store_fetched_batch(env))
        });
        fetches.any(|(segment, _)| {
            matches!(log.trace_segment(segment), Trace::Missing(link) if link.id == id && link.permits_header(header))
        })
    }

    /// Has the complete segments verified, and requests what the others lack.
    pub(super) fn poll_fetches(&mut self, env: &mut Environment) {
        for (segment, mut fetch) in std::mem::take(&mut self.fetches) {
            let Some(log) = self.logs.get_mut(&segment.term) else { continue };
            match log.trace_segment(&segment) {
                Trace::Complete(ids) => {
                    if fetch.is_certified {
                        log.waive_verification(&ids);
                    }
                    log.queue_segment(&segment, ids);
                    if let Some(start_time) = fetch.start_time {
                        env.capacity.record_download(&segment, env.get_time() - start_time);
                    }
                }
                Trace::Invalid => {}
                Trace::Missing(Link { id, sequence, .. }) => {
                    fetch.start_time.get_or_insert(env.get_time());
                    let interval = env.limits.delay + self.puller.get_delay(env);
                    if fetch.retry.poll_attempt(&mut env.clock, interval).is_some() {
                        self.request_branch(env, &fetch, segment.term, id, sequence);
                    }
                    self.fetches.insert(segment, fetch);
                }
            }
        }
    }

    /// Requests the batch `tip_id`, which has `sequence`, and its missing predecessors.
    fn request_branch(
        &mut self,
        env: &mut Environment,
        fetch: &Fetch,
        term: TermId,
        tip_id: LaneBatchId,
        sequence: u32,
    ) {
        let mut peers = fetch.holders.clone();
        peers.retain(|&peer| env.is_reachable(peer));
        if peers.is_empty() || fetch.retry.get_attempt() % 2 == 1 {
            peers.extend(env.list_neighbours());
        }
        let Some(&peer) = env.sample_peers(&peers, 1).first() else { return };
        let log = &self.logs[&term];
        if log.needs_sequence(env, sequence) {
            // Most likely the push is under way, so the usual pull delay applies.
            return self.add_holder(env, peer, term, sequence, Duration::ZERO);
        }
        let batch_count = sequence + 1 - log.term.final_batch_count;
        self.send_message(env, &[peer], Content::BranchRequest { term, tip_id, batch_count });
    }

    /// Checks a proof of equivocation from a neighbour.
    pub(super) fn handle_equivocation(
        &mut self,
        env: &mut Environment,
        peer: ValidatorId,
        batches: [(LaneBatchHeader, Ed25519Signature); 2],
    ) {
        let [(first, _), (second, _)] = batches;
        let Some(log) = self.logs.get(&first.term).filter(|log| !log.has_evidence) else { return };
        let is_signed = |(header, signature): &(LaneBatchHeader, _)| {
            env.verify_batch_signature(log.term.producer, header.compute_id(), signature)
        };
        let is_conflict =
            first != second && (first.term, first.sequence) == (second.term, second.sequence);
        if is_conflict && batches.iter().all(is_signed) {
            self.report_equivocation(env, batches);
        } else {
            env.ban_peer(peer, BanCause::InvalidEquivocationProof(first.term));
        }
    }

    /// Passes a valid proof to the neighbours and to the host, once for each term.
    pub(super) fn report_equivocation(
        &mut self,
        env: &mut Environment,
        batches: [(LaneBatchHeader, Ed25519Signature); 2],
    ) {
        let term = batches[0].0.term;
        self.end_main_branch(term);
        let Some(log) = self.logs.get_mut(&term).filter(|log| !log.has_evidence) else { return };
        log.has_evidence = true;
        self.reports.push(Report::Equivocated(term));
        env.actions.push(Action::ReportEvidence(Box::new(Evidence {
            offender: log.term.producer,
            height: term.start_height,
            view: View(0),
            conflict: Conflict::Batches(Box::new(batches)),
        })));
        self.send_message(env, &env.list_neighbours(), Content::Equivocation(Box::new(batches)));
    }

    /// From now on the node takes only those batches of `term` that a proposal names.
    pub(super) fn end_main_branch(&mut self, term: TermId) {
        if let Some(log) = self.logs.get_mut(&term).filter(|log| !log.has_equivocated) {
            log.has_equivocated = true;
            self.reports.push(Report::BranchEnded(term));
            self.fetches.values_mut().for_each(|fetch| fetch.retry = Retry::default());
        }
    }
}
