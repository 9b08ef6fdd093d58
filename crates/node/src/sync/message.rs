//! The messages of state synchronization.

use std::sync::Arc;

use bytes::Bytes;
use dervanta_crypto::dkg::Dealing;
use dervanta_network::Priority;
use dervanta_storage::SnapshotManifest;
use dervanta_types::api::KeyUpdatePage;
use dervanta_types::{Certificate, FinalBlock, Header, Height};
use serde::{Deserialize, Serialize};

use crate::key_setup::DealingId;

/// Maximum number of offers in one response.
pub(super) const MAX_OFFER_COUNT: usize = 2;
/// Maximum number of headers that lead from a block to a state certificate.
pub(super) const MAX_DESCENDANT_COUNT: usize = 8;

/// A request or its response. A request may be dropped, so the requester needs a timeout.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum SyncMessage {
    /// Asks for offers, a chunk or a block.
    Request(Request),
    /// Answers [`Request::Offers`].
    Offers(Offers),
    /// Answers [`Request::Chunk`]; `None` if the snapshot is replaced or damaged.
    Chunk(ChunkId, Option<Bytes>),
    /// Answers [`Request::Block`]; `None` if the block is not final, pruned or damaged. The
    /// headers are as in [`Offer::descendants`].
    Block(Height, Option<FinalBlock>, Vec<Arc<Header>>),
    /// Answers [`Request::Dealing`]; `None` if the peer does not hold it.
    Dealing(Option<Arc<Dealing>>),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// With the key updates above this height.
    Offers(Height),
    Chunk(ChunkId),
    Block(Height),
    Dealing(DealingId),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkId {
    /// Height of the snapshot.
    pub height: Height,
    pub index: usize,
}

/// What a peer can serve.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offers {
    /// Lowest height whose block the peer retains.
    pub oldest_height: Height,
    pub snapshots: Vec<Offer>,
    /// They lead to the keys that verify the descendants of the anchors.
    pub key_updates: KeyUpdatePage,
}

/// A snapshot with its trust anchor.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    pub height: Height,
    /// Nothing signs it: it is a claim until the whole snapshot matches `anchor`.
    pub manifest: Arc<SnapshotManifest>,
    /// Header of the next block, which commits to the block ID and both roots of `height`.
    pub anchor: Arc<Header>,
    /// A commit certificate of `anchor`.
    pub certificate: Certificate,
    /// The headers after `anchor`, up to the first that carries a state certificate. It is empty if
    /// the peer has no such header yet.
    pub descendants: Vec<Arc<Header>>,
}

impl SyncMessage {
    /// Returns the priority: every response yields to votes and batches.
    pub fn get_priority(&self) -> Priority {
        match self {
            Self::Request(_) => Priority::Control,
            Self::Offers(_) | Self::Chunk(..) | Self::Block(..) | Self::Dealing(_) => {
                Priority::Bulk
            }
        }
    }

    /// Returns the label of the message in metrics and logs.
    pub fn get_kind(&self) -> &'static str {
        match self {
            Self::Request(_) => "sync_request",
            Self::Offers(_) => "snapshot_offers",
            Self::Chunk(..) => "snapshot_chunk",
            Self::Block(..) => "sync_block",
            Self::Dealing(_) => "dealing",
        }
    }
}
