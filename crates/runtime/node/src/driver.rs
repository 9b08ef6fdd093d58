//! The consensus thread: feeds the replica and carries out its actions.

use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::time::Instant;

use anyhow::Result;
use bytes::Bytes;
use dervanta_chain::Chain;
use dervanta_consensus::{Action, Input, Message, Now, Replica, SafetyRecord};
use dervanta_diagnosis::{HostStatus, Monitor};
use dervanta_network::Priority;
use dervanta_types::{ValidatorId, Vote};
use rayon::ThreadPool;
use tracing::{info, warn};

use crate::duties::ValidatorDuties;
use crate::executor::ExecutorJob;
use crate::key_setup::KeySetupHandle;
use crate::mailbox::{Event, LaneMailbox, MAX_WAIT, Mailbox};
use crate::peers::{LinkOwner, Peers};
use crate::safety_log::SafetyJournal;
use crate::stages::StageTimer;
use crate::wire::PeerMessage;

pub(crate) struct Driver {
    pub replica: Replica,
    pub origin: Instant,
    pub journal: SafetyJournal,
    pub mailbox: Arc<Mailbox>,
    pub lanes: Arc<LaneMailbox>,
    pub sync_inbox: Arc<Mailbox>,
    pub peers: Peers,
    pub duties: Arc<ValidatorDuties>,
    pub key_setup: Arc<KeySetupHandle>,
    pub chain: Arc<Chain>,
    pub monitor: Monitor,
    pub executor: Sender<ExecutorJob>,
    /// Runs only work that a vote may wait for. Clients have their own pool.
    pub workers: ThreadPool,
}

impl Driver {
    /// Runs the replica until a write fails.
    pub fn drive_replica(mut self) -> Result<()> {
        let mut was_voting = false;
        let mut was_incomplete = false;
        let mut stage_timer = StageTimer::default();
        loop {
            let now = self.read_now();
            let actions = self.replica.poll_actions(now);
            let status = self.replica.get_status();
            stage_timer.observe_poll(now.unix_ms, &status, &actions, &self.peers.metrics);
            self.perform_actions(self.peers.extension.filter_actions(&self.replica, now, actions))?;
            self.journal.compact_records(self.replica.get_safety_state())?;
            self.publish_diagnosis();
            self.peers.metrics.height.set(self.replica.get_height().0 as i64);
            self.peers.metrics.view.set(self.replica.get_view().0.into());
            match (was_voting, self.replica.is_voting()) {
                (false, true) => info!("the restart fence is final; the node votes"),
                (true, false) => info!("the node has left the validator set"),
                _ => {}
            }
            if self.replica.is_voting() != was_voting {
                self.chain.head.set_voting(!was_voting);
            }
            let is_incomplete = self.replica.get_safety_state().is_incomplete();
            if is_incomplete && !was_incomplete {
                warn!(
                    event = "safety_log_incomplete",
                    "the safety log is incomplete; the node waits for its restart fence"
                );
            }
            (was_voting, was_incomplete) = (self.replica.is_voting(), is_incomplete);

            let deadline = self.peers.extension.filter_deadline(self.replica.get_next_deadline());
            let deadline = deadline.map_or(Instant::now() + MAX_WAIT, |time| self.origin + time);
            self.mailbox.set_awaiting_batches(self.replica.is_awaiting_batches());
            for event in self.mailbox.wait_for_events(deadline) {
                let input = match event {
                    Event::Input(input @ Input::LinkChanged { peer, is_connected }) => {
                        self.monitor.neighbours.handle_link_change(peer, is_connected);
                        Some(input)
                    }
                    Event::Input(input) => Some(input),
                    Event::Frame { peer, priority, bytes } => {
                        self.route_frame(peer, priority, bytes)
                    }
                    Event::Failure(error) => return Err(error),
                };
                let now = self.read_now();
                if let Some(input) =
                    input.and_then(|input| self.peers.extension.filter_input(now, input))
                {
                    self.replica.handle_input(now, input);
                }
            }
        }
    }

    fn read_now(&self) -> Now {
        self.chain.head.get_clock().read_now(self.origin)
    }

    /// Publishes a new diagnosis if one is due.
    fn publish_diagnosis(&mut self) {
        let (now, shared) = (self.origin.elapsed(), &self.chain.diagnosis);
        if !self.monitor.is_update_due(now) {
            return;
        }
        let state = self.chain.head.read_state();
        let validators = state.membership.get_validator_set(state.tip.height.get_next());
        let status = HostStatus {
            is_synced: self.chain.head.is_synced(),
            is_suspended: !self.chain.head.may_follow_chain(),
            validators: validators.clone(),
            clock: self.chain.head.read_clock(),
            snapshot: shared.get_snapshot_progress(),
            demand: shared.take_demand(),
        };
        let update = self.monitor.update_diagnosis(now, &self.replica, &status);
        for (recipients, message) in update.messages {
            self.peers.send_message(&recipients, &PeerMessage::Diagnosis(message));
        }
        shared.publish_diagnosis(update.diagnosis, update.needs_query);
    }

    /// Returns the replica's input, and passes on what concerns synchronization or diagnosis.
    fn route_frame(
        &mut self,
        peer: ValidatorId,
        priority: Priority,
        bytes: Bytes,
    ) -> Option<Input> {
        let message = self.peers.decode_frame(peer, priority, &bytes)?;
        let pass_to_sync = || self.sync_inbox.post_frame(peer, priority, bytes);
        match message {
            // Only a tag with an over-long encoding leads here.
            PeerMessage::Lane(_) => {}
            PeerMessage::Sync(_) => pass_to_sync(),
            PeerMessage::Diagnosis(message) => {
                if let Some(response) =
                    self.monitor.handle_message(self.origin.elapsed(), peer, message)
                {
                    self.peers.send_message(&[peer], &PeerMessage::Diagnosis(response));
                }
            }
            PeerMessage::Consensus(message) => {
                if let Message::Status(status) = &message {
                    self.monitor.neighbours.handle_status(peer, status.height);
                    // A peer that can offer a snapshot above the tip is two or more heights ahead.
                    if status.height > self.replica.get_height().get_next() {
                        pass_to_sync();
                    }
                } else if matches!(message, Message::BlockResponse(_)) {
                    // Catch-up and repair each ignore what the other has requested.
                    pass_to_sync();
                }
                return self.may_exchange(&message).then_some(Input::Message(peer, message));
            }
        }
        None
    }

    /// A node that may not follow the chain is partitioned from consensus. It still learns that peers
    /// are ahead, and serves the blocks that it has.
    fn may_exchange(&self, message: &Message) -> bool {
        matches!(message, Message::Status(_) | Message::BlockRequest(_))
            || self.chain.head.may_follow_chain()
    }

    /// Logs a vote only after its sync. A crash before that discards the vote unsent, and the next
    /// run may sign another.
    fn perform_actions(&mut self, actions: Vec<Action>) -> Result<()> {
        let log_vote = |Vote { height, view, kind }| {
            info!(event = "vote_signed", height = height.0, view = view.0, ?kind, "signed a vote");
        };
        let mut unsynced_votes = Vec::new();
        for action in actions {
            if let Action::AppendSafetyRecord(SafetyRecord::Vote(vote)) = action {
                unsynced_votes.push(vote);
            }
            let is_sync = matches!(action, Action::SyncSafetyLog);
            self.perform_action(action)?;
            if is_sync {
                unsynced_votes.drain(..).for_each(log_vote);
            }
        }
        unsynced_votes.into_iter().for_each(log_vote);
        Ok(())
    }

    fn perform_action(&mut self, action: Action) -> Result<()> {
        match action {
            Action::Send { recipients, message } => {
                if self.may_exchange(&message) {
                    self.peers.send_message(&recipients, &PeerMessage::Consensus(message));
                }
            }
            Action::ServeBlock { peer, request } => {
                // As a frame, the request counts toward the peer's share of the inbox.
                let message = PeerMessage::Consensus(Message::BlockRequest(request));
                self.sync_inbox.post_frame(peer, message.get_priority(), message.encode());
            }
            Action::SetNeighbours(peers) => {
                self.peers.set_persistent_peers(LinkOwner::Replica, &peers);
                self.monitor.neighbours.set_peers(&peers);
            }
            Action::PrepareLinks(peers) => self.peers.prepare_links(&peers),
            Action::PrepareShareChecks(group) => self.key_setup.prepare_share_checks(group),
            Action::BanPeer { peer, cause } => self.peers.ban_peer(peer, cause),
            Action::AppendSafetyRecord(record) => self.journal.append_record(&record)?,
            Action::SyncSafetyLog => self.journal.sync_records()?,
            Action::VerifyBatch { height, reference, batch } => self.spawn_job(move |chain| {
                let is_valid =
                    chain.verifier.verify_batch(&batch, height.get_previous().unwrap_or_default());
                Input::BatchVerified { height, reference, is_valid }
            }),
            Action::Lane(request) => self.lanes.post_request(request),
            Action::CombineShares(job) => {
                self.spawn_job(|_| Input::SharesCombined(job.combine_shares()));
            }
            Action::PrepareExecution(block) => _ = self.executor.send(ExecutorJob::Prepare(block)),
            Action::Execute(block) => {
                // A failed executor posts its own error, which names the cause.
                _ = self.executor.send(ExecutorJob::Execute(block));
            }
            Action::ReportEvidence(evidence) => self.duties.hold_evidence(evidence),
            Action::PublishBeacon(height, beacon) => {
                self.chain.head.publish_beacon(height, beacon)?
            }
            Action::PublishStateCertificate(certificate) => {
                self.chain.head.publish_state_certificate(certificate)?;
            }
        }
        Ok(())
    }

    fn spawn_job(&self, job: impl FnOnce(&Chain) -> Input + Send + 'static) {
        let (chain, mailbox) = (self.chain.clone(), self.mailbox.clone());
        self.workers.spawn_fifo(move || mailbox.post_input(job(&chain)));
    }
}
