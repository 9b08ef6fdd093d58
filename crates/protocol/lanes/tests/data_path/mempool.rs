//! Entries reach a batch despite censors and floods, and every queue and rate is bounded.

use dervanta_lanes::{Content, LaneRequest};
use dervanta_types::*;

use crate::network::{BLOCK_BYTES, Network, ROUND_INTERVAL, SECOND};
use crate::node::{
    CHAIN_ID, FIRST_COSTLY_SENDER, FIRST_VALIDATOR_SENDER, POOR_SENDER, create_entry,
    create_forged_entry,
};

/// Delivers `entries` to the first lane's producer. Returns the sender and the producer.
fn forward_to_producer(network: &mut Network, entries: Vec<Entry>) -> (ValidatorId, ValidatorId) {
    let target = network.schedule.get_terms()[0].producer;
    let sender = ValidatorId((target.0 + 1) % network.nodes.len() as u32);
    network.inject_message(
        sender,
        target,
        Content::Forward { target, relay_count: 0, check_height: Height(0), entries },
    );
    (sender, target)
}

#[test]
fn includes_each_entry_once_across_term_changes() {
    let mut network = Network::start(64);
    let ids = network.offer_load(50, 80, 130 * SECOND);
    network.run_for(2 * ROUND_INTERVAL);
    assert!(network.schedule.get_terms().iter().all(|term| term.id.start_height > Height(1)));
    assert!(network.compute_p99_latency(&ids) < ROUND_INTERVAL + SECOND / 2);
    assert_eq!(network.latencies.len(), ids.len());
    assert!(network.final_entry_count <= ids.len() * 101 / 100);
}

#[test]
fn routes_around_silent_relays_and_producers() {
    let mut network = Network::start(200);
    network.silence_faulty_nodes();
    let ids = network.offer_load(200, 80, 15 * SECOND);
    network.run_for(3 * ROUND_INTERVAL);
    let latency = network.compute_p99_latency(&ids);
    assert!(latency < ROUND_INTERVAL + 2 * SECOND, "latency {latency:?}");
    assert!(network.final_entry_count < ids.len() * 3 / 2);
}

#[test]
fn retries_keep_the_order_of_each_sender() {
    let mut network = Network::start(20);
    let node = network.list_non_producers()[0];
    for term in &network.schedule.get_terms()[..4] {
        network.nodes.get_mut(&term.producer).unwrap().is_silent = true;
    }
    let mut submit_entries =
        |sender| Vec::from_iter((0..20).map(|_| network.submit_entry(node, sender, 80)));
    let sender_ids = Vec::from_iter((0..16).map(&mut submit_entries));
    network.run_for(3 * ROUND_INTERVAL);
    assert_eq!(network.latencies.len(), 16 * 20);
    for batch in &network.final_batches {
        for ids in &sender_ids {
            assert!(
                batch.iter().filter_map(|id| ids.iter().position(|other| other == id)).is_sorted()
            );
        }
    }
}

#[test]
fn includes_the_heartbeats_of_a_validator_that_stays_four_heights_behind() {
    let mut network = Network::start(20);
    let node = network.list_non_producers()[0];
    network.nodes.get_mut(&node).unwrap().execution_delay = 4 * ROUND_INTERVAL;
    for index in 0..16 {
        let id = network.submit_entry(node, FIRST_VALIDATOR_SENDER, 80);
        network.run_for(2 * ROUND_INTERVAL);
        assert!(network.latencies.contains_key(&id), "heartbeat {index}");
    }
}

#[test]
fn carries_the_whole_load_of_one_entry_node() {
    let mut network = Network::start(40);
    let mut ids = Vec::new();
    for sender in 0..2300 {
        ids.push(network.submit_entry(ValidatorId(0), sender, 1000));
        network.run_for(SECOND / 230);
    }
    network.run_for(2 * ROUND_INTERVAL);
    assert!(network.compute_p99_latency(&ids) < ROUND_INTERVAL + SECOND / 2);
    assert_eq!(network.final_entry_count, ids.len());
}

#[test]
fn serves_players_while_a_few_accounts_fill_every_lane() {
    let mut network = Network::start(20);
    let mut ids = Vec::new();
    for _ in 0..15 {
        for index in 0..2000 {
            network.submit_entry(ValidatorId(index % 20), 900_000 + index % 41, 3000);
        }
        ids.extend(network.offer_load(50, 80, SECOND));
        assert!(network.nodes.values_mut().all(|node| node.charge_entry(&create_entry(1, 0, 80))));
    }
    network.run_for(2 * ROUND_INTERVAL);
    let latency = network.compute_p99_latency(&ids);
    assert!(network.final_bytes > 2 * BLOCK_BYTES, "final_bytes {}", network.final_bytes);
    assert!(latency < ROUND_INTERVAL + SECOND * 3 / 2, "latency {latency:?}");
}

#[test]
fn keeps_goodput_and_pushes_back_at_twice_the_capacity() {
    let mut network = Network::start(20);
    network.hedge_count = 4;
    network.offer_load(2800, 3000, 15 * SECOND);
    let (start_count, id) = (
        network.latencies.len(),
        network.submit_entry(ValidatorId(0), FIRST_VALIDATOR_SENDER, 3000),
    );
    network.offer_load(2800, 3000, 2 * ROUND_INTERVAL);

    let goodput_bytes = (network.latencies.len() - start_count) * 3000 / 2;
    println!("goodput_bytes {goodput_bytes}");
    assert!(goodput_bytes > BLOCK_BYTES * 3 / 4, "goodput_bytes {goodput_bytes}");
    assert!(network.nodes.values_mut().all(|node| !node.charge_entry(&create_entry(1, 0, 3000))));
    assert!(network.latencies[&id] < ROUND_INTERVAL, "another class does not wait for the backlog");
}

/// In each round, 3,000 validators send each producer 2 heartbeats and 2 invalid entries. Verifying
/// one entry of each would take 39 s.
#[test]
fn free_and_invalid_entries_displace_no_other_kind_and_take_only_their_share() {
    const ROUND_COUNT: usize = 3;
    let mut network = Network::start(20);
    let mut ids = Vec::new();
    for round_index in 0..ROUND_COUNT {
        for (index, term) in network.schedule.get_terms().to_vec().into_iter().enumerate() {
            let (target, first_salt) = (term.producer, 2 * (100 * round_index + index));
            for peer_index in 0..6 {
                let senders = (1..=3000).skip(peer_index).step_by(6).flat_map(|offset| {
                    [FIRST_VALIDATOR_SENDER + offset, FIRST_COSTLY_SENDER + offset]
                });
                let entries = senders.flat_map(|sender| {
                    [0, 1].map(|salt| create_entry(sender, first_salt + salt, 100))
                });
                let content = Content::Forward {
                    target,
                    relay_count: 0,
                    check_height: Height(0),
                    entries: entries.collect(),
                };
                network.inject_message(ValidatorId(peer_index as u32), target, content);
            }
        }
        network.run_for(SECOND);
        for sender in [1, FIRST_VALIDATOR_SENDER + 1_000_000, FIRST_COSTLY_SENDER] {
            ids.push(network.submit_entry(ValidatorId(10), sender, 200));
        }
        network.run_for(ROUND_INTERVAL - SECOND);
    }
    network.run_for(2 * ROUND_INTERVAL);
    let latency = network.compute_p99_latency(&ids);
    assert!(latency < ROUND_INTERVAL + SECOND, "latency {latency:?}");
    // A lane takes 75,000 bytes of heartbeats for each block, and no invalid entry.
    let max_entry_count = (ROUND_COUNT + 2) * LANE_COUNT * 760;
    assert!(network.final_entry_count < max_entry_count, "{} entries", network.final_entry_count);
}

#[test]
fn publishes_no_entry_that_fails_its_verification() {
    let mut network = Network::start(20);
    let ids = [0, 1]
        .map(|offset| network.submit_entry(ValidatorId(3), FIRST_COSTLY_SENDER + offset, 200));
    network.run_for(2 * ROUND_INTERVAL);
    assert_eq!(ids.map(|id| network.latencies.contains_key(&id)), [true, false]);
}

#[test]
fn counts_the_fees_of_a_sender_over_separate_messages() {
    let mut network = Network::start(20);
    for salt in 0..300 {
        forward_to_producer(&mut network, vec![create_entry(POOR_SENDER, salt, 3000)]);
        network.run_for(SECOND / 200);
    }
    network.run_for(ROUND_INTERVAL);
    assert_eq!(network.final_entry_count, 1);
}

#[test]
fn limits_the_bytes_that_one_peer_forwards() {
    let mut network = Network::start(20);
    for step in 0..1000 {
        let entries = (0..10).map(|index| create_entry(index, step, 3000)).collect();
        forward_to_producer(&mut network, entries);
        network.run_for(SECOND / 1000);
    }
    let checked_count: usize = network.nodes.values().map(|node| node.checked_entry_count).sum();
    assert!((1..2000).contains(&checked_count), "checked {checked_count} of 10,000 entries");
}

#[test]
fn bans_a_peer_that_forwards_a_forgery() {
    let mut network = Network::start(20);
    let (sender, producer) = forward_to_producer(&mut network, vec![create_forged_entry()]);
    network.run_for(ROUND_INTERVAL);
    assert_eq!(network.nodes[&producer].banned_peers, [sender].into());
    assert_eq!(network.final_entry_count, 0);
}

/// An earlier run may have published in a term that started before the fence.
#[test]
fn sends_only_validator_transactions_to_proposers_while_no_producer_may_publish() {
    let mut network = Network::create_unfenced(40);
    let proposers = vec![ValidatorId(7), ValidatorId(20)];
    network.submit_entry(ValidatorId(3), 1, 80);
    let id = network.submit_entry(ValidatorId(3), FIRST_VALIDATOR_SENDER, 80);
    for node in (0..40).map(ValidatorId) {
        network.send_request(node, LaneRequest::SetFenceHeight(Height(2)));
        network.send_request(
            node,
            LaneRequest::SetProposers { height: Height(2), proposers: proposers.clone() },
        );
    }
    network.run_for(SECOND / 2);
    assert!(network.nodes.values().all(|node| node.batches.is_empty()));
    for proposer in proposers {
        let entries = &Vec::from_iter(
            network.nodes[&proposer].proposer_batch.as_ref().unwrap().iter_entries(),
        );
        assert!(entries.iter().map(|entry| entry.compute_id(&CHAIN_ID)).eq([id]));
    }
}

/// Starts `height` at every node, with `proposers` as its best ranks.
fn set_proposers(network: &mut Network, height: Height, proposers: &[ValidatorId]) {
    for node in (0..network.nodes.len() as u32).map(ValidatorId) {
        let proposers = proposers.to_vec();
        network.send_request(node, LaneRequest::SetProposers { height, proposers });
    }
}

/// The backlog is what 3,000 transactions a second leave after an outage of 15 s. Block 2 holds the
/// restart fences, and the attempts that go to its proposers exhaust the retry budgets.
#[test]
fn block_after_the_restart_fences_includes_the_whole_backlog() {
    const BACKLOG_LENGTH: u32 = 45_000;
    let mut network = Network::create_unfenced(12);
    network.heartbeat_height = Some(Height(2));
    let proposers = network.list_non_producers();
    set_proposers(&mut network, Height(2), &proposers);
    for sender in 0..BACKLOG_LENGTH {
        network.submit_entry(ValidatorId(sender % 4), sender, 80);
    }
    network.run_for(ROUND_INTERVAL + SECOND);
    assert_eq!((network.height, network.latencies.len()), (Height(2), 0));
    for node in (0..12).map(ValidatorId) {
        network.send_request(node, LaneRequest::SetFenceHeight(Height(2)));
    }
    set_proposers(&mut network, Height(3), &proposers);
    let fence_time = network.time;
    network.run_for(ROUND_INTERVAL);
    // Less than a round remains if the votes on block 2 were slow.
    let batches = network.nodes[&proposers[0]].batches.values();
    let batches = batches.filter(|(_, batch)| !batch.payload.is_empty());
    let drain_duration = batches.map(|&(time, _)| time - fence_time).max().unwrap();
    assert!(drain_duration < 3 * SECOND, "drain_duration {drain_duration:?}");
    assert_eq!((network.height, network.latencies.len()), (Height(3), BACKLOG_LENGTH as usize));
}

#[test]
fn full_proposer_batch_includes_the_restart_fence_of_a_producer() {
    let mut network = Network::create_unfenced(12);
    let (proposer, producer) =
        (network.list_non_producers()[0], network.schedule.get_terms()[0].producer);
    set_proposers(&mut network, Height(2), &[proposer]);
    let create_heartbeat = |validator, signed_height| {
        let operation = ValidatorOperation::Heartbeat { nonce: [0; 16] };
        let body = ValidatorTransactionBody { validator, signed_height, operation };
        let signature = dervanta_crypto::Ed25519Signature([0; 64]);
        Entry::Validator(Box::new(ValidatorTransaction { body, signature }))
    };
    for sender in 100..3100 {
        network.submit_created_entry(proposer, create_heartbeat(ValidatorId(sender), Height(2)));
    }
    network.run_for(SECOND);
    // Its `signed_height` gives it the longest encoding, which fair queueing alone serves last.
    let fence = create_heartbeat(producer, Height(1 << 21));
    network.submit_created_entry(producer, fence.clone());
    network.run_for(SECOND);
    let batch = network.nodes[&proposer].proposer_batch.as_ref().unwrap();
    assert!(batch.count_entries() < 3000);
    assert!(batch.iter_entries().any(|entry| entry == fence));
}

/// The uplinks carry less than the load, so every entry node times out on every entry.
#[test]
fn recovers_from_slow_uplinks_under_load() {
    let mut network = Network::start(32);
    (network.hedge_count, network.uplink_mbit_per_second) = (4, 2);
    let backlog_ids = network.offer_load(240, 1000, 60 * SECOND);
    (network.forwarded_bytes, network.uplink_mbit_per_second) = (0, 100);
    network.offer_load(240, 1000, 25 * SECOND);
    let ids = network.offer_load(240, 1000, 5 * SECOND);
    let late_count = backlog_ids.iter().filter(|id| !network.latencies.contains_key(id)).count();
    network.run_for(2 * ROUND_INTERVAL);

    let forward_ratio = network.forwarded_bytes / (1000 * network.latencies.len());
    let copy_ratio = network.final_entry_count as f64 / network.latencies.len() as f64;
    let latency = network.compute_p99_latency(&ids);
    println!(
        "late_count {late_count}, forward_ratio {forward_ratio}, copy_ratio {copy_ratio:.2}, latency {latency:?}"
    );
    assert!(late_count == 0 && latency < ROUND_INTERVAL + SECOND / 2);
    // Producers that cannot see each other publish copies, but fewer than one for each entry node.
    assert!(forward_ratio <= 3 && copy_ratio < 2.5);
}

/// A shop sends more bytes than an equal share among the flooding accounts.
#[test]
fn serves_a_busy_account_while_1000_accounts_send_large_transactions() {
    let mut network = Network::start(20);
    let mut ids = Vec::new();
    for step in 0..2000 {
        for index in 0..20 {
            network.submit_entry(ValidatorId(index), 900_000 + (20 * step + index) % 1000, 3000);
        }
        ids.push(network.submit_entry(ValidatorId(step % 20), 1, 80));
        network.run_for(SECOND / 100);
    }
    network.run_for(2 * ROUND_INTERVAL);
    let latency = network.compute_p99_latency(&ids);
    assert!(network.final_bytes > 3 * BLOCK_BYTES, "final_bytes {}", network.final_bytes);
    assert!(latency < ROUND_INTERVAL + SECOND * 3 / 2, "latency {latency:?}");
}
