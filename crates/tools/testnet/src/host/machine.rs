//! The CPU, memory and disk of this machine. A figure that the system does not provide is 0.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use nix::sys::statvfs::statvfs;
use procfs_core::{ExplicitSystemInfo, FromRead, FromReadSI, KernelStats, LoadAverage, Meminfo};

pub(super) const BYTES_PER_MIB: u64 = 1 << 20;
/// Unit of `st_blocks`.
const BLOCK_BYTES: u64 = 512;

/// Returns the CPU time that all cores have spent in programs and in the kernel since boot.
pub(super) fn read_cpu_ms() -> u64 {
    // Linux fixes the tick for user space, and the CPU times need no other setting.
    let system = ExplicitSystemInfo {
        ticks_per_second: 100,
        boot_time_secs: 0,
        page_size: 0,
        is_little_endian: true,
    };
    KernelStats::from_file("/proc/stat", &system).map_or(0, |KernelStats { total, .. }| {
        let interrupt_ms = total.irq_ms().into_iter().chain(total.softirq_ms()).sum::<u64>();
        total.user_ms() + total.nice_ms() + total.system_ms() + interrupt_ms
    })
}

/// Returns the one-minute load average.
pub(super) fn read_load_average() -> f32 {
    LoadAverage::from_file("/proc/loadavg").map_or(0.0, |average| average.one)
}

/// Returns the total and the available memory.
pub(super) fn read_memory_mib() -> (u64, u64) {
    Meminfo::from_file("/proc/meminfo").map_or((0, 0), |memory| {
        (memory.mem_total / BYTES_PER_MIB, memory.mem_available.unwrap_or(0) / BYTES_PER_MIB)
    })
}

/// Returns the space that is available on the file system of `path`.
pub(super) fn read_free_disk_mib(path: &Path) -> u64 {
    statvfs(path).map_or(0, |status| {
        (status.blocks_available() as u128 * status.fragment_size() as u128) as u64 / BYTES_PER_MIB
    })
}

/// Returns the space that the files under `directory` occupy. Symbolic links are not followed.
pub(super) fn measure_directory_bytes(directory: &Path) -> u64 {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let sizes = entries.filter_map(|entry| {
        let metadata = entry.metadata().ok()?;
        Some(match metadata.is_dir() {
            true => measure_directory_bytes(&entry.path()),
            false => metadata.blocks() * BLOCK_BYTES,
        })
    });
    sizes.sum()
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn reads_the_cpu_time_and_memory_of_the_machine() {
        let (total_mib, available_mib) = read_memory_mib();
        assert!((1..=total_mib).contains(&available_mib), "{available_mib} of {total_mib}");
        assert!(read_cpu_ms() > 0);
    }
}
