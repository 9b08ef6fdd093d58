//! A node verifies many batches together, unless somebody waits for one.

use std::time::Duration;

use dervanta_lanes::LaneRequest;
use dervanta_types::{LaneSegment, ValidatorId};

use crate::network::{Network, ROUND_INTERVAL, SECOND};

#[test]
fn only_a_proposer_and_a_node_that_assembles_a_block_verify_each_batch_at_the_end_of_a_round() {
    let mut network = Network::start(32);
    network.is_paused = true;
    network.run_for(2 * ROUND_INTERVAL);
    let [proposer, assembler, unranked, entry_node] =
        *network.list_non_producers().first_chunk().unwrap();
    let height = network.height.get_next();
    for id in [proposer, assembler, unranked] {
        network.send_request(id, LaneRequest::SetProposers { height, proposers: vec![proposer] });
        network.nodes.get_mut(&id).unwrap().verification_count = 0;
    }
    let (segments, holders) = Default::default();
    network.send_request(
        assembler,
        LaneRequest::FetchSegments { segments, holders, is_chosen: false },
    );
    for sender in 0..200 {
        network.submit_created_entry(entry_node, crate::node::create_entry(sender, 0, 100));
        network.run_for(SECOND / 100);
    }
    network.run_for(SECOND);

    let nodes = [proposer, assembler, unranked].map(|id| &network.nodes[&id]);
    let counts = nodes.map(|node| node.verification_count);
    assert!(counts[2] <= 12 && counts[0].min(counts[1]) > 3 * counts[2], "counts are {counts:?}");
    let entry_counts = nodes.map(|node| {
        node.batches.values().map(|(_, batch)| batch.payload.count_entries()).sum::<usize>()
    });
    assert!(entry_counts.iter().all(|&count| count >= 200), "entry_counts are {entry_counts:?}");
}

/// Returns a large set at the end of a round, with a proposer and two unranked nodes.
fn start_large_set() -> (Network, [ValidatorId; 3]) {
    let mut network = Network::start(104);
    network.is_paused = true;
    network.run_for(2 * ROUND_INTERVAL);
    let ids @ [proposer, _, _] = *network.list_non_producers().first_chunk().unwrap();
    let height = network.height.get_next();
    for id in ids {
        network.send_request(id, LaneRequest::SetProposers { height, proposers: vec![proposer] });
        network.nodes.get_mut(&id).unwrap().verification_count = 0;
    }
    (network, ids)
}

#[test]
fn entry_node_of_a_large_set_defers_its_batches_and_omits_that_from_their_delay() {
    let [(prompt_count, prompt_delay), (count, delay)] = [false, true].map(|is_voting| {
        // A proposer verifies each batch at once, until it votes.
        let (mut network, [node, ..]) = start_large_set();
        if is_voting {
            network.send_request(node, LaneRequest::DeferVerification(network.height.get_next()));
        }
        for sender in 0..200 {
            network.submit_created_entry(node, crate::node::create_entry(sender, 0, 100));
            network.run_for(SECOND / 100);
        }
        network.run_for(SECOND);
        assert_eq!(network.batch_delays.len(), 200);
        let mean_delay = network.batch_delays.iter().sum::<Duration>() / 200;
        (network.nodes[&node].verification_count, mean_delay)
    });
    assert!(count <= 8 && prompt_count > 3 * count, "counts are {prompt_count} and {count}");
    assert!(
        delay.abs_diff(prompt_delay) < SECOND / 20,
        "delays are {prompt_delay:?} and {delay:?}"
    );
}

#[test]
fn voter_of_a_large_set_verifies_at_once_only_the_batches_that_a_proposal_names() {
    let (mut network, [proposer, voter, _]) = start_large_set();
    network.run_for(SECOND);
    let list_deferred_batches = |network: &Network| {
        let [held, verified] = [proposer, voter].map(|id| &network.nodes[&id].batches);
        let batches = held.iter().filter(|(id, _)| !verified.contains_key(id));
        Vec::from_iter(batches.map(|(_, (_, batch))| batch.clone()))
    };
    network.send_request(voter, LaneRequest::DeferVerification(network.height.get_next()));
    // Entries of many nodes take several lanes.
    for (sender, entry_node) in (0..).zip(network.list_non_producers().split_off(3)) {
        network.submit_created_entry(entry_node, crate::node::create_entry(sender, 0, 100));
    }
    network.run_for(SECOND * 2 / 5);
    let batches = list_deferred_batches(&network);
    assert!(batches.len() >= 2, "the voter has deferred {} batches", batches.len());

    let named_batch = batches.iter().min_by_key(|batch| batch.header.sequence).unwrap();
    let segments = Vec::from_iter(LaneSegment::from_batches(std::slice::from_ref(named_batch)));
    let holders = vec![proposer];
    network.send_request(voter, LaneRequest::FetchSegments { segments, holders, is_chosen: false });
    network.run_for(SECOND / 50);
    let remaining_batches = list_deferred_batches(&network);
    for batch in &batches {
        assert_eq!(remaining_batches.contains(batch), batch != named_batch, "{:?}", batch.header);
    }
    network.run_for(SECOND / 2);
    assert!(!list_deferred_batches(&network).iter().any(|batch| batches.contains(batch)));
}
