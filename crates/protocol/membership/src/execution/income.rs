//! The pool of fees, and its distribution at the end of an epoch.

use dervanta_types::{Amount, ValidatorId};

use super::BlockExecution;
use crate::participation::IncomeRecord;
use crate::state::State;

/// The proposer keeps one in this many coins of a block's reward, rounded up.
const PROPOSER_DIVISOR: u64 = 8;
/// One in this many coins of a distribution is for the certifiers.
const CERTIFIER_DIVISOR: u64 = 16;

impl BlockExecution<'_> {
    /// Adds the validators' part of a block's `reward` to the pool, and returns the proposer's part.
    pub(super) fn add_to_pool(&mut self, reward: Amount) -> Amount {
        if !self.version.rewards_participation() {
            return reward;
        }
        let proposer_part = reward.0.div_ceil(PROPOSER_DIVISOR);
        self.state.extension.participation.income.pool.0 += reward.0 - proposer_part;
        Amount(proposer_part)
    }

    /// Divides the pool into one part for each validator, and burns the parts that are not earned.
    /// No validator thus gains from another's absence. The remainder of the division stays in the
    /// pool, and so does everything after an epoch without a counted sample.
    pub(super) fn distribute_pool(&mut self) {
        let State { registry, validator_sets: [ended_set, ..], extension, .. } = &mut *self.state;
        let participation = &mut extension.participation;
        let sample_count = u64::from(std::mem::take(&mut participation.counted_sample_count));
        if sample_count == 0 {
            return;
        }
        let (records, income) = (&mut participation.income_records, &mut participation.income);
        let has_earned =
            |record: &IncomeRecord| 2 * u64::from(record.signed_sample_count) >= sample_count;
        // The first samples of an epoch are of the previous set, which can be larger.
        let earner_count = records.iter().filter(|record| has_earned(record)).count();
        let signer_count: u64 = records.iter().map(|record| record.added_signer_count).sum();
        let part_count =
            (ended_set.len().max(earner_count) as u64).max(signer_count.div_ceil(sample_count));
        let part = income.pool.0 / part_count;
        let certifier_part = part / CERTIFIER_DIVISOR;
        let voter_part = part - certifier_part;

        let mut remainder = part * part_count;
        income.pool.0 -= remainder;
        income.full_pay.0 = income.full_pay.0.saturating_add(voter_part);
        for (row_index, (_, lifecycle)) in (0..records.len()).zip(registry.iter_lifecycles()) {
            let record = records.edit_record(row_index);
            if lifecycle.check_bonded().is_ok() {
                let bonus = u128::from(certifier_part) * u128::from(record.added_signer_count)
                    / u128::from(sample_count);
                let pay = voter_part * u64::from(has_earned(record)) + bonus as u64;
                remainder -= pay;
                income.unpaid.0 += pay;
                record.unpaid_income.0 += pay;
                record.total_income.0 = record.total_income.0.saturating_add(pay);
            }
            (record.signed_sample_count, record.added_signer_count) = (0, 0);
        }
        income.burned.0 += remainder;
    }

    /// Removes the unpaid income of the registered validator `id`, and returns it.
    pub(super) fn take_income(&mut self, id: ValidatorId) -> Amount {
        let State { registry, extension, .. } = &mut *self.state;
        let (row_index, participation) = (registry.get_row_index(id), &mut extension.participation);
        let unpaid_income = participation.income_records.get_or_default(row_index).unpaid_income;
        // Before protocol version 4, the table must stay empty.
        if unpaid_income > Amount(0) {
            participation.income_records.edit_record(row_index).unpaid_income = Amount(0);
            participation.income.unpaid.0 -= unpaid_income.0;
        }
        unpaid_income
    }
}
