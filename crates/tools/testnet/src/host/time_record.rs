//! The part of a host's record that shows where the time went.

use std::collections::BTreeMap;
use std::time::Duration;

use dervanta_node::stage_log::STAGES;
use dervanta_types::Height;
use serde::{Deserialize, Serialize};
use serde_tuple::{Deserialize_tuple, Serialize_tuple};

/// The number of sampled heights that the phases of a plan share. It bounds the record's size.
const SAMPLED_HEIGHT_COUNT: usize = 320;
const MIN_SAMPLED_HEIGHT_COUNT_PER_PHASE: usize = 8;

/// A host's processor, and the use of its time.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct TimeRecord {
    /// Name, family and model of the processor.
    pub processor: String,
    /// Whether it has AVX-512 IFMA, which speeds up signature verification.
    pub has_ifma: bool,
    /// One entry for each phase of the plan, which is empty until the phase starts.
    pub phases: Vec<PhaseTime>,
}

/// The time of one host in one phase. A height belongs to the phase of its block's timestamp.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct PhaseTime {
    /// Time that `machine` covers.
    pub elapsed_ms: u64,
    /// Increase of the machine's counters.
    pub machine: MachineCounters,
    /// Time that `threads` covers, summed over the honest, unpaused nodes that are not archives.
    pub node_ms: u64,
    /// The threads of those nodes, summed by name. `main` runs the replica.
    pub threads: BTreeMap<String, ThreadTime>,
    /// Number of heights in `intervals`, summed over the honest nodes.
    pub interval_count: u64,
    /// For each stage, the sums of the elapsed ms, CPU µs and fsync µs since the stage before it.
    pub intervals: [[u64; 3]; STAGES.len()],
    /// A sample of the heights. Every host selects the same ones, if its nodes reach them.
    pub heights: BTreeMap<Height, HeightTimes>,
}

/// For each stage, the ascending times from the block's timestamp until each honest node reached
/// it, in ms. A time is negative if the node's clock is behind the proposer's.
pub type HeightTimes = [Vec<i32>; STAGES.len()];

impl PhaseTime {
    /// Returns the maximum size of `heights` in a plan of `phase_count` phases.
    pub(crate) fn compute_sample_size(phase_count: usize) -> usize {
        (SAMPLED_HEIGHT_COUNT / phase_count.max(1)).max(MIN_SAMPLED_HEIGHT_COUNT_PER_PHASE)
    }

    /// The sample has the heights of lowest rank. Multiplying by 2^64 over the golden ratio spreads
    /// them evenly over a phase, without a period that epochs or lane terms could share.
    pub(crate) fn compute_sample_rank(height: Height) -> u64 {
        height.0.wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }

    /// Adds what the `threads` of one node used during `elapsed`.
    pub(super) fn add_threads(&mut self, elapsed: Duration, threads: Vec<(String, ThreadTime)>) {
        self.node_ms += elapsed.as_millis() as u64;
        for (name, time) in threads {
            self.threads.entry(name).or_default().add_increase(&ThreadTime::default(), &time);
        }
    }
}

/// The scheduler's counters of a thread, or their sums.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize_tuple, Deserialize_tuple)]
pub struct ThreadTime {
    /// Time on a core.
    pub running_us: u64,
    /// The part of that time in the kernel.
    pub kernel_us: u64,
    /// Time in a run queue, waiting for a core.
    pub queued_us: u64,
    /// Number of times that it got a core.
    pub slice_count: u64,
}

impl ThreadTime {
    /// Adds the increase from `first` to `last`.
    pub(crate) fn add_increase(&mut self, first: &Self, last: &Self) {
        add_increase(&mut self.running_us, first.running_us, last.running_us);
        add_increase(&mut self.kernel_us, first.kernel_us, last.kernel_us);
        add_increase(&mut self.queued_us, first.queued_us, last.queued_us);
        add_increase(&mut self.slice_count, first.slice_count, last.slice_count);
    }
}

/// The kernel's counters of a machine. Times are summed over its cores.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize_tuple, Deserialize_tuple)]
pub struct MachineCounters {
    /// Time in programs.
    pub user_ms: u64,
    /// Time in the kernel, interrupts included.
    pub kernel_ms: u64,
    /// Time without a runnable thread, waits for a disk included.
    pub idle_ms: u64,
    /// Time that the hypervisor gave to other virtual machines.
    pub stolen_ms: u64,
    /// TCP segments sent, without retransmissions.
    pub sent_segment_count: u64,
    /// TCP segments retransmitted.
    pub retransmitted_segment_count: u64,
    /// TCP connections dialled or accepted.
    pub new_connection_count: u64,
}

impl MachineCounters {
    /// Adds the increase from `first` to `last`.
    pub(crate) fn add_increase(&mut self, first: &Self, last: &Self) {
        add_increase(&mut self.user_ms, first.user_ms, last.user_ms);
        add_increase(&mut self.kernel_ms, first.kernel_ms, last.kernel_ms);
        add_increase(&mut self.idle_ms, first.idle_ms, last.idle_ms);
        add_increase(&mut self.stolen_ms, first.stolen_ms, last.stolen_ms);
        add_increase(
            &mut self.sent_segment_count,
            first.sent_segment_count,
            last.sent_segment_count,
        );
        add_increase(
            &mut self.retransmitted_segment_count,
            first.retransmitted_segment_count,
            last.retransmitted_segment_count,
        );
        add_increase(
            &mut self.new_connection_count,
            first.new_connection_count,
            last.new_connection_count,
        );
    }
}

/// Adds the increase of a counter from `first` to `last`, or nothing if it has decreased.
pub(super) fn add_increase(total: &mut u64, first: u64, last: u64) {
    *total = total.saturating_add(last.saturating_sub(first));
}
