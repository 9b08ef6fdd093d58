//! A short run of the churn simulation, with the rates of the full one at a tenth of its size.

use dervanta_churn::{Attack, ChurnConfig, ChurnReport, simulate_churn};
use dervanta_types::Parameters;

const GROUP_COUNT: u32 = 20;

fn create_config() -> ChurnConfig {
    ChurnConfig {
        parameters: Parameters { group_count: GROUP_COUNT, ..Parameters::default() },
        validator_count: 1000,
        height_count: 10_000,
        requests_per_hour: 20,
        exit_percent: 50,
        crashed_percent: 0,
        faulty_percent: 0,
        attacks: Vec::new(),
        seed: 1,
    }
}

fn run_simulation(config: ChurnConfig) -> ChurnReport {
    let report = simulate_churn(&config).unwrap();
    assert!(report.started_dkg_count > GROUP_COUNT.into(), "{report}");
    assert!(report.min_margin > 0, "{report}");
    assert_eq!(report.penalized_correct_count, 0, "{report}");
    report
}

fn run_attacks(attacks: Vec<Attack>) -> ChurnReport {
    let report = run_simulation(ChurnConfig { faulty_percent: 30, attacks, ..create_config() });
    assert!(report.started_dkg_count > (2 * GROUP_COUNT).into(), "{report}");
    report
}

#[test]
fn replaces_groups_under_balanced_churn() {
    let report = run_simulation(create_config());
    assert!(report.min_active_group_count >= 16, "{report}");
    assert!(report.join_count > 100 && report.exit_count > 100, "{report}");
    assert_eq!((report.discarded_dkg_count, report.ejection_count), (0, 0), "{report}");
}

#[test]
fn keeps_minimum_group_count_under_exits_and_crashes() {
    let report =
        run_simulation(ChurnConfig { exit_percent: 100, crashed_percent: 30, ..create_config() });
    assert!(report.min_active_group_count >= GROUP_COUNT as usize / 2, "{report}");
    assert!(report.exit_count > 200, "{report}");
    assert!((1..=30).contains(&report.ejection_count), "{report}");
}

#[test]
fn replaces_groups_under_padded_reports_late_complaints_and_flood() {
    let report = run_attacks(vec![Attack::PaddedReports, Attack::LateComplaints, Attack::Flood]);
    assert!(report.min_active_group_count >= 16 && report.slashing_count > 0, "{report}");
    assert_eq!(report.discarded_dkg_count, 0, "{report}");
}

#[test]
fn activates_no_group_whose_correct_members_have_bad_shares() {
    let report = run_attacks(vec![Attack::BadShares, Attack::PaddedReports]);
    assert!(report.discarded_dkg_count > 0 && report.slashing_count > 0, "{report}");
}
