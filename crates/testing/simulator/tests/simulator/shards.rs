//! Eight verification shards. The checker fails on any final block with a forged entry.

use std::time::Duration;

use dervanta_simulator::{Corruption, Fault, Simulation, SimulationConfig};
use dervanta_types::{ExtensionParameter, Height, ParameterExtension, ValidatorId};

use crate::support::*;

const FORGERS: &str = "invalid-lane-batch,skip-verification";

/// Returns a network with 1 s rounds, in which 30% of the validators have `behaviours`, if any.
fn create_config(
    seed: u64,
    validator_count: usize,
    behaviours: &str,
) -> TestResult<SimulationConfig> {
    let mut config = SimulationConfig::new(seed, validator_count);
    let min_shard_size = validator_count as u64 / 8;
    config.parameters.extension = ParameterExtension::default()
        .with_value(&ExtensionParameter::MIN_SHARD_SIZE, min_shard_size);
    (config.parameters.round_interval_ms, config.parameters.epoch_length) = (1000, 4);
    let faulty_count = if behaviours.is_empty() { 0 } else { validator_count * 3 / 10 };
    let corruption = Corruption::Adversary(behaviours.parse()?);
    config.corruptions.extend((0..faulty_count).map(|index| (index, corruption.clone())));
    Ok(config)
}

/// Submits transactions to correct nodes for `height_count` heights, and waits for their receipts.
/// Returns the view of each of those heights, and their mean duration.
fn run_heights(
    simulation: &mut Simulation,
    node_count: usize,
    height_count: u64,
) -> TestResult<(Vec<u32>, Duration)> {
    let (start_time, first_height) = (simulation.get_time(), simulation.get_final_height().0 + 1);
    let mut views = Vec::new();
    for height in (first_height..first_height + height_count).map(Height) {
        (node_count - 4..node_count).for_each(|index| _ = simulation.submit_transaction(index));
        run_to_height(simulation, height)?;
        views.push(simulation.get_final_block(height).unwrap().certificate.vote.view.0);
    }
    let duration = (simulation.get_time() - start_time) / height_count as u32;
    simulation.run_until_recovered(TIMEOUT)?;
    Ok((views, duration))
}

#[test]
fn healthy_network_needs_one_view_across_changes_of_the_shards() -> TestResult {
    let (mut simulation, _) = start_network(&create_config(0, 40, "")?)?;
    assert_eq!(run_heights(&mut simulation, 40, 10)?.0, [0; 10]);
    Ok(())
}

#[test]
fn faulty_aggregators_and_false_proofs_cost_no_view() -> TestResult {
    for behaviours in ["omit-shard", "false-proofs"] {
        let (mut simulation, _) = start_network(&create_config(1, 40, behaviours)?)?;
        assert_eq!(run_heights(&mut simulation, 40, 8)?.0, [0; 8], "{behaviours}");
        assert_eq!(simulation.get_statistics().fraudulent_term_count, 0);
    }
    Ok(())
}

/// A view that times out takes 9 s.
#[test]
fn forgeries_cost_no_timeout_and_hide_no_transaction() -> TestResult {
    for (seed, attack) in (0..).zip(["", "batches-to-proposer", "corrupt-copies", "false-proofs"]) {
        let config = create_config(seed, 40, &format!("{FORGERS},{attack}"))?;
        let (mut simulation, _) = start_network(&config)?;
        let (views, duration) = run_heights(&mut simulation, 40, 12)?;
        assert!(duration < Duration::from_secs(3), "{attack}: {duration:?} in views {views:?}");
        assert!(simulation.get_statistics().fraudulent_term_count > 0, "{attack}");
    }
    Ok(())
}

#[test]
fn forgeries_are_not_final_in_any_view_without_fraud_proofs() -> TestResult {
    let mut simulation = Simulation::new(&create_config(0, 40, FORGERS)?);
    simulation.set_filter(|envelope| !envelope.is_fraud_proof());
    run_heights(&mut simulation, 40, 8)?;
    let statistics = simulation.get_statistics();
    assert!(statistics.unsharded_block_count > 0, "{statistics:?}");
    Ok(())
}

#[test]
fn shard_without_a_majority_costs_two_views_until_the_next_shuffle() -> TestResult {
    let mut config = create_config(0, 40, "")?;
    config.parameters.epoch_length = 8;
    let (mut simulation, _) = start_network(&config)?;
    run_to_height(&mut simulation, Height(13))?;
    let membership = simulation.get_membership();
    let is_victim = |&id: &u32| membership.find_shard(Height(14), ValidatorId(id)) == Some(6);
    for id in Vec::from_iter((0..36).filter(is_victim).take(3)) {
        simulation.apply_fault(Fault::Crash(id as usize));
    }
    assert_eq!(run_heights(&mut simulation, 40, 4)?.0, [2, 2, 0, 0]);
    Ok(())
}

#[test]
#[ignore = "prints the views that forgers cost among 400 validators"]
fn measure_views_under_forgeries() -> TestResult {
    for behaviours in ["", FORGERS, &format!("{FORGERS},batches-to-proposer"), "omit-shard"] {
        let mut config = create_config(0, 400, behaviours)?;
        (config.parameters.round_interval_ms, config.parameters.epoch_length) = (500, 60);
        let (mut simulation, _) = start_network(&config)?;
        let (views, duration) = run_heights(&mut simulation, 400, 100)?;
        let counts =
            [0, 1, 2].map(|view| views.iter().filter(|&&held| held.min(2) == view).count());
        println!(
            "{behaviours:?}: {counts:?} heights in views 0, 1 and later, of {duration:?} each"
        );
    }
    Ok(())
}
