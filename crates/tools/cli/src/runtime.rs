//! The async runtimes of the commands.

use anyhow::{Context, Result};

/// Runs `future` on the current thread.
pub fn run_async<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    runtime.context("cannot start the async runtime")?.block_on(future)
}

/// Runs `future` with one worker thread for each core.
pub fn run_parallel<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Runtime::new().context("cannot start the async runtime")?.block_on(future)
}
