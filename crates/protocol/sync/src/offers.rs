//! Builds the response to a request for offers.

use std::collections::BTreeMap;
use std::sync::Arc;

use dervanta_types::{Height, prove_history_entry};

use crate::local_chain::LocalChain;
use crate::message::{BlockProof, MAX_OFFER_COUNT, Offer, Offers};
use crate::version1_anchor::AnchorCertifier;

/// An offer costs the read of a whole block, which the size of the response does not pay for.
#[derive(Default)]
pub struct OfferCache {
    offers: BTreeMap<Height, Offer>,
    anchor_certifier: AnchorCertifier,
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
        let version2_height = chain.read_state().membership.get_version_2_height();
        let heights = select_heights(chain.list_snapshot_heights(), proven_height, version2_height);
        let load_offer =
            |height| self.offers.get(&height).cloned().or_else(|| read_offer(chain, height));
        let mut snapshots: Vec<_> = heights.into_iter().filter_map(load_offer).collect();
        self.offers = snapshots.iter().map(|offer| (offer.height, offer.clone())).collect();

        let prove_block = |height| {
            // A checkpoint of version 1 has no history root.
            let has_trusted_root = trusted_height >= version2_height;
            let root_height = match &certification {
                Some(proof) if height > trusted_height || !has_trusted_root => {
                    proof.state.get_height()
                }
                _ => has_trusted_root.then_some(trusted_height)?,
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
        let is_converted = |offer: &Offer| offer.height >= version2_height;
        if snapshots.iter().any(|offer| is_converted(offer) && offer.anchor_proof.is_some()) {
            snapshots.retain(is_converted);
        } else if pinned_proof.is_none() {
            let newest = certification.map(|proof| *proof);
            certification = (self.anchor_certifier)
                .certify_offers(chain, &snapshots, tip_height, trusted_height, newest)
                .map(Box::new);
        }
        Offers { oldest_height: chain.get_oldest_height(), snapshots, certification, pinned_proof }
    }
}

/// Returns the newest of the ascending `heights`, in descending order. They include one whose anchor
/// is at or below `proven_height`, if there is any. Below `version2_height` no history root exists, so
/// they include the older of the last two of version 1, whose anchor has more signed descendants.
fn select_heights(
    heights: Vec<Height>,
    proven_height: Height,
    version2_height: Height,
) -> Vec<Height> {
    let iter_heights_below =
        |end_height| heights.iter().rev().filter(move |&&height| height < end_height);
    let provable_height = if proven_height < version2_height {
        iter_heights_below(version2_height).take(2).last()
    } else {
        iter_heights_below(proven_height).next()
    };
    let mut selected_heights = Vec::from_iter(heights.iter().copied().rev().take(MAX_OFFER_COUNT));
    if let Some(&provable_height) = provable_height
        && let Some(oldest_height) = selected_heights.last_mut()
    {
        *oldest_height = provable_height.min(*oldest_height);
    }
    selected_heights
}

fn read_offer(chain: &impl LocalChain, height: Height) -> Option<Offer> {
    let manifest = Arc::new(chain.read_snapshot_manifest(height)?);
    let anchor = chain.load_final_block(height.get_next())?;
    Some(Offer {
        height,
        manifest,
        anchor: anchor.block.header,
        certificate: anchor.certificate,
        anchor_proof: None,
        skipped_bytes: None,
    })
}
