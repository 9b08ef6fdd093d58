//! Answers requests from a block's encoding.

use std::ops::Range;

use bytes::Bytes;
use dervanta_crypto::Ed25519Signature;
use dervanta_types::encoding::{Versioned, decode_versioned, encode};
use dervanta_types::{FinalBlock, Header};
use serde::de::DeserializeOwned;

use crate::message::{BlockOutline, BlockPiece, BlockRequest, split_into_parts};

/// A body up to this size travels with its outline, which saves a round trip.
const MAX_INLINE_BODY_BYTES: u64 = 16 << 10;

/// A final block whose entries stay encoded. A peer asks for a small fraction of a block, and
/// decoding all of it would cost far more than reading it.
pub struct ServedBlock {
    outline: BlockOutline,
    payloads: Vec<Bytes>,
    parts: Vec<Range<usize>>,
    /// For each lane batch, the number of bytes of the encoding that follow its signature.
    signature_distances: Vec<usize>,
}

impl ServedBlock {
    /// Splits the versioned encoding of a [`FinalBlock`]. Returns `None` if `record` is not one.
    pub fn from_record(record: Bytes) -> Option<Self> {
        if record.first() == Some(&FinalBlock::FORMAT_VERSION) {
            return Self::split_encoding(record.slice(1..));
        }
        decode_versioned(&record).ok().as_ref().map(Self::from_block)
    }

    /// Encodes `block`, whose body must be consistent.
    pub fn from_block(block: &FinalBlock) -> Self {
        Self::split_encoding(encode(block).into()).expect("a final block has a consistent body")
    }

    /// Answers a `request` for this block's height.
    pub fn answer_request(&self, request: BlockRequest) -> BlockPiece {
        match request {
            BlockRequest::Outline(_) => {
                let is_small = self.outline.header.sum_body_bytes() <= MAX_INLINE_BODY_BYTES;
                let part = is_small.then(|| self.build_part(0)).flatten();
                BlockPiece::Outline(Box::new(self.outline.clone()), part)
            }
            BlockRequest::Part(height, index) => match self.build_part(index) {
                Some(part) => BlockPiece::Part(height, index, part),
                None => BlockPiece::Unavailable(request),
            },
        }
    }

    fn build_part(&self, index: u16) -> Option<Bytes> {
        Some(self.payloads[self.parts.get(usize::from(index))?.clone()].concat().into())
    }

    /// Follows the field order of [`FinalBlock`], in which the size of each payload precedes it.
    fn split_encoding(mut bytes: Bytes) -> Option<Self> {
        let (bytes, mut payloads, mut lane_headers) = (&mut bytes, Vec::new(), Vec::new());
        let header: Header = take_value(bytes)?;
        for _ in 0..take_value::<usize>(bytes)? {
            payloads.push(take_payload(bytes)?);
        }
        let mut signature_distances = Vec::new();
        for _ in 0..take_value::<usize>(bytes)? {
            lane_headers.push(take_value(bytes)?);
            signature_distances.push(bytes.len());
            payloads.push(take_payload(bytes)?);
        }
        let outline =
            BlockOutline { header: header.into(), certificate: take_value(bytes)?, lane_headers };
        let parts = split_into_parts(&outline.list_references());
        bytes.is_empty().then_some(Self { outline, payloads, parts, signature_distances })
    }
}

/// Replaces the signature of each lane batch in the versioned encoding of a [`FinalBlock`] with zeros.
///
/// No block ID covers those signatures, and a node cannot verify them once their producers have
/// left its state, so a peer could put any bytes there.
pub fn erase_lane_signatures(record: Vec<u8>) -> Vec<u8> {
    // Format 1 has no lanes.
    if record.first() != Some(&FinalBlock::FORMAT_VERSION) {
        return record;
    }
    let record = Bytes::from(record);
    let distances =
        ServedBlock::split_encoding(record.slice(1..)).map(|block| block.signature_distances);
    let mut record = Vec::from(record);
    for distance in distances.unwrap_or_default() {
        let end = record.len() - distance;
        record[end - size_of::<Ed25519Signature>()..end].fill(0);
    }
    record
}

/// Answers `request` for a host that holds its blocks decoded. It encodes all of `block`.
pub fn answer_from_block(block: Option<&FinalBlock>, request: BlockRequest) -> BlockPiece {
    match block {
        Some(block) => ServedBlock::from_block(block).answer_request(request),
        None => BlockPiece::Unavailable(request),
    }
}

fn take_value<T: DeserializeOwned>(bytes: &mut Bytes) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    *bytes = bytes.slice_ref(rest);
    Some(value)
}

fn take_payload(bytes: &mut Bytes) -> Option<Bytes> {
    let size_bytes: usize = take_value(bytes)?;
    (size_bytes <= bytes.len()).then(|| bytes.split_to(size_bytes))
}
