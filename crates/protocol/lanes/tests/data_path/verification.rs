//! A node verifies many batches together, unless somebody waits for one.

use dervanta_lanes::LaneRequest;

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
