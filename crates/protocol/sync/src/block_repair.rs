//! Fetches individual final blocks from any validator or seed: damaged ones, and the pinned one.

use std::time::Duration;

use dervanta_transfer::{
    BlockFetcher, BlockOutline, BlockPiece, FinalityVerdict, MAX_HEIGHT_COUNT, OutlineVerifier,
    SourcePeer,
};
use dervanta_types::{FinalBlock, Height, ValidatorId};

use crate::environment::{Effect, Environment};
use crate::trust::FinalityVerifier;

/// A repair is not urgent, and dials most of its peers, so its timeouts suit any chain.
pub(crate) const NETWORK_DELAY: Duration = Duration::from_secs(1);

/// Without a repair for this long, the next lower heights get their turn.
const TURN_TIMEOUT: Duration = Duration::from_secs(30);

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

pub(crate) struct BlockRepair {
    fetcher: BlockFetcher,
    /// The heights from this one wait for a later turn, so that blocks which no peer holds do not
    /// prevent the repair of lower ones.
    end_height: Option<Height>,
    turn_end: Duration,
}

impl BlockRepair {
    pub fn new(env: &mut Environment) -> Self {
        let fetcher = BlockFetcher::new(NETWORK_DELAY, env.sample_seed());
        Self { fetcher, end_height: None, turn_end: TURN_TIMEOUT }
    }

    pub fn handle_response(
        &mut self,
        env: &mut Environment,
        peer: ValidatorId,
        response: BlockPiece,
    ) {
        if let Err(cause) = self.fetcher.handle_response(env.now, peer, response) {
            env.ban_peer(peer, cause);
        }
    }

    /// Keeps the ascending `heights` requested, and returns the blocks that are complete. The highest
    /// come first, because an old block is verified against its child.
    pub fn poll_blocks(
        &mut self,
        env: &mut Environment,
        verifier: &mut impl FinalityVerifier,
        heights: &[Height],
    ) -> Vec<FinalBlock> {
        let heights = self.select_heights(env.now, heights);
        // A change of the heights has the waiting outlines checked against the stored blocks.
        self.fetcher.set_heights(heights.iter().copied().rev());
        for (peer, cause) in self.fetcher.verify_outlines(&mut RepairVerifier(verifier)) {
            env.ban_peer(peer, cause);
        }
        let blocks = heights.iter().filter_map(|&height| Some(self.fetcher.take_block(height)?.1));
        let blocks = Vec::from_iter(blocks);
        // The next poll finds these blocks stored, and can then verify their parents.
        if blocks.is_empty() {
            let iter_sources =
                |_| env.iter_peers().map(|peer| SourcePeer { peer, is_solicited: true });
            for (peer, request) in self.fetcher.poll_requests(env.now, iter_sources) {
                env.effects.push(Effect::RequestBlock(peer, request));
            }
        }
        if !blocks.is_empty() || heights.is_empty() {
            self.turn_end = env.now + TURN_TIMEOUT;
        }
        blocks
    }

    /// Returns the consecutive ones among the ascending `heights` whose turn it is.
    fn select_heights<'a>(&mut self, now: Duration, heights: &'a [Height]) -> &'a [Height] {
        let get_window = |end_height: Option<Height>| {
            let end = heights.partition_point(|&height| end_height.is_none_or(|end| height < end));
            let window = &heights[end.saturating_sub(MAX_HEIGHT_COUNT)..end];
            window.chunk_by(|height, next| height.get_next() == *next).next_back().unwrap_or(&[])
        };
        if now >= self.turn_end {
            self.end_height = get_window(self.end_height).first().copied();
            self.turn_end = now + TURN_TIMEOUT;
        }
        self.end_height = self.end_height.filter(|&end| !get_window(Some(end)).is_empty());
        get_window(self.end_height)
    }
}
