//! Messages and payload bytes of the nodes, by message kind.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use dervanta_devnet::exposition::MetricsPage;
use serde::Serialize;
use serde_tuple::{Deserialize_tuple, Serialize_tuple};

use super::NodeStatistic;

/// In the order of the fields of [`KindTraffic`].
const COUNTER_NAMES: [&str; 4] = [
    "dervanta_sent_messages_total",
    "dervanta_sent_bytes_total",
    "dervanta_received_messages_total",
    "dervanta_received_bytes_total",
];

/// One node's values of [`COUNTER_NAMES`], by message kind.
#[derive(Debug, Clone)]
pub struct TrafficSample([BTreeMap<String, f64>; 4]);

impl TrafficSample {
    pub fn parse_page(page: &MetricsPage) -> Self {
        Self(COUNTER_NAMES.map(|name| page.group_values(name, "kind")))
    }

    /// Adds the increase since `first` to the `totals` of each kind.
    pub fn add_increase_to(&self, first: &Self, totals: &mut BTreeMap<String, KindTotals>) {
        for kind in self.0.iter().flat_map(BTreeMap::keys).collect::<BTreeSet<_>>() {
            let increases = [0, 1, 2, 3].map(|counter| {
                (self.get_counter(counter, kind) - first.get_counter(counter, kind)) as u64
            });
            if increases != [0; 4] {
                let total = totals.entry(kind.clone()).or_default();
                total.sent_messages += increases[0];
                total.sent_bytes += increases[1];
                total.received_messages += increases[2];
                total.received_bytes += increases[3];
            }
        }
    }

    /// A node exports a kind only after the first such message.
    fn get_counter(&self, counter_index: usize, kind: &str) -> f64 {
        self.0[counter_index].get(kind).copied().unwrap_or(0.0)
    }
}

/// The traffic of one message kind, summed over nodes and time. In JSON it is an array.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize_tuple, Deserialize_tuple)]
pub struct KindTotals {
    /// Messages sent, counted once for each recipient.
    pub sent_messages: u64,
    /// Their payload bytes.
    pub sent_bytes: u64,
    /// Messages received.
    pub received_messages: u64,
    /// Their payload bytes.
    pub received_bytes: u64,
}

/// The traffic of one message kind, for each node and block.
#[derive(Debug, Clone, Copy, PartialEq, Serialize)]
pub struct KindTraffic {
    /// Messages sent, counted once for each recipient.
    pub sent_messages: NodeStatistic,
    /// Their payload bytes.
    pub sent_bytes: NodeStatistic,
    /// Messages received.
    pub received_messages: NodeStatistic,
    /// Their payload bytes.
    pub received_bytes: NodeStatistic,
}

/// The traffic of each message kind that occurred.
#[derive(Debug, Clone, Default, PartialEq, Serialize)]
pub struct Traffic(pub BTreeMap<String, KindTraffic>);

impl Traffic {
    /// Takes the index, the first sample and the last sample of each node.
    pub(super) fn summarize_nodes(
        sample_pairs: &[(usize, &TrafficSample, &TrafficSample)],
        block_count: u64,
    ) -> Self {
        let counters = sample_pairs.iter().flat_map(|(_, _, last)| &last.0);
        let kinds: BTreeSet<&String> = counters.flat_map(BTreeMap::keys).collect();
        let summarize_kind = |kind: &String| {
            let summarize_counter = |counter: usize| {
                NodeStatistic::summarize_values(sample_pairs.iter().map(|(index, first, last)| {
                    let increase =
                        last.get_counter(counter, kind) - first.get_counter(counter, kind);
                    (*index, increase / block_count as f64)
                }))
            };
            let traffic = KindTraffic {
                sent_messages: summarize_counter(0)?,
                sent_bytes: summarize_counter(1)?,
                received_messages: summarize_counter(2)?,
                received_bytes: summarize_counter(3)?,
            };
            let has_occurred = traffic.sent_messages.max + traffic.received_messages.max > 0.0;
            has_occurred.then(|| (kind.clone(), traffic))
        };
        Self(kinds.into_iter().filter_map(summarize_kind).collect())
    }
}

impl fmt::Display for Traffic {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:<22}", "For each block")?;
        for heading in ["sent messages", "sent bytes", "received messages", "received bytes"] {
            write!(formatter, "{heading:>19}")?;
        }
        writeln!(formatter, "\n{:<22}{}", "and node", "      mean      max".repeat(4))?;
        for (kind, traffic) in &self.0 {
            write!(formatter, "{kind:<22}")?;
            for (NodeStatistic { mean, max, .. }, precision) in [
                (traffic.sent_messages, 1),
                (traffic.sent_bytes, 0),
                (traffic.received_messages, 1),
                (traffic.received_bytes, 0),
            ] {
                write!(formatter, " {mean:>9.precision$} {max:>8.precision$}")?;
            }
            writeln!(formatter)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn divides_increase_by_block_count_and_omits_idle_kinds() {
        let create_sample = |counts: &[(&str, u32)]| {
            let lines = (counts.iter())
                .map(|(kind, count)| format!("{}{{kind=\"{kind}\"}} {count}\n", COUNTER_NAMES[0]));
            TrafficSample::parse_page(&MetricsPage::parse_text(&lines.collect::<String>()))
        };
        let first = create_sample(&[("status", 5)]);
        let last = create_sample(&[("status", 5), ("vote", 8)]);
        let traffic = Traffic::summarize_nodes(&[(0, &first, &first), (7, &first, &last)], 2);
        assert_eq!(traffic.0.keys().collect::<Vec<_>>(), ["vote"]);
        let expected =
            NodeStatistic { median: 0.0, mean: 2.0, max: 4.0, max_node: 7, node_count: 2 };
        assert_eq!(traffic.0["vote"].sent_messages, expected);
    }
}
