//! Entries that no producer takes use up the allowance of their own sender, and of no other.

use dervanta_lanes::LaneRequest;
use dervanta_types::*;

use crate::network::{Network, ROUND_INTERVAL, SECOND};
use crate::node::{CHAIN_ID, INSOLVENT_SENDER, POOR_SENDER, create_entry};

const ENTRY_NODE: ValidatorId = ValidatorId(0);
const SPONSOR: u32 = 800_000;
const STEPS_PER_SECOND: u32 = 50;

/// Calls `run_step` for 20 s, while 64 accounts saturate the lanes.
fn run_flood(mut run_step: impl FnMut(&mut Network, u32)) -> Network {
    let mut network = Network::start(12);
    network.has_admission_control = true;
    network.parameters.max_block_bytes = 5 << 20;
    network.run_for(ROUND_INTERVAL);
    for step in 0..20 * STEPS_PER_SECOND {
        for index in 10 * step..10 * (step + 1) {
            let node = network.sample_correct_node();
            network.submit_entry(node, 900_000 + index % 64, 3000);
        }
        run_step(&mut network, step);
        network.run_for(SECOND / STEPS_PER_SECOND);
    }
    assert!(network.refused_ids.len() > 1000, "the flood has not reached the admission limits");
    network
}

/// Each of 32 accounts can pay for one entry, and stays light with 3,600 bytes in the backlog.
#[test]
fn admits_players_while_unpaid_entries_fill_their_class() {
    run_flood(|network, step| {
        if step.is_multiple_of(15 * STEPS_PER_SECOND) {
            for index in 0..32 * 30 {
                network.submit_entry(ENTRY_NODE, POOR_SENDER + index % 32, 120);
            }
        }
        let id = network.submit_entry(ENTRY_NODE, step, 80);
        assert!(!network.refused_ids.contains(&id), "step {step}");
    });
}

/// The sponsor starts with the flood, so its allowance first has to grow.
#[test]
fn admits_a_sponsor_while_a_flood_fills_its_class() {
    run_flood(|network, step| {
        network.submit_entry(ENTRY_NODE, POOR_SENDER, 3000);
        let id = network.submit_entry(ENTRY_NODE, SPONSOR, 160);
        assert!(step < 2 * STEPS_PER_SECOND || !network.refused_ids.contains(&id), "step {step}");
    });
}

#[test]
fn replacing_the_signature_of_a_held_entry_earns_no_allowance() {
    let entry = create_entry(INSOLVENT_SENDER, 0, 5000);
    let mut network = run_flood(|network, step| {
        let mut transaction = entry.clone().into_transaction().unwrap();
        transaction.signature.0[0] = step as u8;
        let entries = vec![(entry.compute_id(&CHAIN_ID), Entry::Account(transaction))];
        network.send_request(ENTRY_NODE, LaneRequest::Submit(entries));
        network.submit_entry(ENTRY_NODE, POOR_SENDER, 3000);
    });
    assert!(!network.nodes.get_mut(&ENTRY_NODE).unwrap().charge_entry(&entry));
}
