//! A validator that takes no part in consensus, and only attacks synchronization.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use dervanta_chain::genesis::Genesis;
use dervanta_consensus::{Message, Status};
use dervanta_crypto::hash_bytes;
use dervanta_network::{Handler, Network, PeerId, Priority};
use dervanta_node::{NodeOptions, PeerMessage};
use dervanta_storage::{SNAPSHOT_CHUNK_BYTES, SnapshotManifest};
use dervanta_sync::{ChunkId, Offers, SyncMessage, SyncRequest};
use dervanta_transfer::BlockRequest;
use dervanta_types::Height;

use crate::transport::create_transport_config;

/// One chunk request in this interval exceeds a server's whole budget.
const REQUEST_INTERVAL: Duration = Duration::from_millis(100);
const FALSE_CHUNK_COUNT: usize = 128;
/// This much of the end of the true first chunk is replaced.
const REPLACED_BYTES: usize = 64;
const MAX_QUEUED_MESSAGE_COUNT: usize = 64;
static FILLER_CHUNK: [u8; SNAPSHOT_CHUNK_BYTES] = [1; SNAPSHOT_CHUNK_BYTES];

/// How the peer treats a node that syncs. It always floods the other validators with requests.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum SyncFault {
    /// Offers the true snapshots, and sends no chunk or block
    Stall,
    /// Offers the true snapshots, and sends false chunks
    FalseChunks,
    /// Offers a true anchor with 128 MiB that start like its snapshot
    FalseSnapshot,
}

struct Inbox(mpsc::SyncSender<(PeerId, PeerMessage)>);

impl Handler for Inbox {
    fn handle_message(&self, peer: PeerId, priority: Priority, bytes: Bytes) {
        if let Ok(message) = PeerMessage::decode(&bytes, priority) {
            _ = self.0.try_send((peer, message));
        }
    }

    fn handle_link_change(&self, _: PeerId, _: bool) {}
}

struct SyncPeer {
    fault: SyncFault,
    network: Network,
    /// The last answer of another validator, with only its newest snapshot.
    received_offers: Option<Offers>,
    /// The answer to a survey, and the first chunk that goes with it.
    served_snapshot: Option<(Offers, Bytes)>,
}

/// Takes the place of the genesis validator of `options`, until the process ends.
pub fn run_sync_peer(options: &NodeOptions, fault: SyncFault) -> Result<()> {
    let config = create_transport_config(options, &Genesis::open(&options.genesis)?)?;
    let validators = Vec::from_iter(config.peers.keys().copied());
    let (sender, receiver) = mpsc::sync_channel(MAX_QUEUED_MESSAGE_COUNT);
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let network = runtime.block_on(Network::start(config, Arc::new(Inbox(sender))))?;
    let mut peer = SyncPeer { fault, network, received_offers: None, served_snapshot: None };
    let mut round_index = 0;
    loop {
        round_index += 1;
        validators.iter().for_each(|&validator| peer.send_requests(validator, round_index));
        let deadline = Instant::now() + REQUEST_INTERVAL;
        while let Some(timeout) = deadline.checked_duration_since(Instant::now())
            && let Ok((sender, message)) = receiver.recv_timeout(timeout)
        {
            peer.handle_message(sender, message);
        }
    }
}

impl SyncPeer {
    /// A server answers the oldest of a peer's newest requests, so their order must vary.
    fn send_requests(&self, validator: PeerId, round_index: usize) {
        let wrap_request = |request| PeerMessage::Sync(SyncMessage::Request(request));
        let mut requests = vec![wrap_request(SyncRequest::Offers {
            tip_height: Height(0),
            trusted_height: Height(0),
            pinned_height: None,
        })];
        if let Some(offers) = &self.received_offers {
            let height = offers.snapshots[0].height;
            requests.push(wrap_request(SyncRequest::Chunk(ChunkId { height, index: 0 })));
            requests
                .push(PeerMessage::Consensus(Message::BlockRequest(BlockRequest::Part(height, 0))));
        }
        let offset = round_index % requests.len();
        requests.rotate_left(offset);
        requests.into_iter().for_each(|request| self.send_message(validator, request));
    }

    fn handle_message(&mut self, peer: PeerId, message: PeerMessage) {
        match message {
            PeerMessage::Sync(SyncMessage::Offers(mut offers)) => {
                offers.snapshots.truncate(1);
                // Only a faulty peer claims to retain height 0.
                if !offers.snapshots.is_empty() && offers.oldest_height > Height(0) {
                    self.received_offers = Some(offers);
                }
            }
            PeerMessage::Sync(SyncMessage::Chunk(id, Some(chunk))) => {
                self.update_snapshot(id.height, &chunk)
            }
            request => {
                if let Some(response) = self.answer_request(request) {
                    self.send_message(peer, response);
                }
            }
        }
    }

    fn update_snapshot(&mut self, height: Height, true_chunk: &[u8]) {
        let offers = self.received_offers.clone();
        let Some(mut offers) = offers.filter(|offers| offers.snapshots[0].height == height) else {
            return;
        };
        offers.oldest_height = Height(0);
        let mut chunk = true_chunk[..true_chunk.len().saturating_sub(REPLACED_BYTES)].to_vec();
        chunk.extend_from_slice(&FILLER_CHUNK[chunk.len()..]);
        if self.fault == SyncFault::FalseSnapshot {
            // The first snapshot stays, so that a download of it can finish.
            if self.served_snapshot.is_some() {
                return;
            }
            let mut chunk_hashes = vec![hash_bytes(&[&chunk]).0];
            chunk_hashes.resize(FALSE_CHUNK_COUNT, hash_bytes(&[&FILLER_CHUNK]).0);
            let size_bytes = (FALSE_CHUNK_COUNT * SNAPSHOT_CHUNK_BYTES) as u64;
            offers.snapshots[0].manifest = Arc::new(SnapshotManifest { size_bytes, chunk_hashes });
        }
        self.served_snapshot = Some((offers, chunk.into()));
    }

    fn answer_request(&self, request: PeerMessage) -> Option<PeerMessage> {
        let (offers, first_chunk) = self.served_snapshot.as_ref()?;
        let height = offers.snapshots[0].anchor.height;
        match request {
            PeerMessage::Consensus(Message::Status(status)) if status.height < height => {
                let status = Status { height, oldest_height: Height(0), ..status };
                Some(PeerMessage::Consensus(Message::Status(status)))
            }
            PeerMessage::Sync(SyncMessage::Request(SyncRequest::Offers { .. })) => {
                Some(PeerMessage::Sync(SyncMessage::Offers(offers.clone())))
            }
            PeerMessage::Sync(SyncMessage::Request(SyncRequest::Chunk(id)))
                if self.fault != SyncFault::Stall =>
            {
                let chunk = if id.index == 0 {
                    first_chunk.clone()
                } else {
                    Bytes::from_static(&FILLER_CHUNK)
                };
                Some(PeerMessage::Sync(SyncMessage::Chunk(id, Some(chunk))))
            }
            _ => None,
        }
    }

    fn send_message(&self, peer: PeerId, message: PeerMessage) {
        if message.expects_bulk_response() {
            self.network.expect_bulk_messages(peer);
        }
        self.network.send(peer, message.get_priority(), message.encode());
    }
}
