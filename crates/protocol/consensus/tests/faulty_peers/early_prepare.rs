//! Prepare votes of view 0 that precede the notarization.

use std::time::Duration;

use dervanta_consensus::*;
use dervanta_types::*;

use crate::support::*;

/// Returns a validator without a role, at the round's end.
fn start_voter() -> Host {
    let mut host = Host::new(find_plain_voter());
    host.poll_after(ROUND_INTERVAL);
    host
}

#[test]
fn validator_prepares_only_a_timely_and_complete_rank_0_without_a_notarization() {
    for (rank, delay_ms, is_complete, is_prepared) in
        [(0, 499, true, true), (0, 500, true, false), (0, 0, false, false), (1, 0, true, false)]
    {
        let mut host = Host::new(find_plain_voter());
        host.deliver_batches(&create_batches(0, u32::from(!is_complete), 100));
        host.poll_after(ROUND_INTERVAL + Duration::from_millis(delay_ms));
        let block_id = host.deliver_proposal(rank, |_| {});
        let votes =
            [0, 1400].map(|delay_ms| host.poll_votes(Duration::from_millis(delay_ms))).concat();
        assert_eq!(votes, Vec::from_iter(is_prepared.then_some(VoteKind::Prepare(block_id))));
    }
}

#[test]
fn notarization_of_another_block_gets_no_second_prepare_and_ends_the_view_after_one_delay() {
    let mut host = start_voter();
    let [first_id, second_id] = [0, 1].map(|rank| host.deliver_proposal(rank, |_| {}));
    assert_eq!(host.poll_votes(Duration::ZERO), [VoteKind::Prepare(first_id)]);
    host.deliver_notarization(second_id);
    assert_eq!(host.poll_votes(Duration::ZERO), []);
    assert_eq!(host.poll_votes(Duration::from_millis(499)), []);
    assert_eq!(host.poll_votes(Duration::from_millis(1)), [VoteKind::Skip]);
}

#[test]
fn prepare_certificate_of_view_0_counts_only_with_the_notarization_of_its_block() {
    let [block_id, other_id] = [1, 2].map(|byte| BlockId([byte; 32]));
    let certificate = create_certificate(VoteKind::Prepare(block_id));
    let attach_notarization =
        |id| Artifact::NotarizedCertificate(certificate.clone(), create_notarization(id).signature);
    for (artifact, expected) in [
        (Artifact::Certificate(certificate.clone()), vec![]),
        (attach_notarization(other_id), vec![]),
        (attach_notarization(block_id), vec![VoteKind::Commit(block_id)]),
    ] {
        let mut host = start_voter();
        host.deliver_artifact(artifact);
        assert_eq!(host.poll_votes(Duration::ZERO), expected);
    }
}
