//! The threads that write `history_directory` and read `history_urls`.

use std::path::Path;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use dervanta_chain::priority::{CLIENT_NICE_INCREMENT, lower_thread_priority};
use dervanta_history_store::HistoryStore;
use dervanta_membership::Identity;
use dervanta_node_core::{Executor, HistoryDownloader, HistoryPublisher};
use dervanta_types::Checkpoint;
use parking_lot::Mutex;

use crate::NodeOptions;
use crate::host::ThreadHost;

const MONITOR_INTERVAL: Duration = Duration::from_secs(1);

/// Starts to publish, if `options` name a directory. Call it before the executor applies a block.
pub(crate) fn start_publisher(
    options: &NodeOptions,
    identity: &Identity,
    host: &Arc<ThreadHost>,
) -> Result<()> {
    let Some(directory) = &options.history_directory else { return Ok(()) };
    let name = identity.signing_key.get_public_key().to_string();
    let mut publisher = HistoryPublisher::new(&host.chain, directory.into(), &name);
    let (data_directory, origin) = (options.data_directory.clone(), Instant::now());
    // A write to a network file system can block for hours, which must not fill the disk unnoticed.
    host.spawn_thread("history-monitor", move |host| {
        loop {
            let stored = &host.chain.stored;
            stored.set_free_bytes(read_free_bytes(&data_directory));
            host.peers.metrics.unpublished_heights.set(stored.count_unpublished_heights() as i64);
            sleep(MONITOR_INTERVAL);
        }
    })?;
    host.spawn_thread("history-writer", move |host| {
        lower_thread_priority(CLIENT_NICE_INCREMENT);
        loop {
            sleep(publisher.run_step(&host.chain, origin.elapsed()));
        }
    })
}

/// Starts to read the stores that `options` name. `checkpoint` holds a trusted one above the tip.
pub(crate) fn start_downloader(
    options: &NodeOptions,
    host: &Arc<ThreadHost>,
    executor: Arc<Mutex<Executor>>,
    checkpoint: Arc<Mutex<Option<Checkpoint>>>,
) -> Result<()> {
    if options.history_urls.is_empty() {
        return Ok(());
    }
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(1).thread_name("history-http").enable_all().build()?;
    let chain_id = host.chain.head.get_genesis().chain_id;
    let open_store = |url: &String| HistoryStore::from_url(url, chain_id, runtime.handle());
    let stores = options.history_urls.iter().map(open_store).collect::<Result<_, _>>()?;
    let mut downloader =
        HistoryDownloader::new(host.chain.clone(), stores, options.get_pinned_block());
    let (data_directory, origin) = (options.data_directory.clone(), Instant::now());
    // It executes blocks under the executor's lock, so its priority stays normal.
    host.spawn_thread("history-reader", move |_| {
        let _runtime = runtime;
        loop {
            let (checkpoint, free_bytes) = (*checkpoint.lock(), read_free_bytes(&data_directory));
            let (update, delay) = downloader.run_step(origin.elapsed(), checkpoint, free_bytes)?;
            match update {
                Some(update) => update.apply_to(&mut executor.lock())?,
                None => sleep(delay),
            }
        }
    })
}

/// Returns `u64::MAX` if the file system does not report its free space.
pub(crate) fn read_free_bytes(directory: &Path) -> u64 {
    rustix::fs::statvfs(directory)
        .map_or(u64::MAX, |space| space.f_bavail.saturating_mul(space.f_frsize))
}
