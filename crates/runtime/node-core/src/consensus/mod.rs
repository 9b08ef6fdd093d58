//! The consensus component: feeds the replica and carries out its actions.
//!
//! It never waits for a disk. Durability is an input, which releases the actions that rest on it.

mod held_actions;
mod stall_log;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dervanta_chain::Chain;
use dervanta_consensus::{
    Action, HeightContext, Input, Message, Now, Replica, ReplicaConfig, SafetyState,
};
use dervanta_diagnosis::{DeliveryFault, HostStatus, Monitor};
use dervanta_types::encoding::hash_value;
use dervanta_types::{FinalBlock, Height, ValidatorId, View};
use tracing::{info, warn};

use self::held_actions::HeldActions;
use self::stall_log::StallLog;
use crate::interface::{ConsensusInput, ExecutorInput, Host, LinkOwner, Output};
use crate::jobs::Job;
use crate::publication::Publication;
use crate::safety_log::{LogTracker, SafetyLogCommand};
use crate::wire::PeerMessage;

/// The replica with the diagnosis. The host calls [`Self::poll_replica`] after any number of inputs
/// and messages, and again at the deadline that it returns.
pub struct ConsensusDriver {
    chain: Arc<Chain>,
    host: Arc<dyn Host>,
    replica: Replica,
    /// The confirmed time of the parent of the replica's height.
    parent_time_ms: u64,
    monitor: Monitor,
    stall_log: StallLog,
    /// The newest view whose roles the API serves.
    published_view: (Height, View),
    log_tracker: LogTracker,
    held_actions: HeldActions,
    pending_publication_count: usize,
    /// Final blocks wait for the pending publications, since only the tip accepts its certificate.
    held_blocks: Vec<FinalBlock>,
    published_id: Option<ValidatorId>,
    was_voting: bool,
    was_incomplete: bool,
}

impl ConsensusDriver {
    pub(crate) fn new(
        chain: Arc<Chain>,
        host: Arc<dyn Host>,
        config: ReplicaConfig,
        safety: SafetyState,
        context: HeightContext,
    ) -> Self {
        host.get_extension().start_replica(&config, &context);
        chain.mempool.set_delivery_fault(Some(DeliveryFault::Disconnected));
        let monitor_seed = hash_value("dervanta/diagnosis-seed", &config.seed);
        Self {
            monitor: Monitor::new(&chain.head.get_genesis().header.parameters, monitor_seed),
            parent_time_ms: context.parent.get_lock_time_ms(),
            replica: Replica::new(config, safety, context, chain.head.get_clock().read_now()),
            chain,
            host,
            stall_log: StallLog::default(),
            published_view: Default::default(),
            log_tracker: LogTracker::default(),
            held_actions: HeldActions::default(),
            pending_publication_count: 0,
            held_blocks: Vec::new(),
            published_id: None,
            was_voting: false,
            was_incomplete: false,
        }
    }

    /// Returns the replica.
    pub fn get_replica(&self) -> &Replica {
        &self.replica
    }

    /// Returns the bytes of each peer's messages that the replica has discarded since the last call.
    pub fn take_discarded_bytes(&mut self) -> BTreeMap<ValidatorId, usize> {
        self.replica.take_discarded_bytes()
    }

    /// Handles an event from another component or from the transport.
    pub fn handle_input(&mut self, input: ConsensusInput) {
        match input {
            ConsensusInput::Replica(input) => self.deliver_input(input),
            ConsensusInput::Persisted(report) => {
                self.log_tracker.track_sync_report(report);
                for action in self.held_actions.release_actions(report.sequence) {
                    self.perform_action(action);
                }
            }
            ConsensusInput::Published => {
                self.pending_publication_count -= 1;
                self.release_blocks();
            }
        }
    }

    /// Returns whether synchronization needs `message` too.
    pub fn concerns_sync(&self, message: &PeerMessage) -> bool {
        match message {
            // A peer that can offer a snapshot above the tip is two or more heights ahead.
            PeerMessage::Consensus(Message::Status(status)) => {
                status.height > self.replica.get_height().get_next()
            }
            // Catch-up and repair each ignore what the other has requested.
            PeerMessage::Consensus(Message::BlockResponse(_)) | PeerMessage::Sync(_) => true,
            PeerMessage::Consensus(_) | PeerMessage::Diagnosis(_) | PeerMessage::Lane(_) => false,
        }
    }

    /// Handles a message for the replica or the diagnosis, and ignores any other.
    pub fn handle_message(&mut self, peer: ValidatorId, message: PeerMessage) {
        match message {
            PeerMessage::Lane(_) | PeerMessage::Sync(_) => {}
            PeerMessage::Diagnosis(message) => {
                let now = self.read_now().monotonic;
                if let Some(response) = self.monitor.handle_message(now, peer, message) {
                    self.host.send_message(vec![peer], PeerMessage::Diagnosis(response));
                }
            }
            PeerMessage::Consensus(message) => {
                if let Message::Status(status) = &message {
                    self.monitor.handle_status(self.read_now().monotonic, peer, status.height);
                }
                if self.may_exchange(&message) {
                    self.deliver_input(Input::Message(peer, message));
                }
            }
        }
    }

    /// Applies the rules that are due, and returns the monotonic time of the next poll.
    /// `observe_actions` sees the replica's actions before any is filtered or held.
    pub fn poll_replica(
        &mut self,
        observe_actions: impl FnOnce(&Replica, Now, &[Action]),
    ) -> Option<Duration> {
        let now = self.read_now();
        self.replica.set_checkpoint_pending(!self.chain.head.get_pending_checkpoints().is_empty());
        self.replica.set_dialable(self.host.is_dialable() != Some(false));
        let actions = self.replica.poll_actions(now);
        observe_actions(&self.replica, now, &actions);
        let local_id = self.replica.get_local_id();
        for action in self.host.get_extension().filter_actions(&self.replica, now, actions) {
            if let Some(action) = self.held_actions.admit_action(action, local_id) {
                self.perform_action(action);
            }
        }
        if self.log_tracker.is_sync_due() {
            self.perform_action(Action::SyncSafetyLog);
        }
        if let Some(command) = self.log_tracker.poll_compaction(self.replica.get_safety_state()) {
            self.host.post_output(Output::SafetyLog(command));
        }
        self.publish_diagnosis(now.monotonic);
        if let Some(roles) = self.replica.list_public_roles(self.published_view, now.unix_ms) {
            self.published_view = (roles.height, roles.view);
            self.chain.diagnosis.set_roles(roles);
        }
        if !self.held_actions.is_sync_pending() {
            self.report_participation();
        }
        self.host.get_extension().filter_deadline(self.replica.get_next_deadline())
    }

    fn read_now(&self) -> Now {
        self.chain.head.get_clock().read_now()
    }

    fn deliver_input(&mut self, input: Input) {
        if let Input::LinkChanged { peer, is_connected } = input {
            self.monitor.neighbours.handle_link_change(peer, is_connected);
        }
        if let Input::Executed(context) = &input {
            self.parent_time_ms = context.parent.get_lock_time_ms();
        }
        let now = self.read_now();
        if let Some(input) = self.host.get_extension().filter_input(now, input) {
            self.replica.handle_input(now, input);
        }
    }

    /// Reports a change of what the durable safety log says about the node.
    fn report_participation(&mut self) {
        let local_id = self.replica.get_local_id();
        if self.published_id.replace(local_id) != Some(local_id) {
            self.chain.head.set_local_id(local_id);
        }
        let is_voting = self.replica.is_voting();
        if std::mem::replace(&mut self.was_voting, is_voting) != is_voting {
            match is_voting {
                true => info!("the restart fence is final; the node votes"),
                false => info!("the node has left the validator set"),
            }
            self.chain.head.set_voting(is_voting);
        }
        let is_incomplete = self.replica.get_safety_state().is_incomplete();
        if !std::mem::replace(&mut self.was_incomplete, is_incomplete) && is_incomplete {
            warn!(
                event = "safety_log_incomplete",
                "the safety log is incomplete; the node waits for its restart fence"
            );
        }
    }

    /// Publishes a new diagnosis if one is due.
    fn publish_diagnosis(&mut self, now: Duration) {
        if !self.monitor.is_update_due(now) {
            return;
        }
        self.stall_log.log_collection(&self.replica, now);
        let (state, shared) = (self.chain.head.read_state(), &self.chain.diagnosis);
        let validators = state.membership.get_validator_set(state.tip.height.get_next());
        let status = HostStatus {
            is_synced: self.chain.head.is_synced(),
            is_suspended: !self.chain.head.may_follow_chain(),
            has_pending_transactions: self.chain.mempool.has_pending_transactions(),
            validators: validators.clone(),
            clock: self.chain.head.read_clock(),
            snapshot: shared.get_snapshot_progress(),
            demand: shared.take_demand(),
        };
        let update = self.monitor.update_diagnosis(now, &self.replica, &status);
        for (recipients, message) in update.messages {
            self.host.send_message(recipients, PeerMessage::Diagnosis(message));
        }
        self.chain.mempool.set_delivery_fault(update.delivery_fault);
        shared.publish_diagnosis(update.diagnosis, update.needs_query);
    }

    /// A node that may not follow the chain is partitioned from consensus. It still learns that peers
    /// are ahead, and serves the blocks that it has.
    fn may_exchange(&self, message: &Message) -> bool {
        matches!(message, Message::Status(_) | Message::BlockRequest(_))
            || (self.chain.head.may_follow_chain() && !self.is_replica_at_expired_height())
    }

    /// The replica learns of a new tip only after the chain has it. Until then it would accept the
    /// certificates of an expired height's validators.
    fn is_replica_at_expired_height(&self) -> bool {
        let head = &self.chain.head;
        let age_ms = head.get_clock().get_unix_time_ms().saturating_sub(self.parent_time_ms);
        age_ms > head.get_genesis().header.get_max_key_age_ms()
            && self.replica.get_height() <= head.get_height()
    }

    fn perform_action(&mut self, action: Action) {
        let output = match action {
            Action::Send { message, .. } if !self.may_exchange(&message) => return,
            Action::Send { recipients, message } => {
                Output::Send { recipients, message: PeerMessage::Consensus(message) }
            }
            Action::ServeBlock { peer, request } => Output::ServeBlock(peer, request),
            Action::SetNeighbours(peers) => {
                self.monitor.neighbours.set_peers(&peers);
                Output::SetLinks(LinkOwner::Replica, peers)
            }
            Action::PrepareLinks(peers) => Output::PrepareLinks(peers),
            Action::BanPeer { peer, cause } => Output::BanPeer(peer, cause),
            Action::AppendSafetyRecord(record) => {
                self.log_tracker.track_record(&record, self.held_actions.get_next_sequence());
                Output::SafetyLog(SafetyLogCommand::Append(record))
            }
            Action::SyncSafetyLog => {
                self.log_tracker.track_sync_request();
                Output::SafetyLog(SafetyLogCommand::Sync(self.held_actions.request_sync()))
            }
            Action::VerifySlices(request) => Output::Job(Job::VerifySlices(request)),
            Action::VerifyBatch { height, reference, batch } => {
                Output::Job(Job::VerifyProposerBatch(height, reference, batch))
            }
            Action::Lane(request) => return self.host.post_lane_request(request),
            Action::CombineShares(job) => Output::Job(Job::CombineShares(job)),
            Action::SearchAggregates(job) => Output::Job(Job::SearchAggregates(job)),
            Action::PrepareExecution(block) => Output::Executor(ExecutorInput::Prepare(block)),
            Action::Execute(block) => {
                self.held_blocks.push(block);
                return self.release_blocks();
            }
            Action::ReportEvidence(evidence) => Output::Executor(ExecutorInput::Evidence(evidence)),
            Action::PublishBeacon(height, beacon) => {
                self.start_publication(Publication::Beacon(height, beacon))
            }
            Action::PublishStateCertificate(certificate) => {
                self.start_publication(Publication::StateCertificate(certificate))
            }
        };
        self.host.post_output(output);
    }

    fn start_publication(&mut self, publication: Publication) -> Output {
        self.pending_publication_count += 1;
        Output::Publication(publication)
    }

    fn release_blocks(&mut self) {
        if self.pending_publication_count == 0 {
            for block in self.held_blocks.drain(..) {
                self.host.post_output(Output::Executor(ExecutorInput::Execute(block)));
            }
        }
    }
}
