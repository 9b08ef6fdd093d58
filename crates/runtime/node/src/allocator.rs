//! Returns the allocator's free pages to the kernel.
//!
//! glibc releases only the end of each thread's arena, so without this every arena stays as large
//! as its largest burst.

use std::time::Duration;

/// A released page that the next block uses costs a page fault. A release for each block
/// multiplied the faults by five.
const RELEASE_INTERVAL: Duration = Duration::from_secs(30);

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

/// Releases the free pages once in each [`RELEASE_INTERVAL`]. The phase is random, so that nodes
/// which start together do not all delay the same block.
///
/// A release holds the lock of each arena in turn, so the runtime must not have a lowered priority.
pub(crate) async fn release_free_pages_periodically() {
    tokio::time::sleep(RELEASE_INTERVAL.mul_f64(rand::random())).await;
    loop {
        _ = tokio::task::spawn_blocking(release_free_pages).await;
        tokio::time::sleep(RELEASE_INTERVAL).await;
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
    use crate::process_metrics::read_resident_bytes;

    /// Below the size from which glibc maps and unmaps an allocation separately.
    const BUFFER_BYTES: usize = 64 << 10;
    const BURST_BYTES: usize = 128 << 20;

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
