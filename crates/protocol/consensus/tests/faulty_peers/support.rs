//! A replica at height 1, with keys that have the algebra of BLS and count their pairings.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use dervanta_consensus::*;
use dervanta_crypto::{BlsSignature, Ed25519Signature, Hash};
use dervanta_lanes::LaneEvent;
use dervanta_types::*;

pub const CHAIN_ID: ChainId = ChainId([0; 32]);
pub const BEACON: BlsSignature = BlsSignature([1; 48]);
/// A grid of 40 by 40, so that some members of a row are not aggregators.
pub const VALIDATOR_COUNT: u32 = 1600;
pub const ROW_LENGTH: u32 = 40;
pub const ROUND_INTERVAL: Duration = Duration::from_secs(5);

/// A vote signature is the sum of its signers' keys, and zero is the identity. In each row, the
/// keys of the first two columns cancel each other.
pub fn get_vote_key(position: usize) -> i64 {
    let row = position as i64 % i64::from(ROW_LENGTH);
    if position / ROW_LENGTH as usize == 1 { -(row + 1) } else { position as i64 + 1 }
}

pub fn encode_signature(value: i64) -> BlsSignature {
    let mut signature = BlsSignature([0; 48]);
    signature.0[..8].copy_from_slice(&value.to_le_bytes());
    signature
}

#[derive(Clone, Default)]
struct TestKeys {
    local_position: usize,
    pairing_count: Arc<AtomicUsize>,
}

impl Signer for TestKeys {
    fn sign_vote(&self, _: u32, _: &Hash) -> BlsSignature {
        encode_signature(get_vote_key(self.local_position))
    }

    fn sign_identity(&self, _: &[u8], _: &[u8]) -> Ed25519Signature {
        Ed25519Signature([0; 64])
    }
}

impl ValidatorKeys for TestKeys {
    fn verify_identity(&self, _: usize, _: &[u8], _: &[u8], _: &Ed25519Signature) -> bool {
        true
    }

    fn aggregate_votes(&self, signatures: &[BlsSignature]) -> Option<BlsSignature> {
        let decode = |term: &BlsSignature| i64::from_le_bytes(*term.0.first_chunk().unwrap());
        signatures.iter().map(decode).reduce(i64::wrapping_add).map(encode_signature)
    }

    fn verify_votes(&self, positions: &[usize], _: &Hash, signature: &BlsSignature) -> bool {
        self.pairing_count.fetch_add(1, Ordering::Relaxed);
        let key = positions.iter().copied().map(get_vote_key).sum();
        key != 0 && encode_signature(key) == *signature
    }
}

impl GroupKeys for TestKeys {
    fn sign_share(&self, _: &Hash) -> Option<BlsSignature> {
        Some(BEACON)
    }

    fn recover_signature(&self, _: &[(u16, BlsSignature)]) -> Option<BlsSignature> {
        None
    }

    fn verify_signature(&self, _: &Hash, _: &BlsSignature) -> bool {
        true
    }

    fn find_invalid_shares(&self, _: &Hash, _: &[(u16, BlsSignature)]) -> Option<Vec<u16>> {
        None
    }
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

pub fn create_vote(kind: VoteKind) -> Vote {
    Vote { height: Height(1), view: View(0), kind }
}

pub fn get_randomness() -> Hash {
    compute_randomness(&CHAIN_ID, Some(&BEACON))
}

/// Returns the validator that has `rank` in view 0.
pub fn get_proposer(rank: usize) -> ValidatorId {
    rank_proposers(&get_randomness(), View(0), &list_validators())[rank]
}

pub fn get_vote_roles(id: ValidatorId) -> VoteRoles {
    let validators = ValidatorSet::new(list_validators().into(), Box::new(TestKeys::default()));
    VoteRoles::new(
        &validators,
        id,
        EpochSeed::new(&CHAIN_ID, &Parameters::default(), Height(1)),
        &get_randomness(),
    )
}

pub struct Host {
    replica: Replica,
    context: HeightContext,
    now: Now,
    /// How far the wall clock is ahead of the monotonic one.
    pub wall_clock_offset: Duration,
    keys: TestKeys,
}

impl Host {
    /// Returns a replica that holds the beacon and is connected to every validator.
    pub fn new(local_id: ValidatorId) -> Self {
        Self::start_after(local_id, Height(0))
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
        let keys = TestKeys { local_position: local_id.to_index(), ..TestKeys::default() };
        let config = ReplicaConfig {
            chain_id: CHAIN_ID,
            local_id,
            signer: Box::new(keys.clone()),
            seed: Hash::ZERO,
        };
        let (mut context, now) = (create_context(&keys), Now::default());
        edit_context(&mut context);
        let mut replica = Replica::new(config, SafetyState::default(), context.clone(), now);
        for peer in list_validators().into_iter().filter(|&peer| peer != local_id) {
            replica.handle_input(now, Input::LinkChanged { peer, is_connected: true });
        }
        let mut host = Self { replica, context, now, wall_clock_offset: Duration::ZERO, keys };
        host.deliver_artifact(Artifact::Beacon(host.context.get_height(), BEACON));
        host.poll_after(Duration::ZERO);
        host
    }

    /// Moves the replica to the next height, with the same beacon, and returns that height.
    pub fn start_next_height(&mut self) -> Height {
        let height = self.finish_execution();
        self.deliver_artifact(Artifact::Beacon(height, BEACON));
        height
    }

    /// Like [`Self::start_next_height`], without the beacon.
    pub fn finish_execution(&mut self) -> Height {
        self.context.parent.statement.height = self.context.get_height();
        let (vote, signers) = (create_vote(VoteKind::Skip), Bitmap::default());
        self.context.parent.certificate = Some(Certificate { vote, signers, signature: BEACON });
        let (height, context) = (self.context.get_height(), Box::new(self.context.clone()));
        self.replica.handle_input(self.now, Input::Executed(context));
        height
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

    /// Delivers the proposal of `rank` in view 0: an empty block that `edit_header` has changed.
    pub fn deliver_proposal(
        &mut self,
        rank: usize,
        edit_header: impl FnOnce(&mut Header),
    ) -> BlockId {
        let (context, signer) = (&self.context, get_proposer(rank));
        let mut header = Header {
            version: context.version,
            height: context.get_height(),
            parent_id: context.get_parent_id(),
            timestamp_ms: self.now.unix_ms.max(context.parameters.round_interval_ms),
            proposer: signer,
            beacon: BEACON,
            parent_certificate: context.parent.certificate.clone(),
            parent_state_root: context.parent.statement.state_root,
            parent_state_signature: None,
            parent_receipt_root: context.parent.receipt_root,
            batches: Vec::new(),
            lanes: Vec::new(),
        };
        edit_header(&mut header);
        let (block_id, signature) = (header.compute_id(), Ed25519Signature([0; 64]));
        self.deliver_artifact(Artifact::Proposal(Proposal {
            view: View(0),
            signer,
            header: Arc::new(header),
            signature,
        }));
        block_id
    }

    pub fn deliver_batches(&mut self, batches: &[Arc<LaneBatch>]) {
        for batch in batches {
            self.deliver_input(Input::Lane(LaneEvent::BatchVerified(
                batch.header.compute_id(),
                batch.clone(),
            )));
        }
    }

    pub fn poll_after(&mut self, delay: Duration) -> Vec<Action> {
        self.now.monotonic += delay;
        self.now.unix_ms = (self.now.monotonic + self.wall_clock_offset).as_millis() as u64;
        self.replica.poll_actions(self.now)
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

    pub fn get_progress(&self) -> RoundProgress {
        self.replica.get_progress()
    }

    pub fn get_pairing_count(&self) -> usize {
        self.keys.pairing_count.load(Ordering::Relaxed)
    }
}

/// Returns the first batches of `lane`, each of which claims a payload of `payload_bytes`.
pub fn create_batches(lane: u8, batch_count: u32, payload_bytes: u32) -> Vec<Arc<LaneBatch>> {
    let (term, mut previous_id) = (TermId { lane, start_height: Height(0) }, LaneBatchId::ZERO);
    let payload = BatchReference { id: BatchId([0; 32]), size_bytes: payload_bytes };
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
fn create_context(keys: &TestKeys) -> HeightContext {
    let validators = ValidatorSet::new(list_validators().into(), Box::new(keys.clone()));
    let members = list_validators()[..4].to_vec();
    let group = Group { id: GroupId(0), members, keys: Box::new(keys.clone()) };
    let genesis = ParentBlock::from_genesis(CHAIN_ID, 0, Hash::ZERO);
    let mut context =
        HeightContext::from_genesis(genesis, Parameters::default(), validators, group);
    context.lane_schedule.schedule_terms(&context.parameters, Height(0), || ValidatorId(9));
    context
}
