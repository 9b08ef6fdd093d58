//! Derives the node's diagnosis, and during a pause asks collectors on demand.

use std::time::Duration;

use dervanta_consensus::{Replica, RoundProgress, StepRoles};
use dervanta_crypto::{Hash, Sampler};
use dervanta_types::api::*;
use dervanta_types::clock::ClockReading;
use dervanta_types::{Height, Parameters, ValidatorId};

use super::clock::ClockCheck;
use super::event_log::EventLog;
use super::message::{CollectorReport, DiagnosisMessage};
use super::neighbours::Neighbours;
use super::query::Query;
use super::responder::{Responder, WINDOW_DURATION};

const UPDATE_INTERVAL: Duration = Duration::from_millis(100);
/// Upper bound on the wait for answers, which includes a dial. An API request waits for it.
const MAX_QUERY_TIMEOUT: Duration = Duration::from_secs(2);
/// The interval between queries for metrics is this times the number of validators, so a collector
/// gets about 10 a second if every validator is scraped, whatever the size of the network.
const SCRAPE_INTERVAL_PER_VALIDATOR: Duration = Duration::from_millis(100);

/// Who has read the diagnosis of a pause. Without a reader, a node asks no collector.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Demand {
    /// A metrics scrape, which every validator of a network may get all the time.
    Scrape,
    /// An API request.
    Request,
}

/// What a diagnosis needs besides the replica.
pub struct HostStatus {
    /// Whether the tip is recent.
    pub is_synced: bool,
    /// Size of the validator set.
    pub validator_count: u32,
    /// The node's clock.
    pub clock: ClockReading,
    /// The current snapshot download.
    pub snapshot: Option<SnapshotProgress>,
    /// The highest demand since the last update.
    pub demand: Option<Demand>,
}

/// The result of [`Monitor::update_diagnosis`].
pub struct DiagnosisUpdate {
    /// It lacks the text that [`add_explanation`](crate::add_explanation) adds.
    pub diagnosis: DiagnosisResponse,
    /// Whether the tallies are old, and a [`Demand`] would start a query.
    pub needs_query: bool,
    /// A query that the host sends, with its recipients.
    pub query: Option<(Vec<ValidatorId>, DiagnosisMessage)>,
}

/// What the monitor remembers about the height that is stalled.
struct Stall {
    height: Height,
    reason: PauseReason,
    open_query: Option<Query>,
    last_query: Option<Query>,
    next_query_time: Duration,
    next_scrape_time: Duration,
}

/// The state machine that diagnoses a node.
pub struct Monitor {
    /// The host keeps it current.
    pub neighbours: Neighbours,
    sampler: Sampler,
    query_timeout: Duration,
    query_interval: Duration,
    next_update_time: Duration,
    stall: Option<Stall>,
    responder: Responder,
    event_log: EventLog,
    clock_check: ClockCheck,
}

impl Monitor {
    /// `seed` spreads the queries of different nodes over time.
    pub fn new(parameters: &Parameters, seed: Hash) -> Self {
        let network_delay = Duration::from_millis(parameters.network_delay_ms);
        Self {
            neighbours: Neighbours::default(),
            sampler: Sampler::new(seed),
            query_timeout: (4 * network_delay).clamp(WINDOW_DURATION / 2, MAX_QUERY_TIMEOUT),
            query_interval: (10 * network_delay).max(2 * WINDOW_DURATION),
            next_update_time: Duration::ZERO,
            stall: None,
            responder: Responder::default(),
            event_log: EventLog::default(),
            clock_check: ClockCheck::default(),
        }
    }

    /// Handles `message`, and returns the response to send to `peer`.
    pub fn handle_message(
        &mut self,
        now: Duration,
        peer: ValidatorId,
        message: DiagnosisMessage,
    ) -> Option<DiagnosisMessage> {
        match message {
            DiagnosisMessage::Query(height) => {
                self.responder.answer_query(now, peer, height).map(DiagnosisMessage::Report)
            }
            DiagnosisMessage::Report(report) => {
                self.stall.as_mut()?.open_query.as_mut()?.add_report(peer, report);
                None
            }
        }
    }

    /// Returns whether [`Self::update_diagnosis`] is due. Check it after each poll of the replica.
    pub fn is_update_due(&self, now: Duration) -> bool {
        now >= self.next_update_time
    }

    /// Derives a new diagnosis from `replica` and `host`.
    pub fn update_diagnosis(
        &mut self,
        now: Duration,
        replica: &Replica,
        host: &HostStatus,
    ) -> DiagnosisUpdate {
        self.next_update_time = now + UPDATE_INTERVAL;
        let progress = replica.get_progress();
        self.responder.set_report(
            progress
                .is_stalled
                .then(|| CollectorReport::from_progress(&progress, replica.list_held_signatures())),
        );
        let mut diagnosis =
            self.neighbours.classify_progress(&progress, host.is_synced, host.snapshot);
        self.clock_check.add_faults(now, &mut diagnosis, host.clock, host.is_synced);
        let update = if diagnosis.state == NodeState::Paused {
            self.investigate_stall(now, replica, &progress, host, diagnosis)
        } else {
            self.stall = None;
            DiagnosisUpdate { diagnosis, needs_query: false, query: None }
        };
        self.event_log.record_diagnosis(now, &update.diagnosis);
        update
    }

    /// Adds the reason and the shortfalls to `diagnosis`, and starts a query if one is due.
    fn investigate_stall(
        &mut self,
        now: Duration,
        replica: &Replica,
        progress: &RoundProgress,
        host: &HostStatus,
        mut diagnosis: DiagnosisResponse,
    ) -> DiagnosisUpdate {
        let scrape_interval = SCRAPE_INTERVAL_PER_VALIDATOR * host.validator_count;
        let mut stall = (self.stall.take().filter(|stall| stall.height == progress.height))
            .unwrap_or_else(|| Stall {
                height: progress.height,
                reason: progress.step,
                open_query: None,
                last_query: None,
                next_query_time: now,
                next_scrape_time: now
                    + Duration::from_millis(
                        self.sampler.sample_below(scrape_interval.as_millis() as u64 + 1),
                    ),
            });
        // A group below its threshold lets views time out, and each starts without a proposal.
        let is_between_proposals = progress.step == PauseReason::Proposal && progress.is_view_new;
        if !(is_between_proposals && stall.reason == PauseReason::Notarization) {
            stall.reason = progress.step;
        }
        let steps = [Some(stall.reason), progress.is_skip_overdue.then_some(PauseReason::Skip)];
        let steps: Vec<_> = (steps.into_iter().flatten())
            .filter_map(|step| Some((step, replica.get_step_roles(step)?)))
            .collect();

        if let Some(query) = stall.open_query.take_if(|query| query.is_complete(now)) {
            stall.last_query = Some(query);
        }
        let describe_step = |(step, roles): &(PauseReason, StepRoles)| Shortfall {
            step: *step,
            group_id: roles.group_id,
            signer_count: roles.signers.len() as u32,
            required_count: roles.required_count as u32,
            tally: stall
                .last_query
                .as_ref()
                .and_then(|query| query.compute_tally(*step, progress.view)),
        };
        diagnosis.shortfalls = steps.iter().map(describe_step).collect();
        diagnosis.reason = Some(stall.reason);

        let is_allowed = !steps.is_empty() && now >= stall.next_query_time;
        let is_demanded = match host.demand {
            Some(Demand::Request) => true,
            Some(Demand::Scrape) => now >= stall.next_scrape_time,
            None => false,
        };
        let query = (is_allowed && is_demanded).then(|| {
            let query = stall.open_query.insert(self.start_query(now, progress, steps));
            stall.next_query_time = now + self.query_interval;
            stall.next_scrape_time = now + scrape_interval;
            (query.list_pending_peers(), DiagnosisMessage::Query(progress.height))
        });
        diagnosis.querying = stall.open_query.is_some();
        self.stall = Some(stall);
        DiagnosisUpdate { diagnosis, needs_query: is_allowed && !is_demanded, query }
    }

    fn start_query(
        &self,
        now: Duration,
        progress: &RoundProgress,
        steps: Vec<(PauseReason, StepRoles)>,
    ) -> Query {
        let mut query = Query::new(progress.height, progress.view, steps, now + self.query_timeout);
        if let Some(report) = self.responder.get_report() {
            query.add_report(progress.local_id, report.clone());
        }
        query
    }
}
