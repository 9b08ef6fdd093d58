//! What keeps a replica that may have an old log from falling back on it.

use std::time::Duration;

use dervanta_consensus::*;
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
