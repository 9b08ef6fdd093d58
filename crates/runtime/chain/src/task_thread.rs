//! Threads that run queued tasks in order.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Sender, channel};

use rayon::{ThreadPool, ThreadPoolBuilder, Yield};

use crate::priority::{build_pool, lower_thread_priority};

/// Work for a [`TaskThread`].
pub type Task<'a> = Box<dyn FnOnce() + Send + 'a>;

/// Starts tasks in order, and with one thread runs them one at a time.
pub trait TaskThread: Send + Sync {
    /// Queues `task`, and returns at once.
    fn queue_task(&self, task: Task<'static>);

    /// Returns once `task` has run.
    fn run_task(&self, task: Task<'_>);

    /// Precedes a wait for a queued task. An implementation without a real thread runs them now.
    fn expedite_tasks(&self) {}
}

impl TaskThread for ThreadPool {
    fn queue_task(&self, task: Task<'static>) {
        self.spawn_fifo(task);
    }

    fn run_task(&self, task: Task<'_>) {
        self.install(task);
    }
}

/// One thread, which sleeps as soon as it has no task. A worker of rayon first yields 32 times, and
/// on a busy core each of those is a context switch.
struct SequentialThread {
    tasks: Sender<Task<'static>>,
    /// Its only worker is the thread, so a task's parallel iterators stay there.
    pool: Arc<ThreadPool>,
}

impl TaskThread for SequentialThread {
    fn queue_task(&self, task: Task<'static>) {
        self.tasks.send(task).expect("no task has panicked");
    }

    fn run_task(&self, task: Task<'_>) {
        // Only a scope of the pool can lend `task` to the thread, which then takes it from there.
        self.pool.in_place_scope(|scope| {
            scope.spawn(|_| task());
            self.queue_task(Box::new(|| while rayon::yield_now() == Some(Yield::Executed) {}));
        });
    }
}

/// Takes the arguments of [`build_pool`]. A task's parallel iterators use only these threads.
pub fn start_task_threads(
    name: &'static str,
    thread_count: usize,
    nice_increment: i32,
) -> io::Result<Arc<dyn TaskThread>> {
    if thread_count > 1 {
        let pool = build_pool(name, thread_count, nice_increment).map_err(io::Error::other)?;
        return Ok(Arc::new(pool));
    }
    let ((tasks, queued_tasks), (pool_sender, pools)) = (channel::<Task<'static>>(), channel());
    std::thread::Builder::new().name(name.into()).spawn(move || {
        lower_thread_priority(nice_increment);
        let builder = ThreadPoolBuilder::new().num_threads(1).use_current_thread();
        let pool = Arc::new(builder.build().expect("the new thread belongs to no pool"));
        _ = pool_sender.send(pool.clone());
        queued_tasks.into_iter().for_each(|task| task());
    })?;
    Ok(Arc::new(SequentialThread { tasks, pool: pools.recv().map_err(io::Error::other)? }))
}

#[cfg(test)]
mod tests {
    use rayon::prelude::*;

    use super::*;

    fn inspect_pool() -> (bool, usize) {
        let is_in_pool = |_| std::thread::current().name() == Some("tasks");
        ((0..1000).into_par_iter().all(is_in_pool), rayon::current_num_threads())
    }

    #[test]
    fn parallel_iterator_of_a_task_stays_in_its_pool() {
        for thread_count in [1, 2] {
            let threads = start_task_threads("tasks", thread_count, 0).unwrap();
            let (sender, results) = channel();
            threads.queue_task(Box::new(move || sender.send(inspect_pool()).unwrap()));
            assert_eq!(results.recv().unwrap(), (true, thread_count));
            for _ in 0..100 {
                let mut result = None;
                threads.run_task(Box::new(|| result = Some(inspect_pool())));
                assert_eq!(result, Some((true, thread_count)));
            }
        }
    }
}
