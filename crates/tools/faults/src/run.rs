//! The phases of one schedule: start a devnet, run the steps under load, and check the results.

use std::path::Path;
use std::time::Duration;
use std::{fs, process};

use anyhow::{Context, Result, bail, ensure};
use dervanta_chain::genesis::Genesis;
use dervanta_devnet::Devnet;
use dervanta_load::{BenchControl, BenchOptions, BenchReport, run_controlled_bench};
use dervanta_types::Height;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::audit::Audit;
use super::cluster::Cluster;
use super::plan::Plan;
use super::probe::Probe;
use super::runner::{Runner, Timing};
use super::schedules::{Schedule, Setup};
use super::step::{ResumeLimit, Step};
use super::turnover::Turnover;
use super::{FaultOptions, Measurements, ScheduleReport};

/// The steps end the load long before this.
const MAX_LOAD_DURATION: Duration = Duration::from_secs(3600);
const MAX_REPORTED_FAILURE_COUNT: usize = 20;

pub(super) async fn run_schedule(
    options: &FaultOptions,
    schedule: &Schedule,
    seed: u64,
) -> ScheduleReport {
    let start_time = Instant::now();
    let directory = options.directory.join(format!("{}-{seed}-{}", schedule.name, process::id()));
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
        let (mut runner, plan) = self.start_devnet().await?;
        let control = runner.bench_control.clone();
        let mut load = JoinSet::new();
        load.spawn(run_controlled_bench(self.build_bench_options(&runner), control.clone()));
        if let Some(result) = control.load_started.run_until_cancelled(load.join_next()).await {
            result.context("the load has no task")??.context("cannot start the load")?;
            bail!("the load ended before it started");
        }

        let result = self.execute_steps(&mut runner, &self.schedule.build_steps(&plan)).await;
        let are_steps_complete = self.record_failure(result).is_some();
        control.stop_load.cancel();
        let result = load.join_next().await.context("the load has no task")??;
        runner.measurements.bench = self.record_failure(result);
        if let Some(report) = &runner.measurements.bench {
            self.check_load(report);
        }
        if are_steps_complete {
            self.record_failure(runner.expect_ready().await);
            self.record_failure(compare_states(&mut runner).await);
        }
        runner.measurements.peak_memory_mib =
            runner.cluster.sample_peak_memory().map(|kib| kib / 1024);
        runner.cluster.devnet.kill_nodes();
        let result = self.audit_logs(&mut runner);
        self.record_failure(result);
        Ok(runner.measurements)
    }

    async fn start_devnet(&self) -> Result<(Runner, Plan)> {
        let (setup, directory) = (self.schedule.setup, self.directory);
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
        let plan =
            Plan::new(self.options.get_node_count(self.schedule) as usize, &groups, self.seed);
        ensure!(
            setup == Setup::StarvableGroups || !plan.list_minority().is_empty(),
            "the groups tolerate no faulty node; raise --group-size"
        );

        let liars = if setup == Setup::Liars { plan.list_minority() } else { Vec::new() };
        for &index in &liars {
            devnet.set_node_executable(index, &self.options.resolve_byzantine_executable()?)?;
        }
        let mut cluster = Cluster::new(devnet, liars);
        let nodes =
            if setup == Setup::AbsentMinority { plan.list_majority() } else { plan.list_all() };
        let timing = Timing::new(&genesis, self.options.timeout_factor);
        let timeout = timing.get_ready_timeout() + Duration::from_secs(nodes.len() as u64);
        cluster.start_nodes(&nodes)?;
        cluster.devnet.wait_until_ready(nodes, timeout).await?;
        cluster.devnet.write_manifest()?;
        let runner = Runner {
            probe: Probe::connect_devnet(cluster.devnet.get_manifest()).await?,
            bench_control: BenchControl::default(),
            turnover: Turnover::new(plan.list_all().len()),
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
        };
        Ok((runner, plan))
    }

    fn build_bench_options(&self, runner: &Runner) -> BenchOptions {
        BenchOptions {
            devnet: runner.cluster.devnet.get_manifest_path(),
            rate: self.options.rate,
            duration: MAX_LOAD_DURATION,
            drain_timeout: runner.timing.get_resume_limit(ResumeLimit::MassRestart),
            seed: Some(self.seed),
            history: self.options.keep.then(|| self.directory.join("history.jsonl")),
            trace: None,
            rush: None,
            latency_limit: None,
            players: Default::default(),
            untrusted_nodes: runner.cluster.liars.clone(),
        }
    }

    async fn execute_steps(&self, runner: &mut Runner, steps: &[Step]) -> Result<()> {
        for (number, step) in (1..).zip(steps) {
            let description = format!("step {number} of {}, {step:?}", steps.len());
            eprintln!("{}: {description}", self.schedule.name);
            runner.execute_step(step).await.context(description)?;
        }
        Ok(())
    }

    fn check_load(&mut self, report: &BenchReport) {
        self.failures.extend(report.violation_details.iter().map(ToString::to_string));
        if report.counts.unknown > 0 {
            self.failures.push(format!("{} transactions have no outcome", report.counts.unknown));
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
