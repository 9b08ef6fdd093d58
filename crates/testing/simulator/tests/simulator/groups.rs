//! Threshold groups that are a part of a larger network, and the collectors' paths.

use std::collections::BTreeSet;
use std::time::Duration;

use dervanta_consensus::{Message, Subject};
use dervanta_simulator::{
    Corruption, Fault, LinkQuality, MessageClass, Simulation, SimulationConfig,
};
use dervanta_types::{Height, ValidatorId, View};

use crate::support::*;

/// The 500 running validators exceed the quorum of 467, and finalize block 1 without the others.
#[test]
fn group_of_400_held_at_200_shares_signs_the_same_beacon_when_one_member_returns() -> TestResult {
    let mut simulation = Simulation::new(&SimulationConfig::new(1, 700));
    let members = simulation.get_membership().get_group_members(Height(1)).to_vec();
    let expected_beacon = simulation.get_membership().get_beacon(Height(2));
    assert_eq!(members.len(), 400);
    let witness = members[399].to_index();
    simulation.run_until(TIMEOUT, "a notarization", |state| {
        state.get_replica(witness).unwrap().get_status().notarization_count > 0
    })?;
    members[..200].iter().for_each(|id| simulation.apply_fault(Fault::Crash(id.to_index())));
    let signers = observe_messages(&mut simulation, |envelope| {
        matches!(envelope.get_message()?, Message::Share(Subject::Beacon(Height(2)), _))
            .then_some(envelope.sender)
    });
    run_to_height(&mut simulation, Height(1))?;
    simulation.run_for(TIMEOUT / 2)?;
    assert_eq!(signers.borrow().len(), 200);
    assert_eq!(simulation.get_beacon_height(), Height(1));
    assert_eq!(simulation.get_final_height(), Height(1));

    simulation.apply_fault(Fault::Start(members[0].to_index()));
    simulation.run_until(TIMEOUT, "beacon 2", |state| state.get_beacon_height() == Height(2))?;
    members.iter().for_each(|id| simulation.apply_fault(Fault::Start(id.to_index())));
    run_to_height(&mut simulation, Height(2))?;
    let header = &simulation.get_final_block(Height(2)).unwrap().block.header;
    assert_eq!(Some(header.beacon), expected_beacon);
    Ok(())
}

/// Roles follow from the beacon, so a run without faults shows whom to crash.
#[test]
fn height_is_final_in_view_0_with_all_first_collectors_down() -> TestResult {
    let config = SimulationConfig::new(2, 100);
    let mut reference = Simulation::new(&config);
    let collectors = observe_messages(&mut reference, |envelope| match envelope.get_message()? {
        Message::Share(Subject::Notarization(Height(1), ..), _) => {
            Some(("share", envelope.recipient))
        }
        Message::RowAggregate { .. } => Some(("vote", envelope.recipient)),
        _ => None,
    });
    run_to_height(&mut reference, Height(1))?;
    assert_eq!(collectors.borrow().len(), 8 + 8);

    let mut simulation = Simulation::new(&config);
    collectors.borrow().iter().for_each(|&(_, index)| simulation.apply_fault(Fault::Crash(index)));
    run_to_height(&mut simulation, Height(2))?;
    assert_eq!(simulation.get_final_block(Height(1)).unwrap().certificate.vote.view, View(0));
    Ok(())
}

/// Loss forces retries, which widen the set of collectors.
#[test]
fn shares_never_leave_the_group() -> TestResult {
    let mut config = SimulationConfig::new(3, 120);
    config.parameters.group_size = 20;
    let mut simulation = Simulation::new(&config);
    let quality = LinkQuality::create_synchronous(Duration::from_millis(500));
    simulation
        .apply_fault(Fault::SetLinkQuality(LinkQuality { loss_probability: 0.65, ..quality }));
    let paths = observe_messages(&mut simulation, |envelope| {
        let group_height = match *envelope.get_message()? {
            Message::Share(Subject::Beacon(height), _) => height.get_previous()?,
            Message::Share(Subject::State(height) | Subject::Notarization(height, ..), _) => height,
            _ => return None,
        };
        Some((group_height, envelope.sender, envelope.recipient))
    });
    run_to_height(&mut simulation, Height(2))?;
    let mut recipients = BTreeSet::new();
    for &(height, sender, recipient) in paths.borrow().iter() {
        let members = simulation.get_membership().get_group_members(height);
        let is_member = |index: usize| members.contains(&ValidatorId(index as u32));
        assert!(is_member(sender) && is_member(recipient), "{sender} to {recipient} at {height}");
        recipients.extend((height == Height(1)).then_some(recipient));
    }
    assert!(recipients.len() > 8, "the set of collectors must have widened");
    Ok(())
}

/// Rows are sorted by region, so these are two whole rows: a regional outage, or liars that all
/// declare the same regions and keep their links open.
#[test]
fn heights_are_final_in_view_0_without_two_whole_regions() -> TestResult {
    for is_crashed in [true, false] {
        let (mut simulation, first_height) = start_network(&SimulationConfig::new(4, 64))?;
        for index in (0..64).filter(|index| index % 8 < 2) {
            if is_crashed {
                simulation.apply_fault(Fault::Crash(index));
            } else {
                simulation.corrupt_node(index, Corruption::Withhold(MessageClass::ALL.to_vec()));
            }
        }
        let id = simulation.submit_transaction(2).unwrap();
        for height in (first_height.0..first_height.0 + 3).map(Height) {
            run_to_height(&mut simulation, height)?;
            assert_eq!(simulation.get_final_block(height).unwrap().certificate.vote.view, View(0));
        }
        assert!(simulation.get_receipt_height(&id).is_some());
    }
    Ok(())
}
