//! The `devnet` command.

use anyhow::Result;
use tokio::signal::unix::{SignalKind, signal};

use crate::demo::{print_commands, run_demo};
use crate::site::{MISSING_EXPLORER_HINT, bind_site, find_explorer, serve_site};
use crate::{Devnet, DevnetOptions, run_until_signal};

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

/// Returns only on failure. It stores the handle in `slot`, which outlives a cancellation.
async fn supervise_devnet(options: &DevnetOptions, slot: &mut Option<Devnet>) -> Result<()> {
    let explorer_directory = find_explorer(options.explorer_directory.as_deref())?;
    let devnet = slot.insert(Devnet::open(options).await?);
    let listener = bind_site(options.explorer_port, devnet.get_base_port()).await?;
    let site_url = format!("http://{}", listener.local_addr()?);
    devnet.set_explorer_url(site_url.clone());
    devnet.start_processes().await?;
    if let Some(behaviours) = &options.behaviours {
        options
            .byzantine_nodes
            .iter()
            .try_for_each(|&index| devnet.set_behaviours(index, behaviours))?;
    }
    devnet.write_manifest()?;
    let manifest = devnet.get_manifest().clone();
    println!("Devnet is ready");
    println!("  Nodes     {}", manifest.nodes.len());
    println!("  Chain ID  {}", manifest.chain_id);
    println!("  API       {}", manifest.nodes[0].api_url);
    println!("  Manifest  {}", devnet.get_manifest_path().display());
    println!("  Faucet    {site_url}/faucet");
    let explorer_url = explorer_directory.is_some().then_some(site_url.as_str());
    println!("  Explorer  {}", explorer_url.unwrap_or(MISSING_EXPLORER_HINT));
    tokio::select! {
        result = serve_site(listener, manifest, explorer_directory) => result,
        result = watch_nodes(devnet, options.demo, explorer_url) => result,
    }
}

/// Plays the demo if `has_demo`, and then reports each node that exits. Returns only on failure.
async fn watch_nodes(
    devnet: &mut Devnet,
    has_demo: bool,
    explorer_url: Option<&str>,
) -> Result<()> {
    let mut child_exits = signal(SignalKind::child())?;
    if has_demo {
        // The network stays up after a failed demo, so that it can be inspected.
        match run_demo(devnet.get_manifest()).await {
            Ok(result) => print_commands(devnet, &result, explorer_url)?,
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
