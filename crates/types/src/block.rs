//! Blocks: a header, and a body that is a list of content-addressed batches.

use std::sync::Arc;

use dervanta_crypto::merkle::MerkleRoot;
use dervanta_crypto::{BlsSignature, Hash, hash_parts};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::encoding::{deserialize_bounded_list, encode, hash_value};
use crate::{
    BatchId, BlockId, Certificate, ChainId, Height, Transaction, TransactionId, ValidatorId,
    ValidatorTransaction,
};

/// Maximum encoded size of one batch.
pub const MAX_BATCH_BYTES: usize = 128 * 1024;
/// Maximum number of batches in one block.
pub const MAX_BATCH_COUNT: usize = 256;

/// One element of a batch.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Entry {
    /// Executed by the ledger.
    Account(Transaction),
    /// Executed by the membership state machine.
    Validator(Box<ValidatorTransaction>),
}

impl Entry {
    /// Returns the ID of the transaction.
    pub fn compute_id(&self, chain_id: &ChainId) -> TransactionId {
        match self {
            Self::Account(transaction) => transaction.body.compute_id(chain_id),
            Self::Validator(transaction) => transaction.body.compute_id(chain_id),
        }
    }

    /// Returns the last height at which the transaction may execute.
    pub fn get_expiry(&self) -> Height {
        match self {
            Self::Account(transaction) => transaction.body.expiry,
            Self::Validator(transaction) => transaction.body.get_expiry(),
        }
    }
}

/// The unit in which a body is published, fetched and verified.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    /// Transactions, in execution order.
    pub entries: Vec<Entry>,
}

impl Batch {
    /// Returns the hash and size of the batch.
    pub fn compute_reference(&self) -> BatchReference {
        let bytes = encode(self);
        BatchReference {
            id: BatchId(hash_parts("dervanta/batch", &[&bytes]).0),
            size_bytes: u32::try_from(bytes.len()).unwrap_or(u32::MAX),
        }
    }
}

/// Names a batch. The size lets a node enforce the block limit before it fetches anything.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
pub struct BatchReference {
    /// Hash of the encoded batch.
    pub id: BatchId,
    /// Length of the encoded batch.
    pub size_bytes: u32,
}

/// Returns the total size of `batches` in bytes.
pub fn sum_batch_sizes(batches: &[BatchReference]) -> u64 {
    batches.iter().map(|batch| u64::from(batch.size_bytes)).sum()
}

/// Returns whether `batches` are within the batch limits and total at most `max_block_bytes`.
pub fn is_within_block_limits(batches: &[BatchReference], max_block_bytes: u32) -> bool {
    batches.len() <= MAX_BATCH_COUNT
        && sum_batch_sizes(batches) <= u64::from(max_block_bytes)
        && batches.iter().all(|batch| batch.size_bytes as usize <= MAX_BATCH_BYTES)
}

/// A block header. It omits the view, so that a later view can repeat the block.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Header {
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
    /// The body, in execution order.
    pub batches: Vec<BatchReference>,
}

impl Header {
    /// Returns the ID of the block.
    pub fn compute_id(&self) -> BlockId {
        BlockId(hash_value("dervanta/block", self).0)
    }
}

/// A header with its body.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    /// The header.
    pub header: Arc<Header>,
    /// One batch for each reference in the header.
    #[serde(deserialize_with = "deserialize_bounded_list::<MAX_BATCH_COUNT, _, _>")]
    pub batches: Vec<Arc<Batch>>,
}

impl Block {
    /// Returns whether the batches are the ones that the header names.
    pub fn is_body_consistent(&self) -> bool {
        let references = self.batches.iter().map(|batch| batch.compute_reference());
        references.eq(self.header.batches.iter().copied())
    }

    /// Returns every entry, in execution order.
    pub fn iter_entries(&self) -> impl Iterator<Item = &Entry> {
        self.batches.iter().flat_map(|batch| &batch.entries)
    }

    /// Returns the account transactions, in execution order.
    pub fn iter_transactions(&self) -> impl Iterator<Item = &Transaction> {
        self.iter_entries().filter_map(|entry| match entry {
            Entry::Account(transaction) => Some(transaction),
            Entry::Validator(_) => None,
        })
    }

    /// Returns the validator transactions, in execution order.
    pub fn iter_validator_transactions(&self) -> impl Iterator<Item = &ValidatorTransaction> {
        self.iter_entries().filter_map(|entry| match entry {
            Entry::Account(_) => None,
            Entry::Validator(transaction) => Some(&**transaction),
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
