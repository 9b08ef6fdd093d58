//! The row aggregates of one vote, and the order in which they are verified.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use dervanta_crypto::BlsSignature;
use dervanta_types::{Certificate, ChainId, ValidatorId, Vote};

use crate::ValidatorSet;
use crate::roles::SenderClass;

#[derive(Debug)]
pub(crate) struct RowAggregate {
    pub sender: ValidatorId,
    pub class: SenderClass,
    /// Orders the senders of one class. It is random and secret.
    pub order_key: u64,
    pub row: usize,
    /// Ascending positions of the signers.
    pub positions: Vec<usize>,
    pub signature: BlsSignature,
}

#[derive(Clone, Default)]
pub(crate) struct Row {
    /// The largest aggregate of each sender, valid or not.
    claims: BTreeMap<ValidatorId, Arc<RowAggregate>>,
    /// The largest aggregate that has passed a check. Its error may have cancelled another's.
    pub checked: Option<Arc<RowAggregate>>,
}

impl Row {
    pub fn count_checked_signers(&self) -> usize {
        self.checked.as_ref().map_or(0, |held| held.positions.len())
    }

    /// Returns the largest aggregate whose sender has at least the priority of `last_class`.
    pub fn find_largest(&self, last_class: SenderClass) -> Option<&Arc<RowAggregate>> {
        let aggregates = self.claims.values().chain(&self.checked);
        aggregates.filter(|held| held.class <= last_class).max_by_key(|held| held.positions.len())
    }

    fn count_claimed_signers(&self) -> usize {
        self.find_largest(SenderClass::Offender).map_or(0, |held| held.positions.len())
    }

    /// Returns the next aggregate to check. Only a primary gains priority by claiming more signers.
    pub fn find_candidate(&self) -> Option<&Arc<RowAggregate>> {
        let checked_sender = self.checked.as_ref().map(|held| held.sender);
        let min_count = self.count_checked_signers() + 1;
        self.claims.values().filter(|held| held.positions.len() >= min_count).min_by_key(|held| {
            let size = if held.class == SenderClass::Primary { held.positions.len() } else { 0 };
            (held.class, Reverse(size), Some(held.sender) != checked_sender, held.order_key)
        })
    }
}

#[derive(Clone, Default)]
pub(crate) struct Tally {
    rows: BTreeMap<usize, Row>,
    /// The signers of the largest aggregate of each row, so that a poll below the quorum visits none.
    claimed_signer_count: usize,
}

impl Tally {
    /// Holds `aggregate` and returns `true`, unless its sender has sent one that is as large.
    pub fn add_claim(&mut self, aggregate: RowAggregate) -> bool {
        let (row, size) = (self.rows.entry(aggregate.row).or_default(), aggregate.positions.len());
        let is_new =
            row.claims.get(&aggregate.sender).is_none_or(|held| held.positions.len() < size);
        if is_new {
            self.claimed_signer_count += size.saturating_sub(row.count_claimed_signers());
            row.claims.insert(aggregate.sender, Arc::new(aggregate));
        }
        is_new
    }

    pub fn record_passed_check(&mut self, aggregate: Arc<RowAggregate>) {
        let row = self.rows.entry(aggregate.row).or_default();
        row.checked = Some(aggregate);
    }

    /// Removes the aggregates of the senders that satisfy `is_faulty`.
    pub fn remove_senders(&mut self, is_faulty: impl Fn(ValidatorId) -> bool) {
        for row in self.rows.values_mut() {
            row.claims.retain(|&sender, _| !is_faulty(sender));
            row.checked.take_if(|held| is_faulty(held.sender));
        }
        self.claimed_signer_count = self.iter_rows().map(Row::count_claimed_signers).sum();
    }

    pub fn count_claimed_signers(&self) -> usize {
        self.claimed_signer_count
    }

    pub fn iter_rows(&self) -> impl Iterator<Item = &Row> {
        self.rows.values()
    }

    pub fn iter_checked(&self) -> impl Iterator<Item = &Arc<RowAggregate>> {
        self.iter_rows().filter_map(|row| row.checked.as_ref())
    }
}

/// The result of adding one aggregate from each of some rows.
pub(crate) enum Total {
    BelowQuorum,
    Invalid,
    Valid(Certificate),
}

/// Adds `aggregates`, and verifies their total once if it has a quorum.
pub(crate) fn verify_total<'a>(
    chain_id: &ChainId,
    validators: &ValidatorSet,
    vote: Vote,
    aggregates: impl Iterator<Item = &'a Arc<RowAggregate>>,
) -> Total {
    let aggregates = Vec::from_iter(aggregates);
    if aggregates.iter().map(|held| held.positions.len()).sum::<usize>() < validators.get_quorum() {
        return Total::BelowQuorum;
    }
    let signers = aggregates.iter().flat_map(|held| held.positions.iter().copied()).collect();
    let signatures = Vec::from_iter(aggregates.iter().map(|held| held.signature));
    (validators.get_keys().aggregate_votes(&signatures))
        .map(|signature| Certificate { vote, signers, signature })
        .filter(|certificate| validators.verify_certificate(chain_id, certificate))
        .map_or(Total::Invalid, Total::Valid)
}
