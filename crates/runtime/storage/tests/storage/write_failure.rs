//! Real write failures, caused by `RLIMIT_FSIZE` in a child process.

use std::io::{ErrorKind, Write};
use std::path::Path;
use std::process::Command;
use std::{env, fs, thread};

use dervanta_storage::{
    HeightLog, Result, SafetyLog, SnapshotStore, StorageError, write_file_atomically,
};
use tempfile::tempdir;

use crate::support::*;

const CHILD_VARIABLE: &str = "DERVANTA_TEST_FILE_SIZE_LIMITED";

/// Exceeds the limit of 128 units, which are 512 or 1,024 bytes depending on the shell.
const OVERSIZED_BYTES: usize = 200_000;

/// Reruns the calling test in a child process with a file size limit, and runs `test` there.
fn run_with_file_size_limit(test: impl FnOnce(&Path)) {
    if env::var_os(CHILD_VARIABLE).is_some() {
        return test(tempdir().unwrap().path());
    }
    let output = Command::new("sh")
        .args(["-c", r#"trap '' XFSZ; ulimit -f 128 && exec "$@""#, "sh"])
        .arg(env::current_exe().unwrap())
        .args(["--exact", thread::current().name().unwrap()])
        .env(CHILD_VARIABLE, "1")
        .output()
        .unwrap();
    let stdout = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && stdout.contains(" 1 passed"), "{stdout}");
}

fn assert_write_failed(result: Result<()>, directory: &Path) {
    let error = result.unwrap_err();
    assert!(error.to_string().starts_with(&format!("cannot write {}", directory.display())));
    assert!(
        matches!(error, StorageError::Io { cause, .. } if cause.kind() == ErrorKind::FileTooLarge)
    );
}

fn assert_writes_disabled(results: impl IntoIterator<Item = Result<()>>) {
    for result in results {
        assert!(matches!(result, Err(StorageError::WritesDisabled { .. })), "{result:?}");
    }
}

#[test]
fn failed_write_disables_the_safety_log_until_it_is_reopened() {
    run_with_file_size_limit(|directory| {
        let path = directory.join("safety.log");
        for is_rewrite in [false, true] {
            let mut log = SafetyLog::create(&path, &[vec![1]]).unwrap();
            let record = vec![2; OVERSIZED_BYTES];
            let result = if is_rewrite { log.rewrite(&[record]) } else { log.append(&record) };
            assert_write_failed(result, directory);
            assert_writes_disabled([log.append(&[3]), log.sync(), log.rewrite(&[])]);
            assert_eq!(open_intact_safety_log(&path).1, [[1]]);
        }
    });
}

#[test]
fn failed_write_disables_the_height_log_until_it_is_reopened() {
    run_with_file_size_limit(|directory| {
        append_heights(&HeightLog::open(directory).unwrap(), 1..=3, 10);
        for is_repair in [false, true] {
            let log = HeightLog::open(directory).unwrap();
            let record = vec![2; OVERSIZED_BYTES];
            let result = if is_repair { log.repair(2, &record) } else { log.append(4, &record) };
            assert_write_failed(result, directory);
            assert_writes_disabled([
                log.append(4, b""),
                log.sync(),
                log.repair(1, b""),
                log.truncate_after(1),
                log.prune_before(2),
                log.clear(),
            ]);
            assert_heights(&log, 1..=3, 10);
            assert_heights(&HeightLog::open(directory).unwrap(), 1..=3, 10);
        }
    });
}

#[test]
fn failed_write_disables_the_snapshot_store() {
    run_with_file_size_limit(|directory| {
        let store = SnapshotStore::open(directory).unwrap();
        let other_writer = store.begin_snapshot(2).unwrap();
        let mut writer = store.begin_snapshot(1).unwrap();
        writer.write_all(&vec![1; OVERSIZED_BYTES]).unwrap();
        assert_write_failed(writer.finish(), directory);
        assert_writes_disabled([
            other_writer.finish(),
            store.begin_snapshot(3).map(drop),
            store.remove_snapshot(1),
        ]);
        assert!(list_files(directory).is_empty());
    });
}

#[test]
fn failed_atomic_write_keeps_the_old_content() {
    run_with_file_size_limit(|directory| {
        let path = directory.join("config.json");
        write_file_atomically(&path, b"old", 0o644).unwrap();
        let result = write_file_atomically(&path, &vec![1; OVERSIZED_BYTES], 0o644);
        assert_write_failed(result, directory);
        assert_eq!(fs::read(&path).unwrap(), b"old");
        assert_eq!(list_files(directory), [path]);
    });
}
