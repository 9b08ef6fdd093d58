//! Breadth-first search over the states of one height.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use dervanta_types::compute_quorum;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::progress::can_progress;
use crate::validator::{Log, Step, Variant, has_conflicting_prepares};
use crate::votes::VoteSet;

const BYZANTINE_COUNT: usize = 1;
const MAX_CORRECT_QUORUM: usize = 3;

#[derive(Debug, Clone, Copy)]
pub struct Model {
    pub variant: Variant,
    pub quorum: usize,
    pub view_count: u32,
    /// Whether the group notarizes both blocks in view 0, or neither.
    pub is_first_view_notarized: bool,
}

impl Model {
    /// Returns the prepare and skip certificates that a validator takes if they exist.
    pub fn get_acceptable_certificates(&self) -> VoteSet {
        let certificates = VoteSet::from_view_count(self.view_count) - VoteSet::COMMITS;
        if self.is_first_view_notarized || self.variant == Variant::CommitWithoutNotarization {
            certificates
        } else {
            certificates - VoteSet::EARLY_PREPARES
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Violation {
    /// Both blocks have a commit certificate.
    Fork,
    /// One view has a prepare certificate for each block, so both stay justified.
    ConflictingPrepares,
    /// See [`can_progress`].
    Deadlock,
    /// A block is final in a view without a notarization.
    UnnotarizedBlock,
    /// A correct validator has signed two votes that are evidence against it.
    Slashing,
}

#[derive(Debug)]
pub struct Report {
    pub state_count: usize,
    pub violation: Option<Violation>,
    /// A shortest path to the violation.
    pub trace: Vec<String>,
    /// The certificates that exist in some visited state.
    pub reached_certificates: VoteSet,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct State<const CORRECT_COUNT: usize> {
    logs: [Log; CORRECT_COUNT],
    /// Entry `i` holds the votes that more than `i` correct validators have sent.
    tallies: [VoteSet; MAX_CORRECT_QUORUM],
}

impl<const CORRECT_COUNT: usize> State<CORRECT_COUNT> {
    /// Returns the representative under permutation of the validators and of the blocks.
    fn canonicalize(mut self) -> Self {
        let mut swapped = Self {
            logs: self.logs.map(Log::swap_blocks),
            tallies: self.tallies.map(VoteSet::swap_blocks),
        };
        self.logs.sort_unstable();
        swapped.logs.sort_unstable();
        self.min(swapped)
    }
}

struct Search<const CORRECT_COUNT: usize> {
    model: Model,
    steps: FxHashMap<Log, Vec<Step>>,
    progressing_logs: FxHashSet<[Log; CORRECT_COUNT]>,
}

impl<const CORRECT_COUNT: usize> Search<CORRECT_COUNT> {
    /// The Byzantine validator signs every vote, so the correct ones need supply only the rest.
    fn get_correct_quorum(&self) -> usize {
        self.model.quorum - BYZANTINE_COUNT
    }

    fn get_certificates(&self, state: &State<CORRECT_COUNT>) -> VoteSet {
        state.tallies[self.get_correct_quorum() - 1]
    }

    fn visit_successors(
        &mut self,
        state: &State<CORRECT_COUNT>,
        mut visit: impl FnMut(usize, &Step, State<CORRECT_COUNT>),
    ) {
        let (certificates, correct_quorum) =
            (self.get_certificates(state), self.get_correct_quorum());
        for (index, log) in state.logs.iter().enumerate() {
            let steps = (self.steps.entry(*log)).or_insert_with(|| log.list_steps(&self.model));
            for step in
                steps.iter().filter(|step| step.received_certificates.is_subset(certificates))
            {
                let mut successor = *state;
                successor.logs[index] = step.next_log;
                let mut tallies = successor.tallies[..correct_quorum].iter_mut();
                if let Some(tally) = tallies.find(|tally| !step.vote.is_subset(**tally)) {
                    *tally = *tally | step.vote;
                }
                visit(index, step, successor);
            }
        }
    }

    fn find_violation(&mut self, state: &State<CORRECT_COUNT>) -> Option<Violation> {
        let certificates = self.get_certificates(state);
        if (certificates & VoteSet::COMMITS).names_both_blocks() {
            return Some(Violation::Fork);
        }
        // With these variants the search goes on to the fork that such votes cause.
        let causes_fork =
            matches!(self.model.variant, Variant::CommitAfterSkip | Variant::UnloggedCommit);
        if !causes_fork && state.logs.iter().any(Log::is_slashable) {
            return Some(Violation::Slashing);
        }
        // Below a real quorum the search goes on to the fork itself.
        let has_real_quorum = self.model.quorum >= compute_quorum(CORRECT_COUNT + BYZANTINE_COUNT);
        if has_real_quorum && has_conflicting_prepares(certificates & VoteSet::PREPARES) {
            return Some(Violation::ConflictingPrepares);
        }
        let first_commits = certificates & VoteSet::COMMITS & VoteSet::from_view_count(1);
        if !self.model.is_first_view_notarized && !first_commits.is_empty() {
            return Some(Violation::UnnotarizedBlock);
        }
        // The correct validators exchange their certificates. One that is in no log may be in
        // somebody's memory, or else withheld or lost in a restart: every case must progress.
        let logged = state.logs.iter().fold(VoteSet::EMPTY, |union, log| union | log.certificates);
        for unlogged in
            ((certificates & self.model.get_acceptable_certificates()) - logged).iter_subsets()
        {
            let mut logs = state.logs;
            logs.iter_mut().for_each(|log| log.certificates = logged | unlogged);
            logs.sort_unstable();
            if self.progressing_logs.insert(logs) && !can_progress(&self.model, &logs) {
                return Some(Violation::Deadlock);
            }
        }
        None
    }

    /// Turns a path of representatives into steps with consistent names.
    fn describe_path(&mut self, path: &[State<CORRECT_COUNT>]) -> Vec<String> {
        let mut state = path[0];
        let describe_step = |representative: &State<CORRECT_COUNT>| {
            let mut found = None;
            self.visit_successors(&state, |index, step, successor| {
                if successor.canonicalize() == *representative {
                    found.get_or_insert((index, *step, successor));
                }
            });
            let (index, Step { received_certificates, vote, .. }, successor) =
                found.expect("the rules are symmetric in validators and blocks");
            state = successor;
            format!("validator {index} receives {received_certificates:?} and votes {vote:?}")
        };
        path[1..].iter().map(describe_step).collect()
    }
}

/// Visits every reachable state of `CORRECT_COUNT` correct validators and a Byzantine one, up to
/// the first violation.
pub fn check_model<const CORRECT_COUNT: usize>(model: Model) -> Report {
    let mut search =
        Search { model, steps: FxHashMap::default(), progressing_logs: FxHashSet::default() };
    let initial = State { logs: [Log::default(); CORRECT_COUNT], tallies: Default::default() };
    let mut parents = FxHashMap::from_iter([(initial, initial)]);
    let mut queue = VecDeque::from([initial]);
    let mut reached_certificates = VoteSet::EMPTY;
    let (mut violation, mut trace) = (None, Vec::new());
    while let Some(state) = queue.pop_front() {
        let certificates = search.get_certificates(&state);
        reached_certificates = reached_certificates | certificates | certificates.swap_blocks();
        violation = search.find_violation(&state);
        if violation.is_some() {
            let get_parent = |child: &_| (*child != initial).then(|| parents[child]);
            let mut path: Vec<_> = std::iter::successors(Some(state), get_parent).collect();
            path.reverse();
            trace = search.describe_path(&path);
            break;
        }
        search.visit_successors(&state, |_, _, successor| {
            if let Entry::Vacant(entry) = parents.entry(successor.canonicalize()) {
                queue.push_back(*entry.key());
                entry.insert(state);
            }
        });
    }
    Report { state_count: parents.len(), violation, trace, reached_certificates }
}
