//! `testnet emulate`: a whole planned run on one Linux machine, over an emulated wide-area network.
//!
//! Each host of nodes and each load generator gets a network namespace. Their packets pass through the
//! [`Router`], so the kernel's TCP experiences the delay, the loss and the links' limits. The
//! namespaces run the same commands as the machines of a real testnet.

mod machines;
mod model;
mod namespace;
mod options;
mod router;

use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use dervanta_devnet::configuration::Configuration;
use dervanta_devnet::files::{ignore_missing, write_compact_json};
use dervanta_devnet::layout::Layout;
use dervanta_devnet::process::raise_open_file_limit;
use dervanta_devnet::{ChainFlags, DevnetManifest, run_until_signal};
use dervanta_load::Shard;
use dervanta_plan::{Fleet, NodeSets, Step};
use dervanta_types::Parameters;
use dervanta_types::clock::get_unix_time_ms;

use self::machines::Machines;
use self::model::{NetworkState, Placement, Topology};
use self::namespace::{Namespace, get_address};
pub use self::options::EmulateOptions;
use self::router::{Period, Router};
use super::load::check_load_size;
use super::timeline::Timeline;
use super::{
    NetworkPhase, NetworkRecord, Plan, PrepareOptions, ReportOptions, TestnetReport,
    prepare_testnet, write_report,
};

/// Time for the nodes to start and connect.
const BASE_START_DELAY: Duration = Duration::from_secs(10);
/// Two rounds for the restart fences, and four for the load's setup.
const START_ROUND_COUNT: u32 = 6;
const MIN_DOWNLINK_MBIT_PER_SECOND: f64 = 0.01;
const MAX_START_DELAY: Duration = Duration::from_secs(86_400);

/// Runs the plan and writes its report. SIGINT or SIGTERM ends the run early, with a partial report.
pub async fn run_emulation(options: &EmulateOptions) -> Result<TestnetReport> {
    raise_open_file_limit();
    let plan = Plan::read_timed(&options.plan)?;
    let node_count = options.chain.nodes.context("--nodes is required")? as usize;
    check_options(options, &plan)?;
    check_shared_hosts(options, &plan, node_count)?;
    let start_delay = resolve_start_delay(options)?;
    let host_count = node_count / options.nodes_per_host as usize;
    let topology = Topology { host_count, load_count: options.load_count as usize };
    let (namespaces, devices): (Vec<_>, _) =
        (0..topology.count_machines()).map(Namespace::create_machine).collect::<Result<_>>()?;
    let chain_id = prepare_directory(options, &plan.fleet, host_count)?.chain_id;

    let path = Layout(options.get_network_directory()).get_configuration_path();
    let sets = plan.resolve_nodes(&Configuration::read(&path)?)?;
    let start_time = (get_unix_time_ms() + start_delay.as_millis() as u64).div_ceil(1000);
    let periods = list_periods(options, &plan, &sets, Timeline { start_time });
    let placement = Placement::new(topology, &plan.fleet, &sets);
    let router =
        Router::start_workers(placement, devices, periods, options.downlink_mbit_per_second)?;
    eprintln!("Starting {node_count} nodes; the first phase begins in {start_delay:?}");
    let mut machines = Machines::default();
    let result = run_until_signal(async {
        machines.start_commands(options, topology, &namespaces, start_time)?;
        machines.wait_for_loads().await
    })
    .await;
    machines.stop_commands().await;
    let counts = router.stop_workers();
    remove_node_data(options, node_count)?;
    result?;

    let network_phases = (plan.phases.iter().zip(&counts[1..]))
        .map(|(phase, &packets)| NetworkPhase {
            settings: phase.resolve_link(options.link),
            packets,
        })
        .collect();
    let (version, plan_hash) = (NetworkRecord::VERSION, plan.compute_hash());
    let record = NetworkRecord { version, chain_id, plan_hash, start_time, network_phases };
    write_compact_json(&options.get_record_directory().join("network.json"), &record)?;
    write_report(&ReportOptions {
        directory: options.get_network_directory(),
        output_directory: options.output_directory.clone(),
        plan: Some(options.plan.clone()),
        inputs: vec![options.get_record_directory()],
    })
}

fn check_options(options: &EmulateOptions, plan: &Plan) -> Result<()> {
    options.link.check_values()?;
    if let Some(rate) = options.downlink_mbit_per_second {
        ensure!(
            rate >= MIN_DOWNLINK_MBIT_PER_SECOND,
            "--downlink-mbit-per-second is {rate}; expected at least {MIN_DOWNLINK_MBIT_PER_SECOND}"
        );
    }
    for load_index in 0..options.load_count {
        check_load_size(plan, Shard::new(load_index, options.load_count)?)?;
    }
    ensure!(!options.chain.wan, "--wan would add its delays to those of the emulated network");
    ensure!(
        plan.phases.iter().all(|phase| phase.churn_per_hour == 0),
        "the plan has churn_per_hour, but an emulated network has no spare nodes"
    );
    let directory = &options.output_directory;
    ensure!(
        fs::read_dir(directory).into_iter().flatten().next().is_none(),
        "--output-directory {} is not empty",
        directory.display()
    );
    Ok(())
}

/// Packets show only their machines, so a fault of one node's packets needs a machine for each node.
fn check_shared_hosts(options: &EmulateOptions, plan: &Plan, node_count: usize) -> Result<()> {
    let nodes_per_host = options.nodes_per_host as usize;
    ensure!(
        node_count.is_multiple_of(nodes_per_host),
        "--nodes is {node_count}; expected a multiple of --nodes-per-host {nodes_per_host}"
    );
    let has_partition =
        plan.iter_steps().any(|step| matches!(step, Step::Partition(_) | Step::Separate(_)));
    ensure!(
        nodes_per_host == 1
            || !(has_partition || options.silent_crashes || !plan.fleet.classes.is_empty()),
        "--nodes-per-host is {nodes_per_host}; partitions, fleet classes and --silent-crashes need 1"
    );
    Ok(())
}

fn resolve_start_delay(options: &EmulateOptions) -> Result<Duration> {
    let default_round_interval = Duration::from_millis(Parameters::default().round_interval_ms);
    let round_interval = options.chain.round_interval.unwrap_or(default_round_interval);
    let round_time = round_interval.saturating_mul(START_ROUND_COUNT);
    let delay = options.start_delay.unwrap_or(BASE_START_DELAY.saturating_add(round_time));
    ensure!(
        delay <= MAX_START_DELAY,
        "--start-delay is {delay:?}; expected at most {MAX_START_DELAY:?}"
    );
    Ok(delay)
}

fn prepare_directory(
    options: &EmulateOptions,
    fleet: &Fleet,
    host_count: usize,
) -> Result<DevnetManifest> {
    let regions =
        if fleet.configured_regions { fleet.list_regions(host_count) } else { Vec::new() };
    let wide_area_delay = Duration::from_millis(Parameters::default().network_delay_ms);
    let network_delay = options.chain.network_delay.or(Some(wide_area_delay));
    let manifest = prepare_testnet(&PrepareOptions {
        hosts: (0..host_count).map(|index| get_address(index).to_string()).collect(),
        hosts_file: None,
        nodes_per_host: options.nodes_per_host,
        spares_per_host: 0,
        seed: rand::random::<u64>().to_string(),
        directory: options.get_network_directory(),
        include_ledger: true,
        chain: ChainFlags { network_delay, regions, ..options.chain.clone() },
    })?;
    let directory = options.get_record_directory();
    fs::create_dir(&directory).with_context(|| format!("cannot create {}", directory.display()))?;
    Ok(manifest)
}

/// Returns the periods of the start-up, of each phase and of the drain.
fn list_periods(
    options: &EmulateOptions,
    plan: &Plan,
    sets: &NodeSets,
    timeline: Timeline,
) -> Vec<Period> {
    let now = Instant::now();
    let mut start_time =
        now + Duration::from_millis(timeline.get_offset_ms().min(0).unsigned_abs());
    let mut state = NetworkState::new(options.link);
    let mut periods = vec![Period { start_time: now, state: state.clone() }];
    for (phase, conditions) in plan.phases.iter().zip(plan.list_conditions(sets)) {
        state.settings = phase.resolve_link(options.link);
        if options.silent_crashes {
            state.silent_nodes = conditions.stopped.clone();
        }
        state.conditions = conditions;
        periods.push(Period { start_time, state: state.clone() });
        start_time += phase.get_duration();
    }
    // The last transactions drain under the conditions in which they were sent.
    periods.push(Period { start_time, state });
    periods
}

/// The logs remain.
fn remove_node_data(options: &EmulateOptions, node_count: usize) -> Result<()> {
    let layout = Layout(options.get_state_directory());
    (0..node_count)
        .map(|index| layout.get_data_directory(index))
        .try_for_each(|directory| ignore_missing(&directory, fs::remove_dir_all(&directory)))
}
