//! Steps that several scenarios share.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use dervanta_consensus::SafetyRecord;
use dervanta_simulator::study::LatencyStudy;
use dervanta_simulator::{Envelope, Fault, MessageClass, NodeIndex, Simulation, SimulationConfig};
use dervanta_types::{Height, Vote, VoteKind};

/// Prints a violation's message, where `Result<(), Violation>` would print its fields.
pub type TestResult<T = ()> = anyhow::Result<T>;

/// Virtual time. It covers a stall timeout and several views.
pub const TIMEOUT: Duration = Duration::from_secs(120);

/// Returns a network whose fences are final, and the height that every node has just started.
pub fn start_network(config: &SimulationConfig) -> TestResult<(Simulation, Height)> {
    let mut simulation = Simulation::new(config);
    simulation.run_until_recovered(TIMEOUT)?;
    simulation.run_for(Duration::from_millis(2 * config.parameters.network_delay_ms))?;
    let height = simulation.get_final_height().get_next();
    Ok((simulation, height))
}

pub fn create_latency_study(validator_count: usize, height_count: u64) -> LatencyStudy {
    let round_interval = Duration::from_secs(5);
    LatencyStudy {
        seed: 0,
        validator_count,
        height_count,
        round_interval,
        padding_bytes: 2000,
        has_false_regions: false,
        charges_cpu_time: false,
    }
}

pub fn run_to_height(simulation: &mut Simulation, height: Height) -> TestResult<Duration> {
    let is_final = |state: &Simulation| state.get_final_height() >= height;
    Ok(simulation.run_until(TIMEOUT, "the expected final height", is_final)?)
}

/// Runs until each of `nodes` has a synced record that satisfies `is_match`.
pub fn run_until_logged(
    simulation: &mut Simulation,
    nodes: impl Iterator<Item = NodeIndex> + Clone,
    is_match: impl Fn(&SafetyRecord) -> bool,
) -> TestResult {
    simulation.run_until(TIMEOUT, "a record in the safety logs", |state| {
        nodes.clone().all(|index| state.get_safety_records(index).iter().any(&is_match))
    })?;
    Ok(())
}

pub fn is_commit_vote(record: &SafetyRecord, expected_height: Height) -> bool {
    matches!(record, SafetyRecord::Vote(Vote { height, kind: VoteKind::Commit(_), .. })
        if *height == expected_height)
}

pub fn drop_messages(simulation: &mut Simulation, classes: &'static [MessageClass]) {
    simulation.set_filter(|envelope| !classes.contains(&envelope.get_class()));
}

pub fn restart_nodes(simulation: &mut Simulation, nodes: impl IntoIterator<Item = NodeIndex>) {
    for index in nodes {
        simulation.apply_fault(Fault::Crash(index));
        simulation.apply_fault(Fault::Start(index));
    }
}

/// Returns a set to which each later message adds the value of `select`.
pub fn observe_messages<T: Ord + 'static>(
    simulation: &mut Simulation,
    select: impl Fn(&Envelope<'_>) -> Option<T> + 'static,
) -> Rc<RefCell<BTreeSet<T>>> {
    let values = Rc::new(RefCell::new(BTreeSet::new()));
    let shared_values = values.clone();
    simulation.set_filter(move |envelope| {
        shared_values.borrow_mut().extend(select(envelope));
        true
    });
    values
}
