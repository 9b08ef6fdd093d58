//! Derives, without I/O, a lower bound on the true time from the times of the validators.
//!
//! A third of the validators includes a correct one, whose time is not ahead. A delay only lowers a
//! report, so the bound holds under any message delay, and a report needs no matching query.
//!
//! A validator counts only with a report in each of two consecutive passes. All that count were
//! then ahead between those passes, so validators that are faulty at different times do not add up.

use std::collections::BTreeMap;
use std::time::Duration;

use dervanta_consensus::Now;
use dervanta_crypto::{Hash, Sampler};
use dervanta_types::{ValidatorId, compute_quorum};

/// Each report that is ahead adds one query to this number, so a wrong step causes few dials.
const MIN_QUERY_COUNT: usize = 4;
const MAX_QUERY_COUNT: usize = 32;
/// A report that is ahead of the node by at most this is within every clock tolerance.
const MIN_LEAD_MS: u64 = 1000;
/// Bounds the drift of a report. It exceeds two passes over 10,000 validators.
const MAX_REPORT_AGE: Duration = Duration::from_secs(1200);
/// A pass lasts at least the poll's age divided by this, up to `MAX_PASS_EXTENSION`. Reports that
/// arrive in bursts then reach consecutive passes, and a new poll is not delayed.
const PASS_DURATION_DIVISOR: u64 = 10;
/// In units of [`TimePoll::QUERY_INTERVAL`].
const MAX_PASS_EXTENSION: u64 = 10;

/// The reports that a validator collects while it ignores a forward step of its wall clock.
pub struct TimePoll {
    sampler: Sampler,
    /// The number of calls of [`Self::choose_recipients`].
    interval_count: u64,
    /// The lowest `interval_count` at which the next pass starts.
    next_pass_interval: u64,
    /// The validators that the current pass has not asked yet, in random order.
    remaining_validators: Vec<ValidatorId>,
    /// The current pass's reports that were ahead of the node, with their monotonic arrival times.
    reports: BTreeMap<ValidatorId, Now>,
    /// `reports` at the end of the previous pass.
    previous_reports: BTreeMap<ValidatorId, Now>,
}

impl TimePoll {
    /// The time between two calls of [`Self::choose_recipients`].
    pub const QUERY_INTERVAL: Duration = Duration::from_secs(1);

    /// `seed` spreads the queries of different nodes over the validators.
    pub fn new(seed: Hash) -> Self {
        Self {
            sampler: Sampler::new(seed),
            interval_count: 0,
            next_pass_interval: 0,
            remaining_validators: Vec::new(),
            reports: BTreeMap::new(),
            previous_reports: BTreeMap::new(),
        }
    }

    /// Returns the next of `validators` to ask. Each pass asks all of them at least once.
    pub fn choose_recipients(&mut self, validators: &[ValidatorId]) -> Vec<ValidatorId> {
        let remaining = &mut self.remaining_validators;
        if remaining.is_empty() {
            if self.interval_count >= self.next_pass_interval {
                self.previous_reports = std::mem::take(&mut self.reports);
                self.next_pass_interval = self.interval_count
                    + (self.interval_count / PASS_DURATION_DIVISOR).min(MAX_PASS_EXTENSION);
            }
            let indices = self.sampler.sample_distinct(validators.len() as u64, validators.len());
            remaining.extend(indices.into_iter().map(|index| validators[index as usize]));
        }
        self.interval_count += 1;
        let report_count = self.reports.len().max(self.previous_reports.len());
        let query_count = (MIN_QUERY_COUNT + report_count).min(MAX_QUERY_COUNT);
        remaining.split_off(remaining.len().saturating_sub(query_count))
    }

    /// Records the time `unix_ms` that the authenticated `validator` has reported at `now`.
    pub fn record_report(&mut self, now: Now, validator: ValidatorId, unix_ms: u64) {
        if unix_ms.saturating_sub(now.unix_ms) > MIN_LEAD_MS {
            self.reports.insert(validator, Now { unix_ms, ..now });
        } else {
            self.reports.remove(&validator);
        }
    }

    /// Returns the time that a third of `validators` have reached at the monotonic time `now`, if
    /// that many are ahead of the node.
    pub fn compute_lower_bound_ms(
        &mut self,
        now: Duration,
        validators: &[ValidatorId],
    ) -> Option<u64> {
        let extrapolate_report = |report: &Now| {
            let age = now.saturating_sub(report.monotonic);
            (age <= MAX_REPORT_AGE).then(|| report.unix_ms.saturating_add(age.as_millis() as u64))
        };
        let compute_time_ms = |id| {
            let previous_ms = extrapolate_report(self.previous_reports.get(id)?)?;
            Some(previous_ms.min(extrapolate_report(self.reports.get(id)?)?))
        };
        let mut times_ms: Vec<_> = validators.iter().filter_map(compute_time_ms).collect();
        times_ms.sort_unstable();
        let max_faulty_count = validators.len().checked_sub(compute_quorum(validators.len()))?;
        times_ms.into_iter().nth_back(max_faulty_count)
    }
}
