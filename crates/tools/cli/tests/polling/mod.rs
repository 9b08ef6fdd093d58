//! The wait for a condition, for the asynchronous tests of several targets.

use std::time::Duration;

use tokio::time::{sleep, timeout};

pub const WAIT_TIMEOUT: Duration = Duration::from_secs(180);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Panics unless `is_satisfied` holds within [`WAIT_TIMEOUT`].
pub async fn wait_until(description: &str, mut is_satisfied: impl AsyncFnMut() -> bool) {
    let polling = async {
        while !is_satisfied().await {
            sleep(POLL_INTERVAL).await;
        }
    };
    let result = timeout(WAIT_TIMEOUT, polling).await;
    assert!(result.is_ok(), "timeout after {WAIT_TIMEOUT:?} while waiting for {description}");
}
