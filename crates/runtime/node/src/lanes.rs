//! Feeds the data path and carries out its actions.
//!
//! It is a task of the peers' runtime, so relaying a batch wakes no other thread.

use std::sync::Arc;
use std::time::Instant;

use dervanta_chain::Chain;
use dervanta_crypto::Hash;
use dervanta_lanes::{Action, ChainTip, DataPath, Input, LaneEvent};
use dervanta_types::Height;
use rayon::ThreadPool;
use tracing::info;

use crate::duties::ValidatorDuties;
use crate::mailbox::{Event, LaneMailbox, MAX_WAIT, Mailbox};
use crate::peers::{LinkOwner, Peers};
use crate::wire::PeerMessage;

pub(crate) struct LaneDriver {
    pub origin: Instant,
    pub mailbox: Arc<LaneMailbox>,
    pub replica_mailbox: Arc<Mailbox>,
    pub peers: Peers,
    pub duties: Arc<ValidatorDuties>,
    pub chain: Arc<Chain>,
    /// Separate from the replica's, so that no group signature waits for a backlog of batches.
    pub workers: ThreadPool,
    /// One thread of low priority, because senders can keep it busy without paying.
    pub candidate_workers: ThreadPool,
}

impl LaneDriver {
    /// Runs a data path that starts at `tip`, for as long as the process lives.
    pub async fn run_data_path(self, tip: ChainTip) {
        let chain_id = self.chain.head.read_state().chain_id;
        self.peers.extension.start_data_path(chain_id, &tip);
        let mut data_path = DataPath::new(chain_id, tip, Hash(rand::random()));
        loop {
            self.run_step(&mut data_path).await;
        }
    }

    async fn run_step(&self, data_path: &mut DataPath) {
        let (extension, clock) = (&self.peers.extension, self.chain.head.get_clock());
        let (actions, deadline) = extension.poll_data_path(data_path, clock.read_now(self.origin));
        let tip_height = data_path.get_tip().height;
        actions.into_iter().for_each(|action| self.perform_action(action, tip_height));
        let deadline = deadline.map_or(Instant::now() + MAX_WAIT, |time| self.origin + time);
        for event in self.mailbox.receive_events(deadline).await {
            if let Some(input) = self.decode_event(event) {
                data_path
                    .handle_input(clock.read_now(self.origin), extension.filter_lane_input(input));
            }
        }
    }

    fn decode_event(&self, event: Event<Input>) -> Option<Input> {
        match event {
            Event::Input(input) => Some(input),
            Event::Frame { peer, priority, bytes } => {
                match self.peers.decode_frame(peer, priority, &bytes)? {
                    PeerMessage::Lane(message) => Some(Input::Message(peer, message)),
                    _ => None,
                }
            }
            Event::Failure(_) => None,
        }
    }

    fn perform_action(&self, action: Action, tip_height: Height) {
        match action {
            Action::Send { recipients, message } => {
                self.peers.send_message(&recipients, &PeerMessage::Lane(message))
            }
            Action::SetLinks(peers) => self.peers.set_persistent_peers(LinkOwner::DataPath, &peers),
            Action::BanPeer { peer, cause } => self.peers.ban_peer(peer, cause),
            Action::VerifyBatches(batches) => self.spawn_job(&self.workers, move |chain| {
                Input::BatchesVerified(chain.verifier.verify_lane_batches(&batches))
            }),
            Action::CheckEntries(entries) => self.spawn_job(&self.workers, move |chain| {
                Input::EntriesChecked(chain.verifier.check_entries(&entries, tip_height))
            }),
            Action::VerifyCandidate(entry) => {
                self.spawn_job(&self.candidate_workers, move |chain| Input::CandidateVerified {
                    is_valid: chain.verifier.verify_candidate(&entry).is_ok(),
                })
            }
            Action::Notify(event) => {
                self.log_term_start(&event);
                self.replica_mailbox.post_lane_event(event)
            }
            Action::ReportEvidence(evidence) => self.duties.hold_evidence(evidence),
            Action::SetAdmissionLimit(limit) => self.chain.mempool.set_admission_limit(limit),
        }
    }

    fn log_term_start(&self, event: &LaneEvent) {
        if let LaneEvent::BatchVerified(id, batch) = event
            && batch.header.sequence == 0
            && let state = self.chain.head.read_state()
            && let Some(term) = state.membership.get_lane_schedule().get_term(batch.header.term)
        {
            let (producer, end_height) = (term.producer.0, term.end_height.0);
            info!(event = "term_started", term = %term.id, producer, end_height, batch = %id, "a lane term started");
        }
    }

    fn spawn_job(&self, pool: &ThreadPool, job: impl FnOnce(&Chain) -> Input + Send + 'static) {
        let (chain, mailbox) = (self.chain.clone(), self.mailbox.clone());
        pool.spawn_fifo(move || mailbox.post_input(job(&chain)));
    }
}
