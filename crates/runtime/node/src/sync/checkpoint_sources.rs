//! Supplies the root of trust with the checkpoints that need I/O.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use dervanta_chain::Chain;
use dervanta_sync::{RequiredCheckpoints, TrustRoot};
use dervanta_types::{Checkpoint, ValidatorId};
use tracing::warn;

use super::checkpoint_urls::CheckpointUrls;
use super::confirmation::load_confirmed_checkpoint;

pub(super) struct CheckpointSources {
    pub trust_root: TrustRoot<Chain>,
    chain: Arc<Chain>,
    pub urls: CheckpointUrls,
    key_directory: PathBuf,
    has_reported_expiry: bool,
}

impl CheckpointSources {
    pub fn new(
        chain: Arc<Chain>,
        checkpoint: Option<Checkpoint>,
        required_checkpoints: Arc<RequiredCheckpoints>,
        urls: CheckpointUrls,
        key_directory: PathBuf,
    ) -> Self {
        let genesis = chain.get_genesis().header.clone();
        let mut trust_root =
            TrustRoot::new(chain.clone(), genesis, checkpoint, required_checkpoints);
        trust_root.set_download_pending(urls.is_download_required());
        Self { trust_root, chain, urls, key_directory, has_reported_expiry: false }
    }

    /// Polls the sources for the first time, and applies [`TrustRoot::check_start`].
    pub fn check_start(&mut self, local_id: ValidatorId) -> Result<()> {
        self.poll_checkpoints()?;
        Ok(self.trust_root.check_start(local_id)?)
    }

    /// Downloads a checkpoint if the tip has expired, and fails if the chain contradicts any.
    pub fn poll_checkpoints(&mut self) -> Result<()> {
        let Self { trust_root, chain, urls, key_directory, has_reported_expiry } = self;
        let (genesis, now_ms) = (&chain.get_genesis().header, chain.get_clock().get_unix_time_ms());
        let needs_checkpoint = trust_root.needs_checkpoint();
        if needs_checkpoint {
            urls.require_download()?;
        }
        trust_root.set_confirmed_checkpoint(match chain.is_synced() {
            true => None,
            false => load_confirmed_checkpoint(key_directory, genesis, now_ms),
        });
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
        if let Some(checkpoint) = urls.poll_download(genesis, now_ms) {
            trust_root.add_checkpoint(checkpoint);
        }
        trust_root.set_download_pending(urls.is_download_required());
        trust_root.check_chain()?;
        if trust_root.has_reached_checkpoints() { urls.remove_marker() } else { Ok(()) }
    }
}
