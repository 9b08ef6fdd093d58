//! The same height with two verification shards, for one block that may hold a forgery.
//!
//! The shards only remove certificates and prepare votes, so they add no fork. This search has no
//! symmetry to reduce, and omits the second block, whose votes cannot justify the first.

use std::collections::VecDeque;

use dervanta_consensus::{Justification, ValidatorSet};
use dervanta_test_keys::SetKeys;
use dervanta_types::{Height, Shards, ValidatorId, Vote, VoteKind};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::create_model;
use crate::validator::{Log, Step, Variant};
use crate::votes::{BLOCKS, MAX_VIEW_COUNT, VoteSet};

const CORRECT_COUNT: usize = 3;
/// The shard of each position. The last validator is Byzantine.
const EQUAL_SHARDS: [u8; 4] = [0, 1, 1, 0];

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Rule {
    Production,
    /// A quorum makes a prepare certificate in any view.
    NoShardCondition,
    /// A validator's slices of view 0 count as a whole verification in later views.
    ReusedVerification,
}

struct ShardModel {
    rule: Rule,
    shards: Shards,
    /// The slice of the block's invalid signature.
    forged_slice: Option<usize>,
    /// Whether the Byzantine validator signs every vote, or none.
    is_byzantine_voting: bool,
}

/// The log of each correct validator, and the votes that it has sent.
type State = [(Log, VoteSet); CORRECT_COUNT];

impl ShardModel {
    fn new(rule: Rule, forged_slice: Option<usize>) -> Self {
        let shards = Shards::from_indices(EQUAL_SHARDS.into());
        Self { rule, shards, forged_slice, is_byzantine_voting: true }
    }

    fn list_certificates(&self, validators: &ValidatorSet, state: &State) -> VoteSet {
        let single_shard = Shards::default();
        let shards = if self.rule == Rule::NoShardCondition { &single_shard } else { &self.shards };
        let votes =
            VoteSet::from_view_count(MAX_VIEW_COUNT).iter_votes().filter(|&(view, kind)| {
                let has_voted = |&position: &usize| match state.get(position) {
                    Some((_, sent_votes)) => VoteSet::from((view, kind)).is_subset(*sent_votes),
                    None => self.is_byzantine_voting,
                };
                let signers = (0..=CORRECT_COUNT).filter(has_voted).collect();
                validators.are_signers_sufficient(
                    Some(shards),
                    &Vote { height: Height(1), view, kind },
                    &signers,
                )
            });
        votes.collect()
    }

    /// Returns whether the validator at `position` finds no forgery before the vote of `step`.
    fn permits_step(&self, position: usize, step: &Step) -> bool {
        let (view, kind) = step.vote.iter_votes().next().expect("a step has one vote");
        let slices = match self.rule {
            Rule::ReusedVerification => self.shards.get_slices(position),
            _ => self.shards.get_required_slices(position, view),
        };
        match kind {
            VoteKind::Prepare(id) | VoteKind::Commit(id) if id != BLOCKS[0] => false,
            VoteKind::Prepare(id) => {
                step.next_log.replay_records().find_justification(&id)
                    == Some(Justification::Repeated)
                    || self.forged_slice.is_none_or(|slice| !slices.contains_signature(0, slice))
            }
            VoteKind::Commit(_) | VoteKind::Skip => true,
        }
    }

    /// Returns the lowest view in which the block can get a commit certificate.
    fn find_final_view(&self) -> Option<u32> {
        let ids = Vec::from_iter((0..=CORRECT_COUNT as u32).map(ValidatorId));
        let validators =
            ValidatorSet::new(ids[..].into(), Box::new(SetKeys::from_validators(&ids)));
        let (model, mut steps) = (create_model(Variant::Production, true), FxHashMap::default());
        let (mut queue, mut reached) = (VecDeque::from([State::default()]), VoteSet::EMPTY);
        let mut visited_states = FxHashSet::from_iter(queue.clone());
        let first_commits = VoteSet::COMMITS & VoteSet::from_view_count(1);
        while let Some(state) = queue.pop_front().filter(|_| (reached & first_commits).is_empty()) {
            let certificates = self.list_certificates(&validators, &state);
            reached = reached | certificates;
            for (position, &(log, sent_votes)) in state.iter().enumerate() {
                let steps: &Vec<Step> = steps.entry((position, log)).or_insert_with(|| {
                    let steps = log.list_steps(&model).into_iter();
                    steps.filter(|step| self.permits_step(position, step)).collect()
                });
                for step in
                    steps.iter().filter(|step| step.received_certificates.is_subset(certificates))
                {
                    let mut successor = state;
                    successor[position] = (step.next_log, sent_votes | step.vote);
                    queue.extend(visited_states.insert(successor).then_some(successor));
                }
            }
        }
        println!("{:?}: {} states", self.rule, visited_states.len());
        (reached & VoteSet::COMMITS).iter_votes().map(|(view, _)| view.0).next()
    }
}

#[test]
fn forgery_is_final_in_no_view() {
    for slice in [0, 1] {
        assert_eq!(ShardModel::new(Rule::Production, Some(slice)).find_final_view(), None);
    }
}

#[test]
fn valid_block_is_final_in_view_2_if_a_shard_lacks_its_majority() {
    let model =
        ShardModel { is_byzantine_voting: false, ..ShardModel::new(Rule::Production, None) };
    assert_eq!(model.find_final_view(), Some(2));
}

#[test]
fn finds_final_forgery_if_a_shard_has_a_faulty_majority() {
    let shards = Shards::from_indices(vec![1, 1, 1, 0]);
    let model = ShardModel { shards, ..ShardModel::new(Rule::Production, Some(0)) };
    assert_eq!(model.find_final_view(), Some(0));
}

#[test]
fn finds_final_forgery_without_the_shard_condition_or_the_record_of_slices() {
    for (rule, slice, expected_view) in
        [(Rule::NoShardCondition, 0, 0), (Rule::ReusedVerification, 0, 2)]
    {
        let view = ShardModel::new(rule, Some(slice)).find_final_view();
        assert_eq!(view, Some(expected_view), "{rule:?}");
    }
}
