//! Builds the responses to peers' requests from the disk.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dervanta_api::Access;
use dervanta_chain::{Chain, SnapshotLeases};
use dervanta_consensus::Message;
use dervanta_membership::participant::GroupStore;
use dervanta_transfer::BlockRequest;
use dervanta_types::encoding::get_encoded_size;
use dervanta_types::{Certification, Height};

use super::block_cache::BlockCache;
use super::message::{BlockProof, MAX_OFFER_COUNT, Offer, Offers, Request, SyncMessage};
use crate::key_setup::{DealingId, FileStore};
use crate::wire::PeerMessage;

/// Every request that is answered from the disk. They share one budget.
pub(super) enum DiskRequest {
    Sync(Request),
    Block(BlockRequest),
}

pub(super) struct Server {
    chain: Arc<Chain>,
    group_store: FileStore,
    /// An offer costs the read of a whole block, which the size of the response does not pay for.
    cached_offers: BTreeMap<Height, Offer>,
    blocks: BlockCache,
    snapshots: SnapshotLeases,
}

impl Server {
    pub fn new(chain: Arc<Chain>, group_store: FileStore) -> Self {
        let (cached_offers, blocks, snapshots) = Default::default();
        Self { chain, group_store, cached_offers, blocks, snapshots }
    }

    /// Returns the response with its cost in bytes.
    pub fn answer_request(&mut self, now: Duration, request: DiskRequest) -> (PeerMessage, usize) {
        let (response, read_cost_bytes) = match request {
            DiskRequest::Sync(request) => (PeerMessage::Sync(self.answer_sync_request(request)), 0),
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
        self.snapshots.remove_expired(&self.chain);
    }

    fn answer_sync_request(&mut self, request: Request) -> SyncMessage {
        match request {
            Request::Offers { tip_height, trusted_height, pinned_height } => {
                SyncMessage::Offers(self.list_offers(tip_height, trusted_height, pinned_height))
            }
            Request::Chunk(id) => {
                let chunk = self.snapshots.read_chunk(&self.chain, id.height, id.index);
                SyncMessage::Chunk(id, chunk.map(Into::into))
            }
            Request::HistoryRecord(height) => {
                let reader = self.chain.open_history(Access::Disk);
                SyncMessage::HistoryRecord(reader.load_record(height).ok())
            }
            Request::Dealing(DealingId { group_id, dealing_hash }) => {
                SyncMessage::Dealing(self.group_store.read_dealing(group_id, &dealing_hash))
            }
        }
    }

    fn list_offers(
        &mut self,
        tip_height: Height,
        trusted_height: Height,
        pinned_height: Option<Height>,
    ) -> Offers {
        let heights = self.chain.list_snapshot_heights().into_iter().rev().take(MAX_OFFER_COUNT);
        let load_offer =
            |height| self.cached_offers.get(&height).cloned().or_else(|| self.read_offer(height));
        let mut snapshots: Vec<_> = heights.filter_map(load_offer).collect();
        self.cached_offers = snapshots.iter().map(|offer| (offer.height, offer.clone())).collect();

        let certification = self.certify_state(trusted_height);
        let prove_block = |height| {
            let root_height = match &certification {
                Some(certification) if height > trusted_height => certification.state.get_height(),
                _ => trusted_height,
            };
            let reader = self.chain.open_history(Access::Disk);
            let (root, entry) = (
                reader.load_root(root_height).ok()?,
                reader.prove_entry(height, root_height).ok()?,
            );
            Some(Box::new(BlockProof { root, entry }))
        };
        for offer in &mut snapshots {
            offer.anchor_proof = prove_block(offer.anchor.height);
            offer.skipped_bytes = self.chain.estimate_block_bytes(tip_height, offer.height);
        }
        let pinned_proof = pinned_height.and_then(prove_block);
        Offers {
            oldest_height: self.chain.get_oldest_height(),
            snapshots,
            certification,
            pinned_proof,
        }
    }

    fn certify_state(&self, trusted_height: Height) -> Option<Box<Certification>> {
        let state = self.chain.get_newest_certified_state()?;
        let key_path = self.chain.find_key_path(trusted_height, state.certificate.group_id).ok()?;
        Some(Box::new(Certification { key_path, state }))
    }

    fn read_offer(&self, height: Height) -> Option<Offer> {
        let manifest = Arc::new(self.chain.read_snapshot_manifest(height)?);
        let anchor = self.chain.load_final_block(height.get_next())?;
        Some(Offer {
            height,
            manifest,
            anchor: anchor.block.header,
            certificate: anchor.certificate,
            anchor_proof: None,
            skipped_bytes: None,
        })
    }
}
