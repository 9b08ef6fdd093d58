//! The fixed set of random schedules.

use dervanta_simulator::{FIRST_REAL_KEY_SEED, run_schedule, run_schedules};

use crate::support::TestResult;

const SCHEDULE_COUNT: u64 = 5000;
const REAL_KEY_SCHEDULE_COUNT: u64 = 16;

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
fn random_schedules_with_real_keys_rotate_groups_and_sync_snapshots() -> TestResult {
    let statistics =
        run_schedules(FIRST_REAL_KEY_SEED..FIRST_REAL_KEY_SEED + REAL_KEY_SCHEDULE_COUNT)?;
    assert!(statistics.group_count > REAL_KEY_SCHEDULE_COUNT, "{statistics:?}");
    assert!(statistics.snapshot_count >= REAL_KEY_SCHEDULE_COUNT, "{statistics:?}");
    assert!(statistics.slashing_count > 0, "{statistics:?}");
    Ok(())
}

#[test]
fn seed_determines_the_schedule() -> TestResult {
    for seed in (0..10).chain([FIRST_REAL_KEY_SEED]) {
        assert_eq!(run_schedule(seed, false)?, run_schedule(seed, false)?, "seed {seed}");
    }
    assert_ne!(run_schedule(0, false)?, run_schedule(1, false)?);
    Ok(())
}
