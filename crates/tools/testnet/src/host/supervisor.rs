//! Runs this host's nodes through the phases of a plan.
//!
//! Once the nodes run, a failure is recorded and the plan continues, since the other hosts do too.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use dervanta_devnet::command::{check_behaviours, resolve_byzantine_executable};
use dervanta_devnet::run_until_signal;
use dervanta_plan::{ChurnKind, Executor, Plan, Step};

use super::nodes::Host;
use super::planned_nodes::PlannedNodes;
use super::recorder::Recorder;
use super::victims::VictimFeed;
use crate::timeline::{SAMPLE_INTERVAL, Timeline, convert_to_offset_ms, print_progress};

const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// Time that a spare has to catch up before its bond.
const SPARE_LEAD_TIME: Duration = Duration::from_secs(90);

/// An event of the timeline. Simultaneous events run in the order of the variants.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Event {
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
    /// The events with their offsets, in order.
    events: Vec<(i64, Event)>,
    /// The newest phase that has started.
    phase_index: Option<usize>,
    /// Whether that phase is still being measured.
    is_in_phase: bool,
    is_complete: bool,
    executor: Executor,
    nodes: PlannedNodes<'a>,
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
        ensure!(
            host.options.external_network_faults || !plan.fleet.has_network_settings(),
            "the fleet sets regions or links, which a host cannot apply; \
             use `testnet emulate`, or another tool with --external-network-faults"
        );
        ensure!(
            plan.fleet.configured_regions
                || host.configuration.get_region(0).or(host.options.region).is_none(),
            "the fleet has configured_regions = false, which conflicts with --region, --regions and --wan"
        );
        for phase in &plan.phases {
            ensure!(
                host.options.external_network_faults
                    || phase.loss_percent.or(phase.uplink_mbit_per_second).is_none(),
                "phase {:?} sets loss_percent or uplink_mbit_per_second, which a host cannot apply; \
                 use `testnet emulate`, or another tool with --external-network-faults",
                phase.name
            );
        }
        for step in plan.iter_steps() {
            if let Step::Lie { behaviours, .. } = step {
                check_behaviours(&byzantine_executable, behaviours, "the plan's behaviours")?;
            }
        }
        let sets = plan.resolve_nodes(&host.configuration)?;
        let mut recorder = Recorder::new(host, &plan, timeline)?;
        recorder.write_record(output_path, false)?;
        Ok(Self {
            events: list_events(host, &plan)?,
            nodes: PlannedNodes::new(host, &plan, &sets, byzantine_executable, recorder),
            executor: Executor::new(sets),
            host,
            plan,
            timeline,
            output_path,
            phase_index: None,
            is_in_phase: false,
            is_complete: false,
            next_sample_time: Instant::now() + SAMPLE_INTERVAL,
        })
    }

    /// Runs until the end of the plan or a signal, writes the record and stops the nodes.
    pub async fn run_plan(mut self) -> Result<()> {
        let result = run_until_signal(self.execute_events()).await;
        // The signal may have reached the nodes too, so their exits are no longer recorded.
        if self.is_in_phase {
            self.finish_phase().await;
        }
        let write_result = self.nodes.recorder.write_record(self.output_path, self.is_complete);
        self.nodes.processes.stop_processes().await;
        result.and(write_result)
    }

    async fn execute_events(&mut self) -> Result<()> {
        self.host.prepare_directories().await?;
        for index in self.host.indices.clone() {
            ensure!(!self.host.is_running(index)?, "node {index} is already running");
            self.executor.start_node(&mut self.nodes, index)?;
        }
        let timeline = self.timeline;
        print_progress(timeline.get_offset_ms(), format!("started nodes {:?}", self.host.indices));
        let mut feed = VictimFeed::default();
        for (offset_ms, event) in std::mem::take(&mut self.events) {
            loop {
                let indices = self.host.indices.clone();
                tokio::select! {
                    biased;
                    () = timeline.sleep_until(offset_ms) => break,
                    victims = feed.wait_for_change(indices) => self.set_victims(victims),
                    () = self.monitor_nodes() => {}
                }
            }
            if feed.lacks_schedule() && !matches!(event, Event::StartSpare { .. }) {
                let error = anyhow!("pause_roles has received no victims from the first host");
                self.nodes.recorder.record_result(Err(error));
            }
            self.reap_nodes();
            match event {
                Event::StartSpare { index } => {
                    let result = self.executor.start_node(&mut self.nodes, index);
                    self.nodes.recorder.record_result(result);
                }
                Event::StartPhase { phase_index } => self.start_phase(phase_index, &mut feed).await,
                Event::FinishLastPhase => {
                    self.finish_phase().await;
                    self.is_complete = true;
                }
                Event::Stop => {}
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
            self.nodes.recorder.poll_statuses().await;
            if Instant::now() >= self.next_sample_time {
                self.nodes.recorder.scrape_metrics().await;
                self.next_sample_time = Instant::now().max(self.next_sample_time + SAMPLE_INTERVAL);
                let phase_name = match (self.phase_index, self.is_in_phase) {
                    (None, _) => "(start-up)",
                    (Some(phase_index), true) => &self.plan.phases[phase_index].name,
                    (Some(_), false) => "(drain)",
                };
                self.nodes.recorder.record_sample(phase_name);
                self.write_record();
            }
            next_poll.await;
        }
    }

    fn reap_nodes(&mut self) {
        for (index, status) in self.nodes.processes.reap_processes() {
            self.nodes.recorder.record_unexpected_exit(index, status);
        }
    }

    fn write_record(&mut self) {
        let result = self.nodes.recorder.write_record(self.output_path, self.is_complete);
        self.nodes.recorder.record_result(result);
    }

    /// Before the first phase, it only takes the metrics from which that phase is measured.
    async fn finish_phase(&mut self) {
        // The scrape can take seconds, which belong to the next phase of the plan.
        self.nodes.recorder.sample_time();
        self.nodes.recorder.scrape_metrics().await;
        let name = self.phase_index.map(|phase_index| &*self.plan.phases[phase_index].name);
        self.nodes.recorder.finish_phase(name);
        self.is_in_phase = false;
    }

    async fn start_phase(&mut self, phase_index: usize, feed: &mut VictimFeed) {
        self.finish_phase().await;
        (self.phase_index, self.is_in_phase) = (Some(phase_index), true);
        self.nodes.phase_index = phase_index;
        for step in self.plan.phases[phase_index].iter_steps() {
            for error in self.executor.execute_step(&mut self.nodes, step) {
                self.nodes.recorder.record_result(Err(error));
            }
        }
        if self.plan.phases[phase_index].iter_steps().next().is_some() {
            let result = feed.restart(self.host, self.executor.create_victim_selector()).await;
            self.nodes.recorder.record_result(result);
        }
        self.record_conditions();
    }

    fn set_victims(&mut self, victims: BTreeSet<usize>) {
        print_progress(
            self.timeline.get_offset_ms(),
            format!("paused for their roles: {victims:?}"),
        );
        for error in self.executor.set_victims(&mut self.nodes, victims) {
            self.nodes.recorder.record_result(Err(error));
        }
        self.record_conditions();
    }

    fn record_conditions(&mut self) {
        let conditions = self.executor.get_conditions();
        for &index in &self.nodes.indices {
            self.nodes.recorder.set_lying(index, conditions.lying.contains(&index));
            self.nodes.recorder.set_paused(index, conditions.paused.contains(&index));
            if conditions.stopped.contains(&index) {
                self.nodes.recorder.record_kill(index);
            }
        }
    }
}

fn list_events(host: &Host, plan: &Plan) -> Result<Vec<(i64, Event)>> {
    let configuration = &host.configuration;
    let end_ms = convert_to_offset_ms(plan.get_duration());
    let stop_ms = end_ms.saturating_add(convert_to_offset_ms(host.options.stop_delay));
    let mut events = vec![(end_ms, Event::FinishLastPhase), (stop_ms, Event::Stop)];
    for (phase_index, range) in plan.list_phase_ranges().into_iter().enumerate() {
        events.push((convert_to_offset_ms(range.start), Event::StartPhase { phase_index }));
    }
    for request in plan.list_feasible_requests(configuration)? {
        let is_local = configuration.get_host_index(request.node) == host.options.host_index;
        if request.kind == ChurnKind::Join && is_local {
            let offset_ms =
                convert_to_offset_ms(request.offset) - convert_to_offset_ms(SPARE_LEAD_TIME);
            events.push((offset_ms, Event::StartSpare { index: request.node }));
        }
    }
    events.sort_unstable();
    Ok(events)
}
