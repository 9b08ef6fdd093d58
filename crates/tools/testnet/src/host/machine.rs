//! The CPU, memory and disk of this machine. A figure that the system does not provide is 0.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use nix::sys::statvfs::statvfs;
use procfs_core::{
    CpuInfo, ExplicitSystemInfo, FromRead, FromReadSI, KernelStats, LoadAverage, Meminfo,
};

use super::time_record::MachineCounters;

/// Linux fixes the unit of the CPU times in `/proc`.
pub(super) const TICKS_PER_SECOND: u64 = 100;
pub(super) const BYTES_PER_MIB: u64 = 1 << 20;
/// Unit of `st_blocks`.
const BLOCK_BYTES: u64 = 512;

/// Returns the counters since boot. Those of TCP are of this process's network namespace.
pub(super) fn read_counters() -> MachineCounters {
    // The CPU times need no other setting than the tick.
    let system = ExplicitSystemInfo {
        ticks_per_second: TICKS_PER_SECOND,
        boot_time_secs: 0,
        page_size: 0,
        is_little_endian: true,
    };
    let mut counters = MachineCounters::default();
    if let Ok(KernelStats { total, .. }) = KernelStats::from_file("/proc/stat", &system) {
        counters.user_ms = total.user_ms() + total.nice_ms();
        counters.kernel_ms =
            total.system_ms() + total.irq_ms().unwrap_or(0) + total.softirq_ms().unwrap_or(0);
        counters.idle_ms = total.idle_ms() + total.iowait_ms().unwrap_or(0);
        counters.stolen_ms = total.steal_ms().unwrap_or(0);
    }
    let snmp = fs::read_to_string("/proc/net/snmp").unwrap_or_default();
    counters.sent_segment_count = find_tcp_counter(&snmp, "OutSegs").unwrap_or(0);
    counters.retransmitted_segment_count = find_tcp_counter(&snmp, "RetransSegs").unwrap_or(0);
    counters.new_connection_count = ["ActiveOpens", "PassiveOpens"]
        .iter()
        .filter_map(|name| find_tcp_counter(&snmp, name))
        .sum();
    counters
}

/// `procfs_core` refuses the whole file on a kernel without UDP-Lite.
fn find_tcp_counter(snmp: &str, name: &str) -> Option<u64> {
    let mut rows = snmp.lines().filter_map(|line| line.strip_prefix("Tcp: "));
    let column = rows.next()?.split(' ').position(|heading| heading == name)?;
    rows.next()?.split(' ').nth(column)?.parse().ok()
}

/// Returns the CPU time that all cores have spent in programs and in the kernel since boot.
pub(super) fn read_cpu_ms() -> u64 {
    let counters = read_counters();
    counters.user_ms + counters.kernel_ms
}

/// Returns the processor's name, family and model, and whether it has AVX-512 IFMA.
pub(super) fn read_processor() -> (String, bool) {
    let Ok(info) = CpuInfo::from_file("/proc/cpuinfo") else { return Default::default() };
    let fields = ["model name", "cpu family", "model"].map(|name| info.get_field(0, name));
    let has_ifma = info.flags(0).is_some_and(|flags| flags.contains(&"avx512ifma"));
    (fields.into_iter().flatten().collect::<Vec<_>>().join(" / "), has_ifma)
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

    #[test]
    fn counts_a_new_connection_and_its_segments() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let first = read_counters();
        let _client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let _server = listener.accept().unwrap();
        let mut increase = MachineCounters::default();
        increase.add_increase(&first, &read_counters());
        assert!(increase.new_connection_count >= 2, "{increase:?}");
        assert!(increase.sent_segment_count >= 2, "{increase:?}");
    }
}
