//! Scheduling priorities of the threads that must not delay a vote.

/// Under contention, a thread that serves clients gets a third of the CPU time of a consensus
/// thread. It is not lower, because such a thread briefly holds locks that the executor needs.
pub const CLIENT_NICE_INCREMENT: i32 = 5;
/// Under contention, the key-setup thread gets a tenth of the CPU time of a consensus thread.
pub const KEY_SETUP_NICE_INCREMENT: i32 = 10;
/// Under contention, an archive's verification gets a tenth of the CPU time of a consensus thread.
pub const ARCHIVE_NICE_INCREMENT: i32 = 10;
/// Under contention, a snapshot gets 4% of the CPU time of a consensus thread, and a ninth of that of
/// a thread that serves clients.
pub(crate) const SNAPSHOT_NICE_INCREMENT: i32 = 15;

/// Sets the calling thread's nice value to that of the main thread plus `nice_increment`, whatever
/// value it inherited.
#[cfg(target_os = "linux")]
pub fn lower_thread_priority(nice_increment: i32) {
    use rustix::process::{getpid, getpriority_process, setpriority_process};

    let result = getpriority_process(Some(getpid()))
        .and_then(|main_value| setpriority_process(None, main_value + nice_increment));
    if let Err(error) = result {
        tracing::warn!(%error, nice_increment, "cannot lower the priority of a thread");
    }
}

/// Does nothing, because outside Linux the nice value belongs to the whole process.
#[cfg(not(target_os = "linux"))]
pub fn lower_thread_priority(_nice_increment: i32) {}

/// Starts `thread_count` threads of the name `name`, whose priority is lower by `nice_increment`.
pub fn build_pool(
    name: &'static str,
    thread_count: usize,
    nice_increment: i32,
) -> Result<rayon::ThreadPool, rayon::ThreadPoolBuildError> {
    rayon::ThreadPoolBuilder::new()
        .num_threads(thread_count)
        .thread_name(move |_| name.into())
        .start_handler(move |_| lower_thread_priority(nice_increment))
        .build()
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use rustix::process::getpriority_process;

    use super::*;

    const MAX_NICE_VALUE: i32 = 19;

    #[test]
    fn lowers_only_calling_thread_and_does_not_accumulate() {
        let initial_value = getpriority_process(None).unwrap();
        let thread = std::thread::spawn(|| {
            lower_thread_priority(1);
            lower_thread_priority(1);
            getpriority_process(None).unwrap()
        });
        assert_eq!(thread.join().unwrap(), MAX_NICE_VALUE.min(initial_value + 1));
        assert_eq!(getpriority_process(None).unwrap(), initial_value);
    }
}
