//! Entry nodes prefer their region's lane, unless it is loaded or slow.

use std::time::Duration;

use dervanta_lanes::LaneRequest;
use dervanta_types::*;

use crate::network::{Network, ROUND_INTERVAL, SECOND, compute_p99};
use crate::node::{CHAIN_ID, create_entry};

/// Returns a network with 500 ms rounds, the only term of one region, and its other nodes.
fn prepare_region() -> (Network, Term, Vec<ValidatorId>) {
    let mut network = Network::start(48);
    (network.parameters.round_interval_ms, network.parameters.max_block_bytes) = (500, 2 << 20);
    network.schedule = LaneSchedule::default();
    network.run_for(ROUND_INTERVAL);
    let terms = network.schedule.get_terms();
    let is_near = |first: ValidatorId, second: ValidatorId| first.0 % 8 == second.0 % 8;
    let count_near_terms = |id| terms.iter().filter(|term| is_near(term.producer, id)).count();
    let term = *terms.iter().find(|term| count_near_terms(term.producer) == 1).unwrap();
    let mut nodes = network.list_non_producers();
    nodes.retain(|&id| is_near(id, term.producer));
    (network, term, nodes)
}

/// Returns the term of each batch with `id` that `node` has verified, and the time of that.
fn list_inclusions(
    network: &Network,
    node: ValidatorId,
    id: &TransactionId,
) -> Vec<(Duration, TermId)> {
    let batches = network.nodes[&node].batches.values();
    let batches = batches.filter(|(_, batch)| batch.payload.get_entry_ids(&CHAIN_ID).contains(id));
    batches.map(|(time, batch)| (*time, batch.header.term)).collect()
}

/// Submits the same 100 entries at each of `nodes`, runs one round, and returns their IDs.
fn submit_copies(network: &mut Network, nodes: &[ValidatorId], salt: usize) -> Vec<TransactionId> {
    let entries = (0..100).map(|sender| create_entry(sender, salt, 80));
    let entries = Vec::from_iter(entries.map(|entry| (entry.compute_id(&CHAIN_ID), entry)));
    for &node in nodes {
        network.send_request(node, LaneRequest::Submit(entries.clone()));
    }
    network.run_for(ROUND_INTERVAL);
    entries.into_iter().map(|(id, _)| id).collect()
}

#[test]
fn copies_at_the_entry_nodes_of_one_region_meet_in_its_lane() {
    let (mut network, term, nodes) = prepare_region();
    for id in &submit_copies(&mut network, &nodes, 0) {
        assert!(list_inclusions(&network, nodes[0], id).iter().map(|&(_, id)| id).eq([term.id]));
    }
}

#[test]
fn spreads_the_load_of_one_region_that_exceeds_three_lanes() {
    let (mut network, _, nodes) = prepare_region();
    for (sender, &node) in (0..8000).zip(nodes.iter().cycle()) {
        if sender == 1600 {
            network.batch_delays.clear();
        }
        network.submit_entry(node, sender, 2000);
        network.run_for(SECOND / 800);
    }
    network.run_for(2 * ROUND_INTERVAL);
    let delay = compute_p99(network.batch_delays.iter().copied());
    assert!(delay < SECOND, "delay {delay:?}");
    assert_eq!(network.latencies.len(), 8000);
    assert!(network.final_entry_count < 8400, "final_entry_count {}", network.final_entry_count);
}

#[test]
fn routes_around_a_regional_lane_that_publishes_every_entry_late() {
    let (mut network, term, nodes) = prepare_region();
    network.slow_node = Some((term.producer, SECOND));
    for sender in 0..600 {
        if sender == 150 {
            network.batch_delays.clear();
        }
        network.submit_entry(nodes[0], sender, 80);
        network.run_for(SECOND / 50);
    }
    let delay = compute_p99(network.batch_delays.iter().copied());
    assert!(delay < SECOND * 7 / 10, "delay {delay:?}");
}

#[test]
fn keeps_the_order_of_a_channel_whose_lane_fails() {
    let (mut network, term, nodes) = prepare_region();
    network.nodes.get_mut(&term.producer).unwrap().is_silent = true;
    let mut ids = Vec::new();
    for number in 0..60 {
        let mut transaction = create_entry(1, number, 80).into_transaction().unwrap();
        let key = PreconditionKey::Channel(AccountId(1), ChannelId(0));
        transaction.body.extensions =
            vec![TransactionExtension::Preconditions(vec![Precondition::new(key, number as u64)])];
        ids.push(network.submit_created_entry(nodes[0], Entry::Account(transaction)));
        network.run_for(SECOND / 20);
    }
    network.run_for(ROUND_INTERVAL);
    let find_first_time = |id| list_inclusions(&network, nodes[0], id).into_iter().min().unwrap().0;
    let times = Vec::from_iter(ids.iter().map(find_first_time));
    assert!(times.is_sorted(), "times {times:?}");
}

/// A client's nodes can be in different regions.
#[test]
fn copies_from_all_regions_meet_in_one_lane_once_they_have_caused_duplicates() {
    let (mut network, ..) = prepare_region();
    let nodes = network.list_non_producers();
    for (salt, is_first) in [(0, true), (1, false)] {
        let ids = submit_copies(&mut network, &nodes, salt);
        let has_duplicates =
            ids.iter().any(|id| list_inclusions(&network, nodes[0], id).len() != 1);
        assert_eq!(has_duplicates, is_first);
    }
}
