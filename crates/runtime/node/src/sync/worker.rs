//! The thread that connects the fetcher and the server to the network and the disk.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use dervanta_chain::{Chain, ChainError};
use dervanta_consensus::{Input, Message};
use dervanta_context::find_local_id;
use dervanta_membership::Identity;
use dervanta_node_core::{ConsensusInput, Executor, KeySetupInput, PeerMessage};
use dervanta_storage::SnapshotDownload;
use dervanta_sync::{
    Effect, Fetcher, LocalState, Offer, PinnedBlock, RequestQueue, SyncMessage, SyncRequest,
    verify_tip_certificate,
};
use dervanta_types::api::SnapshotProgress;
use dervanta_types::{ChainId, HistoryRecord, ValidatorId};
use parking_lot::Mutex;
use tracing::{info, warn};

use super::checkpoint_sources::CheckpointSources;
use super::server::{DiskRequest, Server};
use crate::host::ThreadHost;
use crate::mailbox::Event;

/// The fetcher's timeouts are seconds long, so it is polled and names no deadlines.
const POLL_INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct Worker {
    pub chain_id: ChainId,
    pub identity: Arc<Identity>,
    pub origin: Instant,
    pub host: Arc<ThreadHost>,
    pub chain: Arc<Chain>,
    pub executor: Arc<Mutex<Executor>>,
    pub fetcher: Fetcher,
    pub checkpoints: CheckpointSources,
    pub download: Option<SnapshotDownload>,
    pub requests: RequestQueue<DiskRequest>,
    pub server: Server,
}

impl Worker {
    /// Runs until a write fails or the chain contradicts the checkpoint.
    pub fn run_until_failure(mut self) -> Result<()> {
        loop {
            self.checkpoints.poll_checkpoints()?;
            if let Some(certificate) = self.checkpoints.trust_root.take_verified_certificate() {
                self.chain.head.publish_state_certificate(certificate)?;
            }
            self.chain.head.store_certified_states()?;
            let history_heights = self.chain.stored.list_repairable_history_heights();
            self.fetcher.request_history_record(self.origin.elapsed(), &history_heights);
            self.fetcher
                .request_results(self.origin.elapsed(), &self.chain.stored.list_damaged_results());
            let (local_state, trust_root) =
                (self.read_local_state(), &mut self.checkpoints.trust_root);
            self.requests.update_neighbours(&local_state.validators, local_state.local_id);
            let effects =
                self.fetcher.poll_effects(self.origin.elapsed(), trust_root, local_state)?;
            // A stored block verifies its parent, which may have arrived already.
            let has_repair = (effects.iter())
                .any(|effect| matches!(effect, Effect::RepairBlock(_) | Effect::RepairResults(..)));
            effects.into_iter().try_for_each(|effect| self.perform_effect(effect))?;
            self.serve_request();
            let poll_time =
                self.origin.elapsed() + if has_repair { Duration::ZERO } else { POLL_INTERVAL };
            let deadline = self.requests.get_next_deadline().unwrap_or(poll_time).min(poll_time);
            for event in self.host.sync_inbox.wait_for_events(self.origin + deadline) {
                if let Event::Frame { peer, priority, bytes } = event
                    && let Ok(message) = PeerMessage::decode(&bytes, priority)
                {
                    self.handle_message(peer, message)?;
                }
            }
        }
    }

    fn read_local_state(&self) -> LocalState {
        let (is_synced, damaged_heights) =
            (self.chain.head.is_synced(), self.chain.stored.get_damaged_heights());
        let state = self.chain.head.read_state();
        let height = state.tip.height;
        let validators = state.membership.get_validator_set(height.get_next()).clone();
        LocalState {
            local_id: find_local_id(&state.membership, &self.identity),
            height,
            is_synced,
            damaged_heights,
            validators,
            seeds: self.host.peers.list_seeds(),
        }
    }

    fn handle_message(&mut self, peer: ValidatorId, message: PeerMessage) -> Result<()> {
        let now = self.origin.elapsed();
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
                self.host.key_setup.post_input(KeySetupInput::Dealing(peer, dealing));
            }
            PeerMessage::Sync(SyncMessage::HistoryRecord(Some(record))) => {
                self.repair_history(peer, &record)?
            }
            PeerMessage::Sync(response) => {
                self.fetcher.handle_response(now, &mut self.checkpoints.trust_root, peer, response)
            }
            // The only other message that the driver passes on is a status that is ahead.
            _ => self.fetcher.record_claim(),
        }
        Ok(())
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

    fn serve_request(&mut self) {
        let now = self.origin.elapsed();
        self.server.release_unused_data(now);
        self.requests.defer_slow_peers(now, |peer| self.host.peers.get_unsent_bulk_bytes(peer));
        let Some((peer, request)) = self.requests.pop_request(now) else { return };
        let (response, cost_bytes) = self.server.answer_request(now, request);
        self.requests.charge_response(now, peer, cost_bytes);
        self.host.peers.send_message(&[peer], &response);
    }

    fn perform_effect(&mut self, effect: Effect) -> Result<()> {
        let diagnosis = &self.chain.diagnosis;
        match effect {
            Effect::SendRequest(peer, request) => {
                self.host
                    .peers
                    .send_message(&[peer], &PeerMessage::Sync(SyncMessage::Request(request)));
            }
            Effect::RequestBlock(peer, request) => {
                self.host
                    .peers
                    .send_message(&[peer], &PeerMessage::Consensus(Message::BlockRequest(request)));
            }
            Effect::BanPeer(peer, cause) => self.host.peers.ban_peer(peer, cause),
            Effect::StartDownload(Offer { height, manifest, .. }) => {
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
                self.host.mailbox.post_input(ConsensusInput::Replica(Input::HeightProven(height)));
            }
            Effect::DiscardDownload => {
                info!("discarding the snapshot download");
                self.download = None;
                diagnosis.set_snapshot_progress(None);
            }
            Effect::InstallSnapshot { offer, supporters } => {
                self.install_snapshot(&offer, &supporters)?;
                self.chain.diagnosis.set_snapshot_progress(None);
            }
            Effect::RepairResults(height, record) => {
                self.chain.stored.repair_results(height, &record)?
            }
            Effect::RepairBlock(block) => self.executor.lock().writer.repair_block(&block)?,
        }
        Ok(())
    }

    fn install_snapshot(&mut self, offer: &Offer, supporters: &[ValidatorId]) -> Result<()> {
        let download = self.download.take().context("no snapshot is staged")?;
        info!(height = offer.height.0, peer_count = supporters.len(), "verifying the snapshot");
        let result =
            self.chain.stored.verify_download(download, &offer.anchor).and_then(|snapshot| {
                if verify_tip_certificate(snapshot.get_state(), &self.chain_id) {
                    return Ok(snapshot);
                }
                let cause = "its validators did not sign the anchor's parent_certificate".into();
                Err(ChainError::InvalidSnapshot { anchor_height: offer.anchor.height, cause })
            });
        match result {
            Ok(snapshot) => {
                // With the lock held, no block can overtake the snapshot after this check.
                let mut executor = self.executor.lock();
                if offer.height <= self.chain.head.get_height() {
                    return Ok(());
                }
                let block = PinnedBlock { height: offer.height, block_id: offer.anchor.parent_id };
                if !self.chain.stored.may_install_snapshot(block) {
                    warn!(
                        height = offer.height.0,
                        stored_height = self.chain.stored.get_stored_height().0,
                        "awaiting a higher snapshot, since the unverified records up to \
                         stored_height do not include the block of this one"
                    );
                    self.fetcher.set_min_snapshot_height(offer.height.get_next());
                    return Ok(());
                }
                self.checkpoints.record_snapshot(block)?;
                executor.install_snapshot(snapshot)?;
                self.checkpoints.finish_snapshot(offer.height)
            }
            Err(error @ ChainError::InvalidSnapshot { .. }) => {
                warn!(event = "snapshot_rejected", %error, "rejecting a downloaded snapshot");
                self.fetcher.reject_snapshot(offer.height, supporters);
                Ok(())
            }
            Err(error) => Err(error.into()),
        }
    }
}
