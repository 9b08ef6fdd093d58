//! Late votes, and the sums of a sampled height.

use std::time::Duration;

use dervanta_consensus::*;
use dervanta_lanes::LaneRequest;
use dervanta_test_keys::get_pairing_count;
use dervanta_types::*;

use crate::support::*;

const COMMIT: VoteKind = VoteKind::Commit(BlockId([1; 32]));
const CERTIFIER: ValidatorId = ValidatorId(1001);

/// Starts the height after `parent_height`. From height 3 on, a sample has selected height 1.
fn start_height(host: &mut Host, parent_height: u64, signers: &[ValidatorId]) {
    let mut context = create_context(host.replica.get_local_id());
    context.parent.statement.height = Height(parent_height);
    context.parent.certificate = Some(create_certificate(COMMIT));
    let certifiers = (0..3).map(|index| Certifier {
        validator: ValidatorId(CERTIFIER.0 + index),
        turn_height: Height(3 + u64::from(index)),
    });
    context.open_sample = (parent_height >= 2).then(|| OpenSample {
        height: Height(1),
        certifiers: certifiers.collect(),
        signers: signers.iter().map(|id| id.to_index()).collect(),
    });
    host.deliver_input(Input::Executed(Box::new(context)));
}

/// Returns the primary aggregators of row 0, and its other members whose keys do not cancel.
fn split_row() -> (Vec<ValidatorId>, Vec<ValidatorId>) {
    let aggregators = get_vote_roles(ValidatorId(0)).aggregators;
    list_row_peers(ValidatorId(0)).into_iter().partition(|&id| aggregators.is_primary(id))
}

fn create_sum(voters: &[ValidatorId]) -> Message {
    let signatures = Vec::from_iter(voters.iter().map(|&id| sign_vote(id, COMMIT)));
    let signature = create_context(CERTIFIER).validators.get_keys().aggregate_votes(&signatures);
    let columns = voters.iter().map(|id| (id.0 / ROW_LENGTH) as usize).collect();
    Message::SampleSum { vote: create_vote(COMMIT), row: 0, columns, signature: signature.unwrap() }
}

fn poll_sums(host: &mut Host) -> Vec<(ValidatorId, Message)> {
    host.poll_messages(Duration::ZERO, |message| matches!(message, Message::SampleSum { .. }))
}

/// Gives `sums` to a certifier before it knows the sample. Returns its signers and its bans.
fn certify_sums(sums: Vec<(ValidatorId, Message)>) -> (Vec<ValidatorId>, Vec<ValidatorId>) {
    let mut host = Host::new(CERTIFIER);
    start_height(&mut host, 1, &[]);
    sums.into_iter().for_each(|(sender, sum)| host.deliver_message(sender, sum));
    start_height(&mut host, 2, &[]);
    let (mut signers, mut banned_peers) = (Vec::new(), Vec::new());
    for action in (0..20).flat_map(|_| host.poll_after(Duration::from_millis(100))) {
        if let Action::BanPeer { peer, .. } = action {
            banned_peers.push(peer);
        } else if let Action::Lane(LaneRequest::Submit(entries)) = action
            && let Entry::Validator(transaction) = &entries[0].1
            && let ValidatorOperation::CertifyParticipation(held) = &transaction.body.operation
        {
            signers.extend(held.list_signers().iter_positions().map(|id| ValidatorId(id as u32)));
        }
    }
    (signers, banned_peers)
}

#[test]
fn aggregator_sums_the_votes_of_two_seconds_after_the_height_until_the_sample_has_them() {
    let (aggregators, voters) = split_row();
    let (mut host, vote) = (Host::new(aggregators[0]), create_vote(COMMIT));
    host.deliver_message(voters[0], Message::Vote(vote, sign_vote(voters[0], COMMIT)));
    start_height(&mut host, 1, &[]);
    host.poll_after(Duration::from_millis(1900));
    host.deliver_message(voters[1], Message::Vote(vote, sign_vote(voters[1], COMMIT)));
    host.deliver_message(voters[2], Message::SampleVote(vote, sign_vote(voters[2], COMMIT)));
    host.deliver_message(voters[3], Message::SampleVote(vote, sign_vote(voters[0], COMMIT)));
    host.poll_after(Duration::from_millis(100));
    host.deliver_message(voters[4], Message::SampleVote(vote, sign_vote(voters[4], COMMIT)));
    assert_eq!(get_pairing_count(), 0);

    start_height(&mut host, 2, &[]);
    assert_eq!(poll_sums(&mut host), [(CERTIFIER, create_sum(&voters[..3]))]);
    start_height(&mut host, 3, &voters[..2]);
    assert_eq!(poll_sums(&mut host), [(CERTIFIER.get_next(), create_sum(&voters[..3]))]);
    start_height(&mut host, 4, &voters[..3]);
    assert_eq!(poll_sums(&mut host), []);
}

#[test]
fn larger_overlapping_sums_do_not_displace_the_one_with_a_hidden_vote() {
    let (aggregators, voters) = split_row();
    let faulty_sums = voters[2..14].chunks(3).map(|ids| create_sum(&[&voters[..1], ids].concat()));
    let sums = aggregators.into_iter().zip(faulty_sums.chain([create_sum(&voters[..2])]));
    assert_eq!(certify_sums(sums.collect()), (voters[..14].to_vec(), Vec::new()));
}

#[test]
fn certifier_omits_invalid_sums_those_of_other_validators_and_an_aggregators_own_vote() {
    let (aggregators, voters) = split_row();
    let mut invalid_sum = create_sum(&voters);
    if let Message::SampleSum { signature, .. } = &mut invalid_sum {
        *signature = sign_vote(voters[0], COMMIT);
    }
    let sums = vec![
        (aggregators[0], invalid_sum),
        (aggregators[1], create_sum(&voters[..5])),
        (aggregators[2], create_sum(&aggregators[2..3])),
        (voters[6], create_sum(&voters[6..8])),
    ];
    assert_eq!(certify_sums(sums), (voters[..5].to_vec(), vec![aggregators[0]]));
}

/// Its log may be old, and lack a skip vote of that view.
#[test]
fn validator_casts_no_late_commit_vote_before_its_fence_is_final() {
    let mut host = Host::new(find_plain_voter());
    host.deliver_artifact(Artifact::Certificate(create_certificate(COMMIT)));
    assert!(host.get_status().has_commit_certificate);
    assert_eq!(host.poll_votes(Duration::ZERO), []);
}

#[test]
fn validator_that_missed_a_sample_also_sends_its_commit_vote_to_backups() {
    for (has_missed_sample, expected_count) in [(false, 0), (true, 6)] {
        let id = find_plain_voter();
        let mut host =
            Host::start_with(id, |context| context.has_missed_sample = has_missed_sample);
        let block_id = BlockId([1; 32]);
        host.deliver_artifact(Artifact::NotarizedCertificate(
            create_certificate(VoteKind::Prepare(block_id)),
            create_notarization(block_id).signature,
        ));
        let votes =
            host.poll_messages(Duration::ZERO, |sent| matches!(sent, Message::SampleVote(..)));
        assert_eq!(votes.len(), expected_count);
        let (row_peers, roles) = (list_row_peers(id), get_vote_roles(id));
        assert!(votes.iter().all(|&(peer, _)| !roles.aggregators.is_primary(peer)));
        assert_eq!(votes.iter().any(|(peer, _)| !row_peers.contains(peer)), has_missed_sample);
    }
}

#[test]
fn certifier_ignores_sums_of_a_row_that_is_missing_or_has_other_aggregators() {
    let (aggregators, voters) = split_row();
    let sums = [1, ROW_LENGTH, VALIDATOR_COUNT, u32::MAX].map(|stated_row| {
        let mut sum = create_sum(&voters[..5]);
        if let Message::SampleSum { row, .. } = &mut sum {
            *row = stated_row;
        }
        (aggregators[0], sum)
    });
    assert_eq!(certify_sums(sums.to_vec()), (Vec::new(), Vec::new()));
}
