//! Validators that have no link to their row or column, because neither side can be dialed.

use std::ops::Range;
use std::time::Duration;

use dervanta_consensus::{Action, Input, Message};
use dervanta_test_keys::get_pairing_count;
use dervanta_types::{ValidatorId, View, VoteKind};

use crate::support::*;

const STALL_TIMEOUT: Duration = Duration::from_secs(15);
const RETRY_INTERVAL: Duration = Duration::from_millis(1500);
/// These rows have 1,040 members, and the quorum is 1,067.
const COMPLETE_ROWS: Range<u32> = 14..ROW_LENGTH;
const MISSING_COUNT: u32 = 27;

fn get_id(row: u32, column: u32) -> ValidatorId {
    ValidatorId(column * ROW_LENGTH + row)
}

/// Returns a validator that has sent its prepare vote, and has no link to `disconnected_ids`.
fn start_voter(id: ValidatorId, disconnected_ids: Vec<ValidatorId>) -> Host {
    let mut host = Host::new(id);
    for peer in disconnected_ids {
        host.deliver_input(Input::LinkChanged { peer, is_connected: false });
    }
    host.poll_after(ROUND_INTERVAL);
    host.deliver_proposal(0, |_| {});
    assert_eq!(host.poll_votes(Duration::ZERO).len(), 1);
    host
}

/// Returns a waiting collector that holds the skip votes of [`COMPLETE_ROWS`].
fn start_collector() -> Host {
    let local_id = get_vote_roles(ValidatorId(0)).collectors.get_primary_ids()[7];
    let mut host = start_voter(local_id, Vec::new());
    host.poll_after(Duration::from_millis(500));
    for row in COMPLETE_ROWS {
        let roles = get_vote_roles(get_id(row, 0));
        let sender = roles.aggregators.get_primary_ids().iter().find(|&&id| id != local_id);
        deliver_sum(&mut host, *sender.unwrap(), 0..ROW_LENGTH);
    }
    host
}

/// Delivers the valid sum of the skip votes of `columns` in the row of `sender`.
fn deliver_sum(host: &mut Host, sender: ValidatorId, columns: Range<u32>) {
    let vote = create_vote(VoteKind::Skip);
    let positions = columns.clone().map(|column| get_id(sender.0 % ROW_LENGTH, column).to_index());
    let signature = create_set_keys().sign_votes(positions, &vote.compute_message(&CHAIN_ID));
    let columns = columns.map(|column| column as usize).collect();
    host.deliver_message(
        sender,
        Message::RowAggregate { vote, columns, signature, shard_signatures: vec![] },
    );
}

fn deliver_direct_votes(host: &mut Host, row: u32, columns: Range<u32>) {
    columns.for_each(|column| deliver_sum(host, get_id(row, column), column..column + 1));
}

fn has_skip_certificate(host: &mut Host) -> bool {
    host.run_searches(Duration::ZERO);
    host.get_status().view == View(1)
}

fn list_direct_recipients(host: &mut Host, delay: Duration) -> Vec<ValidatorId> {
    let messages = host.poll_messages(delay, |held| matches!(held, Message::RowAggregate { .. }));
    messages.into_iter().map(|(peer, _)| peer).collect()
}

#[test]
fn collector_adds_the_direct_votes_of_one_row() {
    let mut host = start_collector();
    deliver_direct_votes(&mut host, 0, 2..MISSING_COUNT + 1);
    assert!(!has_skip_certificate(&mut host));
    deliver_direct_votes(&mut host, 0, MISSING_COUNT + 1..MISSING_COUNT + 2);
    assert!(has_skip_certificate(&mut host));
}

/// Row 0 needs the direct votes of columns 2 to 18, and the correct sum of columns 19 to 28.
#[test]
fn larger_sum_that_repeats_the_direct_votes_hides_no_other_vote() {
    let mut host = start_collector();
    deliver_sum(&mut host, get_id(0, 39), 2..21);
    // The stall makes the collector check that sum before the others arrive.
    host.run_searches(STALL_TIMEOUT);
    deliver_sum(&mut host, get_id(0, 20), 19..MISSING_COUNT + 2);
    assert!(!has_skip_certificate(&mut host));
    deliver_direct_votes(&mut host, 0, 2..19);
    assert!(has_skip_certificate(&mut host));
}

/// Returns the pairings and the bans until the certificate. The 480 members of rows 1 to 12 forge
/// a sum of `list_columns(column)`, and then a direct vote.
fn count_costs_of_forgeries(list_columns: fn(usize) -> Range<usize>) -> (usize, usize) {
    let (mut host, initial_count) = (start_collector(), get_pairing_count());
    for (row, column) in (1..13).flat_map(|row| (0..ROW_LENGTH).map(move |column| (row, column))) {
        let (sender, column) = (get_id(row, column), column as usize);
        let (vote, signature) =
            (create_vote(VoteKind::Skip), sign_vote(ValidatorId(0), VoteKind::Skip));
        for columns in [list_columns(column), column..column + 1] {
            let columns = columns.collect();
            host.deliver_message(
                sender,
                Message::RowAggregate { vote, columns, signature, shard_signatures: vec![] },
            );
        }
    }
    let mut actions = host.run_searches(STALL_TIMEOUT);
    deliver_direct_votes(&mut host, 0, 2..MISSING_COUNT + 2);
    actions.extend(host.run_searches(Duration::ZERO));
    assert_eq!(host.get_status().view, View(1));
    let ban_count = actions.iter().filter(|held| matches!(held, Action::BanPeer { .. })).count();
    (get_pairing_count() - initial_count, ban_count)
}

#[test]
fn forged_direct_votes_cost_about_one_pairing_for_each_sender() {
    for list_columns in [|column| column..column + 1, |_| 0..ROW_LENGTH as usize] {
        let (pairing_count, ban_count) = count_costs_of_forgeries(list_columns);
        assert_eq!(ban_count, 480);
        assert!(pairing_count <= ban_count * 5 / 4, "pairing_count is {pairing_count}");
    }
}

#[test]
fn voter_without_a_row_link_sends_its_overdue_vote_to_the_collectors() {
    let local_id = find_plain_voter();
    let mut host = start_voter(local_id, list_row_peers(local_id));
    let recipients = list_direct_recipients(&mut host, RETRY_INTERVAL);
    assert_eq!(recipients, get_vote_roles(local_id).collectors.list_for_attempt(1));
}

#[test]
fn voter_with_a_row_link_sends_to_the_collectors_only_if_undialable_and_stalled() {
    let local_id = find_plain_voter();
    for (is_dialable, delay, is_expected) in
        [(true, STALL_TIMEOUT, false), (false, RETRY_INTERVAL, false), (false, STALL_TIMEOUT, true)]
    {
        let mut host = start_voter(local_id, list_row_peers(local_id).split_off(1));
        host.replica.set_dialable(is_dialable);
        let has_sent = !list_direct_recipients(&mut host, delay).is_empty();
        assert_eq!(has_sent, is_expected, "is_dialable {is_dialable}, delay {delay:?}");
    }
}

#[test]
fn validator_without_neighbours_subscribes_from_a_stall_until_one_returns() {
    let local_id = find_plain_voter();
    let (distant_ids, mut neighbours) = (list_distant_peers(local_id), list_validators());
    neighbours.retain(|id| *id != local_id && !distant_ids.contains(id));
    let mut host = start_voter(local_id, neighbours.clone());
    let is_subscription = |message: &Message| matches!(message, Message::Subscribe);
    assert_eq!(host.poll_messages(RETRY_INTERVAL, is_subscription), []);
    assert_ne!(host.poll_messages(STALL_TIMEOUT, is_subscription), []);
    host.start_next_height();
    assert_ne!(host.poll_messages(STALL_TIMEOUT / 3, is_subscription), []);
    host.deliver_input(Input::LinkChanged { peer: neighbours[0], is_connected: true });
    assert_eq!(host.poll_messages(STALL_TIMEOUT, is_subscription), []);
}
