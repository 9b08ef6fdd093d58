//! The measurements of a run, and their trend.

use std::fmt;

use anyhow::{Result, ensure};
use dervanta_types::Height;

/// Number of measurements. The first quarter of them is the warm-up.
pub(super) const SAMPLE_COUNT: usize = 20;
/// Largest relative increase that counts as flat.
pub const MAX_GROWTH: f64 = 0.1;

/// A measured resource of the validator.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Resource {
    /// Resident memory of the process, in kB.
    Memory,
    /// Size of the newest snapshot, in kB.
    Snapshot,
    /// Size of the data and key directories without the index, in kB.
    Disk,
    /// Size of the marketplace index without its journal, which has a fixed limit, in kB.
    Index,
    /// CPU time from the start of a process on a copy of the data until it serves, in ms.
    Startup,
}

impl Resource {
    const ALL: [Self; 5] = [Self::Memory, Self::Snapshot, Self::Disk, Self::Index, Self::Startup];

    fn get_label(self) -> &'static str {
        ["memory_kb", "snapshot_kb", "disk_kb", "index_kb", "startup_cpu_ms"][self as usize]
    }
}

#[derive(Debug)]
pub(super) struct Sample {
    pub height: Height,
    /// Indexed by [`Resource`].
    pub values: [f64; Resource::ALL.len()],
}

impl fmt::Display for Sample {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:>10}", self.height.0)?;
        self.values.iter().try_for_each(|value| write!(formatter, "{value:>16.0}"))
    }
}

/// What the produced blocks have executed.
#[derive(Debug, Clone, Copy, Default)]
pub struct EventCounts {
    /// Applied account transactions.
    pub transaction_count: u64,
    /// Validators that joined and left again.
    pub exit_count: u64,
    /// Groups that were replaced.
    pub retired_group_count: u64,
}

/// The result of a run in which a new node has synced and the first draw has verified.
#[derive(Debug)]
pub struct SoakReport {
    /// Totals over all blocks.
    pub counts: EventCounts,
    pub(super) samples: Vec<Sample>,
}

impl SoakReport {
    /// Returns the relative increase from the median of the second quarter to that of the last.
    pub fn compute_growth(&self, resource: Resource) -> f64 {
        let medians = Vec::from_iter(self.samples.chunks(SAMPLE_COUNT / 4).map(|samples| {
            let mut values =
                Vec::from_iter(samples.iter().map(|sample| sample.values[resource as usize]));
            values.sort_by(f64::total_cmp);
            values[values.len() / 2]
        }));
        medians[3] / medians[1] - 1.0
    }

    /// Fails if a resource has grown by more than [`MAX_GROWTH`].
    pub fn check_growth(&self) -> Result<()> {
        for resource in Resource::ALL {
            let (label, growth) = (resource.get_label(), self.compute_growth(resource));
            ensure!(
                growth <= MAX_GROWTH,
                "{label} grew by {growth:.3}; the maximum is {MAX_GROWTH}"
            );
        }
        Ok(())
    }
}

impl fmt::Display for SoakReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let labels = Resource::ALL.map(|resource| format!("{:>16}", resource.get_label()));
        writeln!(formatter, "{:>10}{}", "height", labels.concat())?;
        self.samples.iter().try_for_each(|sample| writeln!(formatter, "{sample}"))?;
        let format_growth = |resource| format!("{:>+15.1}%", 100.0 * self.compute_growth(resource));
        writeln!(formatter, "{:>10}{}", "growth", Resource::ALL.map(format_growth).concat())?;
        let EventCounts { transaction_count, exit_count, retired_group_count } = self.counts;
        writeln!(
            formatter,
            "{transaction_count} transactions, {exit_count} exits, {retired_group_count} retired groups"
        )
    }
}
