//! Delivers the outputs of the node core to the transport, the threads and the pools.

use std::sync::Arc;
use std::sync::mpsc::Sender;

use dervanta_chain::{Chain, TaskThread};
use dervanta_consensus::{Input, Message};
use dervanta_network::PeerId;
use dervanta_node_core::{
    ConsensusInput, ExecutorInput, Extension, Host, Job, JobResult, Output, PeerMessage,
    Publication, SafetyLogCommand,
};
use dervanta_types::ValidatorId;
use parking_lot::Mutex;

use crate::key_setup_inbox::KeySetupInbox;
use crate::mailbox::{LaneMailbox, Mailbox};
use crate::peers::Peers;

/// Separate pools, so that no group signature waits for a backlog of batches.
pub(crate) struct JobPools {
    /// Runs only work that a vote may wait for.
    pub consensus: Arc<dyn TaskThread>,
    pub verification: Arc<dyn TaskThread>,
    /// One thread of low priority, because senders can keep it busy without paying.
    pub candidates: Arc<dyn TaskThread>,
}

pub(crate) struct ThreadHost {
    pub chain: Arc<Chain>,
    pub peers: Peers,
    pub peer_runtime: tokio::runtime::Handle,
    pub mailbox: Arc<Mailbox>,
    pub lanes: Arc<LaneMailbox>,
    /// Receives the frames that concern synchronization.
    pub sync_inbox: Mailbox,
    pub key_setup: KeySetupInbox,
    pub executor: Sender<ExecutorInput>,
    pub safety_log: Sender<SafetyLogCommand>,
    pub publisher: Sender<Publication>,
    /// The synchronization thread, which alone sets it, starts the request after its poll.
    pub is_checkpoint_requested: Mutex<bool>,
    pub pools: JobPools,
}

impl Host for ThreadHost {
    /// A thread whose channel is closed has posted its own error, which names the cause.
    fn post_output(&self, output: Output) {
        match output {
            Output::Send { recipients, message } => self.peers.send_message(&recipients, &message),
            Output::SetLinks(owner, peers) => self.peers.set_persistent_peers(owner, &peers),
            Output::PrepareLinks(peers) => self.peers.prepare_links(&peers),
            Output::MeasureRoundTrip(peer) => {
                let (network, executor) = (self.peers.network.clone(), self.executor.clone());
                self.peer_runtime.spawn(async move {
                    let round_trip = network.measure_round_trip(PeerId(peer.0)).await;
                    _ = executor.send(ExecutorInput::RoundTrip(peer, round_trip));
                });
            }
            Output::BanPeer(peer, cause) => self.peers.ban_peer(peer, cause),
            Output::SetAddressBook(peers) => self.peers.network.set_peers(peers),
            Output::SetValidators(validators) => self.peers.set_validators(&validators),
            Output::Consensus(ConsensusInput::Replica(Input::Lane(event))) => {
                self.mailbox.post_lane_event(event)
            }
            Output::Consensus(input) => self.mailbox.post_input(input),
            Output::Lanes(input) => self.lanes.post_input(input),
            Output::Executor(input) => _ = self.executor.send(input),
            Output::KeySetup(input) => self.key_setup.post_input(input),
            Output::SafetyLog(command) => _ = self.safety_log.send(command),
            Output::Publication(publication) => _ = self.publisher.send(publication),
            Output::DownloadCheckpoint => *self.is_checkpoint_requested.lock() = true,
            Output::Job(job) => self.spawn_job(job),
            Output::ServeBlock(peer, request) => {
                // As a frame, the request counts toward the peer's share of the inbox.
                let message = PeerMessage::Consensus(Message::BlockRequest(request));
                self.sync_inbox.post_frame(peer, message.get_priority(), message.encode());
            }
        }
    }

    fn list_seeds(&self) -> Vec<ValidatorId> {
        self.peers.list_seeds()
    }

    fn get_unsent_bulk_bytes(&self, peer: ValidatorId) -> usize {
        self.peers.get_unsent_bulk_bytes(peer)
    }

    fn get_uplink_bytes_per_second(&self) -> u64 {
        self.peers.network.get_uplink_bytes_per_second()
    }

    fn is_uplink_measured(&self) -> bool {
        self.peers.network.is_uplink_measured()
    }

    fn is_dialable(&self) -> Option<bool> {
        self.peers.network.is_dialable()
    }

    fn get_extension(&self) -> &dyn Extension {
        &*self.peers.extension
    }
}

impl ThreadHost {
    fn spawn_job(&self, job: Job) {
        let pool = match job {
            Job::VerifyProposerBatch(..) | Job::CombineShares(_) | Job::SearchAggregates(_) => {
                &self.pools.consensus
            }
            Job::VerifyLaneBatches(..)
            | Job::VerifySlices(_)
            | Job::VerifyEntries(_)
            | Job::CheckEntries(..) => &self.pools.verification,
            Job::VerifyCandidate(_) => &self.pools.candidates,
        };
        let (chain, mailbox, lanes) =
            (self.chain.clone(), self.mailbox.clone(), self.lanes.clone());
        pool.queue_task(Box::new(move || match job.run_job(&chain.verifier) {
            JobResult::Replica(input) => mailbox.post_input(ConsensusInput::Replica(input)),
            JobResult::Lanes(input) => lanes.post_input(input),
        }));
    }
}
