//! What keeps a replica that may have an old log from falling back on it.

use std::time::Duration;

use dervanta_consensus::*;
use dervanta_lanes::LaneRequest;
use dervanta_types::api::Participation;
use dervanta_types::*;

use crate::support::*;

const STEP: Duration = Duration::from_millis(500);
const PARENT_HEIGHT: Height = Height(5);

/// Returns the seconds until the replica falls back, if it does so within ten minutes.
fn measure_fallback_delay(host: &mut Host, mut run_step: impl FnMut(&mut Host)) -> Option<u64> {
    let step_count = (1..=1200).find(|_| {
        run_step(host);
        host.poll_after(STEP);
        host.get_progress().participation == Participation::Fallback
    })?;
    Some((STEP * step_count).as_secs())
}

fn deliver_status(host: &mut Host, peer: ValidatorId, height: Height) {
    host.deliver_message(peer, Message::Status(Status { height, ..host.get_status() }));
}

/// Most neighbours confirm an old stall, which alone shortens the wait to 2 s.
fn start_in_confirmed_stall() -> Host {
    let mut host = Host::start_after(find_plain_voter(), PARENT_HEIGHT);
    host.wall_clock_offset = Duration::from_secs(3600);
    for peer in list_validators().into_iter().filter(|&peer| peer != find_plain_voter()) {
        deliver_status(&mut host, peer, PARENT_HEIGHT.get_next());
    }
    host
}

#[test]
fn unproven_claims_delay_the_fallback_by_one_claim_timeout() {
    assert_eq!(measure_fallback_delay(&mut start_in_confirmed_stall(), |_| {}), Some(2));
    let mut claimed_height = Height(50);
    let delay = measure_fallback_delay(&mut start_in_confirmed_stall(), |host| {
        claimed_height = claimed_height.get_next();
        deliver_status(host, ValidatorId(1000), claimed_height);
    });
    assert_eq!(delay, Some(15));
}

#[test]
fn late_claim_suspends_a_fallback_that_has_finalized_nothing() {
    let mut host = start_in_confirmed_stall();
    measure_fallback_delay(&mut host, |_| {}).unwrap();
    deliver_status(&mut host, ValidatorId(1000), Height(50));
    assert_eq!(measure_fallback_delay(&mut host, |_| {}), Some(15));
}

/// Otherwise a liar could suspend one validator of a quorum after another.
#[test]
fn no_claim_suspends_the_fallback_beyond_two_claim_timeouts_after_the_start() {
    for (claim_seconds, expected_delay) in [(25, 5), (40, 0)] {
        let mut host = start_in_confirmed_stall();
        host.poll_after(Duration::from_secs(claim_seconds));
        deliver_status(&mut host, ValidatorId(1000), Height(50));
        assert_eq!(measure_fallback_delay(&mut host, |_| {}), Some(expected_delay));
    }
}

/// A faulty peer can prove the height in progress and withhold its block.
#[test]
fn only_a_proof_above_the_height_in_progress_prevents_the_fallback() {
    for (proven_height, expected) in [(6, Some(2)), (7, None)] {
        let mut host = start_in_confirmed_stall();
        host.deliver_input(Input::HeightProven(Height(proven_height)));
        assert_eq!(measure_fallback_delay(&mut host, |_| {}), expected, "height {proven_height}");
    }
}

#[test]
fn pending_checkpoint_prevents_the_fallback_and_leaves_no_record() {
    let mut host = start_in_confirmed_stall();
    host.replica.set_checkpoint_pending(true);
    let safety = host.replica.get_safety_state().to_records();
    assert_eq!(measure_fallback_delay(&mut host, |_| {}), None);
    assert_eq!(host.replica.get_safety_state().to_records(), safety);
    host.replica.set_checkpoint_pending(false);
    assert_eq!(measure_fallback_delay(&mut host, |_| {}), Some(0));
}

/// The chain admits a joiner on its heartbeat, and this one could not vote afterwards.
#[test]
fn joiner_sends_no_heartbeat_while_a_checkpoint_is_pending() {
    let mut host = Host::start_after(ValidatorId(VALIDATOR_COUNT), PARENT_HEIGHT);
    for is_pending in [true, false] {
        // The heartbeat of the start is then old enough to be replaced.
        host.poll_after(Duration::from_secs(60));
        host.replica.set_checkpoint_pending(is_pending);
        host.start_next_height();
        host.deliver_input(Input::HeartbeatRequested);
        let is_submission =
            |action: &Action| matches!(action, Action::Lane(LaneRequest::Submit(_)));
        assert_eq!(host.poll_after(STEP).iter().any(is_submission), !is_pending);
    }
}

/// Returns a proof of `height` by its commit certificate, and one by its state certificate.
fn create_height_proofs(height: Height) -> [HeightProof; 2] {
    let block_id = BlockId([1; 32]);
    let vote = Vote { height, view: View(0), kind: VoteKind::Commit(block_id) };
    let statement = StateStatement { height, ..create_context(ValidatorId(0)).parent.statement };
    let signature = create_group_secret().compute_signature(&statement.compute_message(&CHAIN_ID));
    let state_certificate = Some(StateCertificate { statement, group_id: GroupId(0), signature });
    [
        HeightProof { commit_certificate: Some(certify_vote(vote)), state_certificate: None },
        HeightProof { commit_certificate: None, state_certificate },
    ]
}

/// Lets a guest claim height 50, and answer each request with `proof`.
fn offer_guest_proof(host: &mut Host, proof: &HeightProof) {
    let peer = ValidatorId(u32::MAX - 1);
    assert!(dervanta_overlay::is_guest(peer));
    host.deliver_input(Input::LinkChanged { peer, is_connected: true });
    deliver_status(host, peer, Height(50));
    for _ in host.poll_messages(Duration::ZERO, |sent| *sent == Message::HeightProofRequest) {
        host.deliver_message(peer, Message::HeightProof(proof.clone().into()));
    }
}

#[test]
fn proof_of_a_guest_prevents_the_fallback_also_after_a_restart() {
    for proof in create_height_proofs(Height(49)) {
        let mut host = start_in_confirmed_stall();
        offer_guest_proof(&mut host, &proof);
        assert_eq!(measure_fallback_delay(&mut host, |_| {}), None);
        let safety = host.replica.get_safety_state();
        assert!(safety.get_signed_height() <= PARENT_HEIGHT.get_next());

        for recovery in [None, Some(SafetyRecord::Recovered)] {
            let records = safety.to_records().into_iter().chain(recovery.clone());
            let mut host = Host::start_with_log(find_plain_voter(), records, |context| {
                context.parent.statement.height = PARENT_HEIGHT
            });
            assert_eq!(measure_fallback_delay(&mut host, |_| {}).is_some(), recovery.is_some());
        }
    }
}

#[test]
fn guest_without_a_valid_proof_of_a_later_height_delays_nothing() {
    let [mut forged_commit, mut forged_state] = create_height_proofs(Height(6));
    forged_commit.commit_certificate.as_mut().unwrap().vote.height = Height(49);
    forged_state.state_certificate.as_mut().unwrap().statement.height = Height(49);
    for proof in create_height_proofs(Height(6)).into_iter().chain([forged_commit, forged_state]) {
        let mut host = start_in_confirmed_stall();
        let delay = measure_fallback_delay(&mut host, |host| offer_guest_proof(host, &proof));
        assert_eq!(delay, Some(2), "{proof:?}");
    }
}

fn count_proposals(host: &mut Host) -> usize {
    let is_proposal =
        |action: &Action| matches!(action, Action::AppendSafetyRecord(SafetyRecord::Proposal(..)));
    (0..30).flat_map(|_| host.poll_after(STEP)).filter(is_proposal).count()
}

#[test]
fn own_proposal_that_the_log_lacks_marks_it_and_is_not_repeated() {
    assert_eq!(count_proposals(&mut Host::new(get_proposer(0))), 1);
    let mut host = Host::new(get_proposer(0));
    host.deliver_proposal(0, |_| {});
    assert_eq!(count_proposals(&mut host), 0);
    assert_eq!(host.get_progress().participation, Participation::IncompleteLog);
}

#[test]
fn recovered_log_adopts_an_own_proposal() {
    let mut host = Host::start_with_log(get_proposer(0), [SafetyRecord::Recovered], |_| {});
    host.deliver_proposal(0, |_| {});
    assert_eq!(count_proposals(&mut host), 1, "only the adopted record");
    assert_eq!(host.get_status().proposal_counts[0], 1);
    assert_eq!(host.get_progress().participation, Participation::Fallback);
}

/// The log has reached the paused height, so the height of the vote is no evidence.
#[test]
fn own_vote_that_the_log_lacks_at_its_signed_height_marks_it() {
    let signer = ValidatorId(1000);
    for (record, expected) in [
        (SafetyRecord::Vote(create_vote(VoteKind::Skip)), Participation::Fallback),
        (SafetyRecord::Signed(Height(1)), Participation::IncompleteLog),
    ] {
        let mut host = Host::start_with_log(signer, [record], |_| {});
        host.deliver_artifact(Artifact::Certificate(create_certificate(VoteKind::Skip)));
        assert_eq!(host.get_progress().participation, expected);
    }
}
