//! The hosts' processors, CPU time and TCP traffic.

use serde::Serialize;

use crate::{HostRecord, MachineCounters, PhaseTime};

/// One host.
#[derive(Debug, Clone, Serialize)]
pub struct HostTime {
    /// Its index.
    pub index: usize,
    /// Name, family and model of its processor.
    pub processor: String,
    /// Whether that has AVX-512 IFMA.
    pub has_ifma: bool,
    /// Number of its cores.
    pub core_count: usize,
    /// Its use during all phases.
    pub usage: Option<MachineUse>,
}

impl HostTime {
    pub(super) fn summarize_record(record: &HostRecord) -> Self {
        Self {
            index: record.host_index,
            processor: record.time.processor.clone(),
            has_ifma: record.time.has_ifma,
            core_count: record.core_count,
            usage: MachineUse::average_phases(&record.time.phases),
        }
    }
}

/// The [`MachineCounters`] of a period, as shares of the cores' time and as rates.
#[derive(Debug, Clone, Copy, Serialize)]
pub struct MachineUse {
    /// In programs.
    pub user_percent: f64,
    /// In the kernel.
    pub kernel_percent: f64,
    /// Idle.
    pub idle_percent: f64,
    /// Given to other virtual machines.
    pub stolen_percent: f64,
    /// TCP segments sent.
    pub segments_per_second: f64,
    /// TCP segments retransmitted.
    pub retransmissions_per_second: f64,
    /// TCP connections dialled or accepted.
    pub connections_per_second: f64,
}

impl MachineUse {
    /// Returns `None` if `phases` have no counters.
    pub(super) fn average_phases<'a>(
        phases: impl IntoIterator<Item = &'a PhaseTime>,
    ) -> Option<Self> {
        let (mut sum, mut seconds) = (MachineCounters::default(), 0.0);
        for phase in phases {
            sum.add_increase(&MachineCounters::default(), &phase.machine);
            seconds += phase.elapsed_ms as f64 / 1000.0;
        }
        let times_ms = [sum.user_ms, sum.kernel_ms, sum.idle_ms, sum.stolen_ms].map(|ms| ms as f64);
        let total_ms: f64 = times_ms.iter().sum();
        let [user_percent, kernel_percent, idle_percent, stolen_percent] =
            times_ms.map(|time_ms| 100.0 * time_ms / total_ms);
        (seconds > 0.0 && total_ms > 0.0).then_some(Self {
            user_percent,
            kernel_percent,
            idle_percent,
            stolen_percent,
            segments_per_second: sum.sent_segment_count as f64 / seconds,
            retransmissions_per_second: sum.retransmitted_segment_count as f64 / seconds,
            connections_per_second: sum.new_connection_count as f64 / seconds,
        })
    }
}
