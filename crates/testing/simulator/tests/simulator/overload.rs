//! Recovery on shared hosts that are three quarters busy, after a burst and after an attack.

use std::time::Duration;

use dervanta_simulator::study::{LoadPhase, LoadStudy, PhaseReport, SharedHosts, Target};

use crate::support::*;

const USUAL_RATE: u32 = 1000;
const MAX_RECOVERY_SECONDS: u64 = 30;

/// Returns the reports of the usual load, of `disturbance`, and of the usual load once
/// [`MAX_RECOVERY_SECONDS`] have passed after that.
fn measure_recovery(seed: u64, disturbance: LoadPhase) -> TestResult<[PhaseReport; 3]> {
    measure_recovery_on_hosts(seed, 0.125, USUAL_RATE, disturbance)
}

/// Returns [`measure_recovery`] for hosts with `cores_per_node` and a usual load of `usual_rate`.
fn measure_recovery_on_hosts(
    seed: u64,
    cores_per_node: f64,
    usual_rate: u32,
    disturbance: LoadPhase,
) -> TestResult<[PhaseReport; 3]> {
    let study = LoadStudy {
        seed,
        validator_count: 24,
        round_interval: Duration::from_millis(500),
        hosts: SharedHosts { node_count: 24, cores_per_node },
    };
    let [before, recovery, after] =
        [8, MAX_RECOVERY_SECONDS, 8].map(|seconds| create_phase(seconds, usual_rate, &[]));
    let reports = study.measure_phases(&[before, disturbance, recovery, after])?;
    Ok([0, 1, 3].map(|index| reports[index].clone()))
}

fn create_phase(seconds: u64, rate: u32, targets: &[Target]) -> LoadPhase {
    LoadPhase { duration: Duration::from_secs(seconds), rate, targets: targets.to_vec() }
}

fn check_recovery(before: &PhaseReport, after: &PhaseReport) {
    assert!(
        after.final_fraction == 1.0
            && after.final_time.p99 <= before.final_time.p99 * 3 / 2
            && after.standby_term_count == 0,
        "the network has not recovered: {before:?} became {after:?}"
    );
}

#[test]
fn usual_latency_returns_within_30_s_after_a_burst() -> TestResult {
    let [before, burst, after] = measure_recovery(0, create_phase(15, 12_000, &[]))?;
    check_recovery(&before, &after);
    assert!(burst.goodput >= before.goodput, "{burst:?}");
    Ok(())
}

/// With this seed, some nodes see too few full lanes for seconds of the burst.
#[test]
fn burst_leaks_through_no_node_that_sees_few_full_lanes() -> TestResult {
    let [before, _, after] = measure_recovery(3, create_phase(15, 12_000, &[]))?;
    check_recovery(&before, &after);
    Ok(())
}

#[test]
fn usual_latency_returns_within_30_s_after_an_attack() -> TestResult {
    let attack = create_phase(20, USUAL_RATE, &[Target::Producers, Target::Proposers]);
    let [before, attack, after] = measure_recovery(1, attack)?;
    check_recovery(&before, &after);
    assert!(attack.final_fraction == 1.0, "{attack:?}");
    Ok(())
}

/// The usual load takes over 90% of the CPU time, and all of it becomes final.
#[test]
#[should_panic(expected = "known issue: the p99 stays high on saturated hosts")]
fn known_issue_saturated_hosts_do_not_recover_within_30_s_after_a_burst() {
    let [before, _, after] =
        measure_recovery_on_hosts(0, 0.05, 400, create_phase(20, 6000, &[])).unwrap();
    assert!(before.final_fraction == 1.0 && before.cpu_load > 0.9, "{before:?}");
    assert!(
        after.final_fraction == 1.0 && after.final_time.p99 <= before.final_time.p99 * 3 / 2,
        "known issue: the p99 stays high on saturated hosts: {before:?} became {after:?}"
    );
}
