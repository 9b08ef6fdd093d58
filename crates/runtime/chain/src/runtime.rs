//! The threads, the file system and the randomness that a chain takes from its host.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;

use crossbeam_channel::Receiver;
use dervanta_crypto::Hash;
use dervanta_storage::{FileSystem, OsFileSystem};

use crate::priority::{CLIENT_NICE_INCREMENT, SNAPSHOT_NICE_INCREMENT};
use crate::task_thread::{TaskThread, start_task_threads};

/// What a simulator replaces to run a chain deterministically, besides the clock.
pub struct ChainRuntime {
    /// Holds the data directory.
    pub file_system: Arc<dyn FileSystem>,
    /// Loads the state and executes every block.
    ///
    /// glibc returns freed memory to the arena of the thread that allocated it. If different threads
    /// allocated the ledger's nodes, each arena would keep gaps that no later block can fill.
    pub ledger_thread: Arc<dyn TaskThread>,
    /// Writes snapshots and prunes the logs.
    pub snapshot_thread: Arc<dyn TaskThread>,
    /// Frees replaced states.
    pub deallocation_thread: Arc<dyn TaskThread>,
    /// Keeps senders from predicting the order in which a producer admits their entries.
    pub order_secret: Hash,
}

impl ChainRuntime {
    /// Returns the runtime of a real node.
    pub fn start_threads() -> std::io::Result<Self> {
        Ok(Self {
            file_system: Arc::new(OsFileSystem),
            ledger_thread: start_task_threads("ledger", 1, 0)?,
            snapshot_thread: start_task_threads("snapshot", 1, SNAPSHOT_NICE_INCREMENT)?,
            deallocation_thread: start_task_threads("deallocation", 1, CLIENT_NICE_INCREMENT)?,
            order_secret: Hash(rand::random()),
        })
    }

    /// Returns the result of `task` on the ledger thread.
    pub(crate) fn run_ledger_task<T: Send>(&self, task: impl FnOnce() -> T + Send) -> T {
        let mut result = None;
        self.ledger_thread.run_task(Box::new(|| result = Some(task())));
        result.expect("the task has run")
    }
}

/// The future result of a queued task.
pub(crate) struct TaskHandle<T> {
    thread: Arc<dyn TaskThread>,
    result: Receiver<std::thread::Result<T>>,
}

impl<T: Send + 'static> TaskHandle<T> {
    pub fn queue_task(
        thread: &Arc<dyn TaskThread>,
        task: impl FnOnce() -> T + Send + 'static,
    ) -> Self {
        let (sender, result) = crossbeam_channel::bounded(1);
        thread.queue_task(Box::new(move || _ = sender.send(catch_unwind(AssertUnwindSafe(task)))));
        Self { thread: thread.clone(), result }
    }

    pub fn is_finished(&self) -> bool {
        !self.result.is_empty()
    }

    pub fn wait_for_result(self) -> T {
        self.thread.expedite_tasks();
        let result = self.result.recv().expect("the thread runs every queued task");
        result.unwrap_or_else(|panic| resume_unwind(panic))
    }
}
