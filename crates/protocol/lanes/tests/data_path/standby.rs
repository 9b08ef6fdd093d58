//! Standby terms open only while they are needed, and faulty validators cannot multiply them.

use std::collections::BTreeSet;

use dervanta_lanes::{Content, LaneKeys};
use dervanta_test_keys::IdentityKeys;
use dervanta_types::encoding::hash_value;
use dervanta_types::*;

use crate::clients::{Clients, SHORT_ROUND};
use crate::network::{Network, ROUND_INTERVAL, SECOND, get_epoch_randomness};
use crate::node::{CHAIN_ID, create_entry, sign_chain};

/// Returns the ticket that `signer` signs for the standby term of `producer` from `height`.
fn sign_ticket(signer: u32, producer: u32, height: u64, epoch: u64) -> Content {
    let id = TermId::from_standby_producer(ValidatorId(producer), Height(height));
    let message =
        hash_value("dervanta/standby-ticket", &(CHAIN_ID, id, get_epoch_randomness(epoch)));
    Content::StandbyTicket(id, IdentityKeys(ValidatorId(signer)).sign_ticket(&message))
}

fn list_standby_terms(network: &Network, node: ValidatorId) -> Vec<TermId> {
    let terms = network.nodes[&node].data_path.get_tip().schedule.get_terms().iter();
    terms.map(|term| term.id).filter(TermId::is_standby).collect()
}

#[test]
fn opens_no_standby_term_while_idle_or_loaded_lanes_change_their_producers() {
    let mut network = Network::start(20);
    network.run_for(70 * SECOND);
    network.offer_load(20, 80, 30 * SECOND);
    assert_eq!(network.standby_terms, []);
}

#[test]
fn standby_terms_carry_the_load_until_the_scheduled_lanes_recover() {
    let mut network = Network::start(64);
    for term in network.schedule.get_terms() {
        network.nodes.get_mut(&term.producer).unwrap().is_silent = true;
    }
    let ids = network.offer_load(150, 2000, 15 * SECOND);
    network.nodes.values_mut().for_each(|node| node.is_silent = false);
    let recovery_time = network.time;
    network.offer_load(20, 80, 40 * SECOND);
    let latency = network.compute_p99_latency(&ids);
    assert!(latency < ROUND_INTERVAL + 2 * SECOND, "latency {latency:?}");
    assert!(network.standby_terms.last().unwrap().0 < recovery_time + 30 * SECOND);
}

#[test]
fn accepts_only_the_recent_tickets_that_qualify() {
    let mut network = Network::start(200);
    let node = ValidatorId(0);
    let peer = *network.topology.list_mesh_peers(node).first().unwrap();
    for (producer, height) in (0..60).flat_map(|producer| [(producer, 1), (producer, 3)]) {
        network.inject_message(peer, node, sign_ticket(producer, producer, height, 0));
    }
    network.run_for(SECOND);
    let terms = list_standby_terms(&network, node);
    // 16 of 200 tickets qualify on average.
    assert!((1..=10).contains(&terms.len()), "terms {terms:?}");
    assert!(terms.iter().all(|term| term.start_height == Height(1)));
    assert!(network.nodes.keys().all(|&other| list_standby_terms(&network, other) == terms));
}

/// Otherwise a faulty validator could choose a key whose tickets qualify at many heights.
#[test]
fn ticket_is_valid_only_with_the_randomness_of_its_epoch() {
    for (height_offset, epoch_offset) in
        [-1, 0, 1].into_iter().flat_map(|offset| [(offset, 0), (offset, 1)])
    {
        let mut network = Network::start(8);
        network.parameters.epoch_length = 1;
        network.run_for(3 * ROUND_INTERVAL);
        network.is_paused = true;
        network.run_for(SECOND);
        let (node, height) =
            (ValidatorId(0), network.height.0.saturating_add_signed(height_offset));
        let peer = *network.topology.list_mesh_peers(node).first().unwrap();
        network.inject_message(peer, node, sign_ticket(2, 2, height, height + 1 + epoch_offset));
        network.run_for(SECOND);
        assert_eq!(list_standby_terms(&network, node).len(), usize::from(epoch_offset == 0));
        assert_eq!(network.nodes[&node].banned_peers.is_empty(), epoch_offset == 0);
    }
}

#[test]
fn bans_a_peer_that_sends_a_forged_ticket() {
    let mut network = Network::start(8);
    let node = ValidatorId(0);
    let peer = *network.topology.list_mesh_peers(node).first().unwrap();
    network.inject_message(peer, node, sign_ticket(1, 2, 1, 0));
    network.run_for(SECOND);
    assert_eq!(network.nodes[&node].banned_peers, [peer].into());
    assert_eq!(list_standby_terms(&network, node), []);
}

#[test]
fn opens_no_standby_term_while_half_of_the_lanes_work() {
    let mut network = Network::start(32);
    for term in &network.schedule.get_terms()[..LANE_COUNT / 2] {
        network.nodes.get_mut(&term.producer).unwrap().is_silent = true;
    }
    let ids = network.offer_load(50, 80, 2 * ROUND_INTERVAL);
    network.run_for(2 * ROUND_INTERVAL);
    assert_eq!((network.standby_terms.len(), network.latencies.len()), (0, ids.len()));
}

/// Each faulty validator reveals every ticket that qualifies, and publishes a batch in its term.
#[test]
fn liars_open_only_their_own_share_of_standby_terms() {
    const HEIGHT_COUNT: usize = 8;
    let mut network = Network::start(60);
    let liars = network.list_non_producers()[..18].to_vec();
    let mut term_ids = BTreeSet::new();
    for _ in 0..HEIGHT_COUNT {
        let height = network.height;
        for _ in 0..5 {
            for &liar in &liars {
                let id = TermId::from_standby_producer(liar, height);
                let term = Term::create_standby(&network.parameters, id).unwrap();
                for peer in network.topology.list_mesh_peers(liar) {
                    network.inject_message(liar, peer, sign_ticket(liar.0, liar.0, height.0, 0));
                    network.inject_message(
                        liar,
                        peer,
                        Content::Push(sign_chain(&term, 1, 1, 80).remove(0)),
                    );
                }
            }
            network.offer_load(20, 80, SECOND);
            term_ids.extend(list_standby_terms(&network, liars[0]));
        }
    }
    assert_eq!(network.standby_terms, []);
    // 30% of the 16 tickets of a height are 4.8.
    assert!((HEIGHT_COUNT..7 * HEIGHT_COUNT).contains(&term_ids.len()), "{} terms", term_ids.len());
}

/// A ticket counts as outdated while the tip's block is old, which a catch-up or a clock step ends.
/// The data path asserts that the sequence numbers of its own batches are consecutive.
#[test]
fn producer_never_begins_a_term_again_after_its_ticket_was_outdated() {
    let mut network = Clients::start(48, SHORT_ROUND, 100).network;
    let silent_ids = Vec::from_iter(network.list_non_producers().into_iter().take(4));
    silent_ids.iter().for_each(|id| network.nodes.get_mut(id).unwrap().is_silent = true);
    for step_index in 0..400 {
        let terms = network.schedule.get_scheduled_terms().iter();
        let terms = terms.filter(|term| term.is_active(network.height));
        network.pause_nodes(terms.map(|term| term.producer).collect(), SECOND / 10);
        network.clock_offset = step_index % 2 * 4 * SECOND;
        for &target in &silent_ids {
            let mut transaction = create_entry(step_index, 0, 80).into_transaction().unwrap();
            transaction.body.expiry = Height(network.height.0 + 50);
            let (entries, check_height) = (vec![Entry::Account(transaction)], Height(0));
            let forward = Content::Forward { target, relay_count: 0, check_height, entries };
            network.inject_message(ValidatorId((target.0 + 1) % 48), target, forward);
        }
        network.run_for(SECOND / 10);
    }
    let has_published = |id: &ValidatorId| {
        let mut batches = network.nodes[id].batches.values();
        batches.any(|(_, batch)| batch.header.term.get_standby_producer() == Some(*id))
    };
    assert!(silent_ids.iter().any(has_published), "no silent node has used a standby term");
}
