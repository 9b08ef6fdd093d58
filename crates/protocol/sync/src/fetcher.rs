//! The sans-IO state machine that decides when to fetch a snapshot or a block, and from whom.
//!
//! A peer's claim to be ahead starts only a survey, and only while the local tip is stale. A
//! download needs a final anchor above the tip, so no peer can move a node backwards. Consensus
//! keeps fetching blocks throughout, and blocks that arrive too slowly do not postpone a download,
//! so no peer can stall a node here either.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use dervanta_crypto::{Ed25519PublicKey, Hash};
use dervanta_overlay::BanCause;
use dervanta_state::State;
use dervanta_transfer::BlockPiece;
use dervanta_types::{BlockId, Header, Height, ValidatorId};

use crate::ancestor_search::AncestorSearch;
use crate::block_progress::BlockProgress;
use crate::block_repair::BlockRepair;
use crate::checkpoint_links::CheckpointLinks;
use crate::download::Download;
use crate::environment::{Effect, Environment};
use crate::history_requests::HistoryRequests;
use crate::message::{SnapshotOffer, SyncMessage, SyncRequest};
use crate::proven_blocks::ProvenBlocks;
use crate::results_repair::{ResultsDigest, ResultsRepair};
use crate::snapshot_link::SnapshotLink;
use crate::survey::{Candidate, Survey};
use crate::survey_schedule::SurveySchedule;
use crate::trust::FinalityVerifier;
use crate::{CheckpointError, PendingCheckpoints, PinnedBlock};

/// Without a block for this long, the node assumes that no peer will deliver the next one.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// Applies to an archive and to a node with an index, if a peer claims to retain the next block.
const INDEXED_STALL_TIMEOUT: Duration = Duration::from_secs(60);
const SURVEY_INTERVAL: Duration = Duration::from_secs(4);
/// During a confirmed download, a survey only finds further sources.
const CONFIRMED_SURVEY_INTERVAL: Duration = Duration::from_secs(60);
/// Covers a dial, a handshake and one round trip. It doubles while most answers come too late.
const MIN_SURVEY_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_SURVEY_TIMEOUT: Duration = Duration::from_secs(48);

/// The settings of a [`Fetcher`].
pub struct FetcherConfig {
    /// Height of the tip at the start.
    pub height: Height,
    /// An archive must fetch and execute the blocks that a snapshot skips, so it prefers blocks.
    pub is_archive: bool,
    /// A snapshot would leave a gap in the index's history, so such a node prefers blocks at any
    /// cost, unless it starts at genesis and has not been synced yet.
    pub has_index: bool,
    /// The chain's shortest interval between blocks.
    pub round_interval: Duration,
    /// A block that the chain must contain.
    pub pinned_block: Option<PinnedBlock>,
    /// Whether the stored chain is known to contain `pinned_block`.
    pub is_pinned_block_confirmed: bool,
    /// The node's key, which determines its assigned servers.
    pub identity_key: Ed25519PublicKey,
    /// Seeds the choice of peers.
    pub seed: Hash,
}

/// The state of the node at the time of a poll.
pub struct LocalState {
    /// ID of the node.
    pub local_id: ValidatorId,
    /// Height of the tip.
    pub height: Height,
    /// Whether the tip is recent.
    pub is_synced: bool,
    /// Ascending.
    pub damaged_heights: Vec<Height>,
    /// The validators of the next height.
    pub validators: Arc<[ValidatorId]>,
    /// The operator's seed nodes.
    pub seeds: Vec<ValidatorId>,
}

/// The host calls [`Fetcher::poll_effects`] after each input, and several times a second.
pub struct Fetcher {
    env: Environment,
    is_archive: bool,
    has_index: bool,
    /// Whether the node has blocks from before the current catch-up.
    has_earlier_blocks: bool,
    round_interval: Duration,
    block_progress: BlockProgress,
    pinned_block: Option<PinnedBlock>,
    /// The pinned block, while no snapshot may jump over it.
    unconfirmed_block: Option<PinnedBlock>,
    has_proven_pinned_block: bool,
    /// The hash of the pinned block's history entry, once a peer has proven that.
    pinned_leaf_hash: Option<Hash>,
    ancestor_search: Option<AncestorSearch>,
    checkpoint_links: CheckpointLinks,
    /// It exists while the host holds a verified snapshot. No download starts meanwhile.
    snapshot_link: Option<SnapshotLink>,
    height: Height,
    progress_time: Duration,
    has_claim: bool,
    /// Whether a valid download has completed since the node was last synced.
    has_downloaded: bool,
    /// Whether a download has started since the last one completed, so that the next is a retry.
    has_unfinished_download: bool,
    next_survey_time: Duration,
    survey_timeout: Duration,
    /// The peers that did not answer the last survey, if it had too few answers.
    late_peers: BTreeSet<ValidatorId>,
    identity_key: Ed25519PublicKey,
    survey_schedule: SurveySchedule,
    survey: Option<Survey>,
    download: Option<Download>,
    block_repair: BlockRepair,
    results_repair: ResultsRepair,
    results_import: ResultsRepair,
    history_requests: HistoryRequests,
    /// It exists while the tip has expired below a checkpoint.
    proven_blocks: Option<ProvenBlocks>,
}

impl Fetcher {
    /// Times are measured from the creation of the fetcher.
    pub fn new(config: FetcherConfig) -> Self {
        let mut env = Environment::new(config.seed);
        Self {
            block_repair: BlockRepair::new(&mut env),
            results_repair: ResultsRepair::default(),
            results_import: ResultsRepair::default(),
            history_requests: HistoryRequests::default(),
            proven_blocks: None,
            env,
            is_archive: config.is_archive,
            has_index: config.has_index,
            has_earlier_blocks: config.height > Height(0),
            round_interval: config.round_interval,
            block_progress: BlockProgress::default(),
            pinned_block: config.pinned_block,
            unconfirmed_block: config.pinned_block.filter(|_| !config.is_pinned_block_confirmed),
            has_proven_pinned_block: false,
            pinned_leaf_hash: None,
            ancestor_search: None,
            checkpoint_links: CheckpointLinks::default(),
            snapshot_link: None,
            height: config.height,
            progress_time: Duration::ZERO,
            has_claim: false,
            has_downloaded: false,
            has_unfinished_download: false,
            next_survey_time: Duration::ZERO,
            survey_timeout: MIN_SURVEY_TIMEOUT,
            late_peers: BTreeSet::new(),
            identity_key: config.identity_key,
            survey_schedule: SurveySchedule::default(),
            survey: None,
            download: None,
        }
    }

    /// Records that some peer claims to be ahead.
    pub fn record_claim(&mut self) {
        self.has_claim = true;
    }

    /// Handles a response, and ignores an unsolicited one.
    pub fn handle_response(
        &mut self,
        now: Duration,
        verifier: &mut impl FinalityVerifier,
        peer: ValidatorId,
        message: SyncMessage,
    ) {
        let Self { env, survey, download, .. } = self;
        env.now = now;
        match (message, download) {
            (SyncMessage::Offers(offers), _) => {
                if self.late_peers.contains(&peer) {
                    self.late_peers.clear();
                    self.survey_timeout = (2 * self.survey_timeout).min(MAX_SURVEY_TIMEOUT);
                }
                if let Some(survey) = survey {
                    survey.handle_offers(env, verifier, peer, offers);
                }
            }
            (SyncMessage::Chunk(id, chunk), Some(download)) => {
                download.handle_chunk(env, peer, id, chunk);
            }
            (SyncMessage::ResultsChunk(id, chunk), _) => {
                self.results_import.handle_chunk(env, peer, id, chunk.clone());
                self.results_repair.handle_chunk(env, peer, id, chunk)
            }
            (SyncMessage::LastBlock(Some(height)), _) => {
                self.history_requests.handle_claim(env, peer, height)
            }
            (SyncMessage::BlockProofs(proofs), _) => {
                if let Some(blocks) = &mut self.proven_blocks {
                    blocks.handle_proofs(verifier, peer, &proofs);
                }
                self.checkpoint_links.handle_proofs(env, peer, &proofs);
                if let Some(link) = &mut self.snapshot_link {
                    link.handle_proof(&self.checkpoint_links, proofs.first());
                }
            }
            (SyncMessage::HistoryLeaves(Some(run)), _) => {
                self.snapshot_link.iter_mut().for_each(|link| link.handle_leaves(now, peer, &run))
            }
            (SyncMessage::HistoryRecord(Some(record)), _) => {
                self.snapshot_link.iter_mut().for_each(|link| link.handle_record(&record))
            }
            _ => {}
        }
    }

    /// Handles a piece of a block, and ignores an unsolicited one.
    pub fn handle_block_response(
        &mut self,
        now: Duration,
        peer: ValidatorId,
        response: BlockPiece,
    ) {
        self.env.now = now;
        if let Some(blocks) = &mut self.proven_blocks {
            blocks.handle_piece(&mut self.env, peer, response.clone());
        }
        if let Some(search) = &mut self.ancestor_search {
            search.handle_piece(&mut self.env, peer, response.clone());
        }
        self.checkpoint_links.handle_piece(&mut self.env, peer, &response);
        self.block_repair.handle_response(&mut self.env, peer, response);
    }

    /// Keeps the IDs of the blocks between the `tip` state and `checkpoints` requested.
    pub fn request_links(&mut self, now: Duration, checkpoints: PendingCheckpoints, tip: &State) {
        self.env.now = now;
        let (chain_id, tip) = (tip.chain_id, (tip.tip.height, tip.tip.version));
        self.checkpoint_links.poll_links(&mut self.env, checkpoints, chain_id, tip);
    }

    /// Starts to compare `state`, the verified snapshot of `offer`, with the pending checkpoints.
    pub fn link_snapshot(
        &mut self,
        offer: &SnapshotOffer,
        supporters: &[ValidatorId],
        state: &State,
    ) {
        let (now, links) = (self.env.now, &self.checkpoint_links);
        self.snapshot_link =
            SnapshotLink::start(now, links, self.height, (offer, supporters), state);
    }

    /// Returns whether the host may install the snapshot of [`Self::link_snapshot`], or `None` while
    /// that is unknown. Fails if the snapshot contradicts a checkpoint.
    pub fn poll_snapshot_link(&mut self) -> Result<Option<bool>, CheckpointError> {
        // The host ignores a snapshot that blocks have overtaken.
        self.snapshot_link.take_if(|link| link.get_snapshot_height() <= self.height);
        let Some(link) = &mut self.snapshot_link else { return Ok(Some(true)) };
        let verdict =
            link.poll_verdict(&mut self.env, &self.checkpoint_links, self.pinned_leaf_hash)?;
        self.snapshot_link.take_if(|_| verdict.is_some());
        Ok(verdict)
    }

    /// Returns whether a peer has proven that the chain contains the pinned block.
    pub fn has_proven_pinned_block(&self) -> bool {
        self.has_proven_pinned_block
    }

    /// Follows the headers below the final `descendant` of the pinned block's height, and returns the
    /// ID at that height once it is proven. `None` ends the search.
    pub fn poll_pinned_ancestor(
        &mut self,
        now: Duration,
        descendant: Option<PinnedBlock>,
    ) -> Option<BlockId> {
        self.env.now = now;
        self.ancestor_search.take_if(|_| descendant.is_none());
        let (descendant, height) = (descendant?, self.pinned_block?.height);
        (self.ancestor_search.get_or_insert_with(|| AncestorSearch::new(&mut self.env, descendant)))
            .poll_block_id(&mut self.env, height)
    }

    /// Searches for a peer that answers one of `requests`.
    pub fn request_history(&mut self, now: Duration, requests: Vec<SyncRequest>) {
        self.env.now = now;
        self.history_requests.poll_requests(&mut self.env, requests);
    }

    /// Returns the unverified answers to [`SyncRequest::LastBlock`].
    pub fn iter_claimed_heights(&self) -> impl Iterator<Item = Height> {
        self.history_requests.claims.iter().map(|&(_, height)| height)
    }

    /// Keeps the block results of one of `digests` requested.
    pub fn request_results(&mut self, now: Duration, digests: &[ResultsDigest]) {
        self.env.now = now;
        self.results_repair.request_results(&mut self.env, digests);
    }

    /// Keeps the block results of one of `heights` requested, which have no digest. The host verifies
    /// each record, and removes its height from `heights` if it is true.
    pub fn request_imports(
        &mut self,
        now: Duration,
        heights: &[RangeInclusive<u64>],
        read_max_bytes: impl FnOnce(Height) -> Option<usize>,
    ) {
        self.env.now = now;
        self.results_import.request_import(&mut self.env, heights, read_max_bytes);
    }

    /// Searches for another snapshot than the staged one of `height`, and bans `supporters`. The
    /// host passes none if its own disk has damaged the snapshot.
    pub fn reject_snapshot(&mut self, height: Height, supporters: &[ValidatorId]) {
        for &peer in supporters {
            self.env.ban_peer(peer, BanCause::InvalidSnapshot(height));
        }
        (self.has_claim, self.has_downloaded) = (true, false);
    }

    /// Applies every rule that is due, and returns all effects since the last poll. An error stops
    /// the node.
    pub fn poll_effects(
        &mut self,
        now: Duration,
        verifier: &mut impl FinalityVerifier,
        local: LocalState,
    ) -> Result<Vec<Effect>, CheckpointError> {
        (self.env.now, self.env.local_id) = (now, local.local_id);
        (self.env.validators, self.env.seeds) = (local.validators, local.seeds);
        if local.height != self.height {
            // The executor checks each block that it applies against the pinned block.
            let new_heights = self.height.get_next()..=local.height;
            self.unconfirmed_block
                .take_if(|pinned_block| new_heights.contains(&pinned_block.height));
            (self.height, self.progress_time) = (local.height, now);
        }
        // A renewal repeats the manifests, so it waits until a download has failed.
        if self.has_unfinished_download
            && self.download.is_none()
            && let Some(survey) = &mut self.survey
        {
            survey.renew_offers(&mut self.env, self.survey_timeout);
        }
        if let Some(survey) =
            self.survey.take_if(|survey| survey.is_complete(now, self.survey_timeout))
        {
            self.conclude_survey(survey)?;
        }
        let was_downloading = self.download.is_some();
        self.advance_download();
        if was_downloading && self.download.is_none() {
            self.next_survey_time = self.next_survey_time.min(now + SURVEY_INTERVAL);
        }
        if local.is_synced {
            (self.has_claim, self.has_downloaded) = (false, false);
            self.has_earlier_blocks |= self.height > Height(0);
            self.block_progress = BlockProgress::default();
        } else if self.survey.is_none()
            && now >= self.next_survey_time
            && (std::mem::take(&mut self.has_claim) || self.download.is_some())
        {
            self.next_survey_time = now + SURVEY_INTERVAL;
            let trusted_height = verifier.select_root();
            let block = self.unconfirmed_block.or(self.pinned_block);
            let is_assigned = self.survey_schedule.is_assigned_survey_due(self.download.is_some());
            let key = is_assigned.then_some(self.identity_key);
            self.survey =
                Some(Survey::start(&mut self.env, key, block, self.height, trusted_height));
        }
        let mut heights = local.damaged_heights;
        heights.extend(self.unconfirmed_block.map(|pinned_block| pinned_block.height));
        heights.sort_unstable();
        for block in self.block_repair.poll_blocks(
            &mut self.env,
            verifier,
            &heights,
            &self.history_requests.claims,
        ) {
            self.check_final_header(&block.block.header)?;
            self.env.effects.push(Effect::RepairBlock(block));
        }
        match verifier.get_target_height() {
            Some(root_height) => (self.proven_blocks)
                .get_or_insert_with(|| ProvenBlocks::new(&mut self.env))
                .poll_blocks(&mut self.env, verifier, self.height, root_height),
            None => self.proven_blocks = None,
        }
        Ok(std::mem::take(&mut self.env.effects))
    }

    fn check_final_header(&mut self, header: &Header) -> Result<(), CheckpointError> {
        if let Some(pinned_block) = self.unconfirmed_block
            && pinned_block.check_header(header)?
        {
            (self.unconfirmed_block, self.has_proven_pinned_block) = (None, true);
        }
        Ok(())
    }

    /// Starts a download, gives the current one more sources, or replaces it.
    fn conclude_survey(&mut self, mut survey: Survey) -> Result<(), CheckpointError> {
        let now = self.env.now;
        self.late_peers.clear();
        if !survey.has_enough_answers() {
            self.late_peers.clone_from(&survey.pending_peers);
        }
        let may_choose_offer = self.survey_schedule.record_survey(&survey);
        if survey.is_assigned && may_choose_offer {
            survey.retain_majority_offers();
        }
        // Manifests can be large, so a slow survey leaves the link time for the rest.
        let excess_time = (now - survey.start_time).saturating_sub(MIN_SURVEY_TIMEOUT);
        self.next_survey_time = self.next_survey_time.max(now + 2 * excess_time);
        if survey.has_more_keys {
            (self.has_claim, self.next_survey_time) = (true, self.env.now);
        }
        if let Some((block, block_id)) = survey.pinned_block.zip(survey.pinned_block_id) {
            block.check_block(block.height, block_id)?;
            (self.unconfirmed_block, self.has_proven_pinned_block) = (None, true);
        }
        // Its headers are compared after the jump, and the node signs nothing until then.
        self.unconfirmed_block.take_if(|_| survey.is_pinned_block_ancestor);
        self.pinned_leaf_hash = survey.pinned_leaf_hash.or(self.pinned_leaf_hash);
        for candidate in &survey.candidates {
            self.check_final_header(&candidate.offer.anchor)?;
        }
        // A jump over an unconfirmed pinned block would leave it unchecked.
        let max_height =
            self.unconfirmed_block.map_or(Height(u64::MAX), |pinned_block| pinned_block.height);
        let min_offer_height =
            survey.candidates.iter().map(|candidate| candidate.offer.height).min();
        if min_offer_height >= Some(max_height) {
            tracing::info!(
                event = "pinned_block_unproven",
                height = max_height.0,
                "ignoring the snapshots above the pinned block of --checkpoint until a peer proves it"
            );
        }
        survey.candidates.retain(|candidate| {
            self.height < candidate.offer.height && candidate.offer.height < max_height
        });
        if let Some(download) = &mut self.download {
            if may_choose_offer {
                download.apply_survey(&self.env, &survey);
            } else if survey.is_assigned {
                download.add_sources(&survey);
            }
            if download.is_confirmed(now) {
                self.next_survey_time = now + CONFIRMED_SURVEY_INTERVAL;
            }
        }
        let best = survey.choose_candidate(self.has_unfinished_download);
        let Some(best) = best.filter(|_| may_choose_offer) else {
            return Ok(());
        };
        self.block_progress.record_sample(now, self.height, self.round_interval);
        let is_due = match &self.download {
            // This ends a download that a minority serves just fast enough to avoid timeouts.
            Some(download) => survey.is_corroborated(best) && !download.is_credible(now),
            None => self.snapshot_link.is_none() && self.is_download_due(&survey, best),
        };
        if is_due {
            self.has_unfinished_download = true;
            let download = self.download.insert(Download::start(&mut self.env, best.clone()));
            download.apply_survey(&self.env, &survey);
        }
        Ok(())
    }

    fn is_download_due(&self, survey: &Survey, best: &Candidate) -> bool {
        let retaining_count = survey.count_retaining_peers(self.height.get_next());
        // A minority that retains the next block may be faulty, and serve it slowly on purpose.
        let is_too_slow =
            2 * retaining_count <= survey.respondents.len() && self.block_progress.is_too_slow();
        if self.is_archive || (self.has_index && self.has_earlier_blocks) {
            // A survey can miss the peers that retain the block, so their absence is no proof.
            let timeout = if retaining_count == 0 { STALL_TIMEOUT } else { INDEXED_STALL_TIMEOUT };
            return (is_too_slow && survey.is_corroborated(best))
                || self.block_progress.stall_duration >= timeout;
        }
        // A second download would leave the node as far behind as the first has.
        let is_far_behind = !self.has_downloaded && best.is_cheaper_than_blocks(self.height);
        // While blocks arrive, a minority's offer is not worth the risk of a download.
        ((is_far_behind || is_too_slow) && survey.is_corroborated(best))
            || retaining_count == 0
            || self.env.now >= self.progress_time + STALL_TIMEOUT
    }

    fn advance_download(&mut self) {
        let Some(mut download) = self.download.take() else { return };
        let env = &mut self.env;
        if download.offer.height <= self.height {
            return env.effects.push(Effect::DiscardDownload);
        }
        if download.is_complete() {
            (self.has_downloaded, self.has_unfinished_download) = (true, false);
            let supporters = download.supporters.into_iter().collect();
            return env.effects.push(Effect::InstallSnapshot { offer: download.offer, supporters });
        }
        download.request_chunks(env);
        if download.has_sources() {
            self.download = Some(download);
        } else {
            env.effects.push(Effect::DiscardDownload);
            self.has_claim = true;
        }
    }
}
