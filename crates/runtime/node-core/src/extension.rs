//! The points at which another program can observe or change a node's behaviour.

use std::borrow::Cow;
use std::time::Duration;

use dervanta_api::Backend;
use dervanta_chain::Rules;
use dervanta_consensus::{Action, HeightContext, Input, Now, Replica, ReplicaConfig};
use dervanta_lanes::{self as lanes, ChainTip, DataPath};
use dervanta_membership::Membership;
use dervanta_types::{ChainId, FinalBlock, ValidatorId, ValidatorTransaction};

use crate::wire::PeerMessage;

/// Stores and executes the next final block, without a check of its certificate or its body.
pub type BlockExecutor = Box<dyn Fn(&FinalBlock) -> anyhow::Result<()> + Send>;

/// Sends a message to the given peers, from any thread.
pub type MessageSender = Box<dyn Fn(&[ValidatorId], &PeerMessage) + Send + Sync>;

/// The hooks of a [`Host`](crate::Host). Each default changes nothing.
pub trait Extension: Send + Sync {
    /// Returns the protocol versions that the node can execute.
    fn get_rules(&self) -> Rules {
        Rules::default()
    }

    /// Receives a function that advances the node without consensus.
    fn attach_executor(&self, _execute_block: BlockExecutor) {}

    /// Receives a function that sends through the transport. A host without one never calls it.
    fn attach_sender(&self, _send_message: MessageSender) {}

    /// Returns whether the node keeps its messages within the [`TrafficLimits`](crate::TrafficLimits).
    fn obeys_traffic_limits(&self) -> bool {
        true
    }

    /// Receives the arguments with which the replica starts.
    fn start_replica(&self, _config: &ReplicaConfig, _context: &HeightContext) {}

    /// Returns what the replica receives instead of `input`.
    fn filter_input(&self, _now: Now, input: Input) -> Option<Input> {
        Some(input)
    }

    /// Returns what the node carries out instead of `actions`, after each poll of `replica`.
    fn filter_actions(&self, _replica: &Replica, _now: Now, actions: Vec<Action>) -> Vec<Action> {
        actions
    }

    /// Returns the monotonic time of the next poll, given the replica's `deadline`.
    fn filter_deadline(&self, deadline: Option<Duration>) -> Option<Duration> {
        deadline
    }

    /// Receives the arguments with which the data path starts.
    fn start_data_path(&self, _chain_id: ChainId, _tip: &ChainTip) {}

    /// Returns what the data path receives instead of `input`.
    fn filter_lane_input(&self, input: lanes::Input) -> lanes::Input {
        input
    }

    /// Polls `data_path`, and returns what the node carries out, with the time of the next poll.
    fn poll_data_path(
        &self,
        data_path: &mut DataPath,
        now: Now,
    ) -> (Vec<lanes::Action>, Option<Duration>) {
        (data_path.poll_actions(now), data_path.get_next_deadline())
    }

    /// Returns what the node sends instead of `message`. Any thread may call it.
    fn filter_message<'a>(&self, message: &'a PeerMessage) -> Option<Cow<'a, PeerMessage>> {
        Some(Cow::Borrowed(message))
    }

    /// Returns what the node submits instead of the key-setup `transactions` that are due after
    /// `membership`. The key-setup thread calls it again at each height.
    fn filter_key_setup(
        &self,
        _membership: &Membership,
        transactions: Vec<ValidatorTransaction>,
    ) -> Vec<ValidatorTransaction> {
        transactions
    }

    /// Returns the source of the HTTP API's data.
    fn wrap_backend(&self, backend: Backend) -> Backend {
        backend
    }
}

/// The extension of a production node.
pub struct NoExtension;

impl Extension for NoExtension {}
