//! The pairing checks that headers cost, and the proposals whose checks wait.

use std::time::Duration;

use dervanta_consensus::{Action, Artifact, Message, PUBLIC_RANK_COUNT};
use dervanta_crypto::BlsSignature;
use dervanta_test_keys::get_pairing_count;
use dervanta_types::*;

use crate::support::*;

const HEIGHT: Height = Height(2);

/// Returns a replica at the round's end of height 2.
fn start_host(local_id: ValidatorId) -> Host {
    let mut host = Host::start_with(local_id, |context| {
        context.parent.statement.height = Height(1);
        context.parent.certificate = Some(certify_parent(0));
    });
    host.poll_after(ROUND_INTERVAL);
    host
}

/// Returns a commit certificate of the parent. Each `index` has other signers.
fn certify_parent(index: usize) -> Certificate {
    let vote = create_vote(VoteKind::Commit(BlockId(CHAIN_ID.0)));
    let positions = 400 + index..VALIDATOR_COUNT as usize;
    let signature =
        create_set_keys().sign_votes(positions.clone(), &vote.compute_message(&CHAIN_ID));
    Certificate { vote, signers: positions.collect(), signature }
}

/// Returns the signature of [`certify_parent`] with a further signer that has not signed.
fn forge_certificate(index: usize) -> Certificate {
    let mut certificate = certify_parent(index);
    certificate.signers.insert(100);
    certificate
}

fn deliver_with(host: &mut Host, rank: usize, certificate: Certificate) -> BlockId {
    host.deliver_proposal(rank, |header| header.parent_certificate = Some(certificate))
}

fn has_ban(actions: &[Action]) -> bool {
    actions.iter().any(|action| matches!(action, Action::BanPeer { .. }))
}

fn list_executed_ids(actions: &[Action]) -> Vec<BlockId> {
    let find_id = |action: &Action| match action {
        Action::Execute(executed) => Some(executed.block.header.compute_id()),
        _ => None,
    };
    actions.iter().filter_map(find_id).collect()
}

fn deliver_commit(host: &mut Host, block_id: BlockId) {
    let vote = Vote { height: HEIGHT, view: View(0), kind: VoteKind::Commit(block_id) };
    host.deliver_artifact(Artifact::Certificate(certify_vote(vote)));
}

#[test]
fn verifies_a_parent_certificate_once_and_rejects_any_variation() {
    let mut host = start_host(find_plain_voter());
    let initial_count = get_pairing_count();
    // Each is the best so far, so none is postponed.
    for (rank, index) in [(4, 1), (3, 0), (2, 1)] {
        deliver_with(&mut host, rank, certify_parent(index));
    }
    assert_eq!(get_pairing_count() - initial_count, 1);
    assert!(!has_ban(&host.poll_after(Duration::ZERO)));
    deliver_with(&mut host, 1, forge_certificate(1));
    assert!(has_ban(&host.poll_after(Duration::ZERO)));
}

#[test]
fn checks_both_signatures_of_a_header() {
    let statement = create_context(ValidatorId(0)).parent.statement;
    let message = StateStatement { height: Height(1), ..statement }.compute_message(&CHAIN_ID);
    let (valid, forged) =
        (create_group_secret().compute_signature(&message), BlsSignature([1; 48]));
    for (certificate, signature, is_valid) in [
        (certify_parent(1), valid, true),
        (certify_parent(1), forged, false),
        (certify_parent(0), forged, false),
        (forge_certificate(1), valid, false),
        (create_certificate(VoteKind::Prepare(statement.block_id)), valid, false),
    ] {
        let mut host = start_host(find_plain_voter());
        host.deliver_proposal(0, |header| {
            header.parent_certificate = Some(certificate);
            header.parent_state_signature = Some(signature);
        });
        assert_eq!(has_ban(&host.poll_after(Duration::ZERO)), !is_valid);
        for (signature, is_accepted) in [(forged, false), (valid, true)] {
            let artifact = Artifact::State(Height(1), signature);
            let peer = list_row_peers(find_plain_voter())[usize::from(is_accepted)];
            host.deliver_message(
                peer,
                Message::Artifact(dervanta_consensus::Route::Leaf, artifact),
            );
            assert_eq!(host.get_status().has_state_certificate, is_accepted);
        }
    }
}

#[test]
fn worse_proposals_cost_no_pairing_until_the_best_one_has_had_its_time() {
    let mut host = start_host(find_plain_voter());
    let schedule = host.replica.get_view_schedule().unwrap();
    let initial_count = get_pairing_count();
    for rank in (0..=PUBLIC_RANK_COUNT).chain(0..=PUBLIC_RANK_COUNT) {
        deliver_with(&mut host, rank, certify_parent(1 + rank));
    }
    host.poll_after(schedule.hold_duration - Duration::from_millis(1));
    assert_eq!(get_pairing_count() - initial_count, 1);
    let count: u8 = host.get_status().proposal_counts.iter().sum();
    assert_eq!(usize::from(count), PUBLIC_RANK_COUNT + 1, "peers would send them again");

    host.poll_after(Duration::from_millis(1));
    assert!(get_pairing_count() - initial_count >= PUBLIC_RANK_COUNT);
}

#[test]
fn executes_a_postponed_block_only_if_its_header_is_valid() {
    for (certificate, is_valid) in [(certify_parent(1), true), (forge_certificate(1), false)] {
        let mut host = start_host(find_plain_voter());
        host.deliver_proposal(0, |_| {});
        let block_id = deliver_with(&mut host, 1, certificate);
        assert!(!has_ban(&host.poll_after(Duration::ZERO)));
        deliver_commit(&mut host, block_id);
        let actions = host.poll_after(Duration::ZERO);
        assert_eq!(list_executed_ids(&actions), Vec::from_iter(is_valid.then_some(block_id)));
        assert_eq!(has_ban(&actions), !is_valid);
    }
}

#[test]
fn member_signs_no_postponed_proposal_with_a_forged_certificate() {
    for (certificate, is_valid) in [(certify_parent(1), true), (forge_certificate(1), false)] {
        let mut host = start_host(ValidatorId(1));
        let hold_duration = host.replica.get_view_schedule().unwrap().hold_duration;
        host.deliver_proposal(0, |_| {});
        let block_id = deliver_with(&mut host, 1, certificate);
        let is_share = |message: &Message| matches!(message, Message::Share(..));
        host.poll_after(Duration::ZERO);
        let subject = dervanta_consensus::Subject::Notarization(HEIGHT, View(0), block_id);
        let is_signed = (host.poll_messages(hold_duration, is_share).iter())
            .any(|(_, share)| matches!(share, Message::Share(signed, _) if *signed == subject));
        assert_eq!(is_signed, is_valid);
    }
}

#[test]
fn second_proposal_of_a_postponed_signer_is_reported() {
    let collector = get_vote_roles(ValidatorId(0)).collectors.get_primary_ids()[0];
    let mut host = Host::new(collector);
    host.poll_after(ROUND_INTERVAL);
    host.deliver_proposal(0, |_| {});
    for offset_ms in [0, 1] {
        host.deliver_proposal(1, |header| header.timestamp_ms += offset_ms);
    }
    let actions = host.poll_after(Duration::ZERO);
    assert!(actions.iter().any(|action| matches!(action, Action::ReportEvidence(_))));
}
