//! Fetches the final blocks of a set of heights.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use dervanta_overlay::BanCause;
use dervanta_types::{
    Certificate, FinalBlock, Height, LaneBatch, LaneBatchHeader, MAX_BATCH_BYTES, MAX_BATCH_COUNT,
    MAX_LANE_BATCH_COUNT, ValidatorId,
};

use crate::assembly::Assembly;
use crate::{BlockOutline, BlockPiece, BlockRequest, Scheduler, SchedulerConfig, SourcePeer};

/// Number of heights that are fetched or buffered at once.
pub const MAX_HEIGHT_COUNT: usize = 16;
/// No further block's parts are requested once the earlier ones have this size.
const MAX_BUFFERED_BYTES: u64 = 16 << 20;
/// A part takes this long on a slow link, however short the chain's network delay is.
const MIN_ROUND_TRIP: Duration = Duration::from_millis(500);

/// The result of checking a proof of finality.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum FinalityVerdict {
    /// The block is final.
    Proven,
    /// The node lacks the keys that the proof needs. The sender may be correct.
    Unverifiable,
    /// No correct node sends this proof.
    Invalid,
}

/// What the owner of a [`BlockFetcher`] knows.
pub trait OutlineVerifier {
    /// Checks that the header is final. It may replace the certificate with one that it trusts.
    fn verify_outline(&mut self, outline: &mut BlockOutline) -> FinalityVerdict;

    /// Returns the batch of `header` if the node already holds it.
    fn find_lane_batch(&self, _header: &LaneBatchHeader) -> Option<Arc<LaneBatch>> {
        None
    }
}

/// An outline that the owner has not proven yet.
struct Candidate {
    sender: ValidatorId,
    outline: BlockOutline,
    inline_part: Option<Bytes>,
    /// An outline that stays unverifiable may be false, so it is replaced at this time.
    expiry: Duration,
    needs_check: bool,
}

/// The state machine. Its owner calls [`Self::verify_outlines`] and [`Self::poll_requests`] after
/// each input, and at [`Self::get_next_deadline`].
pub struct BlockFetcher {
    scheduler: Scheduler<BlockRequest>,
    candidate_lifetime: Duration,
    heights: Vec<Height>,
    candidates: BTreeMap<Height, Candidate>,
    assemblies: BTreeMap<Height, (ValidatorId, Assembly)>,
}

impl BlockFetcher {
    /// Returns a fetcher whose timeouts suit `network_delay`.
    pub fn new(network_delay: Duration, seed: u64) -> Self {
        let round_trip = MIN_ROUND_TRIP.max(2 * network_delay);
        let config = SchedulerConfig {
            initial_timeout: 2 * round_trip,
            min_timeout: round_trip,
            min_early_timeout: round_trip / 3,
            max_timeout: 6 * round_trip,
            target_latency: round_trip,
            initial_window: 8,
            max_window: 32,
        };
        Self {
            scheduler: Scheduler::new(config, seed),
            candidate_lifetime: config.max_timeout,
            heights: Vec::new(),
            candidates: BTreeMap::new(),
            assemblies: BTreeMap::new(),
        }
    }

    /// Fetches the first [`MAX_HEIGHT_COUNT`] of `heights`, in that order, and drops all others.
    pub fn set_heights(&mut self, heights: impl Iterator<Item = Height> + Clone) {
        let heights = heights.take(MAX_HEIGHT_COUNT);
        if heights.clone().eq(self.heights.iter().copied()) {
            return;
        }
        self.heights = heights.collect();
        self.scheduler.retain_requests(|_, request| self.heights.contains(&request.get_height()));
        self.assemblies.retain(|height, _| self.heights.contains(height));
        self.candidates.retain(|height, _| self.heights.contains(height));
        self.retry_verification();
    }

    /// Has the unverifiable outlines checked again, since the owner knows further validators or blocks.
    pub fn retry_verification(&mut self) {
        self.candidates.values_mut().for_each(|candidate| candidate.needs_check = true);
    }

    /// Stores a response, and ignores an unsolicited one. Fails if it proves `peer` faulty.
    pub fn handle_response(
        &mut self,
        now: Duration,
        peer: ValidatorId,
        response: BlockPiece,
    ) -> Result<(), BanCause> {
        let request = response.get_request();
        if !self.scheduler.is_requested(peer, request) {
            return Ok(());
        }
        match response {
            BlockPiece::Outline(outline, inline_part) => {
                let (outline, expiry) = (*outline, now + self.candidate_lifetime);
                let candidate =
                    Candidate { sender: peer, outline, inline_part, expiry, needs_check: true };
                if !candidate.is_within_limits() {
                    self.forget_peer(peer);
                    return Err(BanCause::InvalidBlockOutline(request.get_height()));
                }
                self.candidates.insert(request.get_height(), candidate);
            }
            BlockPiece::Part(height, index, bytes) => {
                let assembly = self.assemblies.get_mut(&height);
                if assembly.is_some_and(|(_, assembly)| !assembly.add_part(index, &bytes)) {
                    self.forget_peer(peer);
                    return Err(BanCause::InvalidBlockPart { height, index: index.into() });
                }
            }
            BlockPiece::Unavailable(_) => {
                self.scheduler.record_refusal(now, peer, request);
                return Ok(());
            }
        }
        self.scheduler.record_delivery(now, peer, request);
        Ok(())
    }

    /// Checks the new outlines, and returns the senders of invalid ones.
    #[must_use]
    pub fn verify_outlines(
        &mut self,
        verifier: &mut impl OutlineVerifier,
    ) -> Vec<(ValidatorId, BanCause)> {
        let mut bans = Vec::new();
        let candidates = self.candidates.extract_if(.., |_, candidate| candidate.needs_check);
        for (height, mut candidate) in Vec::from_iter(candidates) {
            let sender = candidate.sender;
            match verifier.verify_outline(&mut candidate.outline) {
                FinalityVerdict::Proven => match candidate.start_assembly(verifier) {
                    Some(assembly) => _ = self.assemblies.insert(height, (sender, assembly)),
                    None => bans.push((sender, BanCause::InvalidBlockOutline(height))),
                },
                FinalityVerdict::Unverifiable => {
                    self.candidates.insert(height, Candidate { needs_check: false, ..candidate });
                }
                // A correct node has no other certificate of the block below a lost one.
                FinalityVerdict::Invalid
                    if candidate.outline.certificate
                        == Certificate::create_placeholder(&candidate.outline.header) =>
                {
                    self.scheduler.demote_peer(sender)
                }
                FinalityVerdict::Invalid => {
                    bans.push((sender, BanCause::InvalidBlockOutline(height)))
                }
            }
        }
        bans.iter().for_each(|&(peer, _)| self.forget_peer(peer));
        bans
    }

    /// Returns the requests to send. `iter_sources` lists the peers that may hold a height.
    pub fn poll_requests<Sources: Iterator<Item = SourcePeer>>(
        &mut self,
        now: Duration,
        iter_sources: impl Fn(Height) -> Sources,
    ) -> Vec<(ValidatorId, BlockRequest)> {
        for (_, expired) in self.candidates.extract_if(.., |_, candidate| candidate.expiry <= now) {
            self.scheduler.demote_peer(expired.sender);
        }
        let (mut requests, mut buffered_bytes) = (Vec::new(), 0);
        for &height in &self.heights {
            match self.assemblies.get(&height) {
                Some((_, assembly)) if buffered_bytes < MAX_BUFFERED_BYTES => {
                    let indices = assembly.iter_missing_parts();
                    requests.extend(indices.map(|index| BlockRequest::Part(height, index)));
                    buffered_bytes += assembly.get_body_bytes();
                }
                None if !self.candidates.contains_key(&height) => {
                    requests.push(BlockRequest::Outline(height));
                }
                _ => {}
            }
        }
        let iter_sources = |request: BlockRequest| iter_sources(request.get_height());
        self.scheduler.poll_requests(now, requests.into_iter(), iter_sources)
    }

    /// Returns the time at which a request or an unverifiable outline expires.
    pub fn get_next_deadline(&self) -> Option<Duration> {
        let expiries = self.candidates.values().map(|candidate| candidate.expiry);
        expiries.chain(self.scheduler.get_next_deadline()).min()
    }

    /// Returns the complete, verified block of `height` with the sender of its outline. The owner
    /// then removes the height with [`Self::set_heights`].
    pub fn take_block(&mut self, height: Height) -> Option<(ValidatorId, FinalBlock)> {
        let mut complete =
            self.assemblies.extract_if(height..=height, |_, held| held.1.is_complete());
        let (_, (sender, assembly)) = complete.next()?;
        Some((sender, assembly.into_block()?))
    }

    /// Stops waiting for the answers of `peer`, and counts them as failures.
    pub fn forget_peer(&mut self, peer: ValidatorId) {
        self.scheduler.fail_requests(peer);
    }
}

impl Candidate {
    /// Bounds the memory of an outline that cannot be verified yet.
    fn is_within_limits(&self) -> bool {
        let header = &self.outline.header;
        header.batches.len() <= MAX_BATCH_COUNT
            && (header.lanes.len()..=MAX_LANE_BATCH_COUNT)
                .contains(&self.outline.lane_headers.len())
            && self.inline_part.as_ref().is_none_or(|part| part.len() <= MAX_BATCH_BYTES)
    }

    fn start_assembly(self, verifier: &impl OutlineVerifier) -> Option<Assembly> {
        let mut assembly = Assembly::new(self.outline, |header| verifier.find_lane_batch(header))?;
        self.inline_part.is_none_or(|part| assembly.add_part(0, &part)).then_some(assembly)
    }
}
