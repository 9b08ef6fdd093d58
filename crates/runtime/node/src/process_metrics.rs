//! The standard `process_*` metrics.

use std::sync::LazyLock;
use std::time::SystemTime;

use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use procfs_core::FromRead;
use procfs_core::process::{StatM, Status};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

/// Set by [`record_start_time`].
static START_SECONDS: LazyLock<f64> =
    LazyLock::new(|| SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64());

/// Fixes `process_start_time_seconds` at the current time, unless it is already set.
pub(crate) fn record_start_time() {
    LazyLock::force(&START_SECONDS);
}

/// Returns the current values. The memory figures need Linux.
pub(crate) fn read_process_metrics() -> Registry {
    let mut registry = Registry::with_prefix("process");
    registry.register("start_time_seconds", "Unix time of start", ConstGauge::new(*START_SECONDS));
    if let Ok(usage) = getrusage(UsageWho::RUSAGE_SELF) {
        let seconds = (usage.user_time() + usage.system_time()).num_microseconds() as f64 / 1e6;
        registry.register("cpu_seconds", "User and system CPU time", ConstCounter::new(seconds));
    }
    for (size_bytes, name, help) in [
        (read_resident_bytes(), "resident_memory_bytes", "Resident memory"),
        (read_peak_resident_bytes(), "resident_memory_max_bytes", "Peak resident memory"),
    ] {
        if let Some(size_bytes) = size_bytes {
            registry.register(name, help, ConstGauge::new(size_bytes));
        }
    }
    registry
}

pub(crate) fn read_resident_bytes() -> Option<i64> {
    let page_count = StatM::from_file("/proc/self/statm").ok()?.resident;
    Some(page_count as i64 * rustix::param::page_size() as i64)
}

/// The peak of `getrusage` survives `exec`, so it could be that of the parent process.
fn read_peak_resident_bytes() -> Option<i64> {
    Some(Status::from_file("/proc/self/status").ok()?.vmhwm? as i64 * 1024)
}
