//! The offered rate over time.

use std::ops::Range;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};

/// Maximum number of transactions offered each second.
pub const MAX_RATE: u32 = 100_000;

/// A period in which another rate replaces the base rate.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Rush {
    /// Transactions offered each second.
    pub rate: u32,
    /// Time from the start of the load.
    pub start: Duration,
    /// Length of the period.
    pub length: Duration,
}

impl Rush {
    /// Returns the time from the start of the load to the end of the rush.
    pub fn get_end(&self) -> Duration {
        self.start.saturating_add(self.length)
    }
}

impl FromStr for Rush {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let [rate, start, length] = text.split(':').collect::<Vec<_>>()[..] else {
            bail!("expected RATE:START:LENGTH, such as 12000:30s:60s");
        };
        let parse_time = |name, text| {
            dervanta_devnet::parse_duration(text)
                .with_context(|| format!("{name} is `{text}`; expected a duration, such as 30s"))
        };
        Ok(Self {
            rate: (rate.parse().ok().filter(|rate| (1..=MAX_RATE).contains(rate)))
                .with_context(|| format!("RATE is `{rate}`; expected 1 to {MAX_RATE}"))?,
            start: parse_time("START", start)?,
            length: parse_time("LENGTH", length)?,
        })
    }
}

#[derive(Debug, Clone, Copy)]
struct Segment {
    start: Duration,
    rate: u32,
    request_count: u64,
}

/// The send times of generated requests, which are equally spaced within each rate.
#[derive(Debug, Clone)]
pub struct RateProfile(Vec<Segment>);

impl RateProfile {
    /// Fails unless `rush` ends within `duration`.
    pub fn new(rate: u32, duration: Duration, rush: Option<Rush>) -> Result<Self> {
        let rush = rush.unwrap_or(Rush { rate, start: duration, length: Duration::ZERO });
        let rush_end = rush.get_end();
        ensure!(rush_end <= duration, "--rush ends at {rush_end:?}, after --duration {duration:?}");
        Ok(Self::from_periods([
            (Duration::ZERO..rush.start, rate),
            (rush.start..rush_end, rush.rate),
            (rush_end..duration, rate),
        ]))
    }

    /// Takes consecutive periods after the start, each with its rate.
    pub fn from_periods(periods: impl IntoIterator<Item = (Range<Duration>, u32)>) -> Self {
        let create_segment = |(Range { start, end }, rate): (Range<Duration>, u32)| {
            let request_count = ((end - start).as_secs_f64() * f64::from(rate)).round() as u64;
            Segment { start, rate, request_count }
        };
        Self(periods.into_iter().map(create_segment).collect())
    }

    /// Returns the number of requests.
    pub fn count_requests(&self) -> u64 {
        self.0.iter().fold(0, |count, segment| count.saturating_add(segment.request_count))
    }

    /// Returns the send time of request `index` after the start, or `None` past the last request.
    pub fn get_offset(&self, mut index: u64) -> Option<Duration> {
        for &Segment { start, rate, request_count } in &self.0 {
            if index < request_count {
                return Some(start + Duration::from_secs(index) / rate);
            }
            index -= request_count;
        }
        None
    }
}
