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
        host.deliver_message(
            sender,
            Message::RowAggregate { vote, columns, signature, shard_signatures: vec![] },
        );
    }
    let actions = host.run_searches(Duration::ZERO);
    let ban_count = actions.iter().filter(|held| matches!(held, Action::BanPeer { .. })).count();

    faulty_ids.retain(|&id| get_vote_roles(id).aggregators.contains(id));
    assert!((1..=faulty_ids.len()).contains(&ban_count), "ban_count is {ban_count}");
    // Each pass over the rows also checks their sum.
    let pairing_count = get_pairing_count();
    assert!(pairing_count <= ban_count + ROW_LENGTH as usize, "pairing_count is {pairing_count}");
}

#[test]
fn stalled_collector_reports_no_signer_of_an_invalid_aggregate_below_the_quorum() {
    let local_id = get_vote_roles(ValidatorId(0)).collectors.get_primary_ids()[0];
    let mut host = Host::new(local_id);
    let mut senders = list_validators();
    senders.retain(|&id| id != local_id && get_vote_roles(id).aggregators.contains(id));
    let (correct_id, vote) = (senders[0], create_vote(VoteKind::Prepare(BlockId([1; 32]))));
    let is_row_peer = |id: &&ValidatorId| list_row_peers(correct_id).contains(id);
    let faulty_id = *senders[1..].iter().find(is_row_peer).unwrap();
    let column = (correct_id.0 / ROW_LENGTH) as usize;
    for (sender, columns) in [(correct_id, column..column + 1), (faulty_id, 0..ROW_LENGTH as usize)]
    {
        let (columns, signature) = (columns.collect(), sign_vote(sender, vote.kind));
        host.deliver_message(
            sender,
            Message::RowAggregate { vote, columns, signature, shard_signatures: vec![] },
        );
    }
    while !host.get_progress().is_stalled {
        host.run_searches(Duration::from_secs(1));
    }
    let signers = host.replica.list_held_signatures().prepare;
    assert_eq!(Vec::from_iter(signers.iter_positions()), [correct_id.0 as usize]);
}
