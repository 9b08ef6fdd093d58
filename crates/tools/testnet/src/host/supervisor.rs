//! Runs this host's nodes through the phases of a plan.
//!
//! Once the nodes run, a failure is recorded and the plan continues, since the other hosts do too.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use dervanta_devnet::command::resolve_byzantine_executable;
use dervanta_devnet::files::{ignore_missing, replace_file, write_compact_json};
use dervanta_devnet::layout::BEHAVIOURS_FILE_NAME;
use dervanta_devnet::process::ProcessSet;
use dervanta_devnet::run_until_signal;
use dervanta_node::keys::KeyHistory;

use super::Host;
use super::record::StartCause;
use super::recorder::Recorder;
use crate::timeline::{SAMPLE_INTERVAL, Timeline, convert_to_offset_ms, print_progress};
use crate::{Action, ChurnKind, Conditions, Plan};

const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// Time that a spare has to catch up before its bond.
const SPARE_LEAD_TIME: Duration = Duration::from_secs(90);

/// An event of the timeline. Simultaneous steps run in the order of the variants.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    StartSpare { index: usize },
    StartPhase { phase_index: usize },
    FinishLastPhase,
    Stop,
}

pub(super) struct Supervisor<'a> {
    host: &'a Host,
    plan: Plan,
    timeline: Timeline,
    output_path: &'a Path,
    byzantine_executable: PathBuf,
    /// The conditions of each phase.
    conditions: Vec<Conditions>,
    /// The steps with their offsets, in order.
    steps: Vec<(i64, Step)>,
    /// The newest phase that has started.
    phase_index: Option<usize>,
    /// Whether that phase is still being measured.
    is_in_phase: bool,
    is_complete: bool,
    /// The nodes that have started at some time.
    indices: BTreeSet<usize>,
    processes: ProcessSet,
    recorder: Recorder<'a>,
    next_sample_time: Instant,
}

impl<'a> Supervisor<'a> {
    /// Fails if this host cannot carry out `plan`.
    pub fn new(
        host: &'a Host,
        plan: Plan,
        timeline: Timeline,
        output_path: &'a Path,
    ) -> Result<Self> {
        timeline.check_remaining_time(convert_to_offset_ms(plan.get_duration()))?;
        let byzantine_executable =
            resolve_byzantine_executable(host.options.byzantine_executable.as_deref())?;
        for phase in &plan.phases {
            ensure!(
                host.options.external_network_faults
                    || phase.loss_percent.or(phase.uplink_mbit_per_second).is_none(),
                "phase {:?} sets loss_percent or uplink_mbit_per_second, which a host cannot apply; \
                 use `testnet emulate`, or another tool with --external-network-faults",
                phase.name
            );
            if let Some(Action::Lie { behaviours, .. }) = &phase.action {
                check_behaviours(&byzantine_executable, behaviours)?;
            }
        }
        let mut recorder = Recorder::new(host, &plan, timeline)?;
        recorder.write_record(output_path, false)?;
        Ok(Self {
            conditions: plan.list_conditions(host.configuration.get_node_count()),
            steps: list_steps(host, &plan)?,
            host,
            plan,
            timeline,
            output_path,
            byzantine_executable,
            phase_index: None,
            is_in_phase: false,
            is_complete: false,
            indices: BTreeSet::new(),
            processes: ProcessSet::default(),
            recorder,
            next_sample_time: Instant::now() + SAMPLE_INTERVAL,
        })
    }

    /// Runs until the end of the plan or a signal, writes the record and stops the nodes.
    pub async fn run_plan(mut self) -> Result<()> {
        let result = run_until_signal(self.execute_steps()).await;
        // The signal may have reached the nodes too, so their exits are no longer recorded.
        if self.is_in_phase {
            self.finish_phase().await;
        }
        let write_result = self.recorder.write_record(self.output_path, self.is_complete);
        self.processes.stop_processes().await;
        result.and(write_result)
    }

    async fn execute_steps(&mut self) -> Result<()> {
        self.host.create_missing_keys().await?;
        for index in self.host.indices.clone() {
            ensure!(!self.host.is_running(index)?, "node {index} is already running");
            self.start_node(index, StartCause::Launch)?;
        }
        let timeline = self.timeline;
        print_progress(timeline.get_offset_ms(), format!("started nodes {:?}", self.host.indices));
        for (offset_ms, step) in std::mem::take(&mut self.steps) {
            tokio::select! {
                biased;
                () = timeline.sleep_until(offset_ms) => {}
                () = self.monitor_nodes() => {}
            }
            self.reap_nodes();
            match step {
                Step::StartSpare { index } => {
                    let result = self.start_node(index, StartCause::Spare);
                    self.recorder.record_result(result);
                }
                Step::StartPhase { phase_index } => self.start_phase(phase_index).await,
                Step::FinishLastPhase => {
                    self.finish_phase().await;
                    self.is_complete = true;
                }
                Step::Stop => {}
            }
            self.write_record();
        }
        Ok(())
    }

    /// Never returns, and can be cancelled at any time.
    async fn monitor_nodes(&mut self) {
        loop {
            let next_poll = tokio::time::sleep(POLL_INTERVAL);
            self.reap_nodes();
            self.recorder.poll_statuses().await;
            if Instant::now() >= self.next_sample_time {
                self.recorder.scrape_metrics().await;
                self.next_sample_time = Instant::now().max(self.next_sample_time + SAMPLE_INTERVAL);
                let phase_name = match (self.phase_index, self.is_in_phase) {
                    (None, _) => "(start-up)",
                    (Some(phase_index), true) => &self.plan.phases[phase_index].name,
                    (Some(_), false) => "(drain)",
                };
                self.recorder.record_sample(phase_name);
                self.write_record();
            }
            next_poll.await;
        }
    }

    fn reap_nodes(&mut self) {
        for (index, status) in self.processes.reap_processes() {
            self.recorder.record_unexpected_exit(index, status);
        }
    }

    fn write_record(&mut self) {
        let result = self.recorder.write_record(self.output_path, self.is_complete);
        self.recorder.record_result(result);
    }

    /// Before the first phase, it only takes the metrics from which that phase is measured.
    async fn finish_phase(&mut self) {
        self.recorder.scrape_metrics().await;
        let name = self.phase_index.map(|phase_index| &*self.plan.phases[phase_index].name);
        self.recorder.finish_phase(name);
        self.is_in_phase = false;
    }

    async fn start_phase(&mut self, phase_index: usize) {
        self.finish_phase().await;
        (self.phase_index, self.is_in_phase) = (Some(phase_index), true);
        for index in self.indices.clone() {
            let result = self.apply_action(index, phase_index);
            self.recorder.record_result(result.with_context(|| format!("node {index}")));
        }
    }

    fn apply_action(&mut self, index: usize, phase_index: usize) -> Result<()> {
        let conditions = &self.conditions[phase_index];
        match self.plan.phases[phase_index].action {
            Some(Action::Kill { .. }) if conditions.stopped.contains(&index) => {
                self.processes.kill_process(index);
                self.recorder.record_kill(index);
                Ok(())
            }
            Some(Action::Restart { .. }) if conditions.emptied.contains(&index) => {
                let directory = self.host.layout.get_node_directory(index);
                ignore_missing(&directory, fs::remove_dir_all(&directory))?;
                self.start_node(index, StartCause::EmptyDisk)
            }
            Some(Action::Restart { .. }) if self.processes.get_process(index).is_none() => {
                self.start_node(index, StartCause::Restart)
            }
            Some(Action::Partition { .. } | Action::Heal) => self.write_partition_file(index),
            Some(Action::Lie { .. } | Action::Honest) => self.write_behaviours_file(index),
            _ => Ok(()),
        }
    }

    fn start_node(&mut self, index: usize, cause: StartCause) -> Result<()> {
        self.indices.insert(index);
        let is_new_spare = cause == StartCause::Spare && !self.host.has_run(index);
        let history = if is_new_spare { KeyHistory::Unused } else { KeyHistory::Unknown };
        self.host.create_missing_key(index, history)?;
        let is_partition = |action: &_| matches!(action, Some(Action::Partition { .. }));
        let has_partition_file = !self.host.options.external_network_faults
            && self.plan.phases.iter().any(|phase| is_partition(&phase.action));
        let executable = self.will_lie(index).then_some(&*self.byzantine_executable);
        self.write_partition_file(index)?;
        let process = self.host.spawn_node(index, executable, has_partition_file)?;
        self.processes.insert_process(index, process);
        self.recorder.record_start(index, cause);
        self.write_behaviours_file(index)
    }

    /// Returns whether a process that starts now lies before the plan stops it. Such a process runs
    /// the Byzantine executable honestly until then, so that lying needs no restart.
    fn will_lie(&self, index: usize) -> bool {
        (self.conditions[self.phase_index.unwrap_or(0)..].iter())
            .take_while(|conditions| !conditions.stopped.contains(&index))
            .any(|conditions| conditions.lying.contains(&index))
    }

    fn get_conditions(&self) -> Option<&Conditions> {
        self.phase_index.map(|phase_index| &self.conditions[phase_index])
    }

    /// The ID of a genesis validator is its index. A spare's is unknown, but one end of a link
    /// suffices to block it.
    fn write_partition_file(&self, index: usize) -> Result<()> {
        let path = self.host.layout.get_partition_path(index);
        let isolated = self.get_conditions().map(|conditions| &conditions.isolated);
        let Some(isolated) = isolated.filter(|isolated| !isolated.is_empty()) else {
            return ignore_missing(&path, fs::remove_file(&path));
        };
        let unreachable_nodes: Vec<_> = (0..self.host.configuration.get_node_count())
            .filter(|other| isolated.contains(other) != isolated.contains(&index))
            .collect();
        write_compact_json(&path, &unreachable_nodes)
    }

    fn write_behaviours_file(&mut self, index: usize) -> Result<()> {
        let path = self.host.layout.get_key_directory(index).join(BEHAVIOURS_FILE_NAME);
        let conditions = self.get_conditions().filter(|current| current.lying.contains(&index));
        let is_lying = conditions.is_some();
        match conditions {
            Some(current) => replace_file(&path, current.behaviours.as_bytes())?,
            None => ignore_missing(&path, fs::remove_file(&path))?,
        }
        self.recorder.set_lying(index, is_lying);
        Ok(())
    }
}

fn list_steps(host: &Host, plan: &Plan) -> Result<Vec<(i64, Step)>> {
    let configuration = &host.configuration;
    let end_ms = convert_to_offset_ms(plan.get_duration());
    let stop_ms = end_ms.saturating_add(convert_to_offset_ms(host.options.stop_delay));
    let mut steps = vec![(end_ms, Step::FinishLastPhase), (stop_ms, Step::Stop)];
    for (phase_index, range) in plan.list_phase_ranges().into_iter().enumerate() {
        steps.push((convert_to_offset_ms(range.start), Step::StartPhase { phase_index }));
    }
    for request in plan.list_feasible_requests(configuration)? {
        let is_local = configuration.get_host_index(request.node) == host.options.host_index;
        if request.kind == ChurnKind::Join && is_local {
            let offset_ms =
                convert_to_offset_ms(request.offset) - convert_to_offset_ms(SPARE_LEAD_TIME);
            steps.push((offset_ms, Step::StartSpare { index: request.node }));
        }
    }
    steps.sort_unstable();
    Ok(steps)
}

/// A running node only logs a warning about an unknown behaviour, and stays honest.
fn check_behaviours(executable: &Path, behaviours: &str) -> Result<()> {
    let output = (Command::new(executable).args(["check", "--", behaviours]).output())
        .with_context(|| format!("cannot run --byzantine-executable {}", executable.display()))?;
    ensure!(
        output.status.success(),
        "{} rejects the plan's behaviours: {}",
        executable.display(),
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(())
}
