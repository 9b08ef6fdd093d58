//! Follows the parent IDs in peers' headers down from a final block, and downloads no body.
//!
//! The history names only the last block of protocol version 1, so nothing else proves an earlier one.

use dervanta_transfer::{
    BlockFetcher, BlockOutline, BlockPiece, FinalityVerdict, OutlineVerifier, SourcePeer,
};
use dervanta_types::{BlockId, Height, ValidatorId};

use crate::PinnedBlock;
use crate::block_repair::NETWORK_DELAY;
use crate::environment::{Effect, Environment};

/// The lowest block whose ID is proven.
struct ProvenAncestor(PinnedBlock);

impl OutlineVerifier for ProvenAncestor {
    fn verify_outline(
        &mut self,
        BlockOutline { header, .. }: &mut BlockOutline,
    ) -> FinalityVerdict {
        if header.height == self.0.height {
            if header.compute_id() != self.0.block_id {
                return FinalityVerdict::Invalid;
            }
            let height = header.height.get_previous().unwrap_or_default();
            self.0 = PinnedBlock { height, block_id: header.parent_id };
        }
        // A proven outline would start the download of its body.
        FinalityVerdict::Unverifiable
    }
}

pub(crate) struct AncestorSearch {
    fetcher: BlockFetcher,
    ancestor: ProvenAncestor,
}

impl AncestorSearch {
    pub fn new(env: &mut Environment, descendant: PinnedBlock) -> Self {
        let fetcher = BlockFetcher::new(NETWORK_DELAY, env.sample_seed());
        Self { fetcher, ancestor: ProvenAncestor(descendant) }
    }

    pub fn handle_piece(&mut self, env: &mut Environment, peer: ValidatorId, piece: BlockPiece) {
        if let Err(cause) = self.fetcher.handle_response(env.now, peer, piece) {
            env.ban_peer(peer, cause);
        }
    }

    /// Keeps the next headers requested, and returns the ID of the ancestor at `height` once proven.
    pub fn poll_block_id(&mut self, env: &mut Environment, height: Height) -> Option<BlockId> {
        let mut proven_height = None;
        while proven_height.replace(self.ancestor.0.height) != Some(self.ancestor.0.height) {
            self.fetcher.set_heights((height.0 + 1..=self.ancestor.0.height.0).rev().map(Height));
            for (peer, cause) in self.fetcher.verify_outlines(&mut self.ancestor) {
                env.ban_peer(peer, cause);
            }
        }
        let iter_sources = |_| env.iter_peers().map(|peer| SourcePeer { peer, is_solicited: true });
        for (peer, request) in self.fetcher.poll_requests(env.now, iter_sources) {
            env.effects.push(Effect::RequestBlock(peer, request));
        }
        (self.ancestor.0.height == height).then_some(self.ancestor.0.block_id)
    }
}
