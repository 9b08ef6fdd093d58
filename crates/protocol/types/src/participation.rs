//! Samples of the commit votes, which decide who is live and who is paid.
//! `docs/spec/participation.md` specifies the rules.

use std::ops::RangeInclusive;

use dervanta_crypto::BlsSignature;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Amount, Bitmap, ExtensionParameter, Height, Parameters, ValidatorId, Vote};

/// Number of certifiers of a sample. With 30% faulty, all of them are faulty in one sample of 400.
pub const CERTIFIER_COUNT: usize = 5;
/// A certificate can hold one signature up to `2^MULTIPLICITY_BIT_COUNT - 1` times.
pub const MULTIPLICITY_BIT_COUNT: usize = 4;
const DEFAULT_SAMPLE_INTERVAL_MS: u64 = 15_000;
const MIN_LATE_VOTE_PERIOD_MS: u64 = 2_000;

impl Parameters {
    /// Returns the number of heights between two samples.
    pub fn get_sample_interval(&self) -> u64 {
        (self.extension.get_value(&ExtensionParameter::SAMPLE_INTERVAL))
            .unwrap_or_else(|| DEFAULT_SAMPLE_INTERVAL_MS.div_ceil(self.round_interval_ms))
    }

    /// Returns how long after the end of a height an aggregator still accepts its commit votes.
    pub fn get_late_vote_period_ms(&self) -> u64 {
        MIN_LATE_VOTE_PERIOD_MS.max(4 * self.network_delay_ms)
    }

    /// Returns the heights of which the first sample from `height` on selects one. Their late
    /// votes have ended before the beacon of that sample can be computed.
    pub fn get_sample_window(&self, height: Height) -> RangeInclusive<u64> {
        let interval = self.get_sample_interval();
        let last_height =
            height.0.next_multiple_of(interval).saturating_sub(self.get_sample_delay());
        last_height.saturating_sub(interval) + 1..=last_height
    }

    /// Returns the least number of heights from a sampled height to the block that selects it.
    pub fn get_sample_delay(&self) -> u64 {
        self.get_late_vote_period_ms().div_ceil(self.round_interval_ms) + 1
    }
}

/// A sum of commit votes for a sampled height.
///
/// It may hold a signature several times, because the sums of two aggregators of a row overlap
/// and cannot be separated. If only one could count, a faulty one could displace a correct one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ParticipationCertificate {
    /// The vote that every signer cast.
    pub vote: Vote,
    /// Bitmap `i` has the positions whose number of signatures has bit `i` set.
    pub multiplicity_bits: [Bitmap; MULTIPLICITY_BIT_COUNT],
    /// Sum of the signatures.
    pub signature: BlsSignature,
}

impl ParticipationCertificate {
    /// Takes the number of times that `signature` holds the vote of each position.
    pub fn new(vote: Vote, multiplicities: &[u8], signature: BlsSignature) -> Self {
        let multiplicity_bits = std::array::from_fn(|bit| {
            let positions = 0..multiplicities.len();
            positions.filter(|&position| multiplicities[position] >> bit & 1 == 1).collect()
        });
        Self { vote, multiplicity_bits, signature }
    }

    /// Returns the positions of the signers.
    pub fn list_signers(&self) -> Bitmap {
        self.multiplicity_bits.iter().flat_map(Bitmap::iter_positions).collect()
    }
}

/// A validator that may add signers to a sample, with one certificate.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certifier {
    /// The validator.
    pub validator: ValidatorId,
    /// The height from whose start the aggregators send it their sums.
    pub turn_height: Height,
}

/// The sample that accepts certificates, until a block selects the next.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenSample {
    /// The sampled height.
    pub height: Height,
    /// The certifiers without an executed certificate, in the order of their turns.
    pub certifiers: Vec<Certifier>,
    /// The positions, in the validator set of `height`, that a certificate has shown.
    pub signers: Bitmap,
}

impl OpenSample {
    /// Returns whether `validator` may still add a certificate.
    pub fn has_certifier(&self, validator: ValidatorId) -> bool {
        self.certifiers.iter().any(|certifier| certifier.validator == validator)
    }
}

/// The fees that have entered the validators' pool, and that no owner has withdrawn.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct IncomeTotals {
    /// The coins that the end of the epoch distributes.
    pub pool: Amount,
    /// The coins that validators have earned, and that their owners can withdraw.
    pub unpaid: Amount,
    /// The parts that no validator has earned. Nobody can spend these coins.
    pub burned: Amount,
    /// What one validator has earned for its votes if it has qualified in every epoch.
    pub full_pay: Amount,
}

impl IncomeTotals {
    /// Returns the coins that have left the ledger for the pool, and have not returned.
    pub fn sum_coins(&self) -> u128 {
        [self.pool, self.unpaid, self.burned].iter().map(|amount| u128::from(amount.0)).sum()
    }
}

/// A sample that has closed with a quorum of signers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CountedSample {
    /// The sampled height.
    pub height: Height,
    /// Number of validators whose commit vote it holds.
    pub signer_count: u32,
    /// That number minus the quorum. It is an upper bound on the further failures that the chain
    /// tolerates.
    pub margin: u32,
}

/// The participation of all validators.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ChainParticipation {
    /// The newest counted sample.
    pub sample: Option<CountedSample>,
    /// Number of counted samples since the pool was last distributed.
    pub sample_count: u32,
    /// Number of validators of the set that have voted recently, and can get a role.
    pub live_count: u32,
    /// The coins of the pool and of the validators' income.
    pub income: IncomeTotals,
}

/// The votes and the income of one validator.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ValidatorParticipation {
    /// Whether it is in the validator set and has voted recently, so that it can get a role.
    pub live: bool,
    /// Highest height at which a block shows its commit vote, or 0.
    pub last_vote_height: Height,
    /// Height of the newest counted sample that lacks its vote.
    pub last_missed_height: Option<Height>,
    /// Number of counted samples since the pool was last distributed.
    pub sample_count: u32,
    /// Number of those that hold its vote. Half of them earn the epoch's pay.
    pub signed_sample_count: u32,
    /// The coins that its owner can withdraw.
    pub unpaid_income: Amount,
    /// All coins that it has earned from the pool.
    pub total_income: Amount,
}
