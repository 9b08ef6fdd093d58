//! Publishes the node's diagnosis, and during a pause asks collectors on demand.

use std::sync::Arc;
use std::time::Duration;

use dervanta_api::Backend;
use dervanta_consensus::{Replica, RoundProgress, StepRoles};
use dervanta_types::api::*;
use dervanta_types::{Height, Parameters, ValidatorId};

use super::clock::ClockCheck;
use super::event_log::EventLog;
use super::message::{DiagnosisMessage, Report};
use super::neighbours::Neighbours;
use super::query::Query;
use super::responder::{Responder, WINDOW_DURATION};
use super::shared::Demand;
use crate::chain::Chain;
use crate::peers::Peers;
use crate::wire::PeerMessage;

const UPDATE_INTERVAL: Duration = Duration::from_millis(100);
/// Upper bound on the wait for answers, which includes a dial. An API request waits for it.
const MAX_QUERY_TIMEOUT: Duration = Duration::from_secs(2);
/// The interval between queries for metrics is this times the number of validators, so a collector
/// gets about 10 a second if every validator is scraped, whatever the size of the network.
const SCRAPE_INTERVAL_PER_VALIDATOR: Duration = Duration::from_millis(100);

/// What the monitor remembers about the height that is stalled.
struct Stall {
    height: Height,
    reason: PauseReason,
    open_query: Option<Query>,
    last_query: Option<Query>,
    next_query_time: Duration,
    next_scrape_time: Duration,
}

pub(crate) struct Monitor {
    pub neighbours: Neighbours,
    chain: Arc<Chain>,
    peers: Peers,
    query_timeout: Duration,
    query_interval: Duration,
    next_update_time: Duration,
    stall: Option<Stall>,
    responder: Responder,
    event_log: EventLog,
    clock_check: ClockCheck,
}

impl Monitor {
    pub fn new(chain: Arc<Chain>, peers: Peers, parameters: &Parameters) -> Self {
        let network_delay = Duration::from_millis(parameters.network_delay_ms);
        Self {
            neighbours: Neighbours::default(),
            chain,
            peers,
            query_timeout: (4 * network_delay).clamp(WINDOW_DURATION / 2, MAX_QUERY_TIMEOUT),
            query_interval: (10 * network_delay).max(2 * WINDOW_DURATION),
            next_update_time: Duration::ZERO,
            stall: None,
            responder: Responder::default(),
            event_log: EventLog::default(),
            clock_check: ClockCheck::default(),
        }
    }

    pub fn handle_message(&mut self, now: Duration, peer: ValidatorId, message: DiagnosisMessage) {
        match message {
            DiagnosisMessage::Query(height) => {
                if let Some(report) = self.responder.answer_query(now, peer, height) {
                    let answer = PeerMessage::Diagnosis(DiagnosisMessage::Report(report));
                    self.peers.send_message(&[peer], &answer);
                }
            }
            DiagnosisMessage::Report(report) => {
                if let Some(query) = self.stall.as_mut().and_then(|stall| stall.open_query.as_mut())
                {
                    query.add_report(peer, report);
                }
            }
        }
    }

    /// Publishes a new diagnosis if one is due. Call it after each poll of `replica`.
    pub fn observe_replica(&mut self, now: Duration, replica: &Replica) {
        if now < self.next_update_time {
            return;
        }
        self.next_update_time = now + UPDATE_INTERVAL;
        let progress = replica.get_progress();
        self.responder.set_report(progress.is_stalled.then(|| Report {
            height: progress.height,
            view: progress.view,
            signatures: replica.list_held_signatures(),
        }));
        let snapshot = self.chain.get_shared_diagnosis().get_snapshot_progress();
        let is_synced = self.chain.is_synced();
        let mut diagnosis = self.neighbours.classify_progress(&progress, is_synced, snapshot);
        let clock = self.chain.get_clock().read_clock();
        self.clock_check.add_faults(now, &mut diagnosis, clock, is_synced);
        let needs_query = if diagnosis.state == NodeState::Paused {
            self.investigate_stall(now, replica, &progress, &mut diagnosis)
        } else {
            self.stall = None;
            false
        };
        self.event_log.record_diagnosis(now, &diagnosis);
        self.chain.get_shared_diagnosis().publish_diagnosis(diagnosis, needs_query);
    }

    /// Adds the reason and the shortfalls to `diagnosis`, and returns whether a query is due.
    fn investigate_stall(
        &mut self,
        now: Duration,
        replica: &Replica,
        progress: &RoundProgress,
        diagnosis: &mut DiagnosisResponse,
    ) -> bool {
        let scrape_interval =
            SCRAPE_INTERVAL_PER_VALIDATOR * self.chain.get_status().validator_count;
        let mut stall = (self.stall.take().filter(|stall| stall.height == progress.height))
            .unwrap_or_else(|| Stall {
                height: progress.height,
                reason: progress.step,
                open_query: None,
                last_query: None,
                next_query_time: now,
                next_scrape_time: now + scrape_interval.mul_f64(rand::random()),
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
        let is_demanded = match self.chain.get_shared_diagnosis().take_demand() {
            Some(Demand::Request) => true,
            Some(Demand::Scrape) => now >= stall.next_scrape_time,
            None => false,
        };
        if is_allowed && is_demanded {
            stall.open_query = Some(self.start_query(now, progress, steps));
            stall.next_query_time = now + self.query_interval;
            stall.next_scrape_time = now + scrape_interval;
        }
        diagnosis.querying = stall.open_query.is_some();
        self.stall = Some(stall);
        is_allowed && !is_demanded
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
        let message = PeerMessage::Diagnosis(DiagnosisMessage::Query(progress.height));
        self.peers.send_message(&query.list_pending_collectors(), &message);
        query
    }
}
