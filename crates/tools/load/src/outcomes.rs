//! Why transactions were not applied, and whether the generator kept its schedule.

use std::collections::{BTreeMap, HashMap};
use std::hash::Hash;

use dervanta_history::{OutcomeKind, Summarize};
use serde::Serialize;

use crate::LatencyPercentiles;

/// A p99 send lag up to this is always acceptable, and one above [`MAX_LAG_MS`] never.
const MIN_LAG_LIMIT_MS: u64 = 100;
const MAX_LAG_MS: u64 = 1000;
/// Between those, the limit is this part of the p99 latency.
const LAG_LIMIT_PERCENT: u64 = 5;

/// Numbers of transactions by the code of their cause.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Causes {
    /// By the failure in the receipt.
    pub failed: BTreeMap<String, u64>,
    /// By the last rejection of a node.
    pub refused: BTreeMap<String, u64>,
    /// By the last rejection of a node, or `none`.
    pub expired: BTreeMap<String, u64>,
    /// By the last rejection of a node, or `none`.
    pub unknown: BTreeMap<String, u64>,
}

impl Causes {
    /// Returns each outcome that occurred, with its counts as text.
    pub fn format_counts(&self) -> Vec<(&'static str, String)> {
        let Self { failed, refused, expired, unknown } = self;
        [("Failed", failed), ("Refused", refused), ("Expired", expired), ("Unknown", unknown)]
            .into_iter()
            .filter(|(_, counts)| !counts.is_empty())
            .map(|(outcome, counts)| {
                let counts = counts.iter().map(|(code, count)| format!("{count} {code}"));
                (outcome, counts.collect::<Vec<_>>().join(", "))
            })
            .collect()
    }
}

/// What happened to some transactions on their way to the nodes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct SendFigures {
    /// The part of the latency that passed in the generator before the send.
    pub send_lag_ms: LatencyPercentiles,
    /// Transactions that at least one node rejected as `overloaded`, whatever their outcome.
    pub overloaded_count: u64,
    /// Responses with such a rejection.
    pub overload_response_count: u64,
    /// Transactions of new players that the shared client sent, for lack of file descriptors.
    pub diverted_count: u64,
    /// The causes of the outcomes other than `applied`.
    pub causes: Causes,
}

impl SendFigures {
    /// Summarizes `records`.
    pub fn summarize_records(records: &[impl Summarize]) -> Self {
        let summaries = || records.iter().map(Summarize::summarize_transaction);
        let count_rejections = |outcome| {
            let matches = summaries().filter(|summary| summary.outcome == outcome);
            count_codes(matches.map(|summary| summary.rejections.last_code))
        };
        let lags_ms = summaries().map(|summary| summary.send_lag_ms).collect();
        let rejections = || summaries().map(|summary| summary.rejections);
        Self {
            send_lag_ms: LatencyPercentiles::rank_times(lags_ms, records.len()),
            overloaded_count: rejections().filter(|value| value.has_overload).count() as u64,
            overload_response_count: rejections()
                .map(|value| u64::from(value.overload_response_count))
                .sum(),
            diverted_count: summaries().filter(|summary| summary.tags.is_diverted).count() as u64,
            causes: Causes {
                failed: count_codes(summaries().filter_map(|summary| summary.failure)),
                refused: count_rejections(OutcomeKind::Refused),
                expired: count_rejections(OutcomeKind::Expired),
                unknown: count_rejections(OutcomeKind::Unknown),
            },
        }
    }

    /// Returns each reason that `latency_ms`, of the same transactions, measures the generator.
    pub fn list_warnings(&self, latency_ms: LatencyPercentiles) -> Vec<String> {
        let limit_ms = (latency_ms.p99.map_or(MAX_LAG_MS, |p99| p99 * LAG_LIMIT_PERCENT / 100))
            .clamp(MIN_LAG_LIMIT_MS, MAX_LAG_MS);
        let lag = self.send_lag_ms.p99.filter(|&lag_ms| lag_ms > limit_ms).map(|lag_ms| {
            format!("the send lag has p99 {lag_ms} ms, above the limit of {limit_ms} ms")
        });
        let diversion = (self.diverted_count > 0).then(|| {
            let count = self.diverted_count;
            format!(
                "{count} transactions were not sent by new players, for lack of file descriptors"
            )
        });
        lag.into_iter().chain(diversion).collect()
    }
}

/// Counts `codes` under their names in JSON.
fn count_codes<C: Eq + Hash + Serialize>(codes: impl Iterator<Item = C>) -> BTreeMap<String, u64> {
    let mut counts = HashMap::new();
    codes.for_each(|code| *counts.entry(code).or_default() += 1);
    let format_code = |code| serde_json::json!(code).as_str().unwrap_or("none").to_owned();
    counts.into_iter().map(|(code, count)| (format_code(code), count)).collect()
}
