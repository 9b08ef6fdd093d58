//! Records that a read error has hidden, or that lie behind damage.

use dervanta_memory_storage::MemoryFileSystem;
use dervanta_storage::{DataFile, HeightLog, StorageError};

use crate::support::*;

const PAYLOAD_BYTES: usize = 1000;

fn format_segment_path(first_height: u64) -> String {
    format!("/log/{first_height:020}.segment")
}

fn open_log(disk: &MemoryFileSystem) -> HeightLog {
    HeightLog::open(disk.get_path("/log")).unwrap()
}

/// Returns a disk with the heights 1 to 40.
fn create_disk() -> MemoryFileSystem {
    let disk = MemoryFileSystem::new(0);
    let log = open_log(&disk);
    append_heights(&log, 1..=40, PAYLOAD_BYTES);
    log.sync().unwrap();
    disk
}

fn restore_reads(disk: &MemoryFileSystem) {
    disk.list_files("/log").iter().for_each(|path| disk.set_unreadable(path, false).unwrap());
}

/// Returns the heights that the log offers for verification, and stores them if `is_verified`.
fn salvage_records(log: &HeightLog, is_verified: bool) -> Vec<u64> {
    let mut heights = Vec::new();
    let verify_record = |height, record: &[u8]| -> Result<(), StorageError> {
        heights.push(height);
        if is_verified { log.write(height, record) } else { Ok(()) }
    };
    log.salvage_records(verify_record).unwrap();
    heights
}

#[test]
fn repair_during_read_errors_loses_no_record() {
    for has_restart in [false, true] {
        let disk = create_disk();
        let mut log = open_log(&disk);
        disk.set_unreadable(format_segment_path(1), true).unwrap();
        log.repair(30, &generate_bytes(30, PAYLOAD_BYTES)).unwrap();
        assert_eq!(salvage_records(&log, false), [0; 0]);
        restore_reads(&disk);
        if has_restart {
            log = open_log(&disk);
        }
        assert_eq!(salvage_records(&log, false), [0; 0]);
        assert!(log.get_damaged_heights().is_empty() && !log.needs_salvage());
        disk.lose_power_with(0.0);
        assert_heights(&open_log(&disk), 1..=40, PAYLOAD_BYTES);
        assert_eq!(disk.list_files("/log").len(), 2);
    }
}

#[test]
fn repeats_a_failed_read_until_it_succeeds() {
    let disk = create_disk();
    let log = open_log(&disk);
    disk.set_unreadable(format_segment_path(1), true).unwrap();
    assert!(log.read(5).unwrap_err().is_unreadable());
    salvage_records(&log, false);
    assert!(log.is_damaged(5));
    restore_reads(&disk);
    salvage_records(&log, false);
    assert!(log.is_intact(5) && !log.needs_salvage());
}

#[test]
fn opens_with_an_unreadable_last_segment_and_restores_it_later() {
    let disk = create_disk();
    disk.set_unreadable(format_segment_path(33), true).unwrap();
    assert!(HeightLog::open_read_only(disk.get_path("/log")).unwrap_err().is_unreadable());
    let log = open_log(&disk);
    assert_eq!(find_corrupt_heights(&log, PAYLOAD_BYTES), [33]);
    append_heights(&log, 34..=35, PAYLOAD_BYTES);
    restore_reads(&disk);
    assert_eq!(salvage_records(&log, false), [0; 0]);
    assert_heights(&log, 1..=40, PAYLOAD_BYTES);
}

#[test]
fn offers_the_records_behind_a_destroyed_header_and_keeps_them_across_a_repair() {
    let disk = create_disk();
    let file = DataFile::open_writable(&disk.get_path(format_segment_path(1))).unwrap();
    file.write_at(0, &[0; 2 * BLOCK_BYTES]).unwrap();
    let log = open_log(&disk);
    log.find_lost_records();
    let expected_heights = Vec::from_iter((6..=32).rev());
    assert_eq!(salvage_records(&log, false), expected_heights);
    assert!(log.read(6).is_err(), "a record that only the search finds is unverified");

    (1..=5).for_each(|height| log.repair(height, &generate_bytes(height, PAYLOAD_BYTES)).unwrap());
    let log = open_log(&disk);
    assert_eq!(salvage_records(&log, true), expected_heights);
    assert_heights(&log, 1..=40, PAYLOAD_BYTES);
    assert_eq!(disk.list_files("/log").len(), 2);
}

#[test]
fn only_offers_the_records_of_an_earlier_release_and_erased_ones() {
    let disk = create_disk();
    let path = disk.get_path(format_segment_path(1));
    path.link_to(&path.with_added_extension("0.unreadable")).unwrap();
    disk.set_unreadable(format_segment_path(33), true).unwrap();
    let log = open_log(&disk);
    log.erase_records(7..=8).unwrap();
    log.truncate_after(33).unwrap();
    restore_reads(&disk);
    let log = open_log(&disk);
    assert_eq!(salvage_records(&log, false), [40, 39, 38, 37, 36, 35, 34, 33, 8, 7]);
    assert_eq!(find_corrupt_heights(&log, PAYLOAD_BYTES), [7, 8, 33]);
    log.prune_before(33).unwrap();
    assert!(!path.with_added_extension("0.unreadable").exists());
}

#[test]
fn repairs_a_segment_with_a_damaged_inode_under_another_name() {
    let disk = create_disk();
    [1, 33]
        .into_iter()
        .for_each(|height| disk.set_inode_damaged(format_segment_path(height), true));
    let log = open_log(&disk);
    assert!(log.read(5).unwrap_err().is_unreadable() && log.is_damaged(5));
    log.repair(5, &generate_bytes(5, PAYLOAD_BYTES)).unwrap();
    assert_eq!(open_log(&disk).read(5).unwrap(), Some(generate_bytes(5, PAYLOAD_BYTES)));

    [1, 33]
        .into_iter()
        .for_each(|height| disk.set_inode_damaged(format_segment_path(height), false));
    let log = open_log(&disk);
    assert_heights(&log, 1..=40, PAYLOAD_BYTES);
    salvage_records(&log, false);
    assert_eq!(disk.list_files("/log").len(), 2);
}
