//! Asks a random sample of validators, and the seeds, for their snapshots, and ranks the offers.

use std::collections::BTreeSet;
use std::time::Duration;

use dervanta_types::{BlockId, Height, ValidatorId};

use super::PinnedBlock;
use super::environment::Environment;
use super::message::{MAX_OFFER_COUNT, Offer, Offers, Request};
use super::trust::{Finality, FinalityVerifier};

const SAMPLE_SIZE: usize = 24;
/// Covers a dial, a handshake and one round trip.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(3);
/// The timeout once half of the sample has answered. Peers delete their old snapshots, so a long
/// wait for unreachable peers can outlast every offer.
const MAJORITY_TIMEOUT: Duration = Duration::from_millis(750);
/// Bounds the disk space and memory that a false manifest costs before it is detected.
pub(super) const MAX_DOWNLOAD_BYTES: u64 = 4 << 30;

/// An offer whose anchor is final, with the peers that made it.
#[derive(Clone)]
pub(super) struct Candidate {
    pub offer: Offer,
    pub supporters: BTreeSet<ValidatorId>,
}

pub(super) struct Survey {
    pub candidates: Vec<Candidate>,
    /// Lowest height whose block some respondent claims to retain.
    pub oldest_height: Height,
    /// Whether a respondent sent new keys, and has more than one response holds.
    pub has_more_keys: bool,
    /// The proven ID of the final block at the pinned height.
    pub pinned_block_id: Option<BlockId>,
    pending_peers: BTreeSet<ValidatorId>,
    respondent_count: usize,
    start_time: Duration,
    checkpoint: Option<PinnedBlock>,
}

impl Survey {
    pub fn start(
        env: &mut Environment,
        checkpoint: Option<PinnedBlock>,
        trusted_height: Height,
    ) -> Self {
        let mut peers = BTreeSet::from_iter(env.sample_peers(SAMPLE_SIZE, &BTreeSet::new()));
        peers.extend(env.seeds.iter().filter(|&&seed| env.is_usable(seed)));
        let request =
            Request::Offers { trusted_height, pinned_height: checkpoint.map(|block| block.height) };
        peers.iter().for_each(|&peer| env.send_request(peer, request));
        Self {
            candidates: Vec::new(),
            oldest_height: Height(u64::MAX),
            has_more_keys: false,
            pinned_block_id: None,
            pending_peers: peers,
            respondent_count: 0,
            start_time: env.now,
            checkpoint,
        }
    }

    pub fn is_complete(&self, now: Duration) -> bool {
        let has_majority = self.respondent_count >= self.pending_peers.len();
        let timeout = if has_majority { MAJORITY_TIMEOUT } else { SURVEY_TIMEOUT };
        self.pending_peers.is_empty() || now >= self.start_time + timeout
    }

    /// Counts the first response of a sampled peer.
    pub fn handle_offers(
        &mut self,
        env: &mut Environment,
        verifier: &mut impl FinalityVerifier,
        peer: ValidatorId,
        Offers { oldest_height, mut snapshots, certification, pinned_proof }: Offers,
    ) {
        if !self.pending_peers.remove(&peer) {
            return;
        }
        if snapshots.len() > MAX_OFFER_COUNT || !snapshots.iter().all(is_well_formed) {
            return env.ban_peer(peer, "malformed snapshot offer");
        }
        snapshots.retain(|offer| offer.manifest.size_bytes <= MAX_DOWNLOAD_BYTES);
        self.has_more_keys |=
            certification.is_some_and(|proof| verifier.apply_certification(&proof));
        if let (Some(block), Some(proof), None) =
            (self.checkpoint, pinned_proof, self.pinned_block_id)
        {
            self.pinned_block_id = verifier.verify_block_proof(block.height, &proof);
        }
        let mut proven_offers = Vec::new();
        for offer in snapshots {
            match self.verify_anchor(verifier, &offer) {
                Finality::Proven => proven_offers.push(offer),
                Finality::Unverifiable => {}
                Finality::Invalid => return env.ban_peer(peer, "invalid snapshot anchor"),
            }
        }
        self.respondent_count += 1;
        self.oldest_height = self.oldest_height.min(oldest_height);
        for offer in proven_offers {
            match self.candidates.iter_mut().find(|candidate| candidate.has_snapshot(&offer)) {
                Some(candidate) => _ = candidate.supporters.insert(peer),
                None => self.candidates.push(Candidate { offer, supporters: [peer].into() }),
            }
        }
    }

    /// Returns whether more than a third of the respondents offer `candidate`, so that one of them
    /// is probably correct. A wrong guess costs a download, and never safety.
    pub fn is_corroborated(&self, candidate: &Candidate) -> bool {
        3 * candidate.supporters.len() > self.respondent_count
    }

    /// Returns the newest corroborated candidate, or else the one with the most supporters.
    pub fn choose_candidate(&self) -> Option<&Candidate> {
        self.candidates.iter().max_by_key(|candidate| {
            let height = candidate.offer.height;
            (self.is_corroborated(candidate).then_some(height), candidate.supporters.len(), height)
        })
    }

    /// The checkpoint's own block needs no certificate, and neither does a repeated anchor.
    fn verify_anchor(&self, verifier: &mut impl FinalityVerifier, offer: &Offer) -> Finality {
        let (height, block_id) = (offer.anchor.height, offer.anchor.compute_id());
        if self.checkpoint == Some(PinnedBlock { height, block_id })
            || self.candidates.iter().any(|candidate| candidate.offer.anchor == offer.anchor)
        {
            return Finality::Proven;
        }
        let proven_id = offer
            .anchor_proof
            .as_ref()
            .and_then(|proof| verifier.verify_block_proof(height, proof));
        if proven_id == Some(block_id) {
            return Finality::Proven;
        }
        match verifier.verify_finality(&offer.anchor, &offer.certificate) {
            Finality::Proven if !verifier.has_bonded_validators() => Finality::Unverifiable,
            finality => finality,
        }
    }
}

impl Candidate {
    /// Compares the anchors too, so that a peer vouches only for the pair that it offered.
    pub fn has_snapshot(&self, offer: &Offer) -> bool {
        self.offer.anchor == offer.anchor && self.offer.manifest == offer.manifest
    }
}

fn is_well_formed(offer: &Offer) -> bool {
    offer.anchor.height.get_previous() == Some(offer.height) && offer.manifest.is_well_formed()
}
