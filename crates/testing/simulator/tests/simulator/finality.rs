//! Directed schedules for the voting rules.

use std::collections::BTreeSet;

use dervanta_consensus::{Artifact, Message, SafetyRecord};
use dervanta_simulator::{Behaviour, Corruption, Fault, MessageClass, SimulationConfig};
use dervanta_types::{View, Vote, VoteKind};

use crate::support::*;

/// Partitions the correct nodes evenly, with one node of each twin on each side.
fn run_twins_across_partition(validator_count: usize) -> TestResult {
    let twin_count = validator_count * 3 / 10;
    let mut config = SimulationConfig::new(1, validator_count);
    config.corruptions = (0..twin_count).map(|index| (index, Corruption::Twin)).collect();
    let (mut simulation, height) = start_network(&config)?;
    let boundary = twin_count + (validator_count - twin_count) / 2;
    let isolated_nodes = (0..boundary).collect();
    simulation.apply_fault(Fault::Partition { isolated_nodes, is_one_way: false });
    // Different transactions make the blocks differ even if a twin proposes on both sides.
    simulation.submit_transaction(boundary - 1);
    simulation.submit_transaction(boundary);
    let notarized_ids =
        observe_messages(&mut simulation, move |envelope| match envelope.get_message()? {
            Message::Artifact(_, Artifact::Notarization(notarization)) => {
                let is_first_view = (notarization.height, notarization.view) == (height, View(0));
                is_first_view.then_some(notarization.block_id)
            }
            _ => None,
        });
    simulation.run_for(TIMEOUT / 4)?;
    assert!(notarized_ids.borrow().len() >= 2, "both sides must notarize");
    simulation.end_faults();
    simulation.run_until_recovered(TIMEOUT)?;
    Ok(())
}

/// One side has a quorum of 7.
#[test]
fn twins_notarize_on_both_sides_of_10_validators_without_a_fork() -> TestResult {
    run_twins_across_partition(10)
}

/// Each side has 65 votes, which is no quorum.
#[test]
fn twins_notarize_on_both_sides_of_100_validators_without_a_fork() -> TestResult {
    run_twins_across_partition(100)
}

#[test]
fn prepare_certificate_after_a_skip_vote_commits_only_in_a_later_view() -> TestResult {
    let (mut simulation, height) = start_network(&SimulationConfig::new(2, 4))?;
    drop_messages(&mut simulation, &[MessageClass::Prepare, MessageClass::Skip]);
    let skip = SafetyRecord::Vote(Vote { height, view: View(0), kind: VoteKind::Skip });
    run_until_logged(&mut simulation, 0..4, |record| *record == skip)?;
    drop_messages(&mut simulation, &[MessageClass::Skip]);
    run_to_height(&mut simulation, height)?;
    assert_eq!(simulation.get_final_block(height).unwrap().certificate.vote.view, View(1));
    Ok(())
}

/// The commit votes of view 0 exist, so another block in view 1 would be a fork.
#[test]
fn fresh_proposal_cannot_replace_a_prepared_block() -> TestResult {
    let (mut simulation, height) = start_network(&SimulationConfig::new(3, 7))?;
    let ranking = simulation.get_membership().get_ranking(height, View(1));
    simulation.corrupt_node(ranking[0].to_index(), [Behaviour::EarlyProposal].into());
    drop_messages(&mut simulation, &[MessageClass::Commit]);
    let is_later_prepare = |record: &SafetyRecord| {
        matches!(record, SafetyRecord::Vote(Vote { view: View(1), kind: VoteKind::Prepare(_), .. }))
    };
    let observer = ranking[1].to_index();
    run_until_logged(&mut simulation, observer..observer + 1, is_later_prepare)?;
    let certified_ids: BTreeSet<_> = (simulation.get_safety_records(observer).iter())
        .filter_map(|record| match record {
            SafetyRecord::Certificate(certificate)
            | SafetyRecord::NotarizedCertificate(certificate, _)
                if certificate.vote.height == height =>
            {
                Some(certificate.vote.kind)
            }
            _ => None,
        })
        .collect();
    simulation.end_faults();
    run_to_height(&mut simulation, height)?;
    let final_id = simulation.get_final_block(height).unwrap().block.header.compute_id();
    assert_eq!(certified_ids, BTreeSet::from([VoteKind::Prepare(final_id)]));
    Ok(())
}

/// Nobody can skip view 0, and the commits that could end it are lost. Only the logged prepare
/// certificate and block let view 1 proceed.
#[test]
fn restart_of_all_nodes_after_their_commits_keeps_the_block() -> TestResult {
    let (mut simulation, height) = start_network(&SimulationConfig::new(4, 4))?;
    drop_messages(&mut simulation, &[MessageClass::Commit]);
    run_until_logged(&mut simulation, 0..4, |record| is_commit_vote(record, height))?;
    restart_nodes(&mut simulation, 0..4);
    simulation.set_filter(|envelope| match envelope.get_message() {
        Some(Message::Vote(vote, _)) => vote.view > View(0) || vote.kind == VoteKind::Skip,
        _ => true,
    });
    let expected_id = (simulation
        .get_safety_records(0)
        .iter()
        .filter(|record| is_commit_vote(record, height)))
    .find_map(|record| match record {
        SafetyRecord::Vote(Vote { kind: VoteKind::Commit(block_id), .. }) => Some(*block_id),
        _ => None,
    });
    run_to_height(&mut simulation, height)?;
    let final_block = simulation.get_final_block(height).unwrap();
    assert_eq!(Some(final_block.block.header.compute_id()), expected_id);
    Ok(())
}

/// Every rank has used its one proposal, and the restart has destroyed them all.
#[test]
fn view_without_a_notarization_times_out() -> TestResult {
    let (mut simulation, height) = start_network(&SimulationConfig::new(5, 4))?;
    drop_messages(&mut simulation, &[MessageClass::Proposal]);
    let proposal = SafetyRecord::Proposal(height, View(0));
    run_until_logged(&mut simulation, 0..4, |record| *record == proposal)?;
    restart_nodes(&mut simulation, 0..4);
    simulation.end_faults();
    run_to_height(&mut simulation, height)?;
    assert_eq!(simulation.get_final_block(height).unwrap().certificate.vote.view, View(1));
    Ok(())
}

#[test]
fn beacon_waits_while_the_previous_block_is_only_prepared() -> TestResult {
    let (mut simulation, height) = start_network(&SimulationConfig::new(6, 4))?;
    drop_messages(&mut simulation, &[MessageClass::Commit]);
    simulation.run_for(TIMEOUT)?;
    assert!(simulation.get_replica(0).unwrap().get_status().has_prepared_block);
    assert_eq!(simulation.get_beacon_height(), height);
    Ok(())
}
