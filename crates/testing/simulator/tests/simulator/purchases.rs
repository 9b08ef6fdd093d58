//! A node accepts a purchase only if it can deliver it, or if the whole chain is paused.

use std::time::Duration;

use dervanta_simulator::{Fault, NodeIndex, Simulation, SimulationConfig};

use crate::draw_support::*;
use crate::support::*;

/// Applies `fault` to seven validators with admission, and submits a purchase to each after 12 s.
/// Returns the nodes that accepted theirs, after it has checked that all of those purchases count.
fn list_accepting_nodes(fault: Fault) -> TestResult<Vec<NodeIndex>> {
    let config = SimulationConfig { has_real_keys: true, ..SimulationConfig::new(0, 7) };
    let (mut simulation, _) = start_network(&config)?;
    create_draw(&mut simulation, 25_000)?;
    simulation.run_for(Duration::from_secs(1))?;
    simulation.apply_fault(fault);
    simulation.run_for(Duration::from_secs(12))?;
    let purchase = build_purchase(&simulation);
    let submit_purchase = |simulation: &mut Simulation, index| {
        simulation.submit_operation(index, purchase.clone()).is_some()
    };
    let indices = Vec::from_iter((0..7).filter(|&index| submit_purchase(&mut simulation, index)));
    simulation.run_for(Duration::from_secs(18))?;
    simulation.apply_fault(Fault::HealNetwork);
    simulation.run_until_recovered(TIMEOUT)?;
    simulation.run_for(Duration::from_secs(10))?;
    assert_eq!(get_draw(&simulation).ticket_count as usize, indices.len());
    Ok(indices)
}

fn create_partition(isolated_count: usize) -> Fault {
    Fault::Partition { isolated_nodes: (0..isolated_count).collect(), is_one_way: false }
}

#[test]
fn node_with_a_stalled_disk_refuses_purchases() -> TestResult {
    let fault = Fault::StallDisks(0, Duration::from_secs(40));
    assert_eq!(list_accepting_nodes(fault)?, Vec::from_iter(1..7));
    Ok(())
}

#[test]
fn nodes_that_are_cut_off_from_a_quorum_refuse_purchases() -> TestResult {
    assert_eq!(list_accepting_nodes(create_partition(2))?, Vec::from_iter(2..7));
    Ok(())
}

#[test]
fn both_sides_of_a_partition_without_a_quorum_accept_purchases_that_count() -> TestResult {
    assert_eq!(list_accepting_nodes(create_partition(3))?, Vec::from_iter(0..7));
    Ok(())
}
