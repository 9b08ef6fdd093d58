//! A correct validator: the production [`Finality`] behind a safety log, and the broken variants.

use dervanta_consensus::Finality;
use dervanta_types::{BlockId, View, VoteKind};

use crate::search::Model;
use crate::votes::{BLOCKS, MAX_VIEW_COUNT, VoteSet};

/// The rules under test. All but `Production` override one decision or one write.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Variant {
    Production,
    /// Rule 3 ignores the validator's skip vote.
    CommitAfterSkip,
    /// A commit vote is sent before it is logged, so a validator can skip after a restart.
    UnloggedCommit,
    /// A commit vote is logged without the prepare certificate that it rests on.
    UnloggedPrepareCertificate,
    /// Rule 2 ignores rule 1.
    NoJustification,
    /// In view 0, a prepare vote on a notarization may follow one that preceded it.
    SecondPrepare,
    /// A prepare certificate of view 0 counts without a notarization.
    CommitWithoutNotarization,
    /// That notarization is not logged, so the certificate does not count after a restart.
    UnloggedNotarization,
    /// The view timer starts only on a notarization.
    TimerAfterNotarization,
    /// Rule 7 ignores the validator's skip vote.
    LateCommitAfterSkip,
    /// Rule 7 also applies in a view whose log no longer holds that skip vote.
    LateCommitInAnyView,
    /// Rule 7 applies before the restart fence, with a log that has lost its votes.
    LateCommitWithOldLog,
    /// A late commit vote is sent before it is logged.
    UnloggedLateCommit,
}

/// What a validator's safety log holds after its latest vote.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Log {
    pub certificates: VoteSet,
    pub votes: VoteSet,
    /// Invisible to the rules. It keeps a repeated vote from counting twice toward a quorum.
    unlogged_votes: VoteSet,
    /// Invisible to the rules. All commit and skip votes that the validator has sent.
    sent_votes: VoteSet,
}

/// A validator receives certificates, and then logs and sends one vote.
#[derive(Debug, Clone, Copy)]
pub struct Step {
    pub received_certificates: VoteSet,
    pub vote: VoteSet,
    pub next_log: Log,
}

impl Log {
    /// Returns the state after a restart.
    pub fn replay_records(&self) -> Finality {
        let mut finality = Finality::default();
        self.votes.iter_votes().for_each(|(view, kind)| finality.record_own_vote(view, kind));
        deliver_certificates(finality, self.certificates)
    }

    pub fn swap_blocks(self) -> Self {
        Self {
            certificates: self.certificates.swap_blocks(),
            votes: self.votes.swap_blocks(),
            unlogged_votes: self.unlogged_votes.swap_blocks(),
            sent_votes: self.sent_votes.swap_blocks(),
        }
    }

    /// Returns whether the validator has sent a commit and a skip vote in one view.
    pub fn is_slashable(&self) -> bool {
        (self.sent_votes & VoteSet::COMMITS)
            .iter_votes()
            .any(|(view, _)| VoteSet::from((view, VoteKind::Skip)).is_subset(self.sent_votes))
    }

    /// Returns each vote that can come next, with each minimal set of certificates
    /// that enables it. A larger set adds no behaviour: the remainder can still arrive afterwards.
    pub fn list_steps(&self, model: &Model) -> Vec<Step> {
        let (variant, universe) = (model.variant, VoteSet::from_view_count(model.view_count));
        let restarted = self.replay_records();
        let mut steps: Vec<Step> = Vec::new();
        for received in (model.get_acceptable_certificates() - self.certificates).iter_subsets() {
            if has_conflicting_prepares(self.certificates | received) {
                continue;
            }
            let finality = deliver_certificates(restarted.clone(), received);
            assert_order_independence(&restarted, received, &finality);
            let votes = list_enabled_votes(variant, &finality, &BLOCKS) - self.unlogged_votes;
            // A repeated vote adds nothing to a quorum.
            let late_votes = list_late_votes(variant, &finality, self.certificates | received)
                - votes
                - self.sent_votes;
            for (view, kind) in ((votes | late_votes) & universe).iter_votes() {
                let mut running = finality.clone();
                running.record_own_vote(view, kind);
                let vote = VoteSet::from((view, kind));
                let is_late = vote.is_subset(late_votes);
                let mut next_log = match variant {
                    Variant::UnloggedLateCommit if is_late => {
                        Self { unlogged_votes: self.unlogged_votes | vote, ..*self }
                    }
                    // The log drops a vote of an older view at once.
                    _ if view.get_next() < finality.get_view() => *self,
                    _ => self.append_records(variant, received, vote, &running),
                };
                next_log.sent_votes = self.sent_votes | (vote - VoteSet::PREPARES);
                // A late vote needs the certificate of the same vote.
                let received = received | (vote & late_votes);
                let is_minimal = !(steps.iter()).any(|step| {
                    step.vote == vote && step.received_certificates.is_subset(received)
                });
                if is_minimal {
                    steps.push(Step { received_certificates: received, vote, next_log });
                }
            }
        }
        steps
    }

    /// Returns the log after `vote`. `running` is the validator's state in memory at that time.
    fn append_records(
        &self,
        variant: Variant,
        received: VoteSet,
        vote: VoteSet,
        running: &Finality,
    ) -> Self {
        let is_commit = vote.is_subset(VoteSet::COMMITS);
        match variant {
            Variant::UnloggedCommit if is_commit => {
                Self { unlogged_votes: self.unlogged_votes | vote, ..*self }
            }
            Variant::UnloggedPrepareCertificate if is_commit => {
                Self { votes: self.votes | vote, ..*self }
            }
            Variant::UnloggedNotarization => Self {
                certificates: self.certificates | (received - VoteSet::EARLY_PREPARES),
                votes: self.votes | vote,
                ..*self
            },
            _ => {
                let votes = running.iter_own_votes().collect();
                let log = Self { certificates: self.certificates | received, votes, ..*self };
                assert_eq!(log.replay_records(), *running, "a restart changes the state {log:?}");
                log
            }
        }
    }
}

/// Returns the votes that the rules allow if `notarized_ids` are notarized in the current view, or
/// proposed by rank 0 in view 0, and the view timer, if it runs, expires.
pub fn list_enabled_votes(
    variant: Variant,
    finality: &Finality,
    notarized_ids: &[BlockId],
) -> VoteSet {
    let view = finality.get_view();
    let own_votes: VoteSet = finality.iter_own_votes().collect();
    let prepares = notarized_ids.iter().filter_map(|&block_id| match variant {
        Variant::NoJustification => (own_votes & VoteSet::PREPARES & VoteSet::from_view(view))
            .is_empty()
            .then_some((view, VoteKind::Prepare(block_id))),
        Variant::SecondPrepare if view == View(0) => Some((view, VoteKind::Prepare(block_id)))
            .filter(|&vote| !VoteSet::from(vote).is_subset(own_votes)),
        _ => finality.decide_prepare(block_id),
    });
    let commit = match variant {
        Variant::CommitAfterSkip => view.get_previous().and_then(|ended_view| {
            let vote = (ended_view, VoteKind::Commit(finality.get_prepared_block(ended_view)?));
            (!VoteSet::from(vote).is_subset(own_votes)).then_some(vote)
        }),
        _ => finality.decide_commit(),
    };
    let skip = match variant {
        Variant::TimerAfterNotarization if notarized_ids.is_empty() => None,
        _ => finality.decide_skip(),
    };
    prepares.chain(commit).chain(skip).collect()
}

/// Returns the votes that rule 7 allows if their commit certificates arrive. `finality` holds
/// `certificates`.
fn list_late_votes(variant: Variant, finality: &Finality, certificates: VoteSet) -> VoteSet {
    let has_skipped = |view| finality.iter_own_votes().any(|vote| vote == (view, VoteKind::Skip));
    let is_allowed = |&(view, kind): &(View, VoteKind)| {
        let VoteKind::Commit(block_id) = kind else { return false };
        match variant {
            Variant::LateCommitAfterSkip => [view, view.get_next()].contains(&finality.get_view()),
            Variant::LateCommitInAnyView => !has_skipped(view),
            Variant::LateCommitWithOldLog => {
                deliver_certificates(Finality::default(), certificates)
                    .decide_late_commit(view, block_id)
                    .is_some()
            }
            _ => finality.decide_late_commit(view, block_id).is_some(),
        }
    };
    VoteSet::COMMITS.iter_votes().filter(is_allowed).collect()
}

fn deliver_certificates(mut finality: Finality, certificates: VoteSet) -> Finality {
    certificates.iter_votes().for_each(|(view, kind)| finality.record_certificate(view, kind));
    finality
}

/// The search delivers sets, which is sound only if every order of delivery gives `expected`. By
/// induction over the subsets, it suffices to try each certificate as the last.
fn assert_order_independence(initial: &Finality, certificates: VoteSet, expected: &Finality) {
    for last in certificates.iter_votes().map(VoteSet::from) {
        let earlier = deliver_certificates(initial.clone(), certificates - last);
        assert_eq!(deliver_certificates(earlier, last), *expected, "{last:?} arrives last");
    }
}

/// Returns whether a view has two prepare certificates. That already allows a fork, so no
/// validator needs to receive both.
pub fn has_conflicting_prepares(certificates: VoteSet) -> bool {
    (0..MAX_VIEW_COUNT)
        .any(|view| (certificates & VoteSet::from_view(View(view))).names_both_blocks())
}
