//! Measures the validator from outside its process.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use dervanta_client::NodeClient;
use dervanta_devnet::Devnet;
use dervanta_devnet::files::ignore_missing;
use dervanta_types::Height;
use walkdir::WalkDir;

use super::report::Sample;
use super::{MEASURED_INDEX, RESTARTED_INDEX, WAIT_TIMEOUT};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Other load only adds to the start-up time, so a sample is the minimum of this many starts.
const START_COUNT: usize = 3;

/// Waits until the validator has executed `height`, and indexed its parent, which its header certifies.
pub(super) async fn wait_for_height(devnet: &Devnet, height: Height) -> Result<()> {
    let client = NodeClient::new(&devnet.get_manifest().nodes[MEASURED_INDEX].api_url);
    retry_until_success(async || {
        let status = client.get_status().await?;
        let heights = (status.executed_tip.height, status.indexed_height);
        let expected = (height, height.get_previous());
        ensure!(
            heights == expected,
            "the executed and indexed heights are {heights:?}; expected {expected:?}"
        );
        Ok(())
    })
    .await
}

/// Measures the validator once it has reached `height`.
pub(super) async fn measure_node(devnet: &mut Devnet, height: Height) -> Result<Sample> {
    wait_for_height(devnet, height).await?;
    let node = devnet.get_manifest().nodes[MEASURED_INDEX].clone();
    let data_directory = &node.data_directory;
    let memory_bytes = node.fetch_metric("process_resident_memory_bytes").await?;
    let mut startup_seconds = f64::INFINITY;
    for _ in 0..START_COUNT {
        startup_seconds = startup_seconds.min(measure_startup(devnet).await?);
    }
    let sum_sizes = |directory: &Path| iter_file_sizes(directory).sum::<f64>();
    let disk_bytes = sum_sizes(data_directory) - sum_sizes(&data_directory.join("index"))
        + sum_sizes(&node.key_directory);
    let values = [
        memory_bytes / 1e3,
        iter_file_sizes(&data_directory.join("snapshots")).fold(0.0, f64::max) / 1e3,
        disk_bytes / 1e3,
        sum_sizes(&data_directory.join("index/keyspaces")) / 1e3,
        startup_seconds * 1e3,
    ];
    Ok(Sample { height, values })
}

/// Replaces the data directory of the stopped node `index` with the validator's, without the index.
pub(super) async fn copy_data_directory(devnet: &Devnet, index: usize) -> Result<()> {
    let nodes = &devnet.get_manifest().nodes;
    let (source, target) = (&nodes[MEASURED_INDEX].data_directory, &nodes[index].data_directory);
    // Pruning can remove a file during the copy.
    retry_until_success(async || {
        ignore_missing(target, fs::remove_dir_all(target))?;
        for entry in
            WalkDir::new(source).into_iter().filter_entry(|entry| entry.file_name() != "index")
        {
            let entry = entry?;
            let path = target.join(entry.path().strip_prefix(source)?);
            if entry.file_type().is_dir() {
                fs::create_dir_all(path)?;
            } else {
                fs::copy(entry.path(), path)?;
            }
        }
        Ok(())
    })
    .await
}

/// Starts another process, since a restart of the validator would hide a memory leak.
async fn measure_startup(devnet: &mut Devnet) -> Result<f64> {
    copy_data_directory(devnet, RESTARTED_INDEX).await?;
    devnet.restart_node(RESTARTED_INDEX)?;
    let node = &devnet.get_manifest().nodes[RESTARTED_INDEX];
    let result =
        retry_until_success(async || node.fetch_metric("process_cpu_seconds_total").await).await;
    devnet.kill_node(RESTARTED_INDEX);
    result
}

fn iter_file_sizes(directory: &Path) -> impl Iterator<Item = f64> {
    let entries =
        WalkDir::new(directory).into_iter().filter_map(|entry| entry.ok()?.metadata().ok());
    entries.filter(fs::Metadata::is_file).map(|metadata| metadata.len() as f64)
}

async fn retry_until_success<T>(attempt: impl AsyncFn() -> Result<T>) -> Result<T> {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    loop {
        let result = attempt().await;
        if result.is_ok() || Instant::now() >= deadline {
            return result.with_context(|| format!("timeout after {WAIT_TIMEOUT:?}"));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
