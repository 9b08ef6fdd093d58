//! Builds the responses to peers' requests from the disk.

use std::collections::BTreeMap;
use std::sync::Arc;

use dervanta_membership::participant::GroupStore;
use dervanta_types::{Header, Height};

use super::message::{
    ChunkId, MAX_DESCENDANT_COUNT, MAX_OFFER_COUNT, Offer, Offers, Request, SyncMessage,
};
use crate::chain::Chain;
use crate::key_setup::{DealingId, FileStore};

pub(super) struct Server {
    chain: Arc<Chain>,
    group_store: FileStore,
    /// An offer costs the read of a whole block, which the size of the response does not pay for.
    cached_offers: BTreeMap<Height, Offer>,
    /// Height of the tip when `cached_offers` was filled.
    cache_height: Height,
}

impl Server {
    pub fn new(chain: Arc<Chain>, group_store: FileStore) -> Self {
        Self { chain, group_store, cached_offers: BTreeMap::new(), cache_height: Height(0) }
    }

    pub fn answer_request(&mut self, request: Request) -> SyncMessage {
        match request {
            Request::Offers(key_height) => SyncMessage::Offers(self.list_offers(key_height)),
            Request::Chunk(id @ ChunkId { height, index }) => SyncMessage::Chunk(
                id,
                self.chain.read_snapshot_chunk(height, index).map(Into::into),
            ),
            Request::Dealing(DealingId { group_id, dealing_hash }) => {
                SyncMessage::Dealing(self.group_store.read_dealing(group_id, &dealing_hash))
            }
            Request::Block(height) => {
                let block = self.chain.load_final_block(height);
                let descendants = block.as_ref().and_then(|_| self.read_descendants(height));
                SyncMessage::Block(height, block, descendants.unwrap_or_default())
            }
        }
    }

    fn list_offers(&mut self, key_height: Height) -> Offers {
        let heights = self.chain.list_snapshot_heights().into_iter().rev().take(MAX_OFFER_COUNT);
        let chain_height = self.chain.get_height();
        // Descendants can appear until the chain has that many blocks after the anchor.
        let is_complete = |offer: &&Offer| {
            !offer.descendants.is_empty()
                || self.cache_height == chain_height
                || self.cache_height.0 > offer.anchor.height.0 + MAX_DESCENDANT_COUNT as u64
        };
        let load_offer = |height| {
            let cached_offer = self.cached_offers.get(&height).filter(is_complete);
            cached_offer.cloned().or_else(|| self.read_offer(height))
        };
        let snapshots: Vec<_> = heights.filter_map(load_offer).collect();
        self.cached_offers = snapshots.iter().map(|offer| (offer.height, offer.clone())).collect();
        self.cache_height = chain_height;
        let key_updates = self.chain.get_key_updates(key_height);
        Offers { oldest_height: self.chain.get_oldest_height(), snapshots, key_updates }
    }

    fn read_offer(&self, height: Height) -> Option<Offer> {
        let manifest = Arc::new(self.chain.read_snapshot_manifest(height)?);
        let anchor = self.chain.load_final_block(height.get_next())?;
        Some(Offer {
            height,
            manifest,
            anchor: anchor.block.header,
            certificate: anchor.certificate,
            descendants: self.read_descendants(height.get_next()).unwrap_or_default(),
        })
    }

    /// Returns the headers above the final `height`, up to the first with a state certificate.
    fn read_descendants(&self, height: Height) -> Option<Vec<Arc<Header>>> {
        let mut headers = Vec::new();
        for height in (height.0 + 1..).take(MAX_DESCENDANT_COUNT) {
            let header = self.chain.load_final_block(Height(height))?.block.header;
            headers.push(header.clone());
            if header.parent_state_signature.is_some() {
                return Some(headers);
            }
        }
        None
    }
}
