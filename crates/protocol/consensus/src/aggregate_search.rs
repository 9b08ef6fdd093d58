//! The search for valid row aggregates, which the host runs outside the replica's thread.

use std::collections::BTreeMap;
use std::sync::Arc;

use dervanta_crypto::bisection::find_invalid_items;
use dervanta_types::{Certificate, ChainId, Shards, ValidatorId, Vote};

use crate::roles::SenderClass;
use crate::row_tally::{RowAggregate, Tally, Total, verify_total};
use crate::{ValidatorSet, VoteSum};

/// A job starts no further pass after this many aggregates for each shard, so that the next job sees new arrivals.
const MAX_CHECK_COUNT: usize = 32;
/// Number of aggregates in one pass, for each shard, that are direct votes, or whose senders are not primaries.
const MAX_SECONDARY_COUNT: usize = 8;

/// A bounded part of the search among the row aggregates of one vote.
pub struct SearchJob {
    pub(crate) chain_id: ChainId,
    pub(crate) validators: Arc<ValidatorSet>,
    pub(crate) shards: Arc<Shards>,
    pub(crate) vote: Vote,
    pub(crate) tally: Tally,
    /// Whether the search goes on once the remaining aggregates claim no certificate.
    pub(crate) checks_all: bool,
}

/// The result of a [`SearchJob`].
#[derive(Debug, Clone)]
pub struct SearchResult {
    pub(crate) vote: Vote,
    pub(crate) certificate: Option<Certificate>,
    pub(crate) invalid_senders: Vec<ValidatorId>,
    pub(crate) checked_aggregates: Vec<Arc<RowAggregate>>,
    /// Whether the job ended at [`MAX_CHECK_COUNT`].
    pub(crate) is_truncated: bool,
}

impl SearchJob {
    /// Checks aggregates in the order of their senders' priority, until they form a certificate.
    pub fn search_aggregates(mut self) -> Box<SearchResult> {
        let (mut certificate, mut invalid_senders, mut check_count) = (None, Vec::new(), 0);
        let max_check_count = MAX_CHECK_COUNT * self.count_row_parts();
        while certificate.is_none()
            && check_count < max_check_count
            && (self.checks_all
                || self.tally.claims_certificate(&self.validators, &self.shards, &self.vote))
            && let candidates = self.list_candidates()
            && !candidates.is_empty()
        {
            check_count += candidates.len();
            invalid_senders.extend(self.check_aggregates(candidates));
            certificate = self.build_certificate(&mut invalid_senders);
        }
        SearchResult {
            vote: self.vote,
            certificate,
            invalid_senders,
            checked_aggregates: self.tally.iter_checked().cloned().collect(),
            is_truncated: check_count >= max_check_count,
        }
        .into()
    }

    /// Returns the highest number of aggregates that one row's report has.
    fn count_row_parts(&self) -> usize {
        if self.shards.needs_majorities(&self.vote) { self.shards.count_shards() } else { 1 }
    }

    /// Returns the total of the checked aggregates if it suffices. It is invalid if the errors
    /// of two have cancelled until one was replaced, which adds the other to `invalid_senders`.
    fn build_certificate(&mut self, invalid_senders: &mut Vec<ValidatorId>) -> Option<Certificate> {
        loop {
            let checked = Vec::from_iter(self.tally.iter_checked().cloned());
            let senders = match verify_total(
                &self.chain_id,
                (&self.validators, &self.shards),
                self.vote,
                checked.iter(),
            ) {
                Total::Insufficient => return None,
                Total::Invalid => self.check_aggregates(checked),
                Total::Valid(certificate) => return Some(certificate),
            };
            // Valid aggregates have an invalid total only if the keys of a whole quorum cancel.
            if senders.is_empty() {
                return None;
            }
            invalid_senders.extend(senders);
        }
    }

    /// Returns disjoint aggregates: those of primaries, and those of other senders and the direct
    /// votes in the rows with the fewest checked signers.
    fn list_candidates(&self) -> Vec<Arc<RowAggregate>> {
        let mut rows = Vec::from_iter(self.tally.iter_rows());
        rows.sort_by_cached_key(|row| row.count_checked_signers());
        let (mut candidates, mut others): (Vec<_>, Vec<_>) = (rows.into_iter())
            .flat_map(|row| row.iter_candidates().take(MAX_SECONDARY_COUNT).cloned())
            .partition(|held| held.class == SenderClass::Primary && !held.is_direct_vote);
        // A direct vote adds one signer, so a flood of them must not delay the sums of other rows.
        others.sort_by_key(|held| held.is_direct_vote);
        others.truncate(MAX_SECONDARY_COUNT * self.count_row_parts());
        candidates.append(&mut others);
        candidates
    }

    /// Bisects `aggregates` by sender, applies the verdicts to the tally, and returns the invalid
    /// senders. One with an invalid sum of every shard thus costs no more than one with a single sum.
    fn check_aggregates(&mut self, aggregates: Vec<Arc<RowAggregate>>) -> Vec<ValidatorId> {
        let (mut groups, mut group_indices) = (Vec::<(_, Vec<VoteSum>)>::new(), BTreeMap::new());
        for RowAggregate { sender, sum, .. } in aggregates.iter().map(Arc::as_ref) {
            let index = *group_indices.entry(*sender).or_insert_with(|| {
                groups.push((*sender, Vec::new()));
                groups.len() - 1
            });
            groups[index].1.push(sum.clone());
        }
        let (validators, message) = (&self.validators, self.vote.compute_message(&self.chain_id));
        let indices = find_invalid_items(&groups, |run| {
            validators.verify_total(&message, run.iter().flat_map(|(_, sums)| sums))
        });
        // The valid sums of a correct sender have an invalid total if their keys cancel.
        let invalid_groups = indices.into_iter().map(|index| &groups[index]).filter(|(_, sums)| {
            sums.len() == 1 || !validators.get_keys().verify_each_sum(sums, &message)
        });
        let senders = Vec::from_iter(invalid_groups.map(|&(sender, _)| sender));
        for aggregate in aggregates.into_iter().filter(|held| !senders.contains(&held.sender)) {
            self.tally.record_passed_check(aggregate);
        }
        self.tally.remove_senders(|sender| senders.contains(&sender));
        senders
    }
}
