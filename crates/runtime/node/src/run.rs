//! Starts a node's threads and connects them.
//!
//! Peers and clients are served by separate runtimes and verification pools, so client load cannot
//! delay a vote. Every store is crash-safe, so a node needs no shutdown procedure.

use std::net::SocketAddr;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use dervanta_api::{ApiLimits, serve_api};
use dervanta_chain::clock::SystemClock;
use dervanta_chain::genesis::Genesis;
use dervanta_chain::priority::{CLIENT_NICE_INCREMENT, lower_thread_priority};
use dervanta_chain::{ChainOptions, SubmitCallback, open_chain};
use dervanta_consensus::{Replica, ReplicaConfig, UNREGISTERED_ID};
use dervanta_context::{ContextBuilder, IdentitySigner, TipBuilder, find_local_id};
use dervanta_crypto::Hash;
use dervanta_diagnosis::Monitor;
use dervanta_lanes::LaneRequest;
use dervanta_network::{Config, LinkConditions, Network, Timeouts};
use dervanta_types::{Entry, Region};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::{SigSet, Signal};
use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use tracing::info;

use crate::NodeOptions;
use crate::allocator::{release_free_pages_periodically, set_allocator_thresholds};
use crate::driver::Driver;
use crate::duties::ValidatorDuties;
use crate::executor::{Executor, build_context};
use crate::extension::{Extension, NoExtension};
use crate::index::start_index;
use crate::key_setup::KeySetupHandle;
use crate::keys::KeyDirectory;
use crate::lanes::LaneDriver;
use crate::mailbox::{Event, LaneMailbox, Mailbox};
use crate::peers::{FrameRouter, Peers};
use crate::registry::{RegistryFollower, list_peers};
use crate::safety_log::SafetyJournal;
use crate::sync::{restore_tip_trust, start_sync};

/// Runs a node on the calling thread. It returns only with the error that stopped it.
pub fn run_node(options: NodeOptions) -> Result<()> {
    run_node_with(options, Arc::new(NoExtension))
}

/// Runs a node like [`run_node`], with the hooks of `extension`.
pub fn run_node_with(options: NodeOptions, extension: Arc<dyn Extension>) -> Result<()> {
    let origin = Instant::now();
    let (_, max_file_count) = getrlimit(Resource::RLIMIT_NOFILE)?;
    _ = setrlimit(Resource::RLIMIT_NOFILE, max_file_count, max_file_count);
    set_allocator_thresholds();
    // Threads inherit the mask, so a write past RLIMIT_FSIZE fails like any other write.
    SigSet::from(Signal::SIGXFSZ).thread_block()?;
    let rules = extension.get_rules();
    options.check_signal_version(&rules)?;
    // The other URLs may work, and a node with a recent tip needs none.
    if let Err(error) = options.check_checkpoint_urls() {
        tracing::warn!(event = "checkpoint_url_malformed", %error, "cannot use --checkpoint-url");
    }
    let pool_sizes = options.get_pool_sizes();
    let genesis = Arc::new(Genesis::open(&options.genesis)?);
    let keys = KeyDirectory::open(&options.key_directory)?;
    let identity = Arc::new(keys.get_identity().clone());
    let (journal, safety) = SafetyJournal::open(&options.key_directory)?;
    keys.bind_chain(genesis.chain_id)?;
    let (mailbox, lanes) = (Arc::new(Mailbox::new()), Arc::new(LaneMailbox::new()));

    let admission_pool =
        Arc::new(build_pool("admission", pool_sizes.admission, CLIENT_NICE_INCREMENT)?);
    let chain_options = ChainOptions {
        clock: SystemClock::create_shared(),
        data_directory: options.data_directory.clone(),
        is_archive: options.archive,
        snapshot_interval: options.get_snapshot_interval(&genesis.header.parameters),
        retained_block_count: options.get_retained_block_count(&genesis.header.parameters),
        rules,
        verification_pool: admission_pool,
    };
    let submit = create_submit_callback(lanes.clone());
    let (chain, writer) = open_chain(genesis.clone(), chain_options, submit)?;
    chain.head.check_protocol_support()?;
    restore_tip_trust(&chain, &options.data_directory)?;
    let local_id = find_local_id(&chain.head.read_state().membership, &identity);
    let key_setup =
        Arc::new(KeySetupHandle::new(genesis.chain_id, identity.clone(), &options.data_directory));
    let mut contexts = ContextBuilder::new(identity.clone(), key_setup.member_keys.clone());
    let context = build_context(&mut contexts, &chain)?;

    let peer_runtime = build_runtime("peers", pool_sizes.peers, 0)?;
    peer_runtime.spawn(release_free_pages_periodically());
    let network_config = Config {
        secret_key: identity.network_secret,
        network_id: genesis.chain_id.0,
        wire_versions: crate::wire::WIRE_VERSIONS,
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
    let peers = Peers::new(network, extension);
    let mut registry = RegistryFollower::new(identity.clone(), peers.clone(), mailbox.clone());
    registry.follow_state(&chain);
    if let Some(path) = options.partition_file.clone() {
        peer_runtime.spawn(peers.clone().follow_partition_file(path));
    }

    let client_runtime = build_runtime("clients", pool_sizes.clients, CLIENT_NICE_INCREMENT)?;
    let listener = bind_listener(&client_runtime, options.api_listen)?;
    let backend = peers.extension.wrap_backend(chain.create_backend());
    let index = start_index(&chain, &options, &client_runtime)?;
    let limits =
        ApiLimits { trusted_proxies: options.trusted_proxies.clone(), ..ApiLimits::default() };
    let server = serve_api(listener, backend, index, limits);
    client_runtime.spawn(report_failure(server, &mailbox));
    if let Some(address) = options.metrics_listen {
        let listener = bind_listener(&client_runtime, address)?;
        let server =
            peers.metrics.clone().serve_metrics(listener, peers.network.clone(), chain.clone());
        client_runtime.spawn(report_failure(server, &mailbox));
    }

    let duties = Arc::new(ValidatorDuties {
        chain_id: genesis.chain_id,
        identity: identity.clone(),
        signal_version: options.signal_version,
        advertised_address: options.advertise.clone(),
        region: options.region.map(Region),
        submissions: Mutex::default(),
        evidence: Mutex::default(),
    });
    duties.check_signal(&chain);
    key_setup.start_thread(chain.clone(), peers.clone(), lanes.clone())?;
    let mut tips = TipBuilder::new(identity.clone());
    let tip = tips.build_tip(&chain.head.read_state());
    let lane_driver = LaneDriver {
        origin,
        mailbox: lanes.clone(),
        replica_mailbox: mailbox.clone(),
        peers: peers.clone(),
        duties: duties.clone(),
        chain: chain.clone(),
        workers: build_pool("verification", pool_sizes.consensus, 0)?,
        candidate_workers: build_pool("candidates", 1, CLIENT_NICE_INCREMENT)?,
    };
    peer_runtime.spawn(lane_driver.run_data_path(tip));
    let (block_sender, block_receiver) = mpsc::channel();
    let executor = Arc::new(Mutex::new(Executor {
        chain: chain.clone(),
        writer,
        contexts,
        tips,
        key_setup: key_setup.clone(),
        registry,
        duties: duties.clone(),
        mailbox: mailbox.clone(),
        pinned_block: options.get_pinned_block(),
        required_checkpoints: Arc::default(),
        lanes: lanes.clone(),
    }));
    let sync_inbox =
        start_sync(&options, &genesis, identity.clone(), peers.clone(), executor.clone())?;
    let (failure_mailbox, thread_executor) = (mailbox.clone(), executor.clone());
    std::thread::Builder::new().name("executor".into()).spawn(move || {
        if let Err(error) = Executor::execute_blocks(&thread_executor, &block_receiver) {
            failure_mailbox.post_event(Event::Failure(error));
        }
    })?;

    info!(
        event = "started",
        version = env!("CARGO_PKG_VERSION"),
        chain_id = %genesis.chain_id,
        validator = (local_id != UNREGISTERED_ID).then_some(local_id.0),
        height = context.get_height().0,
        listen = %options.listen,
        "started"
    );
    let config = ReplicaConfig {
        chain_id: genesis.chain_id,
        local_id,
        signer: Box::new(IdentitySigner(identity)),
        seed: Hash(rand::random()),
    };
    peers.extension.attach_executor(Box::new(move |block| executor.lock().execute_block(block)));
    peers.extension.start_replica(&config, &context);
    let driver = Driver {
        replica: Replica::new(config, safety, context, chain.head.get_clock().read_now(origin)),
        origin,
        journal,
        mailbox,
        lanes,
        sync_inbox,
        monitor: Monitor::new(&genesis.header.parameters, Hash(rand::random())),
        peers,
        chain,
        duties,
        key_setup,
        executor: block_sender,
        workers: build_pool("consensus", pool_sizes.consensus, 0)?,
    };
    let result = driver.drive_replica();
    client_runtime.shutdown_background();
    peer_runtime.shutdown_background();
    result
}

fn create_submit_callback(lanes: Arc<LaneMailbox>) -> SubmitCallback {
    Box::new(move |transactions| {
        let entries =
            transactions.into_iter().map(|(id, transaction)| (id, Entry::Account(transaction)));
        lanes.post_request(LaneRequest::Submit(entries.collect()));
    })
}

fn build_pool(name: &'static str, thread_count: usize, nice_increment: i32) -> Result<ThreadPool> {
    Ok(ThreadPoolBuilder::new()
        .num_threads(thread_count)
        .thread_name(move |_| name.into())
        .start_handler(move |_| lower_thread_priority(nice_increment))
        .build()?)
}

fn build_runtime(name: &str, thread_count: usize, nice_increment: i32) -> Result<Runtime> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(thread_count).max_blocking_threads(2 * thread_count).thread_name(name);
    builder.on_thread_start(move || lower_thread_priority(nice_increment));
    Ok(builder.enable_all().build()?)
}

fn bind_listener(runtime: &Runtime, address: SocketAddr) -> Result<TcpListener> {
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
