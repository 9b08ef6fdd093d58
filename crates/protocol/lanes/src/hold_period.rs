//! How long a node holds an entry that it has admitted.

use dervanta_types::{Height, Parameters};

/// The free validity, counted from the first block that is not older than the admission. A
/// transaction that is valid for a day must not be held that long, but the blocks that a lagging
/// node catches up on could never have included it.
#[derive(Debug, Clone, Copy)]
pub struct HoldPeriod {
    admission_ms: u64,
    /// Timestamp of the last recorded tip.
    tip_timestamp_ms: u64,
    expiry: Height,
    /// At most `expiry`; `None` until that first block.
    last_height: Option<Height>,
}

impl HoldPeriod {
    /// Starts the period of an entry with `expiry`, at the Unix time `admission_ms`.
    pub fn new(admission_ms: u64, expiry: Height) -> Self {
        Self { admission_ms, tip_timestamp_ms: 0, expiry, last_height: None }
    }

    /// Returns the entry's expiry.
    pub fn get_expiry(&self) -> Height {
        self.expiry
    }

    /// Returns whether the tip has reached the time of the admission.
    pub fn has_started(&self) -> bool {
        self.last_height.is_some()
    }

    /// Records a new tip with `height` and `timestamp_ms`, and returns whether the period is over.
    pub fn advance_tip(
        &mut self,
        height: Height,
        timestamp_ms: u64,
        parameters: &Parameters,
    ) -> bool {
        // After a fall, `admission_ms` may be from a wrong clock that no timestamp will reach.
        let has_fallen = timestamp_ms < std::mem::replace(&mut self.tip_timestamp_ms, timestamp_ms);
        if has_fallen
            || timestamp_ms.saturating_add(parameters.round_interval_ms) >= self.admission_ms
        {
            let last_height = Height(height.0 + parameters.get_free_expiry_distance());
            self.last_height.get_or_insert(last_height.min(self.expiry));
        }
        self.last_height.unwrap_or(self.expiry) <= height
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn period_of_an_admission_by_a_wrong_clock_starts_when_the_timestamp_falls() {
        let (mut period, parameters) =
            (HoldPeriod::new(9_000_000, Height(999)), Parameters::default());
        let results = [(1, 8_000_000), (2, 10_000), (61, 305_000), (62, 310_000)].map(
            |(height, timestamp_ms)| period.advance_tip(Height(height), timestamp_ms, &parameters),
        );
        assert_eq!(results, [false, false, false, true]);
    }
}
