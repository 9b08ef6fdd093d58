//! The boundary between the components and their host.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dervanta_crypto::dkg::Dealing;
use dervanta_membership::Membership;
use dervanta_network::{Peer, PeerId};
use dervanta_overlay::BanCause;
use dervanta_transfer::BlockRequest;
use dervanta_types::{Block, Evidence, FinalBlock, ValidatorId};

use crate::extension::Extension;
use crate::jobs::Job;
use crate::publication::Publication;
use crate::safety_log::{SafetyLogCommand, SyncReport};
use crate::wire::PeerMessage;

/// What runs the components: a process with threads and sockets, or the simulator.
pub trait Host: Send + Sync {
    /// Queues `output`, and waits neither for a component nor for a disk. The outputs for one
    /// component reach it in order.
    fn post_output(&self, output: Output);

    /// Returns the current ID of each seed.
    fn list_seeds(&self) -> Vec<ValidatorId>;

    /// Returns the size of the bulk messages that are queued for `peer`.
    fn get_unsent_bulk_bytes(&self, peer: ValidatorId) -> usize;

    /// Returns the estimated rate of the uplink.
    fn get_uplink_bytes_per_second(&self) -> u64;

    /// Returns whether that rate is a measurement or a configured limit, and not the default.
    fn is_uplink_measured(&self) -> bool;

    /// Returns whether peers can dial the registered address, if the transport has tested that.
    fn is_dialable(&self) -> Option<bool>;

    /// Returns the hooks of the node.
    fn get_extension(&self) -> &dyn Extension;
}

impl dyn Host + '_ {
    pub(crate) fn send_message(&self, recipients: Vec<ValidatorId>, message: PeerMessage) {
        self.post_output(Output::Send { recipients, message });
    }

    pub(crate) fn post_replica_input(&self, input: dervanta_consensus::Input) {
        self.post_output(Output::Consensus(ConsensusInput::Replica(input)));
    }

    pub(crate) fn post_lane_request(&self, request: dervanta_lanes::LaneRequest) {
        self.post_output(Output::Lanes(dervanta_lanes::Input::Request(request)));
    }
}

/// A request for the transport, or the input of another component.
pub enum Output {
    /// Sends a message, with no guarantee of delivery.
    Send {
        /// Peers other than the local validator.
        recipients: Vec<ValidatorId>,
        /// The message, which passes [`Extension::filter_message`].
        message: PeerMessage,
    },
    /// Replaces the peers that stay connected for one owner.
    SetLinks(LinkOwner, Vec<ValidatorId>),
    /// Connects to peers that this height will need.
    PrepareLinks(Vec<ValidatorId>),
    /// Pings a validator, which [`ExecutorInput::RoundTrip`] answers.
    MeasureRoundTrip(ValidatorId),
    /// Cuts off a peer that sent what no correct node sends.
    BanPeer(ValidatorId, BanCause),
    /// Replaces the transport's address book.
    SetAddressBook(BTreeMap<PeerId, Peer>),
    /// Names the current validator set to the transport.
    SetValidators(Arc<[ValidatorId]>),
    /// For [`ConsensusDriver::handle_input`](crate::ConsensusDriver::handle_input).
    Consensus(ConsensusInput),
    /// For [`LaneDriver::handle_input`](crate::LaneDriver::handle_input).
    Lanes(dervanta_lanes::Input),
    /// For [`Executor::handle_input`](crate::Executor::handle_input).
    Executor(ExecutorInput),
    /// For [`KeySetupWorker::handle_input`](crate::KeySetupWorker::handle_input).
    KeySetup(KeySetupInput),
    /// For [`SafetyLogWriter::run_command`](crate::SafetyLogWriter::run_command).
    SafetyLog(SafetyLogCommand),
    /// For [`Publication::store_and_serve`], which [`ConsensusInput::Published`] answers.
    Publication(Publication),
    /// For [`Job::run_job`], in any order.
    Job(Job),
    /// Answers a peer's request from the stored blocks.
    ServeBlock(ValidatorId, BlockRequest),
    /// Requests the checkpoint URLs, for [`SyncDriver::handle_checkpoint`](crate::SyncDriver::handle_checkpoint).
    DownloadCheckpoint,
}

/// A state machine that keeps a set of peers connected.
#[derive(Debug, Clone, Copy)]
pub enum LinkOwner {
    /// The replica.
    Replica,
    /// The data path.
    DataPath,
}

/// An event for the consensus component.
pub enum ConsensusInput {
    /// An event for the replica.
    Replica(dervanta_consensus::Input),
    /// The records before a [`SafetyLogCommand::Sync`] are durable.
    Persisted(SyncReport),
    /// The oldest unanswered [`Output::Publication`] is durable and served.
    Published,
}

/// Work for the executor.
pub enum ExecutorInput {
    /// Executes the likely next block, and reveals nothing of the result.
    Prepare(Block),
    /// Stores and executes a final block.
    Execute(FinalBlock),
    /// Holds verified evidence until the chain has no use for it.
    Evidence(Box<Evidence>),
    /// Takes the round trip to a validator, or `None` if it did not answer.
    RoundTrip(ValidatorId, Option<Duration>),
}

/// An event for key setup. A host may drop all but the newest `State`.
pub enum KeySetupInput {
    /// The newest final state.
    State(Box<Membership>),
    /// The answer of a peer to a request for a dealing.
    Dealing(ValidatorId, Option<Arc<Dealing>>),
}
