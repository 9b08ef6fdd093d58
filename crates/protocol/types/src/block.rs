//! Blocks: a header, and a body of lane batches and the proposer's own batches.

use std::sync::Arc;

use dervanta_crypto::merkle::MerkleRoot;
use dervanta_crypto::{BlsSignature, Hash};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::channel_order::defer_early_entries;
use crate::encoding::{deserialize_bounded_list, hash_value};
use crate::{
    Batch, BatchReference, BlockId, Certificate, ChainId, CheckedTransaction, Entry, Height,
    LaneBatch, LaneSegment, MAX_BATCH_BYTES, Transaction, ValidatorId, ValidatorTransaction, Vote,
    VoteKind,
};

/// Maximum number of a proposer's own batches in one block.
pub const MAX_BATCH_COUNT: usize = 256;
/// Maximum number of lane batches in one block.
pub const MAX_LANE_BATCH_COUNT: usize = 2048;

/// Returns the total weight of `batches`.
fn sum_batch_weights(batches: &[BatchReference]) -> u64 {
    batches.iter().map(|batch| u64::from(batch.get_weight())).sum()
}

/// Returns whether `batches` are within the batch limits and total at most `max_block_bytes`.
pub fn is_within_block_limits(batches: &[BatchReference], max_block_bytes: u32) -> bool {
    batches.len() <= MAX_BATCH_COUNT
        && sum_batch_weights(batches) <= u64::from(max_block_bytes)
        && batches.iter().all(|batch| batch.size_bytes as usize <= MAX_BATCH_BYTES)
}

/// A block header. It omits the view, so that a later view can repeat the block.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Header {
    /// Version of the rules that apply to the block. It is at least the parent's.
    pub version: u32,
    /// Height of the block.
    pub height: Height,
    /// ID of the parent. The parent of block 1 is the chain ID.
    pub parent_id: BlockId,
    /// Milliseconds since the Unix epoch; at least one round interval after the parent's.
    pub timestamp_ms: u64,
    /// Validator that built the block. Its owner receives the fees.
    pub proposer: ValidatorId,
    /// The beacon of this height.
    pub beacon: BlsSignature,
    /// A commit certificate of the parent; `None` at height 1.
    pub parent_certificate: Option<Certificate>,
    /// State root after the parent.
    pub parent_state_root: Hash,
    /// The group's signature on that state, if the proposer had it. It puts state certificates on
    /// the chain, where light clients find those that announce new group keys.
    pub parent_state_signature: Option<BlsSignature>,
    /// Root of the parent's receipts.
    pub parent_receipt_root: MerkleRoot,
    /// The proposer's own batches, which execute last. In version 1 they are the whole body.
    pub batches: Vec<BatchReference>,
    /// The batches of the lanes, ascending by term. Version 1 has none.
    pub lanes: Vec<LaneSegment>,
}

impl Certificate {
    /// Returns the substitute for a commit certificate of `header` that no node can verify any more.
    /// It has no signers, and so proves nothing.
    pub fn create_placeholder(header: &Header) -> Self {
        let kind = VoteKind::Commit(header.compute_id());
        let vote = Vote { height: header.height, view: Default::default(), kind };
        Self { vote, signers: Default::default(), signature: header.beacon }
    }
}

impl Header {
    /// Returns the ID of the block.
    pub fn compute_id(&self) -> BlockId {
        if self.version != 1 || !self.lanes.is_empty() {
            return BlockId(hash_value("dervanta/header", self).0);
        }
        let fields = (
            (self.height, self.parent_id, self.timestamp_ms, self.proposer, self.beacon),
            (&self.parent_certificate, self.parent_state_root, self.parent_state_signature),
            (self.parent_receipt_root, &self.batches),
        );
        BlockId(hash_value("dervanta/block", &fields).0)
    }

    /// Returns the size of the body with its surcharges, which `max_block_bytes` limits.
    pub fn sum_body_bytes(&self) -> u64 {
        let lane_weights = self.lanes.iter().map(|segment| u64::from(segment.weight));
        sum_batch_weights(&self.batches) + lane_weights.sum::<u64>()
    }
}

/// A header with its body.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    /// The header.
    pub header: Arc<Header>,
    /// One batch for each element of [`Header::batches`].
    #[serde(deserialize_with = "deserialize_bounded_list::<MAX_BATCH_COUNT, _, _>")]
    pub batches: Vec<Arc<Batch>>,
    /// The batches of [`Header::lanes`], ascending by term and then by sequence number.
    #[serde(deserialize_with = "deserialize_bounded_list::<MAX_LANE_BATCH_COUNT, _, _>")]
    pub lane_batches: Vec<Arc<LaneBatch>>,
}

impl Block {
    /// Returns whether the batches are the ones that the header names.
    pub fn is_body_consistent(&self) -> bool {
        let Header { batches, lanes, .. } = &*self.header;
        let mut own_batches = self.batches.iter().zip(batches);
        let batch_counts = lanes.iter().map(|segment| u64::from(segment.batch_count));
        self.batches.len() == batches.len()
            && own_batches.all(|(batch, reference)| batch.is_named_by(reference))
            && batch_counts.sum::<u64>() == self.lane_batches.len() as u64
            && (self.iter_segments().map(LaneSegment::from_batches))
                .eq(lanes.iter().copied().map(Some))
            && self.lane_batches.iter().all(|batch| batch.is_payload_consistent())
    }

    /// Returns the batches of each element of [`Header::lanes`].
    pub fn iter_segments(&self) -> impl Iterator<Item = &[Arc<LaneBatch>]> {
        let mut batches = self.lane_batches.as_slice();
        let segments = self.header.lanes.iter();
        segments.map_while(move |segment| batches.split_off(..segment.batch_count as usize))
    }

    /// Returns each batch in block order, with the height against which it was verified.
    ///
    /// The segments contribute one batch each in turn, and the first turn rotates with the height.
    /// The proposer's own batches come last, so it cannot execute ahead of what it has seen.
    fn iter_batches(&self) -> impl Iterator<Item = (Height, &Batch)> {
        let mut segments: Vec<_> = self.iter_segments().collect();
        let first_index = self.header.height.0.checked_rem(segments.len() as u64).unwrap_or(0);
        segments.rotate_left(first_index as usize);
        let mut lane_batches: Vec<_> =
            segments.into_iter().flat_map(|batches| batches.iter().enumerate()).collect();
        lane_batches.sort_by_key(|&(index, _)| index);

        let parent_height = self.header.height.get_previous().unwrap_or_default();
        (lane_batches.into_iter().map(|(_, batch)| (batch.header.check_height, &batch.payload)))
            .chain(self.batches.iter().map(move |batch| (parent_height, &**batch)))
    }

    /// Returns the check height, the batch and the index there of every entry, in execution order.
    fn list_entry_locations(&self) -> Vec<(Height, &Batch, usize)> {
        let entry_count = self.iter_batches().map(|(_, batch)| batch.count_entries()).sum();
        let (mut locations, mut channel_entries) = (Vec::with_capacity(entry_count), Vec::new());
        for (batch_index, (check_height, batch)) in self.iter_batches().enumerate() {
            // The proposer could otherwise defer a lane's entry, with a copy of a used number.
            if batch_index < self.lane_batches.len() {
                let entries = batch.get_channel_entries().iter();
                channel_entries.extend(entries.map(|entry| entry.add_offset(locations.len())));
            }
            locations.extend((0..batch.count_entries()).map(|index| (check_height, batch, index)));
        }
        defer_early_entries(&mut locations, channel_entries);
        locations
    }

    /// Decodes every entry, in execution order.
    pub fn iter_entries(&self) -> impl Iterator<Item = Entry> {
        self.list_entry_locations()
            .into_iter()
            .map(|(_, batch, index)| batch.decode_entry_at(index))
    }

    /// Returns the number of account transactions.
    pub fn count_transactions(&self) -> usize {
        self.iter_batches().map(|(_, batch)| batch.count_transactions()).sum()
    }

    /// Decodes the account transactions, in execution order.
    pub fn iter_transactions(&self) -> impl Iterator<Item = Transaction> {
        self.iter_entries().filter_map(Entry::into_transaction)
    }

    /// Performs [`Self::iter_transactions`], and returns each transaction with its ID.
    pub fn iter_identified_transactions(
        &self,
        chain_id: &ChainId,
    ) -> impl ExactSizeIterator<Item = CheckedTransaction> {
        let locations = self.list_entry_locations().into_iter();
        let mut transactions = locations.filter_map(|(check_height, batch, index)| {
            let Transaction { body, .. } = batch.decode_entry_at(index).into_transaction()?;
            Some(CheckedTransaction {
                id: batch.get_entry_ids(chain_id)[index],
                check_height,
                body,
            })
        });
        (0..self.count_transactions())
            .map(move |_| transactions.next().expect("each batch has counted its transactions"))
    }

    /// Decodes the validator transactions, in execution order.
    pub fn iter_validator_transactions(&self) -> impl Iterator<Item = ValidatorTransaction> {
        let entries = self.iter_batches().flat_map(|(_, batch)| batch.iter_membership_entries());
        entries.filter_map(|entry| match entry {
            Entry::Account(_) => None,
            Entry::Validator(transaction) => Some(*transaction),
        })
    }
}

/// A block with the proof of its finality: the record of the block log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FinalBlock {
    /// The block.
    pub block: Block,
    /// A commit certificate for it, from any view.
    pub certificate: Certificate,
}

impl FinalBlock {
    /// Returns the height of the block.
    pub fn get_height(&self) -> Height {
        self.block.header.height
    }
}
