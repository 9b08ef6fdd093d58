//! Producers that collude with proposers and neighbours, to keep batches or entries from others.

use std::sync::Arc;
use std::time::Duration;

use dervanta_lanes::{Content, LaneKeys, LaneRequest, TermTip};
use dervanta_test_keys::IdentityKeys;
use dervanta_types::*;

use crate::network::{Network, ROUND_INTERVAL, SECOND};
use crate::node::{
    CHAIN_ID, Node, POOR_SENDER, create_entry, create_forged_entry, create_group, sign_batch,
    sign_chain,
};

/// A proposer that gets a batch this much later than the group is incomplete.
const INCLUSION_AGE: Duration = Duration::from_millis(1500);

/// Returns a paused network without producers, a term whose batches the test signs, and a node.
fn prepare_faulty_term(node_count: u32) -> (Network, Term, ValidatorId) {
    let mut network = Network::create_unfenced(node_count);
    let (term, node) = (network.schedule.get_terms()[0], network.list_non_producers()[0]);
    network.nodes.get_mut(&term.producer).unwrap().is_silent = true;
    network.is_paused = true;
    network.run_for(SECOND);
    (network, term, node)
}

fn push_batches<'a>(
    network: &mut Network,
    term: &Term,
    node: ValidatorId,
    batches: impl IntoIterator<Item = &'a Arc<LaneBatch>>,
) {
    for batch in batches {
        network.inject_message(term.producer, node, Content::Push(batch.clone()));
    }
}

/// Has `node` fetch `segment`, and delivers `batches`, newest first.
fn deliver_segment(
    network: &mut Network,
    node: ValidatorId,
    segment: LaneSegment,
    is_chosen: bool,
    batches: &[Arc<LaneBatch>],
) {
    let term = *network.schedule.get_term(segment.term).unwrap();
    let (segments, holders) = (vec![segment], Vec::new());
    network.send_request(node, LaneRequest::FetchSegments { segments, holders, is_chosen });
    push_batches(network, &term, node, batches.iter().rev());
    network.run_for(SECOND / 2);
}

/// A proposal can name batches that no node holds, since restarts lose them and proposers can lie.
#[test]
fn segment_that_no_node_holds_does_not_starve_the_fetch_of_a_chosen_block() {
    let mut network = Network::create_unfenced(4);
    network.is_paused = true;
    let [lost_term, term] = [0, 1].map(|index| network.schedule.get_terms()[index]);
    let [requester, holder] = [1, 2].map(|offset| ValidatorId((term.producer.0 + offset) % 4));
    network.nodes.get_mut(&term.producer).unwrap().is_silent = true;
    let [lost_batches, batches] = [lost_term, term].map(|term| sign_chain(&term, 1, 200, 80));
    let fetch_batches = |network: &mut Network, batches: &[Arc<LaneBatch>], is_chosen| {
        let (segments, holders) = (vec![LaneSegment::from_batches(batches).unwrap()], vec![holder]);
        network
            .send_request(requester, LaneRequest::FetchSegments { segments, holders, is_chosen });
    };
    fetch_batches(&mut network, &lost_batches, false);
    network.run_for(60 * SECOND);

    network.nodes.get_mut(&holder).unwrap().is_silent = true;
    push_batches(&mut network, &term, holder, &batches[..8]);
    network.run_for(SECOND);
    network.nodes.get_mut(&holder).unwrap().is_silent = false;
    fetch_batches(&mut network, &batches[..8], true);
    network.run_for(15 * SECOND);
    assert_eq!(network.nodes[&requester].batches.len(), 8);
}

/// Returns the longest time from `holder` verifying one of `batches` until 96% of the correct nodes
/// have.
fn measure_lag(network: &Network, holder: ValidatorId, batches: &[Arc<LaneBatch>]) -> Duration {
    let lags = batches.iter().map(|batch| {
        let id = batch.header.compute_id();
        let get_time = |node: &Node| node.batches.get(&id).map_or(Duration::MAX, |&(time, _)| time);
        let mut times =
            Vec::from_iter(network.nodes.values().filter(|node| !node.is_silent).map(get_time));
        times.sort_unstable();
        times[times.len() * 96 / 100].saturating_sub(get_time(&network.nodes[&holder]))
    });
    let lag = lags.max().unwrap();
    println!("lag {lag:?}");
    lag
}

/// Gives `batches` to 4 nodes at once, and returns the lag of the others.
fn measure_burst_lag(network: &mut Network, term: &Term, batches: &[Arc<LaneBatch>]) -> Duration {
    let mut members = network.list_non_producers();
    members.retain(|id| !network.nodes[id].is_silent);
    members[..4].iter().for_each(|&member| push_batches(network, term, member, batches));
    network.run_for(10 * SECOND);
    measure_lag(network, members[0], batches)
}

#[test]
fn burst_of_small_batches_for_the_group_spreads_within_the_inclusion_age() {
    let (mut network, term, _) = prepare_faulty_term(100);
    assert!(measure_burst_lag(&mut network, &term, &sign_chain(&term, 1, 250, 80)) < INCLUSION_AGE);
}

#[test]
fn burst_of_large_batches_for_the_group_spreads_within_the_inclusion_age() {
    let (mut network, term, _) = prepare_faulty_term(100);
    assert!(
        measure_burst_lag(&mut network, &term, &sign_chain(&term, 1, 20, 125_000)) < INCLUSION_AGE
    );
}

#[test]
fn batches_beyond_a_gap_do_not_slow_the_pulls_that_fill_it() {
    let (mut network, term, _) = prepare_faulty_term(100);
    let mut batches = sign_chain(&term, 1, 100, 80);
    for sequence in 100..143 {
        let previous_id = batches.last().unwrap().header.compute_id();
        batches.push(sign_batch(&term, sequence, previous_id, vec![create_entry(1, 0, 125_000)]));
    }
    for node in network.list_non_producers().split_off(4) {
        push_batches(&mut network, &term, node, &batches[101..]);
    }
    assert!(measure_burst_lag(&mut network, &term, &batches[..100]) < INCLUSION_AGE);
}

/// Faulty neighbours advertise batches that do not exist yet, and deliver each after its push.
#[test]
fn duplicates_from_faulty_neighbours_do_not_delay_pulls_from_correct_holders() {
    let (mut network, term, _) = prepare_faulty_term(100);
    let (other_term, mut links) = (network.schedule.get_terms()[1], Vec::new());
    for faulty_id in network.silence_faulty_nodes() {
        links.extend(
            network.topology.list_mesh_peers(faulty_id).into_iter().map(|id| (faulty_id, id)),
        );
    }
    for (index, batch) in sign_chain(&other_term, 1, 40, 80).into_iter().enumerate() {
        let tip =
            TermTip { term: other_term.id, sequence: batch.header.sequence, id_prefix: [0; 8] };
        links.iter().for_each(|&(faulty_id, id)| network.inject_tips(faulty_id, id, vec![tip]));
        network.run_for(SECOND * 9 / 2);
        (0..100).for_each(|id| push_batches(&mut network, &other_term, ValidatorId(id), [&batch]));
        let duplicate = [Content::Push, Content::Response][index % 2](batch);
        links.rotate_left(17);
        links
            .iter()
            .for_each(|&(faulty_id, id)| network.inject_message(faulty_id, id, duplicate.clone()));
    }
    assert!(measure_burst_lag(&mut network, &term, &sign_chain(&term, 1, 1, 80)) < INCLUSION_AGE);
}

#[test]
fn batch_for_the_group_spreads_within_the_inclusion_age() {
    let (mut network, term, _) = prepare_faulty_term(100);
    network.silence_faulty_nodes();
    assert!(measure_burst_lag(&mut network, &term, &sign_chain(&term, 1, 1, 80)) < INCLUSION_AGE);
}

/// Without the proof, members would expect batches of which this proposer takes no more.
#[test]
fn node_whose_branch_ends_at_a_false_link_obtains_the_proof() {
    let (mut network, term, node) = prepare_faulty_term(20);
    let batches = sign_chain(&term, 1, 3, 80);
    let false_batch = sign_batch(&term, 1, LaneBatchId([9; 32]), Vec::new());
    push_batches(&mut network, &term, node, [&batches[0], &false_batch]);
    network.run_for(SECOND);
    assert!(network.nodes[&node].equivocated_terms.is_empty());
    for id in (0..20).map(ValidatorId).filter(|&id| id != node) {
        push_batches(&mut network, &term, id, &batches);
    }
    network.run_for(INCLUSION_AGE);
    assert!(network.nodes.values().all(|node| node.evidence.len() == 1));
}

/// Every later view may have to repeat a prepared block, so a node that refused it would never vote.
#[test]
fn fetches_a_chosen_block_after_other_proposals_have_used_up_the_capacity() {
    let (mut network, term, node) = prepare_faulty_term(20);
    network.nodes.get_mut(&node).unwrap().is_silent = true;
    for (sender, is_chosen, is_expected) in
        [(1, false, true), (2, false, true), (3, false, false), (3, true, true)]
    {
        let batches = sign_chain(&term, sender, if is_chosen { 160 } else { 40 }, 125_000);
        let segment = LaneSegment::from_batches(&batches).unwrap();
        deliver_segment(&mut network, node, segment, is_chosen, &batches);
        assert_eq!(network.nodes[&node].batches.contains_key(&segment.tip_id), is_expected);
    }
}

#[test]
fn stores_no_more_than_the_size_of_a_segment_and_only_until_the_next_block() {
    let (mut network, term, node) = prepare_faulty_term(20);
    network.is_paused = false;
    let batches = sign_chain(&term, 1, 340, 125_000);
    let weight = 50 * batches[0].header.get_size_bytes();
    let segment = LaneSegment { weight, ..LaneSegment::from_batches(&batches).unwrap() };
    let count_stored = || batches.iter().filter(|batch| Arc::strong_count(batch) > 1).count();
    deliver_segment(&mut network, node, segment, false, &batches[260..]);
    assert_eq!(count_stored(), 50);
    network.run_for(ROUND_INTERVAL);
    assert_eq!(count_stored(), 0);
}

/// No block can hold the batch, so it must not count as covering its entries.
#[test]
fn does_not_report_a_batch_that_a_segment_names_at_another_sequence_number() {
    let (mut network, term, node) = prepare_faulty_term(20);
    for sequence in [5, u32::MAX] {
        let batches =
            [sign_batch(&term, sequence, LaneBatchId::ZERO, vec![create_entry(1, 0, 80)])];
        let segment =
            LaneSegment { first_sequence: 0, ..LaneSegment::from_batches(&batches).unwrap() };
        deliver_segment(&mut network, node, segment, false, &batches);
    }
    assert!(network.nodes[&node].batches.is_empty());
}

#[test]
fn batch_of_a_term_that_has_not_started_keeps_no_entry_out_of_the_next_block() {
    let mut network = Network::start(20);
    let term = loop {
        network.run_for(ROUND_INTERVAL);
        let mut terms = network.schedule.get_terms().iter();
        if let Some(&term) = terms.find(|term| term.id.start_height > network.height) {
            break term;
        }
    };
    let (node, batches) = (network.list_non_producers()[0], sign_chain(&term, 1, 1, 80));
    push_batches(&mut network, &term, node, &batches);
    network.run_for(SECOND);
    let id = network.submit_entry(node, 1, 80);
    network.run_for(SECOND);
    let batches = network.nodes[&node].batches.values().map(|(_, batch)| batch);
    let entries = batches.flat_map(|batch| batch.payload.iter_entries());
    assert_eq!(entries.filter(|entry| entry.compute_id(&CHAIN_ID) == id).count(), 2);
}

#[test]
fn producer_takes_an_entry_again_after_the_lane_that_covered_it_equivocates() {
    let (mut network, term, node) = prepare_faulty_term(20);
    let (target, batches) = (network.schedule.get_terms()[1].producer, sign_chain(&term, 1, 1, 80));
    let entries = Vec::from_iter(batches[0].payload.iter_entries());
    let forward = Content::Forward {
        target,
        relay_count: 0,
        check_height: Height(0),
        entries: entries.clone(),
    };
    network.send_request(target, LaneRequest::SetFenceHeight(Height(1)));
    network.inject_message(node, target, forward.clone());
    push_batches(&mut network, &term, target, &batches);
    network.run_for(SECOND);
    push_batches(&mut network, &term, target, &sign_chain(&term, 2, 1, 80));
    network.inject_message(node, target, forward);
    network.run_for(SECOND);
    let published = network.nodes[&target].list_pending_batches(&network.schedule.get_terms()[1]);
    assert!(published.iter().any(|batch| batch.payload.iter_entries().eq(entries.clone())));
}

#[test]
fn producer_of_an_invalid_batch_loses_its_term_after_four_heights() {
    let (mut network, term, node) = prepare_faulty_term(20);
    network.is_paused = false;
    let invalid_batch = sign_batch(&term, 0, LaneBatchId::ZERO, vec![create_forged_entry()]);
    let next_batch = sign_batch(&term, 1, invalid_batch.header.compute_id(), Vec::new());
    push_batches(&mut network, &term, node, [&invalid_batch, &next_batch]);
    network.run_for(4 * ROUND_INTERVAL);
    let ended_term = network.schedule.get_term(term.id).unwrap();
    assert!(term.is_active(network.height) && !ended_term.is_active(network.height));
    assert_eq!(ended_term.final_batch_count, 0);
}

/// The next block can hold the batch, so its second verification must not wait for that block.
#[test]
fn verifies_a_batch_again_if_a_block_executes_before_its_failed_verdict() {
    let (mut network, term, node) = prepare_faulty_term(20);
    (network.is_paused, network.sender_creation_height) = (false, Height(2));
    network.entry_verification_time = 2 * SECOND;
    network.run_for(ROUND_INTERVAL - SECOND * 3 / 2);
    let batch = sign_batch(&term, 0, LaneBatchId::ZERO, vec![create_entry(1, 0, 80)]);
    push_batches(&mut network, &term, node, [&batch]);
    network.run_for(SECOND * 5 / 4);
    assert_eq!(network.height, Height(1));
    assert_eq!(network.nodes[&node].verification_count, 1);
    network.is_paused = true;
    network.run_for(4 * ROUND_INTERVAL);
    assert_eq!(network.height, Height(2));
    assert!(network.nodes[&node].batches.contains_key(&batch.header.compute_id()));
}

/// Seven correct producers publish only unpaid entries here, so that must not end a term.
#[test]
fn one_balance_pays_for_at_most_one_entry_in_each_lane() {
    let mut network = Network::start(20);
    let peer = network.list_non_producers()[0];
    for (index, term) in network.schedule.get_terms().to_vec().into_iter().enumerate() {
        let entries =
            (0..10).map(|salt| create_entry(POOR_SENDER, 10 * index + salt, 80)).collect();
        let target = term.producer;
        network.inject_message(
            peer,
            target,
            Content::Forward { target, relay_count: 0, check_height: Height(0), entries },
        );
    }
    network.run_for(ROUND_INTERVAL);
    assert_eq!(network.final_entry_count, LANE_COUNT);
}

#[test]
fn takes_a_batch_that_omits_its_surcharge_only_after_a_block_of_an_earlier_version() {
    for (surcharge, has_weights, is_accepted) in [
        (128, true, true),
        (0, true, false),
        (127, true, false),
        (129, true, false),
        (0, false, true),
    ] {
        let (mut network, term, node) = prepare_faulty_term(12);
        network.set_weights(has_weights);
        let batch = sign_batch(&term, 0, LaneBatchId::ZERO, vec![create_group(1, 0, Height(60))]);
        let mut batch = LaneBatch::clone(&batch);
        batch.header.payload.surcharge = surcharge;
        let id = batch.header.compute_id();
        batch.signature = IdentityKeys(term.producer)
            .sign_payload(LANE_BATCH_NAMESPACE, &id.compute_payload(&CHAIN_ID));
        push_batches(&mut network, &term, node, [&Arc::new(batch)]);
        network.run_for(2 * SECOND);
        assert_eq!(network.nodes[&node].batches.contains_key(&id), is_accepted, "{surcharge}");
    }
}

/// A batch covers its entries before its verification. These can never be verified.
#[test]
fn repeated_unverifiable_batches_delay_an_entry_only_once() {
    for has_forgery in [true, false] {
        let mut network = Network::start(20);
        network.is_paused = true;
        let (entry, nodes) = (create_entry(1, 0, 80), network.list_non_producers());
        let mut previous_id = LaneBatchId::ZERO;
        let id = TermId::from_standby_producer(nodes[1], network.height);
        let term = Term::create_standby(&network.parameters, id).unwrap();
        let segment = LaneSegment::from_batches(&sign_chain(&term, 2, 1, 80)).unwrap();
        for node in (0..20).map(ValidatorId) {
            let (segments, holders) = (vec![segment], Vec::new());
            network.send_request(
                node,
                LaneRequest::FetchSegments { segments, holders, is_chosen: false },
            );
        }
        for sequence in 0..24 {
            let entries = [entry.clone()].into_iter().chain(has_forgery.then(create_forged_entry));
            let mut batch =
                LaneBatch::clone(&sign_batch(&term, sequence, previous_id, entries.collect()));
            batch.header.check_height = Height(if has_forgery { 1 } else { 99 });
            previous_id = batch.header.compute_id();
            batch.signature = IdentityKeys(term.producer)
                .sign_payload(LANE_BATCH_NAMESPACE, &previous_id.compute_payload(&CHAIN_ID));
            let batch = Arc::new(batch);
            (0..20).for_each(|node| push_batches(&mut network, &term, ValidatorId(node), [&batch]));
            if sequence == 0 {
                network.submit_created_entry(nodes[0], entry.clone());
            }
            network.run_for(SECOND * 101 / 700);
        }
        let mut batches = network.nodes[&nodes[0]].batches.values();
        assert!(batches.any(|(_, batch)| batch.payload.iter_entries().any(|held| held == entry)));
    }
}
