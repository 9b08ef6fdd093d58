//! The sources of a checkpoint: text, a trusted URL and the client's own store.

use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::{env, fs};

use dervanta_http_client::CheckpointUrlError;
pub use dervanta_http_client::{MAX_CHECKPOINT_BYTES, parse_checkpoint};
use dervanta_types::{ChainId, Checkpoint, GenesisHeader};

use crate::ClientError;
use crate::verifier::MAX_CLOCK_LAG_MS;

/// Number of times that a stored checkpoint is replaced within the lifetime of its keys.
const RENEWAL_COUNT: u64 = 1024;

/// Requests all of the trusted `urls` at once, and returns the first checkpoint to arrive that has
/// not expired at `now_ms` on the chain of `genesis`.
pub async fn fetch_checkpoint(
    urls: &[String],
    genesis: &GenesisHeader,
    now_ms: u64,
) -> Result<Checkpoint, ClientError> {
    dervanta_http_client::fetch_checkpoint(urls, genesis, now_ms).await.map_err(|error| match error
    {
        CheckpointUrlError::NoUrls => ClientError::NoEndpoints,
        CheckpointUrlError::Request(error) => ClientError::CheckpointUrl(error.into()),
        CheckpointUrlError::Untrusted(error) => ClientError::Verification(error.into()),
    })
}

/// Returns `dervanta/checkpoints` in `$XDG_STATE_HOME`, or else in `~/.local/state`.
pub fn get_default_checkpoint_directory() -> Option<PathBuf> {
    let state_directory = (env::var_os("XDG_STATE_HOME").map(PathBuf::from))
        .filter(|directory| directory.is_absolute())
        .or_else(|| Some(env::home_dir()?.join(".local/state")))?;
    Some(state_directory.join("dervanta/checkpoints"))
}

/// The file in which clients keep their newest checkpoint of one chain. Processes may share it.
#[derive(Debug)]
pub struct CheckpointStore {
    directory: PathBuf,
    path: PathBuf,
    stored_timestamp_ms: AtomicU64,
}

impl CheckpointStore {
    /// Returns the store of `chain_id` in `directory`, which need not exist.
    pub fn new(directory: &Path, chain_id: &ChainId) -> Self {
        let path = directory.join(chain_id.to_string());
        Self { directory: directory.into(), path, stored_timestamp_ms: AtomicU64::new(0) }
    }

    /// Returns the stored checkpoint, or `None` if it is missing or damaged.
    pub fn load_checkpoint(&self) -> Option<Checkpoint> {
        let reader = fs::File::open(&self.path).ok()?.take(MAX_CHECKPOINT_BYTES as u64);
        let checkpoint = io::read_to_string(reader).ok()?.parse::<Checkpoint>().ok()?;
        self.stored_timestamp_ms.store(checkpoint.timestamp_ms, Ordering::Relaxed);
        Some(checkpoint)
    }

    /// Stores the verified `checkpoint`, unless the stored one is nearly as recent. One that is far
    /// ahead of `now_ms` is from a corrected clock step, and is replaced. A failure only shortens the
    /// time for which the client may stay offline, so it is logged and not returned.
    pub(crate) fn renew_checkpoint(
        &self,
        checkpoint: &Checkpoint,
        max_key_age_ms: u64,
        now_ms: u64,
    ) {
        let min_timestamp_ms =
            checkpoint.timestamp_ms.saturating_sub(max_key_age_ms / RENEWAL_COUNT);
        let max_timestamp_ms = checkpoint.timestamp_ms.max(now_ms + MAX_CLOCK_LAG_MS);
        let claim_write = |stored_ms| {
            let is_current = (min_timestamp_ms..=max_timestamp_ms).contains(&stored_ms);
            (!is_current).then_some(checkpoint.timestamp_ms)
        };
        let stored_ms = &self.stored_timestamp_ms;
        if stored_ms.fetch_update(Ordering::Relaxed, Ordering::Relaxed, claim_write).is_ok()
            && let Err(error) = self.write_checkpoint(checkpoint)
        {
            tracing::warn!(path = ?self.path, %error, "cannot store the checkpoint");
        }
    }

    fn write_checkpoint(&self, checkpoint: &Checkpoint) -> io::Result<()> {
        fs::create_dir_all(&self.directory)?;
        let mut file = tempfile::NamedTempFile::new_in(&self.directory)?;
        file.write_all(format!("{checkpoint}\n").as_bytes())?;
        file.as_file().sync_data()?;
        file.persist(&self.path)?;
        Ok(())
    }
}
