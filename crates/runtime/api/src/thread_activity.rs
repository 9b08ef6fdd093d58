//! Distinguishes a thread that waits from one that computes.

use std::path::{Path, PathBuf};

use procfs_core::FromRead;
use procfs_core::process::Stat;

/// Observes one thread through `/proc`.
pub(crate) struct ThreadActivity {
    stat_path: PathBuf,
    /// The thread's CPU time at the last sample, in clock ticks.
    tick_count: Option<u64>,
}

impl ThreadActivity {
    /// Returns `None` on a system without `/proc`.
    pub fn observe_current_thread() -> Option<Self> {
        let directory = std::fs::read_link("/proc/thread-self").ok()?;
        Some(Self { stat_path: Path::new("/proc").join(directory).join("stat"), tick_count: None })
    }

    /// Returns whether the thread is not runnable, and has used no CPU time since the last call.
    pub fn check_is_blocked(&mut self) -> bool {
        let Ok(Stat { state, utime, stime, .. }) = Stat::from_file(&self.stat_path) else {
            return false;
        };
        self.tick_count.replace(utime + stime) == Some(utime + stime) && state != 'R'
    }
}
