//! Fetches final blocks from peers that claim to be ahead.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use dervanta_crypto::{Hash, Sampler};
use dervanta_transfer::{
    BlockFetcher, BlockOutline, BlockPiece, FinalityVerdict, MAX_HEIGHT_COUNT, OutlineVerifier,
    SourcePeer,
};
use dervanta_types::{ChainId, FinalBlock, Height, LaneBatch, LaneBatchHeader, ValidatorId};

use crate::environment::Environment;
use crate::lane_store::LaneStore;
use crate::{HeightContext, Message};

/// A peer's unverified statement that it holds final blocks.
struct Claim {
    /// Whether the peer is a neighbour or a source.
    is_solicited: bool,
    heights: Range<Height>,
    /// From this time the peer is asked for blocks.
    request_time: Duration,
}

struct Verifier<'a> {
    chain_id: ChainId,
    context: &'a HeightContext,
    lanes: &'a LaneStore,
    proven_height: &'a mut Height,
}

impl OutlineVerifier for Verifier<'_> {
    fn verify_outline(
        &mut self,
        BlockOutline { header, certificate, .. }: &mut BlockOutline,
    ) -> FinalityVerdict {
        let (context, height) = (self.context, self.context.get_height());
        let get_epoch = |height: Height| height.0 / context.parameters.epoch_length;
        // The epoch selects the validators, and the parent's version their signature tag.
        let has_same_keys = get_epoch(header.height) == get_epoch(height)
            && header.version == context.parent.version;
        if header.height != height && !has_same_keys {
            return FinalityVerdict::Unverifiable;
        }
        let is_final = certificate.vote.commits_block(header.height, header.compute_id())
            && context.validators.verify_certificate(&self.chain_id, certificate);
        if !is_final {
            return FinalityVerdict::Invalid;
        }
        *self.proven_height = header.height.max(*self.proven_height);
        FinalityVerdict::Proven
    }

    fn find_lane_batch(&self, header: &LaneBatchHeader) -> Option<Arc<LaneBatch>> {
        self.lanes.find_batch(header).cloned()
    }
}

pub(crate) struct CatchUp {
    claims: BTreeMap<ValidatorId, Claim>,
    fetcher: BlockFetcher,
    proven_height: Height,
    /// The height of the last block that was fetched.
    fetched_height: Option<Height>,
}

impl CatchUp {
    pub fn new(env: &Environment, seed: Hash) -> Self {
        let seed = Sampler::new(seed).sample_below(u64::MAX);
        let fetcher = BlockFetcher::new(env.timing.network_delay, seed);
        Self { claims: BTreeMap::new(), fetcher, proven_height: Height(0), fetched_height: None }
    }

    /// Returns the highest height of an outline that was verified since the last call.
    pub fn take_proven_height(&mut self) -> Height {
        std::mem::take(&mut self.proven_height)
    }

    /// Records that `peer` holds the blocks of `heights`, which end above `local_height`.
    pub fn record_claim(
        &mut self,
        env: &Environment,
        peer: ValidatorId,
        heights: Range<Height>,
        local_height: Height,
    ) {
        // A peer that is one height ahead has usually just finished what this node is about to,
        // unless this node has fetched the parent, and so lacks the height's batches.
        let is_near = heights.end == local_height.get_next()
            && self.fetched_height.is_none_or(|height| height.get_next() < local_height);
        let delay = if is_near { 2 * env.timing.network_delay } else { Duration::ZERO };
        let earlier_time = self.claims.get(&peer).map_or(Duration::MAX, |claim| claim.request_time);
        let request_time = earlier_time.min(env.clock.get_time() + delay);
        let is_solicited = env.is_neighbour(peer) || env.sources.contains_peer(peer);
        self.claims.insert(peer, Claim { is_solicited, heights, request_time });
    }

    /// Records a message that `peer` can send only at `peer_height`. No peer has pruned its newest blocks.
    pub fn record_implied_claim(
        &mut self,
        env: &Environment,
        peer: ValidatorId,
        peer_height: Height,
        local_height: Height,
    ) {
        let heights = match self.claims.get(&peer) {
            Some(claim) if claim.heights.end >= peer_height => return,
            Some(claim) => claim.heights.start..peer_height,
            None => Height(peer_height.0.saturating_sub(MAX_HEIGHT_COUNT as u64))..peer_height,
        };
        self.record_claim(env, peer, heights, local_height);
    }

    pub fn has_claims(&self) -> bool {
        !self.claims.is_empty()
    }

    /// Drops the claim of a peer whose connection has ended, and the requests that went with it.
    pub fn remove_peer(&mut self, peer: ValidatorId) {
        self.claims.remove(&peer);
        self.fetcher.forget_peer(peer);
    }

    pub fn handle_response(
        &mut self,
        env: &mut Environment,
        peer: ValidatorId,
        response: BlockPiece,
    ) {
        if let Err(cause) = self.fetcher.handle_response(env.clock.get_time(), peer, response) {
            env.ban_peer(peer, cause);
        }
    }

    /// Returns the verified block of the height of `context`, with the peer that proved it.
    pub fn take_block(
        &mut self,
        env: &mut Environment,
        context: &HeightContext,
        lanes: &LaneStore,
    ) -> Option<(ValidatorId, FinalBlock)> {
        let proven_height = &mut self.proven_height;
        let mut verifier = Verifier { chain_id: env.chain_id, context, lanes, proven_height };
        for (peer, cause) in self.fetcher.verify_outlines(&mut verifier) {
            env.ban_peer(peer, cause);
        }
        let height = context.get_height();
        self.fetcher.take_block(height).inspect(|_| self.fetched_height = Some(height))
    }

    pub fn start_height(&mut self, height: Height) {
        self.claims.retain(|_, claim| claim.heights.end > height);
        self.fetcher.retry_verification();
    }

    /// Keeps the window that starts at `first_height` requested.
    pub fn request_blocks(&mut self, env: &mut Environment, first_height: Height) {
        self.fetcher.set_heights((first_height.0..).map(Height));
        self.claims.retain(|&peer, _| !env.is_banned(peer));
        if self.claims.is_empty() {
            return;
        }
        let claims =
            self.claims.iter().filter(|(_, claim)| env.clock.has_reached(claim.request_time));
        let claims = Vec::from_iter(claims);
        let iter_sources = |height| {
            (claims.iter().filter(move |(_, claim)| claim.heights.contains(&height)))
                .map(|&(&peer, claim)| SourcePeer { peer, is_solicited: claim.is_solicited })
        };
        for (peer, request) in self.fetcher.poll_requests(env.clock.get_time(), iter_sources) {
            env.send_message(&[peer], Message::BlockRequest(request));
        }
        if let Some(deadline) = self.fetcher.get_next_deadline() {
            env.clock.schedule_after(deadline - env.clock.get_time());
        }
    }
}
