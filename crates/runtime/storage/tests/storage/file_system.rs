use std::fs;
use std::os::unix::fs::PermissionsExt;

use dervanta_storage::{DirectoryLock, StorageError, write_file_atomically};
use tempfile::tempdir;

use crate::support::list_files;

#[test]
fn directory_lock_is_exclusive_until_dropped() {
    let parent = tempdir().unwrap();
    let directory = parent.path().join("node/data");
    let lock = DirectoryLock::acquire(&directory).unwrap();

    let error = DirectoryLock::acquire(&directory).unwrap_err();
    assert!(matches!(&error, StorageError::Locked { path } if *path == directory), "{error}");
    drop(lock);
    DirectoryLock::acquire(&directory).unwrap();
}

#[test]
fn atomic_write_replaces_content_mode_and_stale_temporary_file() {
    let directory = tempdir().unwrap();
    let path = directory.path().join("identity.key");
    write_file_atomically(&path, b"longer old content", 0o644).unwrap();
    fs::write(directory.path().join("identity.key.tmp"), b"left by a crash").unwrap();

    write_file_atomically(&path, b"new", 0o600).unwrap();
    assert_eq!(fs::read(&path).unwrap(), b"new");
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    assert_eq!(list_files(directory.path()), [path]);
}
