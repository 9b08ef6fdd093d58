//! Properties that the studies measure, on short runs.

use std::time::Duration;

use dervanta_simulator::study::{BacklogCause, Minority, measure_backlog, measure_shares};

use crate::support::*;

#[test]
fn node_receives_a_body_about_once() -> TestResult {
    let report =
        create_latency_study(30, 2).measure_latency(&Minority::Adversary(Default::default()))?;
    assert!((1_000_000..1_200_000).contains(&report.block_bytes), "{report:?}");
    assert!(report.received_bytes < report.block_bytes * 3 / 2, "{report:?}");
    Ok(())
}

#[test]
fn shares_stop_at_the_signature_when_the_first_collectors_are_down() -> TestResult {
    let report = measure_shares(0, 100, 1, true)?;
    assert_eq!(report.late_share_count, 0);
    assert!((1..report.gossip_link_bytes / 10).contains(&report.link_bytes), "{report:?}");
    Ok(())
}

#[test]
fn backlog_of_a_pause_drains_within_8_s_beside_new_transactions() -> TestResult {
    let report = measure_backlog(0..1, 30, BacklogCause::Pause)?;
    assert!(report.drain_time.max < Duration::from_secs(8), "{report:?}");
    assert!(report.new_latency.p99 < Duration::from_secs(7), "{report:?}");
    Ok(())
}
