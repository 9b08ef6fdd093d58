//! Builds the responses to peers' requests from the disk.

use std::collections::BTreeMap;
use std::sync::Arc;

use dervanta_api::Access;
use dervanta_membership::participant::GroupStore;
use dervanta_types::{Certification, Height};

use super::message::{BlockProof, ChunkId, MAX_OFFER_COUNT, Offer, Offers, Request, SyncMessage};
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
            Request::Offers { trusted_height, pinned_height } => {
                SyncMessage::Offers(self.list_offers(trusted_height, pinned_height))
            }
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

    fn list_offers(&mut self, trusted_height: Height, pinned_height: Option<Height>) -> Offers {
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
        })
    }
}
