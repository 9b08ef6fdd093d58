//! The first lanes after a launch, and after a restart of every validator.

use std::collections::BTreeSet;
use std::time::Duration;

use dervanta_consensus::{Artifact, Message};
use dervanta_simulator::{Envelope, Fault, MessageClass, Simulation, SimulationConfig};
use dervanta_types::api::{NodeState, PauseReason};
use dervanta_types::{Height, LANE_COUNT, View};

use crate::support::*;

const VALIDATOR_COUNT: usize = 60;
/// The block after these many names the lanes that have started.
const MAX_BLOCK_COUNT: u64 = 3;

/// What keeps the batches of the public ranks out of the blocks.
#[derive(Debug, Clone, Copy)]
enum Obstacle {
    /// No proposer's batch travels, as if each took longer than the hold duration.
    SlowBatches,
    PausedProposers,
}

/// Runs until a block from `first_height` on names most lanes, and returns the number before it.
fn count_blocks_without_lanes(
    simulation: &mut Simulation,
    first_height: Height,
    obstacle: Obstacle,
) -> TestResult<u64> {
    if let Obstacle::SlowBatches = obstacle {
        simulation
            .set_filter(|envelope| !matches!(envelope.get_message(), Some(Message::Batch(_))));
    }
    for height in (first_height.0..).take(10).map(Height) {
        if let Obstacle::PausedProposers = obstacle {
            drop_public_proposals(simulation, height);
        }
        run_to_height(simulation, height)?;
        let header = &simulation.get_final_block(height).unwrap().block.header;
        // The first block may have been prepared before a restart, with the lanes of that time.
        if height > first_height && 2 * header.lanes.len() > LANE_COUNT {
            return Ok(height.0 - first_height.0);
        }
    }
    Ok(u64::MAX)
}

/// A producer with a public rank keeps running, so that the test measures only the missing proposals.
fn drop_public_proposals(simulation: &mut Simulation, height: Height) {
    let list_proposers = |view| {
        let ranking = simulation.get_membership().get_ranking(height, view);
        ranking.into_iter().map(move |proposer| (view, proposer))
    };
    let proposers = BTreeSet::from_iter((0..4).map(View).flat_map(list_proposers));
    simulation.set_filter(move |envelope: &Envelope<'_>| {
        !matches!(envelope.get_message(), Some(Message::Artifact(_, Artifact::Proposal(proposal)))
            if proposers.contains(&(proposal.view, proposal.signer)))
    });
}

/// Returns a network whose validators have just started after a common outage of 20 s.
fn create_restarted_network(config: &SimulationConfig) -> TestResult<Simulation> {
    let (mut simulation, _) = start_network(config)?;
    (0..VALIDATOR_COUNT).for_each(|index| simulation.apply_fault(Fault::Crash(index)));
    simulation.run_for(Duration::from_secs(20))?;
    (0..VALIDATOR_COUNT).for_each(|index| simulation.apply_fault(Fault::Start(index)));
    Ok(simulation)
}

fn list_cases() -> impl Iterator<Item = (SimulationConfig, Obstacle)> {
    let obstacles = [Obstacle::SlowBatches, Obstacle::PausedProposers];
    let cases = obstacles.into_iter().flat_map(|obstacle| [(500, obstacle), (5000, obstacle)]);
    cases.zip(0..).map(|((round_interval_ms, obstacle), seed)| {
        let mut config = SimulationConfig::new(seed, VALIDATOR_COUNT);
        config.parameters.round_interval_ms = round_interval_ms;
        (config, obstacle)
    })
}

#[test]
fn launch_starts_its_lanes_within_three_blocks() -> TestResult {
    for (config, obstacle) in list_cases() {
        let mut simulation = Simulation::new(&config);
        let block_count = count_blocks_without_lanes(&mut simulation, Height(1), obstacle)?;
        assert!(block_count <= MAX_BLOCK_COUNT, "seed {}: {block_count} blocks", config.seed);
        simulation.run_until_recovered(TIMEOUT)?;
    }
    Ok(())
}

#[test]
fn restart_of_every_validator_starts_the_lanes_within_three_blocks() -> TestResult {
    for (config, obstacle) in list_cases() {
        let mut simulation = create_restarted_network(&config)?;
        let height = simulation.get_final_height().get_next();
        let block_count = count_blocks_without_lanes(&mut simulation, height, obstacle)?;
        assert!(block_count <= MAX_BLOCK_COUNT, "seed {}: {block_count} blocks", config.seed);
        simulation.run_until_recovered(TIMEOUT)?;
    }
    Ok(())
}

/// Only the producers' fences reach the private ranks, so a standby term must open without one.
#[test]
fn standby_lanes_start_after_a_restart_while_proposers_and_producers_are_paused() {
    const BLOCK_COUNT: usize = 10;
    let mut simulation =
        create_restarted_network(&SimulationConfig::new(0, VALIDATOR_COUNT)).unwrap();
    let first_height = simulation.get_final_height().get_next();
    let mut paused_indices = BTreeSet::new();
    let has_lane = (first_height.0..).take(BLOCK_COUNT).map(Height).any(|height| {
        let terms = simulation.get_lane_schedule().get_scheduled_terms();
        let producer_indices =
            BTreeSet::from_iter(terms.iter().map(|term| term.producer.0 as usize));
        for &index in paused_indices.difference(&producer_indices) {
            simulation.apply_fault(Fault::Resume(index));
        }
        producer_indices.iter().for_each(|&index| simulation.apply_fault(Fault::Suspend(index)));
        paused_indices = producer_indices;
        drop_public_proposals(&mut simulation, height);
        run_to_height(&mut simulation, height).unwrap();
        let header = &simulation.get_final_block(height).unwrap().block.header;
        // The first block may have been prepared before the restart.
        height > first_height && !header.lanes.is_empty()
    });
    assert!(has_lane, "no lane starts within {BLOCK_COUNT} blocks");
}

#[test]
fn chain_of_empty_blocks_is_paused_while_restart_fences_wait() -> TestResult {
    let mut simulation = Simulation::new(&SimulationConfig::new(0, 30));
    drop_messages(&mut simulation, &[MessageClass::Forward, MessageClass::Body]);
    let is_paused = |simulation: &Simulation| {
        let diagnosis = simulation.get_diagnosis(0).unwrap();
        (diagnosis.state, diagnosis.reason) == (NodeState::Paused, Some(PauseReason::Lanes))
    };
    simulation.run_until(TIMEOUT, "the diagnosis or height 5", |simulation| {
        is_paused(simulation) || simulation.get_final_height() >= Height(5)
    })?;
    simulation.run_until(Duration::from_secs(2), "the diagnosis", is_paused)?;
    // It must last as long as the blocks are empty. Standby terms can fill one.
    simulation.run_until(TIMEOUT, "the end of the diagnosis", |simulation| {
        !is_paused(simulation) || simulation.get_final_height() >= Height(7)
    })?;
    let block = &simulation.get_final_block(simulation.get_final_height()).unwrap().block;
    assert!(
        is_paused(&simulation) || block.iter_entries().next().is_some(),
        "{:?}",
        simulation.get_diagnosis(0)
    );

    simulation.end_faults();
    simulation.run_until_recovered(TIMEOUT)?;
    simulation.run_for(Duration::from_secs(1))?;
    assert_eq!(simulation.get_diagnosis(0).unwrap().state, NodeState::Running);
    Ok(())
}
