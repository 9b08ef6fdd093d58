//! The threads that run the jobs of the node core.

use std::sync::mpsc::{Sender, channel};

use anyhow::Result;
use dervanta_chain::priority::{build_pool, lower_thread_priority};
use rayon::{ThreadPool, ThreadPoolBuilder};

/// Starts jobs in order. A job's parallel iterators use only the threads of its pool.
pub(crate) enum JobPool {
    /// One thread, which sleeps as soon as it has no job. A worker of rayon first yields 32 times.
    Sequential(Sender<Box<dyn FnOnce() + Send>>),
    Parallel(ThreadPool),
}

impl JobPool {
    /// Takes the arguments of [`build_pool`].
    pub fn start_threads(
        name: &'static str,
        thread_count: usize,
        nice_increment: i32,
    ) -> Result<Self> {
        if thread_count > 1 {
            return Ok(Self::Parallel(build_pool(name, thread_count, nice_increment)?));
        }
        let (sender, jobs) = channel::<Box<dyn FnOnce() + Send>>();
        std::thread::Builder::new().name(name.into()).spawn(move || {
            lower_thread_priority(nice_increment);
            let builder = ThreadPoolBuilder::new().num_threads(1).use_current_thread();
            let _pool = builder.build().expect("the new thread belongs to no pool");
            jobs.into_iter().for_each(|job| job());
        })?;
        Ok(Self::Sequential(sender))
    }

    pub fn spawn_job(&self, job: impl FnOnce() + Send + 'static) {
        match self {
            Self::Sequential(sender) => sender.send(Box::new(job)).expect("no job has panicked"),
            Self::Parallel(pool) => pool.spawn_fifo(job),
        }
    }
}

#[cfg(test)]
mod tests {
    use rayon::prelude::*;

    use super::*;

    #[test]
    fn parallel_iterator_of_a_job_stays_in_its_pool() {
        for thread_count in [1, 2] {
            let pool = JobPool::start_threads("jobs", thread_count, 0).unwrap();
            let (sender, results) = channel();
            pool.spawn_job(move || {
                let is_in_pool = |_| std::thread::current().name() == Some("jobs");
                let result = (0..1000).into_par_iter().all(is_in_pool);
                sender.send((result, rayon::current_num_threads())).unwrap();
            });
            assert_eq!(results.recv().unwrap(), (true, thread_count));
        }
    }
}
