//! Supplies the root of trust with the operator's checkpoints, and tells the chain whether they let
//! the node extend an expired tip, sign, and serve current state.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use dervanta_chain::Chain;
use dervanta_storage::StoragePath;
use dervanta_sync::{
    CheckpointError, CheckpointSource, LocalChain, PauseStatement, PendingCheckpoints, PinnedBlock,
    TrustRoot,
};
use dervanta_types::{BlockId, Checkpoint, GenesisHeader, Height, HistoryBlock, HistoryRecord};
use tracing::warn;

use super::checkpoint_urls::CheckpointUrls;
use super::confirmation::{is_confirmation_absent, load_confirmation};

/// A checkpoint above the tip is usual while a node catches up, so its first warning waits this long.
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// The checkpoints in a node's options.
#[derive(Debug, Clone, Default)]
pub struct CheckpointConfig {
    /// The roots of trust of `--checkpoint` and `--checkpoint-file`.
    pub checkpoints: Vec<Checkpoint>,
    /// `--checkpoint HEIGHT:BLOCK_ID`.
    pub pinned_block: Option<PinnedBlock>,
    /// `--checkpoint-url`.
    pub urls: Vec<String>,
}

pub(super) struct CheckpointSources {
    pub trust_root: TrustRoot<Chain>,
    pub urls: CheckpointUrls,
    /// The height of the highest checkpoint that a URL has supplied.
    pub downloaded_height: Height,
    chain: Arc<Chain>,
    /// The pause that the URLs have reported, until they supply a current checkpoint.
    reported_pause: Option<PauseStatement>,
    has_confirmation: bool,
    /// The pinned block, until the chain is known to contain it.
    pending_block: Option<PinnedBlock>,
    /// The last height of protocol version 1, if the pinned block is below it.
    pin_record_height: Option<Height>,
    /// The proven block of `pin_record_height`.
    pin_descendant: Option<PinnedBlock>,
    key_directory: StoragePath,
    has_reported_expiry: bool,
    /// The monotonic time and the tip of the last check for a pending checkpoint that needs a warning.
    last_warning_check: Option<(Duration, Height)>,
    was_following: bool,
}

impl CheckpointSources {
    pub fn new(chain: Arc<Chain>, config: CheckpointConfig, key_directory: StoragePath) -> Self {
        let mut trust_root = TrustRoot::new(chain.clone(), chain.head.get_genesis().header.clone());
        for checkpoint in config.checkpoints {
            trust_root.add_checkpoint(checkpoint, CheckpointSource::Option);
        }
        let mut urls = CheckpointUrls::new(&config.urls);
        // The node behind a URL that reported a pause may merely have been cut off.
        if chain.stored.get_manifest().get_fields().awaits_checkpoint {
            urls.require_download();
        }
        Self {
            trust_root,
            urls,
            downloaded_height: Height(0),
            chain,
            reported_pause: None,
            has_confirmation: false,
            pending_block: config.pinned_block,
            pin_record_height: None,
            pin_descendant: None,
            key_directory,
            has_reported_expiry: false,
            last_warning_check: None,
            was_following: true,
        }
    }

    /// Polls the sources for the first time, and fails if the node has no block, and nothing can
    /// replace its expired genesis. A node with blocks starts anyway, and serves its history.
    pub fn check_start(&mut self) -> Result<()> {
        self.poll_checkpoints()?;
        let state = self.chain.head.read_state();
        let has_source = self.has_confirmation || !self.urls.is_empty();
        if has_source || state.tip.height > Height(0) || !self.trust_root.needs_checkpoint() {
            return Ok(());
        }
        Err(CheckpointError::ExpiredTip { tip: state.create_checkpoint() }.into())
    }

    /// Handles the `result` of a request to the URLs.
    pub fn handle_download(&mut self, result: Result<Checkpoint>) -> Result<()> {
        let (genesis, time_ms) =
            (&self.chain.head.get_genesis().header, self.chain.get_unix_time_ms());
        let Some(checkpoint) = self.urls.handle_result(result, genesis, time_ms) else {
            return Ok(());
        };
        let (is_expired, source) = (checkpoint.is_expired(genesis, time_ms), CheckpointSource::Url);
        if !is_expired {
            self.reported_pause = None;
        } else if checkpoint.height < self.chain.head.get_height() {
            return Ok(());
        } else if self.urls.reports_pauses() {
            // A later report may be above a tip that follows the resumed chain, and would suspend it.
            self.reported_pause.get_or_insert(PauseStatement { checkpoint, time_ms, source });
        }
        self.trust_root.add_checkpoint(checkpoint, source);
        self.downloaded_height = self.downloaded_height.max(checkpoint.height);
        let manifest = self.chain.stored.get_manifest();
        Ok(manifest.edit_fields(|manifest| manifest.awaits_checkpoint = is_expired)?)
    }

    /// Applies the checkpoints and statements of a pause, and fails if the chain contradicts any.
    pub fn poll_checkpoints(&mut self) -> Result<()> {
        let (now_ms, max_age_ms) =
            (self.chain.get_unix_time_ms(), self.get_genesis().get_max_key_age_ms());
        let is_current = |pause: &PauseStatement| now_ms.abs_diff(pause.time_ms) <= max_age_ms;
        let tip = self.chain.head.read_state().create_checkpoint();
        let confirmation = (tip.is_expired(self.get_genesis(), now_ms)).then(|| {
            load_confirmation(&self.key_directory, self.chain.head.get_genesis().chain_id)
        });
        let confirmation = confirmation.flatten().filter(is_current);
        self.has_confirmation = confirmation.is_some();
        self.reported_pause = self.reported_pause.filter(is_current);
        self.trust_root.set_pause(confirmation.or(self.reported_pause));
        let mut sources =
            self.trust_root.get_pending_checkpoints().iter().map(|&(_, source)| source);
        if sources.any(|source| source == CheckpointSource::Confirmation)
            && is_confirmation_absent(&self.key_directory)
        {
            self.trust_root.withdraw_confirmations();
        }
        self.trust_root.check_chain()?;
        self.check_pinned_block()?;
        let pending = PendingCheckpoints {
            roots: self.trust_root.get_pending_checkpoints().to_vec(),
            pinned_block: self.pending_block,
        };
        self.report_pending_checkpoints(&pending, tip.height);
        self.chain.head.set_pending_checkpoints(pending);
        self.chain.head.set_pause_expiry(self.trust_root.get_pause_expiry_ms());
        self.schedule_download();
        self.report_suspension(tip);
        Ok(())
    }

    /// Records that the snapshot of `height` is about to replace the state, after a peer has proven
    /// the pinned block.
    pub fn record_snapshot(&mut self, height: Height) -> Result<()> {
        match self.pending_block.filter(|block| block.height <= height) {
            Some(block) => self.store_verified_block(block),
            None => Ok(()),
        }
    }

    /// Returns the height of the history record that the comparison of the pinned block needs next,
    /// if the tip has passed that block without one.
    pub fn get_uncompared_height(&self) -> Option<Height> {
        let height = self.pending_block?.height;
        let is_needed = height <= self.chain.head.get_height() && self.pin_descendant.is_none();
        is_needed.then_some(self.pin_record_height.unwrap_or(height))
    }

    /// Returns the last block of protocol version 1, while its ancestor awaits the comparison.
    pub fn get_pin_descendant(&self) -> Option<PinnedBlock> {
        self.pending_block.and(self.pin_descendant)
    }

    /// Compares the pinned block with a peer's `record`, if that is the true one of its height.
    pub fn handle_history_record(&mut self, record: &HistoryRecord) -> Result<()> {
        let height = record.get_height();
        if self.get_uncompared_height() != Some(height)
            || !self.chain.stored.verify_history_record(record)
        {
            return Ok(());
        }
        match record.entry.block {
            HistoryBlock::AncestorOf(last_height) => self.pin_record_height = Some(last_height),
            HistoryBlock::Recorded(block) if self.pin_record_height.is_some() => {
                self.pin_descendant = Some(PinnedBlock { height, block_id: block.block_id })
            }
            HistoryBlock::Recorded(block) => self.compare_pinned_block(block.block_id)?,
        }
        Ok(())
    }

    /// Fails unless the pinned block has `block_id`, which is proven to be the chain's at its height.
    pub fn compare_pinned_block(&mut self, block_id: BlockId) -> Result<()> {
        let Some(block) = self.pending_block else { return Ok(()) };
        block.check_block(block.height, block_id)?;
        self.pending_block = None;
        self.store_verified_block(block)
    }

    fn get_genesis(&self) -> &GenesisHeader {
        &self.chain.head.get_genesis().header
    }

    fn check_pinned_block(&mut self) -> Result<()> {
        let Some(block) = self.pending_block else { return Ok(()) };
        // The manifest names the block before the snapshot that jumps over it is installed.
        if block.height > self.chain.head.get_height() {
            return Ok(());
        }
        let is_verified = match self.chain.stored.find_block_id(block.height) {
            Some(block_id) => block.check_block(block.height, block_id)?,
            None => self.chain.stored.get_manifest().get_fields().verified_block == Some(block),
        };
        if is_verified {
            self.pending_block = None;
            self.store_verified_block(block)?;
        }
        Ok(())
    }

    fn store_verified_block(&self, block: PinnedBlock) -> Result<()> {
        let manifest = self.chain.stored.get_manifest();
        Ok(manifest.edit_fields(|manifest| manifest.verified_block = Some(block))?)
    }

    fn schedule_download(&mut self) {
        let Self { trust_root, urls, has_reported_expiry, .. } = self;
        let (needs_checkpoint, lacks_root) =
            (trust_root.needs_checkpoint(), trust_root.take_missing_root());
        if needs_checkpoint {
            urls.require_download();
        }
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
    }

    /// Warns of each checkpoint that the tip has passed without a comparison, or does not approach.
    fn report_pending_checkpoints(&mut self, pending: &PendingCheckpoints, tip_height: Height) {
        let now = self.chain.head.get_clock().get_monotonic_time();
        if self.last_warning_check.is_some_and(|(time, _)| now < time + WARNING_INTERVAL) {
            return;
        }
        let last_check = self.last_warning_check.replace((now, tip_height));
        let is_stalled = last_check.is_some_and(|(_, height)| height == tip_height);
        for (height, source) in pending.iter_heights() {
            if height <= tip_height || is_stalled {
                warn!(
                    event = "checkpoint_uncompared",
                    height = height.0,
                    tip_height = tip_height.0,
                    "the node neither votes, serves current state nor stores a block below the \
                     checkpoint from {source} until a peer supplies its history; if that \
                     checkpoint is mistaken or no peer retains its height, replace or remove it"
                );
            }
        }
    }

    /// Logs that the node has stopped following the chain, unless a checkpoint is about to end that.
    fn report_suspension(&mut self, tip: Checkpoint) {
        let is_following = self.chain.head.may_follow_chain()
            || self.urls.is_answer_expected()
            || self.has_confirmation
            || !self.trust_root.needs_checkpoint();
        if std::mem::replace(&mut self.was_following, is_following) && !is_following {
            let error = CheckpointError::ExpiredTip { tip };
            warn!(event = "checkpoint_required", %error, "the node neither votes nor accepts blocks");
        }
    }
}
