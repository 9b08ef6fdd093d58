//! Recovery on shared hosts that are three quarters busy, after a burst and after an attack.

use std::time::Duration;

use dervanta_simulator::study::{LoadPhase, LoadStudy, PhaseReport, SharedHosts, Target};

use crate::support::*;

const USUAL_RATE: u32 = 1000;
const MAX_RECOVERY_SECONDS: u64 = 30;

/// Returns the reports of the usual load, of `disturbance`, and of the usual load once
/// [`MAX_RECOVERY_SECONDS`] have passed after that.
fn measure_recovery(seed: u64, disturbance: LoadPhase) -> TestResult<[PhaseReport; 3]> {
    let study = LoadStudy {
        seed,
        validator_count: 24,
        round_interval: Duration::from_millis(500),
        hosts: SharedHosts { node_count: 24, cores_per_node: 0.125 },
    };
    let [before, recovery, after] =
        [8, MAX_RECOVERY_SECONDS, 8].map(|seconds| create_phase(seconds, USUAL_RATE, &[]));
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

#[test]
fn usual_latency_returns_within_30_s_after_an_attack() -> TestResult {
    let attack = create_phase(20, USUAL_RATE, &[Target::Producers, Target::Proposers]);
    let [before, attack, after] = measure_recovery(1, attack)?;
    check_recovery(&before, &after);
    assert!(attack.final_fraction == 1.0, "{attack:?}");
    Ok(())
}
