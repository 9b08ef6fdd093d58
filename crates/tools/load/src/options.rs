//! Parameters of a run.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use dervanta_history::History;
use dervanta_types::AccountId;
use tokio_util::sync::CancellationToken;

use super::rate::MAX_RATE;
use super::{Mix, Rush};

/// The setup and the checks get at least this time, however short `--drain-timeout` is.
const MIN_STEP_TIMEOUT: Duration = Duration::from_secs(30);
const DEFAULT_LATENCY_LIMIT: Duration = Duration::from_secs(7);

/// Sends open-loop marketplace load to a devnet, and checks the history.
#[derive(Debug, Clone, clap::Args)]
pub struct BenchOptions {
    /// Path of the devnet's devnet.json
    #[arg(long, value_name = "FILE")]
    pub devnet: PathBuf,
    /// Transactions to offer each second
    #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u32).range(1..=MAX_RATE.into()))]
    pub rate: u32,
    /// Time for which to offer load; a trace runs to its end instead
    #[arg(long, default_value = "30s", value_parser = dervanta_devnet::parse_duration)]
    pub duration: Duration,
    /// Offer RATE instead of --rate from START for LENGTH, such as 12000:30s:60s
    #[arg(long, value_name = "RATE:START:LENGTH", conflicts_with = "trace")]
    pub rush: Option<Rush>,
    /// The p99 latency at which the network has recovered from the rush [default: 7s]
    #[arg(long, value_parser = dervanta_devnet::parse_duration, requires = "rush")]
    pub latency_limit: Option<Duration>,
    /// Time to wait for outcomes after the last transaction
    #[arg(long, default_value = "60s", value_parser = dervanta_devnet::parse_duration)]
    pub drain_timeout: Duration,
    /// The kinds of transactions to offer
    #[arg(long, value_enum, default_value_t, conflicts_with = "trace")]
    pub mix: Mix,
    /// Seed of the workload [default: random]
    #[arg(long)]
    pub seed: Option<u64>,
    /// Record each request and response in this file, as JSON Lines
    #[arg(long, value_name = "FILE")]
    pub history: Option<PathBuf>,
    /// Replay this JSON Lines workload instead of the default mix
    #[arg(long, value_name = "FILE")]
    pub trace: Option<PathBuf>,
    /// Indices of Byzantine nodes, whose unverified answers are not violations
    #[arg(long, value_name = "INDEX", value_delimiter = ',')]
    pub untrusted_nodes: Vec<usize>,
    /// Accept a future timestamp that a later block undoes; for runs that change the nodes' clocks
    #[arg(long)]
    pub allow_clock_steps: bool,
    /// How the transactions are divided among clients.
    #[command(flatten)]
    pub players: PlayerOptions,
}

/// How a load divides its transactions among clients. The default is one long-running client.
#[derive(Debug, Clone, Copy, Default, clap::Args)]
pub struct PlayerOptions {
    /// Send each batch through a new client, which has no connection and knows nothing about any node
    #[arg(long)]
    pub new_players: bool,
    /// Maximum number of transactions in a batch [default: all that are due at once, up to 128]
    #[arg(long, value_name = "COUNT")]
    pub batch_length: Option<NonZeroUsize>,
    /// The account whose transactions are tagged.
    #[arg(skip)]
    pub tracked_sender: Option<AccountId>,
}

impl BenchOptions {
    pub(super) fn get_latency_limit(&self) -> Duration {
        self.latency_limit.unwrap_or(DEFAULT_LATENCY_LIMIT)
    }

    /// Returns the timeout of each step of the setup and of the checks.
    pub(super) fn get_step_timeout(&self) -> Duration {
        self.drain_timeout.max(MIN_STEP_TIMEOUT)
    }
}

/// The interface between a run and a caller that injects faults.
#[derive(Clone, Default)]
pub struct BenchControl {
    /// The run stores its replay of the chain here before the load starts.
    pub history: Arc<OnceLock<Arc<History>>>,
    /// The run cancels this token when the setup is done and the load starts.
    pub load_started: CancellationToken,
    /// The caller cancels this token to end the load early. The drain and the checks follow.
    pub stop_load: CancellationToken,
}
