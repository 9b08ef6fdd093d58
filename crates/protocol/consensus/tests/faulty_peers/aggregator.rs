//! Valid votes that faulty validators send to an aggregator.

use std::time::Duration;

use dervanta_consensus::{Action, Message};
use dervanta_test_keys::get_pairing_count;
use dervanta_types::{BlockId, ValidatorId, VoteKind};

use crate::support::*;

/// Longer than an aggregator waits for half of its row.
const AGGREGATION_DELAY: Duration = Duration::from_millis(300);
/// Longer than it then waits for more votes.
const SHORT_DELAY: Duration = Duration::from_millis(100);

/// Returns an aggregator outside the first two columns, with the others in its row.
fn start_aggregator() -> (Host, Vec<ValidatorId>) {
    let aggregators = get_vote_roles(ValidatorId(0)).aggregators;
    let id = *aggregators.get_primary_ids().iter().find(|id| id.0 >= 2 * ROW_LENGTH).unwrap();
    (Host::new(id), list_row_peers(id))
}

/// Delivers valid votes, and returns the number of signers in the aggregate that follows, if any.
fn aggregate_votes(host: &mut Host, voters: &[ValidatorId], kind: VoteKind) -> Option<usize> {
    aggregate_votes_for(host, voters, kind, AGGREGATION_DELAY)
}

fn aggregate_votes_for(
    host: &mut Host,
    voters: &[ValidatorId],
    kind: VoteKind,
    delay: Duration,
) -> Option<usize> {
    for &voter in voters {
        let signature = sign_vote(voter, kind);
        host.deliver_message(voter, Message::Vote(create_vote(kind), signature));
    }
    let is_aggregate = |message: &Message| matches!(message, Message::RowAggregate { .. });
    match host.poll_messages(delay, is_aggregate).pop()? {
        (_, Message::RowAggregate { columns, .. }) => Some(columns.count_positions()),
        _ => None,
    }
}

/// Delivers a notarization, and returns the vote for its block.
fn notarize_block(host: &mut Host) -> VoteKind {
    let block_id = BlockId([1; 32]);
    host.deliver_notarization(block_id);
    VoteKind::Prepare(block_id)
}

#[test]
fn aggregator_waits_for_half_of_its_row_before_its_first_report() {
    let (mut host, row_peers) = start_aggregator();
    let (kind, half) = (notarize_block(&mut host), ROW_LENGTH as usize / 2);
    assert_eq!(aggregate_votes_for(&mut host, &row_peers[..half], kind, SHORT_DELAY), None);
    assert_eq!(get_pairing_count(), 0);
    let signer_count = aggregate_votes_for(&mut host, &row_peers[half..=half], kind, SHORT_DELAY);
    assert_eq!(signer_count, Some(half + 1));
}

#[test]
fn aggregator_reports_most_of_its_row_after_the_aggregation_interval() {
    let (mut host, row_peers) = start_aggregator();
    let (kind, half) = (notarize_block(&mut host), ROW_LENGTH as usize / 2);
    let signer_count = aggregate_votes_for(&mut host, &row_peers[..=half], kind, SHORT_DELAY);
    assert_eq!(signer_count, Some(half + 1));
}

#[test]
fn aggregator_reports_two_thirds_of_the_outstanding_votes_at_once() {
    let (mut host, row_peers) = start_aggregator();
    let kind = notarize_block(&mut host);
    let signer_counts = [0..26, 26..27, 27..35, 35..36, 36..39]
        .map(|range| aggregate_votes_for(&mut host, &row_peers[range], kind, Duration::ZERO));
    assert_eq!(signer_counts, [None, Some(27), None, Some(36), None]);
}

#[test]
fn backup_aggregator_does_not_wait_for_half_of_its_row() {
    let id = *get_vote_roles(ValidatorId(0)).aggregators.get_all_ids().last().unwrap();
    let mut host = Host::new(id);
    let kind = notarize_block(&mut host);
    assert_eq!(
        aggregate_votes_for(&mut host, &list_row_peers(id)[2..5], kind, SHORT_DELAY),
        Some(3)
    );
}

#[test]
fn aggregator_bisects_its_row_for_an_invalid_vote() {
    let (mut host, row_peers) = start_aggregator();
    let (kind, liar) = (notarize_block(&mut host), row_peers[20]);
    host.deliver_message(liar, Message::Vote(create_vote(kind), sign_vote(liar, VoteKind::Skip)));
    assert_eq!(aggregate_votes(&mut host, &row_peers, kind), Some(row_peers.len() - 1));
    assert!(get_pairing_count() <= 15, "pairing_count is {}", get_pairing_count());
}

/// A collector would ban the sender of the identity.
#[test]
fn aggregator_withholds_a_sum_of_votes_whose_keys_cancel() {
    let (mut host, row_peers) = start_aggregator();
    let kind = notarize_block(&mut host);
    assert_eq!(aggregate_votes(&mut host, &row_peers[..1], kind), Some(1));
    assert_eq!(aggregate_votes_for(&mut host, &row_peers[1..2], kind, SHORT_DELAY), None);
    assert_eq!(aggregate_votes_for(&mut host, &row_peers[2..3], kind, SHORT_DELAY), Some(3));
}

#[test]
fn aggregator_reports_early_skip_votes_only_from_most_of_its_row() {
    let (mut host, row_peers) = start_aggregator();
    let half = ROW_LENGTH as usize / 2;
    assert_eq!(aggregate_votes(&mut host, &row_peers[..half], VoteKind::Skip), None);
    assert_eq!(get_pairing_count(), 0);
    assert_eq!(aggregate_votes(&mut host, &row_peers[half..=half], VoteKind::Skip), Some(half + 1));
}

/// Returns the numbers of bans and of evidence reports after prepare votes for different blocks.
fn count_penalties(signature_validities: &[bool]) -> (usize, usize) {
    let (mut host, row_peers) = start_aggregator();
    let voter = row_peers[5];
    for (&is_valid, index) in signature_validities.iter().zip(1..) {
        let vote = create_vote(VoteKind::Prepare(BlockId([index; 32])));
        let signature = sign_vote(voter, if is_valid { vote.kind } else { VoteKind::Skip });
        host.deliver_message(voter, Message::Vote(vote, signature));
    }
    let actions = host.poll_after(Duration::ZERO);
    let is_ban =
        |action: &&Action| matches!(action, Action::BanPeer { peer, .. } if *peer == voter);
    let is_report = |action: &&Action| matches!(action, Action::ReportEvidence(_));
    (actions.iter().filter(is_ban).count(), actions.iter().filter(is_report).count())
}

#[test]
fn aggregator_reports_or_bans_every_sender_of_conflicting_votes() {
    assert_eq!(count_penalties(&[true, true, true]), (0, 1));
    assert_eq!(count_penalties(&[true, false, true, true]), (1, 0));
    assert_eq!(count_penalties(&[false, true, true]), (1, 0));
}
