//! Consensus beside disks that complete no write.

use std::time::Duration;

use dervanta_consensus::{Artifact, Message};
use dervanta_simulator::{Fault, SimulationConfig};
use dervanta_types::{Height, View};

use crate::support::*;

const STALL_DURATION: Duration = Duration::from_secs(60);

#[test]
fn node_with_a_stalled_disk_relays_and_follows_the_votes_but_sends_none() -> TestResult {
    let (simulation, height) = start_network(&SimulationConfig::new(0, 10))?;
    // In a grid of one row, only a share collector relays a notarization.
    let membership = simulation.get_membership();
    let collectors = membership.select_group_roles(simulation.get_state(), height).collectors;
    let ranking = membership.get_ranking(height, View(0)).into_iter().skip(1);
    let ids = ranking.filter(|&id| collectors.is_primary(id));
    let results: Vec<bool> = ids.map(|id| stall_disk(id.to_index())).collect::<TestResult<_>>()?;
    // A collector sends nothing if the prepare certificate arrives before it has combined the shares.
    assert!(results.contains(&true), "{results:?}");
    Ok(())
}

/// Stalls the disk of node `index`, checks that it follows the votes and sends none, and returns
/// whether it has relayed a notarization.
fn stall_disk(index: usize) -> TestResult<bool> {
    let (mut simulation, height) = start_network(&SimulationConfig::new(0, 10))?;
    let sent_kinds = observe_messages(&mut simulation, move |envelope| {
        (envelope.sender == index).then(|| envelope.payload.get_kind())
    });
    simulation.apply_fault(Fault::StallDisks(index, STALL_DURATION));
    simulation.run_for(STALL_DURATION / 2)?;

    let replica = simulation.get_replica(index).unwrap();
    assert_eq!(replica.get_safety_state().get_signed_height(), height);
    assert!(replica.get_status().has_commit_certificate);
    assert_eq!(replica.get_height(), height);
    let has_relayed = sent_kinds.borrow().contains("notarization");
    for kind in ["vote", "row_aggregate", "certificate"] {
        assert!(!sent_kinds.borrow().contains(kind), "{sent_kinds:?}");
    }
    simulation.run_until_recovered(TIMEOUT)?;
    Ok(has_relayed)
}

#[test]
fn state_certificate_is_relayed_at_once_but_served_only_after_its_write() -> TestResult {
    let (mut simulation, height) = start_network(&SimulationConfig::new(0, 4))?;
    simulation.run_until(TIMEOUT, "the execution at node 0", |state| {
        state.get_status(0).unwrap().executed_tip.height == height
    })?;
    let senders = observe_messages(&mut simulation, move |envelope| {
        matches!(envelope.get_message()?, Message::Artifact(_, Artifact::State(certified_height, _))
            if *certified_height == height)
        .then_some(envelope.sender)
    });
    simulation.apply_fault(Fault::StallDisks(0, STALL_DURATION));
    simulation.run_for(STALL_DURATION / 2)?;

    assert!(simulation.get_replica(0).unwrap().get_status().has_state_certificate);
    assert!(senders.borrow().contains(&0));
    assert_eq!(simulation.get_status(0).unwrap().height, Height(height.0 - 1));
    simulation.run_until(TIMEOUT, "the publication", |state| {
        state.get_status(0).unwrap().height >= height
    })?;
    assert_eq!(simulation.get_status(0).unwrap().executed_tip.height, height);
    Ok(())
}
