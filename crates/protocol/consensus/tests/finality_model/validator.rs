//! A correct validator: the production [`Finality`] behind a safety log, and the broken variants.

use dervanta_consensus::Finality;
use dervanta_types::{BlockId, View, VoteKind};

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
    /// The view timer starts only on a notarization.
    TimerAfterNotarization,
}

/// What a validator's safety log holds after its latest vote.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Log {
    pub certificates: VoteSet,
    pub votes: VoteSet,
    /// Invisible to the rules. It keeps a repeated vote from counting twice toward a quorum.
    unlogged_votes: VoteSet,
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
        }
    }

    /// Returns each vote in `universe` that can come next, with each minimal set of certificates
    /// that enables it. A larger set adds no behaviour: the remainder can still arrive afterwards.
    pub fn list_steps(&self, variant: Variant, universe: VoteSet) -> Vec<Step> {
        let restarted = self.replay_records();
        let mut steps: Vec<Step> = Vec::new();
        for received in (universe - VoteSet::COMMITS - self.certificates).iter_subsets() {
            if has_conflicting_prepares(self.certificates | received) {
                continue;
            }
            let finality = deliver_certificates(restarted.clone(), received);
            assert_order_independence(&restarted, received, &finality);
            let votes = list_enabled_votes(variant, &finality, &BLOCKS) - self.unlogged_votes;
            for (view, kind) in (votes & universe).iter_votes() {
                let mut running = finality.clone();
                running.record_own_vote(view, kind);
                let vote = VoteSet::from((view, kind));
                let next_log = self.append_records(variant, received, vote, &running);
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
            _ => {
                let votes = running.iter_own_votes().collect();
                let log = Self { certificates: self.certificates | received, votes, ..*self };
                assert_eq!(log.replay_records(), *running, "a restart changes the state {log:?}");
                log
            }
        }
    }
}

/// Returns the votes that the rules allow if `notarized_ids` are notarized in the current view and
/// the view timer, if it runs, expires.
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

/// No validator needs both: two prepare certificates in one view already allow a fork.
fn has_conflicting_prepares(certificates: VoteSet) -> bool {
    (0..MAX_VIEW_COUNT)
        .any(|view| (certificates & VoteSet::from_view(View(view))).names_both_blocks())
}
