//! Compares a verified snapshot with the pending checkpoints above the tip, before its installation.

use std::time::Duration;

use dervanta_crypto::Hash;
use dervanta_crypto::merkle::MerkleRoot;
use dervanta_state::State;
use dervanta_types::{ChainId, Checkpoint, Height, HistoryBlock, HistoryRecord, ValidatorId};

use crate::checkpoint_links::CheckpointLinks;
use crate::environment::Environment;
use crate::message::{BlockProof, SnapshotOffer, SyncRequest};
use crate::proven_blocks::{SEARCH_INTERVAL, SEARCH_SAMPLE_SIZE};
use crate::{
    CheckpointError, CheckpointSource, HistoryLeaf, LeafRun, PendingCheckpoints, PinnedBlock,
};

/// The comparison fails after this time without a useful response.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);

/// The checkpoint with which a snapshot is compared.
#[derive(Clone, Copy)]
enum LinkTarget {
    /// A checkpoint above the snapshot proves the ID of the anchor.
    Descendant,
    /// The snapshot's history must have this root as a prefix.
    Root(Checkpoint, CheckpointSource),
    /// The snapshot's history must have this block.
    Pin(PinnedBlock),
}

pub(crate) struct SnapshotLink {
    chain_id: ChainId,
    target: LinkTarget,
    anchor: PinnedBlock,
    /// The ID that a checkpoint's history has at the anchor's height.
    proven_anchor: Option<PinnedBlock>,
    supporters: Vec<ValidatorId>,
    /// The shortest known prefix of the snapshot's history that includes the target.
    prefix_root: MerkleRoot,
    /// The leaf and the entry of the snapshot's history at the target's height.
    target_leaf: Option<HistoryLeaf>,
    target_block: Option<HistoryBlock>,
    /// The peer that supplied the last run of leaves, until it has been asked for the next one.
    last_source: Option<ValidatorId>,
    progress_time: Duration,
    next_search_time: Duration,
}

impl LinkTarget {
    fn select(
        checkpoints: &PendingCheckpoints,
        tip_height: Height,
        height: Height,
    ) -> Option<Self> {
        if checkpoints.has_descendant(height) {
            return Some(Self::Descendant);
        }
        let roots = checkpoints.roots.iter().filter(|(checkpoint, _)| {
            checkpoint.history_hash.is_some() && checkpoint.height > tip_height
        });
        (roots.max_by_key(|(checkpoint, _)| checkpoint.height))
            .map(|&(checkpoint, source)| Self::Root(checkpoint, source))
            .or(checkpoints.pinned_block.filter(|block| block.height > tip_height).map(Self::Pin))
    }

    fn get_ancestor_height(self) -> Option<Height> {
        match self {
            Self::Descendant => None,
            Self::Root(checkpoint, _) => Some(checkpoint.height),
            Self::Pin(block) => Some(block.height),
        }
    }
}

impl SnapshotLink {
    /// Returns `None` if no checkpoint above `tip_height` is pending. `state` is the snapshot of `offer`.
    pub fn start(
        now: Duration,
        links: &CheckpointLinks,
        tip_height: Height,
        (offer, supporters): (&SnapshotOffer, &[ValidatorId]),
        state: &State,
    ) -> Option<Self> {
        let target = LinkTarget::select(&links.checkpoints, tip_height, offer.height)?;
        let mut link = Self {
            chain_id: state.chain_id,
            target,
            anchor: PinnedBlock {
                height: offer.anchor.height,
                block_id: offer.anchor.compute_id(),
            },
            proven_anchor: None,
            supporters: supporters.to_vec(),
            prefix_root: state.history.get_root(),
            target_leaf: None,
            target_block: None,
            last_source: None,
            progress_time: now,
            next_search_time: now,
        };
        link.handle_proof(links, offer.anchor_proof.as_deref());
        let record =
            target.get_ancestor_height().and_then(|height| state.history.get_record(height));
        link.target_leaf = record.map(|record| HistoryLeaf::from(&**record));
        link.target_block = record.map(|record| record.entry.block);
        Some(link)
    }

    pub fn get_snapshot_height(&self) -> Height {
        Height(self.anchor.height.0 - 1)
    }

    pub fn handle_proof(&mut self, links: &CheckpointLinks, proof: Option<&BlockProof>) {
        let block = proof.and_then(|proof| links.verify_proof(proof));
        self.proven_anchor =
            self.proven_anchor.or(block.filter(|block| block.height == self.anchor.height));
    }

    pub fn handle_leaves(&mut self, now: Duration, peer: ValidatorId, run: &LeafRun) {
        let Some(height) = self.target.get_ancestor_height() else { return };
        if self.target_leaf.is_some() || run.compute_last_leaf().into_root() != self.prefix_root {
            return;
        }
        match run.clone().into_prefix(height) {
            Some(prefix) => self.target_leaf = Some(prefix.compute_last_leaf()),
            None => self.prefix_root = run.compute_previous_root(),
        }
        (self.progress_time, self.last_source) = (now, Some(peer));
    }

    pub fn handle_record(&mut self, record: &HistoryRecord) {
        if self.target_leaf == Some(HistoryLeaf::from(record)) {
            self.target_block = Some(record.entry.block);
        }
    }

    /// Returns whether the snapshot is on the checkpoint's chain, or `None` while that is unknown. It
    /// is `false` after a timeout. `pinned_leaf_hash` is the hash of the pinned block's history entry.
    pub fn poll_verdict(
        &mut self,
        env: &mut Environment,
        links: &CheckpointLinks,
        pinned_leaf_hash: Option<Hash>,
    ) -> Result<Option<bool>, CheckpointError> {
        let request = match (self.target, &self.target_leaf, self.target_block) {
            (LinkTarget::Descendant, ..) => {
                let PinnedBlock { height, block_id: actual } = self.anchor;
                let proven_id = self.proven_anchor.map(|block| block.block_id);
                match proven_id.or(links.get_block_id(height)) {
                    Some(expected) if expected == actual => return Ok(Some(true)),
                    Some(expected) => {
                        return Err(CheckpointError::Forked { height, actual, expected });
                    }
                    None => {}
                }
                let root = links.checkpoints.find_root_above(self.get_snapshot_height());
                root.map(|root| SyncRequest::BlockProofs {
                    first_height: height,
                    root_height: root.height,
                })
            }
            (_, None, _) => Some(SyncRequest::HistoryLeaves(Height(self.prefix_root.leaf_count))),
            (LinkTarget::Root(checkpoint, origin), Some(leaf), _) => {
                return match checkpoint.has_history_root(&self.chain_id, &leaf.clone().into_root())
                {
                    true => Ok(Some(true)),
                    false => {
                        Err(CheckpointError::HistoryMismatch { height: checkpoint.height, origin })
                    }
                };
            }
            (LinkTarget::Pin(pin), _, Some(HistoryBlock::Recorded(block))) => {
                return pin.check_block(pin.height, block.block_id).map(Some);
            }
            // The headers of protocol version 1 are compared after the installation.
            (LinkTarget::Pin(_), _, Some(HistoryBlock::AncestorOf(_))) => return Ok(Some(true)),
            // Peers may have pruned the record since one of them proved it.
            (LinkTarget::Pin(_), Some(leaf), None) if pinned_leaf_hash == Some(leaf.hash) => {
                return Ok(Some(true));
            }
            (LinkTarget::Pin(pin), Some(_), None) => Some(SyncRequest::HistoryRecord(pin.height)),
        };
        if let Some(request) = request {
            self.send_request(env, request);
        }
        if env.now < self.progress_time + PROGRESS_TIMEOUT {
            return Ok(None);
        }
        self.supporters.iter().for_each(|&peer| env.record_failure(peer));
        Ok(Some(false))
    }

    fn send_request(&mut self, env: &mut Environment, request: SyncRequest) {
        if let Some(peer) = self.last_source.take() {
            env.send_request(peer, request);
        }
        if env.now >= self.next_search_time {
            self.next_search_time = env.now + SEARCH_INTERVAL;
            let mut peers = env.sample_peers_with_seeds(SEARCH_SAMPLE_SIZE);
            let index = env.sample_seed() as usize % self.supporters.len().max(1);
            peers.extend(self.supporters.get(index).filter(|&&peer| env.is_usable(peer)));
            peers.into_iter().for_each(|peer| env.send_request(peer, request));
        }
    }
}
