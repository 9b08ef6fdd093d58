//! Snapshot synchronization, block repair, scrubbing, and the service of blocks and snapshots to
//! peers; `docs/sync.md` describes the protocol.
//!
//! [`fetcher`] and [`request_queue`] are state machines without I/O. [`worker`] runs both on one
//! thread, so that no disk access or signature check of this module delays a vote.

mod block_cache;
mod checkpoint;
mod checkpoint_urls;
mod download;
mod environment;
mod fetcher;
mod message;
mod pinned_block;
mod repair;
mod request_queue;
mod required_checkpoints;
mod scrub;
mod server;
mod survey;
#[cfg(test)]
mod tests;
mod trust;
mod worker;

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use dervanta_chain::Chain;
use dervanta_chain::genesis::Genesis;
use dervanta_crypto::Hash;
use dervanta_membership::Identity;
use parking_lot::Mutex;

use self::checkpoint::CheckpointSources;
pub use self::checkpoint::{
    CheckpointError, CheckpointOption, confirm_checkpoint, read_checkpoint_file,
};
use self::checkpoint_urls::CheckpointUrls;
use self::fetcher::{Fetcher, FetcherConfig};
pub use self::message::{ChunkId, Offers, Request, SyncMessage};
pub use self::pinned_block::PinnedBlock;
pub(crate) use self::required_checkpoints::RequiredCheckpoints;
use self::server::Server;
use self::trust::TrustRoot;
use self::worker::Worker;
use crate::NodeOptions;
use crate::executor::Executor;
use crate::mailbox::{Event, Mailbox};
use crate::peers::Peers;
use crate::registry::find_local_id;

/// Starts the synchronization and scrub threads, which report a failure to the executor's mailbox.
///
/// Returns the inbox for frames that hold a [`SyncMessage`], a block's request or response, or a
/// status that is ahead. Call it before the executor applies a block.
pub(crate) fn start_sync(
    options: &NodeOptions,
    genesis: &Genesis,
    identity: Arc<Identity>,
    peers: Peers,
    executor: Arc<Mutex<Executor>>,
) -> Result<Arc<Mailbox>> {
    let (chain, mailbox, key_setup) = {
        let executor = executor.lock();
        (executor.chain.clone(), executor.mailbox.clone(), executor.key_setup.clone())
    };
    let config = FetcherConfig {
        height: chain.get_height(),
        is_archive: options.archive,
        checkpoint: options.get_pinned_block(),
        is_checkpoint_confirmed: (options.get_pinned_block())
            .map_or(Ok(false), |checkpoint| check_local_chain(&chain, &checkpoint))?,
        seed: Hash(rand::random()),
    };
    let sources = CheckpointSources {
        checkpoint: options.load_checkpoint()?,
        urls: CheckpointUrls::new(options.checkpoint_urls.clone(), &options.data_directory),
        key_directory: options.key_directory.clone(),
    };
    let required_checkpoints = executor.lock().required_checkpoints.clone();
    let mut trust_root =
        TrustRoot::new(chain.clone(), genesis.header.clone(), sources, required_checkpoints);
    trust_root.check_start(find_local_id(&chain.read_state().membership, &identity))?;
    trust_root.poll_checkpoints()?;
    let inbox = Arc::new(Mailbox::new());
    let worker = Worker {
        chain_id: genesis.chain_id,
        identity,
        origin: Instant::now(),
        inbox: inbox.clone(),
        peers,
        chain: chain.clone(),
        executor,
        fetcher: Fetcher::new(config, trust_root),
        download: None,
        requests: request_queue::RequestQueue::new(),
        server: Server::new(chain.clone(), key_setup.store.clone()),
        key_setup,
    };
    thread::Builder::new().name("sync".into()).spawn(move || {
        if let Err(error) = worker.run_until_failure() {
            mailbox.post_event(Event::Failure(error));
        }
    })?;

    let round_interval_ms = genesis.header.parameters.round_interval_ms;
    let snapshot_interval = options.get_snapshot_interval(&genesis.header.parameters);
    let pass_interval = Duration::from_millis(round_interval_ms.saturating_mul(snapshot_interval));
    let scrub_thread = thread::Builder::new().name("scrub".into());
    scrub_thread.spawn(move || scrub::scrub_storage(&chain, pass_interval))?;
    Ok(inbox)
}

/// Returns whether the stored chain confirms `checkpoint`, and fails if it contradicts it.
fn check_local_chain(chain: &Chain, checkpoint: &PinnedBlock) -> Result<bool, CheckpointError> {
    let tip = chain.read_state().tip.clone();
    let block = chain.load_final_block(checkpoint.height);
    let block = block.or_else(|| chain.load_final_block(chain.get_oldest_height()));
    Ok(checkpoint.check_block(tip.height, tip.block_id)?
        || block.map_or(Ok(false), |stored| checkpoint.check_header(&stored.block.header))?)
}
