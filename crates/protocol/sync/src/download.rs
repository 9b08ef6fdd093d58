//! Downloads the chunks of one snapshot from the peers that offer it.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use dervanta_overlay::BanCause;
use dervanta_transfer::{Scheduler, SchedulerConfig, SourcePeer};
use dervanta_types::ValidatorId;
use tracing::warn;

use crate::environment::{Effect, Environment};
use crate::message::{ChunkId, SnapshotOffer, SyncRequest};
use crate::survey::{Candidate, Survey};

/// A long link carries a chunk in 4 s, and an 8 Mbit/s downlink the first window in 10 s.
const SCHEDULER_CONFIG: SchedulerConfig = SchedulerConfig {
    initial_timeout: Duration::from_secs(15),
    min_timeout: Duration::from_secs(1),
    min_early_timeout: Duration::MAX,
    max_timeout: Duration::from_secs(60),
    target_latency: Duration::from_secs(8),
    initial_window: 10,
    max_window: 24,
};
/// A download fails after this time without a chunk.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(150);
/// Bounds the disk space that a minority's false manifest takes.
pub(crate) const MAX_MINORITY_CHUNK_COUNT: usize = 4096;
/// 30% of faulty validators win the majority of this many samples with probability 10^-6.
const CONFIRMING_SURVEY_COUNT: u32 = 3;
/// A confirmed download is kept for this multiple of its projected duration.
const DURATION_MARGIN: f64 = 3.0;

pub(crate) struct Download {
    pub offer: SnapshotOffer,
    /// Every peer that has offered the manifest, and so vouches for it.
    pub supporters: BTreeSet<ValidatorId>,
    /// The supporters that can still serve it.
    sources: BTreeSet<ValidatorId>,
    /// Every peer that has answered a survey since the start.
    respondents: BTreeSet<ValidatorId>,
    missing_indices: BTreeSet<usize>,
    scheduler: Scheduler<usize>,
    start_time: Duration,
    progress_time: Duration,
    /// Whether the last survey corroborated the offer.
    is_corroborated: bool,
    /// Random samples of which most made the offer, since one did not corroborate it. It stays
    /// at [`CONFIRMING_SURVEY_COUNT`] once it is there.
    majority_count: u32,
    /// Peers stop offering an old snapshot, but go on serving it. A confirmation ends at this time,
    /// which is set when the offers stop and bounds the delay that slow, faulty sources can cause.
    confirmation_end: Option<Duration>,
}

impl Download {
    pub fn start(env: &mut Environment, Candidate { offer, supporters, .. }: Candidate) -> Self {
        env.effects.push(Effect::StartDownload(offer.clone()));
        Self {
            missing_indices: (0..offer.manifest.chunk_hashes.len()).collect(),
            offer,
            sources: supporters.clone(),
            respondents: supporters.clone(),
            supporters,
            scheduler: Scheduler::new(SCHEDULER_CONFIG, env.sample_seed()),
            start_time: env.now,
            progress_time: env.now,
            is_corroborated: false,
            majority_count: 0,
            confirmation_end: None,
        }
    }

    /// Adds the respondents that offer the snapshot, and returns their candidate.
    pub fn add_sources<'a>(&mut self, survey: &'a Survey) -> Option<&'a Candidate> {
        let candidate = survey.candidates.iter().find(|other| other.has_snapshot(&self.offer));
        for &peer in candidate.iter().flat_map(|candidate| &candidate.supporters) {
            self.supporters.insert(peer);
            self.sources.insert(peer);
        }
        self.respondents.extend(&survey.respondents);
        candidate
    }

    /// Like [`Self::add_sources`], and records how many they are.
    pub fn apply_survey(&mut self, env: &Environment, survey: &Survey) {
        let (now, candidate) = (env.now, self.add_sources(survey));
        self.is_corroborated = candidate.is_some_and(|offer| survey.is_corroborated(offer));
        let supporting_validators = env.validators.iter().filter(|id| self.supporters.contains(id));
        if 3 * supporting_validators.count() > env.validators.len() {
            // One of them is correct.
            self.majority_count = CONFIRMING_SURVEY_COUNT;
        } else if self.majority_count < CONFIRMING_SURVEY_COUNT
            && !survey.is_assigned
            && survey.is_half_answered()
        {
            let has_majority = candidate.is_some_and(|offer| survey.has_majority(offer));
            match has_majority {
                true => self.majority_count += 1,
                false if !self.is_corroborated => self.majority_count = 0,
                false => {}
            }
        }
        if self.is_corroborated {
            self.confirmation_end = None;
        } else if self.confirmation_end.is_none() && survey.is_half_answered() {
            let chunk_count = self.offer.manifest.chunk_hashes.len() as f64;
            let factor = DURATION_MARGIN * chunk_count / self.count_received_chunks().max(1) as f64;
            self.confirmation_end = Some(self.start_time + (now - self.start_time).mul_f64(factor));
        }
        if self.is_paused(now) {
            warn!(
                size_bytes = self.offer.manifest.size_bytes,
                "pausing the download of a snapshot that most peers do not offer"
            );
        }
    }

    pub fn is_confirmed(&self, now: Duration) -> bool {
        self.majority_count == CONFIRMING_SURVEY_COUNT
            && self.confirmation_end.is_none_or(|end| now < end)
    }

    /// Returns whether the manifest is probably true.
    pub fn is_credible(&self, now: Duration) -> bool {
        self.is_corroborated || self.is_confirmed(now)
    }

    pub fn is_complete(&self) -> bool {
        self.missing_indices.is_empty()
    }

    pub fn has_sources(&self) -> bool {
        !self.sources.is_empty()
    }

    /// Stores a requested chunk that matches the manifest, however late it is.
    pub fn handle_chunk(
        &mut self,
        env: &mut Environment,
        peer: ValidatorId,
        ChunkId { height, index }: ChunkId,
        chunk: Option<Bytes>,
    ) {
        if height != self.offer.height || !self.scheduler.is_requested(peer, index) {
            return;
        }
        match chunk {
            None => _ = self.sources.remove(&peer),
            Some(chunk) if !self.offer.manifest.matches_chunk(index, &chunk) => {
                env.ban_peer(peer, BanCause::InvalidSnapshotChunk { height, index });
            }
            Some(chunk) => {
                self.scheduler.record_delivery(env.now, peer, index);
                self.missing_indices.remove(&index);
                self.progress_time = env.now;
                env.effects.push(Effect::WriteChunk(index, chunk));
            }
        }
    }

    /// Drops the sources that have failed, and keeps the others busy.
    pub fn request_chunks(&mut self, env: &mut Environment) {
        if self.is_paused(env.now) {
            self.progress_time = env.now;
            return;
        }
        if env.now >= self.progress_time + PROGRESS_TIMEOUT {
            self.sources.iter().for_each(|&peer| env.record_failure(peer));
        }
        self.sources.retain(|&peer| env.is_usable(peer));
        self.scheduler.retain_requests(|peer, _| self.sources.contains(&peer));
        let iter_sources =
            |_| self.sources.iter().map(|&peer| SourcePeer { peer, is_solicited: true });
        let indices = self.missing_indices.iter().copied();
        for (peer, index) in self.scheduler.poll_requests(env.now, indices, iter_sources) {
            env.send_request(
                peer,
                SyncRequest::Chunk(ChunkId { height: self.offer.height, index }),
            );
        }
    }

    /// Counts all surveys together, because faulty peers often corroborate a single one.
    fn is_paused(&self, now: Duration) -> bool {
        self.count_received_chunks() >= MAX_MINORITY_CHUNK_COUNT
            && 2 * self.supporters.len() <= self.respondents.len()
            && !self.is_confirmed(now)
    }

    fn count_received_chunks(&self) -> usize {
        self.offer.manifest.chunk_hashes.len() - self.missing_indices.len()
    }
}
