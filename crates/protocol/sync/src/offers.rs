//! Builds the response to a request for offers.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use dervanta_types::{Certification, Header, Height, prove_history_entry};

use crate::local_chain::LocalChain;
use crate::message::{BlockProof, MAX_OFFER_COUNT, Offer, Offers};
use crate::version1_anchor::certify_anchor;

/// An offer costs the read of a whole block, which the size of the response does not pay for.
#[derive(Default)]
pub struct OfferCache {
    offers: BTreeMap<Height, Offer>,
    /// The header after each anchor of protocol version 1, by the height of its snapshot.
    child_headers: BTreeMap<Height, Arc<Header>>,
}

impl OfferCache {
    /// Answers [`SyncRequest::Offers`](crate::SyncRequest::Offers).
    pub fn list_offers(
        &mut self,
        chain: &impl LocalChain,
        tip_height: Height,
        trusted_height: Height,
        pinned_height: Option<Height>,
    ) -> Offers {
        let mut certification = chain.certify_state(trusted_height).map(Box::new);
        let certified_height = certification.as_ref().map(|proof| proof.state.get_height());
        let proven_height = certified_height.unwrap_or_default().max(trusted_height);
        let heights = select_heights(chain.list_snapshot_heights(), proven_height);
        let load_offer =
            |height| self.offers.get(&height).cloned().or_else(|| read_offer(chain, height));
        let mut snapshots: Vec<_> = heights.into_iter().filter_map(load_offer).collect();
        self.offers = snapshots.iter().map(|offer| (offer.height, offer.clone())).collect();
        self.child_headers.retain(|height, _| self.offers.contains_key(height));

        let prove_block = |height| {
            let root_height = match &certification {
                Some(certification) if height > trusted_height => certification.state.get_height(),
                _ => trusted_height,
            };
            let load_record = |height| chain.load_history_record(height);
            let root = load_record(root_height)?.compute_root();
            let entry = prove_history_entry(height, root_height, load_record)?;
            Some(Box::new(BlockProof { root, entry }))
        };
        for offer in &mut snapshots {
            offer.anchor_proof = prove_block(offer.anchor.height);
            offer.skipped_bytes = chain.estimate_block_bytes(tip_height, offer.height);
        }
        let pinned_proof = pinned_height.and_then(prove_block);
        // A snapshot of version 1 is offered only while no later one is provable.
        if snapshots.iter().any(|offer| offer.anchor.version > 1 && offer.anchor_proof.is_some()) {
            snapshots.retain(|offer| offer.anchor.version > 1);
        } else if pinned_proof.is_none()
            && let Some(proof) = (snapshots.iter())
                .filter(|offer| offer.anchor.version == 1 && offer.height > tip_height)
                .find_map(|offer| self.certify_version1_offer(chain, offer, trusted_height))
        {
            certification = Some(Box::new(proof));
        }
        Offers { oldest_height: chain.get_oldest_height(), snapshots, certification, pinned_proof }
    }

    fn certify_version1_offer(
        &mut self,
        chain: &impl LocalChain,
        Offer { height, anchor, .. }: &Offer,
        trusted_height: Height,
    ) -> Option<Certification> {
        let child = match self.child_headers.entry(*height) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                entry.insert(chain.load_final_block(anchor.height.get_next())?.block.header)
            }
        };
        certify_anchor(chain, anchor, child, trusted_height)
    }
}

/// Returns the newest of the ascending `heights`, in descending order. They include one whose anchor
/// is at or below `proven_height`, if there is any.
fn select_heights(heights: Vec<Height>, proven_height: Height) -> Vec<Height> {
    let mut selected_heights = Vec::from_iter(heights.iter().copied().rev().take(MAX_OFFER_COUNT));
    if let Some(&provable_height) = heights.iter().rfind(|&&height| height < proven_height)
        && let Some(oldest_height) = selected_heights.last_mut()
    {
        *oldest_height = provable_height.min(*oldest_height);
    }
    selected_heights
}

fn read_offer(chain: &impl LocalChain, height: Height) -> Option<Offer> {
    let manifest = Arc::new(chain.read_snapshot_manifest(height)?);
    let anchor = chain.load_final_block(height.get_next())?;
    // A requester selects the snapshot's format by the version of its anchor.
    if anchor.block.header.version > 1
        && height < chain.read_state().membership.get_version_2_height()
    {
        return None;
    }
    Some(Offer {
        height,
        manifest,
        anchor: anchor.block.header,
        certificate: anchor.certificate,
        anchor_proof: None,
        skipped_bytes: None,
    })
}
