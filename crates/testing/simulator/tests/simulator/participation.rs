//! Samples of the commit votes, with real keys.

use std::time::Duration;

use dervanta_consensus::{Artifact, Grid, Message};
use dervanta_simulator::{Behaviour, Fault, NodeIndex, Simulation, SimulationConfig};
use dervanta_types::{ExtensionParameter, Height, ValidatorId};

use crate::support::*;

const VALIDATOR_COUNT: usize = 7;
const SAMPLE_INTERVAL: u64 = 2;

fn start_sampled_network(validator_count: usize) -> TestResult<Simulation> {
    let mut config = SimulationConfig::new(1, validator_count);
    config.has_real_keys = true;
    config.parameters.extension = (config.parameters.extension)
        .with_value(&ExtensionParameter::SAMPLE_INTERVAL, SAMPLE_INTERVAL);
    Ok(start_network(&config)?.0)
}

fn list_absent_nodes(simulation: &Simulation) -> Vec<NodeIndex> {
    let candidates = simulation.get_state().membership.get_role_candidates();
    (0..VALIDATOR_COUNT).filter(|&index| !candidates.is_live(ValidatorId(index as u32))).collect()
}

/// Runs until a sample of a future height has been counted, and returns its number of signers.
fn count_next_signers(simulation: &mut Simulation) -> TestResult<u32> {
    let height = Height(simulation.get_final_height().0 + 1);
    let get_sample = |state: &Simulation| state.get_state().membership.get_participation().sample;
    simulation.run_until(TIMEOUT, "a counted sample", |state| {
        get_sample(state).is_some_and(|sample| sample.height > height)
    })?;
    Ok(get_sample(simulation).unwrap().signer_count)
}

#[test]
fn crashed_validator_and_free_rider_are_not_live_until_they_vote() -> TestResult {
    let mut simulation = start_sampled_network(VALIDATOR_COUNT)?;
    assert_eq!(count_next_signers(&mut simulation)?, 7);
    simulation.apply_fault(Fault::Crash(5));
    simulation.corrupt_node(6, [Behaviour::FreeRide].into());
    simulation.run_until(TIMEOUT, "two absences", |state| list_absent_nodes(state) == [5, 6])?;
    assert_eq!(count_next_signers(&mut simulation)?, 5);

    simulation.apply_fault(Fault::Start(5));
    simulation.run_until(TIMEOUT, "one absence", |state| list_absent_nodes(state) == [6])?;
    Ok(())
}

/// Node 0 gets no prepare certificate, so each of its commit votes is a late one.
#[test]
fn samples_hold_a_late_voter_that_its_rivals_hide() -> TestResult {
    let mut simulation = start_sampled_network(VALIDATOR_COUNT)?;
    for index in [5, 6] {
        simulation.corrupt_node(index, [Behaviour::HideVotes].into());
    }
    simulation.set_filter(|envelope| {
        let leads_to_commit_vote = matches!(
            envelope.get_message(),
            Some(Message::Artifact(_, Artifact::NotarizedCertificate(..)))
                | Some(Message::Vote(..) | Message::RowAggregate { .. })
        );
        envelope.recipient != 0 || !leads_to_commit_vote
    });
    simulation.run_for(Duration::from_secs(10))?;
    for _ in 0..2 {
        assert_eq!(count_next_signers(&mut simulation)?, 7);
        let height = simulation.get_final_height();
        let validators = simulation.get_state().membership.get_validator_set(height);
        let signers = &simulation.get_final_block(height).unwrap().certificate.signers;
        assert!(signers.iter_positions().all(|position| validators[position] != ValidatorId(0)));
    }
    Ok(())
}

#[test]
fn validator_that_votes_at_one_height_in_eight_stays_live() -> TestResult {
    let mut config = SimulationConfig { has_real_keys: true, ..SimulationConfig::new(1, 4) };
    config.parameters.round_interval_ms = 1000;
    config
        .corruptions
        .insert(3, [Behaviour::Withhold, Behaviour::DropRelay, Behaviour::StayLive].into());
    let (mut simulation, _) = start_network(&config)?;
    simulation.run_until(TIMEOUT, "three counted samples", |state| {
        assert_eq!(list_absent_nodes(state), [0; 0]);
        let membership = &state.get_state().membership;
        membership.get_participation().sample_count >= 3
            && membership.has_missed_sample(ValidatorId(3))
    })?;
    Ok(())
}

/// Rows are sorted by declared region, so faulty validators can fill those of a small region.
#[test]
fn samples_hold_a_validator_whose_whole_row_hides_it() -> TestResult {
    let mut simulation = start_sampled_network(24)?;
    let height = simulation.get_final_height();
    let ids = simulation.get_state().membership.get_validator_set(height).to_vec();
    let (grid, victim) = (Grid::new(ids.len()), ValidatorId(0));
    let row = grid.get_row(ids.iter().position(|&id| id == victim).unwrap());
    let row_ids = grid.iter_row(row).map(|position| ids[position]);
    let liars = Vec::from_iter(row_ids.filter(|&id| id != victim).map(|id| id.to_index()));
    liars.iter().for_each(|&index| simulation.corrupt_node(index, [Behaviour::HideVotes].into()));
    // With their votes, a certifier would take the victim's own sum.
    simulation.set_filter(move |envelope| {
        let is_vote =
            matches!(envelope.get_message(), Some(Message::Vote(..) | Message::SampleVote(..)));
        !(is_vote && envelope.recipient == victim.to_index() && liars.contains(&envelope.sender))
    });
    count_next_signers(&mut simulation)?;
    let get_record = |state: &Simulation| {
        state.get_state().membership.get_validator_participation(victim).unwrap()
    };
    simulation.run_until(TIMEOUT, "a missed sample", |state| {
        get_record(state).last_missed_height.is_some()
    })?;
    count_next_signers(&mut simulation)?;
    let first_record = get_record(&simulation);
    simulation.run_until(TIMEOUT, "three samples", |state| {
        get_record(state).sample_count == first_record.sample_count + 3
    })?;
    assert_eq!(get_record(&simulation).signed_sample_count, first_record.signed_sample_count + 3);
    Ok(())
}
