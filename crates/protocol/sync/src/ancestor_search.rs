//! Follows the parent IDs in peers' headers down from a final block, and downloads no body.
//!
//! The history names only the last block of protocol version 1, so nothing else proves an earlier one.
//! Nor has a pinned block a history that proves its ancestors.

use dervanta_transfer::{
    BlockFetcher, BlockOutline, BlockPiece, FinalityVerdict, OutlineVerifier, SourcePeer,
};
use dervanta_types::{BlockId, Height, ValidatorId};

use crate::PinnedBlock;
use crate::block_repair::NETWORK_DELAY;
use crate::environment::{Effect, Environment};

struct ProvenAncestor {
    /// The lowest block whose ID is proven.
    block: PinnedBlock,
    /// `false` while `block` is an operator's pin that no header has matched, and so may be mistaken.
    is_confirmed: bool,
    /// The ancestors since the last poll.
    new_blocks: Vec<PinnedBlock>,
}

impl OutlineVerifier for ProvenAncestor {
    fn verify_outline(
        &mut self,
        BlockOutline { header, .. }: &mut BlockOutline,
    ) -> FinalityVerdict {
        if header.height == self.block.height {
            if header.compute_id() == self.block.block_id {
                let height = header.height.get_previous().unwrap_or_default();
                (self.block, self.is_confirmed) =
                    (PinnedBlock { height, block_id: header.parent_id }, true);
                self.new_blocks.push(self.block);
            } else if self.is_confirmed {
                return FinalityVerdict::Invalid;
            }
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
        let ancestor =
            ProvenAncestor { block: descendant, is_confirmed: true, new_blocks: Vec::new() };
        Self { fetcher, ancestor }
    }

    /// Starts at the operator's `pinned_block`, and bans no peer for another block of that height.
    pub fn from_pin(env: &mut Environment, pinned_block: PinnedBlock) -> Self {
        let mut search = Self::new(env, pinned_block);
        search.ancestor.is_confirmed = false;
        search
    }

    pub fn handle_piece(&mut self, env: &mut Environment, peer: ValidatorId, piece: BlockPiece) {
        if let Err(cause) = self.fetcher.handle_response(env.now, peer, piece) {
            env.ban_peer(peer, cause);
        }
    }

    /// Keeps the next headers requested, and returns the ID of the ancestor at `height` once proven.
    pub fn poll_block_id(&mut self, env: &mut Environment, height: Height) -> Option<BlockId> {
        self.poll_ancestors(env, height);
        (self.ancestor.block.height == height).then_some(self.ancestor.block.block_id)
    }

    /// Keeps the next headers above `height` requested, and returns the newly proven ancestors.
    pub fn poll_ancestors(&mut self, env: &mut Environment, height: Height) -> Vec<PinnedBlock> {
        let mut proven_height = None;
        while proven_height.replace(self.ancestor.block.height) != Some(self.ancestor.block.height)
        {
            self.fetcher
                .set_heights((height.0 + 1..=self.ancestor.block.height.0).rev().map(Height));
            for (peer, cause) in self.fetcher.verify_outlines(&mut self.ancestor) {
                env.ban_peer(peer, cause);
            }
        }
        let iter_sources = |_| env.iter_peers().map(|peer| SourcePeer { peer, is_solicited: true });
        for (peer, request) in self.fetcher.poll_requests(env.now, iter_sources) {
            env.effects.push(Effect::RequestBlock(peer, request));
        }
        std::mem::take(&mut self.ancestor.new_blocks)
    }
}
