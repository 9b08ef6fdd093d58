//! What the host tells the replica about a height, and the keys that it lends.
//!
//! Keys are traits so that a simulator can run many schedules with a cheap signature scheme.

use std::collections::BTreeMap;
use std::sync::Arc;

use dervanta_crypto::bls::VerifyingKey;
use dervanta_crypto::merkle::{MerkleRoot, MerkleTree};
use dervanta_crypto::{BlsSignature, Ed25519Signature, Hash};
use dervanta_types::{
    Bitmap, BlockId, Certificate, ChainId, ChainTime, GENESIS_VERSION, GroupId, Height,
    LaneSchedule, OpenSample, Parameters, ProtocolVersion, RoleCandidates, Shards, StateStatement,
    ValidatorId, View, Vote, VoteKind, compute_quorum,
};

/// The local validator's secret keys.
pub trait ValidatorSigner: Send {
    /// Signs with the BLS vote key. The protocol version of the vote's parent block selects the tag.
    fn sign_vote(&self, parent_version: u32, message: &Hash) -> BlsSignature;

    /// Signs with the Ed25519 identity key.
    fn sign_identity(&self, namespace: &[u8], payload: &[u8]) -> Ed25519Signature;
}

/// The ascending positions of some voters, and the sum of their signatures.
pub type VoteSum = (Vec<usize>, BlsSignature);

/// The public keys of a validator set, by position.
pub trait ValidatorKeys: Send + Sync {
    /// Verifies a signature of the identity key at `position`.
    fn verify_identity(
        &self,
        position: usize,
        namespace: &[u8],
        payload: &[u8],
        signature: &Ed25519Signature,
    ) -> bool;

    /// Returns the sum of vote signatures, or `None` if one is malformed.
    fn aggregate_votes(&self, signatures: &[BlsSignature]) -> Option<BlsSignature>;

    /// Verifies a sum of vote signatures. `positions` ascend.
    fn verify_votes(&self, positions: &[usize], message: &Hash, signature: &BlsSignature) -> bool;

    /// Performs [`Self::verify_votes`] on each of `sums`, for little more than the cost of one.
    fn verify_each_sum(&self, sums: &[VoteSum], message: &Hash) -> bool;

    /// Performs [`Self::verify_votes`] and verifies `other`, for less than the cost of both.
    fn verify_votes_with(
        &self,
        positions: &[usize],
        message: &Hash,
        signature: &BlsSignature,
        other: &GroupSignature<'_>,
    ) -> bool;
}

/// An unverified signature of a group.
pub struct GroupSignature<'a> {
    /// Keys of the group.
    pub keys: &'a dyn GroupKeys,
    /// The signed message.
    pub message: Hash,
    /// The signature.
    pub signature: BlsSignature,
}

/// The threshold key of a group, and the local validator's share of it.
pub trait GroupKeys: Send + Sync {
    /// Returns the group's public key, or `None` if the scheme is not BLS.
    fn get_verifying_key(&self) -> Option<VerifyingKey>;

    /// Signs with the local share; `None` if the local validator holds none that is valid.
    fn sign_share(&self, message: &Hash) -> Option<BlsSignature>;

    /// Interpolates a threshold of shares without verifying them.
    fn recover_signature(&self, shares: &[(u16, BlsSignature)]) -> Option<BlsSignature>;

    /// Verifies a signature of the group.
    fn verify_signature(&self, message: &Hash, signature: &BlsSignature) -> bool;

    /// States that the local validator collects the group's shares, so that the host can prepare
    /// [`Self::find_invalid_shares`] in the background.
    fn request_share_keys(&self) {}

    /// Returns the member indices of the invalid ones among `shares`, or `None` if the host does
    /// not have the public polynomial yet.
    fn find_invalid_shares(
        &self,
        message: &Hash,
        shares: &[(u16, BlsSignature)],
    ) -> Option<Vec<u16>>;
}

/// The validators of an epoch. A position is both a bit in a certificate and a cell of the grid.
pub struct ValidatorSet {
    ids: Arc<[ValidatorId]>,
    positions: BTreeMap<ValidatorId, usize>,
    keys: Box<dyn ValidatorKeys>,
}

impl ValidatorSet {
    /// `ids` and `keys` are in position order.
    pub fn new(ids: Arc<[ValidatorId]>, keys: Box<dyn ValidatorKeys>) -> Self {
        let positions = ids.iter().enumerate().map(|(position, &id)| (id, position)).collect();
        Self { ids, positions, keys }
    }

    /// Returns the validators in position order.
    pub fn get_ids(&self) -> &[ValidatorId] {
        &self.ids
    }

    /// Returns the position of `id`, or `None` if it is not in the set.
    pub fn get_position(&self, id: ValidatorId) -> Option<usize> {
        self.positions.get(&id).copied()
    }

    /// Returns the public keys.
    pub fn get_keys(&self) -> &dyn ValidatorKeys {
        &*self.keys
    }

    /// Returns the number of votes in a certificate.
    pub fn get_quorum(&self) -> usize {
        compute_quorum(self.ids.len())
    }

    /// Verifies the total of `sums`, which have disjoint positions. The errors of two may cancel.
    pub(crate) fn verify_total<'a>(
        &self,
        message: &Hash,
        sums: impl Iterator<Item = &'a VoteSum> + Clone,
    ) -> bool {
        let mut positions = Vec::from_iter(sums.clone().flat_map(|sum| sum.0.iter().copied()));
        positions.sort_unstable();
        let total = self.keys.aggregate_votes(&Vec::from_iter(sums.map(|sum| sum.1)));
        total.is_some_and(|total| self.keys.verify_votes(&positions, message, &total))
    }

    /// Returns whether a quorum of this set signed the commit or skip `certificate`.
    pub fn verify_certificate(&self, chain_id: &ChainId, certificate: &Certificate) -> bool {
        self.verify_certificate_with(chain_id, None, certificate, None)
    }

    /// Returns whether `certificate` is valid, and `other` too. A prepare certificate needs the
    /// `shards` of its height.
    pub(crate) fn verify_certificate_with(
        &self,
        chain_id: &ChainId,
        shards: Option<&Shards>,
        Certificate { vote, signers, signature }: &Certificate,
        other: Option<&GroupSignature<'_>>,
    ) -> bool {
        if !self.are_signers_sufficient(shards, vote, signers) {
            return false;
        }
        let (positions, message) =
            (Vec::from_iter(signers.iter_positions()), vote.compute_message(chain_id));
        match other {
            Some(other) => self.keys.verify_votes_with(&positions, &message, signature, other),
            None => self.keys.verify_votes(&positions, &message, signature),
        }
    }

    /// Returns whether `signers` make a certificate of `vote`: they are a quorum, and have the
    /// majority of each shard that the vote needs. Every certificate passes this one rule.
    pub fn are_signers_sufficient(
        &self,
        shards: Option<&Shards>,
        vote: &Vote,
        signers: &Bitmap,
    ) -> bool {
        let has_majorities = |shards: &Shards| {
            !shards.needs_majorities(vote)
                || shards.has_majorities(vote, shards.count_signers(signers.iter_positions()))
        };
        signers.is_bounded_by(self.ids.len())
            && signers.count_positions() >= self.get_quorum()
            && shards.map_or(!matches!(vote.kind, VoteKind::Prepare(_)), has_majorities)
    }
}

/// A threshold group.
pub struct SigningGroup {
    /// ID of the group.
    pub id: GroupId,
    /// Members, by member index.
    pub members: Vec<ValidatorId>,
    /// Keys of the group.
    pub keys: Box<dyn GroupKeys>,
}

/// The newest executed block, or genesis.
#[derive(Debug, Clone)]
pub struct ParentBlock {
    /// Protocol version of the block.
    pub version: u32,
    /// The block and the state after it.
    pub statement: StateStatement,
    /// Its times, which bound the timestamp of the next block.
    pub time: ChainTime,
    /// Its beacon; `None` for genesis.
    pub beacon: Option<BlsSignature>,
    /// A commit certificate for it; `None` for genesis, or if the host has lost it.
    pub certificate: Option<Certificate>,
    /// Root of its receipts.
    pub receipt_root: MerkleRoot,
}

impl ParentBlock {
    /// Returns the parent of the first block of `chain_id`.
    pub fn from_genesis(chain_id: ChainId, timestamp_ms: u64, state_root: Hash) -> Self {
        let (height, block_id) = (Height(0), BlockId(chain_id.0));
        Self {
            version: GENESIS_VERSION,
            statement: StateStatement { height, block_id, timestamp_ms, state_root },
            time: ChainTime::new(timestamp_ms),
            beacon: None,
            certificate: None,
            receipt_root: MerkleTree::default().get_root(),
        }
    }

    /// Returns the time from which the bonds of the next height's validators are locked for an
    /// evidence period.
    pub fn get_lock_time_ms(&self) -> u64 {
        self.time.get_lock_time_ms(ProtocolVersion::from_number(self.version))
    }
}

/// Everything that the chain's state determines about the height after `parent`.
#[derive(Clone)]
pub struct HeightContext {
    /// The preceding block.
    pub parent: ParentBlock,
    /// Protocol version of a fresh block at this height.
    pub version: u32,
    /// Protocol constants of this height.
    pub parameters: Parameters,
    /// Validators of the parent's height.
    pub parent_validators: Arc<ValidatorSet>,
    /// Group of the parent's height. It signs the parent's state and this height's beacon.
    pub parent_group: Arc<SigningGroup>,
    /// Validators of this height.
    pub validators: Arc<ValidatorSet>,
    /// Their verification shards.
    pub shards: Arc<Shards>,
    /// The candidates for the roles of the parent's height, such as `parent_group`'s collectors.
    pub parent_role_candidates: RoleCandidates,
    /// The randomness that seeds the roles of this height's epoch, and that of the next epoch.
    pub epoch_randomness: [Option<Hash>; 2],
    /// The candidates for the roles of this height.
    pub role_candidates: RoleCandidates,
    /// The sample that accepts participation certificates.
    pub open_sample: Option<OpenSample>,
    /// Whether a recent sample lacks the local validator, which then sends its votes to backups.
    pub has_missed_sample: bool,
    /// Groups that this height's beacon selects from, ascending by ID.
    pub active_groups: Arc<[Arc<SigningGroup>]>,
    /// The terms of the lanes after the parent.
    pub lane_schedule: LaneSchedule,
    /// Whether the parent's state signature in this height's header would extend the key log.
    pub needs_state_signature: bool,
    /// Lowest height whose block the host can serve.
    pub oldest_height: Height,
    /// Highest height of a vote or heartbeat of the local validator that the state records.
    pub last_signed_height: Height,
}

impl HeightContext {
    /// Returns the context of height 1 on a chain whose only group is `group`.
    pub fn from_genesis(
        genesis: ParentBlock,
        parameters: Parameters,
        validators: ValidatorSet,
        group: SigningGroup,
    ) -> Self {
        let (validators, group) = (Arc::new(validators), Arc::new(group));
        Self {
            version: genesis.version,
            parameters,
            parent: genesis,
            parent_validators: validators.clone(),
            parent_group: group.clone(),
            validators,
            shards: Arc::default(),
            epoch_randomness: [None; 2],
            parent_role_candidates: RoleCandidates::default(),
            role_candidates: RoleCandidates::default(),
            open_sample: None,
            has_missed_sample: false,
            active_groups: Arc::new([group]),
            lane_schedule: LaneSchedule::default(),
            needs_state_signature: false,
            oldest_height: Height(1),
            last_signed_height: Height(0),
        }
    }

    /// Returns the height that this context describes.
    pub fn get_height(&self) -> Height {
        self.parent.statement.height.get_next()
    }

    /// Returns whether a prepare vote in `view` may precede the notarization. After a block of
    /// version 1, a log of that version may hold a prepare certificate without one.
    pub(crate) fn permits_early_prepare(&self, view: View) -> bool {
        view == View(0) && ProtocolVersion::from_number(self.parent.version).permits_early_prepare()
    }

    /// Returns the block whose notarization must accompany a certificate of `vote`, if any.
    pub(crate) fn get_block_to_notarize(&self, vote: &Vote) -> Option<BlockId> {
        match vote.kind {
            VoteKind::Prepare(block_id) if self.permits_early_prepare(vote.view) => Some(block_id),
            _ => None,
        }
    }

    /// Returns the ID of the preceding block.
    pub fn get_parent_id(&self) -> BlockId {
        self.parent.statement.block_id
    }
}
