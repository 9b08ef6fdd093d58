//! Fetches the blocks above an expired tip, each against its ID in a trusted checkpoint's history.
//!
//! Their commit certificates prove nothing, because the signers' bonds may have been unlocked.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use dervanta_transfer::{
    BlockFetcher, BlockOutline, BlockPiece, FinalityVerdict, OutlineVerifier, SourcePeer,
};
use dervanta_types::{BlockId, Height, ValidatorId};

use crate::block_repair::NETWORK_DELAY;
use crate::environment::{Effect, Environment};
use crate::message::{BlockProof, MAX_BLOCK_PROOF_COUNT, SyncRequest};
use crate::trust::FinalityVerifier;

/// Further peers are asked for proofs at this interval, so that no slow source stays the only one.
pub(crate) const SEARCH_INTERVAL: Duration = Duration::from_secs(1);
pub(crate) const SEARCH_SAMPLE_SIZE: usize = 4;

struct ProvenVerifier<'a, V> {
    verifier: &'a mut V,
    block_ids: &'a BTreeMap<Height, BlockId>,
}

impl<V: FinalityVerifier> OutlineVerifier for ProvenVerifier<'_, V> {
    fn verify_outline(&mut self, outline: &mut BlockOutline) -> FinalityVerdict {
        if self.block_ids.get(&outline.header.height) != Some(&outline.header.compute_id()) {
            return FinalityVerdict::Invalid;
        }
        // The node serves this certificate to its peers.
        self.verifier.verify_certificate(&outline.header, &outline.certificate)
    }
}

pub(crate) struct ProvenBlocks {
    fetcher: BlockFetcher,
    /// The proven IDs of consecutive heights from the one after the tip.
    block_ids: BTreeMap<Height, BlockId>,
    tip_height: Height,
    /// The peers that have proven a block, which a correct peer does only if it stores that block.
    sources: BTreeSet<ValidatorId>,
    /// The peer that supplied the last new IDs, until it has been asked for the next ones.
    last_prover: Option<ValidatorId>,
    next_search_time: Duration,
}

impl ProvenBlocks {
    pub fn new(env: &mut Environment) -> Self {
        let (block_ids, tip_height, sources, last_prover, next_search_time) = Default::default();
        let fetcher = BlockFetcher::new(NETWORK_DELAY, env.sample_seed());
        Self { fetcher, block_ids, tip_height, sources, last_prover, next_search_time }
    }

    pub fn handle_proofs(
        &mut self,
        verifier: &impl FinalityVerifier,
        peer: ValidatorId,
        proofs: &[BlockProof],
    ) {
        for proof in proofs {
            let height = Height(proof.entry.path.leaf_index.saturating_add(1));
            let Some(block_id) = verifier.verify_block_proof(height, proof) else { return };
            self.sources.insert(peer);
            if height == self.get_unproven_height()
                && self.block_ids.len() < 2 * MAX_BLOCK_PROOF_COUNT
            {
                self.block_ids.insert(height, block_id);
                self.last_prover = Some(peer);
            }
        }
    }

    pub fn handle_piece(&mut self, env: &mut Environment, peer: ValidatorId, piece: BlockPiece) {
        if let Err(cause) = self.fetcher.handle_response(env.now, peer, piece) {
            env.ban_peer(peer, cause);
        }
    }

    /// Emits the complete blocks above `tip_height`, and keeps those up to `root_height` requested.
    pub fn poll_blocks(
        &mut self,
        env: &mut Environment,
        verifier: &mut impl FinalityVerifier,
        tip_height: Height,
        root_height: Height,
    ) {
        self.tip_height = tip_height;
        self.block_ids = self.block_ids.split_off(&tip_height.get_next());
        self.fetcher.set_heights(self.block_ids.keys().copied());
        let mut verifier = ProvenVerifier { verifier, block_ids: &self.block_ids };
        for (peer, cause) in self.fetcher.verify_outlines(&mut verifier) {
            env.ban_peer(peer, cause);
        }
        self.sources.retain(|&peer| env.is_usable(peer));
        let iter_sources =
            |_| self.sources.iter().map(|&peer| SourcePeer { peer, is_solicited: true });
        for (peer, request) in self.fetcher.poll_requests(env.now, iter_sources) {
            env.effects.push(Effect::RequestBlock(peer, request));
        }
        for (_, block) in self.block_ids.keys().map_while(|&height| self.fetcher.take_block(height))
        {
            env.effects.push(Effect::ExecuteBlock(block));
        }
        self.request_proofs(env, root_height);
    }

    fn request_proofs(&mut self, env: &mut Environment, root_height: Height) {
        let first_height = self.get_unproven_height();
        if self.block_ids.len() <= MAX_BLOCK_PROOF_COUNT
            && first_height <= root_height
            && let Some(peer) = self.last_prover.take().filter(|&peer| env.is_usable(peer))
        {
            env.send_request(peer, SyncRequest::BlockProofs { first_height, root_height });
        }
        if env.now >= self.next_search_time {
            self.next_search_time = env.now + SEARCH_INTERVAL;
            let first_height = self.tip_height.get_next();
            for peer in env.sample_peers_with_seeds(SEARCH_SAMPLE_SIZE) {
                env.send_request(peer, SyncRequest::BlockProofs { first_height, root_height });
            }
        }
    }

    fn get_unproven_height(&self) -> Height {
        self.block_ids.keys().next_back().unwrap_or(&self.tip_height).get_next()
    }
}
