//! The measurements of a phase, from each node's metrics at its start and at its end.

use dervanta_load::NodeSample;

use super::machine::BYTES_PER_MIB;
use super::record::{HostPhase, NodePhase};

impl HostPhase {
    /// Adds a node. If its process started in the phase, `first` is a sample without values.
    pub(super) fn add_node(
        &mut self,
        node: usize,
        (first, last): (&NodeSample, &NodeSample),
        has_lied: bool,
        disk_bytes: u64,
    ) {
        let compute_increase = |get_value: fn(&NodeSample) -> Option<f64>| {
            get_value(last).unwrap_or_default() - get_value(first).unwrap_or_default()
        };
        let convert_to_mib = |bytes: Option<f64>| bytes.unwrap_or_default() as u64 / BYTES_PER_MIB;
        let has_restarted = first.process_start_seconds.is_none();
        let block_count = if has_restarted { 0.0 } else { compute_increase(|node| node.height) };
        let peak_upload_mbit_per_second = last.compute_peak_upload_mbit_per_second(first);
        self.nodes.push(NodePhase {
            node,
            has_restarted,
            has_lied,
            elapsed_ms: (last.time - first.time).as_millis() as u64,
            block_count: block_count as u64,
            cpu_ms: (compute_increase(|node| node.cpu_seconds) * 1e3) as u64,
            resident_mib: convert_to_mib(last.resident_bytes),
            peak_resident_mib: convert_to_mib(last.peak_resident_bytes),
            sent_bytes: compute_increase(|node| node.sent_bytes) as u64,
            received_bytes: compute_increase(|node| node.received_bytes) as u64,
            peak_upload_kbit_per_second: (peak_upload_mbit_per_second.unwrap_or(0.0) * 1e3) as u64,
            connection_count: last.connection_count.unwrap_or_default() as u64,
            ban_count: compute_increase(|node| node.ban_count) as u64,
            dkg_cpu_ms: (compute_increase(|node| node.dkg_cpu_seconds) * 1e3) as u64,
            dkg_count: compute_increase(|node| node.dkg_count) as u64,
            snapshot_count: compute_increase(|node| node.snapshot_count) as u64,
            overload_refusal_count: compute_increase(|node| node.overload_refusal_count) as u64,
            disk_mib: disk_bytes / BYTES_PER_MIB,
        });
        // A node that catches up would add the age of old blocks to the stages.
        if !has_restarted && !has_lied {
            self.summed_node_count += 1;
            self.summed_block_count += block_count as u64;
            self.stages.add_increase(&first.stages, &last.stages);
            last.traffic.add_increase_to(&first.traffic, &mut self.traffic);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;
    use dervanta_load::CriticalPath;

    /// Every counter of the sample is proportional to `height`.
    fn create_sample(time: Instant, height: u64) -> NodeSample {
        let page = format!(
            "process_start_time_seconds 1\n\
             process_cpu_seconds_total {height}\n\
             dervanta_consensus_height {height}\n\
             dervanta_sent_messages_total{{kind=\"vote\"}} {height}\n\
             # TYPE dervanta_stage_seconds histogram\n\
             dervanta_stage_seconds_bucket{{le=\"1.0\",stage=\"commit\"}} 0\n\
             dervanta_stage_seconds_bucket{{le=\"2.0\",stage=\"commit\"}} {height}\n\
             dervanta_stage_seconds_bucket{{le=\"+Inf\",stage=\"commit\"}} {height}\n"
        );
        NodeSample::parse_page(&page, time)
    }

    #[test]
    fn lists_every_node_and_sums_only_continuously_honest_ones() {
        let time = Instant::now();
        let (empty, first) = (NodeSample::parse_page("", time), create_sample(time, 10));
        let last = create_sample(time + Duration::from_secs(2), 14);
        let mut phase = HostPhase::default();
        phase.add_node(0, (&first, &last), false, 0);
        phase.add_node(1, (&first, &last), false, 0);
        phase.add_node(2, (&first, &last), true, 0);
        phase.add_node(3, (&empty, &last), false, 0);

        let phase: HostPhase = serde_json::from_value(serde_json::json!(phase)).unwrap();
        let rows = phase.nodes.iter().map(|node| (node.has_restarted, node.cpu_ms));
        let expected = [(false, 4000), (false, 4000), (false, 4000), (true, 14_000)];
        assert_eq!(rows.collect::<Vec<_>>(), expected);
        assert_eq!((phase.summed_node_count, phase.summed_block_count), (2, 8));
        assert_eq!(phase.traffic["vote"].sent_messages, 8);
        let stages = CriticalPath::summarize_totals([&phase.stages]).0;
        let medians = stages.iter().filter_map(|stage| Some((stage.name, stage.measured_ms?.p50)));
        assert_eq!(medians.collect::<Vec<_>>(), [("commit", 1500)]);
    }
}
