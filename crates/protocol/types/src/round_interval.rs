//! The defaults and limits that depend on the round interval.

use crate::{MAX_BATCH_BYTES, Parameters};

/// A message needs a few blocks to become final, however long a round is.
const MIN_PERIOD_HEIGHTS: u64 = 10;
const SYNCED_ROUND_COUNT: u64 = 3;
/// A height of a healthy network takes about this many network delays.
const DELAYS_PER_HEIGHT: u64 = 2;

/// A round interval that is shorter than a height takes. The chain works, but with fewer blocks.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error(
    "a network delay of {network_delay_ms} ms cannot deliver a round interval of \
     {round_interval_ms} ms: a height takes about {height_duration_ms} ms, so blocks follow each \
     other without a pause and every period lasts longer than its nominal time. For regular \
     blocks, use a round interval of at least {height_duration_ms} ms, or a lower network delay \
     if broadcasts are that fast"
)]
pub struct ShortRoundWarning {
    round_interval_ms: u64,
    network_delay_ms: u64,
    height_duration_ms: u64,
}

impl Parameters {
    /// Returns the defaults of a new chain, whose periods last as long as with 5 s rounds.
    pub fn create_defaults(round_interval_ms: u64) -> Self {
        let reference = Self::default();
        let max_block_bytes = Self::compute_default_block_bytes(round_interval_ms);
        let key_setup_bytes = round_interval_ms
            .saturating_mul(reference.max_key_setup_bytes.into())
            / reference.round_interval_ms;
        let base = Self { round_interval_ms, max_block_bytes, ..reference };
        Self {
            epoch_length: base.scale_period(base.epoch_length),
            group_lifetime: base.scale_period(base.group_lifetime),
            activation_delay: base.scale_period(base.activation_delay),
            dkg_phase_length: base.scale_period(base.dkg_phase_length),
            evidence_period: base.scale_period(base.evidence_period),
            ejection_timeout: base.scale_period(base.ejection_timeout),
            upgrade_notice_period: base.scale_period(base.upgrade_notice_period),
            // A block must be able to execute the largest dealing.
            max_key_setup_bytes: key_setup_bytes
                .clamp(MAX_BATCH_BYTES as u64, max_block_bytes.into())
                as u32,
            ..base
        }
    }

    /// Returns the number of heights that last as long as `reference_height_count` rounds of 5 s.
    pub fn scale_period(&self, reference_height_count: u64) -> u64 {
        let duration_ms = reference_height_count * Self::default().round_interval_ms;
        self.count_rounds(duration_ms).max(MIN_PERIOD_HEIGHTS)
    }

    /// Returns the maximum age of a synced node's newest block: 3 rounds, and at least 15 s.
    pub fn get_max_tip_age_ms(&self) -> u64 {
        let interval_ms = self.round_interval_ms.max(Self::default().round_interval_ms);
        interval_ms.saturating_mul(SYNCED_ROUND_COUNT)
    }

    /// Checks that a height fits into `round_interval_ms` if broadcasts take `network_delay_ms`.
    pub fn check_round_interval(&self) -> Result<(), ShortRoundWarning> {
        let &Self { round_interval_ms, network_delay_ms, .. } = self;
        let height_duration_ms = network_delay_ms.saturating_mul(DELAYS_PER_HEIGHT);
        if round_interval_ms >= height_duration_ms {
            return Ok(());
        }
        Err(ShortRoundWarning { round_interval_ms, network_delay_ms, height_duration_ms })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_periods_ms(parameters: &Parameters) -> [u64; 8] {
        [
            parameters.epoch_length,
            parameters.group_lifetime,
            parameters.activation_delay,
            parameters.dkg_phase_length,
            parameters.evidence_period,
            parameters.ejection_timeout,
            parameters.upgrade_notice_period,
            parameters.get_default_expiry_distance(),
        ]
        .map(|height_count| height_count * parameters.round_interval_ms)
    }

    #[test]
    fn default_periods_keep_their_duration() {
        assert_eq!(Parameters::create_defaults(5000), Parameters::default());
        for (round_interval_ms, expected_bytes, expected_age_ms) in
            [(500, 131_072, 15_000), (2500, 150_000, 15_000), (5000, 300_000, 15_000)]
        {
            let parameters = Parameters::create_defaults(round_interval_ms);
            assert_eq!(list_periods_ms(&parameters), list_periods_ms(&Parameters::default()));
            assert_eq!(parameters.max_key_setup_bytes, expected_bytes);
            assert_eq!(parameters.get_max_tip_age_ms(), expected_age_ms);
        }
    }

    #[test]
    fn periods_of_long_rounds_span_several_heights() {
        let parameters = Parameters::create_defaults(3_600_000);
        assert_eq!((parameters.dkg_phase_length, parameters.evidence_period), (10, 7 * 24));
        assert_eq!(parameters.max_key_setup_bytes, parameters.max_block_bytes);
        assert_eq!(parameters.get_max_tip_age_ms(), 3 * 3_600_000);
    }

    #[test]
    fn warns_about_a_round_that_is_shorter_than_a_height() {
        assert_eq!(Parameters::create_defaults(1000).check_round_interval(), Ok(()));
        let warning = Parameters::create_defaults(999).check_round_interval().unwrap_err();
        assert!(warning.to_string().contains("round interval of at least 1000 ms"), "{warning}");
    }
}
