//! Schedules the chunks of one snapshot over the peers that offer it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use dervanta_types::ValidatorId;

use super::environment::{Effect, Environment, REQUEST_TIMEOUT};
use super::message::{ChunkId, Offer, Request};
use super::survey::Candidate;

/// The second request hides the round trip of the first.
const MAX_REQUESTS_PER_PEER: usize = 2;
/// A 100 Mbit/s downlink receives this many chunks well within [`REQUEST_TIMEOUT`].
const MAX_REQUEST_COUNT: usize = 24;
/// Once every missing chunk is requested, idle peers repeat requests, so that a stalling peer does
/// not delay the end of the download.
const MAX_REQUESTS_PER_CHUNK: usize = 3;

pub(super) struct Download {
    pub offer: Offer,
    /// Every peer that has offered the manifest, and so vouches for it.
    pub supporters: BTreeSet<ValidatorId>,
    /// The supporters that can still serve it.
    sources: BTreeSet<ValidatorId>,
    missing_indices: BTreeSet<usize>,
    deadlines: BTreeMap<(ValidatorId, usize), Duration>,
}

impl Download {
    pub fn start(env: &mut Environment, Candidate { offer, supporters }: Candidate) -> Self {
        env.effects.push(Effect::StartDownload(offer.clone()));
        Self {
            missing_indices: (0..offer.manifest.chunk_hashes.len()).collect(),
            offer,
            sources: supporters.clone(),
            supporters,
            deadlines: BTreeMap::new(),
        }
    }

    pub fn add_supporters(&mut self, peers: &BTreeSet<ValidatorId>) {
        self.supporters.extend(peers);
        self.sources.extend(peers);
    }

    pub fn is_complete(&self) -> bool {
        self.missing_indices.is_empty()
    }

    pub fn has_sources(&self) -> bool {
        !self.sources.is_empty()
    }

    /// Stores a requested chunk that matches the manifest.
    pub fn handle_chunk(
        &mut self,
        env: &mut Environment,
        peer: ValidatorId,
        ChunkId { height, index }: ChunkId,
        chunk: Option<Bytes>,
    ) {
        if height != self.offer.height || self.deadlines.remove(&(peer, index)).is_none() {
            return;
        }
        match chunk {
            None => _ = self.sources.remove(&peer),
            Some(chunk) if !self.offer.manifest.matches_chunk(index, &chunk) => {
                env.ban_peer(peer, "snapshot chunk does not match the offered manifest");
            }
            Some(chunk) => {
                if self.missing_indices.remove(&index) {
                    env.effects.push(Effect::WriteChunk(index, chunk));
                }
            }
        }
    }

    /// Drops the sources that have failed, and keeps the others busy.
    pub fn request_chunks(&mut self, env: &mut Environment) {
        for (&(peer, _), &deadline) in &self.deadlines {
            if deadline <= env.now {
                env.record_timeout(peer);
            }
        }
        self.sources.retain(|&peer| env.is_usable(peer));
        self.deadlines.retain(|(peer, _), _| self.sources.contains(peer));
        for request_count in 0..MAX_REQUESTS_PER_PEER {
            for &peer in &self.sources {
                if self.deadlines.len() < MAX_REQUEST_COUNT
                    && self.deadlines.range((peer, 0)..=(peer, usize::MAX)).count() <= request_count
                    && let Some(index) = self.choose_chunk(peer)
                {
                    self.deadlines.insert((peer, index), env.now + REQUEST_TIMEOUT);
                    let id = ChunkId { height: self.offer.height, index };
                    env.send_request(peer, Request::Chunk(id));
                }
            }
        }
    }

    /// Returns a missing chunk with the fewest open requests, none of them to `peer`.
    fn choose_chunk(&self, peer: ValidatorId) -> Option<usize> {
        (0..MAX_REQUESTS_PER_CHUNK).find_map(|request_count| {
            self.missing_indices.iter().copied().find(|&index| {
                self.deadlines.keys().filter(|key| key.1 == index).count() == request_count
                    && !self.deadlines.contains_key(&(peer, index))
            })
        })
    }
}
