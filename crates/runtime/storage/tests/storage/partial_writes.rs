//! Writes that fail after they have stored a prefix of their bytes.

use dervanta_memory_storage::MemoryFileSystem;
use dervanta_storage::{DataFile, HeightLog, OpenedSafetyLog, SafetyLog};

const SEED_COUNT: u64 = 200;
/// The header update follows the two writes of a record and the fdatasync.
const HEADER_WRITE_INDEX: u64 = 3;

#[test]
fn failed_header_update_keeps_a_safety_log_intact() {
    let records = [vec![1; 300], vec![2; 70_000]];
    for seed in 0..SEED_COUNT {
        let disk = MemoryFileSystem::new(seed);
        let mut log = SafetyLog::create(disk.get_path("/safety.log"), &records[..1]).unwrap();
        disk.fail_at_write(HEADER_WRITE_INDEX);
        log.append(&records[1]).unwrap();
        log.sync().unwrap_err();
        for _ in 0..2 {
            match SafetyLog::open(disk.get_path("/safety.log")).unwrap() {
                OpenedSafetyLog::Intact { records: actual, .. } => assert!(actual == records),
                other => panic!("seed {seed}: {other:?}"),
            }
        }
    }
}

#[test]
fn damage_to_a_synced_safety_record_is_detected_after_a_power_loss() {
    let disk = MemoryFileSystem::new(0);
    let path = disk.get_path("/safety.log");
    let mut log = SafetyLog::create(path.clone(), &[vec![1]]).unwrap();
    log.append(&[2]).unwrap();
    log.sync().unwrap();
    disk.lose_power_with(0.0);
    DataFile::open_writable(&path).unwrap().write_at(log.get_size_bytes() - 1, &[3]).unwrap();
    let opened = SafetyLog::open(path).unwrap();
    assert!(matches!(opened, OpenedSafetyLog::Corrupt { .. }), "{opened:?}");
}

/// Combines every prefix of a header update with every truncation at a record boundary.
#[test]
fn partial_header_update_hides_no_loss_of_a_synced_safety_record() {
    const HEADER_BYTES: usize = 28;
    // Some record boundaries differ only in their second or third byte.
    let records = [1, 240, 255, 65_520, 7].map(|size_bytes| vec![1; size_bytes]);
    for (synced_count, prefix_bytes) in
        (0..records.len()).flat_map(|count| (0..=HEADER_BYTES).map(move |bytes| (count, bytes)))
    {
        for kept_count in 0..=synced_count + 1 {
            let path = MemoryFileSystem::new(0).get_path("/safety.log");
            let mut log = SafetyLog::create(path.clone(), &[]).unwrap();
            let file = DataFile::open_writable(&path).unwrap();
            let (mut boundaries, mut old_header) = (vec![log.get_size_bytes()], Vec::new());
            for record in &records[..=synced_count] {
                old_header = file.read_at(0, HEADER_BYTES).unwrap();
                log.append(record).unwrap();
                log.sync().unwrap();
                boundaries.push(log.get_size_bytes());
            }
            file.write_at(prefix_bytes as u64, &old_header[prefix_bytes..]).unwrap();
            file.set_size(boundaries[kept_count]).unwrap();
            let is_intact =
                matches!(SafetyLog::open(path).unwrap(), OpenedSafetyLog::Intact { .. });
            assert!(
                kept_count == synced_count || is_intact == (kept_count > synced_count),
                "synced_count {synced_count}, prefix_bytes {prefix_bytes}, kept_count {kept_count}"
            );
        }
    }
}

#[test]
fn failed_header_update_loses_no_record_after_a_damaged_one() {
    for seed in 0..SEED_COUNT {
        let disk = MemoryFileSystem::new(seed);
        let log = HeightLog::open(disk.get_path("/log")).unwrap();
        (1..=3).for_each(|height| log.append(height, &[height as u8; 100]).unwrap());
        log.sync().unwrap();
        let file = DataFile::open_writable(&disk.get_path(&disk.list_files("/log")[0])).unwrap();
        // This covers the framing of height 2.
        file.write_at(4096 + 116, &[0; 50]).unwrap();
        disk.fail_at_write(HEADER_WRITE_INDEX);
        log.append(4, &[4; 100]).unwrap();
        log.sync().unwrap_err();

        let log = HeightLog::open(disk.get_path("/log")).unwrap();
        for height in [1, 3, 4] {
            assert_eq!(log.read(height).unwrap(), Some(vec![height as u8; 100]), "seed {seed}");
        }
        assert!(log.read(2).unwrap_err().is_corruption());
    }
}
