//! Starts a node's threads and connects them.
//!
//! Peers and clients are served by separate runtimes and verification pools, so client load cannot
//! delay a vote. Every store is crash-safe, so a node needs no shutdown procedure.

use std::net::SocketAddr;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use dervanta_api::{ApiLimits, serve_api};
use dervanta_chain::clock::SystemClock;
use dervanta_chain::genesis::Genesis;
use dervanta_chain::priority::{ARCHIVE_NICE_INCREMENT, CLIENT_NICE_INCREMENT, build_pool};
use dervanta_chain::{ChainOptions, check_upgrade, open_chain, start_task_threads};
use dervanta_consensus::UNREGISTERED_ID;
use dervanta_crypto::Hash;
use dervanta_network::{Config, LinkConditions, Network, Timeouts};
use dervanta_node_core::{
    CheckpointConfig, CompactionPolicy, CoreConfig, DutyOptions, Extension, NoExtension, NodeCore,
    SafetyLogWriter, TrafficLimits, WIRE_VERSION, create_submit_callback, list_peers,
};
use dervanta_overlay::BYTES_PER_MBIT;
use dervanta_types::Region;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::{SigSet, Signal};
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tracing::info;

use crate::NodeOptions;
use crate::allocator::{release_free_pages_periodically, set_allocator_thresholds};
use crate::history_threads::{start_downloader, start_publisher};
use crate::host::{JobPools, ThreadHost};
use crate::index::{has_index_history, start_index};
use crate::key_setup_inbox::KeySetupInbox;
use crate::keys::KeyDirectory;
use crate::mailbox::{Event, LaneMailbox, Mailbox};
use crate::peers::{FrameRouter, Peers};
use crate::safety_log::lock_safety_log;
use crate::task_runtime::TaskRuntime;

/// Runs a node on the calling thread. It returns only with the error that stopped it.
pub fn run_node(options: NodeOptions) -> Result<()> {
    run_node_with(options, Arc::new(NoExtension))
}

/// Runs a node like [`run_node`], with the hooks of `extension`.
pub fn run_node_with(options: NodeOptions, extension: Arc<dyn Extension>) -> Result<()> {
    let (_, max_file_count) = getrlimit(Resource::RLIMIT_NOFILE)?;
    _ = setrlimit(Resource::RLIMIT_NOFILE, max_file_count, max_file_count);
    set_allocator_thresholds();
    // Threads inherit the mask, so a write past RLIMIT_FSIZE fails like any other write.
    SigSet::from(Signal::SIGXFSZ).thread_block()?;
    if options.reference_verifier {
        dervanta_crypto::ed25519::select_reference_verifier();
    }
    if let Some(delay_ms) = options.fsync_delay_ms {
        dervanta_storage::set_fsync_delay(Duration::from_millis(delay_ms.into()));
    }
    let rules = extension.get_rules();
    options.check_signal_version(&rules)?;
    options.check_history_urls()?;
    // The other URLs may work, and a node with a recent tip needs none.
    if let Err(error) = options.check_checkpoint_urls() {
        tracing::warn!(event = "checkpoint_url_malformed", %error, "cannot use --checkpoint-url");
    }
    let pool_sizes = options.get_pool_sizes();
    let genesis = Arc::new(Genesis::open(&options.genesis)?);
    // Opening the safety log already rewrites it.
    check_upgrade(&genesis, &options.data_directory)?;
    let admission_pool =
        Arc::new(build_pool("admission", pool_sizes.admission, CLIENT_NICE_INCREMENT)?);
    let free_bytes = crate::history_threads::read_free_bytes(&options.data_directory);
    let is_disk_full = dervanta_chain::is_disk_full(&options.data_directory, free_bytes);
    let chain_options = ChainOptions {
        clock: SystemClock::create_shared(),
        data_directory: options.data_directory.clone(),
        is_archive: options.archive,
        snapshot_interval: options.get_snapshot_interval(&genesis.header.parameters),
        retained_block_count: options
            .get_retained_block_count(&genesis.header.parameters, is_disk_full),
        retained_bytes: options.get_retained_bytes(),
        rules,
        verification_pool: admission_pool,
    };
    if let Err(error) =
        dervanta_chain::prune_full_disk(&genesis.chain_id, &chain_options, free_bytes)
    {
        tracing::warn!(%error, "cannot prune the nearly full data_directory before the start");
    }
    let keys = KeyDirectory::open(&options.key_directory)?;
    let identity = Arc::new(keys.get_identity().clone());
    let (key_directory_lock, safety_log, safety) = lock_safety_log(&options.key_directory)?;
    keys.bind_chain(genesis.chain_id)?;
    let (mailbox, lanes) = (Arc::new(Mailbox::new()), Arc::new(LaneMailbox::new()));

    let submit_mailbox = lanes.clone();
    let submit = create_submit_callback(move |input| submit_mailbox.post_input(input));
    let (chain, writer) = open_chain(genesis.clone(), chain_options, submit)?;
    chain.head.check_protocol_support()?;
    if chain.stored.is_archive() {
        chain.start_archive_verification(start_task_threads("archive", 1, ARCHIVE_NICE_INCREMENT)?);
    }

    let peer_threads = TaskRuntime::start_threads("peers", pool_sizes.peers, 0)?;
    let peer_runtime = &peer_threads.handle;
    peer_runtime.spawn(release_free_pages_periodically());
    let network_config = Config {
        secret_key: identity.network_secret,
        network_id: genesis.chain_id.0,
        wire_version: WIRE_VERSION,
        listen_address: options.listen,
        peers: list_peers(&chain.head.read_state().membership),
        seeds: options.seeds.clone(),
        conditions: if options.wan { LinkConditions::wan() } else { LinkConditions::default() },
    };
    let router = Arc::new(FrameRouter { replica: mailbox.clone(), lanes: lanes.clone() });
    let network_delay = Duration::from_millis(genesis.header.parameters.network_delay_ms);
    let timeouts = Timeouts::from_network_delay(network_delay);
    let start_network = Network::start_with_timeouts(network_config, timeouts, router);
    let network = (peer_runtime.block_on(start_network))
        .with_context(|| format!("cannot listen for peers on {}", options.listen))?;
    if let Some(mbit_per_second) = options.upload_limit {
        network.set_uplink_limit(u64::from(mbit_per_second) * BYTES_PER_MBIT);
    }
    peer_runtime.spawn(network.clone().monitor_access());
    let peers = Peers::new(network, extension, TrafficLimits::new(&genesis.header.parameters));
    if let Some(path) = options.partition_file.clone() {
        peer_runtime.spawn(peers.clone().follow_partition_file(path));
    }

    let client_threads =
        TaskRuntime::start_threads("clients", pool_sizes.clients, CLIENT_NICE_INCREMENT)?;
    let client_runtime = &client_threads.handle;
    let listener = bind_listener(client_runtime, options.api_listen)?;
    let backend = peers.extension.wrap_backend(chain.create_backend());
    let index = start_index(&chain, &options, client_runtime)?;
    let limits = ApiLimits {
        trusted_proxies: options.trusted_proxies.clone(),
        uplink: Some(Arc::new(peers.network.clone())),
        ..ApiLimits::default()
    };
    let server = serve_api(listener, backend, index, limits);
    client_runtime.spawn(report_failure(server, &mailbox));
    if let Some(address) = options.metrics_listen {
        let listener = bind_listener(client_runtime, address)?;
        let server =
            peers.metrics.clone().serve_metrics(listener, peers.network.clone(), chain.clone());
        client_runtime.spawn(report_failure(server, &mailbox));
    }

    let (executor_sender, executor_inputs) = mpsc::channel();
    let (log_sender, log_commands) = mpsc::channel();
    let (publisher, publications) = mpsc::channel();
    let host = Arc::new(ThreadHost {
        chain: chain.clone(),
        peers,
        peer_runtime: peer_runtime.clone(),
        mailbox,
        lanes,
        sync_inbox: Mailbox::new(),
        key_setup: KeySetupInbox::default(),
        executor: executor_sender,
        safety_log: log_sender,
        publisher,
        is_checkpoint_requested: false.into(),
        pools: JobPools {
            consensus: start_task_threads("consensus", pool_sizes.consensus, 0)?,
            verification: start_task_threads("verification", pool_sizes.consensus, 0)?,
            candidates: start_task_threads("candidates", 1, CLIENT_NICE_INCREMENT)?,
        },
    });
    let config = CoreConfig {
        identity,
        key_directory: (&options.key_directory).into(),
        duties: DutyOptions {
            advertised_address: options.advertise.clone(),
            region: options.region.map(Region),
            signal_version: options.signal_version,
        },
        checkpoints: CheckpointConfig {
            checkpoints: options.load_checkpoints(genesis.chain_id)?,
            pinned_block: options.get_pinned_block(),
            urls: options.checkpoint_urls.clone(),
        },
        has_index: has_index_history(chain.head.get_height(), &options)
            || options.history_directory.is_some(),
        seed: Hash(rand::random()),
    };
    let NodeCore { consensus, lanes, executor, key_setup, sync, scrubber, gap_filler } =
        NodeCore::start(config, (chain, writer), safety, host.clone(), |inputs| Box::new(inputs))?;
    let (checkpoint_urls, target) = (options.checkpoint_urls.clone(), Arc::default());
    start_publisher(&options, keys.get_identity(), &host)?;
    start_downloader(&options, &host, executor.clone(), Arc::clone(&target))?;
    host.spawn_thread("sync", move |host| host.run_sync(sync, &checkpoint_urls, &target))?;
    host.spawn_thread("scrub", |host| host.run_scrubber(scrubber))?;
    host.spawn_thread("gaps", |host| host.run_gap_filler(gap_filler))?;
    peer_runtime.spawn(host.clone().run_data_path(lanes));
    host.spawn_thread("key-setup", |host| host.run_key_setup(key_setup))?;
    host.spawn_thread("publisher", |host| host.run_publisher(publications))?;
    host.spawn_thread("safety-log", move |host| {
        let _lock = key_directory_lock;
        host.run_safety_log(
            SafetyLogWriter::new(safety_log, CompactionPolicy::default()),
            log_commands,
        )
    })?;
    let thread_executor = executor.clone();
    host.spawn_thread("executor", move |_| {
        executor_inputs.into_iter().try_for_each(|input| thread_executor.lock().handle_input(input))
    })?;

    let replica = consensus.get_replica();
    info!(
        event = "started",
        version = env!("CARGO_PKG_VERSION"),
        chain_id = %genesis.chain_id,
        validator = Some(replica.get_local_id().0).filter(|&id| id != UNREGISTERED_ID.0),
        height = replica.get_height().0,
        listen = %options.listen,
        "started"
    );
    host.peers
        .extension
        .attach_executor(Box::new(move |block| executor.lock().execute_block(block)));
    host.run_consensus(consensus)
}

fn bind_listener(runtime: &Handle, address: SocketAddr) -> Result<TcpListener> {
    let listener = runtime.block_on(TcpListener::bind(address));
    listener.with_context(|| format!("cannot listen on {address}"))
}

fn report_failure<F: Future<Output = std::io::Result<()>>>(
    server: F,
    mailbox: &Arc<Mailbox>,
) -> impl Future<Output = ()> + use<F> {
    let mailbox = mailbox.clone();
    async move {
        if let Err(error) = server.await {
            mailbox.post_event(Event::Failure(anyhow!(error).context("an HTTP server failed")));
        }
    }
}
