//! Asks a sample of validators, and the seeds, for their snapshots, and ranks the offers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use dervanta_crypto::{Ed25519PublicKey, Hash};
use dervanta_overlay::BanCause;
use dervanta_transfer::FinalityVerdict;
use dervanta_types::{BlockId, Height, ValidatorId, hash_leaf_value};

use crate::PinnedBlock;
use crate::assigned_servers::select_assigned_servers;
use crate::environment::{Effect, Environment};
use crate::message::{MAX_OFFER_COUNT, Offers, SnapshotOffer, SyncRequest};
use crate::trust::FinalityVerifier;

pub(crate) const SAMPLE_SIZE: usize = 24;
/// The timeout once half of the sample has answered. Peers delete their old snapshots, so a long
/// wait for unreachable peers can outlast every offer.
const MAJORITY_TIMEOUT: Duration = Duration::from_millis(750);
/// The round trips, pairing and fsync of a block take about as long as this much of a snapshot.
const BLOCK_OVERHEAD_BYTES: u64 = 64 << 10;
/// A snapshot costs the node its receipts, so it must save at least this many empty blocks.
pub(crate) const FAR_BEHIND_HEIGHT_COUNT: u64 = 64;

/// An offer whose anchor is final, with the peers that made it.
#[derive(Clone)]
pub(crate) struct Candidate {
    pub offer: SnapshotOffer,
    pub supporters: BTreeSet<ValidatorId>,
    /// Each supporter's [`SnapshotOffer::skipped_bytes`].
    skipped_sizes: BTreeMap<ValidatorId, Option<u64>>,
}

pub(crate) struct Survey {
    pub candidates: Vec<Candidate>,
    /// For each respondent, the lowest height whose block it claims to retain.
    oldest_heights: BTreeMap<ValidatorId, Height>,
    /// Whether a respondent sent new keys, and has more than one response holds.
    pub has_more_keys: bool,
    /// The proven ID of the final block at the pinned height.
    pub pinned_block_id: Option<BlockId>,
    /// The hash of the proven history entry of the pinned height.
    pub pinned_leaf_hash: Option<Hash>,
    /// Whether it is proven that the history has no block ID at the pinned height.
    pub is_pinned_block_ancestor: bool,
    pub pending_peers: BTreeSet<ValidatorId>,
    pub respondents: BTreeSet<ValidatorId>,
    sample_size: usize,
    /// Whether the sample is the node's assigned servers, and not a random one.
    pub is_assigned: bool,
    pub start_time: Duration,
    pub pinned_block: Option<PinnedBlock>,
    has_reported_offer: bool,
    request: SyncRequest,
    /// The deadline of [`Self::renew_offers`], and the respondents that have yet to answer again.
    renewal: Option<(Duration, BTreeSet<ValidatorId>)>,
}

impl Survey {
    /// Asks the servers that are assigned to `identity_key`, or else a random sample.
    pub fn start(
        env: &mut Environment,
        identity_key: Option<Ed25519PublicKey>,
        pinned_block: Option<PinnedBlock>,
        tip_height: Height,
        trusted_height: Height,
    ) -> Self {
        let identity_key = identity_key.filter(|_| env.iter_peers().count() > SAMPLE_SIZE);
        let mut peers =
            env.sample_peers_with_seeds(if identity_key.is_some() { 0 } else { SAMPLE_SIZE });
        if let Some(key) = &identity_key {
            peers.extend(select_assigned_servers(key, env.iter_peers().collect(), SAMPLE_SIZE));
        }
        let request = SyncRequest::Offers {
            tip_height,
            trusted_height,
            pinned_height: pinned_block.map(|block| block.height),
        };
        peers.iter().for_each(|&peer| env.send_request(peer, request));
        Self {
            candidates: Vec::new(),
            oldest_heights: BTreeMap::new(),
            has_more_keys: false,
            pinned_block_id: None,
            pinned_leaf_hash: None,
            is_pinned_block_ancestor: false,
            sample_size: peers.len(),
            is_assigned: identity_key.is_some(),
            pending_peers: peers,
            respondents: BTreeSet::new(),
            start_time: env.now,
            pinned_block,
            has_reported_offer: false,
            request,
            renewal: None,
        }
    }

    pub fn is_half_answered(&self) -> bool {
        self.respondents.len() >= self.pending_peers.len()
    }

    /// A survey of the assigned servers counts only with a majority, and its faulty peers answer first.
    pub fn has_enough_answers(&self) -> bool {
        self.is_half_answered() && (!self.is_assigned || self.has_majority_offer())
    }

    pub fn has_majority_offer(&self) -> bool {
        self.candidates.iter().any(|candidate| self.has_majority(candidate))
    }

    /// Drops the candidates that at most half of the sample offers.
    pub fn retain_majority_offers(&mut self) {
        let mut candidates = std::mem::take(&mut self.candidates);
        candidates.retain(|candidate| self.has_majority(candidate));
        self.candidates = candidates;
    }

    pub fn is_complete(&self, now: Duration, timeout: Duration) -> bool {
        if let Some((deadline, peers)) = &self.renewal {
            return peers.is_empty() || now >= *deadline;
        }
        let timeout = if self.has_enough_answers() { MAJORITY_TIMEOUT } else { timeout };
        self.pending_peers.is_empty() || now >= self.start_time + timeout
    }

    /// Asks the respondents once more, if `timeout` has passed without enough answers. They may have
    /// deleted the snapshots that they offered at the start.
    pub fn renew_offers(&mut self, env: &mut Environment, timeout: Duration) {
        if self.renewal.is_none()
            && !self.has_enough_answers()
            && env.now >= self.start_time + timeout
        {
            let peers = BTreeSet::from_iter(
                env.iter_peers().filter(|peer| self.respondents.contains(peer)),
            );
            peers.iter().for_each(|&peer| env.send_request(peer, self.request));
            self.renewal = Some((env.now + MAJORITY_TIMEOUT, peers));
        }
    }

    /// Counts the first response of a sampled peer, or replaces it with its renewal.
    pub fn handle_offers(
        &mut self,
        env: &mut Environment,
        verifier: &mut impl FinalityVerifier,
        peer: ValidatorId,
        Offers { oldest_height, snapshots, certification, pinned_proof }: Offers,
    ) {
        let is_renewal = self.renewal.as_mut().is_some_and(|(_, peers)| peers.remove(&peer));
        if !is_renewal && !self.pending_peers.remove(&peer) {
            return;
        }
        let malformed_offer = snapshots.iter().find(|offer| !is_well_formed(offer));
        if let Some(offer) = snapshots.get(MAX_OFFER_COUNT).or(malformed_offer) {
            return env.ban_peer(peer, BanCause::MalformedSnapshotOffer(offer.height));
        }
        self.has_more_keys |=
            certification.is_some_and(|proof| verifier.apply_certification(&proof));
        if let (Some(block), Some(proof), None) =
            (self.pinned_block, pinned_proof, self.pinned_block_id)
        {
            self.pinned_block_id = verifier.verify_block_proof(block.height, &proof);
            let is_ancestor = verifier.verify_ancestor_proof(block.height, &proof);
            self.is_pinned_block_ancestor |= is_ancestor;
            if is_ancestor || self.pinned_block_id.is_some() {
                self.pinned_leaf_hash = Some(hash_leaf_value(&proof.entry.leaf));
            }
        }
        let mut proven_offers = Vec::new();
        for offer in snapshots {
            match self.verify_anchor(verifier, &offer) {
                FinalityVerdict::Proven => proven_offers.push(offer),
                FinalityVerdict::Unverifiable => self.report_unverifiable_offer(peer, &offer),
                FinalityVerdict::Invalid => {
                    return env.ban_peer(peer, BanCause::InvalidSnapshotAnchor(offer.height));
                }
            }
        }
        self.respondents.insert(peer);
        self.oldest_heights.insert(peer, oldest_height);
        if is_renewal {
            self.candidates.retain_mut(|candidate| {
                candidate.supporters.remove(&peer);
                candidate.skipped_sizes.remove(&peer);
                !candidate.supporters.is_empty()
            });
        }
        for offer in proven_offers {
            match self.candidates.iter_mut().find(|candidate| candidate.has_snapshot(&offer)) {
                Some(candidate) => {
                    if candidate.supporters.insert(peer) {
                        candidate.skipped_sizes.insert(peer, offer.skipped_bytes);
                    }
                }
                None => {
                    env.effects.push(Effect::ReportFinalHeight(offer.anchor.height));
                    let (supporters, skipped_sizes) =
                        ([peer].into(), [(peer, offer.skipped_bytes)].into());
                    self.candidates.push(Candidate { offer, supporters, skipped_sizes });
                }
            }
        }
    }

    /// Returns how many respondents claim to retain the block of `height`.
    pub fn count_retaining_peers(&self, height: Height) -> usize {
        self.oldest_heights.values().filter(|&&oldest_height| oldest_height <= height).count()
    }

    /// Returns whether more than a third of the respondents offer `candidate`, so that one of them
    /// is probably correct. A wrong guess costs a download, and never safety.
    pub fn is_corroborated(&self, candidate: &Candidate) -> bool {
        3 * candidate.supporters.len() > self.respondents.len()
    }

    /// Returns whether most of the sample offers `candidate`, which silent peers cannot cause.
    pub fn has_majority(&self, candidate: &Candidate) -> bool {
        2 * candidate.supporters.len() > self.sample_size
    }

    /// Returns the newest corroborated candidate, or else the one with the most supporters.
    ///
    /// With `needs_long_lease`, a corroborated height with more factors of 2 comes first, because
    /// servers reserve their longer leases for such heights.
    pub fn choose_candidate(&self, needs_long_lease: bool) -> Option<&Candidate> {
        self.candidates.iter().max_by_key(|candidate| {
            let height = candidate.offer.height;
            let rank = (needs_long_lease.then_some(height.0.trailing_zeros()), height);
            (self.is_corroborated(candidate).then_some(rank), candidate.supporters.len(), height)
        })
    }

    /// Logs the first such offer of the survey.
    fn report_unverifiable_offer(&mut self, peer: ValidatorId, offer: &SnapshotOffer) {
        if !std::mem::replace(&mut self.has_reported_offer, true) {
            tracing::info!(
                event = "snapshot_unverifiable",
                peer = peer.0,
                height = offer.height.0,
                has_anchor_proof = offer.anchor_proof.is_some(),
                "ignoring a snapshot whose anchor does not follow from the node's root of trust"
            );
        }
    }

    /// The pinned block needs no certificate, and neither does a repeated anchor.
    fn verify_anchor(
        &self,
        verifier: &mut impl FinalityVerifier,
        offer: &SnapshotOffer,
    ) -> FinalityVerdict {
        let (height, block_id) = (offer.anchor.height, offer.anchor.compute_id());
        if self.pinned_block == Some(PinnedBlock { height, block_id })
            || self.candidates.iter().any(|candidate| candidate.offer.anchor == offer.anchor)
        {
            return FinalityVerdict::Proven;
        }
        let proven_id = offer
            .anchor_proof
            .as_ref()
            .and_then(|proof| verifier.verify_block_proof(height, proof));
        if proven_id == Some(block_id) {
            return FinalityVerdict::Proven;
        }
        verifier.verify_finality(&offer.anchor, &offer.certificate)
    }
}

impl Candidate {
    /// Returns whether the snapshot costs less than the blocks above `tip_height`, by the median of
    /// its supporters' estimates.
    pub fn is_cheaper_than_blocks(&self, tip_height: Height) -> bool {
        let snapshot_bytes = self.offer.manifest.size_bytes;
        // Blocks that few peers retain save no bytes, since those peers could serve them slowly.
        let mut sizes =
            Vec::from_iter(self.skipped_sizes.values().map(|size| size.unwrap_or(snapshot_bytes)));
        sizes.sort_unstable();
        let overhead_bytes =
            (self.offer.height.0 - tip_height.0).saturating_mul(BLOCK_OVERHEAD_BYTES);
        sizes[sizes.len() / 2].saturating_add(overhead_bytes)
            >= snapshot_bytes.max(FAR_BEHIND_HEIGHT_COUNT * BLOCK_OVERHEAD_BYTES)
    }

    /// Compares the anchors too, so that a peer vouches only for the pair that it offered.
    pub fn has_snapshot(&self, offer: &SnapshotOffer) -> bool {
        self.offer.anchor == offer.anchor && self.offer.manifest == offer.manifest
    }
}

fn is_well_formed(offer: &SnapshotOffer) -> bool {
    offer.anchor.height.get_previous() == Some(offer.height) && offer.manifest.is_well_formed()
}
