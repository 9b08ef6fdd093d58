//! When a proposer proposes, and which batches it names.

use std::sync::Arc;
use std::time::Duration;

use dervanta_consensus::{Artifact, Input, Message};
use dervanta_lanes::LaneEvent;
use dervanta_types::*;

use crate::support::*;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

fn run_until_proposal(host: &mut Host) -> Arc<Header> {
    let is_proposal =
        |message: &Message| matches!(message, Message::Artifact(_, Artifact::Proposal(_)));
    match (0..400).find_map(|_| host.poll_messages(POLL_INTERVAL, is_proposal).pop()) {
        Some((_, Message::Artifact(_, Artifact::Proposal(proposal)))) => proposal.header,
        _ => panic!("no proposal within 400 polls"),
    }
}

#[test]
fn early_ranks_propose_together_and_later_ones_in_turn() {
    let timestamps_ms =
        [0, 1, 4].map(|rank| run_until_proposal(&mut Host::new(get_proposer(rank))).timestamp_ms);
    assert_eq!(timestamps_ms, [5000, 5200, 5200]);
    let private_ranks = list_private_ranks(get_randomness());
    assert!((8..32).contains(&private_ranks.len()));
    for (rank, _) in private_ranks {
        let header = run_until_proposal(&mut Host::new(rank.proposer));
        assert_eq!(header.timestamp_ms, 5700 + 500 * (rank.index as u64 - 5));
    }
}

#[test]
fn public_ranks_skip_a_validator_that_is_not_live_and_private_ones_do_not() {
    let (best_rank, _) = list_private_ranks(get_randomness())[0];
    let candidates = RoleCandidates::new(vec![get_proposer(0), best_rank.proposer], Vec::new());
    let timestamps_ms = [get_proposer(1), best_rank.proposer].map(|id| {
        let mut host = Host::start_with(id, |context| context.role_candidates = candidates.clone());
        run_until_proposal(&mut host).timestamp_ms
    });
    assert_eq!(timestamps_ms, [5000, 5700 + 500 * (best_rank.index as u64 - 5)]);
}

#[test]
fn short_round_waits_for_the_state_signature_only_if_the_key_log_needs_it() {
    // A node without a final fence seals 1000 ms after its entry in any case.
    for (needs_state_signature, expected_timestamps_ms) in
        [(false, [1000, 1200]), (true, [1750, 1950])]
    {
        let timestamps_ms = [0, 1].map(|rank| {
            let mut host = Host::start_with(get_proposer(rank), |context| {
                context.parameters.round_interval_ms = 100;
                context.needs_state_signature = needs_state_signature;
            });
            run_until_proposal(&mut host).timestamp_ms
        });
        assert_eq!(timestamps_ms, expected_timestamps_ms);
    }
}

#[test]
fn worse_rank_proposes_only_if_a_complete_better_one_is_not_notarized_in_time() {
    let mut host = Host::new(get_proposer(1));
    host.deliver_proposal(0, |_| {});
    assert_eq!(run_until_proposal(&mut host).timestamp_ms, 6500);
}

#[test]
fn full_block_is_shared_evenly_between_the_lanes_that_have_a_backlog() {
    let mut host =
        Host::start_with(get_proposer(0), |context| context.parameters.max_block_bytes = 3_200_000);
    for (lane, batch_count) in [(0, 100), (1, 2), (4, 20), (7, 50)] {
        host.deliver_batches(&create_batches(
            lane,
            batch_count,
            100_000 - LANE_BATCH_OVERHEAD_BYTES,
        ));
    }
    let header = run_until_proposal(&mut host);
    let batch_counts: Vec<_> = header.lanes.iter().map(|segment| segment.batch_count).collect();
    assert_eq!(batch_counts, [10, 2, 10, 10]);
}

#[test]
fn many_small_batches_of_one_lane_do_not_displace_another_lane() {
    let mut host = Host::new(get_proposer(0));
    host.deliver_batches(&create_batches(0, 3000, 1));
    let batches = create_batches(1, 4, 120_000);
    host.deliver_batches(&batches);
    let header = run_until_proposal(&mut host);
    assert_eq!(header.lanes[0].batch_count as usize, MAX_LANE_BATCH_COUNT - 4);
    assert_eq!(Some(header.lanes[1]), LaneSegment::from_batches(&batches));
}

#[test]
fn proposal_names_standby_terms_of_validators_only() {
    let mut host = Host::new(get_proposer(0));
    let [batches, unknown_batches] =
        [3, 9999].map(|id| create_batches(LANE_COUNT as u32 + id, 2, 100));
    host.deliver_batches(&[&batches[..], &unknown_batches].concat());
    assert_eq!(run_until_proposal(&mut host).lanes, LaneSegment::from_batches(&batches).as_slice());
}

/// Members may have no capacity left for a further branch.
#[test]
fn proposal_omits_a_term_whose_producer_has_equivocated() {
    let mut host = Host::new(get_proposer(0));
    let [equivocated, batches] = [0, 1].map(|lane| create_batches(lane, 2, 100));
    host.deliver_batches(&[&equivocated[..], &batches].concat());
    host.deliver_input(Input::Lane(LaneEvent::Equivocated(equivocated[0].header.term)));
    assert_eq!(run_until_proposal(&mut host).lanes, LaneSegment::from_batches(&batches).as_slice());
}

#[test]
fn proposer_waits_briefly_for_deferred_batches() {
    let is_proposal =
        |message: &Message| matches!(message, Message::Artifact(_, Artifact::Proposal(_)));
    for (is_still_deferred, delay_ms) in [(false, 0), (true, 10)] {
        let mut host = Host::new(get_proposer(0));
        host.deliver_input(Input::Lane(LaneEvent::VerificationDeferred(true)));
        assert!(host.poll_messages(ROUND_INTERVAL, is_proposal).is_empty());
        assert!(host.replica.is_awaiting_batches());
        host.deliver_input(Input::Lane(LaneEvent::VerificationDeferred(is_still_deferred)));
        assert!(!host.poll_messages(Duration::from_millis(delay_ms), is_proposal).is_empty());
    }
}

/// The parent has the timestamp 5,000 and is final 500 ms later. A jump starts above 40,000.
#[test]
fn clock_step_during_the_votes_of_the_parent_does_not_shorten_the_round() {
    for step_ms in [0, 30_001, 32_000, 60_000] {
        let mut host = Host::new(find_plain_voter());
        host.poll_after(ROUND_INTERVAL);
        let parent_id = host.deliver_proposal(0, |_| {});
        host.wall_clock_offset = Duration::from_millis(step_ms);
        host.poll_after(Duration::from_millis(500));
        host.start_child_height(parent_id, 5000);
        let seal_time = host.replica.get_view_schedule().unwrap().get_proposal_time(0);
        assert_eq!(seal_time, 2 * ROUND_INTERVAL, "step_ms is {step_ms}");
    }
}
