//! What tests on a devnet share. These functions panic on failure.

use std::path::Path;
use std::time::Duration;

use tokio::time::{sleep, timeout};

use crate::log::{self, LogEvent};
use crate::{ChainFlags, Devnet, DevnetOptions, find_free_base_port};

/// Long enough for any condition on a loaded machine with two cores.
pub const WAIT_TIMEOUT: Duration = Duration::from_secs(180);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Returns the options of a small devnet on free ports below `parent_directory`. `flags` takes
/// precedence over the defaults of 4 nodes, 8 accounts, 8 items and rounds of 400 ms.
pub fn create_test_options(
    parent_directory: &Path,
    executable: &str,
    flags: ChainFlags,
) -> DevnetOptions {
    let node_count = flags.nodes.unwrap_or(4);
    DevnetOptions {
        directory: parent_directory.join("devnet"),
        chain: ChainFlags {
            nodes: Some(node_count),
            base_port: Some(find_free_base_port(node_count as u16).expect("ports are free")),
            accounts: flags.accounts.or(Some(8)),
            items: flags.items.or(Some(8)),
            round_interval: flags.round_interval.or(Some(Duration::from_millis(400))),
            ..flags
        },
        startup_timeout: Some(WAIT_TIMEOUT),
        node_executable: Some(executable.into()),
        ..DevnetOptions::default()
    }
}

/// Repeats `poll` until it returns a value, for at most [`WAIT_TIMEOUT`].
pub async fn poll_until_some<T>(description: &str, poll: impl AsyncFnMut() -> Option<T>) -> T {
    poll_with_timeout(description, WAIT_TIMEOUT, poll).await
}

/// Repeats `poll` until it returns a value, for at most `max_duration`.
pub async fn poll_with_timeout<T>(
    description: &str,
    max_duration: Duration,
    mut poll: impl AsyncFnMut() -> Option<T>,
) -> T {
    let polling = async {
        loop {
            match poll().await {
                Some(value) => return value,
                None => sleep(POLL_INTERVAL).await,
            }
        }
    };
    (timeout(max_duration, polling).await).unwrap_or_else(|_| {
        panic!("timeout after {max_duration:?} while waiting for {description}")
    })
}

/// Waits until `is_satisfied` holds, for at most [`WAIT_TIMEOUT`].
pub async fn wait_until(description: &str, mut is_satisfied: impl AsyncFnMut() -> bool) {
    poll_until_some(description, async || is_satisfied().await.then_some(())).await;
}

/// Returns the events with `name` that node `index` has logged over all of its starts.
pub fn find_events(devnet: &Devnet, index: usize, name: &str) -> Vec<LogEvent> {
    log::find_events(&devnet.get_log_path(index), name).expect("the node has started")
}
