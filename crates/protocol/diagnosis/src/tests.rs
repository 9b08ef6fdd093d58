use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use dervanta_consensus::{FIRST_GUEST_ID, HeldSignatures, RoundProgress, StepRoles};
use dervanta_crypto::{Hash, Sampler};
use dervanta_types::api::*;
use dervanta_types::clock::ClockReading;
use dervanta_types::{GroupId, Height, Shards, ValidatorId, View};

use super::clock::ClockCheck;
use super::explanation::add_explanation;
use super::link_scores::list_grid_neighbours;
use super::message::{CollectorReport, DiagnosisMessage};
use super::monitor::add_checkpoint_requirement;
use super::neighbours::Neighbours;
use super::query::{FIRST_BATCH_SIZE, Query, QueryPoll};
use super::responder::{MAX_ANSWERS_PER_WINDOW, Responder, WINDOW_DURATION};

const HEIGHT: Height = Height(9);

/// Returns a report in which the first `signer_count` positions have signed everything.
fn create_report(view: u32, signer_count: usize) -> CollectorReport {
    let [beacon, notarization, prepare, commit, skip] =
        std::array::from_fn(|_| (0..signer_count).collect());
    let signatures = HeldSignatures { beacon, notarization, prepare, commit, skip };
    CollectorReport { height: HEIGHT, view: View(view), signatures, ..Default::default() }
}

/// Returns the progress of a node that is stalled at [`HEIGHT`].
fn create_progress(participation: Participation) -> RoundProgress {
    RoundProgress {
        local_id: ValidatorId(5),
        height: HEIGHT,
        view: View(0),
        step: PauseReason::Prepare,
        is_view_new: false,
        is_skip_overdue: false,
        is_live: false,
        is_stalled: true,
        block_age: Duration::from_secs(60),
        height_duration: Duration::from_secs(60),
        stall_timeout: Duration::from_secs(15),
        nonempty_height: Height(8),
        participation,
    }
}

/// Returns a query to collectors 0 to 7 about `signer_count` signers from ID 100, of which 6 are
/// required. Only the signers in `stopped_ids` do not answer.
fn create_query_with_signers(
    step: PauseReason,
    group_id: Option<GroupId>,
    signer_count: usize,
    stopped_ids: &[u32],
) -> Query {
    let signers = Vec::from_iter((100..).take(signer_count).map(ValidatorId));
    let collectors = (0..8).map(ValidatorId).collect();
    let roles = StepRoles { group_id, signers: signers.clone(), required_count: 6, collectors };
    let mut query = Query::new(HEIGHT, View(0), vec![(step, roles)], [].into(), Duration::ZERO);
    query.poll_batch(Duration::ZERO, &mut Sampler::new(Hash::ZERO));
    (signers.into_iter().filter(|id| !stopped_ids.contains(&id.0)))
        .for_each(|id| query.add_report(id, create_report(0, 0)));
    query
}

fn create_query(step: PauseReason, group_id: Option<GroupId>) -> Query {
    create_query_with_signers(step, group_id, 10, &[])
}

/// How a validator behaves after it has signed.
#[derive(Clone, Copy, PartialEq)]
enum SignerState {
    Running,
    Stopped,
    IncompleteLog,
    /// It ignores link queries.
    SilentAboutLinks,
    /// It reports the opposite about each link.
    Faulty,
}

/// Returns the answer of validator `id` to a query. As a collector, it holds
/// the signatures of the first `signed_count` validators.
fn simulate_answer(
    validators: &[ValidatorId],
    signed_count: usize,
    get_state: impl Fn(u32) -> SignerState,
    id: ValidatorId,
    is_link_query: bool,
) -> Option<DiagnosisMessage> {
    let participation = match get_state(id.0) {
        SignerState::Stopped => return None,
        SignerState::SilentAboutLinks if is_link_query => return None,
        SignerState::IncompleteLog => Participation::IncompleteLog,
        _ => Participation::Voting,
    };
    let (mut neighbours, peers) = (Neighbours::default(), list_grid_neighbours(validators, id));
    neighbours.set_peers(&peers);
    for &peer in &peers {
        let is_stopped = get_state(peer.0) == SignerState::Stopped;
        neighbours.handle_link_change(peer, is_stopped == (get_state(id.0) == SignerState::Faulty));
        if get_state(peer.0) == SignerState::IncompleteLog {
            neighbours.record_non_voting_peer(peer, Duration::MAX);
        }
    }
    let skip = if id.0 < 16 { (0..signed_count).collect() } else { Default::default() };
    let signatures = HeldSignatures { skip, ..HeldSignatures::default() };
    let mut responder = Responder::default();
    responder.set_report(Some(CollectorReport::from_progress(
        &create_progress(participation),
        signatures,
    )));
    responder.available_neighbours = neighbours.find_available_peers(Duration::ZERO, &peers);
    responder.answer_query(Duration::ZERO, FIRST_GUEST_ID, HEIGHT, is_link_query)
}

/// Runs a query about skip votes to its end, with validators 0 to 15 as the collectors. Returns the
/// tally and the number of running validators that were asked.
fn simulate_query(
    validator_count: u32,
    signed_count: usize,
    get_state: impl Fn(u32) -> SignerState,
) -> (Tally, usize) {
    let validators = Vec::from_iter((0..validator_count).map(ValidatorId));
    let roles = StepRoles {
        group_id: None,
        signers: validators.clone(),
        required_count: 2 * validators.len() / 3 + 1,
        collectors: validators.iter().copied().take(16).collect(),
    };
    let steps = vec![(PauseReason::Skip, roles)];
    let mut query = Query::new(HEIGHT, View(0), steps, validators.clone().into(), Duration::ZERO);
    let (mut sampler, mut connection_count) = (Sampler::new(Hash::ZERO), 0);
    while let QueryPoll::Send { recipients, messages } =
        query.poll_batch(Duration::ZERO, &mut sampler)
    {
        for id in recipients {
            connection_count += usize::from(get_state(id.0) != SignerState::Stopped);
            for message in &messages {
                let is_link_query = *message == DiagnosisMessage::LinkQuery(HEIGHT);
                assert!(
                    is_link_query || *message == DiagnosisMessage::Query(HEIGHT),
                    "{message:?}"
                );
                match simulate_answer(&validators, signed_count, &get_state, id, is_link_query) {
                    Some(DiagnosisMessage::Report(report)) => query.add_report(id, report),
                    Some(DiagnosisMessage::Links(report)) => query.add_link_report(id, &report),
                    _ => {}
                }
            }
        }
    }
    (query.compute_tally(PauseReason::Skip, View(0)).unwrap(), connection_count)
}

/// Returns the roles of a step with signers 0 to 299, of which 201 are required.
fn create_roles(group_id: Option<GroupId>, collector_ids: Range<u32>) -> StepRoles {
    let signers = (0..300).map(ValidatorId).collect();
    let collectors = collector_ids.map(ValidatorId).collect();
    StepRoles { group_id, signers, required_count: 201, collectors }
}

/// Runs a query about commit, prepare and skip votes to its end. Validators 0 to 15 collect the
/// votes, and 16 to 31 the beacon shares.
fn complete_vote_query(get_report: impl Fn(u32) -> CollectorReport) -> Query {
    let steps = [PauseReason::Commit, PauseReason::Prepare, PauseReason::Skip]
        .map(|step| (step, create_roles(None, 0..16)));
    let mut query = Query::new(HEIGHT, View(0), steps.into(), [].into(), Duration::ZERO)
        .with_beacon_roles(Some(create_roles(Some(GroupId(0)), 16..32)));
    let (mut sampler, mut asked_ids) = (Sampler::new(Hash::ZERO), BTreeSet::new());
    while let QueryPoll::Send { recipients, .. } = query.poll_batch(Duration::ZERO, &mut sampler) {
        for id in recipients {
            assert!(asked_ids.insert(id), "validator {id} gets a second query");
            if id.0 < 200 {
                query.add_report(id, get_report(id.0));
            }
        }
    }
    query
}

#[test]
fn names_the_missing_role() {
    use MissingRole::{Aggregators, Collectors, Members, Voters};
    type Predicate = fn(u32) -> bool;
    // The 300 signers have 17 rows, and validators 0 to 15 are the collectors.
    let cases: [(_, Predicate, Predicate, _); 7] = [
        (None, |_| true, |_| true, None),
        (None, |id| id >= 16, |_| true, Some(Collectors)),
        (None, |id| id >= 200, |_| true, Some(Voters)),
        (None, |_| true, |id| id % 17 < 9, Some(Aggregators)),
        (None, |id| id % 17 < 9, |id| id % 17 < 9, Some(Voters)),
        (None, |_| true, |id| id < 150, Some(Voters)),
        (Some(GroupId(0)), |_| true, |id| id % 17 < 9, Some(Members)),
    ];
    for (index, (group_id, is_running, is_seen, expected_role)) in cases.into_iter().enumerate() {
        let step = if group_id.is_some() { PauseReason::Beacon } else { PauseReason::Skip };
        let steps = vec![(step, create_roles(group_id, 0..16))];
        let mut query = Query::new(HEIGHT, View(0), steps, [].into(), Duration::ZERO);
        let [beacon, skip] = [(); 2].map(|()| (0..300).filter(|&id| is_seen(id as u32)).collect());
        let signatures = HeldSignatures { beacon, skip, ..HeldSignatures::default() };
        let report = CollectorReport { signatures, ..create_report(0, 0) };
        let mut sampler = Sampler::new(Hash::ZERO);
        while let QueryPoll::Send { recipients, .. } =
            query.poll_batch(Duration::ZERO, &mut sampler)
        {
            for id in recipients.into_iter().filter(|id| is_running(id.0)) {
                query.add_report(id, report.clone());
            }
        }
        assert_eq!(query.find_missing_role(step, View(0)), expected_role, "case {index}");
    }
}

/// Returns the diagnosis of `step` in `view`, in which the validators with `has_voted` have cast every
/// vote. The 300 validators are in four shards, by their IDs modulo 4.
fn diagnose_sharded_votes(
    step: PauseReason,
    view: View,
    has_voted: fn(usize) -> bool,
) -> DiagnosisResponse {
    let shards = Shards::from_indices((0..300).map(|id| (id % 4) as u8).collect());
    let steps = vec![(step, create_roles(None, 0..16))];
    let mut query =
        Query::new(HEIGHT, view, steps, [].into(), Duration::ZERO).with_shards(shards.into());
    let [prepare, skip] = [(); 2].map(|()| (0..300).filter(|&id| has_voted(id)).collect());
    let signatures = HeldSignatures { prepare, skip, ..HeldSignatures::default() };
    let report = CollectorReport { signatures, ..create_report(view.0, 0) };
    let mut sampler = Sampler::new(Hash::ZERO);
    while let QueryPoll::Send { recipients, .. } = query.poll_batch(Duration::ZERO, &mut sampler) {
        recipients.into_iter().for_each(|id| query.add_report(id, report.clone()));
    }
    let tally = query.compute_tally(step, view);
    add_explanation(DiagnosisResponse {
        state: NodeState::Paused,
        view,
        reason: Some(step),
        missing_role: query.find_missing_role(step, view),
        shortfalls: vec![Shortfall {
            step,
            group_id: None,
            signer_count: 300,
            required_count: 201,
            tally,
        }],
        ..DiagnosisResponse::default()
    })
}

#[test]
fn names_a_shard_that_lacks_its_majority_only_where_it_is_the_cause() {
    let has_voted = |id| id % 4 != 2 || id < 4 * 37;
    for view in [0, 1].map(View) {
        let diagnosis = diagnose_sharded_votes(PauseReason::Prepare, view, has_voted);
        let absent_validators = (150..300).step_by(4).map(ValidatorId).collect();
        let expected =
            ShardTally { shard: 2, seen_count: 37, required_count: 38, absent_validators };
        assert_eq!(Vec::from_iter(diagnosis.iter_blocking_shards()), [&expected]);
        assert_eq!(diagnosis.missing_role, Some(MissingRole::Voters));
        let expected_text = "262 seen, 0 missing. \
            Shard 2 lacks its majority of 38 prepare votes: 37 seen, 1 missing.";
        assert!(diagnosis.message.ends_with(expected_text), "{}", diagnosis.message);
        assert!(diagnosis.advice.unwrap().contains("two view timeouts"));
    }
    for diagnosis in [
        diagnose_sharded_votes(PauseReason::Prepare, View(0), |id| id % 4 != 2 || id < 4 * 38),
        diagnose_sharded_votes(PauseReason::Prepare, View(0), |id| id % 4 < 2),
        diagnose_sharded_votes(PauseReason::Prepare, View(2), has_voted),
        diagnose_sharded_votes(PauseReason::Skip, View(0), has_voted),
    ] {
        assert_eq!(diagnosis.iter_blocking_shards().next(), None);
        assert!(!diagnosis.message.contains("Shard"), "{}", diagnosis.message);
    }
}

#[test]
fn waiting_step_is_the_first_that_lacks_no_signer_of_a_later_step() {
    for (signer_counts, expected_step) in [
        ([200, 200, 200], PauseReason::Commit),
        ([200, 0, 0], PauseReason::Commit),
        // Validator 200 has stopped.
        ([200, 201, 201], PauseReason::Commit),
        ([1, 200, 0], PauseReason::Prepare),
        ([1, 200, 200], PauseReason::Prepare),
        ([1, 0, 200], PauseReason::Skip),
    ] {
        let [commit, prepare, skip] = signer_counts.map(|count| (0..count).collect());
        let signatures = HeldSignatures { commit, prepare, skip, ..HeldSignatures::default() };
        let report = CollectorReport { signatures, ..create_report(0, 0) };
        let query = complete_vote_query(|_| report.clone());
        let step = query.find_waiting_step(PauseReason::Commit, View(0));
        assert_eq!(step, expected_step, "signer_counts is {signer_counts:?}");
        assert_eq!(query.find_waiting_step(PauseReason::Commit, View(1)), PauseReason::Commit);
    }
}

#[test]
fn counts_beacon_shares_only_if_most_answers_lack_the_beacon() {
    let progress =
        RoundProgress { step: PauseReason::Beacon, ..create_progress(Participation::Voting) };
    let create_restarted_report = |id| {
        let beacon = (0..if (16..32).contains(&id) { 200 } else { 0 }).collect();
        CollectorReport::from_progress(&progress, HeldSignatures { beacon, ..Default::default() })
    };
    for (restarted_count, expected_step) in [(60, PauseReason::Commit), (200, PauseReason::Beacon)]
    {
        let query = complete_vote_query(|id| match (1..=restarted_count).contains(&id) {
            true => create_restarted_report(id),
            false => create_report(0, 200),
        });
        assert_eq!(query.find_waiting_step(PauseReason::Commit, View(0)), expected_step);
        let tally = query.compute_tally(expected_step, View(0)).unwrap();
        assert_eq!(tally.absent_validators, Vec::from_iter((200..300).map(ValidatorId)));
    }
}

#[test]
fn node_without_a_proposal_waits_for_skip_votes_if_they_lack_a_quorum() {
    for (signer_count, expected_step) in [(5, PauseReason::Skip), (6, PauseReason::Proposal)] {
        let mut query = create_query(PauseReason::Skip, None);
        (0..8).for_each(|id| query.add_report(ValidatorId(id), create_report(0, signer_count)));
        assert_eq!(query.find_waiting_step(PauseReason::Proposal, View(0)), expected_step);
        assert_eq!(query.find_waiting_step(PauseReason::Proposal, View(1)), PauseReason::Proposal);
    }
}

/// Returns the report of a suspended collector that holds every signature of positions 0 to 149.
fn create_suspended_report() -> CollectorReport {
    let progress = create_progress(Participation::Voting);
    let report = CollectorReport::from_progress(&progress, create_report(0, 150).signatures);
    CollectorReport { is_suspended: true, ..report }
}

/// The count does not depend on the step or the view of the confirmed validators.
#[test]
fn suspended_node_counts_available_voters_and_infers_no_step() {
    let reason = PauseReason::CheckpointRequired;
    for (confirmed_count, step, view) in [
        (90, PauseReason::Prepare, View(0)),
        (180, PauseReason::Beacon, View(1)),
        (201, PauseReason::Notarization, View(3)),
    ] {
        let steps = vec![(reason, create_roles(None, 0..0))];
        let mut query = Query::new(HEIGHT, View(0), steps, [].into(), Duration::ZERO);
        let progress = RoundProgress { step, view, ..create_progress(Participation::Fallback) };
        let report = CollectorReport::from_progress(&progress, create_report(0, 100).signatures);
        let mut sampler = Sampler::new(Hash::ZERO);
        while let QueryPoll::Send { recipients, .. } =
            query.poll_batch(Duration::ZERO, &mut sampler)
        {
            for id in recipients {
                let is_confirmed = id.0 < confirmed_count;
                query.add_report(
                    id,
                    if is_confirmed { report.clone() } else { create_suspended_report() },
                );
            }
        }
        assert_eq!(query.find_waiting_step(reason, View(0)), reason);
        let tally = query.compute_tally(reason, View(0)).unwrap();
        assert_eq!(
            (tally.seen_count, tally.missing_count),
            (confirmed_count, 201 - confirmed_count)
        );
        assert_eq!(tally.absent_validators[0], ValidatorId(confirmed_count));
    }
}

#[test]
fn suspended_validator_reports_that_it_needs_a_checkpoint_to_vote() {
    for (participation, expected_label) in [
        (Participation::Voting, "awaiting_fence"),
        (Participation::Fallback, "awaiting_fence"),
        (Participation::IncompleteLog, "incomplete_log"),
    ] {
        let (state, reason) = (NodeState::Paused, Some(PauseReason::Skip));
        let mut diagnosis =
            DiagnosisResponse { state, reason, participation, ..Default::default() };
        add_checkpoint_requirement(&mut diagnosis);
        let diagnosis = add_explanation(diagnosis);
        assert_eq!(crate::get_label(diagnosis.participation), expected_label);
        assert!(diagnosis.message.ends_with("because it needs a current checkpoint."));
        let advice = diagnosis.advice.unwrap();
        assert!(advice.contains("system clock") && advice.contains("confirm-checkpoint"));
    }
}

#[test]
fn suspended_signers_are_absent_from_votes_and_shares() {
    for (step, group_id) in [(PauseReason::Skip, None), (PauseReason::Beacon, Some(GroupId(0)))] {
        let steps = vec![(step, create_roles(group_id, 0..16))];
        let mut query = Query::new(HEIGHT, View(0), steps, [].into(), Duration::ZERO);
        let mut sampler = Sampler::new(Hash::ZERO);
        while let QueryPoll::Send { recipients, .. } =
            query.poll_batch(Duration::ZERO, &mut sampler)
        {
            recipients.into_iter().for_each(|id| query.add_report(id, create_suspended_report()));
        }
        assert_eq!(query.compute_tally(step, View(0)).unwrap().missing_count, 201);
    }
}

#[test]
fn suspended_majority_does_not_override_the_reports_of_confirmed_validators() {
    let is_confirmed = |id: usize| id.is_multiple_of(5) && id < 200;
    for step in [PauseReason::Commit, PauseReason::Beacon] {
        let [beacon, commit] =
            std::array::from_fn(|_| (0..300).filter(|&id| is_confirmed(id)).collect());
        let confirmed_report = CollectorReport::from_progress(
            &RoundProgress { step, ..create_progress(Participation::Fallback) },
            HeldSignatures { beacon, commit, ..HeldSignatures::default() },
        );
        let query = complete_vote_query(|id| match is_confirmed(id as usize) {
            true => confirmed_report.clone(),
            false => create_suspended_report(),
        });
        assert_eq!(query.find_waiting_step(PauseReason::Commit, View(0)), step);
        assert_eq!(query.compute_tally(step, View(0)).unwrap().seen_count, 40);
    }
}

#[test]
fn signer_that_has_stopped_since_its_signature_is_absent() {
    let mut query = create_query_with_signers(PauseReason::Skip, None, 7, &[101, 102]);
    (0..8).for_each(|id| query.add_report(ValidatorId(id), create_report(0, 5)));
    let tally = query.compute_tally(PauseReason::Skip, View(0)).unwrap();
    assert_eq!((tally.seen_count, tally.missing_count, tally.max_seen_count), (3, 3, 5));
    assert_eq!(tally.absent_validators, [101, 102, 105, 106].map(ValidatorId));
}

#[test]
fn large_step_omits_stopped_signers() {
    let get_state =
        |id| if matches!(id, 21 | 22) { SignerState::Stopped } else { SignerState::Running };
    let (tally, _) = simulate_query(FIRST_BATCH_SIZE as u32 + 1, 86, get_state);
    assert_eq!((tally.seen_count, tally.missing_count), (84, 3));
}

#[test]
fn counts_10_000_validators_exactly_and_asks_few_of_those_that_vote() {
    let (tally, connection_count) = simulate_query(10_000, 6300, |id| match id % 7 {
        0 | 1 => SignerState::Stopped,
        2 => SignerState::IncompleteLog,
        _ if id >= 6300 => SignerState::Stopped,
        _ => SignerState::Running,
    });
    assert_eq!((tally.seen_count, tally.missing_count), (3600, 3067));
    // Each of the 900 signers with an incomplete log confirms that itself.
    assert!(connection_count - 900 < 1000, "connection_count is {connection_count}");
}

#[test]
fn asks_each_signer_if_no_node_reports_links() {
    let get_state =
        |id| if id % 7 == 0 { SignerState::Stopped } else { SignerState::SilentAboutLinks };
    assert_eq!(simulate_query(1000, 630, get_state).0.seen_count, 540);
}

#[test]
fn false_link_reports_make_no_running_signer_absent() {
    let get_state = |id| if id % 7 < 3 { SignerState::Faulty } else { SignerState::Running };
    assert_eq!(simulate_query(1000, 630, get_state).0.seen_count, 630);
}

#[test]
fn signer_that_has_lost_its_safety_log_is_absent_from_votes_and_still_collects() {
    let progress = create_progress(Participation::IncompleteLog);
    let report = CollectorReport::from_progress(&progress, create_report(0, 5).signatures);
    for (step, group_id, expected_count) in
        [(PauseReason::Skip, None, 3), (PauseReason::Beacon, Some(GroupId(0)), 1)]
    {
        let mut query = create_query_with_signers(step, group_id, 7, &[101, 102]);
        for id in [0, 101, 102] {
            query.add_report(ValidatorId(id), report.clone());
        }
        assert_eq!(query.compute_tally(step, View(0)).unwrap().missing_count, expected_count);
    }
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
        blocked_shards: Vec::new(),
    };
    assert_eq!(query.compute_tally(PauseReason::Beacon, View(0)), Some(expected));
}

#[test]
fn false_report_with_the_true_count_names_no_absent_validator() {
    for faulty_collector in 0..7 {
        let mut query = create_query(PauseReason::Beacon, Some(GroupId(3)));
        for collector in 0..7 {
            let mut report = create_report(0, 4);
            if collector == faulty_collector {
                report.signatures.beacon = (6..10).collect();
            }
            query.add_report(ValidatorId(collector), report);
        }
        let tally = query.compute_tally(PauseReason::Beacon, View(0)).unwrap();
        assert_eq!(tally.absent_validators, Vec::from_iter((104..110).map(ValidatorId)));
    }
}

#[test]
fn ignores_unsolicited_repeated_oversized_and_unrelated_reports() {
    let mut query = create_query(PauseReason::Skip, None);
    query.add_report(ValidatorId(0), create_report(0, 5));
    query.add_report(ValidatorId(0), create_report(0, 1));
    query.add_report(ValidatorId(8), create_report(0, 1));
    query.add_report(ValidatorId(1), create_report(0, 11));
    query.add_report(ValidatorId(2), create_report(1, 1));
    query.add_report(ValidatorId(3), CollectorReport { height: Height(8), ..create_report(0, 1) });
    let tally = query.compute_tally(PauseReason::Skip, View(0)).unwrap();
    assert_eq!((tally.collector_count, tally.seen_count), (1, 5));
    assert_eq!(query.compute_tally(PauseReason::Skip, View(1)), None);
}

#[test]
fn answers_only_during_a_stall_and_within_the_limits() {
    let mut responder = Responder::default();
    let count_answers = |responder: &mut Responder, now, first_id: u32| {
        let peers = (first_id..first_id + 1000).flat_map(|id| [ValidatorId(id); 2]);
        peers.filter(|&peer| responder.answer_query(now, peer, HEIGHT, false).is_some()).count()
    };
    assert_eq!(count_answers(&mut responder, Duration::ZERO, 0), 0);
    responder.set_report(Some(create_report(0, 1)));
    assert_eq!(responder.answer_query(Duration::ZERO, ValidatorId(0), Height(8), false), None);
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

/// Returns the diagnosis of a stalled node whose connected neighbours claim `heights` in progress.
fn classify_stall(heights: &[u64], snapshot: Option<SnapshotProgress>) -> DiagnosisResponse {
    let mut neighbours = Neighbours::default();
    neighbours.set_peers(&[0, 1, 2, 3, 4].map(ValidatorId));
    let other_peers = (100..200).map(|id| (id, 1000));
    for (id, height) in (0..).zip(heights.iter().copied()).chain(other_peers) {
        neighbours.handle_link_change(ValidatorId(id), true);
        neighbours.handle_status(ValidatorId(id), Height(height));
    }
    let progress = create_progress(Participation::Voting);
    add_explanation(neighbours.classify_progress(&progress, false, snapshot))
}

#[test]
fn only_a_majority_of_neighbours_turns_a_pause_into_syncing() {
    assert_eq!(classify_stall(&[], None).state, NodeState::Disconnected);
    assert_eq!(classify_stall(&[9, 1000, 9, 1000], None).state, NodeState::Paused);
    let diagnosis = classify_stall(&[0, 51, 51, 1000, 51], None);
    assert_eq!(diagnosis.state, NodeState::Syncing);
    assert_eq!(diagnosis.message, "The node is at height 8 of 50, and fetches blocks.");
    assert!(diagnosis.advice.unwrap().contains("--checkpoint"));
}

#[test]
fn reports_the_download_and_then_the_verification_of_a_snapshot() {
    let (height, chunk_count, size_bytes) = (Height(40), 2, 1500);
    let mut snapshot = SnapshotProgress { height, chunk_count, size_bytes, ..Default::default() };
    let messages = [1000, 500].map(|chunk_bytes| {
        snapshot.record_chunk(chunk_bytes);
        classify_stall(&[51], Some(snapshot)).message
    });
    let expected = [
        "downloads the snapshot of height 40: 1 of 2 chunks, 1000 of 1500 bytes",
        "verifies the snapshot of height 40",
    ];
    assert_eq!(
        messages,
        expected.map(|text| format!("The node is at height 8 of 50, and {text}."))
    );
}

#[test]
fn omits_the_age_of_genesis() {
    let diagnosis = add_explanation(DiagnosisResponse {
        state: NodeState::Paused,
        reason: Some(PauseReason::Beacon),
        block_age_ms: 63_546_021_000,
        ..DiagnosisResponse::default()
    });
    assert_eq!(diagnosis.message, "The chain has no block yet. Height 1 waits for its beacon.");
}

#[test]
fn names_a_wrong_clock_but_not_fetched_blocks_or_slow_finality() {
    let diagnose = |state, arrival_age_ms, height_seconds: u64| {
        let mut diagnosis = DiagnosisResponse { state, ..DiagnosisResponse::default() };
        let (mut check, is_behind) = (ClockCheck::default(), arrival_age_ms < 0);
        let clock = ClockReading { arrival_age_ms, is_behind };
        for height in 1..=5 {
            diagnosis.height = Height(height);
            check.add_faults(
                Duration::from_secs(height * height_seconds),
                &mut diagnosis,
                clock,
                false,
            );
        }
        add_explanation(diagnosis)
    };
    assert!(diagnose(NodeState::Running, 30_000, 5).message.contains("about 30 s ahead of the"));
    let diagnosis = diagnose(NodeState::Syncing, -300_000, 5);
    assert!(diagnosis.message.contains("about 300 s behind the chain"));
    assert!(diagnosis.advice.unwrap().starts_with("Correct the system clock"));
    assert_eq!(diagnose(NodeState::Syncing, 30_000, 1).clock_error_ms, None);
    assert_eq!(diagnose(NodeState::Running, 9500, 10).clock_error_ms, None);
}

#[test]
fn names_the_clocks_of_the_quorum_if_the_tip_is_in_the_future() {
    let diagnosis = add_explanation(DiagnosisResponse {
        clock_error_ms: Some(-7_200_000),
        ..DiagnosisResponse::default()
    });
    assert!(diagnosis.message.contains("a quorum has finalized blocks with wrong clocks"));
    assert!(diagnosis.advice.unwrap().contains("the validators must correct theirs"));
}

#[test]
fn scrapes_of_all_validators_cause_a_bounded_rate_of_dials() {
    for validator_count in [4, 100, 960, 10_000, 100_000] {
        let interval = crate::monitor::compute_scrape_interval(validator_count);
        let dials_per_second = (validator_count as f64).powi(2) / interval.as_secs_f64();
        assert!(dials_per_second <= 5120.0, "{dials_per_second} among {validator_count}");
    }
}
