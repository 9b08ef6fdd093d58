//! A replica at height 1.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use dervanta_consensus::*;
use dervanta_crypto::{BlsSignature, Ed25519Signature, Hash};
use dervanta_lanes::LaneEvent;
use dervanta_test_keys::{GroupSecret, MemberKeys, Secret, SetKeys};
use dervanta_types::*;

pub const CHAIN_ID: ChainId = ChainId([0; 32]);
/// A grid of 40 by 40, so that some members of a row are not aggregators.
pub const VALIDATOR_COUNT: u32 = 1600;
pub const ROW_LENGTH: u32 = 40;
const GROUP_SIZE: usize = 4;
pub const ROUND_INTERVAL: Duration = Duration::from_secs(5);

static CONTEXT: LazyLock<HeightContext> = LazyLock::new(|| create_context(ValidatorId(0)));

/// In each row, the keys of the first two columns cancel each other.
fn get_secret(id: ValidatorId) -> Secret {
    match id.0 / ROW_LENGTH {
        1 => Secret::from_validator(ValidatorId(id.0 - ROW_LENGTH)).negate_key(),
        _ => Secret::from_validator(id),
    }
}

pub fn create_set_keys() -> SetKeys {
    SetKeys(list_validators().into_iter().map(get_secret).collect())
}

pub fn create_group_secret() -> GroupSecret {
    GroupSecret::from_seed(0, GROUP_SIZE)
}

pub fn sign_vote(voter: ValidatorId, kind: VoteKind) -> BlsSignature {
    get_secret(voter).sign_vote(PROTOCOL_VERSION, &create_vote(kind).compute_message(&CHAIN_ID))
}

pub fn create_certificate(kind: VoteKind) -> Certificate {
    certify_vote(create_vote(kind))
}

pub fn certify_vote(vote: Vote) -> Certificate {
    let positions = 400..VALIDATOR_COUNT as usize;
    let signature =
        create_set_keys().sign_votes(positions.clone(), &vote.compute_message(&CHAIN_ID));
    Certificate { vote, signers: positions.collect(), signature }
}

pub fn create_notarization(block_id: BlockId) -> Notarization {
    let (height, view) = (Height(1), View(0));
    let message = compute_notarization_message(&CHAIN_ID, height, view, &block_id);
    Notarization {
        height,
        view,
        block_id,
        signature: create_group_secret().compute_signature(&message),
    }
}

/// The parent in a test's context never has a beacon.
pub fn compute_beacon(height: Height) -> BlsSignature {
    create_group_secret().compute_signature(&compute_beacon_message(&CHAIN_ID, height, None))
}

/// Returns the message of beacon 2 while height 1 is in progress.
pub fn compute_next_beacon_message() -> Hash {
    compute_beacon_message(&CHAIN_ID, Height(2), Some(&compute_beacon(Height(1))))
}

/// Returns a validator that is no member, aggregator or collector, and signs no test certificate.
pub fn find_plain_voter() -> ValidatorId {
    let has_role = |&id: &ValidatorId| {
        let roles = get_vote_roles(id);
        roles.aggregators.contains(id) || roles.collectors.contains(id)
    };
    list_validators().into_iter().skip(GROUP_SIZE).find(|id| !has_role(id)).unwrap()
}

pub fn list_validators() -> Vec<ValidatorId> {
    (0..VALIDATOR_COUNT).map(ValidatorId).collect()
}

/// Returns the others in the row of `id`, by column.
pub fn list_row_peers(id: ValidatorId) -> Vec<ValidatorId> {
    let row = (id.0 % ROW_LENGTH..VALIDATOR_COUNT).step_by(ROW_LENGTH as usize);
    row.map(ValidatorId).filter(|&peer| peer != id).collect()
}

/// Returns the validators that share no line with `id`.
pub fn list_distant_peers(id: ValidatorId) -> Vec<ValidatorId> {
    let is_distant = |peer: &ValidatorId| {
        peer.0 % ROW_LENGTH != id.0 % ROW_LENGTH && peer.0 / ROW_LENGTH != id.0 / ROW_LENGTH
    };
    list_validators().into_iter().filter(is_distant).collect()
}

/// Returns the shard of `id` among eight. Each row has five validators of each.
pub fn get_shard(id: ValidatorId) -> usize {
    (id.0 / ROW_LENGTH % 8) as usize
}

pub fn add_shards(context: &mut HeightContext) {
    let indices = list_validators().into_iter().map(|id| get_shard(id) as u8);
    context.shards = Arc::new(Shards::from_indices(indices.collect()));
}

pub fn create_vote(kind: VoteKind) -> Vote {
    Vote { height: Height(1), view: View(0), kind }
}

pub fn get_randomness() -> Hash {
    compute_randomness(&CHAIN_ID, Some(&compute_beacon(Height(1))))
}

/// Returns the validator that has the best rank but `rank` in view 0.
pub fn get_proposer(rank: usize) -> ValidatorId {
    list_proposers(get_randomness())[rank].0
}

pub fn sign_ticket(holder: ValidatorId, randomness: Hash, role: TicketRole) -> Ticket {
    TicketInput { randomness, role }.sign_ticket(&CONTEXT, &get_secret(holder))
}

/// Returns the private ranks of view 0, the best first.
pub fn list_private_ranks(randomness: Hash) -> Vec<(Rank, Ticket)> {
    let draw_rank = |id| {
        let ticket = sign_ticket(id, randomness, TicketRole::Rank(View(0)));
        Some((Rank::from_ticket(&ticket, id, VALIDATOR_COUNT as usize)?, ticket))
    };
    let mut ranks = Vec::from_iter(list_validators().into_iter().filter_map(draw_rank));
    ranks.retain(|(rank, _)| !list_public_proposers(randomness).contains(&rank.proposer));
    ranks.sort_by_key(|&(rank, _)| rank);
    ranks
}

/// Returns the proposers of view 0 with their tickets, the best first.
fn list_proposers(randomness: Hash) -> Vec<(ValidatorId, Option<Ticket>)> {
    let holders = list_private_ranks(randomness).into_iter();
    let holders = holders.map(|(rank, ticket)| (rank.proposer, Some(ticket)));
    list_public_proposers(randomness).into_iter().map(|id| (id, None)).chain(holders).collect()
}

fn list_public_proposers(randomness: Hash) -> Vec<ValidatorId> {
    rank_proposers(&randomness, View(0), &list_validators(), &Default::default())
}

pub fn get_vote_roles(id: ValidatorId) -> VoteRoles {
    VoteRoles::new(&CHAIN_ID, &CONTEXT, id, &get_randomness())
}

pub struct Host {
    pub replica: Replica,
    context: HeightContext,
    now: Now,
    /// How far the wall clock is ahead of the monotonic one.
    pub wall_clock_offset: Duration,
}

impl Host {
    /// Returns a replica that holds the beacon and is connected to every validator.
    pub fn new(local_id: ValidatorId) -> Self {
        Self::start_after(local_id, Height(0))
    }

    /// Like [`Self::new`], with the shards of [`get_shard`].
    pub fn start_sharded(local_id: ValidatorId) -> Self {
        Self::start_with(local_id, add_shards)
    }

    /// Like [`Self::new`], for a node that has loaded the blocks up to `parent_height`.
    pub fn start_after(local_id: ValidatorId, parent_height: Height) -> Self {
        Self::start_with(local_id, |context| context.parent.statement.height = parent_height)
    }

    /// Like [`Self::new`], with a context that `edit_context` has changed.
    pub fn start_with(
        local_id: ValidatorId,
        edit_context: impl FnOnce(&mut HeightContext),
    ) -> Self {
        Self::start_with_log(local_id, [], edit_context)
    }

    /// Like [`Self::start_with`], with a safety log of `records`.
    pub fn start_with_log(
        local_id: ValidatorId,
        records: impl IntoIterator<Item = SafetyRecord>,
        edit_context: impl FnOnce(&mut HeightContext),
    ) -> Self {
        let config = ReplicaConfig {
            chain_id: CHAIN_ID,
            local_id,
            signer: Box::new(get_secret(local_id)),
            seed: Hash::ZERO,
        };
        let (mut context, now) = (create_context(local_id), Now::default());
        edit_context(&mut context);
        let mut replica =
            Replica::new(config, SafetyState::from_records(records), context.clone(), now);
        for peer in list_validators().into_iter().filter(|&peer| peer != local_id) {
            replica.handle_input(now, Input::LinkChanged { peer, is_connected: true });
        }
        let mut host = Self { replica, context, now, wall_clock_offset: Duration::ZERO };
        let height = host.context.get_height();
        host.deliver_artifact(Artifact::Beacon(height, compute_beacon(height)));
        host.poll_after(Duration::ZERO);
        host
    }

    /// Moves the replica to the next height, with its beacon, and returns that height.
    pub fn start_next_height(&mut self) -> Height {
        let height = self.finish_execution();
        self.deliver_artifact(Artifact::Beacon(height, compute_beacon(height)));
        height
    }

    /// Like [`Self::start_next_height`], without the beacon.
    pub fn finish_execution(&mut self) -> Height {
        self.context.parent.statement.height = self.context.get_height();
        self.context.parent.certificate = Some(create_certificate(VoteKind::Skip));
        let (height, context) = (self.context.get_height(), Box::new(self.context.clone()));
        self.replica.handle_input(self.now, Input::Executed(context));
        height
    }

    /// Like [`Self::start_next_height`], with a parent that has `block_id` and `timestamp_ms`.
    pub fn start_child_height(&mut self, block_id: BlockId, timestamp_ms: u64) {
        let parent = &mut self.context.parent;
        (parent.statement.block_id, parent.statement.timestamp_ms) = (block_id, timestamp_ms);
        parent.time = ChainTime::new(timestamp_ms);
        self.start_next_height();
    }

    pub fn deliver_input(&mut self, input: Input) {
        self.replica.handle_input(self.now, input);
    }

    pub fn deliver_message(&mut self, peer: ValidatorId, message: Message) {
        self.deliver_input(Input::Message(peer, message));
    }

    pub fn deliver_artifact(&mut self, artifact: Artifact) {
        self.deliver_message(ValidatorId(0), Message::Artifact(Route::Leaf, artifact));
    }

    pub fn deliver_notarization(&mut self, block_id: BlockId) {
        self.deliver_artifact(Artifact::Notarization(create_notarization(block_id)));
    }

    /// Delivers the proposal of `rank` in view 0: an empty block that `edit_header` has changed.
    pub fn deliver_proposal(
        &mut self,
        rank: usize,
        edit_header: impl FnOnce(&mut Header),
    ) -> BlockId {
        let beacon = compute_beacon(self.context.get_height());
        let (signer, ticket) = list_proposers(compute_randomness(&CHAIN_ID, Some(&beacon)))[rank];
        self.deliver_proposal_of(signer, ticket, edit_header)
    }

    /// Like [`Self::deliver_proposal`], for any `signer` and `ticket`.
    pub fn deliver_proposal_of(
        &mut self,
        signer: ValidatorId,
        ticket: Option<Ticket>,
        edit_header: impl FnOnce(&mut Header),
    ) -> BlockId {
        let (context, beacon) = (&self.context, compute_beacon(self.context.get_height()));
        let mut header = Header {
            version: context.version,
            height: context.get_height(),
            parent_id: context.get_parent_id(),
            timestamp_ms: self.now.unix_ms.max(context.parameters.round_interval_ms),
            proposer: signer,
            beacon,
            parent_certificate: context.parent.certificate.clone(),
            parent_state_root: context.parent.statement.state_root,
            parent_state_signature: None,
            parent_receipt_root: context.parent.receipt_root,
            batches: Vec::new(),
            lanes: Vec::new(),
        };
        edit_header(&mut header);
        let block_id = header.compute_id();
        let payload = compute_proposal_payload(&CHAIN_ID, header.height, View(0), &block_id);
        let signature = get_secret(signer).sign_identity(PROPOSAL_NAMESPACE, &payload.0);
        self.deliver_artifact(Artifact::Proposal(Proposal {
            view: View(0),
            signer,
            header: Arc::new(header),
            signature,
            ticket,
        }));
        block_id
    }

    pub fn deliver_batches(&mut self, batches: &[Arc<LaneBatch>]) {
        self.deliver_slices(batches, SliceSet::ALL);
    }

    /// Reports that the data path has verified `slices` of each of `batches`.
    pub fn deliver_slices(&mut self, batches: &[Arc<LaneBatch>], slices: SliceSet) {
        for batch in batches {
            let event = LaneEvent::BatchVerified(batch.header.compute_id(), batch.clone(), slices);
            self.deliver_input(Input::Lane(event));
        }
    }

    pub fn advance_time(&mut self, delay: Duration) {
        self.now.monotonic += delay;
        self.now.unix_ms = (self.now.monotonic + self.wall_clock_offset).as_millis() as u64;
    }

    pub fn poll_after(&mut self, delay: Duration) -> Vec<Action> {
        self.advance_time(delay);
        self.replica.poll_actions(self.now)
    }

    /// Polls and runs the collector's jobs until it starts no other, and returns the other actions.
    pub fn run_searches(&mut self, delay: Duration) -> Vec<Action> {
        let mut actions = self.poll_after(delay);
        while let Some(index) =
            actions.iter().position(|action| matches!(action, Action::SearchAggregates(_)))
            && let Action::SearchAggregates(job) = actions.remove(index)
        {
            self.deliver_input(Input::AggregatesSearched(job.search_aggregates()));
            actions.extend(self.poll_after(Duration::ZERO));
        }
        actions
    }

    /// Polls after `delay`, and returns each sent message that satisfies `is_match`, once for each
    /// recipient.
    pub fn poll_messages(
        &mut self,
        delay: Duration,
        is_match: fn(&Message) -> bool,
    ) -> Vec<(ValidatorId, Message)> {
        let mut messages = Vec::new();
        for action in self.poll_after(delay) {
            if let Action::Send { recipients, message } = action
                && is_match(&message)
            {
                messages.extend(recipients.into_iter().map(|peer| (peer, message.clone())));
            }
        }
        messages
    }

    pub fn get_status(&self) -> Status {
        self.replica.get_status()
    }

    pub fn get_progress(&self) -> RoundProgress {
        self.replica.get_progress()
    }

    /// Polls after `delay`, and returns the votes that the replica has cast since the last poll.
    pub fn poll_votes(&mut self, delay: Duration) -> Vec<VoteKind> {
        let votes = self.poll_after(delay).into_iter().filter_map(|action| match action {
            Action::AppendSafetyRecord(SafetyRecord::Vote(vote)) => Some(vote.kind),
            _ => None,
        });
        votes.collect()
    }
}

/// Returns the first batches of `lane`, each of which claims a payload of `payload_bytes`.
pub fn create_batches(lane: u32, batch_count: u32, payload_bytes: u32) -> Vec<Arc<LaneBatch>> {
    let (term, mut previous_id) = (TermId { lane, start_height: Height(0) }, LaneBatchId::ZERO);
    let payload = BatchReference { surcharge: 0, id: BatchId([0; 32]), size_bytes: payload_bytes };
    let create_batch = |sequence| {
        let header =
            LaneBatchHeader { term, sequence, previous_id, check_height: Height(0), payload };
        previous_id = header.compute_id();
        Arc::new(LaneBatch {
            header,
            signature: Ed25519Signature([0; 64]),
            payload: Batch::default(),
        })
    };
    (0..batch_count).map(create_batch).collect()
}

/// Returns a context in which every lane has started. The first four validators are the group.
pub fn create_context(local_id: ValidatorId) -> HeightContext {
    let validators = ValidatorSet::new(list_validators().into(), Box::new(create_set_keys()));
    let member_index = (local_id.to_index() < GROUP_SIZE).then_some(local_id.0 as u16);
    let keys = Box::new(MemberKeys { secret: Arc::new(create_group_secret()), member_index });
    let members = list_validators()[..GROUP_SIZE].to_vec();
    let group = SigningGroup { id: GroupId(0), members, keys };
    let genesis = ParentBlock::from_genesis(CHAIN_ID, 0, Hash::ZERO);
    let mut context =
        HeightContext::from_genesis(genesis, Parameters::default(), validators, group);
    context.lane_schedule.schedule_terms(&context.parameters, Height(0), None, |_| ValidatorId(9));
    context
}
