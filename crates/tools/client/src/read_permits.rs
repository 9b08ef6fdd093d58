//! Bounds the number of concurrent reads, and starts them in order.

use std::pin::pin;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::ClientError;

/// Each read of a record holds a connection.
const MAX_CONCURRENT_READ_COUNT: usize = 128;

pub(crate) struct ReadPermits {
    permits: Semaphore,
    success_count: AtomicU64,
}

impl Default for ReadPermits {
    fn default() -> Self {
        Self::new(MAX_CONCURRENT_READ_COUNT)
    }
}

impl ReadPermits {
    pub fn new(permit_count: usize) -> Self {
        Self { permits: Semaphore::new(permit_count), success_count: AtomicU64::new(0) }
    }

    /// Runs `read` in its turn. The wait for that fails if no read succeeds in a whole `read_timeout`.
    pub async fn run_read<T>(
        &self,
        read_timeout: Duration,
        read: impl Future<Output = Result<T, ClientError>>,
    ) -> Result<T, ClientError> {
        let mut acquisition = pin!(self.permits.acquire());
        let _permit = loop {
            let success_count = self.success_count.load(Relaxed);
            if let Ok(permit) = timeout(read_timeout, &mut acquisition).await {
                break permit;
            } else if self.success_count.load(Relaxed) == success_count {
                return Err(ClientError::Timeout(read_timeout));
            }
        };
        read.await.inspect(|_| _ = self.success_count.fetch_add(1, Relaxed))
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::{Instant, sleep};

    use super::*;

    const READ_TIMEOUT: Duration = Duration::from_secs(30);

    #[tokio::test(start_paused = true)]
    async fn queue_outlasts_the_timeout_only_while_reads_succeed() {
        for (result, expected_seconds) in [(Ok(()), 200), (Err(ClientError::NoEndpoints), 40)] {
            let (permits, start_time) = (ReadPermits::default(), Instant::now());
            let read = async || {
                sleep(Duration::from_secs(20)).await;
                result.clone()
            };
            let reads = (0..1280).map(|_| permits.run_read(READ_TIMEOUT, read()));
            assert!(join_all(reads).await.iter().all(|actual| actual.is_ok() == result.is_ok()));
            assert_eq!(start_time.elapsed().as_secs(), expected_seconds);
        }
    }
}
