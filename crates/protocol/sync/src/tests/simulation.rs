//! One fetcher and its peers, in virtual time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use dervanta_block_fixture::{PLACEHOLDER_SIGNATURE, create_block};
use dervanta_crypto::{BlsSignature, Ed25519PublicKey, Hash, Sampler, hash_bytes};
use dervanta_overlay::UNREGISTERED_ID;
use dervanta_transfer::{BlockPiece, BlockRequest, FinalityVerdict, answer_from_block};
use dervanta_types::*;

use super::flooded_server::{FloodedServer, create_identity_key};
use crate::download::MAX_MINORITY_CHUNK_COUNT;
use crate::environment::Effect;
use crate::fetcher::{Fetcher, FetcherConfig, LocalState};
use crate::message::{BlockProof, ChunkId, Offers, SnapshotOffer, SyncMessage, SyncRequest};
use crate::request_queue::REQUEST_LIFETIME;
use crate::trust::FinalityVerifier;
use crate::{CheckpointError, PinnedBlock};

const CHUNK_COUNT: usize = 12;
/// 4.4 GB of chunks whose contents repeat.
pub const LARGE_CHUNK_COUNT: usize = MAX_MINORITY_CHUNK_COUNT + 100;
const STEP: Duration = Duration::from_millis(100);
const ROUND_INTERVAL: Duration = Duration::from_secs(1);
const VALID_SIGNATURE: BlsSignature = PLACEHOLDER_SIGNATURE;
/// Chunks are windows of these bytes, so that the tests allocate none.
static PAYLOAD: [u8; SNAPSHOT_CHUNK_BYTES + 2 * CHUNK_COUNT] = {
    let mut bytes = [0; SNAPSHOT_CHUNK_BYTES + 2 * CHUNK_COUNT];
    bytes[2 * CHUNK_COUNT] = 1;
    bytes
};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Behavior {
    Correct,
    Silent,
    /// Offers the true manifest and sends no chunk.
    Stalling,
    /// Sends chunks and block bodies that do not match their hashes.
    WrongContent,
    /// Serves a consistent but false snapshot under a true anchor.
    FalseManifest,
    /// As `FalseManifest`, and sends each chunk just before its timeout.
    SlowFalseManifest,
    ForgedCertificate,
    /// Serves a consistent but false snapshot of [`LARGE_CHUNK_COUNT`] chunks.
    OversizedManifest,
}

enum Response {
    Sync(SyncMessage),
    Block(BlockPiece),
}

pub struct StubVerifier;

impl FinalityVerifier for StubVerifier {
    fn verify_certificate(&mut self, _: &Header, certificate: &Certificate) -> FinalityVerdict {
        if certificate.signature == VALID_SIGNATURE {
            FinalityVerdict::Proven
        } else {
            FinalityVerdict::Invalid
        }
    }

    fn has_bonded_validators(&self) -> bool {
        true
    }

    fn verify_block_proof(&self, height: Height, _: &BlockProof) -> Option<BlockId> {
        Some(create_block(height).block.header.compute_id())
    }

    fn verify_ancestor_proof(&self, _: Height, _: &BlockProof) -> bool {
        false
    }

    fn find_block_id(&self, _: Height) -> Option<BlockId> {
        None
    }

    fn get_target_height(&self) -> Option<Height> {
        None
    }

    fn find_stored_certificate(&self, _: &Header) -> Option<Certificate> {
        None
    }

    fn select_root(&mut self) -> Height {
        Height(0)
    }

    fn apply_certification(&mut self, _: &Certification) -> bool {
        false
    }
}

fn get_chunk(index: usize, is_true: bool) -> Bytes {
    let offset = index % CHUNK_COUNT + if is_true { 0 } else { CHUNK_COUNT };
    Bytes::from_static(&PAYLOAD[offset..offset + SNAPSHOT_CHUNK_BYTES])
}

pub fn create_manifest(is_true: bool, chunk_count: usize) -> Arc<SnapshotManifest> {
    let hashes = (0..CHUNK_COUNT).map(|index| hash_bytes(&[&get_chunk(index, is_true)]).0);
    let chunk_hashes = Vec::from_iter(hashes).into_iter().cycle().take(chunk_count).collect();
    Arc::new(SnapshotManifest {
        size_bytes: (chunk_count * SNAPSHOT_CHUNK_BYTES) as u64,
        chunk_hashes,
    })
}

pub static LARGE_MANIFEST: LazyLock<Arc<SnapshotManifest>> =
    LazyLock::new(|| create_manifest(true, LARGE_CHUNK_COUNT));

fn load_block(behavior: Behavior, height: Height) -> FinalBlock {
    let mut block = create_block(height);
    if behavior == Behavior::ForgedCertificate {
        block.certificate.signature = BlsSignature([2; 48]);
    }
    block
}

/// The local node is validator 0 once it is registered, and peer `i + 1` has `behaviors[i]`.
pub struct Simulation {
    pub behaviors: Vec<Behavior>,
    /// What the peers hold.
    pub snapshot_height: Height,
    pub older_snapshot_height: Option<Height>,
    pub oldest_height: Height,
    pub lost_heights: Vec<Height>,
    /// Replaces `oldest_height` in the offers of faulty peers.
    pub false_oldest_height: Option<Height>,
    /// What correct peers estimate for the missing blocks, and what faulty ones claim.
    pub skipped_bytes: Option<u64>,
    pub false_skipped_bytes: Option<u64>,
    /// How far a faulty peer's snapshot is above `snapshot_height`.
    pub false_height_distance: i64,
    /// Whether the peers go on serving a snapshot that they have replaced.
    pub has_leases: bool,
    /// Time for which a chunk occupies the local node's downlink.
    pub chunk_duration: Duration,
    /// The peers that flood every correct server with requests.
    pub flooding_peers: Vec<ValidatorId>,
    /// Each server that has a request of the local node, until that request expires.
    flooded_servers: BTreeMap<ValidatorId, (FloodedServer, Duration)>,
    identity_key: Ed25519PublicKey,
    /// The local node's state.
    pub is_registered: bool,
    pub height: Height,
    pub is_synced: bool,
    pub damaged_heights: Vec<Height>,
    /// What the fetcher has done.
    pub requests: Vec<(ValidatorId, SyncRequest)>,
    pub block_requests: Vec<(ValidatorId, BlockRequest)>,
    pub banned_peers: BTreeSet<ValidatorId>,
    pub download_heights: Vec<Height>,
    pub written_indices: BTreeSet<usize>,
    pub fetcher: Fetcher,
    now: Duration,
    sampler: Sampler,
    responses: BTreeMap<(Duration, usize), (ValidatorId, Response)>,
    response_count: usize,
    downlink_time: Duration,
    pub true_manifest: Arc<SnapshotManifest>,
    false_manifest: Arc<SnapshotManifest>,
}

impl Simulation {
    pub fn new(seed: u8, behaviors: Vec<Behavior>) -> Self {
        Self::with_options(seed, behaviors, false, None)
    }

    pub fn with_options(
        seed: u8,
        behaviors: Vec<Behavior>,
        is_archive: bool,
        pinned_block: Option<PinnedBlock>,
    ) -> Self {
        let identity_key = create_identity_key(u32::MAX - u32::from(seed));
        let config = FetcherConfig {
            identity_key,
            height: Height(0),
            is_archive,
            has_index: false,
            round_interval: ROUND_INTERVAL,
            pinned_block,
            is_pinned_block_confirmed: false,
            seed: Hash([seed; 32]),
        };
        Self {
            behaviors,
            snapshot_height: Height(240),
            older_snapshot_height: None,
            oldest_height: Height(100),
            lost_heights: Vec::new(),
            false_oldest_height: None,
            false_height_distance: 1,
            // With these blocks, the snapshot is cheaper from 64 heights.
            skipped_bytes: Some(8 << 20),
            false_skipped_bytes: None,
            flooding_peers: Vec::new(),
            flooded_servers: BTreeMap::new(),
            identity_key,
            is_registered: true,
            height: Height(0),
            is_synced: false,
            damaged_heights: Vec::new(),
            requests: Vec::new(),
            block_requests: Vec::new(),
            banned_peers: BTreeSet::new(),
            download_heights: Vec::new(),
            written_indices: BTreeSet::new(),
            fetcher: Fetcher::new(config),
            now: Duration::ZERO,
            downlink_time: Duration::ZERO,
            chunk_duration: Duration::ZERO,
            has_leases: false,
            sampler: Sampler::new(hash_bytes(&[&[seed]])),
            responses: BTreeMap::new(),
            response_count: 0,
            true_manifest: create_manifest(true, CHUNK_COUNT),
            false_manifest: create_manifest(false, CHUNK_COUNT),
        }
    }

    /// Starts a node with an index at `height`.
    pub fn with_index(behaviors: Vec<Behavior>, height: Height) -> Self {
        let fetcher = Fetcher::new(FetcherConfig {
            height,
            is_archive: false,
            has_index: true,
            round_interval: ROUND_INTERVAL,
            pinned_block: None,
            is_pinned_block_confirmed: false,
            identity_key: create_identity_key(u32::MAX),
            seed: Hash::ZERO,
        });
        Self { height, fetcher, ..Self::new(0, behaviors) }
    }

    /// Applies `block_count` blocks every 4 rounds, for `seconds` or until a download starts.
    pub fn apply_blocks_for(&mut self, seconds: u32, block_count: u64) {
        let download_count = self.download_heights.len();
        for _ in 0..seconds / 4 {
            self.height.0 += block_count;
            self.run_for(4).unwrap();
            if self.download_heights.len() > download_count {
                break;
            }
        }
    }

    pub fn get_behavior(&self, peer: ValidatorId) -> Behavior {
        self.behaviors[peer.to_index() - 1]
    }

    /// Runs for `seconds` of virtual time, in which some peer always claims to be ahead.
    pub fn run_for(&mut self, seconds: u32) -> Result<(), CheckpointError> {
        (0..10 * seconds).try_for_each(|_| self.run_step())
    }

    /// Panics unless `is_satisfied` holds within 30 seconds of virtual time.
    pub fn run_until(&mut self, is_satisfied: impl Fn(&Self) -> bool) {
        let deadline = self.now + Duration::from_secs(30);
        while !is_satisfied(self) {
            assert!(self.now < deadline, "timeout at {deadline:?}");
            self.run_step().unwrap();
        }
    }

    pub fn run_step(&mut self) -> Result<(), CheckpointError> {
        self.now += STEP;
        self.fetcher.record_claim();
        self.poll_flooded_servers();
        while let Some(entry) =
            self.responses.first_entry().filter(|entry| entry.key().0 <= self.now)
        {
            match entry.remove() {
                (peer, Response::Sync(message)) => {
                    self.fetcher.handle_response(self.now, &mut StubVerifier, peer, message)
                }
                (peer, Response::Block(response)) => {
                    self.fetcher.handle_block_response(self.now, peer, response)
                }
            }
        }
        let (local_id, first_id) =
            if self.is_registered { (ValidatorId(0), 0) } else { (UNREGISTERED_ID, 1) };
        let local = LocalState {
            local_id,
            height: self.height,
            is_synced: self.is_synced,
            damaged_heights: self.damaged_heights.clone(),
            validators: (first_id..=self.behaviors.len() as u32).map(ValidatorId).collect(),
            seeds: Vec::new(),
        };
        for effect in self.fetcher.poll_effects(self.now, &mut StubVerifier, local)? {
            self.perform_effect(effect);
        }
        Ok(())
    }

    fn perform_effect(&mut self, effect: Effect) {
        match effect {
            Effect::SendRequest(peer, request) => {
                assert_ne!(peer, ValidatorId(0), "request to the local node");
                assert!(!self.banned_peers.contains(&peer), "request to banned peer {peer}");
                self.requests.push((peer, request));
                if !self.flooding_peers.is_empty() && self.get_behavior(peer) == Behavior::Correct {
                    return self.queue_at_flooded_server(peer, request);
                }
                let delay = match (self.get_behavior(peer), request) {
                    (Behavior::Silent, _) | (Behavior::Stalling, SyncRequest::Chunk(_)) => return,
                    (Behavior::SlowFalseManifest, SyncRequest::Chunk(_)) => Duration::from_secs(9),
                    _ => Duration::from_millis(50 + self.sampler.sample_below(800)),
                };
                let response = self.answer_request(self.get_behavior(peer), request);
                if matches!(response, SyncMessage::Chunk(_, Some(_))) {
                    self.downlink_time = self.downlink_time.max(self.now) + self.chunk_duration;
                }
                // An offer also waits behind the chunks that are in transit.
                let time = self.downlink_time.max(self.now) + delay;
                self.queue_response(time, peer, Response::Sync(response));
            }
            Effect::RequestBlock(peer, request) => {
                assert_ne!(peer, ValidatorId(0), "request to the local node");
                assert!(!self.banned_peers.contains(&peer), "request to banned peer {peer}");
                self.block_requests.push((peer, request));
                let (behavior, height) = (self.get_behavior(peer), request.get_height());
                let is_held = height >= self.oldest_height && !self.lost_heights.contains(&height);
                let block = is_held.then(|| load_block(behavior, height));
                let mut response = answer_from_block(block.as_ref(), request);
                match (behavior, &mut response) {
                    (Behavior::Silent, _) => return,
                    (Behavior::WrongContent, BlockPiece::Outline(_, part)) => {
                        *part = Some(vec![1].into())
                    }
                    _ => {}
                }
                let delay = Duration::from_millis(50 + self.sampler.sample_below(800));
                self.queue_response(self.now + delay, peer, Response::Block(response));
            }
            Effect::RepairResults(height, _) => {
                panic!("the results of height {height} are not damaged")
            }
            Effect::RecordProvenBlock(_) => panic!("the host reports no pending checkpoint"),
            Effect::ExecuteBlock(_) => panic!("the tip has not expired"),
            Effect::BanPeer(peer, cause) => {
                assert_ne!(self.get_behavior(peer), Behavior::Correct, "peer {peer}: {cause:?}");
                self.banned_peers.insert(peer);
            }
            Effect::ReportFinalHeight(_) => {}
            Effect::StartDownload(offer) => {
                assert!(offer.height > self.height);
                assert_eq!(offer.certificate.signature, VALID_SIGNATURE);
                self.download_heights.push(offer.height);
                self.written_indices.clear();
            }
            Effect::WriteChunk(index, _) => assert!(self.written_indices.insert(index)),
            Effect::DiscardDownload => self.written_indices.clear(),
            Effect::InstallSnapshot { offer, supporters } => {
                assert_eq!(self.written_indices.len(), offer.manifest.chunk_hashes.len());
                if offer.manifest == self.true_manifest {
                    self.height = offer.height;
                } else {
                    self.fetcher.reject_snapshot(offer.height, &supporters);
                }
            }
            Effect::RepairBlock(block) => {
                assert_eq!(block, create_block(block.get_height()));
                self.damaged_heights.retain(|&height| height != block.get_height());
            }
        }
    }

    fn queue_at_flooded_server(&mut self, peer: ValidatorId, request: SyncRequest) {
        let validators = Vec::from_iter((1..=self.behaviors.len() as u32).map(ValidatorId));
        let (server, expiry) = (self.flooded_servers.entry(peer))
            .or_insert_with(|| (FloodedServer::new(&validators, peer), Duration::ZERO));
        // The highest ID loses every tie, and is in no grid.
        let requester = ValidatorId(validators.len() as u32 + 1);
        server.queue.push_request(self.now, requester, Some(self.identity_key), Some(request));
        *expiry = self.now + REQUEST_LIFETIME;
    }

    fn poll_flooded_servers(&mut self) {
        self.flooded_servers.retain(|_, (_, expiry)| self.now < *expiry);
        let served_requests = self.flooded_servers.iter_mut().filter_map(|(&peer, (server, _))| {
            Some((peer, server.serve_request(self.now, &self.flooding_peers)?))
        });
        for (peer, request) in Vec::from_iter(served_requests) {
            let response = self.answer_request(Behavior::Correct, request);
            self.queue_response(self.now + 3 * STEP, peer, Response::Sync(response));
        }
    }

    fn queue_response(&mut self, time: Duration, peer: ValidatorId, response: Response) {
        self.response_count += 1;
        self.responses.insert((time, self.response_count), (peer, response));
    }

    fn answer_request(&self, behavior: Behavior, request: SyncRequest) -> SyncMessage {
        let is_false = matches!(behavior, Behavior::FalseManifest | Behavior::SlowFalseManifest);
        match request {
            SyncRequest::Offers { .. } => {
                let is_higher = is_false || behavior == Behavior::ForgedCertificate;
                let distance = if is_higher { self.false_height_distance } else { 0 };
                let height = Height(self.snapshot_height.0.strict_add_signed(distance));
                let manifest = match behavior {
                    Behavior::OversizedManifest => LARGE_MANIFEST.clone(),
                    _ if is_false => self.false_manifest.clone(),
                    _ => self.true_manifest.clone(),
                };
                let create_offer = |height: Height| {
                    let FinalBlock { block, certificate } = load_block(behavior, height.get_next());
                    SnapshotOffer {
                        height,
                        manifest: manifest.clone(),
                        anchor: block.header,
                        certificate,
                        anchor_proof: None,
                        skipped_bytes: match behavior {
                            Behavior::Correct => self.skipped_bytes,
                            _ => self.false_skipped_bytes,
                        },
                    }
                };
                let snapshots = [height]
                    .into_iter()
                    .chain(self.older_snapshot_height)
                    .map(create_offer)
                    .collect();
                SyncMessage::Offers(Offers {
                    oldest_height: (self.false_oldest_height)
                        .filter(|_| behavior != Behavior::Correct)
                        .unwrap_or(self.oldest_height),
                    snapshots,
                    certification: None,
                    pinned_proof: None,
                })
            }
            SyncRequest::Chunk(id @ ChunkId { height, index }) => {
                let is_true = !is_false && behavior != Behavior::WrongContent;
                let is_held = is_false
                    || self.has_leases
                    || height == self.snapshot_height
                    || Some(height) == self.older_snapshot_height;
                SyncMessage::Chunk(id, is_held.then(|| get_chunk(index, is_true)))
            }
            SyncRequest::Dealing(_) => SyncMessage::Dealing(None),
            SyncRequest::HistoryRecord(_)
            | SyncRequest::HistoryLeaves(_)
            | SyncRequest::BlockProofs { .. }
            | SyncRequest::LastBlock(_)
            | SyncRequest::ResultsChunk(_) => SyncMessage::HistoryRecord(None),
        }
    }
}
