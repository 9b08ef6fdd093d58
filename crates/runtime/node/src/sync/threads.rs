//! Runs synchronization on threads of its own, so that no disk access or signature check of it delays
//! a vote.

use std::sync::Arc;
use std::thread::{self, JoinHandle, sleep};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use dervanta_chain::priority::{CLIENT_NICE_INCREMENT, lower_thread_priority};
use dervanta_consensus::Input;
use dervanta_crypto::Hash;
use dervanta_http_client::fetch_newest_checkpoint;
use dervanta_membership::Identity;
use dervanta_node_core::{ConsensusInput, Executor, FileStore, KeySetupInput, PeerMessage};
use dervanta_types::Checkpoint;
use parking_lot::Mutex;

use super::checkpoint_sources::CheckpointConfig;
use super::gaps::GapFiller;
use super::history_threads::{start_downloader, start_publisher};
use super::scrub::Scrubber;
use super::service::{SyncConfig, SyncOutput, SyncService};
use crate::NodeOptions;
use crate::host::ThreadHost;
use crate::index::has_index_history;
use crate::mailbox::Event;

/// Starts the synchronization, scrub and gap threads. Call it before the executor applies a block.
pub(crate) fn start_sync(
    options: &NodeOptions,
    identity: Arc<Identity>,
    host: &Arc<ThreadHost>,
    executor: Arc<Mutex<Executor>>,
) -> Result<()> {
    start_publisher(options, &identity, host)?;
    let chain = &host.chain;
    let (genesis, origin) = (chain.head.get_genesis(), Instant::now());
    let config = SyncConfig {
        identity,
        checkpoints: CheckpointConfig {
            checkpoint: options.load_checkpoint(genesis.chain_id)?,
            pinned_block: options.get_pinned_block(),
            urls: options.checkpoint_urls.clone(),
        },
        key_directory: (&options.key_directory).into(),
        has_index: has_index_history(chain.head.get_height(), options),
        seed: Hash(rand::random()),
    };
    let thread = SyncThread {
        service: SyncService::start(
            chain.clone(),
            FileStore::new(&options.data_directory),
            config,
        )?,
        checkpoint_urls: options.checkpoint_urls.clone(),
        checkpoint_request: None,
        host: host.clone(),
        executor,
        target: Arc::default(),
    };
    start_downloader(options, host, thread.executor.clone(), thread.target.clone())?;
    host.spawn_thread("sync", move |_| thread.run_until_failure(origin))?;

    let parameters = &genesis.header.parameters;
    let pass_interval_ms =
        parameters.round_interval_ms.saturating_mul(options.get_snapshot_interval(parameters));
    let stored = chain.stored.clone();
    host.spawn_thread("scrub", move |_| {
        let mut scrubber = Scrubber::new(&stored, Duration::from_millis(pass_interval_ms));
        loop {
            sleep(scrubber.run_step(&stored)?);
        }
    })?;
    let (stored, mut gap_filler) =
        (chain.stored.clone(), GapFiller::new(options.get_pinned_block()));
    host.spawn_thread("gaps", move |_| {
        lower_thread_priority(CLIENT_NICE_INCREMENT);
        loop {
            sleep(gap_filler.run_step(&stored, origin.elapsed())?);
        }
    })
}

/// Carries out the outputs of the service.
struct SyncThread {
    service: SyncService,
    checkpoint_urls: Vec<String>,
    /// The thread that requests `checkpoint_urls`.
    checkpoint_request: Option<JoinHandle<Result<Checkpoint>>>,
    host: Arc<ThreadHost>,
    executor: Arc<Mutex<Executor>>,
    /// The service's checkpoint above the tip, for the thread that reads history stores.
    target: Arc<Mutex<Option<Checkpoint>>>,
}

impl SyncThread {
    /// Runs until a write fails or the chain contradicts a checkpoint.
    fn run_until_failure(mut self, origin: Instant) -> Result<()> {
        loop {
            if let Some(thread) = self.checkpoint_request.take_if(|thread| thread.is_finished()) {
                let result = thread.join().unwrap_or_else(|_| Err(anyhow!("the request panicked")));
                self.service.handle_checkpoint(result)?;
            }
            let get_unsent_bytes = |peer| self.host.peers.get_unsent_bulk_bytes(peer);
            (self.service.poll_outputs(
                origin.elapsed(),
                self.host.peers.list_seeds(),
                get_unsent_bytes,
            )?)
            .into_iter()
            .try_for_each(|output| self.perform_output(output))?;
            *self.target.lock() = self.service.find_target();
            for event in
                self.host.sync_inbox.wait_for_events(origin + self.service.get_next_deadline())
            {
                if let Event::Frame { peer, priority, bytes } = event
                    && let Ok(message) = PeerMessage::decode(&bytes, priority)
                {
                    self.service.handle_message(origin.elapsed(), peer, message)?;
                }
            }
        }
    }

    fn perform_output(&mut self, output: SyncOutput) -> Result<()> {
        match output {
            SyncOutput::Send(peer, message) => self.host.peers.send_message(&[peer], &message),
            SyncOutput::BanPeer(peer, cause) => self.host.peers.ban_peer(peer, cause),
            SyncOutput::ReportFinalHeight(height) => {
                self.host.mailbox.post_input(ConsensusInput::Replica(Input::HeightProven(height)));
            }
            SyncOutput::DeliverDealing(peer, dealing) => {
                self.host.key_setup.post_input(KeySetupInput::Dealing(peer, dealing))
            }
            SyncOutput::DownloadCheckpoint => match self.start_checkpoint_request() {
                Ok(thread) => self.checkpoint_request = Some(thread),
                Err(error) => self.service.handle_checkpoint(Err(error))?,
            },
            SyncOutput::InstallSnapshot(snapshot) => {
                self.executor.lock().install_snapshot(*snapshot)?
            }
            SyncOutput::ExecuteBlock(block) => self.executor.lock().execute_block(&block)?,
            SyncOutput::RepairBlock(block) => self.executor.lock().writer.repair_block(&block)?,
        }
        Ok(())
    }

    fn start_checkpoint_request(&self) -> Result<JoinHandle<Result<Checkpoint>>> {
        let (urls, head) = (self.checkpoint_urls.clone(), &self.host.chain.head);
        let (genesis, now_ms) =
            (head.get_genesis().header.clone(), head.get_clock().get_unix_time_ms());
        Ok(thread::Builder::new().name("checkpoint".into()).spawn(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            Ok(runtime.block_on(fetch_newest_checkpoint(&urls, &genesis, now_ms))?)
        })?)
    }
}
