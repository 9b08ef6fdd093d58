//! Faulty producers that exceed or lower the capacity of the lanes.

use std::sync::Arc;
use std::time::Duration;

use dervanta_lanes::{Content, LaneKeys, LaneRequest};
use dervanta_test_keys::IdentityKeys;
use dervanta_types::*;

use crate::capacity::{find_longest_height, start_busy_nodes_with_seed};
use crate::clients::ENTRY_BYTES;
use crate::network::{Network, ROUND_INTERVAL, SECOND, get_default_seed};
use crate::node::{CHAIN_ID, create_entry, sign_batch};

const BATCHES_PER_SECOND: u32 = 4;

/// A scheduled term whose producer is silent, and whose batches the test signs.
struct FaultyLane {
    term: Term,
    last_header: LaneBatchHeader,
    batches: Vec<Arc<LaneBatch>>,
}

impl FaultyLane {
    /// Silences the producers of the first `lane_count` lanes, and continues their chains of batches.
    fn create_lanes(network: &mut Network, lane_count: usize) -> Vec<Self> {
        let terms = network.schedule.get_terms()[..lane_count].to_vec();
        for term in &terms {
            network.nodes.get_mut(&term.producer).unwrap().is_silent = true;
        }
        network.run_for(SECOND / 2);
        let create_lane = |term: Term| {
            let nodes = network.nodes.values().filter(|node| !node.is_silent);
            let headers = nodes.flat_map(|node| node.batches.values()).map(|held| &held.1.header);
            let headers = headers.filter(|header| header.term == term.id);
            Self {
                term,
                last_header: *headers.max_by_key(|header| header.sequence).unwrap(),
                batches: Vec::new(),
            }
        };
        terms.into_iter().map(create_lane).collect()
    }

    fn count_pending_batches(&self, network: &Network) -> u32 {
        let term = network.schedule.get_term(self.term.id).expect("the faulty term has ended");
        self.last_header.sequence + 1 - term.final_batch_count
    }

    /// Has every node fetch the batches that are not final, as for a proposal that names them.
    fn propose_batches(&self, network: &mut Network) {
        let pending_count = self.count_pending_batches(network) as usize;
        let batches = &self.batches[self.batches.len().saturating_sub(pending_count)..];
        for id in (0..network.nodes.len() as u32).map(ValidatorId) {
            let (segments, holders) =
                (Vec::from_iter(LaneSegment::from_batches(batches)), Vec::new());
            network.send_request(
                id,
                LaneRequest::FetchSegments { segments, holders, is_chosen: false },
            );
        }
    }

    /// Pushes a valid batch of `entry_count` new entries to every correct node.
    fn publish_batch(&mut self, network: &mut Network, entry_count: u32, has_backlog: bool) {
        let (term, sequence) = (self.term, self.last_header.sequence + 1);
        let salt = (sequence as usize + 1) * LANE_COUNT + term.id.lane as usize;
        let entries = (0..entry_count).map(|sender| create_entry(sender, salt, ENTRY_BYTES));
        let batch = sign_batch(&term, sequence, self.last_header.compute_id(), entries.collect());
        let mut batch = Arc::unwrap_or_clone(batch);
        batch.header.check_height = Height(network.height.0 - 1).max(Height(1));
        if has_backlog {
            batch.header.set_backlog_flag();
        }
        let payload = batch.header.compute_id().compute_payload(&CHAIN_ID);
        batch.signature = IdentityKeys(term.producer).sign_payload(LANE_BATCH_NAMESPACE, &payload);
        self.last_header = batch.header;
        let batch = Arc::new(batch);
        self.batches.push(batch.clone());
        for id in (0..network.nodes.len() as u32).map(ValidatorId) {
            if !network.nodes[&id].is_silent {
                network.inject_message(term.producer, id, Content::Push(batch.clone()));
            }
        }
    }
}

/// Two producers publish at 90% of a lane's rate, and stay within the two windows that nodes accept.
/// With `has_faulty_proposers`, a proposal of every third height names all of their batches.
fn measure_longest_height(seed: u8, has_faulty_proposers: bool) -> Duration {
    const ENTRY_COUNT: u32 = 140;
    const MAX_PENDING_BATCH_COUNT: u32 = 40;
    let mut clients = start_busy_nodes_with_seed(24, ROUND_INTERVAL, seed);
    let network = &mut clients.network;
    let mut lanes = FaultyLane::create_lanes(network, 2);
    let (end_height, end_time) = (lanes[0].term.end_height, network.time + 300 * SECOND);
    while network.height < end_height {
        assert!(network.time < end_time, "the chain has halted at height {}", network.height);
        for lane in &mut lanes {
            if lane.count_pending_batches(network) < MAX_PENDING_BATCH_COUNT {
                lane.publish_batch(network, ENTRY_COUNT, false);
            }
            if has_faulty_proposers && network.height.0.is_multiple_of(3) {
                lane.propose_batches(network);
            }
        }
        network.run_for(SECOND / BATCHES_PER_SECOND);
    }
    let height_duration = find_longest_height(&clients);
    println!("seed {seed}: the longest height takes {height_duration:?}");
    height_duration
}

/// Correct producers meet the same bound at a higher load, in the `capacity` tests.
#[test]
fn correct_proposers_hold_faulty_producers_to_the_capacity() {
    for seed in [get_default_seed(), 0, 1, 2] {
        assert!(measure_longest_height(seed, false) < 3 * ROUND_INTERVAL, "seed {seed}");
    }
}

#[test]
#[should_panic(expected = "known issue: faulty proposers exceed the capacity")]
fn known_issue_faulty_proposers_name_batches_beyond_the_capacity() {
    for seed in 2..14 {
        let height_duration = measure_longest_height(seed, true);
        assert!(
            height_duration < 3 * ROUND_INTERVAL,
            "known issue: faulty proposers exceed the capacity: a height takes {height_duration:?}"
        );
    }
}

/// Returns the percentage of entries that become final, when three correct producers each get half
/// of a lane's rate for 20 s, and five faulty ones publish empty batches with the flag `has_backlog`.
fn measure_final_percent(has_backlog: bool) -> usize {
    const FAULTY_LANE_COUNT: usize = 5;
    const ENTRY_COUNT: u32 = 75;
    let mut network = Network::start(20);
    let mut lanes = FaultyLane::create_lanes(&mut network, FAULTY_LANE_COUNT);
    let correct_terms = network.schedule.get_terms()[FAULTY_LANE_COUNT..LANE_COUNT].to_vec();
    let (peer, mut submitted_count) = (network.list_non_producers()[0], 0);
    for interval_index in 0..26 * BATCHES_PER_SECOND {
        lanes.iter_mut().for_each(|lane| lane.publish_batch(&mut network, 0, has_backlog));
        for term in correct_terms.iter().filter(|_| interval_index < 20 * BATCHES_PER_SECOND) {
            let senders = submitted_count..submitted_count + ENTRY_COUNT;
            let entries = senders.map(|sender| create_entry(sender, 0, ENTRY_BYTES)).collect();
            let (target, check_height) = (term.producer, Height(0));
            let forward = Content::Forward { target, relay_count: 0, check_height, entries };
            network.inject_message(peer, target, forward);
            submitted_count += ENTRY_COUNT;
        }
        network.run_for(SECOND / BATCHES_PER_SECOND);
    }
    100 * network.final_entry_count / submitted_count as usize
}

#[test]
fn false_backlog_flags_do_not_limit_the_correct_lanes() {
    assert_eq!(measure_final_percent(false), 100, "entries are lost without backlog flags");
    let final_percent = measure_final_percent(true);
    assert!(
        final_percent >= 90,
        "false backlog flags limit the correct lanes: {final_percent}% are final"
    );
}
