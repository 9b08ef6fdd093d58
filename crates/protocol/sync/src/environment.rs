//! What the parts of the [`Fetcher`](crate::fetcher::Fetcher) share: time, peers and effects.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use dervanta_crypto::{Hash, Sampler};
use dervanta_overlay::{BAN_DURATION, BanCause, UNREGISTERED_ID};
use dervanta_transfer::BlockRequest;
use dervanta_types::{FinalBlock, Height, ValidatorId};

use crate::PinnedBlock;
use crate::message::{SnapshotOffer, SyncRequest};

/// A failure that proves no fault excludes the peer only briefly and only from synchronization.
const FAILURE_EXCLUSION: Duration = Duration::from_secs(30);

/// An effect that the host carries out, in order.
#[derive(Debug)]
pub enum Effect {
    /// Sends a request to a peer.
    SendRequest(ValidatorId, SyncRequest),
    /// Asks a peer for a piece of a final block.
    RequestBlock(ValidatorId, BlockRequest),
    /// Disconnects a faulty peer.
    BanPeer(ValidatorId, BanCause),
    /// Tells consensus that a block of this height is proven to be final.
    ReportFinalHeight(Height),
    /// Stages an empty snapshot, and discards the one that was staged.
    StartDownload(SnapshotOffer),
    /// Stores a chunk that matches the manifest.
    WriteChunk(usize, Bytes),
    /// Discards the staged snapshot.
    DiscardDownload,
    /// Verifies the staged snapshot against its anchor and installs it. If it is invalid, the
    /// host calls `Fetcher::reject_snapshot` with `supporters`.
    InstallSnapshot {
        /// The offer of the snapshot.
        offer: SnapshotOffer,
        /// The peers that made it.
        supporters: Vec<ValidatorId>,
    },
    /// Records the ID that the pending checkpoints require at a height above the tip.
    RecordProvenBlock(PinnedBlock),
    /// Executes the block after the tip, which a checkpoint has proven.
    ExecuteBlock(FinalBlock),
    /// Stores a verified block in place of a damaged one.
    RepairBlock(FinalBlock),
    /// Stores the verified results record of a height in place of a damaged one.
    RepairResults(Height, Vec<u8>),
}

pub(crate) struct Environment {
    pub now: Duration,
    pub effects: Vec<Effect>,
    /// The validators that may be asked, which may include `local_id`.
    pub validators: Arc<[ValidatorId]>,
    /// They may be asked too, because the validators of an old state can all be gone.
    pub seeds: Vec<ValidatorId>,
    /// It changes when the node's bond becomes final.
    pub local_id: ValidatorId,
    sampler: Sampler,
    exclusion_ends: BTreeMap<ValidatorId, Duration>,
}

impl Environment {
    pub fn new(seed: Hash) -> Self {
        let (now, effects, validators, seeds, exclusion_ends) = Default::default();
        Self {
            now,
            effects,
            validators,
            seeds,
            local_id: UNREGISTERED_ID,
            sampler: Sampler::new(seed),
            exclusion_ends,
        }
    }

    pub fn is_usable(&self, peer: ValidatorId) -> bool {
        peer != self.local_id && self.exclusion_ends.get(&peer).is_none_or(|&end| end <= self.now)
    }

    /// Returns the usable validators and seeds.
    pub fn iter_peers(&self) -> impl Iterator<Item = ValidatorId> {
        let seeds = self.seeds.iter().filter(|seed| !self.validators.contains(seed));
        self.validators.iter().chain(seeds).copied().filter(|&peer| self.is_usable(peer))
    }

    /// Returns the usable seeds, and up to `count` usable peers. No peer can influence the choice.
    pub fn sample_peers_with_seeds(&mut self, count: usize) -> BTreeSet<ValidatorId> {
        let peers = Vec::from_iter(self.iter_peers());
        let indices = self.sampler.sample_distinct(peers.len() as u64, count);
        let seeds = self.seeds.iter().copied().filter(|&seed| self.is_usable(seed));
        indices.into_iter().map(|index| peers[index as usize]).chain(seeds).collect()
    }

    pub fn sample_seed(&mut self) -> u64 {
        self.sampler.sample_below(u64::MAX)
    }

    pub fn send_request(&mut self, peer: ValidatorId, request: SyncRequest) {
        self.effects.push(Effect::SendRequest(peer, request));
    }

    pub fn ban_peer(&mut self, peer: ValidatorId, cause: BanCause) {
        self.exclude_peer(peer, BAN_DURATION);
        self.effects.push(Effect::BanPeer(peer, cause));
    }

    pub fn record_failure(&mut self, peer: ValidatorId) {
        self.exclude_peer(peer, FAILURE_EXCLUSION);
    }

    fn exclude_peer(&mut self, peer: ValidatorId, duration: Duration) {
        let end = self.exclusion_ends.entry(peer).or_default();
        *end = (self.now + duration).max(*end);
    }
}
