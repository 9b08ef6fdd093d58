//! An exhaustive model check of one height, which drives the production `Finality` type.
//!
//! The Byzantine validator signs every vote, both blocks may be notarized in every view, and any
//! timer may expire at any time. A certificate that the votes so far allow may reach any validator
//! at any later time, or never. Every step starts from the validator's safety log, so it covers a
//! restart that loses the certificates received since the last vote. A commit certificate does not
//! stop a validator, so any other vote can follow its late commit vote.
//!
//! `journal/finality-model-check.md` explains the reductions. `--nocapture` prints state counts
//! and counterexamples.

mod progress;
mod search;
mod shards;
mod validator;
mod votes;

use dervanta_types::{compute_quorum, compute_threshold};

use crate::search::{Model, Violation, check_model};
use crate::validator::Variant;
use crate::votes::{MAX_VIEW_COUNT, VoteSet};

fn assert_result<const CORRECT_COUNT: usize>(model: Model, expected: Option<Violation>) {
    let report = check_model::<CORRECT_COUNT>(model);
    println!("{model:?}: {} states\n{}", report.state_count, report.trace.join("\n"));
    assert_eq!(report.violation, expected);
    if expected.is_none() {
        // A model in which nobody can vote would be free of forks too.
        let unnotarized_views = VoteSet::from_view_count((!model.is_first_view_notarized).into());
        let expected =
            VoteSet::from_view_count(model.view_count) - (unnotarized_views & VoteSet::COMMITS);
        assert_eq!(report.reached_certificates, expected);
    }
}

fn create_model(variant: Variant, is_first_view_notarized: bool) -> Model {
    Model {
        variant,
        quorum: compute_quorum(4),
        view_count: MAX_VIEW_COUNT,
        is_first_view_notarized,
    }
}

fn assert_four_validator_result(variant: Variant, expected: Option<Violation>) {
    assert_result::<3>(create_model(variant, true), expected);
}

#[test]
fn production_rules_have_no_fork_and_no_deadlock() {
    assert_four_validator_result(Variant::Production, None);
}

#[test]
fn finds_fork_when_commit_follows_skip() {
    assert_four_validator_result(Variant::CommitAfterSkip, Some(Violation::Fork));
}

#[test]
fn finds_fork_when_skip_follows_commit_and_restart() {
    assert_four_validator_result(Variant::UnloggedCommit, Some(Violation::Fork));
}

#[test]
fn finds_deadlock_when_commit_is_logged_without_prepare_certificate() {
    assert_four_validator_result(Variant::UnloggedPrepareCertificate, Some(Violation::Deadlock));
}

#[test]
fn finds_fork_without_justification() {
    assert_four_validator_result(Variant::NoJustification, Some(Violation::Fork));
}

#[test]
fn finds_deadlock_when_view_timer_waits_for_notarization() {
    assert_four_validator_result(Variant::TimerAfterNotarization, Some(Violation::Deadlock));
}

/// Five is the smallest size that tolerates a fault and at which a majority is below the quorum.
#[test]
fn finds_fork_with_majority_of_five_but_not_with_quorum() {
    let model = Model {
        quorum: compute_quorum(5),
        view_count: 2,
        ..create_model(Variant::Production, true)
    };
    assert_result::<4>(model, None);
    assert_result::<4>(Model { quorum: compute_threshold(5), ..model }, Some(Violation::Fork));
}

#[test]
fn prepare_quorum_without_notarization_neither_finalizes_nor_deadlocks() {
    assert_result::<3>(create_model(Variant::Production, false), None);
}

#[test]
fn finds_unnotarized_block_when_prepare_certificate_counts_alone() {
    let model = create_model(Variant::CommitWithoutNotarization, false);
    assert_result::<3>(model, Some(Violation::UnnotarizedBlock));
}

#[test]
fn finds_two_certificates_when_notarization_permits_second_prepare() {
    assert_four_validator_result(Variant::SecondPrepare, Some(Violation::ConflictingPrepares));
}

#[test]
fn finds_deadlock_when_commit_is_logged_without_notarization() {
    assert_four_validator_result(Variant::UnloggedNotarization, Some(Violation::Deadlock));
}

#[test]
fn finds_slashing_when_late_commit_follows_skip() {
    assert_four_validator_result(Variant::LateCommitAfterSkip, Some(Violation::Slashing));
}

#[test]
fn finds_slashing_when_late_commit_is_cast_two_views_later() {
    assert_four_validator_result(Variant::LateCommitInAnyView, Some(Violation::Slashing));
}

#[test]
fn finds_slashing_when_late_commit_precedes_the_fence() {
    assert_four_validator_result(Variant::LateCommitWithOldLog, Some(Violation::Slashing));
}

#[test]
fn finds_slashing_when_late_commit_is_not_logged() {
    assert_four_validator_result(Variant::UnloggedLateCommit, Some(Violation::Slashing));
}
