//! Fetches individual final blocks from any validator or seed: damaged ones, and the pinned one.

use std::collections::{BTreeMap, VecDeque};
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

/// The host copies a file for each batch of blocks, so a batch grows until one of these limits.
const MAX_BATCH_BYTES: u64 = 32 << 20;
const MAX_BATCH_DELAY: Duration = Duration::from_secs(10);

struct RepairVerifier<'a, V> {
    verifier: &'a mut V,
    batch: &'a BTreeMap<Height, FinalBlock>,
}

impl<V: FinalityVerifier> OutlineVerifier for RepairVerifier<'_, V> {
    fn verify_outline(&mut self, outline: &mut BlockOutline) -> FinalityVerdict {
        let child =
            self.batch.get(&outline.header.height.get_next()).map(|child| &child.block.header);
        let certificate = (child.filter(|child| child.parent_id == outline.header.compute_id()))
            .and_then(|child| child.parent_certificate.clone())
            .or_else(|| self.verifier.find_stored_certificate(&outline.header));
        let Some(certificate) = certificate else {
            return self.verifier.verify_finality(&outline.header, &outline.certificate);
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
    /// The verified blocks that the host has not received yet.
    batch: BTreeMap<Height, FinalBlock>,
    batch_deadline: Duration,
}

impl BlockRepair {
    pub fn new(env: &mut Environment) -> Self {
        let fetcher = BlockFetcher::new(NETWORK_DELAY, env.sample_seed());
        Self {
            fetcher,
            end_height: None,
            turn_end: TURN_TIMEOUT,
            batch: BTreeMap::new(),
            batch_deadline: Duration::ZERO,
        }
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

    /// Keeps the ascending `heights` requested, and returns complete blocks in batches. The highest
    /// come first, because an old block is verified against its child. `claims` name the peers to ask first.
    pub fn poll_blocks(
        &mut self,
        env: &mut Environment,
        verifier: &mut impl FinalityVerifier,
        heights: &[Height],
        claims: &VecDeque<(ValidatorId, Height)>,
    ) -> Vec<FinalBlock> {
        let end_height = self.end_height;
        let mut heights = self.select_heights(env.now, heights).to_vec();
        if self.end_height != end_height {
            // Its refusals of lost blocks have ranked each correct peer below the silent ones.
            self.fetcher = BlockFetcher::new(NETWORK_DELAY, env.sample_seed());
        }
        heights.retain(|height| !self.batch.contains_key(height));
        if self.batch.is_empty() {
            self.batch_deadline = env.now + MAX_BATCH_DELAY;
        }
        while self.collect_blocks(env, verifier, &mut heights) {}
        let iter_sources = |height| {
            let is_claimed = claims.iter().any(|claim| claim.1 == height);
            env.iter_peers().map(move |peer| SourcePeer {
                peer,
                is_solicited: !is_claimed || claims.contains(&(peer, height)),
            })
        };
        for (peer, request) in self.fetcher.poll_requests(env.now, iter_sources) {
            env.effects.push(Effect::RequestBlock(peer, request));
        }
        if heights.is_empty() {
            self.turn_end = env.now + TURN_TIMEOUT;
        }
        let size_bytes: u64 =
            self.batch.values().map(|block| block.block.header.sum_body_bytes()).sum();
        if heights.is_empty() || size_bytes >= MAX_BATCH_BYTES || env.now >= self.batch_deadline {
            return std::mem::take(&mut self.batch).into_values().collect();
        }
        Vec::new()
    }

    /// Moves the complete blocks from `heights` to the batch, where they verify their parents. Returns
    /// whether there are any.
    fn collect_blocks(
        &mut self,
        env: &mut Environment,
        verifier: &mut impl FinalityVerifier,
        heights: &mut Vec<Height>,
    ) -> bool {
        // A change of the heights has the waiting outlines checked again.
        self.fetcher.set_heights(heights.iter().copied().rev());
        let mut verifier = RepairVerifier { verifier, batch: &self.batch };
        for (peer, cause) in self.fetcher.verify_outlines(&mut verifier) {
            env.ban_peer(peer, cause);
        }
        let height_count = heights.len();
        self.batch.extend(
            heights.iter().filter_map(|&height| Some((height, self.fetcher.take_block(height)?.1))),
        );
        heights.retain(|height| !self.batch.contains_key(height));
        if heights.len() < height_count {
            self.turn_end = env.now + TURN_TIMEOUT;
        }
        heights.len() < height_count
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
