//! Derives the node's diagnosis, and during a pause asks collectors on demand.

use std::sync::Arc;
use std::time::Duration;

use dervanta_consensus::{Replica, RoundProgress, StepRoles};
use dervanta_crypto::{Hash, Sampler};
use dervanta_types::api::*;
use dervanta_types::clock::ClockReading;
use dervanta_types::{FIRST_UNSHARDED_VIEW, Height, Parameters, ValidatorId, View, compute_quorum};

use super::clock::ClockCheck;
use super::delivery::{DeliveryCheck, DeliveryFault};
use super::event_log::EventLog;
use super::lane_check::LaneCheck;
use super::link_scores::list_grid_neighbours;
use super::message::{CollectorReport, DiagnosisMessage};
use super::neighbours::Neighbours;
use super::query::{MAX_BATCH_SIZE, Query, QueryPoll};
use super::responder::{Responder, WINDOW_DURATION};

const UPDATE_INTERVAL: Duration = Duration::from_millis(100);
/// Upper bound on the wait for the answers to one batch, which includes a dial.
const MAX_QUERY_TIMEOUT: Duration = Duration::from_secs(2);
/// See [`compute_scrape_interval`].
const SCRAPE_INTERVAL_PER_VALIDATOR: Duration = Duration::from_millis(100);
/// A neighbour's report that it cannot vote lasts this many query intervals. It repeats it in each.
const ANNOUNCEMENT_LIFETIME_FACTOR: u32 = 3;

/// Returns the interval between a node's queries for metrics. One query can dial every validator.
/// If all are scraped, they together make at most 10 queries and 10 full batches of dials a second.
pub(super) fn compute_scrape_interval(validator_count: usize) -> Duration {
    let batch_count = validator_count.div_ceil(MAX_BATCH_SIZE);
    SCRAPE_INTERVAL_PER_VALIDATOR.saturating_mul((validator_count * batch_count) as u32)
}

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
    /// Whether the host drops consensus messages until it has a checkpoint.
    pub is_suspended: bool,
    /// Whether a transaction that the node has accepted is not final.
    pub has_pending_transactions: bool,
    /// The validator set of the height in progress, in position order.
    pub validators: Arc<[ValidatorId]>,
    /// The node's clock.
    pub clock: ClockReading,
    /// The current snapshot download.
    pub snapshot: Option<SnapshotProgress>,
    /// The highest demand since the last update.
    pub demand: Option<Demand>,
}

/// The result of [`Monitor::update_diagnosis`].
#[derive(Default)]
pub struct DiagnosisUpdate {
    /// It lacks the text that [`add_explanation`](crate::add_explanation) adds.
    pub diagnosis: DiagnosisResponse,
    /// Whether the tallies are old, and a [`Demand`] would start a query.
    pub needs_query: bool,
    /// Why a transaction that the node accepts now may miss the next blocks.
    pub delivery_fault: Option<DeliveryFault>,
    /// The messages that the host sends, each with its recipients.
    pub messages: Vec<(Vec<ValidatorId>, DiagnosisMessage)>,
}

/// What the monitor remembers about the height that is stalled.
struct Stall {
    height: Height,
    reason: PauseReason,
    open_query: Option<Query>,
    last_query: Option<Query>,
    next_query_time: Duration,
    next_scrape_time: Duration,
    /// The end of the window in which collectors have answered the newest query.
    answer_window_end: Duration,
    /// The view of the newest query that started while the height waited for prepare votes.
    prepare_query_view: Option<View>,
}

/// The state machine that diagnoses a node.
pub struct Monitor {
    /// The host keeps it current.
    pub neighbours: Neighbours,
    sampler: Sampler,
    query_timeout: Duration,
    query_interval: Duration,
    next_update_time: Duration,
    next_announcement_time: Duration,
    stall: Option<Stall>,
    responder: Responder,
    event_log: EventLog,
    clock_check: ClockCheck,
    delivery_check: DeliveryCheck,
    lane_check: LaneCheck,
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
            next_announcement_time: Duration::ZERO,
            stall: None,
            responder: Responder::default(),
            event_log: EventLog::default(),
            clock_check: ClockCheck::default(),
            delivery_check: DeliveryCheck::new(parameters),
            lane_check: LaneCheck::default(),
        }
    }

    /// Records that `peer` has `height` in progress.
    pub fn handle_status(&mut self, now: Duration, peer: ValidatorId, height: Height) {
        if self.neighbours.handle_status(peer, height) {
            self.delivery_check.record_status(now, peer, height);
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
                self.responder.answer_query(now, peer, height, false)
            }
            DiagnosisMessage::LinkQuery(height) => {
                self.responder.answer_query(now, peer, height, true)
            }
            DiagnosisMessage::Links(report) => {
                self.delivery_check.reach.record_report(now, peer, &report, &self.neighbours);
                self.stall.as_mut()?.open_query.as_mut()?.add_link_report(peer, &report);
                None
            }
            DiagnosisMessage::Report(report) => {
                if !report.can_vote() {
                    let expiry = now + ANNOUNCEMENT_LIFETIME_FACTOR * self.query_interval;
                    self.neighbours.record_non_voting_peer(peer, expiry);
                }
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
        let needs_checkpoint =
            host.is_suspended && progress.participation != Participation::Observer;
        let create_report = || CollectorReport {
            is_suspended: needs_checkpoint,
            ..CollectorReport::from_progress(&progress, replica.list_held_signatures())
        };
        // A blocked shard leaves time for one query, which must not precede the collectors' stalls.
        let is_answering =
            progress.is_stalled || (progress.view > View(0) && may_await_shard(replica, &progress));
        self.responder.set_report(is_answering.then(create_report));
        if is_answering {
            let peers = list_grid_neighbours(&host.validators, progress.local_id);
            self.responder.available_neighbours = self.neighbours.find_available_peers(now, &peers);
        }
        let mut diagnosis =
            self.neighbours.classify_progress(&progress, host.is_synced, host.snapshot);
        if needs_checkpoint {
            add_checkpoint_requirement(&mut diagnosis);
        }
        self.clock_check.add_faults(now, &mut diagnosis, host.clock, host.is_synced);
        let mut update = if diagnosis.state == NodeState::Paused {
            self.investigate_stall(now, replica, &progress, host, diagnosis)
        } else {
            self.stall = None;
            DiagnosisUpdate { diagnosis, ..DiagnosisUpdate::default() }
        };
        let is_running = update.diagnosis.state == NodeState::Running;
        if self.lane_check.poll_stall(now, &progress, host.has_pending_transactions) && is_running {
            update.diagnosis.state = NodeState::Paused;
            update.diagnosis.reason = Some(PauseReason::Lanes);
        }
        update.delivery_fault = self.delivery_check.find_fault(
            now,
            &progress,
            host.is_synced,
            &self.neighbours,
            &host.validators,
        );
        if let Some(report) = self.delivery_check.poll_link_report(
            now,
            &progress,
            host.is_synced,
            &self.neighbours,
            &host.validators,
        ) {
            let recipients = self.neighbours.list_connected_peers();
            update.messages.push((recipients, DiagnosisMessage::Links(report)));
        }
        if (needs_checkpoint || progress.participation == Participation::IncompleteLog)
            && now >= self.next_announcement_time
        {
            // Its neighbours then omit this node from their link reports.
            self.next_announcement_time = now + self.query_interval;
            let report = self.responder.get_report().cloned().unwrap_or_else(create_report);
            let recipients = self.neighbours.list_connected_peers();
            update.messages.push((recipients, DiagnosisMessage::Report(report)));
        }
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
        let scrape_interval = compute_scrape_interval(host.validators.len());
        let mut stall = (self.stall.take().filter(|stall| stall.height == progress.height))
            .unwrap_or_else(|| Stall {
                height: progress.height,
                reason: progress.step,
                open_query: None,
                last_query: None,
                next_query_time: now,
                answer_window_end: now,
                prepare_query_view: None,
                next_scrape_time: now
                    + Duration::from_millis(
                        self.sampler.sample_below(scrape_interval.as_millis() as u64 + 1),
                    ),
            });
        // A group below its threshold lets views time out, and each starts without a proposal.
        let is_between_proposals = progress.step == PauseReason::Proposal && progress.is_view_new;
        if host.is_suspended {
            stall.reason = PauseReason::CheckpointRequired;
        } else if !(is_between_proposals && stall.reason == PauseReason::Notarization) {
            stall.reason = progress.step;
        }
        let steps = list_step_roles(replica, host, select_query_steps(stall.reason, progress));
        let has_steps = !steps.is_empty();

        // A view with a blocked shard ends before the query interval, so each gets a query of its own.
        let awaits_shards =
            stall.reason == PauseReason::Prepare && may_await_shard(replica, progress);
        let needs_shard_query = awaits_shards
            && stall.prepare_query_view != Some(progress.view)
            && now >= stall.answer_window_end;
        let is_allowed = has_steps
            && (needs_shard_query || (stall.open_query.is_none() && now >= stall.next_query_time));
        let is_demanded = match host.demand {
            Some(Demand::Request) => true,
            Some(Demand::Scrape) => now >= stall.next_scrape_time,
            None => false,
        };
        if is_allowed && is_demanded {
            let RoundProgress { height, view, .. } = *progress;
            let validators = host.validators.clone();
            let beacon_roles = replica.get_step_roles(PauseReason::Beacon);
            let query = Query::new(height, view, steps, validators, self.query_timeout)
                .with_shards(replica.get_shards().clone())
                .with_beacon_roles(
                    beacon_roles
                        .filter(|_| stall.reason != PauseReason::Beacon && !host.is_suspended),
                );
            stall.open_query = Some(query);
            stall.next_query_time = now + self.query_interval;
            stall.next_scrape_time = now + scrape_interval;
            stall.answer_window_end = now + WINDOW_DURATION;
            if stall.reason == PauseReason::Prepare {
                stall.prepare_query_view = Some(view);
            }
        }
        let messages = self.advance_query(now, progress.local_id, &mut stall);

        // The collectors' first answers show such a shard, and the view can end before the query does.
        let shard_query = (stall.open_query.as_ref())
            .filter(|query| awaits_shards && query.has_blocking_shard(progress.view));
        let query = shard_query.or(stall.last_query.as_ref());
        let reason = (query.filter(|_| has_steps && shard_query.is_none()))
            .map_or(stall.reason, |query| query.find_waiting_step(stall.reason, progress.view));
        let reports_skip = progress.is_skip_overdue
            && !matches!(
                reason,
                PauseReason::Beacon | PauseReason::Skip | PauseReason::CheckpointRequired
            );
        let steps = list_step_roles(
            replica,
            host,
            [Some(reason), reports_skip.then_some(PauseReason::Skip)],
        );
        let describe_step = |(step, roles): &(PauseReason, StepRoles)| Shortfall {
            step: *step,
            group_id: roles.group_id,
            signer_count: roles.signers.len() as u32,
            required_count: roles.required_count as u32,
            tally: query.and_then(|query| query.compute_tally(*step, progress.view)),
        };
        diagnosis.shortfalls = steps.iter().map(describe_step).collect();
        diagnosis.reason = Some(reason);
        diagnosis.missing_role = match reason {
            PauseReason::Proposal => (!progress.is_view_new).then_some(MissingRole::Proposers),
            _ => query.and_then(|query| query.find_missing_role(reason, progress.view)),
        };
        diagnosis.querying = stall.open_query.is_some() && shard_query.is_none();
        self.stall = Some(stall);
        let needs_query = is_allowed && !is_demanded;
        DiagnosisUpdate { diagnosis, needs_query, messages, delivery_fault: None }
    }

    /// Completes the open query of `stall`, or returns the messages of its next batch.
    fn advance_query(
        &mut self,
        now: Duration,
        local_id: ValidatorId,
        stall: &mut Stall,
    ) -> Vec<(Vec<ValidatorId>, DiagnosisMessage)> {
        let Some(query) = &mut stall.open_query else { return Vec::new() };
        match query.poll_batch(now, &mut self.sampler) {
            QueryPoll::Send { mut recipients, messages } => {
                recipients.retain(|&peer| peer != local_id);
                if let Some(report) = self.responder.get_report() {
                    query.add_report(local_id, report.clone());
                }
                messages.into_iter().map(|message| (recipients.clone(), message)).collect()
            }
            QueryPoll::Pending => Vec::new(),
            QueryPoll::Complete => {
                stall.last_query = stall.open_query.take();
                // Waiting API requests see the result before they can start another query.
                stall.next_query_time = stall.next_query_time.max(now + WINDOW_DURATION);
                Vec::new()
            }
        }
    }
}

/// Returns whether a prepare certificate of the current view needs the majorities of several shards.
fn may_await_shard(replica: &Replica, progress: &RoundProgress) -> bool {
    replica.get_shards().count_shards() > 1 && progress.view < FIRST_UNSHARDED_VIEW
}

/// Marks `diagnosis` as that of a suspended validator.
pub(super) fn add_checkpoint_requirement(diagnosis: &mut DiagnosisResponse) {
    diagnosis.checkpoint_required = true;
    if diagnosis.participation != Participation::IncompleteLog {
        diagnosis.participation = Participation::AwaitingFence;
    }
}

/// Returns the roles of a vote without collectors, so that a tally counts the available voters.
fn create_quorum_roles(host: &HostStatus) -> StepRoles {
    StepRoles {
        group_id: None,
        signers: host.validators.to_vec(),
        required_count: compute_quorum(host.validators.len()),
        collectors: Vec::new(),
    }
}

/// Returns `reason`, and the later steps that can supersede it. Vote steps
/// have the same roles, so a query for several asks the same peers.
fn select_query_steps(reason: PauseReason, progress: &RoundProgress) -> [Option<PauseReason>; 3] {
    let is_vote = matches!(reason, PauseReason::Prepare | PauseReason::Commit);
    [
        Some(reason),
        (reason == PauseReason::Commit).then_some(PauseReason::Prepare),
        (is_vote || (progress.is_skip_overdue && reason != PauseReason::CheckpointRequired))
            .then_some(PauseReason::Skip),
    ]
}

/// Returns those of `steps` that collect signatures, with their roles.
fn list_step_roles(
    replica: &Replica,
    host: &HostStatus,
    steps: impl IntoIterator<Item = Option<PauseReason>>,
) -> Vec<(PauseReason, StepRoles)> {
    let steps = steps.into_iter().flatten();
    let get_roles = |step| match step {
        PauseReason::CheckpointRequired => Some(create_quorum_roles(host)),
        _ => replica.get_step_roles(step),
    };
    steps.filter_map(|step| Some((step, get_roles(step)?))).collect()
}
