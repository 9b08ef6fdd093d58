//! The batches of a lane with their entries, and the runs of them that a block includes.

use std::sync::Arc;

use dervanta_crypto::Ed25519Signature;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Batch, LaneBatchHeader, LaneBatchId, MAX_BATCH_BYTES, TermId};

/// A batch with its producer's signature.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneBatch {
    /// Signed content.
    pub header: LaneBatchHeader,
    /// The producer's identity signature, in `LANE_BATCH_NAMESPACE`.
    pub signature: Ed25519Signature,
    /// The entries.
    pub payload: Batch,
}

impl LaneBatch {
    /// Returns whether `payload` is the one that the header names, and within the size limit.
    pub fn is_payload_consistent(&self) -> bool {
        self.header.payload.size_bytes as usize <= MAX_BATCH_BYTES
            && self.payload.is_named_by(&self.header.payload)
    }

    /// Returns whether the header states the weight of `payload`.
    pub fn has_correct_weight(&self) -> bool {
        self.header.get_surcharge() == self.payload.get_surcharge()
    }
}

/// The consecutive batches of one term that a block holds.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
pub struct LaneSegment {
    /// The term.
    pub term: TermId,
    /// Sequence number of the first batch.
    pub first_sequence: u32,
    /// Number of batches, at least 1.
    pub batch_count: u32,
    /// Sum of [`LaneBatchHeader::get_weight`].
    #[serde(rename = "size_bytes")]
    pub weight: u32,
    /// ID of the last batch, which commits to the others.
    pub tip_id: LaneBatchId,
}

impl LaneSegment {
    /// Returns the segment of `batches`, or `None` unless they are a non-empty hash chain.
    pub fn from_batches(batches: &[Arc<LaneBatch>]) -> Option<Self> {
        let LaneBatchHeader { term, sequence, previous_id, .. } = batches.first()?.header;
        let mut segment =
            Self { term, first_sequence: sequence, batch_count: 0, weight: 0, tip_id: previous_id };
        for header in batches.iter().map(|batch| &batch.header) {
            let expected_link = (term, sequence.checked_add(segment.batch_count)?, segment.tip_id);
            if (header.term, header.sequence, header.previous_id) != expected_link {
                return None;
            }
            segment.batch_count += 1;
            segment.weight = segment.weight.checked_add(header.get_weight())?;
            segment.tip_id = header.compute_id();
        }
        Some(segment)
    }

    /// Returns the sequence number that follows the last batch.
    pub fn get_end_sequence(&self) -> u32 {
        self.first_sequence.saturating_add(self.batch_count)
    }
}
