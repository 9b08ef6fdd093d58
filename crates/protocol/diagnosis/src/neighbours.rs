//! Tells a paused chain from a node that is behind or cut off, by what its neighbours report.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use dervanta_consensus::RoundProgress;
use dervanta_types::api::*;
use dervanta_types::{Bitmap, Height, ValidatorId};

use super::explanation::STUCK_SYNC_ADVICE;

/// The connections and reported heights of a node's neighbours.
#[derive(Default)]
pub struct Neighbours {
    /// The final height that each neighbour has reported. Other peers are ignored.
    heights: BTreeMap<ValidatorId, Height>,
    connected_peers: BTreeSet<ValidatorId>,
    /// The expiry of each neighbour's report that it cannot vote.
    non_voting_expiries: BTreeMap<ValidatorId, Duration>,
}

impl Neighbours {
    /// Replaces the set of neighbours.
    pub fn set_peers(&mut self, neighbours: &[ValidatorId]) {
        let get_height = |peer| self.heights.get(peer).copied().unwrap_or_default();
        self.heights = neighbours.iter().map(|peer| (*peer, get_height(peer))).collect();
        self.non_voting_expiries.retain(|peer, _| self.heights.contains_key(peer));
    }

    /// Records whether `peer` is connected.
    pub fn handle_link_change(&mut self, peer: ValidatorId, is_connected: bool) {
        if is_connected {
            self.connected_peers.insert(peer);
        } else {
            self.connected_peers.remove(&peer);
        }
    }

    /// Records that `peer` has `height` in progress, and returns whether it is a neighbour.
    pub(super) fn handle_status(&mut self, peer: ValidatorId, height: Height) -> bool {
        let final_height = self.heights.get_mut(&peer);
        final_height.map(|held| *held = Height(height.0.saturating_sub(1))).is_some()
    }

    pub(super) fn contains_peer(&self, peer: ValidatorId) -> bool {
        self.heights.contains_key(&peer)
    }

    pub(super) fn iter_peers(&self) -> impl Iterator<Item = ValidatorId> {
        self.heights.keys().copied()
    }

    pub(super) fn count_peers(&self) -> usize {
        self.heights.len()
    }

    pub(super) fn is_connected(&self, peer: ValidatorId) -> bool {
        self.connected_peers.contains(&peer)
    }

    /// Returns the median final height of the connected neighbours, if the node is below it. A
    /// minority of them thus cannot make a paused node look as if it were behind.
    pub(super) fn find_target_height(&self, progress: &RoundProgress) -> Option<Height> {
        let mut heights: Vec<_> = (self.heights.iter())
            .filter_map(|(&peer, &height)| self.is_connected(peer).then_some(height))
            .collect();
        heights.sort_unstable();
        let median_height = heights.get(heights.len().saturating_sub(1) / 2).copied();
        median_height.filter(|&median| median >= progress.height)
    }

    /// Records that `peer` cannot vote until `expiry`.
    pub(super) fn record_non_voting_peer(&mut self, peer: ValidatorId, expiry: Duration) {
        if self.heights.contains_key(&peer) {
            self.non_voting_expiries.insert(peer, expiry);
        }
    }

    pub(super) fn list_connected_peers(&self) -> Vec<ValidatorId> {
        self.heights.keys().copied().filter(|peer| self.connected_peers.contains(peer)).collect()
    }

    /// Returns the positions of the `peers` that are connected and can vote.
    pub(super) fn find_available_peers(&self, now: Duration, peers: &[ValidatorId]) -> Bitmap {
        let is_available = |peer| {
            self.connected_peers.contains(peer)
                && self.non_voting_expiries.get(peer).is_none_or(|&expiry| now >= expiry)
        };
        (0..peers.len()).filter(|&position| is_available(&peers[position])).collect()
    }

    /// Returns a diagnosis without message, reason or shortfalls.
    pub(super) fn classify_progress(
        &self,
        progress: &RoundProgress,
        is_synced: bool,
        snapshot: Option<SnapshotProgress>,
    ) -> DiagnosisResponse {
        let height = Height(progress.height.0 - 1);
        let connected_count = self.list_connected_peers().len();
        let target_height = self.find_target_height(progress);
        let is_current = progress.is_live || is_synced;
        let state = if is_current && !progress.is_stalled {
            NodeState::Running
        } else if snapshot.is_some() || target_height.is_some() || !progress.is_stalled {
            NodeState::Syncing
        } else if connected_count == 0 && !self.heights.is_empty() {
            NodeState::Disconnected
        } else {
            NodeState::Paused
        };
        let stage = match snapshot {
            Some(download) if download.received_chunk_count < download.chunk_count => {
                SyncStage::SnapshotDownload
            }
            Some(_) => SyncStage::SnapshotVerification,
            None if target_height.is_some() => SyncStage::Blocks,
            None => SyncStage::Waiting,
        };
        let target_height = target_height.max(snapshot.map(|download| download.height));
        let is_stuck = stage == SyncStage::Blocks && progress.is_stalled;
        DiagnosisResponse {
            height,
            advice: is_stuck.then(|| STUCK_SYNC_ADVICE.to_owned()),
            state,
            block_age_ms: progress.block_age.as_millis() as u64,
            view: progress.view,
            participation: progress.participation,
            neighbour_count: self.heights.len() as u32,
            connected_neighbour_count: connected_count as u32,
            sync: (state == NodeState::Syncing).then_some(SyncProgress {
                stage,
                target_height,
                snapshot,
            }),
            ..DiagnosisResponse::default()
        }
    }
}
