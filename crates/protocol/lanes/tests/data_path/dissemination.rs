//! Batches reach every correct node quickly and about once, whatever the faulty nodes do.

use std::collections::BTreeMap;
use std::time::Duration;

use dervanta_lanes::{Content, LaneRequest, Topology};
use dervanta_overlay::FIRST_GUEST_ID;
use dervanta_types::*;

use crate::network::{Network, ROUND_INTERVAL, SECOND, compute_p99};
use crate::node::{create_entry, create_forged_entry, sign_batch};

/// Offers `kilobyte_rate` for 10 s. Returns the p99 time from a batch's publication until 96% of
/// the correct nodes hold it, and the bytes that those receive for each final byte.
fn measure_dissemination(network: &mut Network, kilobyte_rate: u32) -> (Duration, f64) {
    // A report then shows when a node holds the batch.
    network.clock_offset = ROUND_INTERVAL;
    let (start_time, start_bytes) = (network.time, network.final_bytes);
    network.nodes.values_mut().for_each(|node| node.received_bytes = 0);
    let ids = network.offer_load(kilobyte_rate, 1000, 10 * SECOND);
    let end_time = network.time;
    network.run_for(3 * ROUND_INTERVAL);
    assert!(ids.iter().all(|id| network.latencies.contains_key(id)));
    assert!(network.nodes.values().all(|node| node.banned_peers.is_empty()));

    let nodes: Vec<_> = network.nodes.values().filter(|node| !node.is_silent).collect();
    let mut times = BTreeMap::<_, Vec<_>>::new();
    for (id, (time, _)) in nodes.iter().flat_map(|node| &node.batches) {
        times.entry(id).or_default().push(*time);
    }
    times.values_mut().for_each(|times| times.sort_unstable());
    let spread = compute_p99(
        (times.values().filter(|times| (start_time..end_time).contains(&times[0])))
            .map(|times| times[nodes.len() * 96 / 100] - times[0]),
    );
    let received_bytes: usize = nodes.iter().map(|node| node.received_bytes).sum();
    let ratio = received_bytes as f64 / (nodes.len() * (network.final_bytes - start_bytes)) as f64;
    println!(
        "spread {spread:?}, ratio {ratio:.2}, latency {:?}",
        network.compute_p99_latency(&ids)
    );
    (spread, ratio)
}

#[test]
fn spreads_whole_batches() {
    let (spread, ratio) = measure_dissemination(&mut Network::start(200), 230);
    assert!(spread < SECOND * 4 / 10 && ratio < 1.3, "spread {spread:?}, ratio {ratio}");
}

#[test]
fn spreads_striped_batches() {
    let (spread, ratio) = measure_dissemination(&mut Network::start(200), 920);
    assert!(spread < SECOND * 4 / 10 && ratio < 1.3, "spread {spread:?}, ratio {ratio}");
}

#[test]
fn verifies_many_batches_together_and_omits_none_from_a_proposal() {
    let [(deferred_count, deferred_latency), (immediate_count, immediate_latency)] =
        [Duration::ZERO, ROUND_INTERVAL].map(|clock_offset| {
            let mut network = Network::start(40);
            network.clock_offset = clock_offset;
            let ids = Vec::from_iter((0..2000).map(|sender| {
                network.run_for(SECOND / 100);
                network.submit_entry(ValidatorId(sender % 4), sender, 80)
            }));
            network.run_for(2 * ROUND_INTERVAL);
            let counts = network.nodes.values().map(|node| node.verification_count);
            let total_latency: Duration = ids.iter().map(|id| network.latencies[id]).sum();
            (counts.sum::<usize>(), total_latency / ids.len() as u32)
        });
    println!(
        "{deferred_count} and {immediate_count} verifications, {deferred_latency:?} and {immediate_latency:?}"
    );
    assert!(deferred_count < immediate_count / 3);
    assert!(deferred_latency < immediate_latency + SECOND / 50);
}

fn withhold_and_take_subscriptions(node_count: u32, kilobyte_rate: u32) {
    let mut network = Network::start(node_count);
    for faulty_id in network.silence_faulty_nodes() {
        for peer in network.topology.list_mesh_peers(faulty_id) {
            network.inject_message(faulty_id, peer, Content::Subscription(u8::MAX));
        }
    }
    let (spread, ratio) = measure_dissemination(&mut network, kilobyte_rate);
    assert!(spread < SECOND * 3 / 2 && ratio < 2.0, "spread {spread:?}, ratio {ratio}");
}

#[test]
fn survives_relays_that_withhold_and_take_subscriptions() {
    withhold_and_take_subscriptions(200, 920);
}

#[test]
#[ignore = "takes minutes"]
fn survives_such_relays_among_10000_validators() {
    withhold_and_take_subscriptions(10_000, 230);
}

/// Every neighbour advertises each batch long before its push arrives.
#[test]
fn slow_pushes_do_not_multiply_traffic() {
    let mut network = Network::start(100);
    network.push_delay = SECOND / 2;
    let (_, ratio) = measure_dissemination(&mut network, 230);
    assert!(ratio < 1.5, "ratio {ratio}");

    network.push_delay = Duration::ZERO;
    network.run_for(ROUND_INTERVAL);
    let (spread, _) = measure_dissemination(&mut network, 230);
    assert!(spread < SECOND / 2, "spread {spread:?}");
}

#[test]
fn serves_an_observer_while_guests_hold_every_subscription() {
    let mut network = Network::start(40);
    let (observer, sources) = (FIRST_GUEST_ID, (0..4).map(ValidatorId));
    for guest in (0..=16).rev().map(|index| ValidatorId(observer.0 + index)) {
        network.start_node(guest);
        for source in sources.clone() {
            network.connect_nodes(guest, source);
            network.inject_message(
                guest,
                source,
                Content::Subscription(u8::from(guest != observer)),
            );
        }
    }
    network.send_request(observer, LaneRequest::SetSources(sources.collect()));
    network.run_for(SECOND);
    let id = network.submit_entry(observer, 1, 80);
    network.run_for(ROUND_INTERVAL);
    assert!(network.latencies.contains_key(&id));
    assert_eq!(network.final_entry_count, 1);
}

#[test]
fn proves_an_equivocation_and_fetches_either_branch() {
    let mut network = Network::create_unfenced(40);
    let term = network.schedule.get_terms()[0];
    network.nodes.get_mut(&term.producer).unwrap().is_silent = true;
    let branches = [1, 5].map(|offset| {
        let first = sign_batch(&term, 0, LaneBatchId::ZERO, vec![create_entry(offset, 0, 80)]);
        let second = sign_batch(&term, 1, first.header.compute_id(), Vec::new());
        (ValidatorId((term.producer.0 + offset) % 40), [first, second])
    });
    for (holder, batches) in &branches {
        for batch in batches {
            network.inject_message(term.producer, *holder, Content::Push(batch.clone()));
        }
    }
    network.run_for(SECOND * 3 / 2);
    for node in network.nodes.values() {
        assert!(node.equivocated_terms.contains(&term.id));
        assert!(node.evidence.iter().map(|evidence| evidence.offender).eq([term.producer]));
    }

    for (holder, batches) in branches {
        let segment = LaneSegment::from_batches(&batches).unwrap();
        for id in (0..40).map(ValidatorId).filter(|&id| id != holder) {
            network.connect_nodes(id, holder);
            network.send_request(
                id,
                LaneRequest::FetchSegments {
                    segments: vec![segment],
                    holders: vec![holder],
                    is_chosen: false,
                },
            );
        }
        network.run_for(SECOND / 2);
        for node in network.nodes.values().filter(|node| !node.is_silent) {
            assert!(node.batches.contains_key(&segment.tip_id) && node.banned_peers.is_empty());
        }
    }
}

#[test]
fn ends_a_lane_at_an_invalid_batch_without_banning_relays() {
    let mut network = Network::create_unfenced(20);
    let term = network.schedule.get_terms()[0];
    let mut previous_id = LaneBatchId::ZERO;
    for (sequence, entries) in (0..).zip([vec![], vec![create_forged_entry()], vec![]]) {
        let batch = sign_batch(&term, sequence, previous_id, entries);
        previous_id = batch.header.compute_id();
        network.inject_message(
            term.producer,
            ValidatorId((term.producer.0 + 1) % 20),
            Content::Push(batch),
        );
    }
    network.run_for(3 * SECOND);
    assert!(
        network.nodes.values().all(|node| node.batches.len() == 1 && node.banned_peers.is_empty())
    );
}

#[test]
fn bans_a_relay_that_forges_a_batch() {
    let mut network = Network::create_unfenced(20);
    let term = network.schedule.get_terms()[0];
    let [relay, recipient] = [1, 2].map(|offset| ValidatorId((term.producer.0 + offset) % 20));
    let batch = sign_batch(&Term { producer: relay, ..term }, 0, LaneBatchId::ZERO, Vec::new());
    network.inject_message(relay, recipient, Content::Push(batch));
    network.run_for(SECOND);
    assert!(network.nodes[&recipient].batches.is_empty());
    assert_eq!(network.nodes[&recipient].banned_peers, [relay].into());
}

/// While nobody answers, the estimated response times of all holders reach their limit.
#[test]
fn asks_every_holder_after_a_long_outage() {
    let mut network = Network::create_unfenced(8);
    let term = network.schedule.get_terms()[0];
    let mut ids = (0..8).map(ValidatorId).filter(|&id| id != term.producer);
    let [liar, holder, requester] = std::array::from_fn(|_| ids.next().unwrap());
    network.is_paused = true;
    network.nodes.iter_mut().for_each(|(&id, node)| node.is_silent = id != requester);
    let batch = sign_batch(&term, 0, LaneBatchId::ZERO, Vec::new());
    let segments = vec![LaneSegment::from_batches(std::slice::from_ref(&batch)).unwrap()];
    network.inject_message(term.producer, holder, Content::Push(batch));
    network.send_request(
        requester,
        LaneRequest::FetchSegments { segments, holders: vec![liar, holder], is_chosen: false },
    );
    network.run_for(200 * SECOND);

    network.nodes.get_mut(&holder).unwrap().is_silent = false;
    network.run_for(70 * SECOND);
    assert_eq!(network.nodes[&requester].batches.len(), 1);
}

#[test]
fn validators_that_become_incapable_leave_the_inner_positions_of_trees() {
    let mut network = Network::start(200);
    network.offer_load(230, 1000, 2 * SECOND);
    let ids = Vec::from_iter(network.list_non_producers().into_iter().step_by(3));
    let members = network.topology.get_members().to_vec();
    network.topology =
        Topology::with_candidates(members, RoleCandidates::new(Vec::new(), ids.clone())).into();
    network.offer_load(230, 1000, 12 * SECOND);
    network.nodes.values_mut().for_each(|node| node.sent_bytes = 0);
    let (spread, ratio) = measure_dissemination(&mut network, 230);
    assert!(spread < SECOND * 4 / 10 && ratio < 1.3, "spread {spread:?}, ratio {ratio}");
    let sent_bytes: usize = ids.iter().map(|id| network.nodes[id].sent_bytes).sum();
    let received_bytes: usize = ids.iter().map(|id| network.nodes[id].received_bytes).sum();
    assert!(4 * sent_bytes < received_bytes, "sent {sent_bytes} of {received_bytes} bytes");
}
