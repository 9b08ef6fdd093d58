//! The faults of the memory file system, and the stores under them.

use std::collections::BTreeSet;

use dervanta_memory_storage::MemoryFileSystem;
use dervanta_storage::{
    DataFile, DirectoryLock, HeightLog, LogOrigin, OpenedSafetyLog, Result, SafetyLog,
    StorageError, StoragePath, write_file_atomically,
};

const SEED_COUNT: u64 = 16;

fn create_record(index: u64) -> Vec<u8> {
    vec![index as u8; 700]
}

/// Stops or fails `write` at each of its writes, and calls `check` after a power loss. `write` counts
/// what it has confirmed as durable, and `check` receives that count.
fn interrupt_each_write(
    write: impl Fn(&StoragePath, &mut u64) -> Result<()>,
    check: impl Fn(&StoragePath, u64),
) {
    for seed in 0..SEED_COUNT {
        for write_count in 0.. {
            let file_system = MemoryFileSystem::new(seed);
            let (path, mut confirmed_count) = (file_system.get_path("/store"), 0);
            match seed % 2 {
                0 => file_system.stop_at_write(write_count),
                _ => file_system.fail_at_write(write_count),
            }
            let is_complete = write(&path, &mut confirmed_count).is_ok();
            assert_eq!(is_complete, !file_system.has_write_failed());
            file_system.lose_power();
            check(&path, confirmed_count);
            if is_complete {
                break;
            }
        }
    }
}

#[test]
fn power_loss_tears_an_unsynced_write_at_sector_boundaries() {
    let outcomes = (0..200).map(|seed| {
        let file_system = MemoryFileSystem::new(seed);
        let path = file_system.get_path("/file");
        let file = DataFile::open_or_create(&path).unwrap();
        file.write_at(0, &[1; 1536]).unwrap();
        file.sync_data().unwrap();
        file.write_at(512, &[2; 1024]).unwrap();
        file_system.lose_power();
        path.read_file().unwrap().unwrap()
    });
    let expected_outcomes = [[1, 1, 1], [1, 1, 2], [1, 2, 1], [1, 2, 2]]
        .map(|sectors| sectors.map(|value| [value; 512]).concat());
    assert_eq!(BTreeSet::from_iter(outcomes), expected_outcomes.into());
}

#[test]
fn rename_is_durable_only_after_a_directory_sync() {
    for is_synced in [false, true] {
        let file_system = MemoryFileSystem::new(0);
        let [old_path, new_path] = ["/old", "/new"].map(|path| file_system.get_path(path));
        write_file_atomically(&old_path, b"content", 0o644).unwrap();
        old_path.rename_to(&new_path).unwrap();
        if is_synced {
            new_path.get_parent().sync_directory().unwrap();
        }
        file_system.lose_power_with(0.0);
        assert_eq!([old_path.exists(), new_path.exists()], [!is_synced, is_synced]);
    }
}

#[test]
fn later_sync_does_not_write_the_sectors_of_a_failed_one() {
    let file_system = MemoryFileSystem::new(0);
    let file = DataFile::open_or_create(&file_system.get_path("/file")).unwrap();
    file.write_at(0, &[1; 4]).unwrap();
    file_system.fail_at_write(0);
    file.sync_data().unwrap_err();
    file.sync_data().unwrap();
    assert_eq!(file.read_at(0, 4).unwrap(), [1; 4]);
    file_system.lose_power_with(0.0);
    assert_eq!(file.read_at(0, 4).unwrap(), [0; 4]);
}

#[test]
fn corrupts_and_fails_reads_of_synced_data() {
    let file_system = MemoryFileSystem::new(0);
    let path = file_system.get_path("/file");
    write_file_atomically(&path, &create_record(1), 0o644).unwrap();
    file_system.corrupt_file("/file").unwrap();
    assert_ne!(path.read_file().unwrap().unwrap(), create_record(1));
    file_system.set_unreadable("/file", true).unwrap();
    assert!(path.read_file().unwrap_err().is_unreadable());
}

#[test]
fn directory_lock_is_exclusive_until_it_is_dropped() {
    let directory = MemoryFileSystem::new(0).get_path("/node/data");
    let lock = DirectoryLock::acquire(&directory).unwrap();
    assert!(matches!(DirectoryLock::acquire(&directory), Err(StorageError::Locked { .. })));
    drop(lock);
    DirectoryLock::acquire(&directory).unwrap();
}

#[test]
fn atomic_write_leaves_the_old_or_the_new_content() {
    let write = |path: &StoragePath, confirmed_count: &mut u64| {
        (1..=2).try_for_each(|index| {
            write_file_atomically(path, &create_record(index), 0o644)?;
            *confirmed_count = index;
            Ok(())
        })
    };
    interrupt_each_write(write, |path, count| {
        let expected_contents =
            [(count > 0).then(|| create_record(count)), Some(create_record(count + 1))];
        assert!(expected_contents.contains(&path.read_file().unwrap()));
    });
}

#[test]
fn height_log_keeps_every_synced_record() {
    let write = |path: &StoragePath, synced_height: &mut u64| {
        let log = HeightLog::open(path)?;
        for height in 1..=40 {
            log.append(height, &create_record(height))?;
            if height % 3 == 0 {
                log.sync()?;
                *synced_height = height;
            }
        }
        Ok(())
    };
    interrupt_each_write(write, |path, synced_height| {
        let log = HeightLog::open(path).unwrap();
        let last_height = log.get_range().map_or(0, |range| *range.end());
        assert!(last_height >= synced_height);
        for height in 1..=last_height {
            assert_eq!(log.read(height).unwrap(), Some(create_record(height)));
        }
    });
}

#[test]
fn safety_log_keeps_every_synced_record() {
    let write = |path: &StoragePath, synced_count: &mut u64| {
        let mut log = SafetyLog::create(path, &[])?;
        for record_count in 1..=6 {
            log.append(&create_record(record_count))?;
            match record_count % 3 {
                0 => log.rewrite(&Vec::from_iter((1..=record_count).map(create_record)))?,
                _ => log.sync()?,
            }
            *synced_count = record_count;
        }
        Ok(())
    };
    interrupt_each_write(write, |path, synced_count| match SafetyLog::open(path).unwrap() {
        OpenedSafetyLog::Intact { log, records } => {
            assert!(
                log.get_origin() == LogOrigin::Original && records.len() as u64 >= synced_count
            );
            assert_eq!(records, Vec::from_iter((1..=records.len() as u64).map(create_record)));
        }
        OpenedSafetyLog::Missing => assert_eq!(synced_count, 0),
        OpenedSafetyLog::Corrupt { cause } => panic!("{cause}"),
    });
}

#[test]
fn view_omits_only_a_rename_whose_sync_was_interrupted() {
    let read_content =
        |disk: &MemoryFileSystem| disk.get_path("/file").read_file().unwrap().unwrap();
    let mut contents = Vec::new();
    for write_count in 0.. {
        let disk = MemoryFileSystem::new(0);
        write_file_atomically(disk.get_path("/file"), b"old", 0o600).unwrap();
        disk.stop_at_write(write_count);
        let is_complete = write_file_atomically(disk.get_path("/file"), b"new", 0o600).is_ok();
        let view = disk.view_without_interrupted_change();
        contents.extend(view.map(|view| [read_content(&disk), read_content(&view)]));
        disk.lose_power();
        assert!(disk.view_without_interrupted_change().is_none());
        if is_complete {
            break;
        }
    }
    assert_eq!(contents, [[b"new", b"old"]]);
}
