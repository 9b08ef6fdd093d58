//! What a validator verifies before it votes or proposes among eight verification shards.

use std::sync::Arc;
use std::time::Duration;

use dervanta_consensus::*;
use dervanta_lanes::{BatchVerdict, LaneEvent, LaneRequest};
use dervanta_types::*;

use crate::support::*;

const MEMBER_ID: ValidatorId = ValidatorId(1);
const NETWORK_DELAY: Duration = Duration::from_millis(500);

fn get_slices(id: ValidatorId) -> SliceSet {
    SliceSet::from_shard(get_shard(id), 8)
}

/// A replica at the round's end, with three batches of lane 0.
struct Voter {
    host: Host,
    batches: Vec<Arc<LaneBatch>>,
}

impl Voter {
    fn start(local_id: ValidatorId, verified_slices: SliceSet) -> Self {
        let (mut host, batches) = (Host::start_sharded(local_id), create_batches(0, 3, 100));
        host.deliver_slices(&batches, verified_slices);
        host.poll_after(ROUND_INTERVAL);
        Self { host, batches }
    }

    /// Delivers the proposal of `rank` in view 0 with the first `batch_count` batches.
    fn deliver_proposal(&mut self, rank: usize, batch_count: usize) -> Arc<Header> {
        let mut copy = None;
        self.host.deliver_proposal(rank, |header| {
            header.lanes.extend(LaneSegment::from_batches(&self.batches[..batch_count]));
            copy = Some(Arc::new(header.clone()));
        });
        copy.unwrap()
    }

    fn deliver_fraud(&mut self, sequence: Option<u32>) {
        let event = LaneEvent::FraudProven(self.batches[0].header.term, sequence);
        self.host.deliver_input(Input::Lane(event));
    }
}

/// Returns a certificate that every validator but the first 40 of each shard has signed.
fn certify_in_view(view: u32, kind: VoteKind) -> Artifact {
    let (vote, positions) = (Vote { view: View(view), ..create_vote(kind) }, 320..1600);
    let signature =
        create_set_keys().sign_votes(positions.clone(), &vote.compute_message(&CHAIN_ID));
    let certificate = Certificate { vote, signers: positions.collect(), signature };
    match kind {
        VoteKind::Prepare(id) if view == 0 => {
            Artifact::NotarizedCertificate(certificate, create_notarization(id).signature)
        }
        _ => Artifact::Certificate(certificate),
    }
}

fn notarize_in_view(host: &mut Host, view: u32, header: &Arc<Header>) {
    let (height, view, block_id) = (Height(1), View(view), header.compute_id());
    let message = compute_notarization_message(&CHAIN_ID, height, view, &block_id);
    let signature = create_group_secret().compute_signature(&message);
    host.deliver_artifact(Artifact::Notarization(Notarization {
        height,
        view,
        block_id,
        signature,
    }));
    host.deliver_message(ValidatorId(0), Message::Header(header.clone()));
}

/// What a poll has made the replica do.
#[derive(Default)]
struct Outcome {
    votes: Vec<VoteKind>,
    signed_ids: Vec<BlockId>,
    request: Option<SliceRequest>,
    lane_requests: Vec<LaneRequest>,
    /// The number of batches in the replica's proposal.
    proposed_count: Option<u32>,
}

fn poll_host(host: &mut Host, delay: Duration) -> Outcome {
    let mut outcome = Outcome::default();
    for action in host.poll_after(delay) {
        match action {
            Action::AppendSafetyRecord(SafetyRecord::Vote(vote)) => outcome.votes.push(vote.kind),
            Action::VerifySlices(request) => outcome.request = Some(request),
            Action::Lane(request) => outcome.lane_requests.push(request),
            Action::Send {
                message: Message::Share(Subject::Notarization(_, _, id), _), ..
            } => outcome.signed_ids.push(id),
            Action::Send { message: Message::Artifact(_, Artifact::Proposal(held)), .. }
                if held.signer == host.replica.get_local_id() =>
            {
                outcome.proposed_count =
                    Some(held.header.lanes.iter().map(|s| s.batch_count).sum());
            }
            _ => {}
        }
    }
    outcome
}

/// Asserts that the replica awaits `expected_slices`, and answers with `last_verdict` for the last batch.
fn answer_request(
    host: &mut Host,
    expected_slices: SliceSet,
    last_verdict: BatchVerdict,
) -> Outcome {
    let outcome = poll_host(host, Duration::ZERO);
    assert_eq!((outcome.votes, outcome.proposed_count), (vec![], None));
    let request = outcome.request.expect("the replica requests a verification");
    assert_eq!(request.slices, expected_slices);
    let mut verdicts = vec![Ok(()); request.batches.len() - 1];
    verdicts.push(last_verdict);
    host.deliver_input(Input::SlicesVerified(request, verdicts));
    poll_host(host, Duration::ZERO)
}

#[test]
fn voter_prepares_with_the_slices_of_its_shard() {
    let local_id = find_plain_voter();
    let mut voter = Voter::start(local_id, get_slices(local_id));
    let block_id = voter.deliver_proposal(0, 3).compute_id();
    let outcome = poll_host(&mut voter.host, Duration::ZERO);
    assert!(outcome.request.is_none());
    assert_eq!(outcome.votes, [VoteKind::Prepare(block_id)]);
}

#[test]
fn voter_verifies_again_what_it_has_verified_for_the_shard_of_an_earlier_epoch() {
    for verdict in [Ok(()), Err(0)] {
        let local_id = find_plain_voter();
        let mut voter =
            Voter::start(local_id, SliceSet::from_shard((get_shard(local_id) + 1) % 8, 8));
        let block_id = voter.deliver_proposal(0, 3).compute_id();
        voter.host.deliver_notarization(block_id);
        let outcome = answer_request(&mut voter.host, get_slices(local_id), verdict);
        assert_eq!(outcome.votes, Vec::from_iter(verdict.map(|()| VoteKind::Prepare(block_id))));
        let is_report = |request: &LaneRequest| matches!(request, LaneRequest::ReportFraud(_));
        assert_eq!(outcome.lane_requests.iter().any(is_report), verdict.is_err());
        assert!(outcome.request.is_none());
    }
}

#[test]
fn voter_verifies_every_slice_from_view_2_on() {
    let local_id = find_plain_voter();
    let mut voter = Voter::start(local_id, get_slices(local_id));
    let header = voter.deliver_proposal(1, 3);
    let expected_votes = [VoteKind::Prepare(header.compute_id())];
    voter.host.deliver_artifact(certify_in_view(0, VoteKind::Skip));
    notarize_in_view(&mut voter.host, 1, &header);
    assert_eq!(voter.host.poll_votes(Duration::ZERO), expected_votes);

    voter.host.deliver_artifact(certify_in_view(1, VoteKind::Skip));
    notarize_in_view(&mut voter.host, 2, &header);
    let other_slices = SliceSet::ALL.subtract_slices(get_slices(local_id));
    assert_eq!(answer_request(&mut voter.host, other_slices, Ok(())).votes, expected_votes);
}

#[test]
fn safety_log_restores_a_block_and_none_of_its_verification() {
    let local_id = find_plain_voter();
    let mut voter = Voter::start(local_id, SliceSet::ALL);
    let header = voter.deliver_proposal(0, 3);
    let block = Block { header: header.clone(), batches: Vec::new(), lane_batches: voter.batches };
    let mut host =
        Host::start_with_log(local_id, [SafetyRecord::Block(View(0), block)], add_shards);
    host.poll_after(ROUND_INTERVAL);
    host.deliver_notarization(header.compute_id());
    let outcome = answer_request(&mut host, get_slices(local_id), Ok(()));
    assert_eq!(outcome.votes, [VoteKind::Prepare(header.compute_id())]);
}

#[test]
fn block_with_a_prepare_certificate_needs_no_verification_and_has_no_fraud_proof() {
    let mut voter =
        Voter { host: Host::start_sharded(find_plain_voter()), batches: create_batches(0, 3, 100) };
    voter.host.poll_after(ROUND_INTERVAL);
    voter.deliver_fraud(Some(1));
    let header = voter.deliver_proposal(0, 3);
    let block_id = header.compute_id();
    voter.host.deliver_artifact(certify_in_view(0, VoteKind::Prepare(block_id)));
    let outcome = poll_host(&mut voter.host, Duration::ZERO);
    let is_waiver = |request: &LaneRequest| matches!(request, LaneRequest::WaiveVerification(_));
    assert!(outcome.lane_requests.iter().any(is_waiver));

    voter.host.deliver_slices(&voter.batches, SliceSet::NONE);
    voter.host.deliver_artifact(certify_in_view(1, VoteKind::Skip));
    notarize_in_view(&mut voter.host, 2, &header);
    let outcome = poll_host(&mut voter.host, Duration::ZERO);
    assert!(outcome.request.is_none());
    assert_eq!(outcome.votes, [VoteKind::Prepare(block_id)]);
}

/// The proof can be of another branch, whose holders would otherwise never vote again.
#[test]
fn one_shard_waives_the_verification_of_a_certified_block_only_while_a_proof_holds() {
    for fraud_sequence in [None, Some(1)] {
        let mut voter =
            Voter { host: Host::new(find_plain_voter()), batches: create_batches(0, 3, 100) };
        voter.host.poll_after(ROUND_INTERVAL);
        voter.deliver_fraud(fraud_sequence);
        let block_id = voter.deliver_proposal(0, 3).compute_id();
        let certificate = create_certificate(VoteKind::Prepare(block_id));
        let notarization = create_notarization(block_id).signature;
        voter.host.deliver_artifact(Artifact::NotarizedCertificate(certificate, notarization));
        let requests = poll_host(&mut voter.host, Duration::ZERO).lane_requests;
        let is_waived =
            requests.iter().any(|held| matches!(held, LaneRequest::WaiveVerification(_)));
        assert_eq!(is_waived, fraud_sequence.is_some());
    }
}

#[test]
fn notarized_forgery_ends_its_view_at_once_and_is_not_carried() {
    let mut voter = Voter::start(MEMBER_ID, get_slices(MEMBER_ID));
    let block_id = voter.deliver_proposal(0, 3).compute_id();
    voter.host.deliver_notarization(block_id);
    voter.deliver_fraud(Some(2));
    let outcome = poll_host(&mut voter.host, Duration::ZERO);
    assert_eq!(outcome.votes, [VoteKind::Skip]);
    let is_relay = |request: &&LaneRequest| matches!(request, LaneRequest::RelayFraudProof(_));
    assert_eq!(outcome.lane_requests.iter().filter(is_relay).count(), 1);

    voter.host.deliver_artifact(certify_in_view(0, VoteKind::Skip));
    let outcome = poll_host(&mut voter.host, Duration::ZERO);
    assert_eq!(
        (outcome.signed_ids, outcome.lane_requests.iter().filter(is_relay).count()),
        (vec![], 0)
    );
}

/// The holders of the term's other branch may have a fraud proof that this node cannot check.
#[test]
fn notarized_block_with_an_equivocating_term_ends_its_view_at_once() {
    let mut voter = Voter::start(MEMBER_ID, get_slices(MEMBER_ID));
    let block_id = voter.deliver_proposal(0, 3).compute_id();
    voter.host.deliver_notarization(block_id);
    voter.host.deliver_input(Input::Lane(LaneEvent::Equivocated(voter.batches[0].header.term)));
    assert_eq!(voter.host.poll_votes(Duration::ZERO), [VoteKind::Skip]);
}

#[test]
fn member_signs_no_forgery_and_expects_nothing_of_its_term() {
    let mut voter = Voter::start(MEMBER_ID, get_slices(MEMBER_ID));
    voter.deliver_fraud(Some(2));
    voter.deliver_proposal(0, 3);
    let block_id = voter.deliver_proposal(1, 0).compute_id();
    assert_eq!(poll_host(&mut voter.host, Duration::ZERO).signed_ids, []);
    assert_eq!(poll_host(&mut voter.host, NETWORK_DELAY).signed_ids, [block_id]);
}

/// With 5 s rounds, a proposal must hold the batches of 1.5 s before the seal time.
#[test]
fn completeness_leaves_a_cautious_proposer_two_further_delays() {
    for (is_cautious, arrival_ms, is_complete) in
        [(false, 3000, false), (true, 3000, true), (true, 2000, false)]
    {
        let mut voter =
            Voter { host: Host::start_sharded(MEMBER_ID), batches: create_batches(0, 3, 100) };
        if is_cautious {
            [Some(0), None].into_iter().for_each(|sequence| voter.deliver_fraud(sequence));
        }
        voter.host.poll_after(Duration::from_millis(arrival_ms));
        voter.host.deliver_slices(&voter.batches, get_slices(MEMBER_ID));
        voter.host.poll_after(ROUND_INTERVAL - Duration::from_millis(arrival_ms));
        voter.deliver_proposal(0, 0);
        let signed_ids = poll_host(&mut voter.host, Duration::ZERO).signed_ids;
        assert_eq!(!signed_ids.is_empty(), is_complete, "{is_cautious} at {arrival_ms} ms");
    }
}

/// Returns rank 0 just before its turn. It has held two batches for 2 s, and gets a third now.
fn start_proposer(fraud_sequences: &[Option<u32>]) -> (Host, SliceSet) {
    let (local_id, batches) = (get_proposer(0), create_batches(0, 3, 100));
    let mut voter = Voter { host: Host::start_sharded(local_id), batches };
    voter.host.deliver_slices(&voter.batches[..2], get_slices(local_id));
    voter.host.poll_after(ROUND_INTERVAL - Duration::from_secs(2));
    fraud_sequences.iter().for_each(|&sequence| voter.deliver_fraud(sequence));
    voter.host.advance_time(Duration::from_secs(2));
    voter.host.deliver_slices(&voter.batches[2..], get_slices(local_id));
    (voter.host, SliceSet::ALL.subtract_slices(get_slices(local_id)))
}

#[test]
fn proposer_names_its_own_slices_until_it_has_seen_a_proof() {
    let (mut host, _) = start_proposer(&[]);
    let outcome = poll_host(&mut host, Duration::ZERO);
    assert_eq!((outcome.proposed_count, outcome.request.is_none()), (Some(3), true));
}

/// The last batch of the request is old, but its producer may have given it only to the proposer.
#[test]
fn cautious_proposer_verifies_all_of_its_batches() {
    for (verdict, expected_count) in [(Ok(()), 3), (Err(0), 1)] {
        let (mut host, other_slices) = start_proposer(&[Some(0), None]);
        let outcome = answer_request(&mut host, other_slices, verdict);
        assert_eq!(outcome.proposed_count, Some(expected_count));
    }
}

#[test]
fn cautious_proposer_without_a_verdict_names_the_old_batches_unless_their_term_has_a_proof() {
    for (fraud_sequences, expected_count) in [(&[Some(0), None][..], 2), (&[Some(2)], 0)] {
        let (mut host, _) = start_proposer(fraud_sequences);
        assert_eq!(poll_host(&mut host, Duration::ZERO).proposed_count, None);
        assert_eq!(poll_host(&mut host, NETWORK_DELAY / 4).proposed_count, Some(expected_count));
    }
}
