//! Properties that the studies measure, on short runs.

use dervanta_testkit::simulator::study::{BodyFault, measure_bodies, measure_shares};

use crate::support::*;

#[test]
fn node_receives_a_body_about_once() -> TestResult {
    let report = measure_bodies(0, 30, 2, 1, BodyFault::None)?;
    assert!((900_000..1_100_000).contains(&report.block_bytes), "{report:?}");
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
