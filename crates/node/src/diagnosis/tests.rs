use std::time::Duration;

use dervanta_consensus::{FIRST_GUEST_ID, HeldSignatures, StepRoles};
use dervanta_types::api::{PauseReason, Tally};
use dervanta_types::{GroupId, Height, ValidatorId, View};

use super::message::Report;
use super::query::Query;
use super::responder::{MAX_ANSWERS_PER_WINDOW, Responder, WINDOW_DURATION};

const HEIGHT: Height = Height(9);

/// Returns a report in which the first `signer_count` positions have signed everything.
fn create_report(view: u32, signer_count: usize) -> Report {
    let [beacon, notarization, prepare, commit, skip] =
        std::array::from_fn(|_| (0..signer_count).collect());
    let signatures = HeldSignatures { beacon, notarization, prepare, commit, skip };
    Report { height: HEIGHT, view: View(view), signatures }
}

/// Returns a query to collectors 0 to 7 about signers 100 to 109, of which 6 are required.
fn create_query(step: PauseReason, group_id: Option<GroupId>) -> Query {
    let roles = StepRoles {
        group_id,
        signers: (100..110).map(ValidatorId).collect(),
        required_count: 6,
        collectors: (0..8).map(ValidatorId).collect(),
    };
    Query::new(HEIGHT, View(0), vec![(step, roles)], Duration::MAX)
}

#[test]
fn minority_of_false_reports_changes_only_the_range() {
    let mut query = create_query(PauseReason::Beacon, Some(GroupId(3)));
    for (collector, signer_count) in (0..).zip([10, 4, 0, 4, 10, 4, 4]) {
        query.add_report(ValidatorId(collector), create_report(0, signer_count));
    }
    let expected = Tally {
        seen_count: 4,
        missing_count: 2,
        min_seen_count: 0,
        max_seen_count: 10,
        collector_count: 7,
        absent_validators: (104..110).map(ValidatorId).collect(),
    };
    assert_eq!(query.compute_tally(PauseReason::Beacon, View(0)), Some(expected));
}

#[test]
fn ignores_unsolicited_repeated_oversized_and_unrelated_reports() {
    let mut query = create_query(PauseReason::Skip, None);
    query.add_report(ValidatorId(0), create_report(0, 5));
    query.add_report(ValidatorId(0), create_report(0, 1));
    query.add_report(ValidatorId(8), create_report(0, 1));
    query.add_report(ValidatorId(1), create_report(0, 11));
    query.add_report(ValidatorId(2), create_report(1, 1));
    query.add_report(ValidatorId(3), Report { height: Height(8), ..create_report(0, 1) });
    let tally = query.compute_tally(PauseReason::Skip, View(0)).unwrap();
    assert_eq!((tally.collector_count, tally.seen_count), (1, 5));
    assert_eq!(query.compute_tally(PauseReason::Skip, View(1)), None);
}

#[test]
fn answers_only_during_a_stall_and_within_the_limits() {
    let mut responder = Responder::default();
    let count_answers = |responder: &mut Responder, now, first_id: u32| {
        let peers = (first_id..first_id + 1000).flat_map(|id| [ValidatorId(id); 2]);
        peers.filter(|&peer| responder.answer_query(now, peer, HEIGHT).is_some()).count()
    };
    assert_eq!(count_answers(&mut responder, Duration::ZERO, 0), 0);
    responder.set_report(Some(create_report(0, 1)));
    assert_eq!(responder.answer_query(Duration::ZERO, ValidatorId(0), Height(8)), None);
    let half_count = MAX_ANSWERS_PER_WINDOW / 2;
    assert_eq!(count_answers(&mut responder, Duration::ZERO, FIRST_GUEST_ID.0), half_count);
    assert_eq!(count_answers(&mut responder, Duration::ZERO, 0), half_count);
    assert_eq!(count_answers(&mut responder, WINDOW_DURATION, 0), MAX_ANSWERS_PER_WINDOW);
}

#[test]
fn reports_notarization_shares_of_the_previous_view_for_one_view() {
    let mut responder = Responder::default();
    let counts = [(0, 4), (1, 0), (1, 3), (2, 0)].map(|(view, signer_count)| {
        responder.set_report(Some(create_report(view, signer_count)));
        responder.get_report().unwrap().signatures.notarization.count_positions()
    });
    assert_eq!(counts, [4, 4, 4, 3]);
}
