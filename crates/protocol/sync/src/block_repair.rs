//! Fetches individual final blocks from any validator or seed: damaged ones, and the pinned one.

use std::time::Duration;

use dervanta_transfer::{
    BlockFetcher, BlockOutline, BlockPiece, FinalityVerdict, OutlineVerifier, SourcePeer,
};
use dervanta_types::{FinalBlock, Height, ValidatorId};

use crate::environment::{Effect, Environment};
use crate::trust::FinalityVerifier;

/// A repair is not urgent, and dials most of its peers, so its timeouts suit any chain.
const NETWORK_DELAY: Duration = Duration::from_secs(1);

struct RepairVerifier<'a, V>(&'a mut V);

impl<V: FinalityVerifier> OutlineVerifier for RepairVerifier<'_, V> {
    fn verify_outline(&mut self, outline: &mut BlockOutline) -> FinalityVerdict {
        let Some(certificate) = self.0.find_stored_certificate(&outline.header) else {
            return self.0.verify_finality(&outline.header, &outline.certificate);
        };
        outline.certificate = certificate;
        FinalityVerdict::Proven
    }
}

pub(crate) struct BlockRepair(BlockFetcher);

impl BlockRepair {
    pub fn new(env: &mut Environment) -> Self {
        Self(BlockFetcher::new(NETWORK_DELAY, env.sample_seed()))
    }

    pub fn handle_response(
        &mut self,
        env: &mut Environment,
        peer: ValidatorId,
        response: BlockPiece,
    ) {
        if let Err(cause) = self.0.handle_response(env.now, peer, response) {
            env.ban_peer(peer, cause);
        }
    }

    /// Keeps the ascending `heights` requested, and returns the blocks that are complete. The highest
    /// come first, because an old block is verified against its child.
    pub fn poll_blocks(
        &mut self,
        env: &mut Environment,
        verifier: &mut impl FinalityVerifier,
        mut heights: Vec<Height>,
    ) -> Vec<FinalBlock> {
        for (peer, cause) in self.0.verify_outlines(&mut RepairVerifier(verifier)) {
            env.ban_peer(peer, cause);
        }
        let blocks = heights.iter().filter_map(|&height| Some(self.0.take_block(height)?.1));
        let blocks = Vec::from_iter(blocks);
        // The next poll finds these blocks stored, and can then verify their parents.
        if blocks.is_empty() {
            heights.dedup();
            self.0.set_heights(heights.into_iter().rev());
            let iter_sources =
                |_| env.iter_peers().map(|peer| SourcePeer { peer, is_solicited: true });
            for (peer, request) in self.0.poll_requests(env.now, iter_sources) {
                env.effects.push(Effect::RequestBlock(peer, request));
            }
        }
        blocks
    }
}
