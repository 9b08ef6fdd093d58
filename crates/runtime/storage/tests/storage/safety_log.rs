use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use dervanta_storage::{MAX_SAFETY_RECORD_BYTES, OpenedSafetyLog, SafetyLog, StorageError};
use tempfile::{TempDir, tempdir};

use crate::support::*;

/// A closed log, with its records and its file content.
struct Fixture {
    _directory: TempDir,
    path: PathBuf,
    records: Vec<Vec<u8>>,
    bytes: Vec<u8>,
}

impl Fixture {
    fn create(synced_count: u64, unsynced_count: u64, payload_bytes: usize) -> Self {
        let directory = tempdir().unwrap();
        let path = directory.path().join("safety.log");
        let mut log = SafetyLog::create(&path, &[]).unwrap();
        let mut records = Vec::new();
        for index in 0..synced_count + unsynced_count {
            let record = generate_bytes(index, payload_bytes);
            log.append(&record).unwrap();
            records.push(record);
            if index < synced_count {
                log.sync().unwrap();
            }
        }
        Self { bytes: fs::read(&path).unwrap(), _directory: directory, path, records }
    }

    fn assert_corrupt(&self, image: &[u8], description: &str) {
        fs::write(&self.path, image).unwrap();
        let opened = SafetyLog::open(&self.path).unwrap();
        assert!(matches!(opened, OpenedSafetyLog::Corrupt { .. }), "{description}: {opened:?}");
        assert_eq!(fs::read(&self.path).unwrap(), image, "{description}");
    }

    /// The appended record has the size of the lost one, so a stale record after it would align.
    fn assert_recovers_prefix(&self, image: &[u8]) {
        let payload_bytes = self.records[0].len();
        let intact_count = count_intact_records(&self.bytes, image, payload_bytes);
        fs::write(&self.path, image).unwrap();
        let (mut log, mut records) = open_intact_safety_log(&self.path);
        assert_eq!(records, self.records[..intact_count]);

        records.push(vec![7; payload_bytes]);
        log.append(&records[intact_count]).unwrap();
        assert_eq!(open_intact_safety_log(&self.path).1, records);
    }
}

#[test]
fn preserves_records_across_append_rewrite_and_reopen() {
    let directory = tempdir().unwrap();
    let path = directory.path().join("safety.log");
    assert!(matches!(SafetyLog::open(&path).unwrap(), OpenedSafetyLog::Missing));

    let records = [vec![1], vec![], generate_bytes(1, MAX_SAFETY_RECORD_BYTES)];
    let mut log = SafetyLog::create(&path, &records[..2]).unwrap();
    log.append(&records[2]).unwrap();
    log.sync().unwrap();
    let (mut log, loaded_records) = open_intact_safety_log(&path);
    assert!(loaded_records == records);

    log.append(b"discarded by the rewrite").unwrap();
    log.rewrite(&[vec![2]]).unwrap();
    log.append(&[3]).unwrap();
    log.sync().unwrap();
    assert_eq!(open_intact_safety_log(&path).1, [[2], [3]]);
    let metadata = fs::metadata(&path).unwrap();
    assert_eq!(metadata.len(), log.get_size_bytes());
    assert_eq!(metadata.permissions().mode() & 0o777, 0o600);
}

#[test]
fn rejects_oversized_record_and_stays_writable() {
    let fixture = Fixture::create(1, 0, 10);
    let (mut log, _) = open_intact_safety_log(&fixture.path);
    let record = vec![0; MAX_SAFETY_RECORD_BYTES + 1];
    assert!(matches!(log.append(&record), Err(StorageError::InvalidInput { .. })));
    assert!(matches!(log.rewrite(&[record]), Err(StorageError::InvalidInput { .. })));
    log.append(&[1]).unwrap();
    assert_eq!(open_intact_safety_log(&fixture.path).1, [fixture.records[0].clone(), vec![1]]);
}

#[test]
fn truncation_is_corruption_only_below_the_synced_size() {
    let fixture = Fixture::create(3, 3, 10);
    let synced_bytes = get_record_extent(2, 10).end;
    for size_bytes in 0..synced_bytes {
        fixture.assert_corrupt(&fixture.bytes[..size_bytes], &format!("size {size_bytes}"));
    }
    for size_bytes in synced_bytes..=fixture.bytes.len() {
        fixture.assert_recovers_prefix(&fixture.bytes[..size_bytes]);
    }
}

#[test]
fn bit_flip_is_corruption_only_in_synced_data() {
    const HEADER_BYTES: usize = 28;
    let fixture = Fixture::create(3, 3, 10);
    let synced_bytes = get_record_extent(2, 10).end;
    for offset in (0..HEADER_BYTES).chain(BLOCK_BYTES..synced_bytes) {
        fixture.assert_corrupt(&flip_bit(&fixture.bytes, offset), &format!("offset {offset}"));
    }
    for offset in synced_bytes..fixture.bytes.len() {
        fixture.assert_recovers_prefix(&flip_bit(&fixture.bytes, offset));
    }
}

#[test]
fn zeroed_synced_block_is_corruption_even_at_the_end_of_the_file() {
    let fixture = Fixture::create(6, 0, 3000);
    for index in 0..fixture.bytes.len().div_ceil(BLOCK_BYTES) {
        let mut image = fixture.bytes.clone();
        image.chunks_mut(BLOCK_BYTES).nth(index).unwrap().fill(0);
        fixture.assert_corrupt(&image, &format!("block {index}"));
    }
}

#[test]
fn reordered_records_are_corruption() {
    let fixture = Fixture::create(2, 0, 10);
    let mut image = fixture.bytes.clone();
    image[BLOCK_BYTES..].rotate_left(get_record_extent(0, 10).len());
    fixture.assert_corrupt(&image, "swapped records");
}

#[test]
fn recovers_from_unsynced_blocks_persisted_in_any_order() {
    let fixture = Fixture::create(2, 6, 3000);
    for image in enumerate_crash_images(&fixture.bytes, get_record_extent(1, 3000).end) {
        fixture.assert_recovers_prefix(&image);
    }
}

/// A power loss can drop the header update that follows the last fdatasync. The records of that
/// sync must survive, and opening the log must restore their protection.
#[test]
fn records_above_a_stale_header_are_synced_on_open() {
    let fixture = Fixture::create(1, 2, 10);
    assert_eq!(open_intact_safety_log(&fixture.path).1, fixture.records);
    let bytes = fs::read(&fixture.path).unwrap();
    fixture.assert_corrupt(&bytes[..bytes.len() - 1], "truncated after open");
}

#[test]
fn crash_before_the_rename_of_a_rewrite_keeps_the_old_records() {
    let fixture = Fixture::create(3, 0, 10);
    let replacement = Fixture::create(1, 0, 20);
    for size_bytes in [0, BLOCK_BYTES, replacement.bytes.len()] {
        fs::write(&fixture.path, &fixture.bytes).unwrap();
        let temporary_path = fixture.path.with_added_extension("tmp");
        fs::write(&temporary_path, &replacement.bytes[..size_bytes]).unwrap();

        let (mut log, records) = open_intact_safety_log(&fixture.path);
        assert_eq!(records, fixture.records);
        log.rewrite(&replacement.records).unwrap();
        assert_eq!(open_intact_safety_log(&fixture.path).1, replacement.records);
    }
}

#[test]
fn unknown_version_is_an_error_and_not_corruption() {
    let fixture = Fixture::create(1, 0, 10);
    set_format_version(&fixture.path, 2);
    let error = SafetyLog::open(&fixture.path).unwrap_err();
    assert!(matches!(error, StorageError::UnsupportedVersion { version: 2, .. }), "{error}");
}
