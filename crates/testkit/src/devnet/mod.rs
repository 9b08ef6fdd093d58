//! A local network: one node process for each validator, on loopback.
//!
//! [`run_devnet`] is the `devnet` command. Tests and fault runners use the [`Devnet`] handle.
//! `docs/devnet.md` describes the directory and the flags.

pub(crate) mod command;
pub(crate) mod configuration;
pub(crate) mod creation;
mod directory;
mod handle;
pub(crate) mod layout;
pub(crate) mod manifest;
mod options;
mod ports;
pub(crate) mod process;

use anyhow::Result;
use tokio::signal::unix::{SignalKind, signal};

pub(crate) use self::command::ARCHIVE_NODE_COUNT;
pub use self::creation::derive_account_seed;
pub use self::handle::Devnet;
pub use self::manifest::{DevnetManifest, NodeManifest};
pub use self::options::{ChainFlags, DevnetOptions};
pub use self::ports::find_free_base_port;
use crate::demo::{print_commands, run_demo};

/// Creates or resumes a devnet, and runs it until SIGINT or SIGTERM.
///
/// A node that exits after start-up is reported and stays down. No node outlives this function.
pub async fn run_devnet(options: DevnetOptions) -> Result<()> {
    let mut devnet = None;
    let result = run_until_signal(supervise_devnet(&options, &mut devnet)).await;
    if let Some(devnet) = &mut devnet {
        eprintln!("Stopping the nodes");
        devnet.stop_nodes().await;
    }
    result
}

/// Runs `supervisor`, and cancels it with success at SIGINT or SIGTERM.
pub(crate) async fn run_until_signal(supervisor: impl Future<Output = Result<()>>) -> Result<()> {
    let mut interrupts = signal(SignalKind::interrupt())?;
    let mut terminations = signal(SignalKind::terminate())?;
    tokio::select! {
        // Ctrl-C also reaches the nodes, and their exit must not be reported as a failure.
        biased;
        _ = interrupts.recv() => Ok(()),
        _ = terminations.recv() => Ok(()),
        result = supervisor => result,
    }
}

/// Returns only on failure. It stores the handle in `slot`, which outlives a cancellation.
async fn supervise_devnet(options: &DevnetOptions, slot: &mut Option<Devnet>) -> Result<()> {
    let mut child_exits = signal(SignalKind::child())?;
    let devnet = slot.insert(Devnet::open(options).await?);
    devnet.start_nodes().await?;
    let manifest = devnet.get_manifest();
    println!("Devnet is ready");
    println!("  Nodes     {}", manifest.nodes.len());
    println!("  Chain ID  {}", manifest.chain_id);
    println!("  API       {}", manifest.nodes[0].api_url);
    println!("  Manifest  {}", devnet.get_manifest_path().display());
    if options.demo {
        // The network stays up after a failed demo, so that it can be inspected.
        match run_demo(manifest).await {
            Ok(result) => print_commands(devnet, &result)?,
            Err(error) => eprintln!("The demo failed: {error:#}"),
        }
    }

    loop {
        for (index, status) in devnet.reap_nodes() {
            let log_path = devnet.get_log_path(index);
            eprintln!("Node {index} exited with {status}; its log is {}", log_path.display());
        }
        child_exits.recv().await;
    }
}
