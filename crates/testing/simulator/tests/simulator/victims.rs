//! An attacker pauses 30% of the validators, each 2 s after its role is known.

use std::time::Duration;

use dervanta_simulator::study::Target::{self, *};
use dervanta_simulator::study::{LatencyStudy, Minority};

use crate::support::*;

fn check_receipt_times(targets: &[Target]) -> TestResult {
    for (round_interval_ms, height_count, max_p99_s) in [(500, 20, 5), (5000, 4, 12)] {
        let round_interval = Duration::from_millis(round_interval_ms);
        let study = LatencyStudy {
            round_interval,
            padding_bytes: 200,
            ..create_latency_study(40, height_count)
        };
        let receipt_time = study.measure_latency(&Minority::Chosen(targets.to_vec()))?.receipt_time;
        assert!(
            receipt_time.p99 < Duration::from_secs(max_p99_s),
            "round_interval_ms {round_interval_ms}: {receipt_time}"
        );
    }
    Ok(())
}

#[test]
fn receipts_arrive_in_time_without_proposers_and_vote_collectors() -> TestResult {
    check_receipt_times(&[VoteCollectors, Proposers, Volunteers])
}

#[test]
fn receipts_arrive_in_time_without_share_collectors_and_producers() -> TestResult {
    check_receipt_times(&[ShareCollectors, Producers])
}

#[test]
fn receipts_arrive_in_time_without_aggregators() -> TestResult {
    check_receipt_times(&[Aggregators])
}
