//! Builds the responses to peers' requests from the disk.

use std::sync::Arc;
use std::time::Duration;

use dervanta_chain::{Chain, SnapshotLeases};
use dervanta_consensus::Message;
use dervanta_membership::participant::{DealingId, GroupStore};
use dervanta_sync::{OfferCache, SyncMessage, SyncRequest, prove_blocks};
use dervanta_transfer::BlockRequest;
use dervanta_types::encoding::get_encoded_size;

use super::block_cache::BlockCache;
use super::results_cache::ResultsCache;
use crate::key_setup::FileStore;
use crate::wire::PeerMessage;

/// Every request that is answered from the disk. They share one budget.
pub(super) enum DiskRequest {
    Sync(SyncRequest),
    Block(BlockRequest),
}

pub(super) struct Server {
    chain: Arc<Chain>,
    group_store: FileStore,
    offers: OfferCache,
    blocks: BlockCache,
    results: ResultsCache,
    snapshots: SnapshotLeases,
}

impl Server {
    pub fn new(chain: Arc<Chain>, group_store: FileStore) -> Self {
        let (offers, blocks, results, snapshots) = Default::default();
        Self { chain, group_store, offers, blocks, results, snapshots }
    }

    /// Returns the response with its cost in bytes.
    pub fn answer_request(&mut self, now: Duration, request: DiskRequest) -> (PeerMessage, usize) {
        let (response, read_cost_bytes) = match request {
            DiskRequest::Sync(request) => {
                let (response, cost_bytes) = self.answer_sync_request(now, request);
                (PeerMessage::Sync(response), cost_bytes)
            }
            DiskRequest::Block(request) => {
                let (response, cost_bytes) = self.blocks.answer_request(&self.chain, now, request);
                (PeerMessage::Consensus(Message::BlockResponse(response)), cost_bytes)
            }
        };
        let size_bytes = get_encoded_size(&response);
        (response, size_bytes + read_cost_bytes)
    }

    pub fn release_unused_data(&mut self, now: Duration) {
        self.blocks.remove_expired(now);
        self.results.remove_expired(now);
        self.snapshots.remove_expired(&self.chain.stored);
    }

    fn answer_sync_request(&mut self, now: Duration, request: SyncRequest) -> (SyncMessage, usize) {
        let response = match request {
            SyncRequest::ResultsChunk(id) => {
                let (chunk, cost_bytes) = self.results.read_chunk(&self.chain, now, id);
                return (SyncMessage::ResultsChunk(id, chunk), cost_bytes);
            }
            SyncRequest::Offers { tip_height, trusted_height, pinned_height } => {
                SyncMessage::Offers(self.offers.list_offers(
                    &*self.chain,
                    tip_height,
                    trusted_height,
                    pinned_height,
                ))
            }
            SyncRequest::Chunk(id) => {
                let chunk = self.snapshots.read_chunk(&self.chain.stored, id.height, id.index);
                SyncMessage::Chunk(id, chunk.map(Into::into))
            }
            SyncRequest::HistoryRecord(height) => {
                SyncMessage::HistoryRecord(self.chain.stored.read_history_record(height))
            }
            SyncRequest::HistoryLeaves(last_height) => {
                SyncMessage::HistoryLeaves(self.chain.stored.read_leaf_run(last_height))
            }
            SyncRequest::BlockProofs { first_height, root_height } => {
                SyncMessage::BlockProofs(prove_blocks(&*self.chain, first_height, root_height))
            }
            SyncRequest::LastBlock(max_height) => {
                SyncMessage::LastBlock(self.chain.stored.find_last_block_height(max_height))
            }
            SyncRequest::Dealing(DealingId { group_id, dealing_hash }) => {
                SyncMessage::Dealing(self.group_store.read_dealing(group_id, &dealing_hash))
            }
        };
        (response, 0)
    }
}
