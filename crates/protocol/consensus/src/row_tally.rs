//! The row aggregates of one vote, and the order in which they are verified.
//!
//! If the certificate needs the shards' majorities, each shard's part of a row counts as a row.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use dervanta_types::{Certificate, ChainId, MAX_SHARD_COUNT, Shards, ValidatorId, Vote};

use crate::roles::SenderClass;
use crate::{ValidatorSet, VoteSum};

#[derive(Debug)]
pub(crate) struct RowAggregate {
    pub sender: ValidatorId,
    pub class: SenderClass,
    /// Orders the senders of one class. It is random and secret.
    pub order_key: u64,
    pub row: usize,
    pub shard: usize,
    pub sum: VoteSum,
    /// Whether it is only the sender's own vote, which counts beside another aggregate of the row.
    pub is_direct_vote: bool,
}

/// An aggregate that competes with the others of its row.
#[derive(Clone)]
struct Claim {
    aggregate: Arc<RowAggregate>,
    /// The number of its signers that have no direct vote.
    indirect_count: usize,
}

#[derive(Clone)]
struct DirectVote {
    aggregate: Arc<RowAggregate>,
    is_checked: bool,
}

/// A certificate counts each signer once, so a row contributes one aggregate and the direct votes
/// outside it. Aggregates compete by their other signers, or one that repeats the direct votes could
/// displace one that adds to them.
#[derive(Clone, Default)]
pub(crate) struct Row {
    /// The largest aggregate of each sender, valid or not.
    claims: BTreeMap<ValidatorId, Claim>,
    /// The best aggregate that has passed a check. Its error may have cancelled another's.
    checked: Option<Claim>,
    /// By position, valid or not.
    direct_votes: BTreeMap<usize, DirectVote>,
}

impl Row {
    pub fn count_checked_signers(&self) -> usize {
        self.iter_checked().map(|held| held.sum.0.len()).sum()
    }

    /// Returns the largest aggregate whose sender has at least the priority of `last_class`.
    pub fn find_largest(&self, last_class: SenderClass) -> Option<&Arc<RowAggregate>> {
        let aggregates = self.iter_claims().map(|claim| &claim.aggregate);
        aggregates.filter(|held| held.class <= last_class).max_by_key(|held| held.sum.0.len())
    }

    /// Returns the aggregates with the most signers together, valid or not. They are disjoint.
    pub fn iter_claimed(&self) -> impl Iterator<Item = &Arc<RowAggregate>> {
        let best = self.iter_claims().max_by_key(|claim| claim.indirect_count);
        let votes = self.iter_votes_outside(best).map(|vote| &vote.aggregate);
        best.map(|claim| &claim.aggregate).into_iter().chain(votes)
    }

    /// Returns the next disjoint aggregates to check: one that adds a signer, or else the direct votes
    /// that do. Only a primary gains priority by claiming more signers.
    pub fn iter_candidates(&self) -> impl Iterator<Item = &Arc<RowAggregate>> {
        let checked = self.checked.as_ref();
        let checked_sender = checked.map(|claim| claim.aggregate.sender);
        let min_count = checked.map_or(0, |claim| claim.indirect_count) + 1;
        let claims = self.claims.values().filter(|claim| claim.indirect_count >= min_count);
        let best = claims.min_by_key(|Claim { aggregate: held, indirect_count }| {
            let size = if held.class == SenderClass::Primary { *indirect_count } else { 0 };
            (held.class, Reverse(size), Some(held.sender) != checked_sender, held.order_key)
        });
        let votes = self.iter_votes_outside(checked);
        let votes = votes.filter(move |vote| best.is_none() && !vote.is_checked);
        best.map(|claim| &claim.aggregate).into_iter().chain(votes.map(|vote| &vote.aggregate))
    }

    /// Returns the aggregates that have passed a check and that a certificate needs. They are disjoint.
    fn iter_checked(&self) -> impl Iterator<Item = &Arc<RowAggregate>> {
        let votes = self.iter_votes_outside(self.checked.as_ref()).filter(|vote| vote.is_checked);
        self.checked.iter().map(|claim| &claim.aggregate).chain(votes.map(|vote| &vote.aggregate))
    }

    fn iter_claims(&self) -> impl Iterator<Item = &Claim> {
        self.claims.values().chain(&self.checked)
    }

    fn iter_votes_outside(&self, claim: Option<&Claim>) -> impl Iterator<Item = &DirectVote> {
        let positions = claim.map_or(&[][..], |claim| &claim.aggregate.sum.0);
        let votes = self.direct_votes.iter();
        votes.filter(|(position, _)| positions.binary_search(position).is_err()).map(|held| held.1)
    }

    /// Returns the claims that have `position` among their signers.
    fn iter_claims_with(&mut self, position: usize) -> impl Iterator<Item = &mut Claim> {
        let claims = self.claims.values_mut().chain(&mut self.checked);
        claims.filter(move |claim| claim.aggregate.sum.0.binary_search(&position).is_ok())
    }

    fn count_claimed_signers(&self) -> usize {
        let indirect_count = self.iter_claims().map(|claim| claim.indirect_count).max();
        self.direct_votes.len() + indirect_count.unwrap_or(0)
    }

    fn create_claim(&self, aggregate: Arc<RowAggregate>) -> Claim {
        let is_signer = |position: &&usize| aggregate.sum.0.binary_search(position).is_ok();
        let direct_count = self.direct_votes.keys().filter(is_signer).count();
        Claim { indirect_count: aggregate.sum.0.len() - direct_count, aggregate }
    }

    fn remove_senders(&mut self, is_faulty: impl Fn(ValidatorId) -> bool) {
        self.claims.retain(|&sender, _| !is_faulty(sender));
        self.checked.take_if(|claim| is_faulty(claim.aggregate.sender));
        let votes = self.direct_votes.extract_if(.., |_, vote| is_faulty(vote.aggregate.sender));
        for (position, _) in Vec::from_iter(votes) {
            self.iter_claims_with(position).for_each(|claim| claim.indirect_count += 1);
        }
    }
}

#[derive(Clone, Default)]
pub(crate) struct Tally {
    /// By row and shard.
    rows: BTreeMap<(usize, usize), Row>,
    /// Each shard's signers of [`Row::iter_claimed`], so that a poll below the quorum visits no row.
    claimed_signer_counts: [usize; MAX_SHARD_COUNT],
}

impl Tally {
    /// Holds `aggregate` and returns `true`, unless its sender has sent one of its kind that is as large.
    pub fn add_claim(&mut self, aggregate: RowAggregate) -> bool {
        let (shard, size) = (aggregate.shard, aggregate.sum.0.len());
        let row = self.rows.entry((aggregate.row, shard)).or_default();
        let is_known = match aggregate.is_direct_vote {
            true => row.direct_votes.contains_key(&aggregate.sum.0[0]),
            false => (row.claims.get(&aggregate.sender))
                .is_some_and(|claim| claim.aggregate.sum.0.len() >= size),
        };
        if is_known {
            return false;
        }
        let (old_count, aggregate) = (row.count_claimed_signers(), Arc::new(aggregate));
        if aggregate.is_direct_vote {
            let position = aggregate.sum.0[0];
            row.direct_votes.insert(position, DirectVote { aggregate, is_checked: false });
            row.iter_claims_with(position).for_each(|claim| claim.indirect_count -= 1);
        } else {
            row.claims.insert(aggregate.sender, row.create_claim(aggregate));
        }
        let count = &mut self.claimed_signer_counts[shard];
        *count = *count - old_count + row.count_claimed_signers();
        true
    }

    pub fn record_passed_check(&mut self, aggregate: Arc<RowAggregate>) {
        let row = self.rows.entry((aggregate.row, aggregate.shard)).or_default();
        if !aggregate.is_direct_vote {
            row.checked = Some(row.create_claim(aggregate));
        } else if let Some(vote) = row.direct_votes.get_mut(&aggregate.sum.0[0]) {
            vote.is_checked = true;
        }
    }

    /// Removes the aggregates of the senders that satisfy `is_faulty`.
    pub fn remove_senders(&mut self, is_faulty: impl Fn(ValidatorId) -> bool) {
        self.claimed_signer_counts = [0; MAX_SHARD_COUNT];
        for (&(_, shard), row) in &mut self.rows {
            row.remove_senders(&is_faulty);
            self.claimed_signer_counts[shard] += row.count_claimed_signers();
        }
    }

    pub fn count_claimed_signers(&self) -> usize {
        self.claimed_signer_counts.iter().sum()
    }

    /// Returns whether the aggregates would make a certificate of `vote` if all were valid.
    pub fn claims_certificate(
        &self,
        validators: &ValidatorSet,
        shards: &Shards,
        vote: &Vote,
    ) -> bool {
        self.count_claimed_signers() >= validators.get_quorum()
            && shards.has_majorities(vote, self.claimed_signer_counts)
    }

    pub fn iter_rows(&self) -> impl Iterator<Item = &Row> {
        self.rows.values()
    }

    pub fn iter_checked(&self) -> impl Iterator<Item = &Arc<RowAggregate>> {
        self.iter_rows().flat_map(Row::iter_checked)
    }
}

/// The result of adding disjoint aggregates.
pub(crate) enum Total {
    Insufficient,
    Invalid,
    Valid(Certificate),
}

/// Adds `aggregates`, and verifies their total once if it has enough signers.
pub(crate) fn verify_total<'a>(
    chain_id: &ChainId,
    (validators, shards): (&ValidatorSet, &Shards),
    vote: Vote,
    aggregates: impl Iterator<Item = &'a Arc<RowAggregate>>,
) -> Total {
    let sums = Vec::from_iter(aggregates.map(|held| &held.sum));
    let signers = sums.iter().flat_map(|sum| sum.0.iter().copied()).collect();
    if !validators.are_signers_sufficient(Some(shards), &vote, &signers) {
        return Total::Insufficient;
    }
    (validators.get_keys().aggregate_votes(&Vec::from_iter(sums.iter().map(|sum| sum.1))))
        .map(|signature| Certificate { vote, signers, signature })
        .filter(|held| validators.verify_certificate_with(chain_id, Some(shards), held, None))
        .map_or(Total::Invalid, Total::Valid)
}
