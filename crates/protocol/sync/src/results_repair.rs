//! Fetches the block results that the node has found damaged, or cannot recompute.
//!
//! Only a whole record can be verified, so all its chunks come from one peer.

use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use dervanta_crypto::{Hash, hash_bytes};
use dervanta_types::{Height, ValidatorId};

use crate::environment::{Effect, Environment};
use crate::message::{ChunkId, SyncRequest};

/// Size of every chunk of a results record except the last, which may be shorter.
pub const RESULTS_CHUNK_BYTES: usize = 1 << 20;
const CHUNK_TIMEOUT: Duration = Duration::from_secs(15);
/// Few validators are archives, so the search for one goes on at this interval.
const SEARCH_INTERVAL: Duration = Duration::from_millis(250);

/// Authenticates the encoded results of one block.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ResultsDigest {
    /// Height of the block.
    pub height: Height,
    /// Size of the record.
    pub size_bytes: usize,
    /// SHA-256 of the record.
    pub hash: Hash,
}

impl ResultsDigest {
    /// Computes the digest of the `record` of `height`.
    pub fn from_record(height: Height, record: &[u8]) -> Self {
        Self { height, size_bytes: record.len(), hash: hash_bytes(&[record]) }
    }
}

struct ResultsDownload {
    peer: ValidatorId,
    height: Height,
    max_bytes: usize,
    /// Without it, the host verifies the record.
    digest: Option<ResultsDigest>,
    record: Vec<u8>,
    deadline: Duration,
}

impl ResultsDownload {
    fn new(
        peer: ValidatorId,
        height: Height,
        max_bytes: usize,
        digest: Option<ResultsDigest>,
    ) -> Self {
        Self { peer, height, max_bytes, digest, record: Vec::new(), deadline: Duration::ZERO }
    }

    fn get_next_chunk_id(&self) -> ChunkId {
        ChunkId { height: self.height, index: self.record.len() / RESULTS_CHUNK_BYTES }
    }

    fn request_chunk(self, env: &mut Environment) -> Self {
        env.send_request(self.peer, SyncRequest::ResultsChunk(self.get_next_chunk_id()));
        Self { deadline: env.now + CHUNK_TIMEOUT, ..self }
    }
}

#[derive(Default)]
pub(crate) struct ResultsRepair {
    download: Option<ResultsDownload>,
    /// The peer that delivered the last record, and so probably holds the next, with its height.
    last_delivery: Option<(ValidatorId, Height)>,
    next_search_time: Duration,
}

impl ResultsRepair {
    /// Keeps one of `digests` requested.
    pub fn request_results(&mut self, env: &mut Environment, digests: &[ResultsDigest]) {
        if self.poll_idle(env)
            && !digests.is_empty()
            && let Some(peer) =
                self.last_delivery.take().map(|(peer, _)| peer).or_else(|| self.sample_peer(env))
        {
            // A record that no peer holds must not delay the others for ever.
            let digest = digests[env.sample_seed() as usize % digests.len()];
            let download =
                ResultsDownload::new(peer, digest.height, digest.size_bytes, Some(digest));
            self.download = Some(download.request_chunk(env));
        }
    }

    /// Keeps the record of one of `heights` requested.
    pub fn request_import(
        &mut self,
        env: &mut Environment,
        heights: &[RangeInclusive<u64>],
        read_max_bytes: impl FnOnce(Height) -> Option<usize>,
    ) {
        if self.poll_idle(env)
            && let Some((peer, height)) = self.select_import(env, heights)
            && let Some(max_bytes) = read_max_bytes(height)
        {
            let download = ResultsDownload::new(peer, height, max_bytes, None);
            self.download = Some(download.request_chunk(env));
        }
    }

    /// Continues beside the last record if the host has accepted it, and otherwise samples a height.
    fn select_import(
        &mut self,
        env: &mut Environment,
        heights: &[RangeInclusive<u64>],
    ) -> Option<(ValidatorId, Height)> {
        let is_missing = |height: &Height| heights.iter().any(|run| run.contains(&height.0));
        if let Some((peer, height)) = self.last_delivery.take() {
            let mut neighbors = [height.get_next()].into_iter().chain(height.get_previous());
            if is_missing(&height) {
                env.record_failure(peer);
            } else if let Some(height) = neighbors.find(is_missing) {
                return Some((peer, height));
            }
        }
        let peer = (!heights.is_empty()).then(|| self.sample_peer(env))??;
        let run = heights[env.sample_seed() as usize % heights.len()].clone();
        let (first_height, last_height) = run.into_inner();
        let inner_height = first_height + env.sample_seed() % (last_height - first_height + 1);
        // Peers may hold only a short part of the run, which is usually at one of its ends.
        let candidates = [first_height, inner_height, last_height];
        Some((peer, Height(candidates[env.sample_seed() as usize % candidates.len()])))
    }

    /// Ends a download at its deadline, and returns whether another one can start.
    fn poll_idle(&mut self, env: &mut Environment) -> bool {
        if let Some(download) = self.download.take_if(|download| env.now >= download.deadline) {
            env.record_failure(download.peer);
        }
        // The host lists a delivered record as missing until it has stored it.
        self.download.is_none()
            && !env.effects.iter().any(|effect| matches!(effect, Effect::RepairResults(..)))
    }

    /// A false record bans nobody, because a correct peer's release may encode results differently.
    pub fn handle_chunk(
        &mut self,
        env: &mut Environment,
        peer: ValidatorId,
        id: ChunkId,
        chunk: Option<Bytes>,
    ) {
        let download = self
            .download
            .take_if(|download| download.peer == peer && download.get_next_chunk_id() == id);
        // A record whose size is a multiple of `RESULTS_CHUNK_BYTES` ends with a refusal.
        let download = download.filter(|download| chunk.is_some() || !download.record.is_empty());
        let Some(mut download) = download else { return };
        let (height, chunk) = (download.height, chunk.unwrap_or_default());
        if chunk.len() > RESULTS_CHUNK_BYTES.min(download.max_bytes - download.record.len()) {
            return env.record_failure(peer);
        }
        download.record.extend_from_slice(&chunk);
        let matches_record =
            |digest| ResultsDigest::from_record(height, &download.record) == digest;
        if chunk.len() == RESULTS_CHUNK_BYTES && download.record.len() < download.max_bytes {
            self.download = Some(download.request_chunk(env));
        } else if download.digest.is_none_or(matches_record) {
            self.last_delivery = Some((peer, height));
            env.effects.push(Effect::RepairResults(height, download.record));
        } else {
            env.record_failure(peer);
        }
    }

    /// Returns a seed or a random validator, unless the last search was too recent.
    fn sample_peer(&mut self, env: &mut Environment) -> Option<ValidatorId> {
        if env.now < self.next_search_time {
            return None;
        }
        self.next_search_time = env.now + SEARCH_INTERVAL;
        let peers = env.sample_peers_with_seeds(1);
        let index = (env.sample_seed() as usize).checked_rem(peers.len())?;
        peers.into_iter().nth(index)
    }
}
