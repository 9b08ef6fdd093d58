//! The threads on which backend calls run.
//!
//! Each [`Pool`] admits a few calls at once, which bounds their CPU time and memory. Every admitted
//! call has a thread, so no pool waits for another. A call that waits for a slow disk uses no CPU,
//! and therefore exchanges its permits for one of the stalled calls.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinError;

use crate::queue_delays::QueueDelays;
use crate::quota::{Connection, Pool, THREAD_POOL_COUNT, acquire_permit};

const MEMORY_READ_THREAD_COUNT: usize = 2;
const DISK_READ_THREAD_COUNT: usize = 2;
const ADMISSION_THREAD_COUNT: usize = 2;
/// They load their ticket lists concurrently, and the backend builds one tree at a time.
const TICKET_PROOF_THREAD_COUNT: usize = 4;
const BALANCE_PROOF_THREAD_COUNT: usize = 1;
/// Duration after which a disk read counts as stalled. Decoding a block of 15,000 receipts is faster.
const STALL_TIMEOUT: Duration = Duration::from_millis(200);
/// Each stalled read holds a thread and the memory of one record.
const MAX_STALLED_READ_COUNT: usize = 24;
/// The last stalled reads keep their client's turn, so that one client's retries cannot fill the pool.
const RESERVED_STALLED_READ_COUNT: usize = 8;

/// What a running call holds.
#[derive(Default)]
struct CallPermits {
    client_turns: Vec<OwnedSemaphorePermit>,
    threads: Vec<OwnedSemaphorePermit>,
}

pub(crate) struct BlockingPools {
    /// Only its blocking threads are used. It is `None` once dropped.
    runtime: Option<Runtime>,
    /// The calls that may run at once, indexed by [`Pool`].
    pools: [Arc<Semaphore>; THREAD_POOL_COUNT],
    stalled_reads: Arc<Semaphore>,
    delays: QueueDelays,
}

impl BlockingPools {
    /// The threads start on demand, and inherit the priority of the server's threads.
    pub fn new(max_replay_read_count: usize) -> std::io::Result<Self> {
        let pool_sizes = [
            MEMORY_READ_THREAD_COUNT,
            DISK_READ_THREAD_COUNT,
            ADMISSION_THREAD_COUNT,
            TICKET_PROOF_THREAD_COUNT,
            BALANCE_PROOF_THREAD_COUNT,
            max_replay_read_count,
        ];
        let runtime = Builder::new_current_thread()
            .max_blocking_threads(pool_sizes.iter().sum::<usize>() + MAX_STALLED_READ_COUNT)
            .thread_name("clients")
            .build()?;
        Ok(Self {
            runtime: Some(runtime),
            pools: pool_sizes.map(|size| Arc::new(Semaphore::new(size))),
            stalled_reads: Arc::new(Semaphore::new(MAX_STALLED_READ_COUNT)),
            delays: QueueDelays::default(),
        })
    }

    /// Returns how long the calls have waited that a new one of the current client would follow.
    pub fn get_queue_delay(&self, pool: Pool) -> Duration {
        self.delays.get_delay(pool, Connection::get_current().get_address())
    }

    /// Runs `call` once the current client has had its turn in each of `pools`.
    pub async fn run_call<T: Send + 'static>(
        &self,
        pools: &[Pool],
        call: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, JoinError> {
        let mut permits = CallPermits::default();
        for &pool in pools {
            let connection = Connection::get_current();
            let (client, turn) = (connection.get_address(), connection.wait_for_turn(pool));
            permits.client_turns.push(self.delays.measure_wait((pool, Some(client)), turn).await);
            let thread = acquire_permit(&self.pools[pool as usize]);
            permits.threads.push(self.delays.measure_wait((pool, None), thread).await);
        }
        // The call owns the permits, because it keeps running if the client disconnects.
        let permits = Arc::new(Mutex::new(permits));
        if pools.contains(&Pool::DiskRead) {
            self.schedule_exchange(&permits);
        }
        let runtime = self.runtime.as_ref().expect("only drop takes the runtime");
        let task = runtime.spawn_blocking(move || {
            let _permits = permits;
            call()
        });
        task.await
    }

    /// Replaces `permits` with one of `stalled_reads`, if their call outlasts [`STALL_TIMEOUT`].
    fn schedule_exchange(&self, permits: &Arc<Mutex<CallPermits>>) {
        let (permits, stalled_reads) = (Arc::downgrade(permits), self.stalled_reads.clone());
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(STALL_TIMEOUT).await;
                let Some(permits) = permits.upgrade() else { return };
                if let Ok(permit) = stalled_reads.clone().try_acquire_owned() {
                    let mut permits = permits.lock();
                    permits.threads = vec![permit];
                    if stalled_reads.available_permits() >= RESERVED_STALLED_READ_COUNT {
                        permits.client_turns.clear();
                    }
                    return;
                }
            }
        });
    }
}

impl Drop for BlockingPools {
    /// An async task drops the server, and must not wait for a stalled read.
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}
