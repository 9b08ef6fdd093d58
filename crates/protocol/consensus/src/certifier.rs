//! The certifier: adds the row sums of a sampled height into a participation certificate.

use std::collections::BTreeMap;
use std::time::Duration;

use dervanta_crypto::BlsSignature;
use dervanta_overlay::BanCause;
use dervanta_types::{Bitmap, ParticipationCertificate, ValidatorId};

use crate::environment::Environment;
use crate::sample_votes::{HeightVotes, RowSum};

/// Time between the starts of two rows' checks, in which the replica handles its other messages.
const ROW_INTERVAL: Duration = Duration::from_millis(4);

/// One certificate in progress.
pub(crate) struct CertificateBuilder {
    /// The unverified sums, by row and sender.
    rows: BTreeMap<usize, BTreeMap<ValidatorId, RowSum>>,
    /// Rows below this one are finished.
    next_row: usize,
    next_row_time: Duration,
    /// The number of accepted sums that hold each position.
    multiplicities: Vec<u8>,
    signatures: Vec<BlsSignature>,
}

impl CertificateBuilder {
    /// Gathers sums until the time that [`Self::limit_deadline`] sets.
    pub fn new(votes: &HeightVotes) -> Self {
        let multiplicities = vec![0; votes.validators.get_ids().len()];
        let (rows, next_row, signatures) = Default::default();
        Self { rows, next_row, next_row_time: Duration::MAX, multiplicities, signatures }
    }

    /// Moves the end of the gathering forward to `deadline`.
    pub fn limit_deadline(&mut self, deadline: Duration) {
        self.next_row_time = self.next_row_time.min(deadline);
    }

    pub fn add_sum(&mut self, votes: &HeightVotes, sender: ValidatorId, sum: RowSum) {
        let (grid, row) = (votes.get_grid(), sum.row as usize);
        // The first cell of an existing row has the position `row`.
        if row >= self.next_row
            && grid.get_row(row) == row
            && sum.columns.is_bounded_by(grid.iter_row(row).len())
            && votes.may_aggregate(sender, row)
        {
            self.rows.entry(row).or_default().insert(sender, sum);
        }
    }

    /// Checks at most one row, and returns whether all are finished. `signers` need no proof.
    pub fn poll_rows(
        &mut self,
        env: &mut Environment,
        votes: &HeightVotes,
        signers: &Bitmap,
    ) -> bool {
        if !env.clock.has_reached(self.next_row_time) {
            return false;
        }
        let Some((row, sums)) = self.rows.pop_first() else { return true };
        self.add_row(env, votes, signers, row, sums);
        (self.next_row, self.next_row_time) = (row + 1, env.clock.schedule_after(ROW_INTERVAL));
        false
    }

    /// Takes valid sums, the one with the most new signers first, until no other adds a signer.
    fn add_row(
        &mut self,
        env: &mut Environment,
        votes: &HeightVotes,
        signers: &Bitmap,
        row: usize,
        sums: BTreeMap<ValidatorId, RowSum>,
    ) {
        let Some(vote) = votes.decision else { return };
        let (message, aggregators) =
            (vote.compute_message(&env.chain_id), votes.select_aggregators(row));
        let sums = sums.into_iter().filter(|&(sender, _)| aggregators.contains(sender));
        let mut candidates =
            Vec::from_iter(sums.map(|(sender, sum)| {
                (sender, votes.list_positions(row, &sum.columns), sum.signature)
            }));
        let (ids, local_id) = (votes.validators.get_ids(), env.local_id);
        loop {
            // An aggregator can sign its own vote after the selection, so that vote is no reason
            // to take its sum.
            let new_signer_counts = candidates.iter().map(|(sender, positions, _)| {
                let is_new = |&&position: &&usize| {
                    !signers.contains(position)
                        && self.multiplicities[position] == 0
                        && (ids[position] != *sender || *sender == local_id)
                };
                positions.iter().filter(is_new).count()
            });
            let Some((1.., index)) = new_signer_counts.zip(0..).max() else { return };
            let (sender, positions, signature) = candidates.swap_remove(index);
            if votes.validators.get_keys().verify_votes(&positions, &message, &signature) {
                positions.into_iter().for_each(|position| self.multiplicities[position] += 1);
                self.signatures.push(signature);
            } else {
                env.ban_peer(sender, BanCause::InvalidRowAggregate(vote));
            }
        }
    }

    /// Returns the certificate, unless no sum has added a signer.
    pub fn build_certificate(&self, votes: &HeightVotes) -> Option<ParticipationCertificate> {
        let vote = votes.decision.filter(|_| !self.signatures.is_empty())?;
        let signature = votes.validators.get_keys().aggregate_votes(&self.signatures)?;
        Some(ParticipationCertificate::new(vote, &self.multiplicities, signature))
    }
}
