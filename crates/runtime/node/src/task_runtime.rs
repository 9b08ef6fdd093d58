//! The asynchronous runtimes that serve peers and clients.

use std::io;

use dervanta_chain::priority::lower_thread_priority;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

/// A runtime with threads of its own. Dropping it cancels the tasks, and waits for none.
pub(crate) struct TaskRuntime {
    pub handle: Handle,
    _stop_sender: oneshot::Sender<()>,
}

impl TaskRuntime {
    /// Starts `thread_count` workers of the name `name`, whose priority is lower by `nice_increment`.
    ///
    /// A single worker needs no work stealing, which makes each of its wake-ups cheaper.
    pub fn start_threads(name: &str, thread_count: usize, nice_increment: i32) -> io::Result<Self> {
        let mut builder = match thread_count {
            1 => Builder::new_current_thread(),
            _ => Builder::new_multi_thread(),
        };
        builder.worker_threads(thread_count).max_blocking_threads(2 * thread_count);
        builder.thread_name(name).on_thread_start(move || lower_thread_priority(nice_increment));
        let runtime = builder.enable_all().build()?;
        let (handle, (stop_sender, stop_signal)) = (runtime.handle().clone(), oneshot::channel());
        std::thread::Builder::new().name(name.into()).spawn(move || {
            lower_thread_priority(nice_increment);
            _ = runtime.block_on(stop_signal);
            runtime.shutdown_background();
        })?;
        Ok(Self { handle, _stop_sender: stop_sender })
    }
}
