//! Row sums and certificates of prepare votes among eight verification shards.

use std::collections::BTreeSet;
use std::time::Duration;

use dervanta_consensus::*;
use dervanta_crypto::BlsSignature;
use dervanta_test_keys::get_pairing_count;
use dervanta_types::*;

use crate::support::*;

const BLOCK_ID: BlockId = BlockId([1; 32]);
const PREPARE: VoteKind = VoteKind::Prepare(BLOCK_ID);

fn sign_votes(voters: &[ValidatorId], vote: Vote) -> BlsSignature {
    let positions = voters.iter().map(|id| id.to_index());
    create_set_keys().sign_votes(positions, &vote.compute_message(&CHAIN_ID))
}

/// Returns the row of `id`, by column.
fn list_row(id: ValidatorId) -> Vec<ValidatorId> {
    (id.0 % ROW_LENGTH..VALIDATOR_COUNT).step_by(ROW_LENGTH as usize).map(ValidatorId).collect()
}

/// Returns the valid report of the prepare votes of `voters`, who are of several shards.
fn create_report(voters: &[ValidatorId]) -> Message {
    let vote = create_vote(PREPARE);
    let shard_signatures = BTreeSet::from_iter(voters.iter().copied().map(get_shard))
        .into_iter()
        .map(|shard| {
            let members = voters.iter().copied().filter(|&id| get_shard(id) == shard);
            sign_votes(&Vec::from_iter(members), vote)
        })
        .collect();
    let columns = voters.iter().map(|id| (id.0 / ROW_LENGTH) as usize).collect();
    Message::RowAggregate { vote, columns, signature: sign_votes(voters, vote), shard_signatures }
}

/// Returns a collector that knows the notarization, and two other primaries of each row.
fn start_collector() -> (Host, Vec<[ValidatorId; 2]>) {
    let local_id = get_vote_roles(ValidatorId(0)).collectors.get_primary_ids()[0];
    let mut host = Host::start_sharded(local_id);
    host.deliver_notarization(BLOCK_ID);
    let list_primaries = |row| {
        let mut ids = get_vote_roles(ValidatorId(row)).aggregators.get_primary_ids().to_vec();
        ids.retain(|&id| id != local_id);
        [ids[0], ids[1]]
    };
    (host, (0..ROW_LENGTH).map(list_primaries).collect())
}

fn list_banned_peers(actions: &[Action]) -> BTreeSet<ValidatorId> {
    let peers = actions.iter().filter_map(|action| match action {
        Action::BanPeer { peer, .. } => Some(*peer),
        _ => None,
    });
    peers.collect()
}

#[test]
fn prepare_certificate_needs_over_half_of_every_shard_before_view_2() {
    for (view, signer_count, expected_view) in [(1, 100, 1), (1, 101, 2), (2, 0, 3)] {
        let mut host = Host::start_sharded(find_plain_voter());
        host.deliver_artifact(Artifact::Certificate(create_certificate(VoteKind::Skip)));
        let (mut signers, mut others): (Vec<_>, Vec<_>) =
            list_validators().into_iter().partition(|&id| get_shard(id) == 5);
        signers.truncate(signer_count);
        signers.append(&mut others);
        let vote = Vote { view: View(view), ..create_vote(PREPARE) };
        let signature = sign_votes(&signers, vote);
        let signers = signers.iter().map(|id| id.to_index()).collect();
        let certificate = Certificate { vote, signers, signature };
        let validators = create_context(ValidatorId(0)).validators;
        assert!(!validators.verify_certificate(&CHAIN_ID, &certificate), "it has no shards");
        host.deliver_artifact(Artifact::Certificate(certificate));
        assert_eq!(host.get_status().view, View(expected_view), "{signer_count} in view {view}");
    }
}

#[test]
fn collector_verifies_only_the_total_of_correct_primaries() {
    let (mut host, primaries) = start_collector();
    for [sender, _] in primaries {
        host.deliver_message(sender, create_report(&list_row(sender)));
    }
    host.run_searches(Duration::ZERO);
    assert_eq!((host.get_status().view, get_pairing_count()), (View(1), 1));
}

/// The liars, a fifth of each row, vote only to a faulty primary, whose sum is then the largest.
#[test]
fn faulty_primaries_that_omit_a_shard_do_not_prevent_the_certificate() {
    let (mut host, primaries) = start_collector();
    for &[faulty_id, _] in &primaries {
        let mut voters = list_row(faulty_id);
        voters.retain(|&id| get_shard(id) != 3);
        host.deliver_message(faulty_id, create_report(&voters));
    }
    host.run_searches(Duration::ZERO);
    assert_eq!((host.get_status().view, get_pairing_count()), (View(0), 0));
    for [_, correct_id] in primaries {
        host.deliver_message(correct_id, create_report(&list_row(correct_id)[8..]));
    }
    let actions = host.run_searches(Duration::ZERO);
    assert_eq!((host.get_status().view, list_banned_peers(&actions).len()), (View(1), 0));
}

#[test]
fn invalid_sums_of_every_shard_cost_a_few_checks_for_each_sender() {
    let (mut host, primaries) = start_collector();
    for &[faulty_id, correct_id] in &primaries {
        let mut report = create_report(&list_row(faulty_id));
        if let Message::RowAggregate { signature, shard_signatures, .. } = &mut report {
            *signature = sign_vote(faulty_id, VoteKind::Skip);
            shard_signatures.fill(*signature);
        }
        host.deliver_message(faulty_id, report);
        host.deliver_message(correct_id, create_report(&list_row(correct_id)[8..]));
    }
    let banned_peers = list_banned_peers(&host.run_searches(Duration::ZERO));
    assert_eq!(banned_peers, primaries.iter().map(|ids| ids[0]).collect());
    assert_eq!(host.get_status().view, View(1));
    assert!(get_pairing_count() <= 3 * primaries.len(), "{} checks", get_pairing_count());
}

/// The keys of the first two columns cancel, and are in different shards.
#[test]
fn collector_bans_no_aggregator_whose_valid_sums_cancel() {
    let (mut host, primaries) = start_collector();
    let [sender, _] = primaries[0];
    host.deliver_message(sender, create_report(&list_row(sender)[..2]));
    while !host.get_progress().is_stalled {
        assert_eq!(list_banned_peers(&host.run_searches(Duration::from_secs(1))).len(), 0);
    }
    assert_eq!(host.replica.list_held_signatures().prepare.count_positions(), 2);
}

/// Two liars exchange their signatures, so the row's total is valid and two shards' sums are not.
#[test]
fn aggregator_finds_two_votes_whose_errors_cancel_across_shards() {
    let aggregators = get_vote_roles(ValidatorId(0)).aggregators;
    let local_id = *aggregators.get_primary_ids().iter().find(|id| id.0 >= 8 * ROW_LENGTH).unwrap();
    let mut host = Host::start_sharded(local_id);
    host.deliver_notarization(BLOCK_ID);
    let mut voters = list_row_peers(local_id)[2..].to_vec();
    // One run of the bisection holds both.
    let liars = [voters[2], voters[3]];
    for &voter in &voters {
        let index = liars.iter().position(|&id| id == voter);
        let signature = sign_vote(index.map_or(voter, |index| liars[1 - index]), PREPARE);
        host.deliver_message(voter, Message::Vote(create_vote(PREPARE), signature));
    }
    let actions = host.poll_after(Duration::from_millis(300));
    assert_eq!(list_banned_peers(&actions), liars.into());
    voters.retain(|id| !liars.contains(id));
    let report = actions.into_iter().find_map(|action| match action {
        Action::Send { message: message @ Message::RowAggregate { .. }, .. } => Some(message),
        _ => None,
    });
    assert_eq!(report, Some(create_report(&voters)));
}
