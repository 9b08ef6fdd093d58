//! The threads on which backend calls run.
//!
//! Each [`Pool`] admits a few calls at once, which bounds their CPU time and memory. Every admitted
//! call has a thread, so no pool waits for another. A call that waits for a slow disk uses no CPU,
//! and therefore exchanges its permits for one of the stalled calls.

use std::net::IpAddr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinError;

use crate::queue_delays::QueueDelays;
use crate::quota::{Connection, MAX_CLIENT_CALL_COUNT, Pool, THREAD_POOL_COUNT, acquire_permit};
use crate::thread_activity::ThreadActivity;

const MEMORY_READ_THREAD_COUNT: usize = 2;
const DISK_READ_THREAD_COUNT: usize = 2;
/// One client cannot hold all of them. A wait for one limits the retries of every client.
const ADMISSION_THREAD_COUNT: usize = MAX_CLIENT_CALL_COUNT + 1;
/// They load their ticket lists concurrently, and the backend builds one tree at a time.
const TICKET_PROOF_THREAD_COUNT: usize = 4;
const BALANCE_PROOF_THREAD_COUNT: usize = 1;
/// The backend decodes one large record at a time.
const LARGE_READ_THREAD_COUNT: usize = 1;
const REMOTE_READ_THREAD_COUNT: usize = 16;
/// Duration after which a disk read counts as slow. Decoding a block of 15,000 receipts is faster.
const SLOW_READ_TIMEOUT: Duration = Duration::from_millis(200);
/// Slow reads may be computing, and each holds the memory of one record.
const MAX_SLOW_READ_COUNT: usize = 24;
/// A call that uses no CPU time for this long counts as stalled. It spans several clock ticks.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(40);
/// Each holds a thread. The backend lets 32 of them wait for one file.
const MAX_STALLED_READ_COUNT: usize = 512;
/// Each holds up to one account table.
const MAX_STALLED_BALANCE_PROOF_COUNT: usize = 7;
/// Each waits for its file, and holds no record yet.
const MAX_STALLED_LARGE_READ_COUNT: usize = 7;

/// What a running call holds.
#[derive(Default)]
struct CallPermits {
    client_turns: Vec<OwnedSemaphorePermit>,
    threads: Vec<OwnedSemaphorePermit>,
    activity: Option<ThreadActivity>,
}

/// The permits of calls that have left their pool.
#[derive(Clone)]
struct Overflow {
    permits: Arc<Semaphore>,
    /// The last calls keep their client's turn, so that one client's retries cannot take all permits.
    reserved_count: usize,
}

impl Overflow {
    fn new(capacity: usize) -> Self {
        Self { permits: Arc::new(Semaphore::new(capacity)), reserved_count: capacity / 3 }
    }

    /// Returns `false` if no permit is available.
    fn exchange_permits(&self, call: &mut CallPermits) -> bool {
        let Ok(permit) = self.permits.clone().try_acquire_owned() else { return false };
        call.threads = vec![permit];
        if self.permits.available_permits() >= self.reserved_count {
            call.client_turns.clear();
        }
        true
    }
}

pub(crate) struct BlockingPools {
    /// Only its blocking threads are used. It is `None` once dropped.
    runtime: Option<Runtime>,
    /// The calls that may run at once, indexed by [`Pool`].
    pools: [Arc<Semaphore>; THREAD_POOL_COUNT],
    delays: QueueDelays,
    slow_reads: Overflow,
    stalled_reads: Overflow,
    stalled_balance_proofs: Overflow,
    stalled_large_reads: Overflow,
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
            LARGE_READ_THREAD_COUNT,
            REMOTE_READ_THREAD_COUNT,
            max_replay_read_count,
        ];
        let overflow_count = MAX_SLOW_READ_COUNT
            + MAX_STALLED_READ_COUNT
            + MAX_STALLED_BALANCE_PROOF_COUNT
            + MAX_STALLED_LARGE_READ_COUNT;
        let runtime = Builder::new_current_thread()
            .max_blocking_threads(pool_sizes.iter().sum::<usize>() + overflow_count)
            .thread_name("clients")
            .build()?;
        Ok(Self {
            runtime: Some(runtime),
            pools: pool_sizes.map(|size| Arc::new(Semaphore::new(size))),
            delays: QueueDelays::default(),
            slow_reads: Overflow::new(MAX_SLOW_READ_COUNT),
            stalled_reads: Overflow::new(MAX_STALLED_READ_COUNT),
            stalled_balance_proofs: Overflow::new(MAX_STALLED_BALANCE_PROOF_COUNT),
            stalled_large_reads: Overflow::new(MAX_STALLED_LARGE_READ_COUNT),
        })
    }

    /// Returns how long the calls have waited that a new one of `client` would follow. `None` stands for
    /// a client without earlier calls.
    pub fn get_queue_delay(&self, pool: Pool, client: Option<IpAddr>) -> Duration {
        self.delays.get_delay(pool, client)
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
        let overflows = match pools.last() {
            Some(Pool::DiskRead) => Some((&self.stalled_reads, Some(&self.slow_reads))),
            Some(Pool::BalanceProof) => Some((&self.stalled_balance_proofs, None)),
            Some(Pool::LargeRead) => Some((&self.stalled_large_reads, None)),
            _ => None,
        };
        let is_monitored = overflows.is_some();
        if let Some((stalled, slow)) = overflows {
            tokio::spawn(monitor_call(Arc::downgrade(&permits), stalled.clone(), slow.cloned()));
        }
        let runtime = self.runtime.as_ref().expect("only drop takes the runtime");
        let task = runtime.spawn_blocking(move || {
            let activity = is_monitored.then(ThreadActivity::observe_current_thread).flatten();
            permits.lock().activity = activity;
            let _permits = permits;
            call()
        });
        task.await
    }
}

/// Moves the call that holds `permits` to `stalled` once it is blocked, and before that to `slow` once
/// it has outlasted [`SLOW_READ_TIMEOUT`].
async fn monitor_call(
    permits: Weak<Mutex<CallPermits>>,
    stalled: Overflow,
    mut slow: Option<Overflow>,
) {
    for sample_count in 1.. {
        tokio::time::sleep(SAMPLE_INTERVAL).await;
        let Some(permits) = permits.upgrade() else { return };
        let call = &mut *permits.lock();
        if call.activity.as_mut().is_some_and(ThreadActivity::check_is_blocked)
            && stalled.exchange_permits(call)
        {
            return;
        }
        slow.take_if(|slow| {
            SAMPLE_INTERVAL * sample_count >= SLOW_READ_TIMEOUT && slow.exchange_permits(call)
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

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::quota::{Quotas, Resource};

    #[tokio::test]
    async fn submissions_of_one_client_leave_a_thread_to_another() {
        let pools = BlockingPools::new(1).unwrap();
        let quotas = Quotas::new([(Resource::Connections, 100)]);
        let submit = |host: u8, receiver: std::sync::mpsc::Receiver<()>| {
            let connection = quotas.admit_connection([192, 0, 2, host].into()).unwrap();
            let call = pools.run_call(&[Pool::Admission], move || receiver.recv());
            Box::pin(connection.run_until_evicted(call))
        };
        let mut blocked_calls = Vec::new();
        for (sender, receiver) in (0..12).map(|_| std::sync::mpsc::channel()) {
            let mut call = submit(1, receiver);
            assert!((&mut call).now_or_never().is_none());
            blocked_calls.push((sender, call));
        }
        let other_call = submit(2, std::sync::mpsc::channel().1);
        tokio::time::timeout(Duration::from_secs(60), other_call)
            .await
            .unwrap()
            .unwrap()
            .unwrap()
            .unwrap_err();
    }

    #[tokio::test]
    async fn blocked_call_releases_its_pool_without_an_overflow_for_slow_calls() {
        let pool = Arc::new(Semaphore::new(1));
        let threads = vec![acquire_permit(&pool).await];
        let permits = Arc::new(Mutex::new(CallPermits { threads, ..CallPermits::default() }));
        let monitor = monitor_call(Arc::downgrade(&permits), Overflow::new(1), None);
        let (_sender, receiver) = std::sync::mpsc::channel::<()>();
        std::thread::spawn(move || {
            let mut activity = ThreadActivity::observe_current_thread().unwrap();
            if !(0..100).any(|_| activity.check_is_blocked()) {
                permits.lock().activity = Some(activity);
            }
            _ = receiver.recv();
        });
        tokio::time::timeout(Duration::from_secs(60), monitor).await.unwrap();
        assert_eq!(pool.available_permits(), 1);
    }
}
