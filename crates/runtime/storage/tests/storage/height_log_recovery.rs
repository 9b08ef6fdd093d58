use std::fs;
use std::path::PathBuf;

use dervanta_storage::{HeightLog, Result, StorageError};
use tempfile::{TempDir, tempdir};

use crate::support::*;

const SEGMENT_HEADER_BYTES: usize = 276;

/// A closed log that starts at height 0.
struct Fixture {
    directory: TempDir,
    segment_paths: Vec<PathBuf>,
    payload_bytes: usize,
}

impl Fixture {
    fn create(last_synced_height: u64, last_height: u64, payload_bytes: usize) -> Self {
        let directory = tempdir().unwrap();
        let log = HeightLog::open(directory.path()).unwrap();
        append_heights(&log, 0..=last_synced_height, payload_bytes);
        log.sync().unwrap();
        append_heights(&log, last_synced_height + 1..=last_height, payload_bytes);
        Self { segment_paths: list_files(directory.path()), directory, payload_bytes }
    }

    fn open_log(&self) -> HeightLog {
        HeightLog::open(self.directory.path()).unwrap()
    }

    fn read_segment(&self, index: usize) -> Vec<u8> {
        fs::read(&self.segment_paths[index]).unwrap()
    }

    fn open_with_segment(&self, index: usize, image: &[u8]) -> HeightLog {
        fs::write(&self.segment_paths[index], image).unwrap();
        self.open_log()
    }

    fn repair_heights(&self, log: &HeightLog, heights: impl IntoIterator<Item = u64>) {
        for height in heights {
            log.repair(height, &generate_bytes(height, self.payload_bytes)).unwrap();
        }
    }

    /// Asserts that `image` of the only segment opens as a prefix that accepts the next height.
    fn assert_recovers_prefix(&self, original: &[u8], image: &[u8]) {
        let next_height = count_intact_records(original, image, self.payload_bytes) as u64;
        let log = self.open_with_segment(0, image);
        assert_heights(&log, 0..=next_height - 1, self.payload_bytes);
        append_heights(&log, next_height..=next_height, self.payload_bytes);
        assert_heights(&self.open_log(), 0..=next_height, self.payload_bytes);
    }

    /// Stops `operation` at its removal of segment `index`, as a crash would, and reopens the log.
    fn interrupt_removal(
        &self,
        index: usize,
        operation: impl FnOnce(&HeightLog) -> Result<()>,
    ) -> HeightLog {
        let log = self.open_log();
        let (path, bytes) = (&self.segment_paths[index], self.read_segment(index));
        fs::remove_file(path).unwrap();
        fs::create_dir(path).unwrap();
        assert!(matches!(operation(&log), Err(StorageError::Io { operation: "remove", .. })));
        fs::remove_dir(path).unwrap();
        self.open_with_segment(index, &bytes)
    }
}

#[test]
fn truncation_of_unsynced_records_leaves_a_prefix() {
    let fixture = Fixture::create(2, 5, 10);
    let bytes = fixture.read_segment(0);
    for size_bytes in get_record_extent(2, 10).end..=bytes.len() {
        fixture.assert_recovers_prefix(&bytes, &bytes[..size_bytes]);
    }
}

#[test]
fn recovers_from_unsynced_blocks_persisted_in_any_order() {
    let fixture = Fixture::create(1, 7, 3000);
    let bytes = fixture.read_segment(0);
    for image in enumerate_crash_images(&bytes, get_record_extent(1, 3000).end) {
        fixture.assert_recovers_prefix(&bytes, &image);
    }
}

#[test]
fn truncation_of_synced_records_is_repairable_corruption() {
    let fixture = Fixture::create(2, 2, 10);
    let bytes = fixture.read_segment(0);
    for size_bytes in BLOCK_BYTES..bytes.len() {
        let log = fixture.open_with_segment(0, &bytes[..size_bytes]);
        let intact_count = count_intact_records(&bytes, &bytes[..size_bytes], 10) as u64;
        assert_eq!(find_corrupt_heights(&log, 10), Vec::from_iter(intact_count..=2));
        fixture.repair_heights(&log, intact_count..=2);
        assert_heights(&fixture.open_log(), 0..=2, 10);
    }
}

#[test]
fn bit_flip_in_a_record_damages_only_that_height() {
    let fixture = Fixture::create(35, 35, 4);
    for segment_index in 0..2 {
        let bytes = fixture.read_segment(segment_index);
        for offset in BLOCK_BYTES..bytes.len() {
            let log = fixture.open_with_segment(segment_index, &flip_bit(&bytes, offset));
            let record_index = (offset - BLOCK_BYTES) / get_record_extent(0, 4).len();
            let expected_height = (32 * segment_index + record_index) as u64;
            assert_eq!(find_corrupt_heights(&log, 4), [expected_height], "offset {offset}");
        }
        assert_heights(&fixture.open_with_segment(segment_index, &bytes), 0..=35, 4);
    }
}

#[test]
fn bit_flip_in_a_segment_header_loses_no_record() {
    let fixture = Fixture::create(35, 35, 4);
    for segment_index in 0..2 {
        let bytes = fixture.read_segment(segment_index);
        for offset in 0..SEGMENT_HEADER_BYTES {
            let log = fixture.open_with_segment(segment_index, &flip_bit(&bytes, offset));
            assert_heights(&log, 0..=35, 4);
        }
    }
}

#[test]
fn zeroed_synced_block_damages_only_the_overlapping_heights() {
    let fixture = Fixture::create(7, 7, 3000);
    let bytes = fixture.read_segment(0);
    for block_index in 0..bytes.len().div_ceil(BLOCK_BYTES) {
        let mut image = bytes.clone();
        image.chunks_mut(BLOCK_BYTES).nth(block_index).unwrap().fill(0);
        let is_damaged = |&height: &u64| {
            let extent = get_record_extent(height as usize, 3000);
            image[extent.clone()] != bytes[extent]
        };
        let expected_heights: Vec<u64> = (0..=7).filter(is_damaged).collect();

        let log = fixture.open_with_segment(0, &image);
        assert_eq!(find_corrupt_heights(&log, 3000), expected_heights);
        fixture.repair_heights(&log, expected_heights);
        append_heights(&log, 8..=8, 3000);
        assert_heights(&fixture.open_log(), 0..=8, 3000);
    }
}

#[test]
fn valid_record_of_another_height_is_corruption() {
    let fixture = Fixture::create(3, 3, 10);
    let mut image = fixture.read_segment(0);
    image.copy_within(get_record_extent(1, 10), get_record_extent(2, 10).start);
    assert_eq!(find_corrupt_heights(&fixture.open_with_segment(0, &image), 10), [2]);
}

#[test]
fn header_damage_after_a_partial_repair_loses_no_record() {
    let fixture = Fixture::create(35, 35, 10);
    fixture.repair_heights(&fixture.open_with_segment(0, b""), [3, 31]);
    let log = fixture.open_with_segment(0, &flip_bit(&fixture.read_segment(0), 0));
    assert_eq!(find_corrupt_heights(&log, 10), Vec::from_iter((0..3).chain(4..31)));
}

#[test]
fn empty_last_segment_keeps_its_first_height_as_corrupt() {
    let fixture = Fixture::create(35, 35, 10);
    let log = fixture.open_with_segment(1, b"");
    assert_eq!(find_corrupt_heights(&log, 10), [32]);
    append_heights(&log, 33..=35, 10);
    fixture.repair_heights(&log, [32]);
    assert_heights(&fixture.open_log(), 0..=35, 10);
}

#[test]
fn repairs_lost_segment_files_in_any_order() {
    for stride in [1, 63, 27] {
        let fixture = Fixture::create(100, 100, 10);
        fixture.segment_paths[1..3].iter().for_each(|path| fs::remove_file(path).unwrap());
        let log = fixture.open_log();
        assert_eq!(find_corrupt_heights(&log, 10), Vec::from_iter(32..96));
        fixture.repair_heights(&log, (0..64).map(|index| 32 + index * stride % 64));
        assert_heights(&log, 0..=100, 10);
        assert_heights(&fixture.open_log(), 0..=100, 10);
    }
}

#[test]
fn repairs_a_segment_file_that_is_lost_while_the_log_is_open() {
    let fixture = Fixture::create(35, 35, 10);
    let log = fixture.open_log();
    fs::remove_file(&fixture.segment_paths[0]).unwrap();
    assert_eq!(find_corrupt_heights(&log, 10), Vec::from_iter(0..32));
    fixture.repair_heights(&log, (5..32).chain(0..5));
    assert_heights(&fixture.open_log(), 0..=35, 10);
}

#[test]
fn truncates_inside_a_lost_segment() {
    let fixture = Fixture::create(70, 70, 10);
    fs::remove_file(&fixture.segment_paths[1]).unwrap();
    fixture.open_log().truncate_after(40).unwrap();
    let log = fixture.open_log();
    assert_eq!(find_corrupt_heights(&log, 10), Vec::from_iter(32..=40));
    fixture.repair_heights(&log, 32..=40);
    assert_heights(&log, 0..=40, 10);
}

#[test]
fn crash_during_removal_leaves_a_contiguous_range() {
    for index in 1..4 {
        let first_height = 32 * index as u64;
        let create_fixture = || Fixture::create(140, 140, 10);
        let fixture = create_fixture();
        let log = fixture.interrupt_removal(index, |log| log.prune_before(140));
        assert_heights(&log, first_height..=140, 10);

        let fixture = create_fixture();
        let log = fixture.interrupt_removal(index, |log| log.truncate_after(5));
        assert_heights(&log, 0..=first_height + 31, 10);

        let fixture = create_fixture();
        let log = fixture.interrupt_removal(index, HeightLog::clear);
        assert_heights(&log, 0..=first_height + 31, 10);
    }
}

#[test]
fn crash_before_the_rename_of_a_segment_keeps_the_old_records() {
    let fixture = Fixture::create(35, 35, 10);
    for path in &fixture.segment_paths {
        fs::write(path.with_added_extension("tmp"), b"partial segment").unwrap();
    }
    assert_heights(&fixture.open_log(), 0..=35, 10);
    assert_eq!(list_files(fixture.directory.path()), fixture.segment_paths);
}

#[test]
fn unknown_version_is_an_error_and_not_corruption() {
    let fixture = Fixture::create(35, 35, 10);
    set_format_version(&fixture.segment_paths[0], 2);
    let result = fixture.open_log().read(0);
    assert!(matches!(result, Err(StorageError::UnsupportedVersion { version: 2, .. })));

    set_format_version(&fixture.segment_paths[1], 2);
    let result = HeightLog::open(fixture.directory.path());
    assert!(matches!(result, Err(StorageError::UnsupportedVersion { version: 2, .. })));
}

/// Returns heights 0 to 100, with a partial segment of 40 to 45 from an earlier copy of the log.
fn create_overlapping_segments() -> Fixture {
    let fixture = Fixture::create(100, 100, 10);
    let earlier_directory = tempdir().unwrap();
    let earlier_log = HeightLog::open(earlier_directory.path()).unwrap();
    append_heights(&earlier_log, 40..=45, 10);
    earlier_log.sync().unwrap();
    for path in list_files(earlier_directory.path()) {
        fs::copy(&path, fixture.directory.path().join(path.file_name().unwrap())).unwrap();
    }
    fixture
}

#[test]
fn partial_segment_of_an_earlier_copy_hides_no_record() {
    let fixture = create_overlapping_segments();
    let log = fixture.open_log();
    log.find_lost_records();
    assert_eq!(Vec::from_iter(log.get_damaged_heights()), []);
    assert_heights(&log, 0..=100, 10);
    assert!(log.open_record(63).unwrap().is_some());
}

#[test]
fn pruning_keeps_an_overlapping_segment_while_it_supplies_a_retained_record() {
    let fixture = create_overlapping_segments();
    let log = fixture.open_log();
    for (height, first_height) in [(50, 32), (63, 32), (64, 64)] {
        log.prune_before(height).unwrap();
        assert_heights(&log, first_height..=100, 10);
    }
}

#[test]
fn truncation_removes_the_records_of_overlapping_segments() {
    let fixture = create_overlapping_segments();
    let log = fixture.open_log();
    log.truncate_after(50).unwrap();
    log.extend_range(55).unwrap();
    assert_eq!(find_corrupt_heights(&fixture.open_log(), 10), [51, 52, 53, 54, 55]);
}
