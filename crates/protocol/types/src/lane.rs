//! Lanes: hash chains of batches that sampled producers publish, independently of heights.

use std::fmt;

use dervanta_crypto::{Hash, define_byte_array};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::encoding::hash_value;
use crate::{BatchReference, ChainId, Height, ValidatorId};

/// Number of scheduled lanes. Each validator also has a standby lane.
pub const LANE_COUNT: usize = 8;
/// Bytes that a lane batch counts toward a block in addition to its payload.
pub const LANE_BATCH_OVERHEAD_BYTES: u32 = 160;
/// A bit of a lane batch's `surcharge`, so that stored blocks and evidence keep their encoding.
const BACKLOG_FLAG: u32 = 1 << 31;
/// Ed25519 namespace of lane batches. The signed payload is [`LaneBatchId::compute_payload`].
pub const LANE_BATCH_NAMESPACE: &[u8] = b"dervanta/lane-batch";

define_byte_array!(
    /// Hash of a [`LaneBatchHeader`].
    LaneBatchId,
    32
);

impl LaneBatchId {
    /// The `previous_id` of a term's first batch.
    pub const ZERO: Self = Self([0; 32]);

    /// Returns what the producer signs.
    pub fn compute_payload(&self, chain_id: &ChainId) -> Hash {
        hash_value("dervanta/lane-batch", &(chain_id, self))
    }
}

/// Names one producer's term in one lane.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
pub struct TermId {
    /// Index of a scheduled lane, from 0 to 7, or 8 plus the ID of a standby lane's validator.
    pub lane: u32,
    /// The producer starts to publish once the block of this height is final.
    pub start_height: Height,
}

impl TermId {
    /// Returns the term from `start_height` in the standby lane of `producer`.
    pub fn from_standby_producer(producer: ValidatorId, start_height: Height) -> Self {
        Self { lane: producer.0.saturating_add(LANE_COUNT as u32), start_height }
    }

    /// Returns the validator of a standby lane, or `None` for a scheduled lane.
    pub fn get_standby_producer(&self) -> Option<ValidatorId> {
        self.lane.checked_sub(LANE_COUNT as u32).map(ValidatorId)
    }

    /// Returns whether the producer has selected itself, instead of being scheduled.
    pub fn is_standby(&self) -> bool {
        self.get_standby_producer().is_some()
    }

    /// Returns the scheduled lane whose gateways and trees carry the term's batches.
    pub fn get_tree_index(&self) -> u8 {
        (self.lane % LANE_COUNT as u32) as u8
    }
}

impl fmt::Display for TermId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}@{}", self.lane, self.start_height)
    }
}

/// The position of a batch in its term, and the hash of its entries.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LaneBatchHeader {
    /// The term.
    pub term: TermId,
    /// Number of earlier batches in the term.
    pub sequence: u32,
    /// ID of the preceding batch, or [`LaneBatchId::ZERO`].
    pub previous_id: LaneBatchId,
    /// The final height against whose state the producer verified the entries.
    pub check_height: Height,
    /// Hash and size of the entries.
    pub payload: BatchReference,
}

impl LaneBatchHeader {
    /// Returns the ID of the batch.
    pub fn compute_id(&self) -> LaneBatchId {
        LaneBatchId(hash_value("dervanta/lane-batch-id", self).0)
    }

    /// Returns what the batch counts toward a block and toward its lane's window.
    pub fn get_weight(&self) -> u32 {
        self.get_size_bytes().saturating_add(self.get_surcharge())
    }

    /// Returns what the atomic groups of the batch weigh beyond their bytes.
    pub fn get_surcharge(&self) -> u32 {
        self.payload.surcharge & !BACKLOG_FLAG
    }

    /// Returns whether the producer states that entries wait for its lane.
    pub fn has_backlog(&self) -> bool {
        self.payload.surcharge & BACKLOG_FLAG != 0
    }

    /// Makes [`Self::has_backlog`] true.
    pub fn set_backlog_flag(&mut self) {
        self.payload.surcharge |= BACKLOG_FLAG;
    }

    /// Returns what the batch counts toward a limit on bandwidth.
    pub fn get_size_bytes(&self) -> u32 {
        self.payload.size_bytes.saturating_add(LANE_BATCH_OVERHEAD_BYTES)
    }
}
