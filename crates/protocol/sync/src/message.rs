//! The messages of state synchronization.

use std::sync::Arc;

use bytes::Bytes;
use dervanta_crypto::dkg::Dealing;
use dervanta_crypto::merkle::MerkleRoot;
use dervanta_membership::participant::DealingId;
use dervanta_types::encoding::{Versioned, deserialize_bounded_list};
use dervanta_types::{
    Certificate, Certification, Header, Height, HistoryEntry, HistoryRecord, LeafProof,
    SnapshotManifest,
};
use serde::{Deserialize, Serialize};

use crate::LeafRun;

/// Maximum number of offers in one response.
pub(crate) const MAX_OFFER_COUNT: usize = 2;
/// Maximum number of block proofs in one response.
pub(crate) const MAX_BLOCK_PROOF_COUNT: usize = 64;

/// A request or its response. A request may be dropped, so the requester needs a timeout.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum SyncMessage {
    /// Asks for stored data.
    Request(SyncRequest),
    /// Answers [`SyncRequest::Offers`].
    Offers(Offers),
    /// Answers [`SyncRequest::Chunk`]; `None` if the snapshot is replaced or damaged.
    Chunk(ChunkId, Option<Bytes>),
    /// Answers [`SyncRequest::Dealing`]; `None` if the peer does not hold it.
    Dealing(Option<Arc<Dealing>>),
    /// Answers [`SyncRequest::HistoryRecord`]; `None` if the peer does not hold it.
    HistoryRecord(Option<Arc<HistoryRecord>>),
    /// Answers [`SyncRequest::ResultsChunk`]; `None` if the peer does not hold it.
    ResultsChunk(ChunkId, Option<Bytes>),
    /// Answers [`SyncRequest::HistoryLeaves`]; `None` if the peer lacks the leaf of that height.
    HistoryLeaves(Option<LeafRun>),
    /// Answers [`SyncRequest::BlockProofs`], for as many consecutive blocks as the peer stores.
    BlockProofs(
        #[serde(deserialize_with = "deserialize_bounded_list::<MAX_BLOCK_PROOF_COUNT, _, _>")]
        Vec<BlockProof>,
    ),
    /// Answers [`SyncRequest::LastBlock`]; `None` if the peer has no such block.
    LastBlock(Option<Height>),
}

/// What a node asks of a peer's disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum SyncRequest {
    /// The stored snapshots.
    Offers {
        /// Height of the requester's newest block.
        tip_height: Height,
        /// Height of the requester's root of trust, from which the proofs start.
        trusted_height: Height,
        /// Height of a further block to prove.
        pinned_height: Option<Height>,
    },
    /// One chunk of a snapshot.
    Chunk(ChunkId),
    /// One dealing of a group.
    Dealing(DealingId),
    /// The history record of a height.
    HistoryRecord(Height),
    /// One chunk of a block's encoded results.
    ResultsChunk(ChunkId),
    /// The longest run of history leaves that ends at a height.
    HistoryLeaves(Height),
    /// The history entries of consecutive blocks.
    BlockProofs {
        /// Height of the first block.
        first_height: Height,
        /// Height of the requester's checkpoint, whose history root the proofs lead to.
        root_height: Height,
    },
    /// The height of the last stored block up to a height.
    LastBlock(Height),
}

/// Names one chunk of a snapshot or of a block's results.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkId {
    /// Height of the snapshot or block.
    pub height: Height,
    /// Index of the chunk.
    pub index: usize,
}

/// What a peer can serve.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offers {
    /// Lowest height whose block the peer retains.
    pub oldest_height: Height,
    /// The newest first.
    pub snapshots: Vec<SnapshotOffer>,
    /// The newest certified state, with the path to its signer from `trusted_height`.
    pub certification: Option<Box<Certification>>,
    /// Proof of the block of `pinned_height`.
    pub pinned_proof: Option<Box<BlockProof>>,
}

/// A block's history entry, under the root of the requester's checkpoint if that covers the block,
/// and otherwise under that of [`Offers::certification`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockProof {
    /// The history root.
    pub root: MerkleRoot,
    /// The entry with its path to `root`.
    pub entry: LeafProof<HistoryEntry>,
}

/// A snapshot with its trust anchor.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotOffer {
    /// Height of the snapshot.
    pub height: Height,
    /// Nothing signs it: it is a claim until the whole snapshot matches `anchor`.
    pub manifest: Arc<SnapshotManifest>,
    /// Header of the next block, which commits to the block ID and both roots of `height`.
    pub anchor: Arc<Header>,
    /// A commit certificate of `anchor`.
    pub certificate: Certificate,
    /// Proof of `anchor` for a node that does not know its validators.
    pub anchor_proof: Option<Box<BlockProof>>,
    /// Estimated size of the blocks from the requester's tip to `height`, if the peer retains them.
    pub skipped_bytes: Option<u64>,
}

/// A history store holds it as the descriptor of a snapshot.
impl Versioned for SnapshotOffer {
    const FORMAT_VERSION: u8 = 1;
}

impl SyncMessage {
    /// Returns the label of the message in metrics and logs.
    pub fn get_kind(&self) -> &'static str {
        match self {
            Self::Request(_) => "sync_request",
            Self::Offers(_) => "snapshot_offers",
            Self::Chunk(..) => "snapshot_chunk",
            Self::Dealing(_) => "dealing",
            Self::HistoryRecord(_) => "history_record",
            Self::ResultsChunk(..) => "results_chunk",
            Self::HistoryLeaves(_) => "history_leaves",
            Self::BlockProofs(_) => "block_proofs",
            Self::LastBlock(_) => "last_block",
        }
    }
}
