//! Supplies the root of trust with the checkpoints that need I/O, and tells the chain whether they
//! let the node trust and extend its tip.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use dervanta_chain::Chain;
use dervanta_sync::{
    CheckpointError, CheckpointSource, PinnedBlock, RequiredCheckpoints, TipTrust, TrustRoot,
};
use dervanta_types::{Checkpoint, Height, ValidatorId};
use tracing::warn;

use super::checkpoint_urls::CheckpointUrls;
use super::confirmation::load_confirmed_checkpoint;
use super::expired_height::ExpiredHeight;
use super::local_proof::prove_local_chain;
use super::marker_file::MarkerFile;
use super::verified_checkpoints::VerifiedCheckpoints;
use crate::checkpoint_option::CheckpointOption;
use crate::index;

/// A data directory has this file once each of its blocks is verified or above its expired height.
/// Earlier releases did not record whether they had extended an expired tip.
const TRACKING_FILE_NAME: &str = "expiry-tracked";

/// The checkpoints in a node's options.
#[derive(Default)]
pub(super) struct CheckpointConfig {
    pub checkpoint: Option<Checkpoint>,
    pub pinned_block: Option<PinnedBlock>,
    pub urls: Vec<String>,
}

pub(super) struct CheckpointSources {
    pub trust_root: TrustRoot<Chain>,
    chain: Arc<Chain>,
    pub urls: CheckpointUrls,
    required: Arc<RequiredCheckpoints>,
    verified: VerifiedCheckpoints,
    expired_height: ExpiredHeight,
    tracking_marker: MarkerFile,
    /// Whether this run has had an unexpired checkpoint, or a trusted statement of a pause.
    has_current_source: bool,
    index_directory: PathBuf,
    configured_checkpoint: Option<Checkpoint>,
    confirmed_checkpoint: Option<Checkpoint>,
    pinned_block: Option<PinnedBlock>,
    /// The pinned block, until the chain is known to contain it.
    pending_block: Option<PinnedBlock>,
    /// The checkpoint and the tip's height of the last call of [`prove_local_chain`].
    attempted_proof: Option<(Checkpoint, Height)>,
    key_directory: PathBuf,
    has_reported_expiry: bool,
    was_following: bool,
}

impl CheckpointSources {
    pub fn new(
        chain: Arc<Chain>,
        CheckpointConfig { checkpoint, pinned_block, urls }: CheckpointConfig,
        required: Arc<RequiredCheckpoints>,
        data_directory: &Path,
        key_directory: PathBuf,
    ) -> Self {
        let genesis = chain.head.get_genesis().header.clone();
        let mut trust_root = TrustRoot::new(chain.clone(), genesis, checkpoint, required.clone());
        let urls = CheckpointUrls::new(urls, data_directory);
        trust_root.set_download_pending(urls.is_download_required());
        Self {
            trust_root,
            expired_height: ExpiredHeight::load(chain.clone(), data_directory),
            chain,
            urls,
            required,
            verified: VerifiedCheckpoints::load(data_directory),
            tracking_marker: MarkerFile::load(data_directory.join(TRACKING_FILE_NAME), true),
            has_current_source: false,
            index_directory: data_directory.join(index::DIRECTORY_NAME),
            configured_checkpoint: checkpoint,
            confirmed_checkpoint: None,
            pinned_block,
            pending_block: pinned_block,
            attempted_proof: None,
            key_directory,
            has_reported_expiry: false,
            was_following: true,
        }
    }

    /// Polls the sources for the first time, and applies [`TrustRoot::check_start`]. It also fails if
    /// nothing can ever verify one of the checkpoints.
    pub fn check_start(&mut self, local_id: ValidatorId) -> Result<()> {
        self.restore_verified_entries()?;
        self.poll_checkpoints()?;
        if self.urls.is_empty()
            && let Some(error) = self.find_incomparable_checkpoint(self.chain.head.get_height())
        {
            return Err(error.into());
        }
        Ok(self.trust_root.check_start(local_id)?)
    }

    /// Downloads a checkpoint if the node needs one, and fails if the chain contradicts any.
    pub fn poll_checkpoints(&mut self) -> Result<()> {
        let chain = self.chain.clone();
        let (genesis, now_ms) =
            (&chain.head.get_genesis().header, chain.head.get_clock().get_unix_time_ms());
        self.confirmed_checkpoint = match chain.head.is_synced() {
            true => None,
            false => load_confirmed_checkpoint(&self.key_directory, genesis, now_ms),
        };
        self.trust_root.set_confirmed_checkpoint(self.confirmed_checkpoint);
        // The executor may advance meanwhile, and only the heights up to this one are checked.
        let tip_height = chain.head.get_height();
        match self.urls.poll_download(genesis, now_ms) {
            Some(checkpoint) if !checkpoint.is_expired(genesis, now_ms) => {
                self.urls.write_marker()?;
                self.trust_root.add_checkpoint(checkpoint);
                self.has_current_source = true;
            }
            Some(checkpoint) if checkpoint.height >= tip_height => {
                self.urls.write_pause_marker()?;
                self.required.insert_checkpoint(checkpoint, CheckpointSource::Url);
            }
            _ => {}
        }
        chain.stored.link_ranges(self.pinned_block)?;
        self.trust_root.check_chain()?;
        self.prove_passed_checkpoint(tip_height, now_ms)?;
        self.check_pinned_block(tip_height)?;
        let pending = self.required.list_pending();
        self.store_verified(|checkpoint| pending.iter().all(|(other, _)| other != checkpoint))?;

        let is_paused =
            self.confirmed_checkpoint.is_some() || self.urls.has_pause_report(tip_height);
        self.has_current_source |= is_paused
            || self.configured_checkpoint.is_some_and(|value| !value.is_expired(genesis, now_ms));
        let target_height = pending.iter().map(|(checkpoint, _)| checkpoint.height).max();
        self.update_expired_height(tip_height, target_height)?;

        let incomparable_error = self.find_incomparable_checkpoint(tip_height);
        let needs_checkpoint = self.trust_root.needs_checkpoint();
        self.schedule_download(needs_checkpoint, incomparable_error.is_some())?;
        let awaits_source = self.lacks_current_source()
            || (self.urls.has_marker() && self.urls.is_download_required());
        chain.head.set_tip_trust(TipTrust {
            is_unverified: !pending.is_empty() || self.is_pin_overdue(tip_height) || awaits_source,
            is_suspended: incomparable_error.is_some() || (awaits_source && !is_paused),
            may_extend_expired_tip: is_paused
                || self.required.has_current_target(genesis, tip_height, now_ms),
        });
        self.report_suspension(incomparable_error);
        Ok(())
    }

    fn retains_history(&self) -> bool {
        self.chain.stored.is_archive() || self.index_directory.exists()
    }

    /// Records that the snapshot of `tip` is about to replace the chain. While any checkpoint is
    /// pending, only a trusted checkpoint can have proven it.
    pub fn record_snapshot(&mut self, tip: PinnedBlock) -> Result<()> {
        // The fetcher jumps over a pinned block only once a peer has proven it.
        let block = self.pending_block.filter(|block| block.height <= tip.height);
        let mut entries = Vec::from_iter(block.map(CheckpointOption::Block));
        if !self.trust_root.has_reached_checkpoints() {
            self.required.record_proven_height(tip.height);
            let checkpoints = (self.configured_checkpoint.into_iter())
                .chain(self.confirmed_checkpoint)
                .filter(|checkpoint| checkpoint.height <= tip.height);
            entries.extend(checkpoints.map(CheckpointOption::Root));
        }
        entries.into_iter().try_for_each(|entry| self.verified.stage_entry(entry, tip))
    }

    /// Accepts the stored checkpoints, and the staged ones whose snapshot is installed.
    fn restore_verified_entries(&mut self) -> Result<()> {
        self.verified.commit_entries(|block| check_local_chain(&self.chain, block) == Ok(true))?;
        for entry in self.verified.get_entries() {
            if let &CheckpointOption::Root(checkpoint) = entry {
                self.required.restore_verified_checkpoint(checkpoint);
            }
        }
        Ok(())
    }

    /// Records that the snapshot of `height` has replaced the chain. It does not verify the stored
    /// blocks above it, which may be executed already and can have made the tip recent.
    pub fn finish_snapshot(&mut self, height: Height) -> Result<()> {
        self.restore_verified_entries()?;
        let has_unverified_descendants = self.chain.stored.get_expired_height().is_some()
            && self.chain.stored.get_stored_height() > height;
        if has_unverified_descendants || self.trust_root.is_tip_expired() {
            self.expired_height.replace_height(height)
        } else {
            self.expired_height.clear_height()
        }
    }

    /// Records the expired tip while a checkpoint of `target_height` is pending, and removes that record
    /// once the chain contains a current checkpoint.
    fn update_expired_height(
        &mut self,
        tip_height: Height,
        target_height: Option<Height>,
    ) -> Result<()> {
        if !self.tracking_marker.is_set()
            && target_height > Some(tip_height)
            && self.retains_history()
        {
            self.expired_height.record_height(Height(0))?;
        }
        let has_target = target_height.is_some();
        if has_target && self.trust_root.is_tip_expired() {
            // Every node records it, because a later start can add `--archive` or `--index`.
            self.expired_height.record_height(tip_height)?;
        } else if !has_target && !self.lacks_current_source() {
            self.expired_height.clear_height()?;
        }
        if self.chain.stored.get_stored_height() == Height(0)
            || self.chain.stored.get_expired_height() == Some(Height(0))
            || (self.has_current_source && !has_target)
        {
            self.tracking_marker.set_flag(true)?;
        }
        Ok(())
    }

    /// Returns whether an earlier run has left unverified blocks that nothing in this run can verify.
    fn lacks_current_source(&self) -> bool {
        !self.has_current_source
            && self.expired_height.is_below(self.chain.stored.get_stored_height())
    }

    fn store_verified(&mut self, is_verified: impl Fn(&Checkpoint) -> bool) -> Result<()> {
        let checkpoints = self.configured_checkpoint.into_iter().chain(self.confirmed_checkpoint);
        checkpoints.filter(is_verified).try_for_each(|checkpoint| {
            self.required.restore_verified_checkpoint(checkpoint);
            self.verified.insert_entry(CheckpointOption::Root(checkpoint))
        })
    }

    /// Verifies the highest unexpired checkpoint below the tip that no history root has verified.
    fn prove_passed_checkpoint(&mut self, tip_height: Height, now_ms: u64) -> Result<()> {
        let genesis = &self.chain.head.get_genesis().header;
        let attempt = (self.required.list_pending().into_iter())
            .map(|(checkpoint, _)| (checkpoint, tip_height))
            .filter(|(start, _)| start.height < tip_height && !start.is_expired(genesis, now_ms))
            .max_by_key(|(start, _)| start.height);
        if std::mem::replace(&mut self.attempted_proof, attempt) != attempt
            && let Some(height) =
                attempt.and_then(|(start, _)| prove_local_chain(&self.chain, start))
        {
            self.required.record_proven_height(height);
            self.trust_root.check_chain()?;
        }
        Ok(())
    }

    fn check_pinned_block(&mut self, tip_height: Height) -> Result<()> {
        let Some(block) = self.pending_block.filter(|block| block.height <= tip_height) else {
            return Ok(());
        };
        if check_local_chain(&self.chain, &block)?
            || block.height <= self.required.get_verified_height()
            || self.verified.get_entries().contains(&CheckpointOption::Block(block))
        {
            self.verified.insert_entry(CheckpointOption::Block(block))?;
            self.pending_block = None;
        }
        Ok(())
    }

    fn is_pin_overdue(&self, tip_height: Height) -> bool {
        self.pending_block.is_some_and(|block| block.height <= tip_height)
    }

    /// Describes a checkpoint whose height the node has passed without a record, unless a higher one
    /// will verify that height too.
    fn find_incomparable_checkpoint(&self, tip_height: Height) -> Option<CheckpointError> {
        let pending = self.required.list_pending();
        if pending.iter().any(|(checkpoint, _)| checkpoint.height > tip_height) {
            return None;
        }
        let block = self.pending_block.filter(|_| self.is_pin_overdue(tip_height));
        let (height, origin) = (block.map(|block| (block.height, CheckpointSource::Option)))
            .or(pending.first().map(|&(checkpoint, origin)| (checkpoint.height, origin)))?;
        Some(CheckpointError::Incomparable { height, origin })
    }

    fn schedule_download(&mut self, needs_checkpoint: bool, is_incomparable: bool) -> Result<()> {
        let lacks_source = self.lacks_current_source();
        let Self { trust_root, urls, has_reported_expiry, .. } = self;
        if needs_checkpoint || is_incomparable || lacks_source {
            urls.require_download();
        }
        let lacks_root = trust_root.take_missing_root();
        if lacks_root || !needs_checkpoint {
            urls.expect_checkpoint();
        }
        if lacks_root {
            urls.skip_backoff();
        }
        if lacks_root && urls.is_empty() && !std::mem::replace(has_reported_expiry, true) {
            warn!(
                "cannot verify a peer's snapshot: every root of trust is older than \
                 evidence_period; pass a current --checkpoint, --checkpoint-file or \
                 --checkpoint-url, or run `dervanta confirm-checkpoint` if the chain is paused"
            );
        }
        // Forged blocks can have made the tip recent.
        let has_recent_unverified_tip = lacks_source && !needs_checkpoint;
        trust_root.set_download_pending(urls.is_download_required() || has_recent_unverified_tip);
        // An expired tip needs no marker, because every start distrusts it.
        if needs_checkpoint || trust_root.has_reached_checkpoints() {
            urls.remove_marker()?;
        }
        Ok(())
    }

    /// Logs why the node has stopped following the chain, unless a URL is about to end that.
    fn report_suspension(&mut self, incomparable_error: Option<CheckpointError>) {
        let is_following = self.chain.head.may_follow_chain() || self.urls.is_answer_expected();
        if std::mem::replace(&mut self.was_following, is_following) && !is_following {
            let tip = self.chain.head.read_state().create_checkpoint();
            let error =
                incomparable_error.unwrap_or(match self.chain.stored.get_expired_height() {
                    Some(height) if height < tip.height => {
                        CheckpointError::UnverifiedBlocks { height }
                    }
                    _ => CheckpointError::ExpiredTip { tip },
                });
            warn!(event = "checkpoint_required", %error, "the node neither votes nor accepts blocks");
        }
    }
}

/// Returns whether the stored chain confirms `pinned_block`, and fails if it contradicts it.
fn check_local_chain(chain: &Chain, pinned_block: &PinnedBlock) -> Result<bool, CheckpointError> {
    if let Some((_, block_id)) = chain.stored.load_height_digests(pinned_block.height) {
        return pinned_block.check_block(pinned_block.height, block_id);
    }
    // The history holds no block IDs of protocol version 1.
    let tip = chain.head.read_state().tip.clone();
    let block = chain.stored.load_final_block(pinned_block.height);
    let block = block.or_else(|| chain.stored.load_final_block(chain.stored.get_oldest_height()));
    Ok(pinned_block.check_block(tip.height, tip.block_id)?
        || block.map_or(Ok(false), |stored| pinned_block.check_header(&stored.block.header))?)
}
