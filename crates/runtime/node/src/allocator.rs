//! Returns the allocator's free pages to the kernel.
//!
//! glibc releases only the end of each thread's arena, so without this every arena stays as large
//! as its largest burst.

use std::time::Duration;

use crate::process_metrics::read_resident_bytes;

/// Time between two checks of whether a release is due.
const CHECK_INTERVAL: Duration = Duration::from_secs(30);
/// Growth of the resident memory that makes a release due. Blocks of a steady load reuse about 20 MiB
/// of free pages, and each of those that is released costs a page fault.
const MAX_GROWTH_BYTES: i64 = 32 << 20;
/// Number of checks after which a release is due in any case. Memory that a burst has freed shows as
/// no growth.
const MAX_CHECK_COUNT: u32 = 10;

/// Size from which an allocation has its own mapping, which is released when it is freed. It exceeds
/// the buffers of a block of 15,000 transactions.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
const MMAP_THRESHOLD_BYTES: i32 = 4 << 20;

/// Fixes the thresholds that glibc would raise to 32 and 64 MiB. Each thread would then keep the
/// largest buffers of a block between blocks.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[expect(unsafe_code, reason = "neither std nor nix wraps mallopt")]
pub(crate) fn set_allocator_thresholds() {
    use nix::libc::{M_MMAP_THRESHOLD, M_TRIM_THRESHOLD, mallopt};

    // SAFETY: `mallopt` takes no pointer, and these parameters affect no existing allocation.
    unsafe {
        mallopt(M_MMAP_THRESHOLD, MMAP_THRESHOLD_BYTES);
        mallopt(M_TRIM_THRESHOLD, 2 * MMAP_THRESHOLD_BYTES);
    }
}

/// Does nothing, because `mallopt` is specific to glibc.
#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
pub(crate) fn set_allocator_thresholds() {}

/// Releases the free pages whenever a [`ReleaseSchedule`] says so. The phase is random, so that nodes
/// which start together do not all delay the same block.
///
/// A release holds the lock of each arena in turn, so the runtime must not have a lowered priority.
pub(crate) async fn release_free_pages_periodically() {
    tokio::time::sleep(CHECK_INTERVAL.mul_f64(rand::random())).await;
    let mut schedule = ReleaseSchedule::default();
    loop {
        if schedule.check_release(read_resident_bytes().unwrap_or(0)) {
            _ = tokio::task::spawn_blocking(release_free_pages).await;
            schedule.record_release(read_resident_bytes().unwrap_or(0));
        }
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}

/// Decides which checks release the free pages.
#[derive(Default)]
struct ReleaseSchedule {
    /// The resident memory after the last release.
    base_bytes: i64,
    /// The number of checks until a release is due in any case.
    remaining_check_count: u32,
}

impl ReleaseSchedule {
    /// Counts a check, and returns whether a release is due.
    fn check_release(&mut self, resident_bytes: i64) -> bool {
        self.remaining_check_count = self.remaining_check_count.saturating_sub(1);
        self.remaining_check_count == 0 || resident_bytes > self.base_bytes + MAX_GROWTH_BYTES
    }

    /// After growth, the next check releases again, since the burst may have ended by then.
    fn record_release(&mut self, resident_bytes: i64) {
        let has_changed = (resident_bytes - self.base_bytes).abs() > MAX_GROWTH_BYTES / 2;
        self.remaining_check_count = if has_changed { 1 } else { MAX_CHECK_COUNT };
        self.base_bytes = resident_bytes;
    }
}

#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[expect(unsafe_code, reason = "neither std nor nix wraps malloc_trim")]
fn release_free_pages() {
    // SAFETY: `malloc_trim` is thread-safe, takes no pointer, and changes no allocated memory.
    unsafe { nix::libc::malloc_trim(0) };
}

/// Does nothing, because `malloc_trim` is specific to glibc.
#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
fn release_free_pages() {}

#[cfg(all(test, target_os = "linux", target_env = "gnu"))]
mod tests {
    use super::*;

    /// Below the size from which glibc maps and unmaps an allocation separately.
    const BUFFER_BYTES: usize = 64 << 10;
    const BURST_BYTES: usize = 128 << 20;

    #[test]
    fn releases_rarely_at_a_steady_load_and_promptly_around_a_burst() {
        let mut schedule = ReleaseSchedule::default();
        // Each element is the resident memory at a check, and what a release would leave, in MiB.
        let mut list_releases = |sizes: &[(i64, i64)]| {
            Vec::from_iter(sizes.iter().map(|&(resident_mib, live_mib)| {
                let is_due = schedule.check_release(resident_mib << 20);
                if is_due {
                    schedule.record_release(live_mib << 20);
                }
                u8::from(is_due)
            }))
        };
        assert_eq!(list_releases(&[(220, 200); 12]), [1, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1]);
        let burst = [(400, 350), (360, 200), (220, 200), (220, 200)];
        assert_eq!(list_releases(&burst), [1, 1, 1, 0]);
    }

    /// The margin of half the burst covers the tests that run in other threads.
    #[test]
    fn releases_free_pages_between_live_allocations() {
        let buffers: Vec<_> =
            (0..BURST_BYTES / BUFFER_BYTES).map(|_| vec![1_u8; BUFFER_BYTES]).collect();
        let live_buffers: Vec<_> = buffers.into_iter().step_by(32).collect();
        let initial_bytes = read_resident_bytes().unwrap();
        release_free_pages();
        let released_bytes = initial_bytes - read_resident_bytes().unwrap();
        assert!(released_bytes > BURST_BYTES as i64 / 2, "released_bytes is {released_bytes}");
        assert!(live_buffers.iter().flatten().all(|&byte| byte == 1));
    }
}
