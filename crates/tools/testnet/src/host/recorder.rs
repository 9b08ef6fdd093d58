//! Fills a [`HostRecord`] from the status, metrics and logs of this host's nodes.
//!
//! Each asynchronous method changes state only after its last await, so it can be cancelled.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;
use std::process::ExitStatus;
use std::time::{Duration, Instant};

use anyhow::Result;
use dervanta_client::NodeClient;
use dervanta_crypto::Hash;
use dervanta_devnet::ARCHIVE_NODE_COUNT;
use dervanta_devnet::files::{read_json_file, read_log, read_log_tail, write_compact_json};
use dervanta_devnet::layout::BEHAVIOUR_COUNTS_FILE_NAME;
use dervanta_devnet::log::parse_events;
use dervanta_devnet::ports::Service;
use dervanta_load::{NodeSample, ResourceSnapshot};
use dervanta_types::api::StatusResponse;
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::{BlockId, Height};
use futures::future::join_all;

use super::height_times::HeightRecorder;
use super::log_counts::{LogCounts, truncate_text};
use super::machine::{self, BYTES_PER_MIB};
use super::nodes::Host;
use super::record::*;
use super::threads::ThreadSampler;
use super::time_record::{MachineCounters, PhaseTime, TimeRecord};
use crate::Plan;
use crate::timeline::{Timeline, print_progress};

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// Time that a node gets to notice that its behaviours have ended.
const HONESTY_DELAY: Duration = Duration::from_secs(5);
/// Maximum number of listed exits, and of listed errors.
const MAX_LISTED_FAILURE_COUNT: usize = 20;
const MAX_FAILURE_LENGTH: usize = 400;
/// A panic's message is followed by a note on backtraces.
const EXIT_LOG_LINE_COUNT: usize = 3;

/// A running process.
struct Node {
    client: NodeClient,
    /// Index in [`HostRecord::starts`].
    start_index: usize,
    /// The time from which its answers count. `None` while it lies.
    honest_time: Option<Instant>,
    /// A paused node is not scraped, because the timeout would delay the next phase.
    is_paused: bool,
    /// Its answer to the last poll, if it is honest.
    status: Option<StatusResponse>,
    /// Its metrics at the start of the phase. A new process has a sample without values.
    first_sample: NodeSample,
    /// Its newest metrics, which replace those of a scrape that times out.
    last_sample: NodeSample,
    threads: ThreadSampler,
    heights: HeightRecorder,
}

pub(super) struct Recorder<'a> {
    host: &'a Host,
    timeline: Timeline,
    record: HostRecord,
    nodes: BTreeMap<usize, Node>,
    observations: BTreeMap<(Height, BlockId, Hash), BTreeSet<usize>>,
    log_counts: LogCounts,
    log_offsets: BTreeMap<usize, u64>,
    /// CPU time that scrapes have found since the previous sample.
    node_cpu_seconds: f64,
    /// The time and the machine's CPU time at the previous sample.
    machine_baseline: (Instant, u64),
    /// The Unix times of each phase.
    periods_ms: Vec<Range<u64>>,
    /// The time and the machine's counters at the previous [`Self::sample_time`].
    time_baseline: (Instant, MachineCounters),
    /// The phase to which that method adds, which is past the last one after the plan's end.
    phase_index: Option<usize>,
}

impl<'a> Recorder<'a> {
    pub fn new(host: &'a Host, plan: &Plan, timeline: Timeline) -> Result<Self> {
        let (processor, has_ifma) = machine::read_processor();
        let phases = vec![PhaseTime::default(); plan.phases.len()];
        let record = HostRecord {
            version: HostRecord::VERSION,
            chain_id: host.chain_id,
            plan_hash: plan.compute_hash(),
            host_index: host.options.host_index,
            start_time: timeline.start_time,
            core_count: std::thread::available_parallelism()?.get(),
            memory_mib: machine::read_memory_mib().0,
            is_complete: false,
            phases: Vec::new(),
            samples: Vec::new(),
            starts: Vec::new(),
            unexpected_exit_count: 0,
            unexpected_exits: Vec::new(),
            log_messages: Vec::new(),
            errors: Vec::new(),
            observations: Vec::new(),
            time: TimeRecord { processor, has_ifma, phases },
        };
        Ok(Self {
            host,
            timeline,
            record,
            nodes: BTreeMap::new(),
            observations: BTreeMap::new(),
            log_counts: LogCounts::default(),
            log_offsets: BTreeMap::new(),
            node_cpu_seconds: 0.0,
            machine_baseline: (Instant::now(), machine::read_cpu_ms()),
            periods_ms: timeline.list_periods_ms(plan),
            time_baseline: (Instant::now(), machine::read_counters()),
            phase_index: None,
        })
    }

    /// Registers a new process, which is honest until [`Self::set_lying`].
    pub fn record_start(&mut self, index: usize, pid: u32, cause: StartCause) {
        let address = self.host.configuration.get_local_address(index, Service::Api);
        let empty_sample = NodeSample::parse_page("", Instant::now());
        let node = Node {
            client: NodeClient::new(format!("http://{address}")).with_timeout(STATUS_TIMEOUT),
            start_index: self.record.starts.len(),
            honest_time: Some(Instant::now()),
            is_paused: false,
            status: None,
            first_sample: empty_sample.clone(),
            last_sample: empty_sample,
            threads: ThreadSampler::new(pid),
            heights: HeightRecorder::new(get_unix_time_ms()),
        };
        self.nodes.insert(index, node);
        if cause == StartCause::EmptyDisk {
            self.log_offsets.remove(&index);
        }
        self.record.starts.push(NodeStart {
            node: index,
            cause,
            offset_ms: self.timeline.get_offset_ms(),
            responding_ms: None,
            synced_ms: None,
            voting_ms: None,
        });
    }

    pub fn set_lying(&mut self, index: usize, is_lying: bool) {
        if let Some(node) = self.nodes.get_mut(&index) {
            let honest_time = node.honest_time.unwrap_or(Instant::now() + HONESTY_DELAY);
            node.honest_time = (!is_lying).then_some(honest_time);
        }
    }

    pub fn set_paused(&mut self, index: usize, is_paused: bool) {
        self.nodes.entry(index).and_modify(|node| node.is_paused = is_paused);
    }

    pub fn record_kill(&mut self, index: usize) {
        self.nodes.remove(&index);
    }

    pub fn record_unexpected_exit(&mut self, index: usize, status: ExitStatus) {
        self.read_logs();
        let is_lying = self.nodes.remove(&index).is_some_and(|node| node.honest_time.is_none());
        let log_tail = read_log_tail(&self.host.layout.get_log_path(index));
        let mut lines: Vec<_> = log_tail.lines().rev().take(EXIT_LOG_LINE_COUNT).collect();
        lines.reverse();
        let text = lines.join("\n");
        let start = text.ceil_char_boundary(text.len().saturating_sub(MAX_FAILURE_LENGTH));
        let (offset_ms, last_log_line) = (self.timeline.get_offset_ms(), text[start..].to_owned());
        print_progress(offset_ms, format!("node {index} exited with {status}: {last_log_line:?}"));
        self.record.unexpected_exit_count += 1;
        if self.record.unexpected_exits.len() < MAX_LISTED_FAILURE_COUNT {
            let status = status.to_string();
            let exit = NodeExit { node: index, offset_ms, is_lying, status, last_log_line };
            self.record.unexpected_exits.push(exit);
        }
    }

    /// Records the error in `result`, if there is one, so that the run can continue.
    pub fn record_result(&mut self, result: Result<()>) {
        if let Err(error) = result {
            let message = truncate_text(&format!("{error:#}"), MAX_FAILURE_LENGTH);
            print_progress(self.timeline.get_offset_ms(), format!("error: {message}"));
            if self.record.errors.len() < MAX_LISTED_FAILURE_COUNT {
                self.record.errors.push(message);
            }
        }
    }

    /// Asks each honest node for its status.
    pub async fn poll_statuses(&mut self) {
        let poll_node = async |node: &Node| {
            node.honest_time.filter(|&time| time <= Instant::now() && !node.is_paused)?;
            Some((node.client.get_status().await.ok()?, self.timeline.get_offset_ms()))
        };
        let responses = join_all(self.nodes.values().map(poll_node)).await;
        for ((&index, node), response) in self.nodes.iter_mut().zip(responses) {
            node.status = None;
            let Some((status, offset_ms)) = response else { continue };
            let start = &mut self.record.starts[node.start_index];
            let elapsed_ms = u64::try_from(offset_ms - start.offset_ms).unwrap_or_default();
            for (time_ms, is_reached) in [
                (&mut start.responding_ms, true),
                (&mut start.synced_ms, status.synced),
                (&mut start.voting_ms, status.synced && status.voting),
            ] {
                *time_ms = time_ms.or(is_reached.then_some(elapsed_ms));
            }
            let tip = status.executed_tip;
            let head = (tip.height, tip.block_id, tip.state_root);
            self.observations.entry(head).or_default().insert(index);
            node.status = Some(status);
        }
    }

    /// Reads each node's metrics.
    pub async fn scrape_metrics(&mut self) {
        let configuration = &self.host.configuration;
        let urls: Vec<_> = (self.nodes.iter().filter(|(_, node)| !node.is_paused))
            .map(|(&index, _)| configuration.get_local_address(index, Service::Metrics))
            .map(|address| format!("http://{address}/metrics"))
            .collect();
        let mut samples = ResourceSnapshot::scrape_nodes(&urls).await.0;
        for (url_index, node) in self.nodes.values_mut().filter(|node| !node.is_paused).enumerate()
        {
            if let Some(sample) = samples.remove(&url_index) {
                self.node_cpu_seconds += sample.cpu_seconds.unwrap_or_default()
                    - node.last_sample.cpu_seconds.unwrap_or_default();
                node.last_sample = sample;
            }
        }
    }

    /// Adds a point to the time series from the last poll and scrape, and prints it.
    pub fn record_sample(&mut self, phase_name: &str) {
        let (time, cpu_ms) = (Instant::now(), machine::read_cpu_ms());
        let (old_time, old_cpu_ms) = std::mem::replace(&mut self.machine_baseline, (time, cpu_ms));
        let elapsed_seconds = (time - old_time).as_secs_f64();
        let nodes = || self.nodes.values().filter(|node| !node.is_paused);
        let honest_nodes = || nodes().filter(|node| node.honest_time.is_some());
        let statuses = || honest_nodes().filter_map(|node| node.status.as_ref());
        let views = honest_nodes().filter_map(|node| node.last_sample.view);
        let resident_bytes: f64 = nodes().filter_map(|node| node.last_sample.resident_bytes).sum();
        let (mut disk_bytes, mut max_pruned_disk_bytes) = (0, 0);
        for (&index, node) in &self.nodes {
            let layout = &self.host.layout;
            let size_bytes = machine::measure_directory_bytes(&layout.get_data_directory(index))
                + machine::measure_directory_bytes(&layout.get_key_directory(index));
            disk_bytes += size_bytes;
            if index >= ARCHIVE_NODE_COUNT && node.honest_time.is_some() {
                max_pruned_disk_bytes = max_pruned_disk_bytes.max(size_bytes);
            }
        }
        let honest_sizes = (self.nodes.range(ARCHIVE_NODE_COUNT..))
            .filter_map(|(_, node)| node.honest_time.and(node.last_sample.resident_bytes));
        let sample = HostSample {
            max_resident_mib: honest_sizes.fold(0.0, f64::max) as u64 / BYTES_PER_MIB,
            node_disk_mib: disk_bytes / BYTES_PER_MIB,
            max_pruned_disk_mib: max_pruned_disk_bytes / BYTES_PER_MIB,
            offset_ms: self.timeline.get_offset_ms(),
            running_count: nodes().count(),
            lying_count: nodes().count() - honest_nodes().count(),
            synced_count: statuses().filter(|status| status.synced).count(),
            voting_count: statuses().filter(|status| status.voting).count(),
            min_height: statuses().map(|status| status.executed_tip.height).min(),
            max_height: statuses().map(|status| status.executed_tip.height).max(),
            max_view: views.fold(0.0, f64::max) as u64,
            node_millicores: (self.node_cpu_seconds * 1e3 / elapsed_seconds) as u64,
            node_resident_mib: resident_bytes as u64 / BYTES_PER_MIB,
            machine_millicores: (cpu_ms.saturating_sub(old_cpu_ms) as f64 / elapsed_seconds) as u64,
            load_average: machine::read_load_average(),
            available_memory_mib: machine::read_memory_mib().1,
            free_disk_mib: machine::read_free_disk_mib(&self.host.layout.0),
        };
        print_progress(sample.offset_ms, format!("{phase_name}: {sample}"));
        self.node_cpu_seconds = 0.0;
        self.record.samples.push(sample);
        self.sample_time();
    }

    /// Adds the time since the previous call to the phase in progress. It reads only `/proc`, so it
    /// also covers nodes that no longer answer.
    pub fn sample_time(&mut self) {
        let mut unrecorded = PhaseTime::default();
        let phase = self.phase_index.and_then(|index| self.record.time.phases.get_mut(index));
        let phase = phase.unwrap_or(&mut unrecorded);
        let (time, counters) = (Instant::now(), machine::read_counters());
        let (old_time, old_counters) = std::mem::replace(&mut self.time_baseline, (time, counters));
        phase.elapsed_ms += (time - old_time).as_millis() as u64;
        phase.machine.add_increase(&old_counters, &counters);
        for (&index, node) in &mut self.nodes {
            let (elapsed, threads) = node.threads.sample_threads();
            if index >= ARCHIVE_NODE_COUNT && node.honest_time.is_some() && !node.is_paused {
                phase.add_threads(elapsed, threads);
            }
        }
    }

    /// Records the phase `name`, unless that is `None`, up to the last scrape, and starts the next.
    pub fn finish_phase(&mut self, name: Option<&str>) {
        self.phase_index = Some(self.phase_index.map_or(0, |index| index + 1));
        self.read_logs();
        let mut phase = HostPhase::default();
        for (&index, node) in &mut self.nodes {
            let first_sample = std::mem::replace(&mut node.first_sample, node.last_sample.clone());
            let (layout, has_lied) = (&self.host.layout, node.honest_time.is_none());
            if node.last_sample.time > first_sample.time {
                let bytes = machine::measure_directory_bytes(&layout.get_node_directory(index));
                phase.add_node(index, (&first_sample, &node.last_sample), has_lied, bytes);
            }
            let path = layout.get_key_directory(index).join(BEHAVIOUR_COUNTS_FILE_NAME);
            let counts: BTreeMap<String, u64> = read_json_file(&path).unwrap_or_default();
            for (behaviour, count) in counts.into_iter().filter(|_| has_lied) {
                *phase.behaviour_counts.entry(behaviour).or_default() += count;
            }
        }
        self.record.phases.extend(name.map(|name| HostPhase { name: name.to_owned(), ..phase }));
    }

    fn read_logs(&mut self) {
        for (&index, node) in &mut self.nodes {
            let offset = self.log_offsets.entry(index).or_default();
            let log = read_log(&self.host.layout.get_log_path(index), *offset).unwrap_or_default();
            *offset += log.len() as u64;
            if node.honest_time.is_some() {
                let events = parse_events(&log);
                self.log_counts.count_events(&events);
                node.heights.record_events(&events, &self.periods_ms, &mut self.record.time.phases);
            }
        }
    }

    pub fn write_record(&mut self, path: &Path, is_complete: bool) -> Result<()> {
        self.read_logs();
        self.record.is_complete = is_complete;
        self.record.log_messages = self.log_counts.list_messages();
        self.record.observations = (self.observations.iter())
            .map(|(&(height, block_id, state_root), nodes)| Observation {
                height,
                block_id,
                state_root,
                node_count: nodes.len(),
            })
            .collect();
        write_compact_json(path, &self.record)
    }
}
