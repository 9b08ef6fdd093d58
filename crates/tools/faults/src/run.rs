//! The phases of one schedule: start a devnet, run the steps under load, and check the results.

use std::path::Path;
use std::time::Duration;
use std::{fs, process};

use anyhow::{Context, Result, bail, ensure};
use dervanta_chain::genesis::Genesis;
use dervanta_devnet::Devnet;
use dervanta_load::{BenchControl, BenchOptions, BenchReport, Mix, run_controlled_bench};
use dervanta_plan::{GroupSize, NodeSets, ResumeLimit, Selector, Step};
use dervanta_types::Height;
use dervanta_types::clock::get_unix_time_ms;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::audit::Audit;
use super::cluster::Cluster;
use super::lost_purchases::{PurchaseLimits, list_lost_purchases};
use super::probe::Probe;
use super::runner::{Runner, Timing, Turnover};
use super::schedules::Schedule;
use super::{FaultOptions, Measurements, ScheduleReport};

/// The steps end the load long before this time after the phases' durations.
const MAX_LOAD_DURATION: Duration = Duration::from_secs(3600);
const MAX_REPORTED_FAILURE_COUNT: usize = 20;

pub(super) async fn run_schedule(
    options: &FaultOptions,
    schedule: &Schedule,
    seed: u64,
) -> ScheduleReport {
    let start_time = Instant::now();
    let name = Path::new(&schedule.name).file_stem().unwrap_or_default().display();
    let directory = options.directory.join(format!("{name}-{seed}-{}", process::id()));
    let mut run = Run { options, schedule, seed, directory: &directory, failures: Vec::new() };
    let result = run.execute_phases().await;
    let measurements = run.record_failure(result).unwrap_or_default();
    if run.failures.is_empty() && !options.keep {
        run.record_failure(fs::remove_dir_all(&directory).context("cannot remove the devnet"));
    }
    run.failures.truncate(MAX_REPORTED_FAILURE_COUNT);
    ScheduleReport {
        name: schedule.name.clone(),
        passed: run.failures.is_empty(),
        failures: run.failures,
        seed,
        duration_ms: start_time.elapsed().as_millis() as u64,
        measurements,
        directory: directory.exists().then_some(directory),
    }
}

/// A failure does not end a run, since the later checks often find its cause.
struct Run<'a> {
    options: &'a FaultOptions,
    schedule: &'a Schedule,
    seed: u64,
    directory: &'a Path,
    failures: Vec<String>,
}

impl Run<'_> {
    fn record_failure<T>(&mut self, result: Result<T>) -> Option<T> {
        result.map_err(|error| self.failures.push(format!("{error:#}"))).ok()
    }

    async fn execute_phases(&mut self) -> Result<Measurements> {
        let mut runner = self.start_devnet().await?;
        let control = runner.bench_control.clone();
        let mut load = JoinSet::new();
        load.spawn(run_controlled_bench(self.build_bench_options(&runner), control.clone()));
        if let Some(result) = control.load_started.run_until_cancelled(load.join_next()).await {
            result.context("the load has no task")??.context("cannot start the load")?;
            bail!("the load ended before it started");
        }

        let mut first_fault_time_ms = u64::MAX;
        let result = self.execute_plan(&mut runner, &mut first_fault_time_ms).await;
        let are_steps_complete = self.record_failure(result).is_some();
        control.stop_load.cancel();
        let result = load.join_next().await.context("the load has no task")??;
        runner.measurements.bench = self.record_failure(result);
        if let Some(report) = &runner.measurements.bench {
            self.check_load(report);
            let round_interval =
                Duration::from_millis(runner.genesis.header.parameters.round_interval_ms);
            let limits = PurchaseLimits {
                round_interval,
                healthy_delay: round_interval * self.options.timeout_factor,
                max_delay: runner.timing.max_block_gap,
                first_fault_time_ms,
            };
            self.failures.extend(list_lost_purchases(&report.timeline, &limits));
        }
        if are_steps_complete {
            self.record_failure(runner.expect_ready().await);
            self.record_failure(compare_states(&mut runner).await);
        }
        runner.measurements.peak_memory_mib =
            runner.cluster.sample_peak_memory().map(|size_bytes| size_bytes >> 20);
        runner.cluster.devnet.kill_nodes();
        let result = self.audit_logs(&mut runner);
        self.record_failure(result);
        Ok(runner.measurements)
    }

    async fn start_devnet(&self) -> Result<Runner> {
        let (setup, directory) = (&self.schedule.plan.setup, self.directory);
        eprintln!("Schedule {} with seed {}", self.schedule.name, self.seed);
        ensure!(!directory.exists(), "{} already exists", directory.display());
        let mut devnet =
            Devnet::open(&self.options.build_devnet_options(self.schedule, directory)).await?;
        let genesis = Genesis::open(&devnet.get_manifest().genesis_directory)?;
        let groups: Vec<_> = (genesis.load_membership()?.get_active_groups().iter())
            .map(|group| {
                (group.members.iter().map(|id| id.to_index()).collect(), group.get_threshold())
            })
            .collect();
        let node_count = devnet.get_configuration().get_node_count();
        let sets =
            NodeSets::new(node_count, &groups, self.seed).with_regions(devnet.get_configuration());
        self.schedule.plan.check_nodes(&sets)?;
        ensure!(
            setup.group_size == Some(GroupSize::TwiceTolerance)
                || !sets.select_nodes(&Selector::Minority).is_empty(),
            "the groups tolerate no faulty node; raise --group-size"
        );

        eprintln!("Faults take the nodes in the order {:?}", sets.select_nodes(&Selector::All));
        let liars = Vec::from_iter(self.schedule.plan.list_liars(&sets));
        for &index in &liars {
            devnet.set_node_executable(index, &self.options.resolve_byzantine_executable()?)?;
        }
        let absent_nodes =
            setup.absent.as_ref().map(|nodes| sets.select_nodes(nodes)).unwrap_or_default();
        let nodes: Vec<_> = (0..node_count).filter(|index| !absent_nodes.contains(index)).collect();
        let mut cluster = Cluster::new(devnet, sets, liars);
        let timing = Timing::new(&genesis, self.options.timeout_factor);
        let timeout = timing.get_ready_timeout() + Duration::from_secs(nodes.len() as u64);
        cluster.start_nodes(&nodes)?;
        cluster.devnet.wait_until_ready(nodes, timeout).await?;
        cluster.devnet.write_manifest()?;
        Ok(Runner {
            probe: Probe::connect_devnet(cluster.devnet.get_manifest()).await?,
            bench_control: BenchControl::default(),
            turnover: Turnover::new(node_count),
            cluster,
            genesis,
            timing,
            measurements: Measurements::default(),
            recovered_nodes: Vec::new(),
            lost_log_nodes: Vec::new(),
            known_height: Height(0),
            paused_height: None,
            repair_time: Instant::now(),
            failed_transaction: None,
        })
    }

    fn build_bench_options(&self, runner: &Runner) -> BenchOptions {
        BenchOptions {
            devnet: runner.cluster.devnet.get_manifest_path(),
            rate: self.options.get_rate(self.schedule),
            duration: self.schedule.plan.get_duration() + MAX_LOAD_DURATION,
            drain_timeout: runner.timing.get_resume_limit(ResumeLimit::MassRestart),
            mix: if self.schedule.plan.extended_mix { Mix::Extended } else { self.options.mix },
            seed: Some(self.seed),
            history: self.options.keep.then(|| self.directory.join("history.jsonl")),
            trace: None,
            rush: None,
            latency_limit: None,
            players: Default::default(),
            untrusted_nodes: runner.cluster.liars.clone(),
            allow_clock_steps: false,
        }
    }

    /// Executes the phases between the checks with which every schedule starts and ends.
    async fn execute_plan(&self, runner: &mut Runner, first_fault_time_ms: &mut u64) -> Result<()> {
        let mut step_count = 0;
        let mut execute_step = async |runner: &mut Runner, step: &Step| {
            step_count += 1;
            if !matches!(step, Step::ExpectProgress(_) | Step::ExpectReady) {
                *first_fault_time_ms = get_unix_time_ms().min(*first_fault_time_ms);
            }
            let description = format!("step {step_count}, {step:?}");
            eprintln!("{}: {description}", self.schedule.name);
            runner.execute_step(step).await.context(description)
        };
        execute_step(runner, &Step::ExpectProgress(1)).await?;
        for phase in &self.schedule.plan.phases {
            let end_timer = sleep(phase.get_duration());
            let slice_count =
                if phase.rolling { runner.cluster.executor.sets.count_slices() } else { 1 };
            for slice_index in 0..slice_count {
                runner.cluster.executor.sets.select_slice(slice_index);
                for step in phase.iter_steps() {
                    execute_step(runner, step).await?;
                }
            }
            runner.cluster.run_with_victims(end_timer).await?;
        }
        execute_step(runner, &Step::ExpectReady).await?;
        execute_step(runner, &Step::ExpectProgress(1)).await
    }

    fn check_load(&mut self, report: &BenchReport) {
        self.failures.extend(report.violation_details.iter().map(ToString::to_string));
        if report.counts.unknown > 0 {
            self.failures.push(format!("{} transactions have no outcome", report.counts.unknown));
        }
        let causes = &report.sends.causes;
        for (outcome, counts) in [("were refused", &causes.refused), ("expired", &causes.expired)] {
            let losses = counts.iter().filter(|(cause, _)| *cause != "draw_closed");
            self.failures.extend(losses.map(|(cause, count)| {
                format!("{count} transactions {outcome} with the last rejection {cause}; expected draw_closed")
            }));
        }
        if let Some(limit) = self.options.max_p99
            && report.latency_ms.p99.is_none_or(|p99_ms| Duration::from_millis(p99_ms) > limit)
        {
            self.failures.push(format!("the p99 latency is above --max-p99 {limit:?}"));
        }
    }

    fn audit_logs(&mut self, runner: &mut Runner) -> Result<()> {
        let mut audit = Audit::default();
        let mut nodes = runner.cluster.list_correct_nodes();
        nodes.retain(|&index| runner.cluster.get_log_length(index) > 0);
        for index in nodes {
            let events = runner.cluster.read_events(index, 0)?;
            audit.check_log(index, &events, &runner.cluster.liars);
            if !runner.recovered_nodes.contains(&index)
                && !runner.cluster.observers.contains(&index)
            {
                audit.check_votes(index, &events);
            }
        }
        audit.check_slashings(&[&runner.cluster.liars[..], &runner.lost_log_nodes].concat());
        if !audit.slashed_validators.is_empty() {
            let evidence = format!("the chain slashed validators {:?}", audit.slashed_validators);
            runner.measurements.evidence.push(evidence);
        }
        runner.measurements.view_counts = audit.count_views();
        if audit.liar_ban_count > 0 {
            let evidence = format!("{} bans of Byzantine nodes", audit.liar_ban_count);
            runner.measurements.evidence.push(evidence);
        }
        self.failures.append(&mut audit.failures);
        Ok(())
    }
}

/// Waits until all correct nodes are at one height, and compares their blocks and state roots.
async fn compare_states(runner: &mut Runner) -> Result<()> {
    let read_states = async |cluster: &Cluster| {
        let statuses = cluster.read_statuses(&cluster.list_present_nodes()).await?;
        let statuses = Vec::from_iter(
            statuses.into_iter().map(|(index, status)| (index, status.executed_tip)),
        );
        let are_heights_equal =
            statuses.windows(2).all(|pair| pair[0].1.height == pair[1].1.height);
        ensure!(are_heights_equal, "the nodes are at different heights");
        Ok(statuses)
    };
    let statuses = runner.cluster.wait_until(runner.timing.step_timeout, read_states).await?;
    let (first_index, expected) = &statuses[0];
    for (index, status) in &statuses {
        ensure!(
            (status.block_id, status.state_root) == (expected.block_id, expected.state_root),
            "nodes {first_index} and {index} have different states at height {}",
            status.height
        );
    }
    Ok(())
}
