//! An accelerated run of a long chain; see `docs/testing/soak.md`.
//!
//! This process holds every key, and produces final blocks with past timestamps as fast as one
//! validator process executes them. Afterwards ordinary nodes continue that chain with consensus.

mod feed;
mod measurement;
mod producer;
mod report;
mod validators;
mod workload;

use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use dervanta_chain::clock::SystemClock;
use dervanta_chain::genesis::Genesis;
use dervanta_chain::{ChainOptions, Rules, open_chain};
use dervanta_client::Client;
use dervanta_consensus::SafetyRecord;
use dervanta_devnet::configuration::Configuration;
use dervanta_devnet::creation::create_chain;
use dervanta_devnet::files::{format_path, read_log_tail};
use dervanta_devnet::layout::Layout;
use dervanta_devnet::{ChainFlags, Devnet, DevnetOptions, find_free_base_port};
use dervanta_node::keys::KeyDirectory;
use dervanta_storage::SafetyLog;
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::encoding::encode_versioned;
use dervanta_types::{AccountId, Amount, DrawId, Height, Operation};
use tokio::net::UnixListener;

pub use self::feed::BlockFeed;
use self::measurement::{copy_data_directory, measure_node};
use self::producer::Producer;
use self::report::SAMPLE_COUNT;
pub use self::report::{EventCounts, MAX_GROWTH, Resource, SoakReport};
use self::validators::{Validators, has_added_validators};
use self::workload::Workload;

const GENESIS_VALIDATOR_COUNT: usize = 4;
/// The node whose data directory the producer writes.
const ARCHIVE_INDEX: usize = 0;
/// The validator that finally gets a copy of the measured one's data.
const COPIED_INDEX: usize = 1;
const MEASURED_INDEX: usize = 2;
/// The observer whose start-up is measured.
const RESTARTED_INDEX: usize = 4;
/// The node that never runs. Its address is that of every validator that joins.
const UNUSED_INDEX: usize = 5;
const NODE_COUNT: usize = 6;
const ROUND_INTERVAL_MS: u64 = 1000;
/// Bound on the snapshot intervals within which the last added validators leave their groups.
const DRAIN_INTERVAL_COUNT: u64 = 8;
/// A node's default minimum. Stating it disables retention by bytes, which no run would fill.
const RETAINED_BLOCK_COUNT: u64 = 640;
const WAIT_TIMEOUT: Duration = Duration::from_secs(600);

/// The options of `dervanta-soak run`.
#[derive(Debug, Clone, clap::Args)]
pub struct SoakOptions {
    /// A new directory. Afterwards `dervanta devnet` can resume it
    #[arg(long)]
    pub directory: PathBuf,
    /// Minimum number of blocks
    #[arg(long, default_value_t = 200_000, value_parser = value_parser!(u64).range(1..=1 << 30))]
    pub heights: u64,
    /// Minimum number of transactions in each block
    #[arg(long, default_value_t = 250, value_parser = value_parser!(u32).range(1..=20_000))]
    pub block_transactions: u32,
    /// Number of accounts
    #[arg(long, default_value_t = 20_000, value_parser = value_parser!(u32).range(2..))]
    pub accounts: u32,
    /// Number of items. One is minted for each one that is burned
    #[arg(long, default_value_t = 50_000)]
    pub items: u32,
    /// Heights between snapshots. Every other period of the chain is proportional to it
    #[arg(long, default_value_t = 512, value_parser = value_parser!(u64).range(32..=1 << 20))]
    pub snapshot_interval: u64,
    /// The `dervanta-soak` program. `None` is the current executable.
    #[arg(skip)]
    pub node_executable: Option<PathBuf>,
}

impl SoakOptions {
    /// Returns the heights to measure at. Each is halfway between two snapshots.
    fn list_sample_heights(&self) -> [Height; SAMPLE_COUNT] {
        let step =
            self.heights.div_ceil(SAMPLE_COUNT as u64).next_multiple_of(self.snapshot_interval);
        std::array::from_fn(|index| Height((index as u64 + 1) * step + self.snapshot_interval / 2))
    }
}

/// Produces and measures the chain, lets a new node sync it, and verifies its first draw.
pub async fn run_soak(options: &SoakOptions) -> Result<SoakReport> {
    let SoakOptions { items, block_transactions, .. } = options;
    ensure!(
        items >= block_transactions,
        "--items {items} is below --block-transactions {block_transactions}"
    );
    let (start_time, mut samples) = (Instant::now(), Vec::new());
    let mut devnet = create_network(options).await?;
    let mut producer = open_producer(options, &devnet)?;
    let stream = start_measured_node(&mut devnet, &options.directory).await?;
    let log_path = devnet.get_log_path(MEASURED_INDEX);
    let advance_chain = |producer: &mut Producer, may_bond| {
        feed::send_block(&stream, &producer.produce_block(may_bond)?)
            .with_context(|| format!("the validator stopped:\n{}", read_log_tail(&log_path)))
    };
    for height in options.list_sample_heights() {
        while producer.chain.head.get_height() < height {
            advance_chain(&mut producer, true)?;
        }
        let sample = measure_node(&mut devnet, height).await?;
        eprintln!("{sample} after {:.0?}", start_time.elapsed());
        samples.push(sample);
    }
    while has_added_validators(&producer.chain.head.read_state().membership) {
        advance_chain(&mut producer, false)?;
    }
    let height = producer.chain.head.get_height();
    measurement::wait_for_height(&devnet, height).await?;
    let counts = producer.counts;
    let first_draw = producer.chain.head.read_state().ledger.get_draw(DrawId(0));
    ensure!(first_draw.is_none(), "draw 0 is still in the state");
    drop(producer);
    resume_consensus(&mut devnet, height).await?;
    Ok(SoakReport { counts, samples })
}

/// Creates a devnet whose genesis is so old that no produced block is in the future.
async fn create_network(options: &SoakOptions) -> Result<Devnet> {
    let (directory, interval) = (options.directory.clone(), options.snapshot_interval);
    let chain = ChainFlags {
        nodes: Some(GENESIS_VALIDATOR_COUNT as u32),
        base_port: Some(find_free_base_port(NODE_COUNT as u16)?),
        accounts: Some(options.accounts),
        items: Some(options.items),
        round_interval: Some(Duration::from_millis(ROUND_INTERVAL_MS)),
        group_size: Some(GENESIS_VALIDATOR_COUNT as u16),
        group_count: Some(4),
        epoch_length: Some(interval / 4),
        group_lifetime: Some(2 * interval),
        activation_delay: Some(4),
        dkg_phase_length: Some(6),
        recent_draw_bytes: Some(128 * interval as u32),
        evidence_period: Some(4 * interval),
        ejection_timeout: Some(720),
        ..ChainFlags::default()
    };
    std::fs::create_dir(&directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    let layout = Layout(directory.clone());
    let height_count =
        options.list_sample_heights()[SAMPLE_COUNT - 1].0 + DRAIN_INTERVAL_COUNT * interval;
    let timestamp_ms = get_unix_time_ms() - height_count * ROUND_INTERVAL_MS;
    let create_identity =
        |index| Ok(KeyDirectory::create(&layout.get_key_directory(index))?.get_identity().clone());
    let configuration = Configuration::resolve_flags(&chain, Vec::new())?;
    create_chain(&layout, &configuration, timestamp_ms, create_identity)?;
    create_identity(RESTARTED_INDEX)?;

    let mut devnet = Devnet::open(&DevnetOptions {
        directory,
        snapshot_interval: Some(interval),
        retained_blocks: Some(RETAINED_BLOCK_COUNT),
        node_executable: options.node_executable.clone(),
        spare_node_count: NODE_COUNT - GENESIS_VALIDATOR_COUNT,
        ..DevnetOptions::default()
    })
    .await?;
    for (index, flag) in
        [(ARCHIVE_INDEX, "--index"), (COPIED_INDEX, "--index"), (COPIED_INDEX, "--archive")]
    {
        devnet.edit_node_command(index, |command| command.retain(|argument| argument != flag));
    }
    let index_flags = ["--index".to_owned(), format!("--index-retention={}", 8 * interval)];
    devnet.edit_node_command(MEASURED_INDEX, |command| command.extend(index_flags));
    Ok(devnet)
}

fn open_producer(options: &SoakOptions, devnet: &Devnet) -> Result<Producer> {
    let manifest = devnet.get_manifest();
    let identities = (manifest.nodes[..GENESIS_VALIDATOR_COUNT].iter())
        .map(|node| Ok(Arc::new(KeyDirectory::open(&node.key_directory)?.get_identity().clone())))
        .collect::<Result<_>>()?;
    let address = devnet.get_peer_address(UNUSED_INDEX);
    let validators = Validators::new(identities, address, options.snapshot_interval);
    let chain_options = ChainOptions {
        clock: SystemClock::create_shared(),
        data_directory: manifest.nodes[ARCHIVE_INDEX].data_directory.clone(),
        is_archive: true,
        snapshot_interval: options.snapshot_interval,
        retained_block_count: 0,
        retained_bytes: 0,
        rules: Rules::default(),
        verification_pool: Arc::new(rayon::ThreadPoolBuilder::new().num_threads(1).build()?),
    };
    let genesis = Arc::new(Genesis::open(&manifest.genesis_directory)?);
    let (chain, writer) = open_chain(genesis, chain_options, Box::new(drop))?;
    let (workload, counts) = (Workload::new(options), EventCounts::default());
    Ok(Producer { chain, writer, validators, workload, counts })
}

/// Starts the validator, and returns the stream from which it reads blocks until its next start.
async fn start_measured_node(devnet: &mut Devnet, directory: &Path) -> Result<UnixStream> {
    let socket_path = directory.join("blocks.socket");
    let listener = UnixListener::bind(&socket_path)?;
    let flag = format!("--block-socket={}", format_path(&socket_path)?);
    devnet.edit_node_command(MEASURED_INDEX, |command| command.push(flag));
    devnet.restart_node(MEASURED_INDEX)?;
    devnet.edit_node_command(MEASURED_INDEX, |command| _ = command.pop());
    let result = tokio::time::timeout(WAIT_TIMEOUT, listener.accept()).await;
    let stream = result.context("the validator did not connect")??.0.into_std()?;
    stream.set_nonblocking(false)?;
    Ok(stream)
}

/// Runs the genesis validators until all vote, including the last, whose data directory is empty.
/// A new client then sends a payment, and verifies the first draw.
async fn resume_consensus(devnet: &mut Devnet, height: Height) -> Result<()> {
    devnet.kill_node(MEASURED_INDEX);
    copy_data_directory(devnet, COPIED_INDEX).await?;
    for index in [ARCHIVE_INDEX, COPIED_INDEX, MEASURED_INDEX] {
        // A node does not vote if the chain holds a signature that its safety log lacks.
        let keys = KeyDirectory::open(&devnet.get_manifest().nodes[index].key_directory)?;
        SafetyLog::create(
            keys.get_safety_log_path(),
            &[encode_versioned(&SafetyRecord::Signed(height))],
        )?;
        devnet.restart_node(index)?;
    }
    devnet.wait_until_ready([ARCHIVE_INDEX], WAIT_TIMEOUT).await?;
    devnet.start_nodes().await?;
    let manifest = devnet.get_manifest();
    let client = Client::connect(manifest.create_client_config()).await?;
    let payment = Operation::Transfer { recipient: AccountId(1), amount: Amount(1) };
    client.execute_operation(&manifest.create_signer(AccountId(0)), payment).await?;
    let draw = client.verify_draw(DrawId(0)).await.context("cannot verify draw 0")?;
    eprintln!("A new node has synced and votes, and draw 0 verifies at height {}", draw.height);
    devnet.stop_nodes().await;
    Ok(())
}
