//! Measures a devnet under load with 30% faulty validators, and prints one JSON line.

#[path = "../tests/support/mod.rs"]
mod support;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::Parser;
use dervanta_devnet::ChainFlags;
use dervanta_devnet::log::find_events;

use crate::support::FaultyDevnet;

#[derive(Parser)]
struct Arguments {
    /// Comma-separated behaviours of the faulty validators
    behaviours: String,
    /// Directory with the dervanta and dervanta-byzantine executables
    #[arg(long, default_value = "target/release")]
    executable_directory: PathBuf,
    /// Transactions to offer each second
    #[arg(long, default_value_t = 300)]
    rate: u32,
    /// Seconds of load
    #[arg(long, default_value_t = 120)]
    seconds: u64,
    /// Splits the honest validators in half for the middle third of the load
    #[arg(long)]
    partition: bool,
    #[command(flatten)]
    chain: ChainFlags,
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let Arguments { behaviours, executable_directory, rate, seconds, partition, mut chain } =
        Arguments::parse();
    chain.nodes.get_or_insert(10);
    let [honest, faulty] =
        ["dervanta", "dervanta-byzantine"].map(|name| executable_directory.join(name));
    let mut network = FaultyDevnet::start(chain, &honest, &faulty).await?;
    network.set_behaviours(&behaviours)?;

    let duration = Duration::from_secs(seconds);
    let run_partition = async {
        if partition {
            let (first, second) = network.honest_indices.split_at(network.honest_indices.len() / 2);
            for sides in [&[first, second][..], &[]] {
                tokio::time::sleep(duration / 3).await;
                network.devnet.set_partition(sides)?;
            }
        }
        Ok(())
    };
    let (report, ()) = tokio::try_join!(network.run_load(rate, duration), run_partition)?;

    let (faulty_bans, honest_bans): (Vec<_>, Vec<_>) = (network.list_banned_indices()?.into_iter())
        .partition(|index| network.faulty_indices.contains(index));
    let log_path = network.devnet.get_log_path(*network.faulty_indices.first().unwrap_or(&0));
    let result = serde_json::json!({
        "behaviours": behaviours,
        "action_counts": network.read_action_counts()?,
        "faulty_ban_count": faulty_bans.len(),
        "honest_ban_count": honest_bans.len(),
        "exited_node_count": network.devnet.reap_nodes().len(),
        "split_notarization_count": find_events(&log_path, "notarization_split")?.len(),
        "report": report,
    });
    println!("{result}");
    Ok(())
}
