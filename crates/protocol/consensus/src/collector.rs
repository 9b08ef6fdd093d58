//! The vote collector: adds the largest aggregate of each row into a certificate.

use std::collections::BTreeMap;

use dervanta_crypto::BlsSignature;
use dervanta_overlay::BanCause;
use dervanta_types::{Bitmap, Certificate, ValidatorId, Vote};

use crate::environment::Environment;
use crate::{Grid, ValidatorSet};

/// A correct aggregator reports a few votes in each of the two views that a collector follows.
const MAX_VOTES_PER_AGGREGATOR: usize = 8;

struct RowAggregate {
    /// Ascending positions of the signers.
    positions: Vec<usize>,
    signature: BlsSignature,
    is_verified: bool,
}

#[derive(Default)]
struct Tally {
    rows: BTreeMap<usize, BTreeMap<ValidatorId, RowAggregate>>,
    /// An upper bound on the signers of the largest aggregate of each row, so that a poll below the
    /// quorum visits no row.
    max_signer_count: usize,
    has_changed: bool,
    /// Whether the largest aggregate of each row has been verified.
    is_count_verified: bool,
}

impl Tally {
    fn iter_largest(&mut self) -> impl Iterator<Item = (&ValidatorId, &mut RowAggregate)> {
        self.rows.values_mut().filter_map(|row| {
            row.iter_mut().max_by_key(|(_, held)| (held.positions.len(), held.is_verified))
        })
    }

    /// Verifies the whole sum once. Single aggregates are checked only if that fails.
    fn build_certificate(
        &mut self,
        env: &mut Environment,
        validators: &ValidatorSet,
        vote: Vote,
    ) -> Option<Certificate> {
        let keys = validators.get_keys();
        while self.max_signer_count >= validators.get_quorum() {
            self.remove_banned_aggregates(env);
            self.max_signer_count = self.iter_largest().map(|(_, held)| held.positions.len()).sum();
            if self.max_signer_count < validators.get_quorum() {
                break;
            }
            let largest: Vec<_> = self.iter_largest().map(|(_, aggregate)| &*aggregate).collect();
            let signers = largest.iter().flat_map(|held| held.positions.iter().copied()).collect();
            let signatures: Vec<_> = largest.iter().map(|held| held.signature).collect();
            if let Some(signature) = keys.aggregate_votes(&signatures) {
                let certificate = Certificate { vote, signers, signature };
                if validators.verify_certificate(&env.chain_id, &certificate) {
                    return Some(certificate);
                }
            }
            // Valid aggregates have an invalid sum only if the keys of a whole quorum cancel.
            if !self.ban_invalid_senders(env, validators, vote) {
                break;
            }
        }
        None
    }

    /// Bisects the largest aggregates, and returns whether that has banned a sender. None counts as
    /// verified afterwards, because the errors of two can cancel until one is replaced.
    fn ban_invalid_senders(
        &mut self,
        env: &mut Environment,
        validators: &ValidatorSet,
        vote: Vote,
    ) -> bool {
        let unverified = self.iter_largest().filter(|(_, held)| !held.is_verified);
        let (senders, sums): (Vec<ValidatorId>, Vec<_>) = unverified
            .map(|(&sender, held)| (sender, (held.positions.clone(), held.signature)))
            .unzip();
        let mut has_banned = false;
        for index in validators.find_invalid_sums(&vote.compute_message(&env.chain_id), &sums) {
            env.ban_peer(senders[index], BanCause::InvalidRowAggregate(vote));
            has_banned |= env.is_banned(senders[index]);
        }
        has_banned
    }

    /// A ban covers the sender's aggregates of every vote, so it costs one pairing in all.
    fn remove_banned_aggregates(&mut self, env: &Environment) {
        for row in self.rows.values_mut() {
            row.retain(|&sender, held| held.is_verified || !env.is_banned(sender));
        }
    }

    /// Verifies the largest aggregate of each row, and returns whether that has banned a sender.
    fn verify_largest_aggregates(
        &mut self,
        env: &mut Environment,
        validators: &ValidatorSet,
        vote: Vote,
    ) -> bool {
        let keys = validators.get_keys();
        let message = vote.compute_message(&env.chain_id);
        let mut has_banned = false;
        for (&sender, held) in self.iter_largest().filter(|(_, held)| !held.is_verified) {
            held.is_verified = keys.verify_votes(&held.positions, &message, &held.signature);
            if !held.is_verified {
                env.ban_peer(sender, BanCause::InvalidRowAggregate(vote));
                has_banned |= env.is_banned(sender);
            }
        }
        has_banned
    }
}

/// The row aggregates that a collector holds for one height.
#[derive(Default)]
pub(crate) struct Collector {
    tallies: BTreeMap<Vote, Tally>,
    reported_votes: BTreeMap<ValidatorId, Vec<Vote>>,
}

impl Collector {
    /// Holds the aggregate of `sender`'s row, replacing its earlier, smaller one.
    pub fn add_aggregate(
        &mut self,
        validators: &ValidatorSet,
        sender: ValidatorId,
        vote: Vote,
        columns: &Bitmap,
        signature: BlsSignature,
    ) {
        let Some(position) = validators.get_position(sender) else { return };
        let grid = Grid::new(validators.get_ids().len());
        let row = grid.get_row(position);
        if !columns.is_bounded_by(grid.iter_row(row).len()) || columns.count_positions() == 0 {
            return;
        }
        let reported_votes = self.reported_votes.entry(sender).or_default();
        if !reported_votes.contains(&vote) {
            if reported_votes.len() == MAX_VOTES_PER_AGGREGATOR {
                return;
            }
            reported_votes.push(vote);
        }
        let positions: Vec<_> =
            columns.iter_positions().filter_map(|column| grid.get_position(row, column)).collect();
        let tally = self.tallies.entry(vote).or_default();
        let aggregates = tally.rows.entry(row).or_default();
        if aggregates.get(&sender).is_none_or(|held| held.positions.len() < positions.len()) {
            let largest_count = aggregates.values().map(|held| held.positions.len()).max();
            tally.max_signer_count += positions.len().saturating_sub(largest_count.unwrap_or(0));
            aggregates.insert(sender, RowAggregate { positions, signature, is_verified: false });
            (tally.has_changed, tally.is_count_verified) = (true, false);
        }
    }

    /// Drops the tallies whose vote fails `is_needed`.
    pub fn retain_votes(&mut self, is_needed: impl Fn(&Vote) -> bool) {
        self.tallies.retain(|vote, _| is_needed(vote));
        self.reported_votes.values_mut().for_each(|votes| votes.retain(&is_needed));
    }

    /// Verifies the aggregates that [`Self::find_most_signers`] counts, also below the quorum.
    pub fn verify_counted_aggregates(&mut self, env: &mut Environment, validators: &ValidatorSet) {
        for (&vote, tally) in &mut self.tallies {
            while !tally.is_count_verified {
                tally.remove_banned_aggregates(env);
                tally.is_count_verified = !tally.verify_largest_aggregates(env, validators, vote);
            }
        }
    }

    /// Returns the positions of the matching vote that has the most, by the largest sum of each row.
    pub fn find_most_signers(&self, is_match: impl Fn(&Vote) -> bool) -> Bitmap {
        let list_signers = |tally: &Tally| -> Bitmap {
            let rows = tally.rows.values().map(|row| row.values().map(|held| &held.positions));
            rows.filter_map(|row| row.max_by_key(|held| held.len())).flatten().copied().collect()
        };
        let tallies = self.tallies.iter().filter(|(vote, _)| is_match(vote));
        let signers = tallies.map(|(_, tally)| list_signers(tally));
        signers.max_by_key(Bitmap::count_positions).unwrap_or_default()
    }

    /// Returns a verified certificate, if a vote that satisfies `is_due` has reached the quorum.
    pub fn poll_certificate(
        &mut self,
        env: &mut Environment,
        validators: &ValidatorSet,
        is_due: impl Fn(&Vote) -> bool,
    ) -> Option<Certificate> {
        self.tallies.iter_mut().filter(|(vote, _)| is_due(vote)).find_map(|(&vote, tally)| {
            let has_changed = std::mem::take(&mut tally.has_changed);
            has_changed.then(|| tally.build_certificate(env, validators, vote)).flatten()
        })
    }
}
