//! One phase of a plan.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::random::Cycle;
use crate::{LinkSettings, RandomFaults, Step};

const MAX_PHASE_NAME_BYTES: usize = 40;
const PHASE_DURATION_RANGE: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(86_400);
const MAX_CHURN_PER_HOUR: u32 = 36_000;
const MAX_FLOOD_RATE: u32 = 100_000;
const MIN_RANDOM_INTERVAL: Duration = Duration::from_secs(10);

/// A period with constant conditions.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    /// Unique name, of ASCII letters, digits, `-` and `_`.
    pub name: String,
    /// Length of the phase. Without one, it ends with its last step.
    #[serde(default, serialize_with = "humantime_serde::serialize")]
    #[serde(deserialize_with = "crate::duration::deserialize_optional_duration")]
    pub duration: Option<Duration>,
    /// Joins plus exits in an hour.
    #[serde(default)]
    pub churn_per_hour: u32,
    /// The first step of the phase. A fault lasts until another step ends it.
    pub action: Option<Step>,
    /// Further steps, in order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub steps: Vec<Step>,
    /// Whether the steps repeat for each slice of the nodes.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub rolling: bool,
    /// Random faults throughout the phase. A parsed plan has their phases instead.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub random: Option<RandomFaults>,
    /// Replaces the plan's rate during this phase.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rate: Option<u32>,
    /// Replaces the emulator's packet loss during this phase.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub loss_percent: Option<f64>,
    /// Replaces the emulator's uplink limit during this phase.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub uplink_mbit_per_second: Option<f64>,
    /// Further transactions during this phase, which the latencies omit.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub flood: Option<Flood>,
}

/// Failing transactions of 3 kB from a few accounts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Flood {
    /// Number of sending accounts.
    pub account_count: u32,
    /// Transactions a second, over all of them and all load machines.
    pub rate: u32,
}

impl Phase {
    /// Returns `defaults`, with the values that this phase replaces.
    pub fn resolve_link(&self, defaults: LinkSettings) -> LinkSettings {
        defaults.replace_values(self.loss_percent, self.uplink_mbit_per_second)
    }

    /// Returns the duration, or zero.
    pub fn get_duration(&self) -> Duration {
        self.duration.unwrap_or_default()
    }

    /// Returns `action`, and then `steps`.
    pub fn iter_steps(&self) -> impl Iterator<Item = &Step> {
        self.action.iter().chain(&self.steps)
    }

    pub(crate) fn count_expanded_phases(&self) -> usize {
        self.random.as_ref().map_or(1, |random| 2 * self.count_cycles(random) as usize)
    }

    fn count_cycles(&self, random: &RandomFaults) -> u32 {
        self.get_duration().div_duration_f64(random.interval) as u32
    }

    /// Returns two phases for each cycle. The last one takes the remainder of the duration.
    pub(crate) fn expand_random_faults(mut self, rng: &mut ChaCha8Rng) -> Vec<Self> {
        let Some(random) = self.random.take() else { return vec![self] };
        let cycle_count = self.count_cycles(&random);
        let remainder = self.get_duration().saturating_sub(random.interval * cycle_count);
        let expand_cycle = |number| {
            let Cycle { name, fault_duration, fault, repair } = random.sample_cycle(rng);
            let create_phase = |name, duration, steps| {
                let name = format!("{}-{number}-{name}", self.name);
                Self { name, duration: Some(duration), steps, ..self.clone() }
            };
            let repair_duration =
                random.interval - fault_duration + remainder * u32::from(number == cycle_count);
            [
                create_phase(name, fault_duration, fault),
                create_phase("repair", repair_duration, vec![repair]),
            ]
        };
        (1..=cycle_count).flat_map(expand_cycle).collect()
    }

    pub(crate) fn check_values(&self) -> Result<()> {
        let Self { name, duration, churn_per_hour, .. } = self;
        self.resolve_link(LinkSettings::DEFAULT).check_values()?;
        if let Some(Flood { account_count, rate }) = self.flood {
            ensure!(account_count > 0, "the flood's account_count is 0; expected at least 1");
            ensure!(
                rate <= MAX_FLOOD_RATE,
                "the flood's rate is {rate}; expected at most {MAX_FLOOD_RATE}"
            );
        }
        ensure!(
            (1..=MAX_PHASE_NAME_BYTES).contains(&name.len())
                && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte)),
            "expected a name of 1 to {MAX_PHASE_NAME_BYTES} ASCII letters, digits, - and _"
        );
        if let Some(duration) = duration {
            ensure!(
                PHASE_DURATION_RANGE.contains(duration),
                "duration is {duration:?}; expected {PHASE_DURATION_RANGE:?}"
            );
        }
        ensure!(
            *churn_per_hour <= MAX_CHURN_PER_HOUR,
            "churn_per_hour is {churn_per_hour}; expected at most {MAX_CHURN_PER_HOUR}"
        );
        if let Some(RandomFaults { interval, .. }) = &self.random {
            let range = MIN_RANDOM_INTERVAL..=self.get_duration();
            ensure!(
                range.contains(interval),
                "the random interval is {interval:?}; expected {range:?}"
            );
            ensure!(
                self.iter_steps().next().is_none(),
                "a phase of random faults has no other step"
            );
        }
        for fraction in self.iter_steps().flat_map(Step::list_fractions) {
            ensure!((0.0..=1.0).contains(&fraction), "the fraction is {fraction}; expected 0 to 1");
        }
        Ok(())
    }
}
