//! How long calls have been waiting for a thread.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::pin::pin;
use std::task::Poll;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::quota::Pool;

/// The calls of one client that wait for its turn, or with `None` those that wait for a thread.
pub(crate) type Queue = (Pool, Option<IpAddr>);

#[derive(Default)]
pub(crate) struct QueueDelays {
    /// The start of each wait, in the order of arrival within its queue.
    start_times: Mutex<BTreeMap<(Queue, u64), Instant>>,
}

/// Removes its wait when it is dropped.
struct Registration<'a>(&'a QueueDelays, (Queue, u64));

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.0.start_times.lock().remove(&self.1);
    }
}

impl QueueDelays {
    /// Awaits `wait`, which meanwhile counts toward the delay of `queue`.
    pub async fn measure_wait<T>(&self, queue: Queue, wait: impl Future<Output = T>) -> T {
        let mut wait = pin!(wait);
        if let Poll::Ready(output) = futures::poll!(&mut wait) {
            return output;
        }
        let _registration = self.register_wait(queue);
        wait.await
    }

    /// Returns the longest wait among the calls that a new one of `client` would follow in `pool`.
    /// `None` stands for a client without earlier calls.
    pub fn get_delay(&self, pool: Pool, client: Option<IpAddr>) -> Duration {
        let start_times = self.start_times.lock();
        let get_oldest = |queue| start_times.range((queue, 0)..=(queue, u64::MAX)).next();
        let waits = [(pool, client), (pool, None)].into_iter().filter_map(get_oldest);
        waits.map(|(_, start_time)| start_time.elapsed()).max().unwrap_or_default()
    }

    fn register_wait(&self, queue: Queue) -> Registration<'_> {
        let mut start_times = self.start_times.lock();
        let newest = start_times.range((queue, 0)..=(queue, u64::MAX)).next_back();
        let key = (queue, newest.map_or(0, |((_, index), _)| index + 1));
        start_times.insert(key, Instant::now());
        Registration(self, key)
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use futures::FutureExt;

    use super::*;

    #[test]
    fn wait_for_a_turn_delays_only_its_client_and_wait_for_a_thread_delays_all() {
        const WAIT_TIME: Duration = Duration::from_millis(1);
        let (delays, clients) =
            (QueueDelays::default(), [1, 2].map(|host| [192, 0, 2, host].into()));
        let list_delayed =
            |pool| clients.map(|client| delays.get_delay(pool, Some(client)) >= WAIT_TIME);
        for (client, expected_flags) in [(Some(clients[0]), [true, false]), (None, [true, true])] {
            let mut wait =
                Box::pin(delays.measure_wait((Pool::Admission, client), pending::<()>()));
            assert_eq!(wait.as_mut().now_or_never(), None);
            std::thread::sleep(WAIT_TIME);
            assert_eq!(list_delayed(Pool::Admission), expected_flags);
            assert_eq!(list_delayed(Pool::MemoryRead), [false, false]);
            drop(wait);
            assert_eq!(list_delayed(Pool::Admission), [false, false]);
        }
    }
}
