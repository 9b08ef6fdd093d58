//! Who has voted, which roles follow from that, and what it has earned.

use dervanta_crypto::Hash;
use dervanta_types::encoding::{get_encoded_size, hash_value};
use dervanta_types::{
    Amount, CountedSample, Height, IncomeTotals, OpenSample, ParticipationCertificate,
    RoleCandidates, ValidatorId, VoteKind, compute_quorum,
};
use serde::{Deserialize, Serialize};

use crate::encoded_size::EncodedSize;
use crate::hashed::Hashed;
use crate::key_sum_cache::KeySumCache;
use crate::table::Table;

/// A validator's samples and income.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct IncomeRecord {
    /// Number of the epoch's counted samples that hold its vote.
    pub signed_sample_count: u32,
    /// The newest counted sample of its validator set that lacks its vote.
    pub last_missed_height: Option<Height>,
    /// Number of signers that its certificates added to the epoch's counted samples.
    pub added_signer_count: u64,
    pub unpaid_income: Amount,
    pub total_income: Amount,
}

/// The sample that accepts certificates.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sample {
    pub progress: OpenSample,
    pub validator_set: Hashed<[ValidatorId]>,
    /// The sender of each valid certificate, with the number of signers that it added.
    pub contributions: Vec<(ValidatorId, u64)>,
}

impl Sample {
    /// A quorum has voted at every final height, so a sample below it shows only that its
    /// certifiers failed.
    pub fn has_quorum(&self) -> bool {
        self.progress.signers.count_positions() >= compute_quorum(self.validator_set.len())
    }

    /// Performs every check of `certificate` except that of its signature.
    pub fn accepts_certificate(
        &self,
        sender: ValidatorId,
        certificate: &ParticipationCertificate,
    ) -> bool {
        let ParticipationCertificate { vote, multiplicity_bits, .. } = certificate;
        let OpenSample { height, signers, .. } = &self.progress;
        self.progress.has_certifier(sender)
            && vote.height == *height
            && matches!(vote.kind, VoteKind::Commit(_))
            && multiplicity_bits.iter().all(|bits| bits.is_bounded_by(self.validator_set.len()))
            && certificate.list_signers().iter_positions().any(|index| !signers.contains(index))
    }
}

/// The state of the samples and the income.
///
/// Its tables have the rows of the registry. A row beyond the end has the default value.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Participation {
    /// The highest height at which a certificate shows a commit vote.
    pub last_vote_heights: Table<Height>,
    pub income_records: Table<IncomeRecord>,
    /// The validator sets of the heights that can still be sampled, each with its first height.
    pub recent_sets: Vec<(Height, Hashed<[ValidatorId]>)>,
    pub sample: Option<Sample>,
    /// The heights of the second-last and the last sample that reached a quorum.
    pub quorum_sample_heights: [Height; 2],
    pub last_counted_sample: Option<CountedSample>,
    /// Number of counted samples since the last distribution of the pool.
    pub counted_sample_count: u32,
    pub income: IncomeTotals,
    /// The candidates of the last executed height and of the next.
    pub role_candidates: [RoleCandidates; 2],
    #[serde(skip)]
    pub key_sums: KeySumCache,
}

impl Participation {
    pub fn record_votes(&mut self, row_indices: &[usize], height: Height) {
        // The default value needs no row.
        if let Some(&last_index) = row_indices.iter().max().filter(|_| height > Height(0)) {
            self.last_vote_heights.extend_to(last_index);
            self.last_vote_heights.edit_records(row_indices, |last| *last = height.max(*last));
        }
    }

    /// Deletes the rows at `row_indices`, which ascend, and burns their unpaid income.
    pub fn remove_rows(&mut self, row_indices: &[usize]) {
        for &index in row_indices {
            let unpaid_income = self.income_records.get_or_default(index).unpaid_income;
            self.income.unpaid.0 -= unpaid_income.0;
            self.income.burned.0 += unpaid_income.0;
        }
        self.last_vote_heights.remove_records(row_indices);
        self.income_records.remove_records(row_indices);
    }

    pub fn commit_changes(&mut self) {
        self.last_vote_heights.commit_changes();
        self.income_records.commit_changes();
    }

    pub fn compute_hash(&self) -> Hash {
        let Self {
            last_vote_heights,
            income_records,
            recent_sets,
            sample,
            quorum_sample_heights,
            last_counted_sample,
            counted_sample_count,
            income,
            role_candidates,
            key_sums: _,
        } = self;
        let part_hashes = (
            [last_vote_heights.get_root(), income_records.get_root()],
            Vec::from_iter(recent_sets.iter().map(|(height, set)| (height, set.get_hash()))),
            sample.as_ref().map(|Sample { progress, validator_set, contributions }| {
                (progress, validator_set.get_hash(), contributions)
            }),
        );
        let samples = (quorum_sample_heights, last_counted_sample, counted_sample_count);
        hash_value("dervanta/participation", &(part_hashes, samples, income, role_candidates))
    }
}

impl EncodedSize for Sample {
    fn count_encoded_bytes(&self) -> usize {
        let Self { progress, validator_set, contributions } = self;
        validator_set.count_encoded_bytes() + get_encoded_size(&(progress, contributions))
    }
}

impl EncodedSize for Participation {
    fn count_encoded_bytes(&self) -> usize {
        let Self {
            last_vote_heights,
            income_records,
            recent_sets,
            sample,
            quorum_sample_heights,
            last_counted_sample,
            counted_sample_count,
            income,
            role_candidates,
            key_sums: _,
        } = self;
        let samples = (quorum_sample_heights, last_counted_sample, counted_sample_count);
        last_vote_heights.count_encoded_bytes()
            + income_records.count_encoded_bytes()
            + recent_sets.count_encoded_bytes()
            + sample.count_encoded_bytes()
            + get_encoded_size(&(samples, income, role_candidates))
    }
}
