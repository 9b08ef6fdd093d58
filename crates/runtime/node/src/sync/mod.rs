//! Connects [`dervanta_sync`] to the peers, the disk and the operator's checkpoint sources.
//!
//! It runs on threads of its own, so that no disk access or signature check here delays a vote.

mod block_cache;
mod checkpoint_sources;
mod checkpoint_urls;
mod confirmation;
mod expired_height;
mod gaps;
mod local_proof;
mod marker_file;
mod results_cache;
mod scrub;
mod server;
#[cfg(test)]
mod tests;
mod verified_checkpoints;
mod worker;

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use dervanta_chain::Chain;
use dervanta_chain::genesis::Genesis;
use dervanta_context::find_local_id;
use dervanta_crypto::Hash;
use dervanta_membership::Identity;
use dervanta_node_core::{Executor, FileStore};
use dervanta_sync::{Fetcher, FetcherConfig, RequestQueue, TipTrust};
use parking_lot::Mutex;

use self::checkpoint_sources::{CheckpointConfig, CheckpointSources};
pub use self::checkpoint_urls::PAUSE_REPORT_FRAGMENT;
pub use self::confirmation::confirm_checkpoint;
use self::expired_height::ExpiredHeight;
use self::server::Server;
use self::worker::Worker;
use crate::NodeOptions;
use crate::host::ThreadHost;
use crate::index::has_index_history;

/// Withholds what [`start_sync`] has yet to compare with the checkpoints. Call it before the API starts.
pub(crate) fn restore_tip_trust(chain: &Arc<Chain>, data_directory: &Path) -> Result<()> {
    let mut expired_height = ExpiredHeight::load(chain.clone(), data_directory);
    chain.head.set_tip_trust(TipTrust { is_unverified: true, ..TipTrust::default() });
    let height = chain.stored.find_height_below_unlinked_tip();
    height.map_or(Ok(()), |height| expired_height.record_height(height))
}

/// Starts the synchronization, scrub and gap threads. Call it before the executor applies a block.
pub(crate) fn start_sync(
    options: &NodeOptions,
    genesis: &Genesis,
    identity: Arc<Identity>,
    host: &Arc<ThreadHost>,
    executor: Arc<Mutex<Executor>>,
) -> Result<()> {
    let chain = host.chain.clone();
    let config = FetcherConfig {
        height: chain.head.get_height(),
        identity_key: identity.signing_key.get_public_key(),
        is_archive: chain.stored.is_archive(),
        has_index: has_index_history(chain.head.get_height(), options),
        round_interval: Duration::from_millis(genesis.header.parameters.round_interval_ms),
        pinned_block: options.get_pinned_block(),
        // No snapshot jumps over a block below the tip, which the checkpoint sources verify.
        is_pinned_block_confirmed: (options.get_pinned_block())
            .is_some_and(|block| block.height <= chain.head.get_height()),
        seed: Hash(rand::random()),
    };
    let checkpoint_config = CheckpointConfig {
        checkpoint: options.load_checkpoint(genesis.chain_id)?,
        pinned_block: options.get_pinned_block(),
        urls: options.checkpoint_urls.clone(),
    };
    let mut checkpoints = CheckpointSources::new(
        chain.clone(),
        checkpoint_config,
        executor.lock().required_checkpoints.clone(),
        &options.data_directory,
        options.key_directory.clone(),
    );
    checkpoints.check_start(find_local_id(&chain.head.read_state().membership, &identity))?;
    let worker = Worker {
        chain_id: genesis.chain_id,
        identity,
        origin: Instant::now(),
        host: host.clone(),
        chain: chain.clone(),
        executor,
        fetcher: Fetcher::new(config),
        checkpoints,
        download: None,
        requests: RequestQueue::default(),
        server: Server::new(chain.clone(), FileStore::new(&options.data_directory)),
    };
    host.spawn_thread("sync", move |_| worker.run_until_failure())?;

    let round_interval_ms = genesis.header.parameters.round_interval_ms;
    let snapshot_interval = options.get_snapshot_interval(&genesis.header.parameters);
    let pass_interval = Duration::from_millis(round_interval_ms.saturating_mul(snapshot_interval));
    let (scrub_chain, directory) = (chain.clone(), options.data_directory.clone());
    let scrub_storage = move || scrub::scrub_storage(&scrub_chain, &directory, pass_interval);
    host.spawn_thread("scrub", move |_| scrub_storage())?;
    host.spawn_thread("gaps", |host| gaps::fill_gaps(&host.chain))
}
