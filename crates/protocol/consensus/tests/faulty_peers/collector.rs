//! Invalid row aggregates.

use std::time::Duration;

use dervanta_consensus::{Action, Message};
use dervanta_test_keys::get_pairing_count;
use dervanta_types::{BlockId, ValidatorId, VoteKind};

use crate::support::*;

/// Three validators in each ten claim that their whole row committed each of 8 invented blocks.
#[test]
fn collector_checks_one_invalid_aggregate_for_each_faulty_aggregator() {
    let local_id = get_vote_roles(ValidatorId(0)).collectors.get_primary_ids()[0];
    let mut host = Host::new(local_id);
    let mut faulty_ids = list_validators();
    faulty_ids.retain(|&id| id != local_id && (id.0 / ROW_LENGTH) % 10 < 3);
    for (&sender, index) in faulty_ids.iter().flat_map(|id| (0..8).map(move |index| (id, index))) {
        let vote = create_vote(VoteKind::Commit(BlockId([index; 32])));
        let (columns, signature) =
            ((0..ROW_LENGTH as usize).collect(), sign_vote(sender, vote.kind));
        host.deliver_message(sender, Message::RowAggregate { vote, columns, signature });
    }
    let actions = host.poll_after(Duration::ZERO);
    let ban_count = actions.iter().filter(|held| matches!(held, Action::BanPeer { .. })).count();

    faulty_ids.retain(|&id| get_vote_roles(id).aggregators.contains(id));
    assert!((1..=faulty_ids.len()).contains(&ban_count), "ban_count is {ban_count}");
    // Each pass over the rows also checks their sum.
    let pairing_count = get_pairing_count();
    assert!(pairing_count <= ban_count + ROW_LENGTH as usize, "pairing_count is {pairing_count}");
}
