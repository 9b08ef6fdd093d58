//! A short run of the churn simulation, with the rates of the full one at a tenth of its size.

use dervanta_testkit::churn::{ChurnConfig, ChurnReport, simulate_churn};
use dervanta_types::Parameters;

const GROUP_COUNT: u32 = 20;

fn run_simulation(exit_percent: u32, crashed_percent: u32) -> ChurnReport {
    let parameters = Parameters { group_count: GROUP_COUNT, ..Parameters::default() };
    let budget_bytes = parameters.max_key_setup_bytes;
    let report = simulate_churn(&ChurnConfig {
        parameters,
        validator_count: 1000,
        height_count: 10_000,
        requests_per_hour: 20,
        exit_percent,
        crashed_percent,
        seed: 1,
    })
    .unwrap();
    assert!(report.started_dkg_count > GROUP_COUNT.into(), "{report}");
    assert!(report.max_key_setup_bytes <= budget_bytes.into(), "{report}");
    assert!(report.min_margin > 0, "{report}");
    report
}

#[test]
fn replaces_groups_under_balanced_churn() {
    let report = run_simulation(50, 0);
    assert!(report.min_active_group_count >= 16, "{report}");
    assert!(report.join_count > 100 && report.exit_count > 100, "{report}");
    assert_eq!((report.discarded_dkg_count, report.ejection_count), (0, 0), "{report}");
}

#[test]
fn keeps_minimum_group_count_under_exits_and_crashes() {
    let report = run_simulation(100, 30);
    assert!(report.min_active_group_count >= GROUP_COUNT as usize / 2, "{report}");
    assert!(report.exit_count > 200, "{report}");
    assert!((1..=30).contains(&report.ejection_count), "{report}");
}
