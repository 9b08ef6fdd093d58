//! The fixed set of random schedules.

use dervanta_simulator::{
    FIRST_REAL_KEY_SEED, FIRST_REAL_KEY_SHARD_SEED, FIRST_SHARD_SEED, FIRST_STORAGE_SEED,
    FIRST_VERSION_4_STORAGE_SEED, run_schedule, run_schedules,
};
use dervanta_types::Operation;
use utoipa::PartialSchema;
use utoipa::openapi::{RefOr, Schema};

use crate::support::TestResult;

const SCHEDULE_COUNT: u64 = 5000;
const REAL_KEY_SCHEDULE_COUNT: u64 = 16;
const STORAGE_SCHEDULE_COUNT: u64 = 200;
const VERSION_4_SCHEDULE_COUNT: u64 = 120;
const SHARD_SCHEDULE_COUNT: u64 = 200;
const REAL_KEY_SHARD_SCHEDULE_COUNT: u64 = 4;

/// The lower bounds fail if a change to the generator makes the schedules trivial.
#[test]
fn random_schedules_are_safe_and_recover() -> TestResult {
    let statistics = run_schedules(0..SCHEDULE_COUNT, Err)?;
    assert!(statistics.late_block_count > SCHEDULE_COUNT / 4, "{statistics:?}");
    assert!(statistics.draw_count > SCHEDULE_COUNT / 4, "{statistics:?}");
    assert!(statistics.restart_count > SCHEDULE_COUNT, "{statistics:?}");
    Ok(())
}

#[test]
fn random_schedules_with_real_keys_rotate_groups_and_sync_snapshots() -> TestResult {
    let statistics =
        run_schedules(FIRST_REAL_KEY_SEED..FIRST_REAL_KEY_SEED + REAL_KEY_SCHEDULE_COUNT, Err)?;
    assert!(statistics.group_count > REAL_KEY_SCHEDULE_COUNT, "{statistics:?}");
    assert!(statistics.snapshot_count >= REAL_KEY_SCHEDULE_COUNT, "{statistics:?}");
    assert!(statistics.slashing_count > 0, "{statistics:?}");
    assert!(statistics.transaction_count > 4 * REAL_KEY_SCHEDULE_COUNT, "{statistics:?}");
    Ok(())
}

#[test]
fn sharded_schedules_finalize_no_forgery_and_recover() -> TestResult {
    let statistics = run_schedules(FIRST_SHARD_SEED..FIRST_SHARD_SEED + SHARD_SCHEDULE_COUNT, Err)?;
    assert!(statistics.fraudulent_term_count > SHARD_SCHEDULE_COUNT, "{statistics:?}");
    assert!(statistics.unsharded_block_count > SHARD_SCHEDULE_COUNT / 10, "{statistics:?}");
    assert!(statistics.restart_count > SHARD_SCHEDULE_COUNT, "{statistics:?}");
    Ok(())
}

#[test]
fn sharded_schedules_with_real_keys_finalize_no_forgery() -> TestResult {
    let end_seed = FIRST_REAL_KEY_SHARD_SEED + REAL_KEY_SHARD_SCHEDULE_COUNT;
    let statistics = run_schedules(FIRST_REAL_KEY_SHARD_SEED..end_seed, Err)?;
    assert!(statistics.fraudulent_term_count > REAL_KEY_SHARD_SCHEDULE_COUNT, "{statistics:?}");
    assert!(statistics.group_count > REAL_KEY_SHARD_SCHEDULE_COUNT, "{statistics:?}");
    Ok(())
}

#[test]
fn storage_schedules_serve_nothing_forged_delete_nothing_intact_and_resume() -> TestResult {
    let statistics =
        run_schedules(FIRST_STORAGE_SEED..FIRST_STORAGE_SEED + STORAGE_SCHEDULE_COUNT, Err)?;
    assert!(statistics.write_fault_count > STORAGE_SCHEDULE_COUNT / 2, "{statistics:?}");
    assert!(statistics.damaged_record_count > STORAGE_SCHEDULE_COUNT * 10, "{statistics:?}");
    assert!(statistics.forged_block_count > STORAGE_SCHEDULE_COUNT, "{statistics:?}");
    assert!(statistics.snapshot_count > STORAGE_SCHEDULE_COUNT / 10, "{statistics:?}");
    assert!(statistics.activation_count > STORAGE_SCHEDULE_COUNT / 10, "{statistics:?}");

    let RefOr::T(Schema::OneOf(variants)) = Operation::schema() else { panic!("not an enum") };
    let is_unused = |index: &usize| statistics.applied_operations >> index & 1 == 0;
    let unused_indices = Vec::from_iter((0..variants.items.len()).filter(is_unused));
    assert!(unused_indices.is_empty(), "the workload lacks the operations {unused_indices:?}");
    Ok(())
}

#[test]
fn storage_schedules_from_protocol_version_4_pass() -> TestResult {
    let end_seed = FIRST_VERSION_4_STORAGE_SEED + VERSION_4_SCHEDULE_COUNT;
    let statistics = run_schedules(FIRST_VERSION_4_STORAGE_SEED..end_seed, Err)?;
    assert!(statistics.write_fault_count > VERSION_4_SCHEDULE_COUNT / 2, "{statistics:?}");
    assert!(statistics.damaged_record_count > VERSION_4_SCHEDULE_COUNT * 10, "{statistics:?}");
    assert!(statistics.forged_block_count > VERSION_4_SCHEDULE_COUNT, "{statistics:?}");
    assert!(statistics.snapshot_count > VERSION_4_SCHEDULE_COUNT / 10, "{statistics:?}");
    assert!(statistics.activation_count > VERSION_4_SCHEDULE_COUNT / 10, "{statistics:?}");
    Ok(())
}

#[test]
fn seed_determines_the_schedule() -> TestResult {
    for seed in
        (0..10).chain([FIRST_REAL_KEY_SEED]).chain(FIRST_STORAGE_SEED..FIRST_STORAGE_SEED + 4)
    {
        assert_eq!(run_schedule(seed, false)?, run_schedule(seed, false)?, "seed {seed}");
    }
    assert_ne!(run_schedule(0, false)?, run_schedule(1, false)?);
    Ok(())
}
