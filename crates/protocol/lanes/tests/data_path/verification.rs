//! A node verifies many batches together, unless somebody waits for one.

use dervanta_lanes::LaneRequest;
use dervanta_types::LaneSegment;

use crate::network::{Network, ROUND_INTERVAL, SECOND};

#[test]
fn only_a_proposer_verifies_each_batch_at_the_end_of_a_round() {
    let mut network = Network::start(32);
    network.is_paused = true;
    network.run_for(2 * ROUND_INTERVAL);
    let [proposer, unranked, entry_node] = *network.list_non_producers().first_chunk().unwrap();
    let height = network.height.get_next();
    for id in [proposer, unranked] {
        network.send_request(id, LaneRequest::SetProposers { height, proposers: vec![proposer] });
        network.nodes.get_mut(&id).unwrap().verification_count = 0;
    }
    for sender in 0..200 {
        network.submit_created_entry(entry_node, crate::node::create_entry(sender, 0, 100));
        network.run_for(SECOND / 100);
    }
    network.run_for(SECOND);

    let nodes = [proposer, unranked].map(|id| &network.nodes[&id]);
    let counts = nodes.map(|node| node.verification_count);
    assert!(counts[1] <= 12 && counts[0] > 3 * counts[1], "counts are {counts:?}");
    let entry_counts = nodes.map(|node| {
        node.batches.values().map(|(_, batch)| batch.payload.count_entries()).sum::<usize>()
    });
    assert!(entry_counts.iter().all(|&count| count >= 200), "entry_counts are {entry_counts:?}");
}

#[test]
fn voter_verifies_at_once_only_the_batches_that_a_proposal_names() {
    let mut network = Network::start(32);
    network.is_paused = true;
    network.run_for(2 * ROUND_INTERVAL);
    let [proposer, voter, entry_node] = *network.list_non_producers().first_chunk().unwrap();
    network.send_request(voter, LaneRequest::DeferVerification(network.height.get_next()));
    for sender in 0..40 {
        network.submit_created_entry(entry_node, crate::node::create_entry(sender, 0, 100));
    }
    let list_deferred_batches = |network: &Network| {
        let (held, reported) = (&network.nodes[&proposer].batches, &network.nodes[&voter].batches);
        let batches = held.iter().filter(|(id, _)| !reported.contains_key(id));
        let batches = batches.map(|(_, (_, batch))| batch.clone());
        Vec::from_iter(batches.filter(|batch| !batch.payload.is_empty()))
    };
    while list_deferred_batches(&network).len() < 2 {
        network.run_for(SECOND / 100);
    }
    network.run_for(SECOND / 5);

    let batches = list_deferred_batches(&network);
    let named_batch = batches.iter().min_by_key(|batch| batch.header.sequence).unwrap();
    let segments = Vec::from_iter(LaneSegment::from_batches(std::slice::from_ref(named_batch)));
    let holders = vec![proposer];
    network.send_request(voter, LaneRequest::FetchSegments { segments, holders, is_chosen: false });
    network.run_for(SECOND / 50);
    let remaining_batches = list_deferred_batches(&network);
    for batch in &batches {
        assert_eq!(remaining_batches.contains(batch), batch != named_batch, "{:?}", batch.header);
    }
}
