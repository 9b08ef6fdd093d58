//! The messages with which a node fetches a final block.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use dervanta_crypto::Ed25519Signature;
use dervanta_types::{BatchReference, Certificate, Header, Height, LaneBatchHeader};
use serde::{Deserialize, Serialize};

/// A part is at most this large, unless it is one batch. A long, lossy link carries it in 0.3 s.
const MAX_PART_BYTES: u64 = 64 << 10;

/// Asks for a piece of a final block. It may be dropped, so the requester needs a timeout.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum BlockRequest {
    /// Asks for the [`BlockOutline`].
    Outline(Height),
    /// Asks for the part with this index.
    Part(Height, u16),
}

impl BlockRequest {
    /// Returns the height of the block.
    pub fn get_height(&self) -> Height {
        match *self {
            Self::Outline(height) | Self::Part(height, _) => height,
        }
    }
}

/// Answers a [`BlockRequest`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum BlockPiece {
    /// The outline, with the only part of a small block.
    Outline(Box<BlockOutline>, Option<Bytes>),
    /// The concatenated encodings of the batches of a part.
    Part(Height, u16, Bytes),
    /// The block is not final, pruned or damaged at the sender.
    Unavailable(BlockRequest),
}

impl BlockPiece {
    /// Returns the request that this answers.
    pub fn get_request(&self) -> BlockRequest {
        match self {
            Self::Outline(outline, _) => BlockRequest::Outline(outline.header.height),
            Self::Part(height, index, _) => BlockRequest::Part(*height, *index),
            Self::Unavailable(request) => *request,
        }
    }
}

/// A final block without its entries.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockOutline {
    /// The header.
    pub header: Arc<Header>,
    /// A commit certificate for it.
    pub certificate: Certificate,
    /// The hash chains that end in [`Header::lanes`]. No block ID covers the signatures; see
    /// [`erase_lane_signatures`](crate::erase_lane_signatures).
    pub lane_headers: Vec<(LaneBatchHeader, Ed25519Signature)>,
}

impl BlockOutline {
    /// Returns the proposer's batches and then those of the lanes.
    pub(crate) fn list_references(&self) -> Vec<BatchReference> {
        let lane_references = self.lane_headers.iter().map(|(header, _)| header.payload);
        self.header.batches.iter().copied().chain(lane_references).collect()
    }
}

/// Returns the indices into `references` of each part.
pub(crate) fn split_into_parts(references: &[BatchReference]) -> Vec<Range<usize>> {
    let (mut parts, mut part_bytes) = (Vec::<Range<usize>>::new(), 0);
    for (index, reference) in references.iter().enumerate() {
        part_bytes += u64::from(reference.size_bytes);
        match parts.last_mut() {
            Some(part) if part_bytes <= MAX_PART_BYTES => part.end += 1,
            _ => {
                parts.push(index..index + 1);
                part_bytes = reference.size_bytes.into();
            }
        }
    }
    parts
}
