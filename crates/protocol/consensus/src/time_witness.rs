//! Measures a pause on the monotonic clock, which no step of the wall clock affects.
//!
//! The ledger holds every long rise of the timestamp, since it could be a wrong step. A validator
//! that has run throughout knows that the time has really passed, and attests that in a heartbeat.

use std::time::Duration;

use dervanta_types::{ChainTime, Parameters};

/// The monotonic clock is assumed to gain at most one part in this many. That is twice the limit of
/// NTP's frequency correction.
const DRIFT_DIVISOR: u32 = 1000;

/// A lower bound of the true time, which rises with the monotonic clock.
#[derive(Debug, Clone, Copy)]
struct TimeBound {
    unix_ms: u64,
    monotonic: Duration,
}

impl TimeBound {
    fn get_unix_ms(self, now: Duration) -> u64 {
        let elapsed = now.saturating_sub(self.monotonic);
        self.unix_ms.saturating_add((elapsed - elapsed / DRIFT_DIVISOR).as_millis() as u64)
    }
}

#[derive(Debug, Default)]
pub(crate) struct TimeWitness {
    bound: Option<TimeBound>,
    /// Number of attestations since the confirmed time last was current.
    attestation_count: u32,
    last_attestation_time: Duration,
}

impl TimeWitness {
    /// Records that a block with `time` is final at the monotonic time `now`. Returns the time to
    /// attest, if that would raise the confirmed time by more than the threshold of a jump.
    pub fn record_block(
        &mut self,
        parameters: &Parameters,
        time: &ChainTime,
        now: Duration,
    ) -> Option<u64> {
        let (confirmed_ms, held_ms) = (time.get_confirmed_time_ms(), time.sum_held_jumps_ms());
        // Starting anew forgets any error that the chain has confirmed and since outlived.
        let is_higher = |bound: &TimeBound| held_ms > 0 && bound.get_unix_ms(now) > confirmed_ms;
        let new_bound = TimeBound { unix_ms: confirmed_ms, monotonic: now };
        let bound_ms =
            self.bound.insert(self.bound.filter(is_higher).unwrap_or(new_bound)).get_unix_ms(now);
        let threshold_ms = parameters.get_jump_threshold_ms();
        if held_ms.min(bound_ms - confirmed_ms) <= threshold_ms {
            self.attestation_count = 0;
            return None;
        }
        // Too few others may have run throughout the pause, so the interval doubles.
        let interval =
            Duration::from_millis(threshold_ms / 2 * (1 << self.attestation_count.min(16)));
        (self.attestation_count == 0 || now >= self.last_attestation_time + interval)
            .then_some(bound_ms)
    }

    pub fn record_attestation(&mut self, now: Duration) {
        (self.attestation_count, self.last_attestation_time) = (self.attestation_count + 1, now);
    }
}

#[cfg(test)]
mod tests {
    use dervanta_types::{Height, ProtocolVersion};

    use super::*;

    const HOUR_S: u64 = 3600;

    /// Returns the attestations of a node that executes one block for each pair of a timestamp and
    /// a monotonic time, in seconds.
    fn list_attestations_s(blocks: impl IntoIterator<Item = (u64, u64)>) -> Vec<u64> {
        let (parameters, version) = (Parameters::default(), ProtocolVersion::LATEST);
        let (mut witness, mut time) = (TimeWitness::default(), ChainTime::new(0));
        let record_block = |((timestamp_s, now_s), height)| {
            time = time.compute_next_time(
                &parameters,
                version,
                Height(height),
                1000 * timestamp_s,
                false,
                0,
            );
            let now = Duration::from_secs(now_s);
            let time_ms = witness.record_block(&parameters, &time, now)?;
            witness.record_attestation(now);
            Some(time_ms / 1000)
        };
        blocks.into_iter().zip(2..).filter_map(record_block).collect()
    }

    #[test]
    fn attests_a_pause_less_the_drift_at_doubling_intervals() {
        let blocks = [5].into_iter().chain((HOUR_S..HOUR_S + 300).step_by(5));
        let attestations_s = list_attestations_s(blocks.map(|time_s| (time_s, time_s)));
        assert_eq!(attestations_s, [0, 30, 90, 210].map(|delay_s| HOUR_S - 4 + delay_s));
    }

    #[test]
    fn attests_neither_a_clock_step_nor_a_pause_before_its_start() {
        let steps =
            (5..300).step_by(5).map(|time_s| (time_s + HOUR_S * u64::from(time_s > 20), time_s));
        assert_eq!(list_attestations_s(steps), [0; 0]);
        assert_eq!(list_attestations_s([(5, HOUR_S), (HOUR_S + 5, HOUR_S + 5)]), [0; 0]);
    }

    #[test]
    fn attests_only_the_pause_if_the_clocks_also_step() {
        assert_eq!(list_attestations_s([(5, 5), (HOUR_S + 100, 100)]), [99]);
    }
}
