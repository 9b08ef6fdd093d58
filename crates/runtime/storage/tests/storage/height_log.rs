use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use dervanta_storage::{HeightLog, HeightSet, MAX_HEIGHT_RECORD_BYTES, StorageError};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::tempdir;

use crate::support::*;

#[test]
fn rejects_invalid_input_and_stays_writable() {
    let directory = tempdir().unwrap();
    let log = HeightLog::open(directory.path()).unwrap();
    append_heights(&log, 5..=6, 10);
    let oversized_record = vec![0; MAX_HEIGHT_RECORD_BYTES + 1];
    for result in [
        log.append(6, b"duplicate"),
        log.append(8, b"gap"),
        log.append(7, &oversized_record),
        log.repair(4, b"below the range"),
        log.repair(7, b"above the range"),
        log.repair(6, &oversized_record),
    ] {
        assert!(matches!(result, Err(StorageError::InvalidInput { .. })), "{result:?}");
    }
    append_heights(&log, 7..=7, 10);
    assert_heights(&log, 5..=7, 10);
}

#[test]
fn supports_the_maximum_height() {
    let directory = tempdir().unwrap();
    let log = HeightLog::open(directory.path()).unwrap();
    append_heights(&log, u64::MAX - 1..=u64::MAX, 10);
    assert!(matches!(log.append(0, b""), Err(StorageError::InvalidInput { .. })));
    log.truncate_after(u64::MAX).unwrap();
    assert_heights(&HeightLog::open(directory.path()).unwrap(), u64::MAX - 1..=u64::MAX, 10);
}

#[test]
fn starts_a_segment_at_the_size_limit() {
    let directory = tempdir().unwrap();
    let log = HeightLog::open(directory.path()).unwrap();
    const MAX_SEGMENT_BYTES: usize = 64 << 20;
    let large_record = vec![1; MAX_SEGMENT_BYTES];
    log.append(1, b"first").unwrap();
    log.append(2, &large_record).unwrap();
    log.append(3, b"last").unwrap();
    assert_eq!(list_files(directory.path()).len(), 3);
    assert!(log.read(2).unwrap() == Some(large_record));
}

#[test]
fn prunes_whole_segments_and_keeps_the_last() {
    let directory = tempdir().unwrap();
    let log = HeightLog::open(directory.path()).unwrap();
    append_heights(&log, 1..=100, 10);
    for (height, expected_first_height, expected_file_count) in
        [(0, 1, 4), (32, 1, 4), (33, 33, 3), (70, 65, 2), (1000, 97, 1)]
    {
        log.prune_before(height).unwrap();
        assert_heights(&log, expected_first_height..=100, 10);
        assert_eq!(list_files(directory.path()).len(), expected_file_count);
    }
}

#[test]
fn matches_a_map_under_random_operations() {
    for seed in 0..4 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let directory = tempdir().unwrap();
        let mut log = HeightLog::open(directory.path()).unwrap();
        let mut model = BTreeMap::<u64, Vec<u8>>::new();
        for step in 0..150 {
            let height = rng.random_range(0..200);
            let mut generate_record = || generate_bytes(rng.random(), rng.random_range(0..40));
            let records: Vec<_> = (0..30).map(|_| generate_record()).collect();
            match rng.random_range(0..20) {
                0..8 => {
                    let next_height = model.last_key_value().map_or(height, |(last, _)| last + 1);
                    for (height, record) in (next_height..).zip(records) {
                        log.append(height, &record).unwrap();
                        model.insert(height, record);
                    }
                }
                8..10 => log.sync().unwrap(),
                10..12 => log = HeightLog::open(directory.path()).unwrap(),
                12..14 => {
                    log.truncate_after(height).unwrap();
                    model.retain(|&stored_height, _| stored_height <= height);
                }
                14..16 => {
                    log.prune_before(height).unwrap();
                    let first_height = log.get_range().map_or(0, |range| *range.start());
                    model.retain(|&stored_height, _| stored_height >= first_height.min(height));
                }
                16 => {
                    log.clear().unwrap();
                    model.clear();
                }
                _ => {
                    if let Some(record) = model.get_mut(&height) {
                        record.clone_from(&records[0]);
                        log.repair(height, record).unwrap();
                    }
                }
            }
            let heights = log.get_range().into_iter().flatten();
            assert!(heights.eq(model.keys().copied()), "seed {seed}, step {step}");
            for height in model.keys().copied().chain([height]) {
                let record = log.read(height).unwrap();
                assert_eq!(record.as_ref(), model.get(&height), "seed {seed}, step {step}");
            }
        }
    }
}

#[test]
fn takes_records_in_any_order_and_lists_the_lost_ones() {
    for seed in 0..4 {
        let (mut rng, directory) = (ChaCha8Rng::seed_from_u64(seed), tempdir().unwrap());
        let mut log = HeightLog::open(directory.path()).unwrap();
        let mut heights = BTreeSet::new();
        for step in 0..120 {
            let height = rng.random_range(1..200);
            log.write(height, &generate_bytes(height, 10)).unwrap();
            heights.insert(height);
            if step % 10 == 9 {
                log = HeightLog::open(directory.path()).unwrap();
                log.find_lost_records();
            }
            let range = log.get_range().unwrap();
            assert!(
                heights.iter().all(|height| range.contains(height)),
                "seed {seed}, step {step}"
            );
            let lost_heights = Vec::from_iter(range.filter(|height| !heights.contains(height)));
            let damaged_heights = Vec::from_iter(log.get_damaged_heights().into_iter().flatten());
            assert_eq!(damaged_heights, lost_heights, "seed {seed}, step {step}");
            assert_eq!(find_corrupt_heights(&log, 10), lost_heights, "seed {seed}, step {step}");
        }
    }
}

#[test]
fn descending_writes_fill_whole_segments() {
    let directory = tempdir().unwrap();
    let log = HeightLog::open(directory.path()).unwrap();
    (1..=97).rev().for_each(|height| log.write(height, &generate_bytes(height, 10)).unwrap());
    assert_heights(&log, 1..=97, 10);
    assert_eq!(list_files(directory.path()).len(), 4);
}

/// A process maps nothing at its lowest addresses, so each read of this segment fails with EIO.
#[cfg(target_os = "linux")]
#[test]
fn repair_keeps_a_segment_that_it_cannot_read() {
    let directory = tempdir().unwrap();
    let log = HeightLog::open(directory.path()).unwrap();
    append_heights(&log, 1..=40, 10);
    let path = list_files(directory.path()).remove(0);
    std::fs::remove_file(&path).unwrap();
    std::os::unix::fs::symlink("/proc/self/mem", &path).unwrap();
    assert!(log.read(32).unwrap_err().is_unreadable() && log.is_damaged(32));
    log.repair(32, &generate_bytes(32, 10)).unwrap();
    assert!(path.with_added_extension("0.original").is_symlink());
    assert_eq!(log.get_damaged_heights(), HeightSet::from_iter([1..=31]));
}

/// A concurrent removal or rewrite must never appear to a reader as corruption.
#[test]
fn concurrent_readers_see_the_record_or_none() {
    let directory = tempdir().unwrap();
    let log = HeightLog::open(directory.path()).unwrap();
    let is_finished = AtomicBool::new(false);
    let read_until_finished = || {
        while !is_finished.load(Ordering::Relaxed) {
            for height in log.get_range().into_iter().flatten() {
                if let Some(record) = log.read(height).unwrap() {
                    assert_eq!(record, generate_bytes(height, 10));
                }
            }
        }
    };
    let write_heights = || {
        for first_height in (0..2000).step_by(50) {
            append_heights(&log, first_height..=first_height + 99, 10);
            log.sync().unwrap();
            log.repair(first_height, &generate_bytes(first_height, 10)).unwrap();
            log.truncate_after(first_height + 49).unwrap();
            log.prune_before(first_height).unwrap();
        }
        log.clear().unwrap();
    };
    thread::scope(|scope| {
        scope.spawn(read_until_finished);
        scope.spawn(read_until_finished);
        let writer_result = scope.spawn(write_heights).join();
        is_finished.store(true, Ordering::Relaxed);
        writer_result.unwrap();
    });
}
