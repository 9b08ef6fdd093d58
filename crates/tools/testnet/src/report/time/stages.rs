//! When the validators finished each stage of a height, and on which hosts the last ones ran.

use std::collections::{BTreeMap, BTreeSet};

use dervanta_load::find_percentile;
use dervanta_node::stage_log::STAGES;
use dervanta_types::Height;
use serde::Serialize;

use crate::PhaseTime;

/// Validators are ranked at this stage, which none of them can skip.
const RANKED_STAGE: &str = "execution";

type Hosts<'a> = BTreeMap<usize, &'a PhaseTime>;

/// One stage of the heights of a phase.
#[derive(Debug, Clone, Serialize)]
pub struct StageTime {
    /// Name of the stage.
    pub name: &'static str,
    /// Time from the block's timestamp until 50%, 90%, 99% and all of the validators that reached
    /// the stage had done so. Each is the median over the sampled heights.
    pub finished_ms: [i32; 4],
    /// Median number of those validators.
    pub validator_count: usize,
    /// A validator's mean elapsed time, CPU time and fsync time since the preceding stage, over all
    /// heights. The header follows the parent's last stage.
    pub interval_ms: Option<[f64; 3]>,
}

impl StageTime {
    pub(super) fn summarize_stages(hosts: &Hosts<'_>, heights: &[Height]) -> Vec<Self> {
        let interval_count: f64 = hosts.values().map(|host| host.interval_count as f64).sum();
        let summarize_stage = |(index, name)| {
            let summarize_height = |&height| {
                let times = list_times(hosts, height, index);
                let find_time = |percent| Some(find_percentile(&times, times.len(), percent)?.0);
                Some((
                    [find_time(50)?, find_time(90)?, find_time(99)?, find_time(100)?],
                    times.len(),
                ))
            };
            let rows: Vec<_> = heights.iter().filter_map(summarize_height).collect();
            let validator_count = find_median(rows.iter().map(|row| row.1))?;
            let finished_ms = std::array::from_fn(|column| {
                find_median(rows.iter().map(|row| row.0[column])).unwrap_or_default()
            });
            let average_column = |column: usize| {
                let totals = hosts.values().map(|host| {
                    let totals: [u64; 3] = host.intervals[index];
                    totals[column] as f64
                });
                totals.sum::<f64>() / interval_count
            };
            let interval_ms = (interval_count > 0.0)
                .then(|| [average_column(0), average_column(1) / 1e3, average_column(2) / 1e3]);
            Some(Self { name, finished_ms, validator_count, interval_ms })
        };
        STAGES.into_iter().enumerate().filter_map(summarize_stage).collect()
    }
}

/// How often a host's validators were among the last to execute a sampled height.
#[derive(Debug, Clone, Copy, Default, Serialize)]
pub struct SlowCounts {
    /// Among the last 10%.
    pub slowest_tenth: u64,
    /// Among the last 1%.
    pub slowest_hundredth: u64,
}

impl SlowCounts {
    pub(super) fn count_by_host(hosts: &Hosts<'_>, heights: &[Height]) -> BTreeMap<usize, Self> {
        let index = STAGES.iter().position(|&name| name == RANKED_STAGE).expect("it is a stage");
        let mut counts = BTreeMap::<_, Self>::new();
        for &height in heights {
            let times = list_times(hosts, height, index);
            for (rank, (_, host)) in times.iter().rev().take(times.len().div_ceil(10)).enumerate() {
                let counts = counts.entry(*host).or_default();
                counts.slowest_tenth += 1;
                counts.slowest_hundredth += u64::from(rank < times.len().div_ceil(100));
            }
        }
        counts
    }
}

/// Returns the heights that no host has dropped from its sample. A host that missed some heights
/// has kept others in their place, which the remaining hosts lack.
pub(super) fn select_heights(hosts: &Hosts<'_>, sample_size: usize) -> Vec<Height> {
    let heights: BTreeSet<_> = hosts.values().flat_map(|host| host.heights.keys()).collect();
    let mut heights: Vec<_> = heights.into_iter().copied().collect();
    heights.sort_by_key(|&height| PhaseTime::compute_sample_rank(height));
    heights.truncate(sample_size);
    heights
}

/// Returns each validator's time for a stage of `height` with its host's index, in ascending order.
fn list_times(hosts: &Hosts<'_>, height: Height, stage_index: usize) -> Vec<(i32, usize)> {
    let mut times = Vec::new();
    for (&host_index, host) in hosts {
        let times_ms =
            host.heights.get(&height).into_iter().flat_map(|stages| &stages[stage_index]);
        times.extend(times_ms.map(|&time_ms| (time_ms, host_index)));
    }
    times.sort_unstable();
    times
}

fn find_median<T: Copy + Ord>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    find_percentile(&values, values.len(), 50)
}
