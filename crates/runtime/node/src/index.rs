//! Starts the marketplace index.

use std::sync::Arc;

use dervanta_api::{Backend, IndexBackend};
use dervanta_chain::Chain;
use dervanta_chain::priority::{CLIENT_NICE_INCREMENT, lower_thread_priority};
use dervanta_index::Indexer;
use tokio::runtime::Runtime;

use crate::NodeOptions;

/// Follows `chain` until `runtime` shuts down.
pub(crate) fn start_index(
    chain: &Arc<Chain>,
    options: &NodeOptions,
    runtime: &Runtime,
) -> std::io::Result<Arc<dyn IndexBackend>> {
    let mut progress = chain.subscribe_progress();
    let directory = options.data_directory.join("index");
    let indexer = Indexer::start(chain.clone(), directory, options.index_retention, || {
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
