//! Starts the marketplace index.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use dervanta_api::IndexBackend;
use dervanta_chain::priority::{CLIENT_NICE_INCREMENT, lower_thread_priority};
use dervanta_chain::{Chain, StoredChain};
use dervanta_index::{ChainSource, Indexer, install_panic_hook};
use dervanta_types::Height;
use tokio::runtime::Handle;

use crate::NodeOptions;
use crate::history_threads::read_free_bytes;

/// A disabled index of fewer heights, as from a devnet's first start, does not defer pruning.
const MIN_PROTECTED_HEIGHT: Height = Height(33);
pub(crate) const DIRECTORY_NAME: &str = "index";
const FREE_SPACE_INTERVAL: Duration = Duration::from_secs(1);

/// Returns whether a node that starts at `height` has an index history to protect, even if `options`
/// omit the index.
pub(crate) fn has_index_history(height: Height, options: &NodeOptions) -> bool {
    options.index
        || (height >= MIN_PROTECTED_HEIGHT && options.data_directory.join(DIRECTORY_NAME).exists())
}

/// Follows `chain` until `runtime` shuts down, if `options` enable the index.
pub(crate) fn start_index(
    chain: &Arc<Chain>,
    options: &NodeOptions,
    runtime: &Handle,
) -> std::io::Result<Option<Arc<dyn IndexBackend>>> {
    let mut progress = chain.head.subscribe_progress();
    let directory = options.data_directory.join(DIRECTORY_NAME);
    runtime.spawn(report_free_space(chain.clone(), options.data_directory.clone()));
    if !options.index {
        if !chain.stored.is_archive() && has_index_history(chain.head.get_height(), options) {
            defer_pruning(chain.clone(), runtime);
        }
        return Ok(None);
    }
    install_panic_hook(directory.clone());
    let indexer = Indexer::start(chain.clone(), directory, options.index_retention, || {
        lower_thread_priority(CLIENT_NICE_INCREMENT);
    })?;
    let index = indexer.get_index();
    runtime.spawn(async move {
        while progress.changed().await.is_ok() {
            indexer.wake_threads();
        }
    });
    Ok(Some(index))
}

/// Keeps the blocks that wait for a lagging or disabled index from filling `data_directory`.
async fn report_free_space(chain: Arc<Chain>, data_directory: PathBuf) {
    loop {
        let (chain, directory) = (chain.clone(), data_directory.clone());
        let report = move || chain.stored.set_free_bytes(read_free_bytes(&directory));
        _ = tokio::task::spawn_blocking(report).await;
        tokio::time::sleep(FREE_SPACE_INTERVAL).await;
    }
}

/// Keeps what a disabled index needs to continue without a gap, for as long as a lagging one would.
fn defer_pruning(chain: Arc<Chain>, runtime: &Handle) {
    let end_height = Height(chain.head.get_height().0 + StoredChain::MAX_INDEX_LAG_HEIGHTS);
    tracing::warn!(
        event = "index_disabled",
        %end_height,
        "index/ exists but --index is off; pruning waits until end_height, and then cuts its history"
    );
    chain.retain_blocks_after(Height(0));
    chain.retain_proofs_from(Height(0));
    let mut progress = chain.head.subscribe_progress();
    runtime.spawn(async move {
        while chain.head.get_height() < end_height && progress.changed().await.is_ok() {}
        chain.retain_blocks_after(Height(u64::MAX));
        chain.retain_proofs_from(Height(u64::MAX));
    });
}

#[cfg(test)]
mod tests {
    use clap::{Args, Command, FromArgMatches};

    use super::*;

    #[test]
    fn protects_an_index_history_without_the_option() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().to_str().unwrap();
        let arguments =
            ["node", "--genesis", path, "--key-directory", path, "--data-directory", path];
        let matches =
            NodeOptions::augment_args(Command::new("node")).try_get_matches_from(arguments);
        let options = NodeOptions::from_arg_matches(&matches.unwrap()).unwrap();
        assert!(!has_index_history(MIN_PROTECTED_HEIGHT, &options));
        std::fs::create_dir(directory.path().join(DIRECTORY_NAME)).unwrap();
        assert!(has_index_history(MIN_PROTECTED_HEIGHT, &options));
        assert!(!has_index_history(Height(1), &options));
    }
}
