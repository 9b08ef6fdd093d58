//! The sans-IO state machine that decides when to fetch a snapshot or a block, and from whom.
//!
//! A peer's claim to be ahead starts only a survey, and only while the local tip is stale. A
//! download needs a final anchor above the tip, so no peer can move a node backwards. Consensus
//! keeps fetching blocks throughout, so no peer can stall a node here either.

use std::sync::Arc;
use std::time::Duration;

use dervanta_crypto::Hash;
use dervanta_types::{Header, Height, ValidatorId};

use super::block_fetch::BlockFetch;
use super::download::Download;
use super::environment::{Effect, Environment};
use super::message::SyncMessage;
use super::survey::Survey;
use super::trust::FinalityVerifier;
use super::{CheckpointError, PinnedBlock};

/// A snapshot this far above the tip is preferred to the blocks, even if peers retain them.
pub(super) const FAR_BEHIND_HEIGHT_COUNT: u64 = 64;
/// Without a block for this long, the node assumes that no peer will deliver the next one.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
const SURVEY_INTERVAL: Duration = Duration::from_secs(4);

pub(super) struct FetcherConfig {
    /// Height of the tip at the start.
    pub height: Height,
    pub is_archive: bool,
    pub checkpoint: Option<PinnedBlock>,
    /// Whether the stored chain is known to contain `checkpoint`.
    pub is_checkpoint_confirmed: bool,
    pub seed: Hash,
}

/// The state of the node at the time of a poll.
pub(super) struct LocalState {
    pub local_id: ValidatorId,
    pub height: Height,
    /// Whether the tip is recent.
    pub is_synced: bool,
    /// Ascending.
    pub damaged_heights: Vec<Height>,
    pub validators: Arc<[ValidatorId]>,
    pub seeds: Vec<ValidatorId>,
}

/// The host calls [`Fetcher::poll_effects`] after each input, and several times a second.
pub(super) struct Fetcher<V> {
    env: Environment,
    verifier: V,
    is_archive: bool,
    checkpoint: Option<PinnedBlock>,
    unconfirmed_checkpoint: Option<PinnedBlock>,
    height: Height,
    progress_time: Duration,
    has_claim: bool,
    next_survey_time: Duration,
    survey: Option<Survey>,
    download: Option<Download>,
    block_fetch: BlockFetch,
}

impl<V: FinalityVerifier> Fetcher<V> {
    /// Times are measured from the creation of the fetcher.
    pub fn new(config: FetcherConfig, verifier: V) -> Self {
        Self {
            env: Environment::new(config.seed),
            verifier,
            is_archive: config.is_archive,
            checkpoint: config.checkpoint,
            unconfirmed_checkpoint: config.checkpoint.filter(|_| !config.is_checkpoint_confirmed),
            height: config.height,
            progress_time: Duration::ZERO,
            has_claim: false,
            next_survey_time: Duration::ZERO,
            survey: None,
            download: None,
            block_fetch: BlockFetch::default(),
        }
    }

    /// Records that some peer claims to be ahead.
    pub fn record_claim(&mut self) {
        self.has_claim = true;
    }

    /// Handles a response, and ignores an unsolicited one. An error stops the node.
    pub fn handle_response(
        &mut self,
        now: Duration,
        peer: ValidatorId,
        message: SyncMessage,
    ) -> Result<(), CheckpointError> {
        let Self { env, verifier, survey, download, block_fetch, .. } = self;
        env.now = now;
        match (message, survey, download) {
            (SyncMessage::Offers(offers), Some(survey), _) => {
                survey.handle_offers(env, verifier, peer, offers);
            }
            (SyncMessage::Chunk(id, chunk), _, Some(download)) => {
                download.handle_chunk(env, peer, id, chunk);
            }
            (SyncMessage::Block(height, block), ..) => {
                if let Some(block) = block_fetch.handle_block(env, verifier, peer, height, block) {
                    self.check_final_header(&block.block.header)?;
                    self.env.effects.push(Effect::RepairBlock(block));
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Bans the `supporters` of a snapshot that did not match its anchor.
    pub fn reject_snapshot(&mut self, supporters: &[ValidatorId]) {
        for &peer in supporters {
            self.env.ban_peer(peer, "offered a snapshot that does not match its anchor");
        }
        self.has_claim = true;
    }

    /// Applies every rule that is due, and returns all effects since the last poll. An error stops
    /// the node.
    pub fn poll_effects(
        &mut self,
        now: Duration,
        local: LocalState,
    ) -> Result<Vec<Effect>, CheckpointError> {
        (self.env.now, self.env.local_id) = (now, local.local_id);
        (self.env.validators, self.env.seeds) = (local.validators, local.seeds);
        if local.height != self.height {
            // The executor checks each block that it applies against the checkpoint.
            let new_heights = self.height.get_next()..=local.height;
            self.unconfirmed_checkpoint
                .take_if(|checkpoint| new_heights.contains(&checkpoint.height));
            (self.height, self.progress_time) = (local.height, now);
        }
        if let Some(survey) = self.survey.take_if(|survey| survey.is_complete(now)) {
            self.conclude_survey(survey)?;
        }
        self.advance_download();
        if local.is_synced || self.is_archive {
            self.has_claim = false;
        } else if self.survey.is_none()
            && now >= self.next_survey_time
            && (std::mem::take(&mut self.has_claim) || self.download.is_some())
        {
            self.next_survey_time = now + SURVEY_INTERVAL;
            let trusted_height = self.verifier.select_root();
            self.survey = Some(Survey::start(&mut self.env, self.checkpoint, trusted_height));
        }
        let mut heights = local.damaged_heights;
        heights.retain(|&height| !self.env.has_pending_repair(height));
        heights.extend(self.unconfirmed_checkpoint.map(|checkpoint| checkpoint.height));
        heights.sort_unstable();
        self.block_fetch.request_block(&mut self.env, &heights);
        Ok(std::mem::take(&mut self.env.effects))
    }

    fn check_final_header(&mut self, header: &Header) -> Result<(), CheckpointError> {
        if let Some(checkpoint) = self.unconfirmed_checkpoint
            && checkpoint.check_header(header)?
        {
            self.unconfirmed_checkpoint = None;
        }
        Ok(())
    }

    /// Starts a download, gives the current one more sources, or replaces it.
    fn conclude_survey(&mut self, mut survey: Survey) -> Result<(), CheckpointError> {
        if survey.has_more_keys {
            (self.has_claim, self.next_survey_time) = (true, self.env.now);
        }
        if let Some(block_id) = survey.pinned_block_id
            && let Some(pinned_block) = self.unconfirmed_checkpoint.take()
        {
            pinned_block.check_block(pinned_block.height, block_id)?;
        }
        for candidate in &survey.candidates {
            self.check_final_header(&candidate.offer.anchor)?;
        }
        // A jump over an unconfirmed checkpoint would leave it unchecked.
        let max_height =
            self.unconfirmed_checkpoint.map_or(Height(u64::MAX), |checkpoint| checkpoint.height);
        survey.candidates.retain(|candidate| {
            self.height < candidate.offer.height && candidate.offer.height < max_height
        });
        let Some(best) = survey.choose_candidate() else { return Ok(()) };
        let is_due = match &mut self.download {
            Some(download) => {
                let mut candidates = survey.candidates.iter();
                let current = candidates.find(|candidate| candidate.has_snapshot(&download.offer));
                current.inspect(|candidate| download.add_supporters(&candidate.supporters));
                // This ends a download that a minority serves just fast enough to avoid timeouts.
                survey.is_corroborated(best)
                    && !current.is_some_and(|candidate| survey.is_corroborated(candidate))
            }
            None => {
                let is_far_behind = best.offer.height.0 - self.height.0 >= FAR_BEHIND_HEIGHT_COUNT;
                // While blocks arrive, a minority's offer is not worth the risk of a download.
                (is_far_behind && survey.is_corroborated(best))
                    || survey.oldest_height > self.height.get_next()
                    || self.env.now >= self.progress_time + STALL_TIMEOUT
            }
        };
        if is_due {
            self.download = Some(Download::start(&mut self.env, best.clone()));
        }
        Ok(())
    }

    fn advance_download(&mut self) {
        let Some(mut download) = self.download.take() else { return };
        let env = &mut self.env;
        if download.offer.height <= self.height {
            return env.effects.push(Effect::DiscardDownload);
        }
        if download.is_complete() {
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
