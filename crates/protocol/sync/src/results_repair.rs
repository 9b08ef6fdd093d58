//! Fetches the block results that an archive has found damaged.
//!
//! Only a whole record can be verified, so all its chunks come from one peer.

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
    digest: ResultsDigest,
    record: Vec<u8>,
    deadline: Duration,
}

impl ResultsDownload {
    fn get_next_chunk_id(&self) -> ChunkId {
        ChunkId { height: self.digest.height, index: self.record.len() / RESULTS_CHUNK_BYTES }
    }

    fn request_chunk(self, env: &mut Environment) -> Self {
        env.send_request(self.peer, SyncRequest::ResultsChunk(self.get_next_chunk_id()));
        Self { deadline: env.now + CHUNK_TIMEOUT, ..self }
    }
}

#[derive(Default)]
pub(crate) struct ResultsRepair {
    download: Option<ResultsDownload>,
    /// The peer that delivered the last record, and so probably holds the next.
    proven_peer: Option<ValidatorId>,
    next_search_time: Duration,
}

impl ResultsRepair {
    /// Keeps one of `digests` requested.
    pub fn request_results(&mut self, env: &mut Environment, digests: &[ResultsDigest]) {
        if let Some(download) = self.download.take_if(|download| env.now >= download.deadline) {
            env.record_failure(download.peer);
        }
        // `digests` lists a repaired record until the host has stored it.
        let is_storing =
            env.effects.iter().any(|effect| matches!(effect, Effect::RepairResults(..)));
        if self.download.is_none()
            && !is_storing
            && !digests.is_empty()
            && let Some(peer) = self.proven_peer.take().or_else(|| self.sample_peer(env))
        {
            // A record that no peer holds must not delay the others for ever.
            let digest = digests[env.sample_seed() as usize % digests.len()];
            let download = ResultsDownload { peer, digest, record: Vec::new(), deadline: env.now };
            self.download = Some(download.request_chunk(env));
        }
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
        let Some((mut download, chunk)) = download.zip(chunk) else { return };
        let ResultsDigest { height, size_bytes, .. } = download.digest;
        if chunk.len() != RESULTS_CHUNK_BYTES.min(size_bytes - download.record.len()) {
            return env.record_failure(peer);
        }
        download.record.extend_from_slice(&chunk);
        if download.record.len() < size_bytes {
            self.download = Some(download.request_chunk(env));
        } else if ResultsDigest::from_record(height, &download.record) == download.digest {
            self.proven_peer = Some(peer);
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
