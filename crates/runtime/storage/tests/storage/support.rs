//! Test data and file modifications.

use std::fs;
use std::ops::{Range, RangeInclusive};
use std::path::{Path, PathBuf};

use dervanta_storage::{HeightLog, OpenedSafetyLog, SafetyLog};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Size of a file system block, and of the padded header of every file.
pub const BLOCK_BYTES: usize = 4096;
pub const RECORD_HEADER_BYTES: usize = 16;

pub fn generate_bytes(seed: u64, size_bytes: usize) -> Vec<u8> {
    let mut bytes = vec![0; size_bytes];
    ChaCha8Rng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

pub fn modify_file(path: &Path, modify: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    modify(&mut bytes);
    fs::write(path, bytes).unwrap();
}

pub fn flip_bit(bytes: &[u8], offset: usize) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    bytes[offset] ^= 1 << (offset % 8);
    bytes
}

/// Sets the format version, with a valid checksum, as a later release would.
pub fn set_format_version(path: &Path, version: u32) {
    modify_file(path, |bytes| {
        bytes[8..12].copy_from_slice(&version.to_le_bytes());
        let checksum = crc32fast::hash(&bytes[..12]);
        bytes[12..16].copy_from_slice(&checksum.to_le_bytes());
    });
}

/// Returns every image that a power loss can leave when any subset of the blocks above
/// `synced_bytes` reads as zeros.
pub fn enumerate_crash_images(bytes: &[u8], synced_bytes: usize) -> Vec<Vec<u8>> {
    let blocks = synced_bytes / BLOCK_BYTES..bytes.len().div_ceil(BLOCK_BYTES);
    let create_image = |lost_mask: usize| {
        let mut image = bytes.to_vec();
        for (offset, byte) in image.iter_mut().enumerate().skip(synced_bytes) {
            if lost_mask >> (offset / BLOCK_BYTES - blocks.start) & 1 == 1 {
                *byte = 0;
            }
        }
        image
    };
    (0..1 << blocks.len()).map(create_image).collect()
}

/// Returns the file offsets of record `index` when every payload has `payload_bytes`.
pub fn get_record_extent(index: usize, payload_bytes: usize) -> Range<usize> {
    let record_bytes = RECORD_HEADER_BYTES + payload_bytes;
    BLOCK_BYTES + index * record_bytes..BLOCK_BYTES + (index + 1) * record_bytes
}

/// Returns how many leading records of `original` are unchanged in `image`.
pub fn count_intact_records(original: &[u8], image: &[u8], payload_bytes: usize) -> usize {
    (0..)
        .map(|index| get_record_extent(index, payload_bytes))
        .take_while(|extent| {
            image
                .get(extent.clone())
                .is_some_and(|bytes| Some(bytes) == original.get(extent.clone()))
        })
        .count()
}

pub fn list_files(directory: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> =
        fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    paths
}

pub fn open_intact_safety_log(path: &Path) -> (SafetyLog, Vec<Vec<u8>>) {
    match SafetyLog::open(path).unwrap() {
        OpenedSafetyLog::Intact { log, records } => (log, records),
        other => panic!("expected an intact log, got {other:?}"),
    }
}

pub fn append_heights(log: &HeightLog, heights: RangeInclusive<u64>, payload_bytes: usize) {
    for height in heights {
        log.append(height, &generate_bytes(height, payload_bytes)).unwrap();
    }
}

/// Returns the corrupt heights, and asserts that every other height has its original record.
pub fn find_corrupt_heights(log: &HeightLog, payload_bytes: usize) -> Vec<u64> {
    let is_corrupt = |&height: &u64| match log.read(height) {
        Ok(record) => {
            assert_eq!(record, Some(generate_bytes(height, payload_bytes)), "height {height}");
            false
        }
        Err(error) => {
            assert!(error.is_corruption(), "height {height}: {error}");
            true
        }
    };
    log.get_range().into_iter().flatten().filter(is_corrupt).collect()
}

/// Asserts that `log` holds exactly the original records of `expected_range`.
pub fn assert_heights(log: &HeightLog, expected_range: RangeInclusive<u64>, payload_bytes: usize) {
    assert_eq!(log.get_range(), Some(expected_range));
    assert_eq!(find_corrupt_heights(log, payload_bytes), [0; 0]);
}
