//! A limited share of a thread pool, for work that its sender repeats if it is dropped.

use std::sync::Arc;

use rayon::ThreadPool;
use tokio::sync::Semaphore;

pub(crate) struct BoundedPool {
    pool: Arc<ThreadPool>,
    permits: Arc<Semaphore>,
}

impl BoundedPool {
    pub fn new(pool: Arc<ThreadPool>, max_job_count: usize) -> Self {
        Self { pool, permits: Arc::new(Semaphore::new(max_job_count)) }
    }

    /// Drops `job` if `max_job_count` jobs are queued or running.
    pub fn offer_job(&self, job: impl FnOnce() + Send + 'static) {
        let Ok(permit) = self.permits.clone().try_acquire_owned() else { return };
        self.pool.spawn_fifo(move || {
            job();
            drop(permit);
        });
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use parking_lot::Mutex;
    use rayon::ThreadPoolBuilder;

    use super::*;

    #[test]
    fn drops_jobs_above_the_limit() {
        let pool = ThreadPoolBuilder::new().num_threads(1).build().unwrap();
        let pool = BoundedPool::new(Arc::new(pool), 2);
        let (lock, (sender, receiver)) = (Arc::new(Mutex::new(())), channel());
        let guard = lock.lock();
        for index in 0..10 {
            let (lock, sender) = (lock.clone(), sender.clone());
            pool.offer_job(move || {
                drop(lock.lock());
                sender.send(index).unwrap();
            });
        }
        drop((guard, sender));
        assert_eq!(receiver.iter().collect::<Vec<_>>(), [0, 1]);
    }
}
