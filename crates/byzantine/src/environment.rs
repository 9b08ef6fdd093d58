//! What every behaviour needs: keys, the roles of recent heights, and a queue of messages.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dervanta_consensus::{
    Artifact, GroupRoles, HeightContext, Message, Now, ReplicaConfig, VoteRoles,
};
use dervanta_crypto::{BlsSignature, Hash, Sampler};
use dervanta_membership::Identity;
use dervanta_types::encoding::hash_value;
use dervanta_types::{ChainId, Height, ValidatorId, compute_randomness, select_group_index};

use crate::behaviour::Behaviour;
use crate::control::Control;

/// The side of a partition that has stopped gets signatures while it is this many heights behind.
const MAX_HEIGHT_COUNT: usize = 256;
const MAX_QUEUED_MESSAGE_COUNT: usize = 16 * 1024;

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
    pub identity: Arc<Identity>,
    pub chain_id: ChainId,
    pub local_id: ValidatorId,
    pub round_interval_ms: u64,
    pub network_delay: Duration,
    pub now: Now,
    pub sampler: Sampler,
    pub neighbours: Vec<ValidatorId>,
    pub rounds: BTreeMap<Height, Arc<Round>>,
    /// Messages that bypass the remaining filters, with the time at which each leaves.
    queue: Vec<(Duration, Envelope)>,
}

impl Environment {
    pub fn new(control: Arc<Control>, identity: Arc<Identity>, config: &ReplicaConfig) -> Self {
        Self {
            sampler: control.create_sampler(&config.local_id),
            control,
            identity,
            chain_id: config.chain_id,
            local_id: config.local_id,
            round_interval_ms: config.parameters.round_interval_ms,
            network_delay: Duration::from_millis(config.parameters.network_delay_ms),
            now: Now::default(),
            neighbours: Vec::new(),
            rounds: BTreeMap::new(),
            queue: Vec::new(),
        }
    }

    pub fn start_height(&mut self, context: &HeightContext) {
        self.control.start_height(self.local_id, context.get_height());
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
        let groups = &context.active_groups;
        let group = groups[select_group_index(&randomness, groups.len())].clone();
        let group_roles = GroupRoles::new(group, &randomness);
        let vote_roles = VoteRoles::new(&context.validators, self.local_id, &randomness);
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

    /// Returns whether `message` holds a stream update or a proposal that this node signed.
    pub fn is_own_offer(&self, message: &Message) -> bool {
        match message {
            Message::Artifact(_, Artifact::Stream(stream)) => stream.signer == self.local_id,
            Message::Artifact(_, Artifact::Proposal(proposal)) => proposal.signer == self.local_id,
            _ => false,
        }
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
        self.identity.vote_key.sign(&message.0)
    }

    pub fn send_message(&mut self, recipients: &[ValidatorId], message: Message) {
        self.delay_message(Duration::ZERO, Envelope { recipients: recipients.to_vec(), message });
    }

    pub fn delay_message(&mut self, delay: Duration, mut envelope: Envelope) {
        envelope.recipients.retain(|&peer| peer != self.local_id);
        if !envelope.recipients.is_empty() && self.queue.len() < MAX_QUEUED_MESSAGE_COUNT {
            self.queue.push((self.now.monotonic + delay, envelope));
        }
    }

    pub fn take_due_messages(&mut self) -> impl Iterator<Item = Envelope> {
        let now = self.now.monotonic;
        self.queue.extract_if(.., move |(time, _)| *time <= now).map(|(_, envelope)| envelope)
    }

    fn insert_round(&mut self, context: HeightContext, selection: Option<Selection>) {
        let randomness = compute_randomness(&self.chain_id, context.parent.beacon.as_ref());
        let parent_roles = GroupRoles::new(context.parent_group.clone(), &randomness);
        let height = context.get_height();
        self.rounds.insert(height, Arc::new(Round { context, parent_roles, selection }));
    }
}
