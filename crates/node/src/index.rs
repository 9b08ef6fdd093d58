//! Starts the marketplace index.

use std::path::Path;
use std::sync::Arc;

use dervanta_api::{Backend, IndexBackend};
use dervanta_index::Indexer;
use tokio::runtime::Runtime;

use crate::chain::Chain;
use crate::priority::{CLIENT_NICE_INCREMENT, lower_thread_priority};

/// Follows `chain` until `runtime` shuts down.
pub(crate) fn start_index(
    chain: &Arc<Chain>,
    data_directory: &Path,
    runtime: &Runtime,
) -> std::io::Result<Arc<dyn IndexBackend>> {
    let mut progress = chain.subscribe_progress();
    let indexer = Indexer::start(chain.clone(), data_directory.join("index"), || {
        lower_thread_priority(CLIENT_NICE_INCREMENT);
    })?;
    let index = indexer.get_index();
    runtime.spawn(async move {
        while progress.changed().await.is_ok() {
            indexer.wake_threads();
        }
    });
    Ok(index)
}
