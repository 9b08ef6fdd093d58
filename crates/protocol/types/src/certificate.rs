//! What validators and groups sign with BLS, and the exact bytes that they sign.

use std::num::NonZeroU64;

use dervanta_crypto::{BlsSignature, Hash, hash_bytes};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::encoding::{hash_value, serde_bytes};
use crate::{BlockId, ChainId, GroupId, Height, View};

/// Returns the smallest number of votes that is more than two thirds of `validator_count`.
pub fn compute_quorum(validator_count: usize) -> usize {
    2 * validator_count / 3 + 1
}

/// Returns the number of shares that a group of `group_size` needs for a signature.
pub fn compute_threshold(group_size: usize) -> usize {
    group_size / 2 + 1
}

/// The content of a vote within its height and view.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum VoteKind {
    /// The voter holds this notarized, justified block durably.
    Prepare(BlockId),
    /// The voter saw a prepare certificate for this block, and never skips this view.
    Commit(BlockId),
    /// The voter's timer expired, and it never commits in this view.
    Skip,
}

/// A statement that validators sign with their vote keys.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
pub struct Vote {
    /// Height that is being decided.
    pub height: Height,
    /// View within the height.
    pub view: View,
    /// Content of the vote.
    pub kind: VoteKind,
}

impl Vote {
    /// Returns whether this is a commit vote for `block_id` at `height`, in any view.
    pub fn commits_block(&self, height: Height, block_id: BlockId) -> bool {
        self.height == height && self.kind == VoteKind::Commit(block_id)
    }

    /// Returns the message that a voter signs.
    pub fn compute_message(&self, chain_id: &ChainId) -> Hash {
        hash_value("dervanta/vote", &(chain_id, self))
    }
}

/// A set of positions: bit `i % 8` of byte `i / 8` stands for position `i`.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(value_type = String, pattern = "^([0-9a-f]{2})*$")]
pub struct Bitmap(#[serde(with = "serde_bytes")] Vec<u8>);

impl Bitmap {
    /// Adds `position`, and returns whether it was absent.
    pub fn insert(&mut self, position: usize) -> bool {
        let was_absent = !self.contains(position);
        if self.0.len() <= position / 8 {
            self.0.resize(position / 8 + 1, 0);
        }
        self.0[position / 8] |= 1 << (position % 8);
        was_absent
    }

    /// Returns whether `position` is in the set.
    pub fn contains(&self, position: usize) -> bool {
        self.0.get(position / 8).is_some_and(|byte| byte & (1 << (position % 8)) != 0)
    }

    /// Returns the number of positions in the set.
    pub fn count_positions(&self) -> usize {
        self.0.iter().map(|byte| byte.count_ones() as usize).sum()
    }

    /// Returns whether all positions are below `bound`, and no byte lies beyond it.
    pub fn is_bounded_by(&self, bound: usize) -> bool {
        self.0.len() <= bound.div_ceil(8) && (bound..bound + 8).all(|index| !self.contains(index))
    }

    /// Returns the positions in ascending order.
    pub fn iter_positions(&self) -> impl Iterator<Item = usize> {
        self.0.chunks(8).enumerate().flat_map(|(index, bytes)| {
            let mut bits = bytes.iter().rfold(0, |bits, &byte| bits << 8 | u64::from(byte));
            std::iter::from_fn(move || {
                let bit_index = NonZeroU64::new(bits)?.trailing_zeros() as usize;
                bits &= bits - 1;
                Some(64 * index + bit_index)
            })
        })
    }
}

impl FromIterator<usize> for Bitmap {
    fn from_iter<I: IntoIterator<Item = usize>>(positions: I) -> Self {
        let mut bitmap = Self::default();
        for position in positions {
            bitmap.insert(position);
        }
        bitmap
    }
}

/// A quorum of one vote.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Certificate {
    /// The vote that every signer cast.
    pub vote: Vote,
    /// Positions of the signers in the validator set of the vote's height.
    pub signers: Bitmap,
    /// Sum of the signers' signatures.
    pub signature: BlsSignature,
}

/// Returns the message of `beacon[height]`. `previous_beacon` is `None` at height 1, where the
/// chain ID takes its position.
pub fn compute_beacon_message(
    chain_id: &ChainId,
    height: Height,
    previous_beacon: Option<&BlsSignature>,
) -> Hash {
    hash_bytes(&[&chain_id.0, &height.0.to_be_bytes(), get_beacon_bytes(chain_id, previous_beacon)])
}

/// Returns the randomness of a height from its `beacon`, which is `None` at height 0.
pub fn compute_randomness(chain_id: &ChainId, beacon: Option<&BlsSignature>) -> Hash {
    hash_bytes(&[get_beacon_bytes(chain_id, beacon)])
}

/// Returns the bytes of `beacon`, or of the chain ID, which is `beacon[0]`.
pub fn get_beacon_bytes<'a>(chain_id: &'a ChainId, beacon: Option<&'a BlsSignature>) -> &'a [u8] {
    beacon.map_or(&chain_id.0, |signature| &signature.0)
}

/// Returns the index of the group that `randomness` selects among `active_group_count` groups in
/// ascending order of ID.
pub fn select_group_index(randomness: &Hash, active_group_count: usize) -> usize {
    let seed = hash_value("dervanta/group-selection", randomness);
    dervanta_crypto::Sampler::new(seed).sample_below(active_group_count as u64) as usize
}

/// Returns the message that a group signs to notarize `block_id`.
pub fn compute_notarization_message(
    chain_id: &ChainId,
    height: Height,
    view: View,
    block_id: &BlockId,
) -> Hash {
    hash_value("dervanta/notarization", &(chain_id, height, view, block_id))
}

/// The result of executing a final block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StateStatement {
    /// Height of the block.
    pub height: Height,
    /// ID of the block.
    pub block_id: BlockId,
    /// Timestamp of the block.
    pub timestamp_ms: u64,
    /// State root after the block.
    pub state_root: Hash,
}

impl StateStatement {
    /// Returns the message that the group of the height signs.
    pub fn compute_message(&self, chain_id: &ChainId) -> Hash {
        hash_value("dervanta/state", &(chain_id, self))
    }
}

/// A group's signature on a state, which a light client checks with one pairing equation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StateCertificate {
    /// The signed statement.
    pub statement: StateStatement,
    /// The group of the statement's height.
    pub group_id: GroupId,
    /// Threshold signature of that group.
    pub signature: BlsSignature,
}
