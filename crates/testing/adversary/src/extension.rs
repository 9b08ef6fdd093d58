//! Passes the node's inputs and actions through each behaviour.

use std::borrow::Cow;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use dervanta_api::Backend;
use dervanta_consensus::{
    Action, HeightContext, Input, Now, Replica, ReplicaConfig, ValidatorSigner,
};
use dervanta_context::IdentitySigner;
use dervanta_lanes::{self as lanes, ChainTip, DataPath};
use dervanta_membership::{Identity, Membership};
use dervanta_node_core::{Extension, MessageSender, PeerMessage};
use dervanta_types::{ChainId, ValidatorTransaction};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};

use crate::{
    Control, DataPathAdversary, FaultyMember, MessageFlood, ReplicaAdversary,
    falsify_catch_up_message, falsify_sync_message,
};

/// `None` until the data path starts.
pub type SharedDataPath = Arc<Mutex<Option<DataPathAdversary>>>;

type SignerFactory = Box<dyn Fn() -> Box<dyn ValidatorSigner> + Send + Sync>;

/// Returns the source of a faulty node's API.
pub type BackendWrapper = fn(Backend, Arc<Control>, SharedDataPath) -> Backend;

/// The hooks of a faulty node.
pub struct FaultyExtension {
    control: Arc<Control>,
    identity: Arc<Identity>,
    create_signer: SignerFactory,
    wrap_backend: BackendWrapper,
    chain_id: OnceLock<ChainId>,
    replica: Mutex<Option<ReplicaAdversary>>,
    data_path: SharedDataPath,
    flood: Arc<MessageFlood>,
}

impl FaultyExtension {
    /// Returns hooks that sign with `identity`, and leave the API correct.
    pub fn new(control: Arc<Control>, identity: Arc<Identity>) -> Self {
        let ((chain_id, replica, data_path), signer_identity) =
            (Default::default(), identity.clone());
        let create_signer: SignerFactory =
            Box::new(move || Box::new(IdentitySigner(signer_identity.clone())));
        let wrap_backend = |backend, _, _| backend;
        let flood = Arc::new(MessageFlood::new(control.clone()));
        Self { control, identity, create_signer, wrap_backend, chain_id, replica, data_path, flood }
    }

    /// Replaces the keys of votes and proposals.
    pub fn with_signer(
        self,
        create_signer: impl Fn() -> Box<dyn ValidatorSigner> + Send + Sync + 'static,
    ) -> Self {
        Self { create_signer: Box::new(create_signer), ..self }
    }

    /// Adds the behaviours of the API.
    pub fn with_backend(self, wrap_backend: BackendWrapper) -> Self {
        Self { wrap_backend, ..self }
    }

    /// Returns the floods of every kind of message, which need a thread that polls them.
    pub fn get_flood(&self) -> Arc<MessageFlood> {
        self.flood.clone()
    }

    /// Returns the handle that selects the behaviours.
    pub fn get_control(&self) -> &Control {
        &self.control
    }
}

fn lock_adversary<T>(adversary: &Mutex<Option<T>>) -> MappedMutexGuard<'_, T> {
    MutexGuard::map(adversary.lock(), |held| held.as_mut().expect("its state machine has started"))
}

impl Extension for FaultyExtension {
    fn attach_sender(&self, send_message: MessageSender) {
        self.flood.attach_sender(send_message);
    }

    fn obeys_traffic_limits(&self) -> bool {
        !self.control.is_flooding()
    }

    fn start_replica(&self, config: &ReplicaConfig, context: &HeightContext) {
        let config = ReplicaConfig { signer: (self.create_signer)(), ..*config };
        *self.replica.lock() = Some(ReplicaAdversary::new(self.control.clone(), config, context));
    }

    fn filter_input(&self, now: Now, input: Input) -> Option<Input> {
        lock_adversary(&self.replica).filter_input(now, input)
    }

    fn filter_actions(&self, replica: &Replica, now: Now, actions: Vec<Action>) -> Vec<Action> {
        lock_adversary(&self.replica).filter_actions(replica, now, actions)
    }

    fn filter_deadline(&self, deadline: Option<Duration>) -> Option<Duration> {
        deadline.into_iter().chain(lock_adversary(&self.replica).get_next_deadline()).min()
    }

    fn start_data_path(&self, chain_id: ChainId, tip: &ChainTip) {
        self.chain_id.get_or_init(|| chain_id);
        *self.data_path.lock() =
            Some(DataPathAdversary::new(self.control.clone(), chain_id, tip.clone()));
    }

    fn filter_lane_input(&self, input: lanes::Input) -> lanes::Input {
        lock_adversary(&self.data_path).filter_input(input)
    }

    fn poll_data_path(
        &self,
        data_path: &mut DataPath,
        now: Now,
    ) -> (Vec<lanes::Action>, Option<Duration>) {
        lock_adversary(&self.data_path).poll_data_path(data_path, now)
    }

    fn filter_message<'a>(&self, message: &'a PeerMessage) -> Option<Cow<'a, PeerMessage>> {
        self.flood.record_message(message);
        let false_message = match message {
            PeerMessage::Consensus(message) => {
                falsify_catch_up_message(&self.control, message).map(PeerMessage::Consensus)
            }
            PeerMessage::Sync(message) => {
                falsify_sync_message(&self.control, message).map(PeerMessage::Sync)
            }
            _ => None,
        };
        Some(false_message.map_or(Cow::Borrowed(message), Cow::Owned))
    }

    fn filter_key_setup(
        &self,
        membership: &Membership,
        transactions: Vec<ValidatorTransaction>,
    ) -> Vec<ValidatorTransaction> {
        let Some(chain_id) = self.chain_id.get().copied() else {
            return Vec::new();
        };
        FaultyMember { chain_id, identity: &self.identity, membership }
            .filter_transactions(transactions, |behaviour| self.control.trigger_action(behaviour))
    }

    fn wrap_backend(&self, backend: Backend) -> Backend {
        (self.wrap_backend)(backend, self.control.clone(), self.data_path.clone())
    }
}
