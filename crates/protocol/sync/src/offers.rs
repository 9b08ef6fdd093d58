//! Builds the responses that prove snapshots and blocks to a peer.

use std::collections::BTreeMap;
use std::sync::Arc;

use dervanta_types::Height;

use crate::history_leaves::{HistoryLeaf, prove_record};
use crate::local_chain::LocalChain;
use crate::message::{BlockProof, MAX_BLOCK_PROOF_COUNT, MAX_OFFER_COUNT, Offers, SnapshotOffer};

/// An offer costs the read of a whole block, which the size of the response does not pay for.
#[derive(Default)]
pub struct OfferCache {
    offers: BTreeMap<Height, SnapshotOffer>,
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
        let certification = chain.certify_state(trusted_height).map(Box::new);
        let certified_height = certification.as_ref().map(|proof| proof.state.get_height());
        let proven_height = certified_height.unwrap_or_default().max(trusted_height);
        let heights = select_heights(&list_offered_heights(chain), proven_height);
        let load_offer =
            |height| self.offers.get(&height).cloned().or_else(|| read_offer(chain, height));
        let mut snapshots: Vec<_> = heights.into_iter().filter_map(load_offer).collect();
        self.offers = snapshots.iter().map(|offer| (offer.height, offer.clone())).collect();

        // A checkpoint of version 1 has no history root.
        let first_provable_height = chain.read_state().membership.get_version_2_height();
        let mut prover = BlockProver::new(chain);
        let mut prove_block = |height| {
            let root_height =
                match height <= trusted_height && trusted_height >= first_provable_height {
                    true => trusted_height,
                    false => certified_height?,
                };
            prover.prove_block(height, root_height).map(Box::new)
        };
        for offer in &mut snapshots {
            offer.anchor_proof = prove_block(offer.anchor.height);
            offer.skipped_bytes = chain.estimate_block_bytes(tip_height, offer.height);
        }
        let pinned_proof = pinned_height.and_then(prove_block);
        Offers { oldest_height: chain.get_oldest_height(), snapshots, certification, pinned_proof }
    }
}

/// Answers [`SyncRequest::BlockProofs`](crate::SyncRequest::BlockProofs).
pub fn prove_blocks(
    chain: &impl LocalChain,
    first_height: Height,
    root_height: Height,
) -> Vec<BlockProof> {
    let mut prover = BlockProver::new(chain);
    ((first_height.0..=root_height.0).take(MAX_BLOCK_PROOF_COUNT).map(Height))
        .take_while(|&height| chain.has_block(height))
        .map_while(|height| prover.prove_block(height, root_height))
        .collect()
}

/// Loads each leaf once, because the paths of nearby blocks share most of them.
struct BlockProver<'a, C> {
    chain: &'a C,
    leaves: BTreeMap<Height, Option<HistoryLeaf>>,
}

impl<'a, C: LocalChain> BlockProver<'a, C> {
    fn new(chain: &'a C) -> Self {
        Self { chain, leaves: BTreeMap::new() }
    }

    fn prove_block(&mut self, height: Height, root_height: Height) -> Option<BlockProof> {
        let record = self.chain.load_history_record(height)?;
        let root = self.load_leaf(root_height)?.into_root();
        let entry = prove_record(&record, root_height, |height| self.load_leaf(height))?;
        Some(BlockProof { root, entry })
    }

    fn load_leaf(&mut self, height: Height) -> Option<HistoryLeaf> {
        self.leaves.entry(height).or_insert_with(|| self.chain.load_history_leaf(height)).clone()
    }
}

/// Returns the newest of the ascending `heights`, in descending order. They include one whose anchor
/// is at or below `proven_height`, if there is any.
fn select_heights(heights: &[Height], proven_height: Height) -> Vec<Height> {
    let mut selected_heights = Vec::from_iter(heights.iter().copied().rev().take(MAX_OFFER_COUNT));
    if let Some(&provable_height) = heights.iter().rfind(|&&height| height < proven_height)
        && let Some(oldest_height) = selected_heights.last_mut()
    {
        *oldest_height = provable_height.min(*oldest_height);
    }
    selected_heights
}

/// Returns the ascending heights of the stored snapshots, except those of protocol version 1, which
/// has no history to prove them.
pub fn list_offered_heights(chain: &impl LocalChain) -> Vec<Height> {
    let first_height = chain.read_state().membership.get_version_2_height();
    chain.list_snapshot_heights().into_iter().filter(|&height| height >= first_height).collect()
}

/// Returns the offer of the snapshot of `height`, without a proof of its anchor.
pub fn read_offer(chain: &impl LocalChain, height: Height) -> Option<SnapshotOffer> {
    let manifest = Arc::new(chain.read_snapshot_manifest(height)?);
    let anchor = chain.load_final_block(height.get_next())?;
    Some(SnapshotOffer {
        height,
        manifest,
        anchor: anchor.block.header,
        certificate: anchor.certificate,
        anchor_proof: None,
        skipped_bytes: None,
    })
}
