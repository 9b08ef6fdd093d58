//! Which proposals a group member signs, and when. The round ends at 5,000 ms.

use std::sync::Arc;
use std::time::Duration;

use dervanta_consensus::*;
use dervanta_lanes::{LaneEvent, LaneRequest};
use dervanta_types::*;

use crate::support::*;

const MEMBER_ID: ValidatorId = ValidatorId(1);
const POLL_INTERVAL_MS: u64 = 100;

/// Returns a member at the round's end, which has held the returned batches since its start.
fn start_member() -> (Host, Vec<Arc<LaneBatch>>) {
    let (mut host, batches) = (Host::new(MEMBER_ID), create_batches(0, 3, 100));
    host.deliver_batches(&batches);
    host.poll_after(ROUND_INTERVAL);
    (host, batches)
}

fn propose_batches(host: &mut Host, rank: usize, batches: &[Arc<LaneBatch>]) -> BlockId {
    host.deliver_proposal(rank, |header| header.lanes.extend(LaneSegment::from_batches(batches)))
}

/// Polls for `duration_ms`, and returns each signed block with the offset of its first share.
fn list_shares(host: &mut Host, duration_ms: u64) -> Vec<(BlockId, u64)> {
    let mut shares: Vec<(BlockId, u64)> = Vec::new();
    for offset_ms in (0..=duration_ms).step_by(POLL_INTERVAL_MS as usize) {
        let delay = Duration::from_millis(offset_ms.min(POLL_INTERVAL_MS));
        for (_, message) in host.poll_messages(delay, |_| true) {
            if let Message::Share(Subject::Notarization(_, _, block_id), _) = message
                && shares.iter().all(|share| share.0 != block_id)
            {
                shares.push((block_id, offset_ms));
            }
        }
    }
    shares
}

#[test]
fn four_dead_ranks_cost_one_delay() {
    let (mut host, batches) = start_member();
    let block_id = propose_batches(&mut host, 4, &batches);
    assert_eq!(list_shares(&mut host, 1000), [(block_id, 500)]);
}

#[test]
fn member_that_signed_a_complete_proposal_never_signs_an_incomplete_one() {
    let (mut host, batches) = start_member();
    propose_batches(&mut host, 0, &batches[..2]);
    let complete_id = propose_batches(&mut host, 1, &batches);
    assert_eq!(list_shares(&mut host, 8000), [(complete_id, 500)]);
}

#[test]
fn complete_block_of_rank_0_is_executed_once_ahead_of_its_notarization() {
    let (mut host, batches) = start_member();
    let block_id = propose_batches(&mut host, 0, &batches);
    let is_execution = |action: &Action| matches!(action, Action::PrepareExecution(_));
    assert!(host.poll_after(Duration::ZERO).iter().any(is_execution));
    host.deliver_notarization(block_id);
    assert!(!host.poll_after(Duration::ZERO).iter().any(is_execution));
}

#[test]
fn incomplete_proposal_waits_three_delays() {
    let (mut host, _) = start_member();
    let block_id = propose_batches(&mut host, 0, &[]);
    assert_eq!(list_shares(&mut host, 2000), [(block_id, 1500)]);
}

/// Only the nodes that fetched the faulty proposal accept that term's batches.
#[test]
fn proposal_may_omit_a_standby_term_that_only_a_losing_proposal_named() {
    for (is_named_first, expected_offset_ms) in [(false, 1500), (true, 0)] {
        let mut host = Host::start_with(MEMBER_ID, |context| context.version = PROTOCOL_VERSION);
        let batches = create_batches(LANE_COUNT as u32, 1, 100);
        host.poll_after(ROUND_INTERVAL);
        if is_named_first {
            propose_batches(&mut host, 0, &batches);
            host.poll_after(Duration::ZERO);
        }
        host.deliver_batches(&batches);
        host.start_next_height();
        // A node without a final fence seals half a round after the height's start.
        host.poll_after(ROUND_INTERVAL / 2);
        let block_id = propose_batches(&mut host, 0, &[]);
        assert_eq!(list_shares(&mut host, 2000), [(block_id, expected_offset_ms)]);
    }
}

#[test]
fn short_rounds_halve_the_wait_for_a_missing_batch() {
    let mut host =
        Host::start_with(MEMBER_ID, |context| context.parameters.round_interval_ms = 500);
    // A node without a final fence seals two delays after its start.
    host.poll_after(Duration::from_secs(1));
    propose_batches(&mut host, 0, &create_batches(0, 1, 100));
    let next_id = propose_batches(&mut host, 1, &[]);
    assert_eq!(list_shares(&mut host, 1000), [(next_id, 800)]);
}

#[test]
fn short_rounds_require_the_batches_that_are_two_delays_old() {
    let mut host =
        Host::start_with(MEMBER_ID, |context| context.parameters.round_interval_ms = 500);
    host.deliver_batches(&create_batches(0, 1, 100));
    host.poll_after(Duration::from_millis(1));
    host.start_next_height();
    host.poll_after(Duration::from_secs(1));
    let block_id = propose_batches(&mut host, 0, &[]);
    assert_eq!(list_shares(&mut host, 1000), [(block_id, 800)]);
}

#[test]
fn proposal_may_omit_recent_batches_equivocated_terms_and_the_excess_over_a_share() {
    let mut host =
        Host::start_with(MEMBER_ID, |context| context.parameters.max_block_bytes = 2 << 20);
    let [backlog, equivocated, recent] = [0, 1, 2].map(|lane| create_batches(lane, 9, 100_000));
    host.deliver_batches(&[&backlog[..], &equivocated].concat());
    host.deliver_input(Input::Lane(LaneEvent::Equivocated(equivocated[0].header.term)));
    host.poll_after(Duration::from_millis(3500));
    host.deliver_batches(&recent);
    host.poll_after(Duration::from_millis(1500));
    let block_id = propose_batches(&mut host, 0, &backlog[..2]);
    assert_eq!(list_shares(&mut host, 0), [(block_id, 0)]);
}

#[test]
fn missing_batch_is_fetched_at_once_and_holds_back_worse_ranks_for_three_delays() {
    for is_delivered in [true, false] {
        let ((mut host, _), batches) = (start_member(), create_batches(0, 4, 100));
        let best_id = propose_batches(&mut host, 0, &batches);
        let next_id = propose_batches(&mut host, 1, &batches[..3]);
        let is_fetch =
            |action: &Action| matches!(action, Action::Lane(LaneRequest::FetchSegments { .. }));
        assert!(host.poll_after(Duration::ZERO).iter().any(is_fetch));
        assert_eq!(list_shares(&mut host, 1400), []);
        if is_delivered {
            host.deliver_batches(&batches);
        }
        let expected = if is_delivered { (best_id, 0) } else { (next_id, 100) };
        assert_eq!(list_shares(&mut host, 1000), [expected]);
    }
}

#[test]
fn missing_segment_is_requested_again_as_chosen_once_its_block_is_notarized() {
    let (mut host, _) = start_member();
    let block_id = propose_batches(&mut host, 0, &create_batches(0, 4, 100));
    let mut actions = host.poll_after(Duration::ZERO);
    host.deliver_notarization(block_id);
    (0..2).for_each(|_| actions.extend(host.poll_after(Duration::ZERO)));
    let flags = actions.iter().filter_map(|action| match action {
        Action::Lane(LaneRequest::FetchSegments { is_chosen, .. }) => Some(*is_chosen),
        _ => None,
    });
    assert_eq!(Vec::from_iter(flags), [false, true]);
}

#[test]
fn further_shares_wait_for_the_previous_one_to_become_a_notarization() {
    let (mut host, batches) = start_member();
    let [first_id, worse_id] = [1, 2].map(|rank| propose_batches(&mut host, rank, &batches));
    assert_eq!(list_shares(&mut host, 500), [(first_id, 500)]);
    let better_id = propose_batches(&mut host, 0, &batches);
    let mut shares = list_shares(&mut host, 3000);
    shares.retain(|share| share.0 != first_id);
    assert_eq!(shares, [(better_id, 300), (worse_id, 1800)]);
}

#[test]
fn segment_with_a_false_size_is_never_signed() {
    let (mut host, batches) = start_member();
    let segment = LaneSegment { weight: 1, ..LaneSegment::from_batches(&batches).unwrap() };
    host.deliver_proposal(0, |header| header.lanes.push(segment));
    assert_eq!(list_shares(&mut host, 8000), []);
}

#[test]
fn backdated_proposal_after_a_pause_is_ordered_after_a_worse_rank() {
    let mut host = Host::new(MEMBER_ID);
    host.wall_clock_offset = Duration::from_secs(60);
    host.poll_after(ROUND_INTERVAL);
    host.deliver_proposal(0, |header| header.timestamp_ms = 5000);
    let current_id = host.deliver_proposal(3, |_| {});
    assert_eq!(list_shares(&mut host, 1500), [(current_id, 500)]);
}

/// The clocks step 32 s ahead. A jump starts above 35,000, and correct proposers reach 37,000.
#[test]
fn proposal_that_conceals_a_clock_step_is_ordered_after_a_worse_rank() {
    let mut host = Host::new(MEMBER_ID);
    host.wall_clock_offset = Duration::from_secs(32);
    host.poll_after(Duration::from_secs(3));
    host.deliver_proposal(0, |header| header.timestamp_ms = 35_000);
    assert_eq!(list_shares(&mut host, 2000), []);
    let current_id = host.deliver_proposal(3, |_| {});
    assert_eq!(list_shares(&mut host, 1000), [(current_id, 500)]);
}

/// After a pause, a faulty proposer can be the only one that may propose yet.
#[test]
fn proposal_that_is_older_than_a_view_gets_no_share_without_a_competitor() {
    for (age_seconds, expected_count) in [(6, 1), (60, 0)] {
        let mut host = Host::new(MEMBER_ID);
        host.wall_clock_offset = Duration::from_secs(age_seconds);
        host.poll_after(ROUND_INTERVAL);
        host.deliver_proposal(0, |header| header.timestamp_ms = 5000);
        assert_eq!(list_shares(&mut host, 20_000).len(), expected_count, "{age_seconds} s");
    }
}

#[test]
fn future_timestamp_gets_no_share() {
    for (timestamp_ms, expected_count) in [(5000, 1), (35_000, 0)] {
        let mut host = Host::new(MEMBER_ID);
        host.poll_after(ROUND_INTERVAL);
        host.deliver_proposal(0, |header| header.timestamp_ms = timestamp_ms);
        let share_count = list_shares(&mut host, 3000).len();
        assert_eq!(share_count, expected_count, "at {timestamp_ms} ms");
    }
}

/// A group whose clocks were paused can notarize such a block, which would sell tickets late.
#[test]
fn notarized_block_gets_no_prepare_vote_outside_the_clock_bounds() {
    for (timestamp_ms, is_prepared, is_skipped) in
        [(65_000, true, false), (5000, false, true), (95_000, false, false)]
    {
        let mut host = Host::new(find_plain_voter());
        host.wall_clock_offset = Duration::from_secs(60);
        host.poll_after(ROUND_INTERVAL);
        let block_id = host.deliver_proposal(0, |header| header.timestamp_ms = timestamp_ms);
        host.deliver_notarization(block_id);
        let votes = host.poll_votes(Duration::ZERO);
        let actual =
            [VoteKind::Prepare(block_id), VoteKind::Skip].map(|kind| votes.contains(&kind));
        assert_eq!(actual, [is_prepared, is_skipped], "at {timestamp_ms} ms");
    }
}

#[test]
fn view_that_has_timed_out_gets_no_new_share() {
    let (mut host, batches) = start_member();
    host.poll_after(Duration::from_secs(60));
    propose_batches(&mut host, 0, &batches);
    assert_eq!(list_shares(&mut host, 3000), []);
}

#[test]
fn fresh_block_of_an_earlier_version_gets_no_share_and_no_prepare_vote() {
    for (parent_version, version) in (1..PROTOCOL_VERSION)
        .flat_map(|parent| (parent..=PROTOCOL_VERSION).map(move |version| (parent, version)))
    {
        let mut host = Host::start_with(MEMBER_ID, |context| {
            (context.parent.version, context.version) = (parent_version, PROTOCOL_VERSION)
        });
        host.poll_after(ROUND_INTERVAL);
        let block_id = host.deliver_proposal(0, |header| header.version = version);
        assert_eq!(list_shares(&mut host, 3000).len(), usize::from(version == PROTOCOL_VERSION));
        host.deliver_notarization(block_id);
        host.poll_after(Duration::ZERO);
        // The log also holds a vote that preceded the notarization.
        let vote = SafetyRecord::Vote(create_vote(VoteKind::Prepare(block_id)));
        assert_eq!(
            host.replica.get_safety_state().to_records().contains(&vote),
            version == PROTOCOL_VERSION
        );
    }
}
