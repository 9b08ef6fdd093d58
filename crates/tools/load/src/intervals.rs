//! Latency by send time, and the recovery from a rush.

use std::fmt;
use std::time::Duration;

use dervanta_history::TransactionRecord;
use serde::Serialize;

use super::LatencyPercentiles;

const INTERVAL_MS: u64 = 10_000;

/// The transactions whose scheduled send times are within 10 s.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct Interval {
    /// Start of the interval, after the first send.
    pub start_ms: u64,
    /// Number of transactions.
    pub offered: u64,
    /// Their latency.
    pub latency_ms: LatencyPercentiles,
}

/// The intervals in which a transaction was sent, in order.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Intervals(pub Vec<Interval>);

/// How long latency stays high after a rush.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct Recovery {
    /// The highest p99 of an interval that counts as recovered.
    pub latency_limit_ms: u64,
    /// Time from the end of the rush to the first interval from which every p99 is within the
    /// limit. `None` if the last interval exceeds it.
    pub time_ms: Option<u64>,
}

impl Intervals {
    /// Takes `records` in order of send time.
    pub fn summarize_records(records: &[TransactionRecord]) -> Self {
        let get_start_ms = |record: &TransactionRecord| {
            record.scheduled_ms.saturating_sub(records[0].scheduled_ms) / INTERVAL_MS * INTERVAL_MS
        };
        let chunks = records.chunk_by(|left, right| get_start_ms(left) == get_start_ms(right));
        let intervals = chunks.map(|chunk| Interval {
            start_ms: get_start_ms(&chunk[0]),
            offered: chunk.len() as u64,
            latency_ms: LatencyPercentiles::compute_percentiles(chunk),
        });
        Self(intervals.collect())
    }

    /// Returns the recovery from a rush that ends at `rush_end` after the first send.
    pub fn measure_recovery(&self, rush_end: Duration, latency_limit: Duration) -> Recovery {
        let latency_limit_ms = latency_limit.as_millis() as u64;
        let first_recovered = (self.0.iter().rev())
            .take_while(|interval| interval.latency_ms.p99.is_some_and(|ms| ms <= latency_limit_ms))
            .last();
        let time_ms = first_recovered
            .map(|interval| interval.start_ms.saturating_sub(rush_end.as_millis() as u64));
        Recovery { latency_limit_ms, time_ms }
    }
}

impl fmt::Display for Intervals {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "Sent from (s)   offered  p50 (ms)  p99 (ms)")?;
        for Interval { start_ms, offered, latency_ms } in &self.0 {
            let [p50, p99] = [latency_ms.p50, latency_ms.p99]
                .map(|latency| latency.map_or("infinite".to_owned(), |ms| ms.to_string()));
            writeln!(formatter, "{:>13}{offered:>10}{p50:>10}{p99:>10}", start_ms / 1000)?;
        }
        Ok(())
    }
}

impl fmt::Display for Recovery {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let limit_ms = self.latency_limit_ms;
        match self.time_ms {
            Some(ms) => write!(formatter, "p99 within {limit_ms} ms from {ms} ms after the rush"),
            None => write!(formatter, "p99 above {limit_ms} ms in the last interval"),
        }
    }
}
