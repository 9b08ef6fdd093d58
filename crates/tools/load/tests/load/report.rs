//! The figures of the report, and the offered rate.

use std::time::Duration;

use dervanta_client::SendOutcome;
use dervanta_history::TransactionRecord;
use dervanta_load::{CriticalPath, Intervals, LatencyPercentiles, RateProfile, Rush};
use dervanta_types::{Created, Height, Outcome, TransactionId};
use serde_json::json;

/// Returns the percentiles of 100 transactions, of which those with a receipt took 1, 2, ... ms.
fn compute_percentiles(receipt_count: u64) -> serde_json::Value {
    let create_record = |rank| {
        let record = create_final_record(0, 1, rank);
        if rank <= receipt_count {
            return record;
        }
        TransactionRecord { outcome: SendOutcome::Unknown, latency: None, ..record }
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

/// Returns a transaction that is final at `height` after `latency_ms`.
fn create_final_record(scheduled_ms: u64, height: u64, latency_ms: u64) -> TransactionRecord {
    TransactionRecord {
        rejections: Default::default(),
        tags: Default::default(),
        id: TransactionId([0; 32]),
        send_lag: Duration::ZERO,
        close_time_ms: None,
        scheduled_ms,
        outcome: SendOutcome::Final {
            fee: Some(dervanta_types::Amount(1)),
            height: Height(height),
            outcome: Outcome::Applied(Created::Nothing),
            group: None,
        },
        latency: Some(Duration::from_millis(latency_ms)),
    }
}

#[test]
fn derives_client_stages_from_block_timestamps() {
    // Forwarding takes 300 ms, and a receipt arrives 900 ms after its block's timestamp.
    let timestamps_ms = (1..=5).map(|height| (Height(height), height * 1000)).collect();
    let create_record = |scheduled_ms: u64| {
        let height = (scheduled_ms + 300).div_ceil(1000);
        create_final_record(scheduled_ms, height, height * 1000 + 900 - scheduled_ms)
    };
    let records: Vec<_> = (1..=4000).map(create_record).collect();
    let path = CriticalPath::default().add_client_stages(&records, &timestamps_ms, 1000);
    let stages: Vec<_> =
        path.0.iter().map(|stage| json!([stage.name, stage.measured_ms])).collect();
    let expected = [
        json!(["forwarding", {"p50": 300, "p99": 300}]),
        json!(["block_timestamp", {"p50": 799, "p99": 1289}]),
        json!(["receipt", {"p50": 900, "p99": 900}]),
    ];
    assert_eq!(stages, expected);
}

#[test]
fn measures_recovery_from_last_slow_interval() {
    let measure_recovery = |latencies_ms: &[u64]| {
        let records: Vec<_> = ((0..).zip(latencies_ms))
            .map(|(index, &latency_ms)| create_final_record(777 + index * 10_000, 1, latency_ms))
            .collect();
        let (rush_end, limit) = (Duration::from_secs(15), Duration::from_millis(7));
        Intervals::summarize_records(&records).measure_recovery(rush_end, limit).time_ms
    };
    assert_eq!(measure_recovery(&[5, 9, 5, 8, 7, 5]), Some(25_000));
    assert_eq!(measure_recovery(&[5, 5, 5]), Some(0));
    assert_eq!(measure_recovery(&[5, 5, 8]), None);
}

#[test]
fn replaces_base_rate_during_rush() {
    let rush = Some("4:2s:1s".parse().unwrap());
    let profile = RateProfile::new(1, Duration::from_secs(5), rush).unwrap();
    let offsets_ms: Vec<_> =
        (0..).map_while(|index| Some(profile.get_offset(index)?.as_millis())).collect();
    assert_eq!(offsets_ms, [0, 1000, 2000, 2250, 2500, 2750, 3000, 4000]);
    assert_eq!(profile.count_requests(), 8);
    assert!(RateProfile::new(1, Duration::from_secs(2), rush).is_err());
    for text in ["4:2s", "0:2s:1s", "4:x:1s", "4:2s:1s:1s"] {
        assert!(text.parse::<Rush>().is_err(), "--rush {text} is accepted");
    }
}
