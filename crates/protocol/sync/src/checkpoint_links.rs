//! Proves which blocks and snapshots above the tip are on the chain of the pending checkpoints.
//!
//! A quorum of faulty validators can certify a fork, so only hashes from a checkpoint count here.

use std::collections::BTreeMap;
use std::time::Duration;

use dervanta_transfer::BlockPiece;
use dervanta_types::{BlockId, ChainId, Height, HistoryBlock, ValidatorId};

use crate::ancestor_search::AncestorSearch;
use crate::environment::{Effect, Environment};
use crate::message::{BlockProof, MAX_BLOCK_PROOF_COUNT, SyncRequest};
use crate::proven_blocks::{SEARCH_INTERVAL, SEARCH_SAMPLE_SIZE};
use crate::{PendingCheckpoints, PinnedBlock};

/// Number of heights above the tip for which proofs are accepted.
const WINDOW_LENGTH: u64 = 8 * MAX_BLOCK_PROOF_COUNT as u64;

#[derive(Default)]
pub(crate) struct CheckpointLinks {
    pub checkpoints: PendingCheckpoints,
    /// `None` before the first poll.
    chain_id: Option<ChainId>,
    tip_height: Height,
    /// The proven IDs above the tip.
    block_ids: BTreeMap<Height, BlockId>,
    pin_search: Option<AncestorSearch>,
    /// The peer that supplied the last new IDs, until it has been asked for the next ones.
    last_prover: Option<ValidatorId>,
    next_search_time: Duration,
}

impl CheckpointLinks {
    /// Returns the ID that the checkpoints require at `height`, if that is known.
    pub fn get_block_id(&self, height: Height) -> Option<BlockId> {
        self.block_ids.get(&height).copied()
    }

    /// Returns the height and the ID that `proof` links to a pending checkpoint.
    pub fn verify_proof(&self, BlockProof { root, entry }: &BlockProof) -> Option<PinnedBlock> {
        let (chain_id, HistoryBlock::Recorded(block)) = (self.chain_id?, entry.leaf.block) else {
            return None;
        };
        let mut roots = self.checkpoints.roots.iter();
        let is_linked = roots.any(|(checkpoint, _)| checkpoint.has_history_root(&chain_id, root))
            && entry.is_under_root(root);
        is_linked.then(|| PinnedBlock {
            height: Height(entry.path.leaf_index + 1),
            block_id: block.block_id,
        })
    }

    pub fn handle_proofs(
        &mut self,
        env: &mut Environment,
        peer: ValidatorId,
        proofs: &[BlockProof],
    ) {
        let heights = self.tip_height.0 + 1..=self.tip_height.0 + WINDOW_LENGTH;
        for proof in proofs {
            let Some(block) = self.verify_proof(proof) else { return };
            if heights.contains(&block.height.0) && self.record_block(env, block) {
                self.last_prover = Some(peer);
            }
        }
    }

    pub fn handle_piece(&mut self, env: &mut Environment, peer: ValidatorId, piece: &BlockPiece) {
        if let Some(search) = &mut self.pin_search {
            search.handle_piece(env, peer, piece.clone());
        }
    }

    /// Keeps the IDs between the tip and `checkpoints` requested.
    pub fn poll_links(
        &mut self,
        env: &mut Environment,
        checkpoints: PendingCheckpoints,
        chain_id: ChainId,
        (tip_height, tip_version): (Height, u32),
    ) {
        (self.checkpoints, self.chain_id, self.tip_height) =
            (checkpoints, Some(chain_id), tip_height);
        self.block_ids = self.block_ids.split_off(&tip_height.get_next());
        // A history names no block of protocol version 1.
        let has_history = tip_version > 1;
        let pinned_block = self.checkpoints.pinned_block.filter(|block| {
            let parent_height = block.height.get_previous().unwrap_or_default();
            block.height > tip_height
                && !(has_history && self.checkpoints.find_root_above(parent_height).is_some())
        });
        self.pin_search.take_if(|_| pinned_block.is_none());
        if let Some(block) = pinned_block {
            let search =
                self.pin_search.get_or_insert_with(|| AncestorSearch::from_pin(env, block));
            for block in
                search.poll_ancestors(env, tip_height.get_next()).into_iter().chain([block])
            {
                self.record_block(env, block);
            }
        }
        if has_history {
            self.request_proofs(env);
        }
    }

    /// Returns whether `block` is new.
    fn record_block(&mut self, env: &mut Environment, block: PinnedBlock) -> bool {
        let is_new = self.block_ids.insert(block.height, block.block_id).is_none();
        env.effects.extend(is_new.then_some(Effect::RecordProvenBlock(block)));
        is_new
    }

    fn request_proofs(&mut self, env: &mut Environment) {
        let end_height = self.tip_height.0 + WINDOW_LENGTH - MAX_BLOCK_PROOF_COUNT as u64;
        let mut heights = (self.tip_height.0 + 1..end_height).map(Height);
        let first_height = heights.find(|height| !self.block_ids.contains_key(height));
        let Some((first_height, checkpoint)) = first_height
            .and_then(|height| Some((height, self.checkpoints.find_root_above(height)?)))
        else {
            return;
        };
        let request = SyncRequest::BlockProofs { first_height, root_height: checkpoint.height };
        if let Some(peer) = self.last_prover.take().filter(|&peer| env.is_usable(peer)) {
            env.send_request(peer, request);
        }
        if env.now >= self.next_search_time {
            self.next_search_time = env.now + SEARCH_INTERVAL;
            for peer in env.sample_peers_with_seeds(SEARCH_SAMPLE_SIZE) {
                env.send_request(peer, request);
            }
        }
    }
}
