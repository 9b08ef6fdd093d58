//! Latency percentiles.

use std::time::Duration;

use dervanta_client::SendOutcome;
use dervanta_testkit::bench::LatencyPercentiles;
use dervanta_testkit::history::TransactionRecord;
use dervanta_types::TransactionId;
use serde_json::json;

/// Returns the percentiles of 100 transactions, of which those with a receipt took 1, 2, ... ms.
fn compute_percentiles(receipt_count: u64) -> serde_json::Value {
    let create_record = |rank| TransactionRecord {
        id: TransactionId([0; 32]),
        scheduled_ms: 0,
        outcome: SendOutcome::Unknown,
        latency: (rank <= receipt_count).then(|| Duration::from_millis(rank)),
    };
    let records: Vec<_> = (1..=100).rev().map(create_record).collect();
    json!(LatencyPercentiles::compute_percentiles(&records))
}

#[test]
fn counts_missing_receipt_as_infinitely_late() {
    assert_eq!(compute_percentiles(100), json!({"p50": 50, "p99": 99, "max": 100}));
    assert_eq!(compute_percentiles(99), json!({"p50": 50, "p99": 99, "max": null}));
    assert_eq!(compute_percentiles(98), json!({"p50": 50, "p99": null, "max": null}));
    assert_eq!(compute_percentiles(0), json!({"p50": null, "p99": null, "max": null}));
}
