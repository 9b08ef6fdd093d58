//! Connects the fetcher and the server to the disk and the operator's checkpoints.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use dervanta_chain::{Chain, ChainError, VerifiedSnapshot};
use dervanta_consensus::Message;
use dervanta_context::find_local_id;
use dervanta_crypto::Hash;
use dervanta_crypto::dkg::Dealing;
use dervanta_membership::Identity;
use dervanta_overlay::BanCause;
use dervanta_storage::{SnapshotDownload, StoragePath};
use dervanta_sync::{
    Effect, Fetcher, FetcherConfig, LeafRun, LocalState, RequestQueue, SnapshotOffer, SyncMessage,
    SyncRequest, verify_tip_certificate,
};
use dervanta_types::api::SnapshotProgress;
use dervanta_types::{Checkpoint, FinalBlock, Header, Height, HistoryRecord, ValidatorId};
use tracing::{info, warn};

use super::checkpoint_sources::{CheckpointConfig, CheckpointSources};
use super::server::{DiskRequest, Server};
use crate::key_setup::FileStore;
use crate::wire::PeerMessage;

/// The fetcher's timeouts are seconds long, so it is polled and names no deadlines.
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The settings of a [`SyncService`].
pub(crate) struct SyncConfig {
    pub identity: Arc<Identity>,
    pub checkpoints: CheckpointConfig,
    /// It holds the operator's confirmation of a pause.
    pub key_directory: StoragePath,
    /// Whether the node has an index history or a published history to protect.
    pub has_index: bool,
    /// Seeds the choice of peers.
    pub seed: Hash,
}

/// What the host carries out, in order, before the next poll.
pub(crate) enum SyncOutput {
    Send(ValidatorId, PeerMessage),
    BanPeer(ValidatorId, BanCause),
    /// Tells consensus that a block of this height is final.
    ReportFinalHeight(Height),
    /// Passes a peer's response to the key setup.
    DeliverDealing(ValidatorId, Option<Arc<Dealing>>),
    /// Requests the checkpoint URLs, and later passes the result to [`SyncService::handle_checkpoint`].
    DownloadCheckpoint,
    InstallSnapshot(Box<VerifiedSnapshot>),
    ExecuteBlock(FinalBlock),
    RepairBlock(FinalBlock),
}

/// Both sides of synchronization. Times are monotonic, and measured from its start.
pub(crate) struct SyncService {
    identity: Arc<Identity>,
    chain: Arc<Chain>,
    fetcher: Fetcher,
    checkpoints: CheckpointSources,
    download: Option<SnapshotDownload>,
    /// The complete download, until it is compared with the pending checkpoints.
    unlinked_snapshot: Option<Box<VerifiedSnapshot>>,
    requests: RequestQueue<DiskRequest>,
    server: Server,
    outputs: Vec<SyncOutput>,
    /// The highest checkpoint that consensus has been told of.
    reported_height: Height,
    next_poll_time: Duration,
}

impl SyncService {
    /// Fails if the chain contradicts a checkpoint, or nothing can replace an expired genesis.
    pub fn start(chain: Arc<Chain>, group_store: FileStore, config: SyncConfig) -> Result<Self> {
        let (state, pinned_block) = (chain.head.read_state(), config.checkpoints.pinned_block);
        let round_interval_ms = chain.head.get_genesis().header.parameters.round_interval_ms;
        let fetcher = Fetcher::new(FetcherConfig {
            height: state.tip.height,
            identity_key: config.identity.signing_key.get_public_key(),
            is_archive: chain.stored.is_archive(),
            has_index: config.has_index,
            round_interval: Duration::from_millis(round_interval_ms),
            pinned_block,
            // No snapshot jumps over a block below the tip, which the checkpoint sources verify.
            is_pinned_block_confirmed: pinned_block
                .is_some_and(|pin| pin.height <= state.tip.height),
            seed: config.seed,
        });
        let mut checkpoints =
            CheckpointSources::new(chain.clone(), config.checkpoints, config.key_directory);
        checkpoints.check_start()?;
        Ok(Self {
            identity: config.identity,
            server: Server::new(chain.clone(), group_store),
            chain,
            fetcher,
            checkpoints,
            download: None,
            unlinked_snapshot: None,
            requests: RequestQueue::default(),
            outputs: Vec::new(),
            reported_height: state.tip.height,
            next_poll_time: Duration::ZERO,
        })
    }

    /// Handles the result of [`SyncOutput::DownloadCheckpoint`].
    pub fn handle_checkpoint(&mut self, result: Result<Checkpoint>) -> Result<()> {
        self.checkpoints.handle_download(result)
    }

    /// Returns a trusted checkpoint above the tip, whose history proves the blocks up to it.
    pub fn find_target(&self) -> Option<Checkpoint> {
        self.checkpoints.trust_root.find_target()
    }

    /// Returns the time of the next poll, unless an input comes first.
    pub fn get_next_deadline(&self) -> Duration {
        self.requests.get_next_deadline().unwrap_or(Duration::MAX).min(self.next_poll_time)
    }

    /// Does what is due, and returns all outputs since the last poll. `get_unsent_bytes` returns the
    /// size of the responses in a peer's send queue. An error stops the node.
    pub fn poll_outputs(
        &mut self,
        now: Duration,
        seeds: Vec<ValidatorId>,
        get_unsent_bytes: impl Fn(ValidatorId) -> usize,
    ) -> Result<Vec<SyncOutput>> {
        let descendant = self.checkpoints.get_pin_descendant();
        if let Some(block_id) = self.fetcher.poll_pinned_ancestor(now, descendant) {
            self.checkpoints.compare_pinned_block(block_id)?;
        }
        self.checkpoints.poll_checkpoints()?;
        let head = &self.chain.head;
        self.fetcher.request_links(now, head.get_pending_checkpoints(), &head.read_state());
        self.poll_unlinked_snapshot()?;
        let (local_state, trust_root) =
            (self.read_local_state(seeds), &mut self.checkpoints.trust_root);
        if let Some(certificate) = trust_root.take_verified_certificate() {
            self.chain.head.publish_state_certificate(certificate)?;
        }
        self.chain.head.store_certified_states()?;
        if self.checkpoints.downloaded_height > self.reported_height {
            self.reported_height = self.checkpoints.downloaded_height;
            self.outputs.push(SyncOutput::ReportFinalHeight(self.reported_height));
        }
        if self.checkpoints.urls.start_due_request(now) {
            self.outputs.push(SyncOutput::DownloadCheckpoint);
        }
        let stored = &self.chain.stored;
        let records = stored
            .list_repairable_history_heights()
            .into_iter()
            .chain(self.checkpoints.get_uncompared_height())
            .map(SyncRequest::HistoryRecord);
        let leaves =
            stored.list_repairable_leaf_heights().into_iter().map(SyncRequest::HistoryLeaves);
        let blocks = stored
            .list_block_gaps()
            .into_iter()
            .map(|gap| SyncRequest::LastBlock(Height(*gap.end())));
        self.fetcher.request_history(now, records.chain(leaves).chain(blocks).collect());
        self.fetcher.request_results(now, &stored.list_damaged_results());
        let importable_heights = Vec::from_iter(stored.get_importable_heights());
        (self.fetcher).request_imports(now, &importable_heights, |height| {
            stored.read_max_results_bytes(height)
        });
        self.requests.update_neighbours(&local_state.validators, local_state.local_id);
        let effects =
            self.fetcher.poll_effects(now, &mut self.checkpoints.trust_root, local_state)?;
        // A stored block verifies its neighbour, which may have arrived already.
        let has_stored = effects.iter().any(|effect| {
            matches!(
                effect,
                Effect::ExecuteBlock(_) | Effect::RepairBlock(_) | Effect::RepairResults(..)
            )
        });
        self.next_poll_time = if has_stored { now } else { now + POLL_INTERVAL };
        let (tip_height, mut old_blocks) = (self.chain.head.get_height(), Vec::new());
        for effect in effects {
            match effect {
                // Their write needs no executor, and so delays no new block.
                Effect::RepairBlock(block) if block.get_height() < tip_height => {
                    old_blocks.push(block)
                }
                effect => self.perform_effect(effect)?,
            }
        }
        if !old_blocks.is_empty() {
            self.chain.stored.repair_blocks(old_blocks)?;
        }
        // A read error can have hidden this block from recovery, and no peer may hold it.
        if !self.chain.head.is_synced() && self.chain.stored.has_unexecuted_block() {
            let block = self.chain.stored.load_unexecuted_block();
            self.outputs.extend(block.map(SyncOutput::ExecuteBlock));
        }
        self.requests.defer_slow_peers(now, get_unsent_bytes);
        self.serve_request(now);
        Ok(std::mem::take(&mut self.outputs))
    }

    fn read_local_state(&self, seeds: Vec<ValidatorId>) -> LocalState {
        let (is_synced, stored) = (self.chain.head.is_synced(), &self.chain.stored);
        // Such a block splits its gap, whose lower part is then filled like any other.
        let inner_heights = self
            .fetcher
            .iter_claimed_heights()
            .filter(|&height| stored.has_record_without_block(height));
        let damaged_heights =
            Vec::from_iter(BTreeSet::from_iter(inner_heights.chain(stored.get_damaged_heights())));
        let state = self.chain.head.read_state();
        let height = state.tip.height;
        let validators = state.membership.get_validator_set(height.get_next()).clone();
        LocalState {
            local_id: find_local_id(&state.membership, &self.identity),
            height,
            is_synced,
            damaged_heights,
            validators,
            seeds,
        }
    }

    /// Handles a sync message, a block's request or response, or a status that is ahead.
    pub fn handle_message(
        &mut self,
        now: Duration,
        peer: ValidatorId,
        message: PeerMessage,
    ) -> Result<()> {
        match message {
            PeerMessage::Sync(SyncMessage::Request(request)) => {
                self.queue_request(now, peer, DiskRequest::Sync(request));
            }
            PeerMessage::Consensus(Message::BlockRequest(request)) => {
                self.queue_request(now, peer, DiskRequest::Block(request));
            }
            PeerMessage::Consensus(Message::BlockResponse(response)) => {
                self.fetcher.handle_block_response(now, peer, response);
            }
            PeerMessage::Sync(SyncMessage::Dealing(dealing)) => {
                self.outputs.push(SyncOutput::DeliverDealing(peer, dealing));
            }
            PeerMessage::Sync(response) => {
                match &response {
                    SyncMessage::HistoryRecord(Some(record)) => {
                        self.checkpoints.handle_history_record(record)?;
                        self.repair_history(peer, record)?
                    }
                    SyncMessage::HistoryLeaves(Some(run)) => {
                        self.repair_leaves(peer, run.clone())?
                    }
                    _ => {}
                }
                self.fetcher.handle_response(now, &mut self.checkpoints.trust_root, peer, response)
            }
            // The only other message that the driver passes on is a status that is ahead.
            _ => self.record_claim(),
        }
        Ok(())
    }

    /// Records that some peer claims to be ahead.
    pub fn record_claim(&mut self) {
        self.fetcher.record_claim();
    }

    fn queue_request(&mut self, now: Duration, peer: ValidatorId, request: DiskRequest) {
        let state = self.chain.head.read_state();
        let key = state.membership.get_validator(peer).map(|validator| validator.identity_key);
        self.requests.push_request(now, peer, key, request);
    }

    /// Damage usually covers consecutive records, so a peer that had one is asked for the previous.
    fn repair_history(&mut self, peer: ValidatorId, record: &HistoryRecord) -> Result<()> {
        if self.chain.stored.repair_history_record(record)?
            && let Some(height) = record.get_height().get_previous()
            && self.chain.stored.is_history_damaged(height)
        {
            self.perform_effect(Effect::SendRequest(peer, SyncRequest::HistoryRecord(height)))?;
        }
        Ok(())
    }

    /// A peer that had one run is asked for the previous one too.
    fn repair_leaves(&mut self, peer: ValidatorId, run: LeafRun) -> Result<()> {
        let (stored, height) = (&self.chain.stored, Height(run.get_heights().start() - 1));
        if stored.repair_leaves(run)? && stored.list_repairable_leaf_heights().contains(&height) {
            self.perform_effect(Effect::SendRequest(peer, SyncRequest::HistoryLeaves(height)))?;
        }
        Ok(())
    }

    fn serve_request(&mut self, now: Duration) {
        self.server.release_unused_data(now);
        let Some((peer, request)) = self.requests.pop_request(now) else { return };
        let (response, cost_bytes) = self.server.answer_request(now, request);
        self.requests.charge_response(now, peer, cost_bytes);
        self.outputs.push(SyncOutput::Send(peer, response));
    }

    fn perform_effect(&mut self, effect: Effect) -> Result<()> {
        let (diagnosis, outputs) = (&self.chain.diagnosis, &mut self.outputs);
        match effect {
            Effect::SendRequest(peer, request) => {
                outputs
                    .push(SyncOutput::Send(peer, PeerMessage::Sync(SyncMessage::Request(request))));
            }
            Effect::RequestBlock(peer, request) => {
                let message = PeerMessage::Consensus(Message::BlockRequest(request));
                outputs.push(SyncOutput::Send(peer, message));
            }
            Effect::BanPeer(peer, cause) => outputs.push(SyncOutput::BanPeer(peer, cause)),
            Effect::StartDownload(SnapshotOffer { height, manifest, .. }) => {
                info!(
                    height = height.0,
                    size_bytes = manifest.size_bytes,
                    "downloading a snapshot"
                );
                self.download =
                    Some(self.chain.stored.begin_download(height, (*manifest).clone())?);
                diagnosis.set_snapshot_progress(Some(SnapshotProgress {
                    height,
                    received_chunk_count: 0,
                    chunk_count: manifest.chunk_hashes.len() as u32,
                    received_bytes: 0,
                    size_bytes: manifest.size_bytes,
                }));
            }
            Effect::WriteChunk(index, chunk) => {
                let download = self.download.as_mut().context("no snapshot is staged")?;
                download.write_chunk(index, &chunk)?;
                diagnosis.record_snapshot_chunk(chunk.len());
            }
            Effect::ReportFinalHeight(height) => {
                outputs.push(SyncOutput::ReportFinalHeight(height))
            }
            Effect::DiscardDownload => {
                info!("discarding the snapshot download");
                self.download = None;
                diagnosis.set_snapshot_progress(None);
            }
            Effect::InstallSnapshot { offer, supporters } => {
                self.install_snapshot(&offer, &supporters)?;
                if self.unlinked_snapshot.is_none() {
                    self.chain.diagnosis.set_snapshot_progress(None);
                }
            }
            Effect::RecordProvenBlock(block) => self.chain.head.record_proven_block(block),
            Effect::RepairResults(height, record) => {
                self.chain.stored.repair_results(height, &record)?
            }
            Effect::RepairBlock(block) => outputs.push(SyncOutput::RepairBlock(block)),
            Effect::ExecuteBlock(block) => outputs.push(SyncOutput::ExecuteBlock(block)),
        }
        Ok(())
    }

    /// Installs the verified snapshot once it is known to be on the chain of the pending checkpoints.
    fn poll_unlinked_snapshot(&mut self) -> Result<()> {
        let Some(snapshot) = self.unlinked_snapshot.take() else { return Ok(()) };
        let height = snapshot.get_height();
        match self.fetcher.poll_snapshot_link()? {
            None => {
                self.unlinked_snapshot = Some(snapshot);
                return Ok(());
            }
            Some(true) => {
                if self.fetcher.has_proven_pinned_block() {
                    self.checkpoints.record_snapshot(height)?;
                }
                self.outputs.push(SyncOutput::InstallSnapshot(snapshot));
            }
            Some(false) => {
                let message = "discarding a snapshot that no peer links to the pending checkpoint";
                warn!(event = "snapshot_rejected", height = height.0, message);
                self.fetcher.reject_snapshot(height, &[]);
            }
        }
        self.chain.diagnosis.set_snapshot_progress(None);
        Ok(())
    }

    fn install_snapshot(
        &mut self,
        offer: &SnapshotOffer,
        supporters: &[ValidatorId],
    ) -> Result<()> {
        let download = self.download.take().context("no snapshot is staged")?;
        info!(height = offer.height.0, peer_count = supporters.len(), "verifying the snapshot");
        match verify_snapshot(&self.chain, download, &offer.anchor) {
            Ok(snapshot) => {
                self.fetcher.link_snapshot(offer, supporters, snapshot.get_state());
                self.unlinked_snapshot = Some(Box::new(snapshot));
                self.poll_unlinked_snapshot()
            }
            Err(error @ ChainError::InvalidSnapshot { .. }) => {
                warn!(event = "snapshot_rejected", %error, "rejecting a downloaded snapshot");
                self.fetcher.reject_snapshot(offer.height, supporters);
                Ok(())
            }
            Err(error @ ChainError::DamagedDownload(_)) => {
                warn!(%error, "downloading the snapshot again");
                self.fetcher.reject_snapshot(offer.height, &[]);
                Ok(())
            }
            Err(error) => Err(error.into()),
        }
    }
}

/// Checks a complete `download` against the final header `anchor`, with its parent certificate.
pub(super) fn verify_snapshot(
    chain: &Chain,
    download: SnapshotDownload,
    anchor: &Header,
) -> Result<VerifiedSnapshot, ChainError> {
    let snapshot = chain.stored.verify_download(download, anchor)?;
    if verify_tip_certificate(snapshot.get_state(), &chain.head.get_genesis().chain_id) {
        return Ok(snapshot);
    }
    let cause = "its validators did not sign the anchor's parent_certificate".into();
    Err(ChainError::InvalidSnapshot { anchor_height: anchor.height, cause })
}
