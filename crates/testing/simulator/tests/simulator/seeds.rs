//! The fixed set of random schedules.

use dervanta_simulator::{run_schedule, run_schedules};

use crate::support::TestResult;

const SCHEDULE_COUNT: u64 = 5000;

/// The lower bounds fail if a change to the generator makes the schedules trivial.
#[test]
fn random_schedules_are_safe_and_recover() -> TestResult {
    let statistics = run_schedules(0..SCHEDULE_COUNT)?;
    assert!(statistics.late_block_count > SCHEDULE_COUNT / 4, "{statistics:?}");
    assert!(statistics.draw_count > SCHEDULE_COUNT / 4, "{statistics:?}");
    assert!(statistics.restart_count > SCHEDULE_COUNT, "{statistics:?}");
    Ok(())
}

#[test]
fn seed_determines_the_schedule() -> TestResult {
    for seed in 0..10 {
        assert_eq!(run_schedule(seed, false)?, run_schedule(seed, false)?, "seed {seed}");
    }
    assert_ne!(run_schedule(0, false)?, run_schedule(1, false)?);
    Ok(())
}
