//! What every behaviour needs: keys, the roles of recent heights, and a queue of messages.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dervanta_consensus::{
    Artifact, GroupRoles, HeightContext, Message, ReplicaConfig, ValidatorSigner, ViewSchedule,
    VoteRoles,
};
use dervanta_crypto::{BlsSignature, Hash, Sampler};
use dervanta_overlay::Clock;
use dervanta_types::encoding::hash_value;
use dervanta_types::{ChainId, Height, ValidatorId, compute_randomness};

use crate::behaviour::Behaviour;
use crate::control::Control;
use crate::delay_queue::DelayQueue;

/// The side of a partition that has stopped gets signatures while it is this many heights behind.
const MAX_HEIGHT_COUNT: usize = 256;

/// An outgoing message.
pub struct Envelope {
    pub recipients: Vec<ValidatorId>,
    pub message: Message,
}

/// What follows from a height's beacon.
pub struct Selection {
    pub beacon: BlsSignature,
    pub randomness: Hash,
    pub group_roles: GroupRoles,
    pub vote_roles: VoteRoles,
}

pub struct Round {
    pub context: HeightContext,
    pub parent_roles: GroupRoles,
    pub selection: Option<Selection>,
}

pub struct Environment {
    pub control: Arc<Control>,
    pub signer: Box<dyn ValidatorSigner>,
    pub chain_id: ChainId,
    pub local_id: ValidatorId,
    pub network_delay: Duration,
    /// The deadlines of the replica's current view.
    pub schedule: Option<ViewSchedule>,
    pub clock: Clock,
    pub sampler: Sampler,
    pub neighbours: Vec<ValidatorId>,
    pub rounds: BTreeMap<Height, Arc<Round>>,
    /// Messages that bypass the remaining filters.
    queue: DelayQueue<Envelope>,
}

impl Environment {
    pub fn new(control: Arc<Control>, config: ReplicaConfig) -> Self {
        Self {
            sampler: control.create_sampler(&config.local_id),
            control,
            signer: config.signer,
            chain_id: config.chain_id,
            local_id: config.local_id,
            network_delay: Duration::ZERO,
            schedule: None,
            clock: Clock::default(),
            neighbours: Vec::new(),
            rounds: BTreeMap::new(),
            queue: DelayQueue::new(),
        }
    }

    pub fn start_height(&mut self, context: &HeightContext) {
        self.control.start_height(self.local_id, context.get_height());
        self.network_delay = Duration::from_millis(context.parameters.network_delay_ms);
        self.insert_round(context.clone(), None);
        if self.rounds.len() > MAX_HEIGHT_COUNT {
            self.rounds.pop_first();
        }
    }

    pub fn record_beacon(&mut self, height: Height, beacon: BlsSignature) {
        let Some(context) = self.rounds.get(&height).map(|round| round.context.clone()) else {
            return;
        };
        let randomness = compute_randomness(&self.chain_id, Some(&beacon));
        let group_roles = GroupRoles::select_group(&context, &randomness);
        self.control.set_group_members(&group_roles.group.members);
        let vote_roles = VoteRoles::new(&self.chain_id, &context, self.local_id, &randomness);
        self.insert_round(context, Some(Selection { beacon, randomness, group_roles, vote_roles }));
    }

    /// Returns the height in progress.
    pub fn get_round(&self) -> Arc<Round> {
        self.rounds.values().next_back().expect("the first height starts with the node").clone()
    }

    /// Returns whether the node is faulty on each side of a partition, and keeps the sides apart.
    pub fn is_spanning_partition(&self) -> bool {
        self.control.is_enabled(Behaviour::SignEverything)
            && self.control.get_partition().is_active()
    }

    /// Returns whether `message` holds a proposal that this node signed.
    pub fn is_own_proposal(&self, message: &Message) -> bool {
        matches!(message, Message::Artifact(_, Artifact::Proposal(held)) if held.signer == self.local_id)
    }

    pub fn sign_vote(&self, message: &Hash) -> BlsSignature {
        self.signer.sign_vote(self.get_round().context.parent.version, message)
    }

    pub fn sample_hash(&mut self) -> Hash {
        hash_value("dervanta/byzantine", &self.sampler.sample_below(u64::MAX))
    }

    /// Returns a curve point that signs nothing in the protocol, or bytes that are no point.
    pub fn sample_invalid_signature(&mut self) -> BlsSignature {
        if self.sampler.sample_below(4) == 0 {
            return BlsSignature([0xff; 48]);
        }
        let message = self.sample_hash();
        self.sign_vote(&message)
    }

    pub fn send_message(&mut self, recipients: &[ValidatorId], message: Message) {
        self.delay_message(Duration::ZERO, Envelope { recipients: recipients.to_vec(), message });
    }

    pub fn delay_message(&mut self, delay: Duration, mut envelope: Envelope) {
        envelope.recipients.retain(|&peer| peer != self.local_id);
        if !envelope.recipients.is_empty() {
            self.queue.push_value(self.clock.get_time() + delay, envelope);
        }
    }

    pub fn take_due_messages(&mut self) -> impl Iterator<Item = Envelope> {
        self.queue.take_due_values(self.clock.get_time())
    }

    pub fn get_next_deadline(&self) -> Option<Duration> {
        self.queue.get_next_deadline().into_iter().chain(self.clock.get_next_deadline()).min()
    }

    fn insert_round(&mut self, context: HeightContext, selection: Option<Selection>) {
        let parent_roles = GroupRoles::select_parent_group(&self.chain_id, &context);
        let height = context.get_height();
        self.rounds.insert(height, Arc::new(Round { context, parent_roles, selection }));
    }
}
