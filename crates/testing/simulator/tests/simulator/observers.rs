//! Nodes that leave and enter the validator set while they stay members of groups.

use dervanta_consensus::Message;
use dervanta_simulator::{Fault, Simulation, SimulationConfig};
use dervanta_types::{Height, View};

use crate::support::*;

/// Returns a network in which the last `observer_count` nodes are outside every second epoch's set.
fn create_config(seed: u64, node_count: usize, observer_count: usize) -> SimulationConfig {
    let mut config = SimulationConfig::new(seed, node_count);
    (config.observer_count, config.parameters.epoch_length) = (observer_count, 4);
    config
}

/// The grid alternates between 5 rows and 2, and a group needs shares from outside the set.
#[test]
fn every_height_is_final_in_view_0_while_most_nodes_leave_and_return() -> TestResult {
    for seed in 0..4 {
        let (mut simulation, _) = start_network(&create_config(seed, 40, 22))?;
        run_to_height(&mut simulation, Height(17))?;
        for height in (1..=17).map(Height) {
            let view = simulation.get_final_block(height).unwrap().certificate.vote.view;
            assert_eq!(view, View(0), "seed {seed}, height {height}");
        }
    }
    Ok(())
}

#[test]
fn observer_replaces_crashed_sources() -> TestResult {
    const OBSERVER: usize = 29;
    let mut config = create_config(1, OBSERVER + 1, 1);
    config.parameters.epoch_length = 12;
    let mut simulation = Simulation::new(&config);
    run_to_height(&mut simulation, Height(12))?;
    let sources = observe_messages(&mut simulation, |envelope| {
        matches!(envelope.get_message()?, Message::Subscribe).then_some(envelope.recipient)
    });
    simulation.run_until(TIMEOUT, "four subscriptions", |_| sources.borrow().len() >= 4)?;
    sources.take().into_iter().for_each(|index| simulation.apply_fault(Fault::Crash(index)));

    run_to_height(&mut simulation, Height(20))?;
    let replica = simulation.get_replica(OBSERVER).unwrap();
    assert!(replica.get_height() >= Height(20) && !replica.is_voting());
    Ok(())
}
