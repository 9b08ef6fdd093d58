//! The scheduler's counters of a node's threads. Without Linux's `/proc`, a node has no thread.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use procfs_core::FromRead;
use procfs_core::process::{Schedstat, Stat};

use super::machine::TICKS_PER_SECOND;
use super::time_record::ThreadTime;

pub(super) struct ThreadSampler {
    pid: u32,
    /// Time of the previous sample.
    time: Instant,
    /// Its counters, by thread ID.
    counters: BTreeMap<i32, ThreadTime>,
}

impl ThreadSampler {
    /// The process `pid` must have just started.
    pub fn new(pid: u32) -> Self {
        Self { pid, time: Instant::now(), counters: BTreeMap::new() }
    }

    /// Returns the time since the previous sample, and what each thread used in it. A thread that
    /// has exited since then is missing.
    pub fn sample_threads(&mut self) -> (Duration, Vec<(String, ThreadTime)>) {
        let old_time = std::mem::replace(&mut self.time, Instant::now());
        let old_counters = std::mem::take(&mut self.counters);
        let entries = fs::read_dir(format!("/proc/{}/task", self.pid)).into_iter().flatten();
        let mut threads = Vec::new();
        for (stat, counters) in entries.filter_map(|entry| read_thread(&entry.ok()?.path())) {
            let mut increase = ThreadTime::default();
            let first = old_counters.get(&stat.pid).copied().unwrap_or_default();
            increase.add_increase(&first, &counters);
            self.counters.insert(stat.pid, counters);
            let is_main = u32::try_from(stat.pid) == Ok(self.pid);
            threads.push((if is_main { "main".to_owned() } else { stat.comm }, increase));
        }
        (self.time - old_time, threads)
    }
}

fn read_thread(directory: &Path) -> Option<(Stat, ThreadTime)> {
    let stat = Stat::from_file(directory.join("stat")).ok()?;
    let schedstat = Schedstat::from_file(directory.join("schedstat")).ok()?;
    let counters = ThreadTime {
        running_us: schedstat.sum_exec_runtime / 1000,
        kernel_us: stat.stime * (1_000_000 / TICKS_PER_SECOND),
        queued_us: schedstat.run_delay / 1000,
        slice_count: schedstat.pcount,
    };
    Some((stat, counters))
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn reports_each_increase_once_under_the_name_of_its_thread() {
        let sample_twice = || {
            let mut sampler = ThreadSampler::new(std::process::id());
            let mut sum_us = 0;
            for _ in 0..2 {
                let threads = BTreeMap::from_iter(sampler.sample_threads().1);
                assert!(threads.contains_key("main"), "{threads:?}");
                sum_us += threads["a (name)"].running_us;
                std::thread::sleep(Duration::from_millis(1));
            }
            let (stat, _) = read_thread(Path::new("/proc/thread-self")).unwrap();
            assert_eq!(sum_us, sampler.counters[&stat.pid].running_us);
        };
        let builder = std::thread::Builder::new().name("a (name)".into());
        builder.spawn(sample_twice).unwrap().join().unwrap();
    }

    #[test]
    fn finds_no_thread_of_a_missing_process() {
        assert_eq!(ThreadSampler::new(u32::MAX).sample_threads().1, []);
    }
}
