//! The restart fence and the fallback on the safety log.

use std::time::Duration;

use dervanta_consensus::{Message, SafetyRecord};
use dervanta_node_core::PeerMessage;
use dervanta_simulator::{Fault, MessageClass, Simulation, SimulationConfig};
use dervanta_sync::SyncMessage;
use dervanta_types::Height;
use dervanta_types::api::Participation;

use crate::support::*;

/// Leaves node 0 where a vote would contradict its commit: in the same height, with the beacon
/// and without the prepare certificate. No height can become final.
fn withhold_certificates_from_node_0(simulation: &mut Simulation) {
    simulation.set_filter(|envelope| match envelope.get_class() {
        MessageClass::Commit => false,
        MessageClass::Beacon | MessageClass::Repair => true,
        _ => envelope.recipient != 0,
    });
}

/// The incomplete mark is durable. Otherwise the second start would find an ordinary log, fall
/// back on it, and skip a view in which the node has committed.
#[test]
fn node_that_restarts_twice_on_a_lost_log_waits_for_its_fence() -> TestResult {
    let (mut simulation, height) = start_network(&SimulationConfig::new(1, 4))?;
    drop_messages(&mut simulation, &[MessageClass::Commit]);
    run_until_logged(&mut simulation, 0..1, |record| is_commit_vote(record, height))?;
    withhold_certificates_from_node_0(&mut simulation);
    simulation.apply_fault(Fault::DeleteSafetyLog(0));
    for _ in 0..2 {
        restart_nodes(&mut simulation, [0]);
        simulation.run_for(TIMEOUT)?;
        assert!(simulation.get_replica(0).unwrap().get_status().has_beacon);
        let is_signature = |record: &SafetyRecord| {
            matches!(record, SafetyRecord::Vote(_) | SafetyRecord::Proposal(..))
        };
        assert!(!simulation.get_safety_records(0).iter().any(is_signature));
    }
    simulation.end_faults();
    simulation.run_until_recovered(TIMEOUT)?;
    assert!(!simulation.get_replica(0).unwrap().get_safety_state().is_incomplete());
    Ok(())
}

#[test]
fn node_that_committed_does_not_skip_the_view_after_a_restart() -> TestResult {
    let (mut simulation, height) = start_network(&SimulationConfig::new(2, 4))?;
    drop_messages(&mut simulation, &[MessageClass::Commit]);
    run_until_logged(&mut simulation, 0..1, |record| is_commit_vote(record, height))?;
    withhold_certificates_from_node_0(&mut simulation);
    restart_nodes(&mut simulation, [0]);
    simulation.run_for(TIMEOUT)?;
    assert_eq!(simulation.get_replica(0).unwrap().get_view().0, 1);
    simulation.end_faults();
    simulation.run_until_recovered(TIMEOUT)?;
    Ok(())
}

#[test]
fn lost_logs_without_a_quorum_pause_the_chain_until_an_operator_acts() -> TestResult {
    let (mut simulation, height) = start_network(&SimulationConfig::new(3, 7))?;
    for index in 0..3 {
        simulation.apply_fault(Fault::DeleteSafetyLog(index));
        simulation.apply_fault(Fault::Start(index));
    }
    simulation.run_for(5 * TIMEOUT)?;
    restart_nodes(&mut simulation, 0..7);
    simulation.run_for(5 * TIMEOUT)?;
    assert!(simulation.get_final_height() < height);

    simulation.apply_fault(Fault::MarkSafetyLogComplete(0));
    simulation.apply_fault(Fault::Start(0));
    simulation.run_until_recovered(TIMEOUT)?;
    Ok(())
}

/// The node has not run since it lost its log, so its own votes in the state are above the log.
#[test]
fn recovery_before_the_first_start_outlasts_the_evidence_in_the_state() -> TestResult {
    let (mut simulation, height) = start_network(&SimulationConfig::new(3, 4))?;
    simulation.apply_fault(Fault::Crash(3));
    run_to_height(&mut simulation, Height(height.0 + 3))?;
    simulation.apply_fault(Fault::DeleteSafetyLog(0));
    simulation.apply_fault(Fault::RestoreDataDirectory(0, Height(1)));
    simulation.run_for(TIMEOUT)?;
    let paused_height = simulation.get_final_height();
    simulation.apply_fault(Fault::MarkSafetyLogComplete(0));
    simulation.apply_fault(Fault::Start(0));
    run_to_height(&mut simulation, Height(paused_height.0 + 4))?;

    // The recovery has ended with the fence, so the next rollback is detected.
    simulation.apply_fault(Fault::BackUpSafetyLog(0));
    run_to_height(&mut simulation, Height(paused_height.0 + 8))?;
    simulation.apply_fault(Fault::RollBackSafetyLog(0));
    simulation.apply_fault(Fault::Start(0));
    assert!(simulation.get_replica(0).unwrap().get_safety_state().is_incomplete());
    Ok(())
}

/// At height 1 a node votes without a fence, and its log is empty. Neither may mislead it once
/// the chain has moved on.
#[test]
fn genesis_validator_that_starts_late_joins_the_quorum() -> TestResult {
    let mut simulation = Simulation::new(&SimulationConfig::new(4, 4));
    simulation.apply_fault(Fault::Crash(0));
    run_to_height(&mut simulation, Height(12))?;
    simulation.apply_fault(Fault::Start(0));
    simulation.run_until(TIMEOUT, "the fence of node 0", |state| {
        state.get_replica(0).unwrap().is_voting()
    })?;
    let fence_height = simulation.get_replica(0).unwrap().get_height();
    let get_signed_height = |record: &SafetyRecord| match record {
        SafetyRecord::Vote(vote) => Some(vote.height),
        SafetyRecord::Proposal(height, _) => Some(*height),
        _ => None,
    };
    let mut heights = simulation.get_safety_records(0).iter().filter_map(get_signed_height);
    assert!(heights.all(|height| height == Height(1) || height > fence_height));

    simulation.apply_fault(Fault::Crash(1));
    run_to_height(&mut simulation, Height(fence_height.0 + 3))?;
    Ok(())
}

/// The fence of a node with a lost log proves where its old signatures end. Those signatures are
/// no evidence of a rollback when it later fetches the chain again.
#[test]
fn recovered_log_stays_complete_when_the_chain_is_fetched_again() -> TestResult {
    for seed in 0..20 {
        let (mut simulation, height) = start_network(&SimulationConfig::new(seed, 4))?;
        run_to_height(&mut simulation, Height(height.0 + 3))?;
        simulation.apply_fault(Fault::DeleteSafetyLog(0));
        simulation.apply_fault(Fault::Start(0));
        simulation.run_until(TIMEOUT, "the fence of node 0", |state| {
            state.get_replica(0).unwrap().is_voting()
        })?;
        simulation.apply_fault(Fault::RestoreDataDirectory(0, Height(0)));
        simulation.apply_fault(Fault::Start(0));
        simulation.run_until_recovered(TIMEOUT)?;
    }
    Ok(())
}

/// The node's signature is in a block on its own disk, which no peer will send it again.
#[test]
fn old_log_beside_a_current_data_directory_is_marked_at_start() -> TestResult {
    let (mut simulation, height) = start_network(&SimulationConfig::new(5, 4))?;
    // Every certificate now needs node 0.
    simulation.apply_fault(Fault::Crash(3));
    run_to_height(&mut simulation, Height(height.0 + 3))?;
    simulation.apply_fault(Fault::RollBackSafetyLog(0));
    simulation.apply_fault(Fault::Start(0));
    assert!(simulation.get_replica(0).unwrap().get_safety_state().is_incomplete());
    Ok(())
}

/// Nodes 1 and 2 are rolled back to the height at which node 3 crashed, so the three are a quorum
/// there. Node 0 has pruned that height, and its snapshot never arrives.
#[test]
fn restored_quorum_does_not_fall_back_beside_a_peer_that_proves_a_later_height() -> TestResult {
    let config = SimulationConfig { has_real_keys: true, ..SimulationConfig::new(0, 4) };
    let (mut simulation, height) = start_network(&config)?;
    let restored_height = height.get_previous().unwrap();
    simulation.apply_fault(Fault::Crash(3));
    (1..3).for_each(|index| simulation.apply_fault(Fault::BackUpSafetyLog(index)));
    simulation.run_until(3 * TIMEOUT, "the pruning of that height", |state| {
        state.get_status(0).unwrap().oldest_height > height
    })?;
    for index in 1..3 {
        simulation.apply_fault(Fault::RollBackSafetyLog(index));
        simulation.apply_fault(Fault::RestoreDataDirectory(index, restored_height));
    }
    simulation.set_filter(|envelope| {
        !matches!(envelope.payload, PeerMessage::Sync(SyncMessage::Chunk(..)))
    });
    (1..4).for_each(|index| simulation.apply_fault(Fault::Start(index)));
    simulation.run_for(TIMEOUT)?;
    for index in 1..4 {
        let progress = simulation.get_replica(index).unwrap().get_progress();
        assert!(progress.height <= height, "{progress:?}");
        assert_eq!(progress.participation, Participation::AwaitingFence);
    }
    Ok(())
}

/// The bound is in virtual time, and below the stall timeout of 15 s.
#[test]
fn nodes_that_restart_into_a_stall_do_not_wait_for_another() -> TestResult {
    let (mut simulation, _) = start_network(&SimulationConfig::new(6, 7))?;
    (0..3).for_each(|index| simulation.apply_fault(Fault::Crash(index)));
    simulation.run_for(TIMEOUT)?;
    let next_height = simulation.get_final_height().get_next();
    (0..3).for_each(|index| simulation.apply_fault(Fault::Start(index)));
    let resume_time = run_to_height(&mut simulation, next_height)?;
    assert!(resume_time.as_secs() < 10, "resumed after {resume_time:?}");
    Ok(())
}

#[test]
fn fence_becomes_final_while_the_node_catches_up() -> TestResult {
    let mut config = SimulationConfig::new(0, 10);
    config.parameters.round_interval_ms = 500;
    let (mut simulation, _) = start_network(&config)?;
    simulation.apply_fault(Fault::Crash(0));
    simulation.run_for(Duration::from_secs(20))?;
    simulation
        .set_filter(|envelope| !matches!(envelope.get_message(), Some(Message::BlockResponse(_))));
    simulation.apply_fault(Fault::Start(0));
    simulation.run_for(Duration::from_secs(4))?;
    let height = simulation.get_final_height();
    simulation.apply_fault(Fault::HealNetwork);
    simulation.run_until(TIMEOUT, "the end of the catch-up", |state| {
        state.get_replica(0).unwrap().get_height() > height
    })?;
    assert!(simulation.get_replica(0).unwrap().is_voting());
    Ok(())
}

/// The fence is signed at height 2, below the votes that the state records.
#[test]
fn new_log_stays_complete_after_a_fence_that_was_signed_during_catch_up() -> TestResult {
    let config = SimulationConfig { has_real_keys: true, ..SimulationConfig::new(0, 4) };
    let (mut simulation, _) = start_network(&config)?;
    run_to_height(&mut simulation, Height(5))?;
    simulation.apply_fault(Fault::DeleteSafetyLog(0));
    simulation.apply_fault(Fault::RestoreDataDirectory(0, Height(1)));
    simulation.set_filter(|envelope| {
        !matches!(
            envelope.payload,
            PeerMessage::Consensus(Message::BlockResponse(_)) | PeerMessage::Sync(_)
        )
    });
    simulation.apply_fault(Fault::Start(0));
    run_to_height(&mut simulation, Height(8))?;
    simulation.set_filter(|envelope| !matches!(envelope.payload, PeerMessage::Sync(_)));
    simulation.run_until(TIMEOUT, "the fence", |state| state.get_status(0).unwrap().voting)?;
    // A logged vote would raise the log's signed height, whatever the fence has recorded.
    let is_vote = |record: &SafetyRecord| matches!(record, SafetyRecord::Vote(_));
    assert!(!simulation.get_safety_records(0).iter().any(is_vote));
    restart_nodes(&mut simulation, [0]);
    assert!(!simulation.get_replica(0).unwrap().get_safety_state().is_incomplete());
    Ok(())
}

/// The validators of that height may have withdrawn their bonds, so its certificates prove nothing.
#[test]
fn replica_at_an_expired_height_accepts_nothing_although_the_tip_is_current() -> TestResult {
    let mut config = SimulationConfig { has_real_keys: true, ..SimulationConfig::new(0, 4) };
    config.parameters.evidence_period = 12;
    let (mut simulation, height) = start_network(&config)?;
    simulation.apply_fault(Fault::Crash(0));
    run_to_height(&mut simulation, Height(height.0 + 16))?;
    simulation.apply_fault(Fault::Start(0));
    simulation.apply_fault(Fault::DelayReplicaInputs(0, TIMEOUT / 2));
    simulation.run_for(TIMEOUT / 4)?;

    let tip = simulation.get_status(0).unwrap().executed_tip.height;
    assert!(tip.0 + config.parameters.evidence_period > simulation.get_final_height().0);
    let status = simulation.get_replica(0).unwrap().get_status();
    assert!(status.height == height && !status.has_commit_certificate, "{status:?}");
    simulation.run_until_recovered(TIMEOUT)?;
    Ok(())
}
