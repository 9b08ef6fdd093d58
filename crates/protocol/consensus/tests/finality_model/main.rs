//! An exhaustive model check of one height, which drives the production `Finality` type.
//!
//! The Byzantine validator signs every vote, both blocks may be notarized in every view, and any
//! timer may expire at any time. A certificate that the votes so far allow may reach any validator
//! at any later time, or never. Every step starts from the validator's safety log, so it covers a
//! restart that loses the certificates received since the last vote.
//!
//! `journal/finality-model-check.md` explains the reductions. `--nocapture` prints state counts
//! and counterexamples.

mod progress;
mod search;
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
        assert_eq!(report.reached_certificates, VoteSet::from_view_count(model.view_count));
    }
}

fn assert_four_validator_result(variant: Variant, expected: Option<Violation>) {
    let model = Model { variant, quorum: compute_quorum(4), view_count: MAX_VIEW_COUNT };
    assert_result::<3>(model, expected);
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
    let model = Model { variant: Variant::Production, quorum: compute_quorum(5), view_count: 2 };
    assert_result::<4>(model, None);
    assert_result::<4>(Model { quorum: compute_threshold(5), ..model }, Some(Violation::Fork));
}
