//! Runs the schedules of many seeds.

use std::cell::Cell;
use std::ops::Range;
use std::sync::Once;

use parking_lot::Mutex;
use rand::SeedableRng;

use super::Schedule;
use crate::{Random, Statistics, Violation};

/// Schedules from this seed on have [real keys](crate::SimulationConfig::has_real_keys), and cost
/// seconds each.
pub const FIRST_REAL_KEY_SEED: u64 = 1_000_000_000;
/// Schedules from this seed on concentrate on storage, clocks, checkpoints and synchronization.
pub const FIRST_STORAGE_SEED: u64 = 2_000_000_000;
/// Storage schedules from this seed on start at protocol version 4.
pub const FIRST_VERSION_4_STORAGE_SEED: u64 = 3_000_000_000;
/// Schedules from this seed on have several verification shards, and liars that forge signatures.
pub const FIRST_SHARD_SEED: u64 = 4_000_000_000;
/// Those from this seed on also have real keys, which accounts change.
pub const FIRST_REAL_KEY_SHARD_SEED: u64 = 5_000_000_000;

/// The schedule of `seed` broke a property.
#[derive(Debug, thiserror::Error)]
#[error("{violation}\nrepeat with: dervanta-simulate --trace {seed}")]
pub struct ScheduleFailure {
    /// Seed of the schedule.
    pub seed: u64,
    /// What it broke.
    pub violation: Violation,
}

/// Runs the schedules of `seeds` in parallel, and returns the totals of those that pass. It passes
/// each failure to `handle_failure`, and starts no further schedule once that returns an error.
pub fn run_schedules(
    seeds: Range<u64>,
    handle_failure: impl Fn(ScheduleFailure) -> Result<(), ScheduleFailure> + Sync,
) -> Result<Statistics, ScheduleFailure> {
    let (seeds, totals) = (Mutex::new(seeds), Mutex::new(Ok(Statistics::default())));
    let take_seed = || seeds.lock().next().filter(|_| totals.lock().is_ok());
    let run_seeds = || {
        while let Some(seed) = take_seed() {
            let result = run_schedule(seed, false)
                .or_else(|failure| handle_failure(failure).map(|()| Statistics::default()));
            let mut totals = totals.lock();
            if let Ok(sum) = *totals {
                *totals = result.map(|statistics| sum.merge_with(statistics));
            }
        }
    };
    // A rayon worker would start another schedule whenever a node waits for a pool.
    std::thread::scope(|scope| {
        (0..rayon::current_num_threads()).for_each(|_| _ = scope.spawn(run_seeds));
    });
    totals.into_inner()
}

/// Runs the schedule of `seed`. `is_tracing` prints every event to standard error.
pub fn run_schedule(seed: u64, is_tracing: bool) -> Result<Statistics, ScheduleFailure> {
    report_seed_on_panic(Some(seed));
    let random = Random::seed_from_u64(seed);
    let result = match seed {
        FIRST_SHARD_SEED.. => {
            Schedule::generate_with_shards(random, seed >= FIRST_REAL_KEY_SHARD_SEED, is_tracing)
                .run_faults_and_recovery()
        }
        FIRST_STORAGE_SEED.. => {
            let genesis_version = (seed >= FIRST_VERSION_4_STORAGE_SEED).then_some(4);
            Schedule::run_storage_schedule(random, genesis_version, is_tracing)
        }
        _ => Schedule::generate(random, seed >= FIRST_REAL_KEY_SEED, is_tracing)
            .run_faults_and_recovery(),
    };
    report_seed_on_panic(None);
    result.map_err(|violation| ScheduleFailure { seed, violation })
}

/// Uses a hook, because a release build aborts on panic and runs no destructor.
fn report_seed_on_panic(seed: Option<u64>) {
    thread_local!(static SEED: Cell<Option<u64>> = const { Cell::new(None) });
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let previous_hook = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |info| {
            previous_hook(info);
            if let Some(seed) = SEED.get() {
                eprintln!("repeat with: dervanta-simulate --trace {seed}");
            }
        }));
    });
    SEED.set(seed);
}
