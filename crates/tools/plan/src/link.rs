//! The properties of emulated links.

use std::ops::RangeInclusive;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

const LOSS_PERCENT_RANGE: RangeInclusive<f64> = 0.0..=100.0;
const UPLINK_MBIT_RANGE: RangeInclusive<f64> = 0.1..=100_000.0;

/// The properties of the emulated links that a plan can change.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize, clap::Args)]
pub struct LinkSettings {
    /// Percentage of packets that are lost, in each direction
    #[arg(long, value_name = "PERCENT", default_value_t = Self::DEFAULT.loss_percent)]
    pub loss_percent: f64,
    /// Rate at which each node can send
    #[arg(long, value_name = "RATE", default_value_t = Self::DEFAULT.uplink_mbit_per_second)]
    pub uplink_mbit_per_second: f64,
}

impl LinkSettings {
    /// Values that are typical of links between cloud regions.
    pub const DEFAULT: Self = Self { loss_percent: 0.1, uplink_mbit_per_second: 100.0 };

    /// Returns these settings with each value that is present.
    #[must_use]
    pub fn replace_values(
        self,
        loss_percent: Option<f64>,
        uplink_mbit_per_second: Option<f64>,
    ) -> Self {
        Self {
            loss_percent: loss_percent.unwrap_or(self.loss_percent),
            uplink_mbit_per_second: uplink_mbit_per_second.unwrap_or(self.uplink_mbit_per_second),
        }
    }

    /// Checks each value against its range.
    pub fn check_values(&self) -> Result<()> {
        for (name, value, range) in [
            ("loss_percent", self.loss_percent, LOSS_PERCENT_RANGE),
            ("uplink_mbit_per_second", self.uplink_mbit_per_second, UPLINK_MBIT_RANGE),
        ] {
            let (minimum, maximum) = (range.start(), range.end());
            ensure!(range.contains(&value), "{name} is {value}; expected {minimum} to {maximum}");
        }
        Ok(())
    }
}
