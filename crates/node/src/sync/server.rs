//! Builds the responses to peers' requests from the disk.

use std::collections::BTreeMap;
use std::sync::Arc;

use dervanta_membership::participant::GroupStore;
use dervanta_types::Height;

use super::message::{ChunkId, MAX_OFFER_COUNT, Offer, Offers, Request, SyncMessage};
use crate::chain::Chain;
use crate::key_setup::{DealingId, FileStore};

pub(super) struct Server {
    chain: Arc<Chain>,
    group_store: FileStore,
    /// An offer costs the read of a whole block, which the size of the response does not pay for.
    cached_offers: BTreeMap<Height, Offer>,
}

impl Server {
    pub fn new(chain: Arc<Chain>, group_store: FileStore) -> Self {
        Self { chain, group_store, cached_offers: BTreeMap::new() }
    }

    pub fn answer_request(&mut self, request: Request) -> SyncMessage {
        match request {
            Request::Offers => SyncMessage::Offers(self.list_offers()),
            Request::Chunk(id @ ChunkId { height, index }) => SyncMessage::Chunk(
                id,
                self.chain.read_snapshot_chunk(height, index).map(Into::into),
            ),
            Request::Dealing(DealingId { group_id, dealing_hash }) => {
                SyncMessage::Dealing(self.group_store.read_dealing(group_id, &dealing_hash))
            }
            Request::Block(height) => {
                SyncMessage::Block(height, self.chain.load_final_block(height))
            }
        }
    }

    fn list_offers(&mut self) -> Offers {
        let heights = self.chain.list_snapshot_heights().into_iter().rev().take(MAX_OFFER_COUNT);
        let load_offer =
            |height| self.cached_offers.get(&height).cloned().or_else(|| self.read_offer(height));
        let snapshots: Vec<_> = heights.filter_map(load_offer).collect();
        self.cached_offers = snapshots.iter().map(|offer| (offer.height, offer.clone())).collect();
        Offers { oldest_height: self.chain.get_oldest_height(), snapshots }
    }

    fn read_offer(&self, height: Height) -> Option<Offer> {
        let manifest = Arc::new(self.chain.read_snapshot_manifest(height)?);
        let anchor = self.chain.load_final_block(height.get_next())?;
        Some(Offer {
            height,
            manifest,
            anchor: anchor.block.header,
            certificate: anchor.certificate,
        })
    }
}
