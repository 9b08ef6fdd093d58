//! A server whose request queue every faulty validator keeps full.

use std::time::Duration;

use dervanta_crypto::{Ed25519PublicKey, hash_bytes};
use dervanta_types::{SNAPSHOT_CHUNK_BYTES, ValidatorId};

use crate::{RequestQueue, SyncRequest};

const FLOOD_INTERVAL: Duration = Duration::from_secs(10);

pub fn create_identity_key(index: u32) -> Ed25519PublicKey {
    Ed25519PublicKey(hash_bytes(&[&index.to_le_bytes()]).0)
}

pub struct FloodedServer {
    /// `None` is a faulty validator's request for a chunk.
    pub queue: RequestQueue<Option<SyncRequest>>,
    next_flood_time: Duration,
}

impl FloodedServer {
    /// No peer has a recent cost yet, which is the worst case for a correct requester.
    pub fn new(validators: &[ValidatorId], local_id: ValidatorId) -> Self {
        let mut queue = RequestQueue::default();
        queue.update_neighbours(validators, local_id);
        Self { queue, next_flood_time: Duration::ZERO }
    }

    /// Serves one request if it is due, and returns it if it is the correct requester's.
    pub fn serve_request(
        &mut self,
        now: Duration,
        faulty_peers: &[ValidatorId],
    ) -> Option<SyncRequest> {
        if now >= self.next_flood_time {
            self.next_flood_time = now + FLOOD_INTERVAL;
            faulty_peers.iter().for_each(|&peer| self.push_faulty_request(now, peer));
        }
        let (peer, request) = self.queue.pop_request(now)?;
        let is_chunk = matches!(request, None | Some(SyncRequest::Chunk(_)));
        self.queue.charge_response(now, peer, if is_chunk { SNAPSHOT_CHUNK_BYTES } else { 0 });
        if request.is_none() {
            self.push_faulty_request(now, peer);
        }
        request
    }

    fn push_faulty_request(&mut self, now: Duration, peer: ValidatorId) {
        self.queue.push_request(now, peer, Some(create_identity_key(peer.0)), None);
    }
}
