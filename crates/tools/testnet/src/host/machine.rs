//! The CPU, memory and disk of this machine. A figure that the system does not provide is 0.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use nix::sys::statvfs::statvfs;

pub(super) const BYTES_PER_MIB: u64 = 1 << 20;
/// Length of the unit of `/proc/stat`, which Linux fixes for user space.
const TICK_MS: u64 = 10;
/// Unit of `st_blocks`.
const BLOCK_BYTES: u64 = 512;

/// Returns the CPU time that all cores have spent in programs and in the kernel since boot.
pub(super) fn read_cpu_ms() -> u64 {
    let text = fs::read_to_string("/proc/stat").unwrap_or_default();
    let fields: Vec<_> = text.lines().next().unwrap_or_default().split_whitespace().collect();
    // User, nice, system, interrupt and soft interrupt time.
    let ticks = [1, 2, 3, 6, 7].iter().filter_map(|&index| fields.get(index)?.parse::<u64>().ok());
    ticks.sum::<u64>() * TICK_MS
}

/// Returns the one-minute load average.
pub(super) fn read_load_average() -> f32 {
    let text = fs::read_to_string("/proc/loadavg").unwrap_or_default();
    text.split(' ').next().and_then(|field| field.parse().ok()).unwrap_or_default()
}

/// Returns the value of `field` in `/proc/meminfo`, such as `MemTotal:`.
pub(super) fn read_memory_mib(field: &str) -> u64 {
    let text = fs::read_to_string("/proc/meminfo").unwrap_or_default();
    let value = text.lines().find_map(|line| line.strip_prefix(field)?.split_whitespace().next());
    value.and_then(|size_kib| size_kib.parse::<u64>().ok()).unwrap_or_default() / 1024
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
