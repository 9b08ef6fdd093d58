//! The safety log of a key directory, and the operator's commands on it.

use std::path::Path;

use anyhow::Result;
use dervanta_consensus::{SafetyRecord, SafetyState};
use dervanta_node_core::open_safety_log;
use dervanta_storage::{DirectoryLock, LogOrigin, OpenedSafetyLog, SafetyLog, StoragePath};
use dervanta_types::encoding::encode_versioned;

use crate::keys::KeyDirectory;

/// Binds an intact log that stores no file identity to its file, because its operator has confirmed
/// that it is current. Any other log stays unchanged.
pub(crate) fn bind_safety_log(path: &StoragePath) -> Result<()> {
    if SafetyLog::read_origin(path.clone())? == Some(LogOrigin::Unknown)
        && let OpenedSafetyLog::Intact { mut log, records } = SafetyLog::open(path.clone())?
    {
        log.rewrite(&records)?;
    }
    // An interrupted call may have replaced the file without making that durable.
    Ok(path.get_parent().sync_directory()?)
}

/// Binds a log without an owner to the identity of the locked `keys`. It first marks the log as
/// incomplete if `identity.key` has changed since that was created or last written.
fn adopt_safety_log(keys: &KeyDirectory) -> Result<()> {
    let path = keys.get_safety_log_path();
    // An open can truncate the log, and so change its times. A key that was created with an unused log
    // is no restored file, whereas a validator may have run on a restored key for long.
    if !keys.check_safety_log_owner()?
        && path.exists()
        && let is_identity_newer = keys.is_identity_newer_than_log()?
        && let OpenedSafetyLog::Intact { mut log, records } = SafetyLog::open(path)?
        && (is_identity_newer || (records.is_empty() && keys.is_identity_restored()?))
    {
        tracing::warn!(
            event = "safety_log_incomplete",
            "the safety log names no owner, and is older than identity.key, so it may be another \
             identity's"
        );
        log.append(&encode_versioned(&SafetyRecord::MarkedIncomplete))?;
        log.sync()?;
    }
    Ok(keys.bind_safety_log_owner()?)
}

/// Locks `key_directory`, since two processes on one log would sign conflicting votes, and opens its
/// log with [`open_safety_log`].
pub(crate) fn lock_safety_log(
    key_directory: &Path,
) -> Result<(DirectoryLock, SafetyLog, SafetyState)> {
    let keys = KeyDirectory::open(key_directory)?;
    let lock = DirectoryLock::acquire(key_directory)?;
    adopt_safety_log(&keys)?;
    let (log, state) = open_safety_log(&keys.get_safety_log_path().into())?;
    Ok((lock, log, state))
}

/// Durably appends `record` to a stopped node's log, and returns the state before it.
fn append_record(key_directory: &Path, record: &SafetyRecord) -> Result<SafetyState> {
    let (_lock, mut log, state) = lock_safety_log(key_directory)?;
    log.append(&encode_versioned(record))?;
    log.sync()?;
    Ok(state)
}

/// Lets a stopped node vote on the basis of its safety log, whatever that lacks, until its next
/// restart fence is final. Returns whether the log was marked incomplete.
///
/// The node may then repeat a height at which it has voted before, so it counts as faulty until
/// that height is final.
pub fn recover_safety_log(key_directory: &Path) -> Result<bool> {
    Ok(append_record(key_directory, &SafetyRecord::Recovered)?.is_incomplete())
}

/// Returns whether a node's safety log has been copied since it was created or last opened.
pub fn is_safety_log_copy(key_directory: &Path) -> Result<bool> {
    let path = KeyDirectory::open(key_directory)?.get_safety_log_path();
    Ok(SafetyLog::read_origin(path)? == Some(LogOrigin::Copy))
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::MetadataExt;
    use std::path::PathBuf;

    use dervanta_types::Height;

    use super::*;

    /// Returns a key directory whose log holds one run, the log's path, and a path for a backup.
    fn create_used_log(directory: &Path) -> (PathBuf, PathBuf, PathBuf) {
        let key_directory = directory.join("keys");
        let log_path = KeyDirectory::create(&key_directory).unwrap().get_safety_log_path();
        sign_at_height(&key_directory, Height(3));
        (key_directory, log_path, directory.join("backup"))
    }

    fn sign_at_height(key_directory: &Path, height: Height) {
        assert!(
            !append_record(key_directory, &SafetyRecord::Signed(height)).unwrap().is_incomplete()
        );
    }

    fn read_time(path: &Path) -> std::time::SystemTime {
        path.metadata().unwrap().modified().unwrap()
    }

    /// Copies the key in a later tick of the file system's clock than the last write of the log.
    fn replace_identity(source_directory: &Path, key_directory: &Path) {
        let key_path = key_directory.join("identity.key");
        while read_time(&key_path) <= read_time(&key_directory.join("safety.log")) {
            fs::copy(source_directory.join("identity.key"), &key_path).unwrap();
        }
    }

    fn load_state(key_directory: &Path) -> SafetyState {
        lock_safety_log(key_directory).unwrap().2
    }

    #[test]
    fn marks_a_restored_copy_until_recovery_and_keeps_its_records() {
        for (is_overwritten, has_torn_tail) in [(false, false), (true, false), (false, true)] {
            let directory = tempfile::tempdir().unwrap();
            let (key_directory, log_path, backup_path) = create_used_log(directory.path());
            let tail = vec![1; usize::from(has_torn_tail)];
            fs::write(&backup_path, [fs::read(&log_path).unwrap(), tail].concat()).unwrap();
            sign_at_height(&key_directory, Height(9));
            if !is_overwritten {
                fs::remove_file(&log_path).unwrap();
            }
            fs::copy(&backup_path, &log_path).unwrap();

            assert!(is_safety_log_copy(&key_directory).unwrap());
            for _ in 0..2 {
                let state = load_state(&key_directory);
                assert!(state.is_incomplete());
                assert_eq!(state.get_signed_height(), Height(3));
            }
            assert!(recover_safety_log(&key_directory).unwrap());
            assert!(!load_state(&key_directory).is_incomplete());
        }
    }

    #[test]
    fn restored_identity_never_inherits_the_log_of_another() {
        for has_owner_file in [true, false] {
            let directory = tempfile::tempdir().unwrap();
            let (former_directory, _, _) = create_used_log(directory.path());
            let [key_directory, successor_directory] =
                ["new", "successor"].map(|name| directory.path().join(name));
            let log_path = KeyDirectory::create(&key_directory).unwrap().get_safety_log_path();
            if !has_owner_file {
                fs::remove_file(key_directory.join("safety-log-owner.json")).unwrap();
                assert!(!load_state(&key_directory).is_incomplete());
            }
            fs::copy(former_directory.join("identity.key"), key_directory.join("identity.key"))
                .unwrap();

            let error = lock_safety_log(&key_directory).err().unwrap().to_string();
            assert!(error.contains("belongs to identity key"), "{error}");
            recover_safety_log(&key_directory).unwrap_err();
            KeyDirectory::copy_identity(&key_directory, &successor_directory).unwrap();
            assert!(load_state(&successor_directory).is_incomplete());
            fs::remove_file(log_path).unwrap();
            for _ in 0..2 {
                assert!(load_state(&key_directory).is_incomplete());
            }
        }
    }

    #[test]
    fn unused_log_without_an_owner_is_incomplete_for_a_restored_identity() {
        let directory = tempfile::tempdir().unwrap();
        let (former_directory, _, _) = create_used_log(directory.path());
        let key_directory = directory.path().join("new");
        KeyDirectory::create(&key_directory).unwrap();
        fs::remove_file(key_directory.join("safety-log-owner.json")).unwrap();
        replace_identity(&former_directory, &key_directory);
        let is_complete =
            lock_safety_log(&key_directory).is_ok_and(|(.., state)| !state.is_incomplete());
        assert!(!is_complete, "the log passes as current");
    }

    /// Replaces the key in a directory of an earlier release as `cp -p` and `chown -R` do, and returns
    /// whether the log then passes as complete.
    fn restore_identity_with_its_times(key_directory: &Path) -> bool {
        let directory = tempfile::tempdir().unwrap();
        let (former_directory, ..) = create_used_log(directory.path());
        fs::remove_file(key_directory.join("safety-log-owner.json")).unwrap();
        replace_identity(&former_directory, key_directory);
        let paths = ["identity.key", "safety.log"].map(|name| key_directory.join(name));
        fs::File::open(&paths[0]).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        for path in paths {
            fs::set_permissions(&path, path.metadata().unwrap().permissions()).unwrap();
        }
        !load_state(key_directory).is_incomplete()
    }

    #[test]
    fn unused_log_without_an_owner_is_incomplete_for_an_identity_with_restored_times() {
        let directory = tempfile::tempdir().unwrap();
        let key_directory = directory.path().join("new");
        KeyDirectory::create(&key_directory).unwrap();
        assert!(!restore_identity_with_its_times(&key_directory));
    }

    /// A key that `mv` has put in place keeps every time, after a recursive `chown` also that of its inode.
    #[test]
    fn unused_log_without_an_owner_is_incomplete_for_a_much_older_identity() {
        let directory = tempfile::tempdir().unwrap();
        let key_directory = directory.path().join("new");
        let log_path = KeyDirectory::create(&key_directory).unwrap().get_safety_log_path();
        fs::remove_file(key_directory.join("safety-log-owner.json")).unwrap();
        let log_time = read_time(&log_path) + std::time::Duration::from_secs(60);
        fs::File::open(log_path).unwrap().set_modified(log_time).unwrap();
        assert!(load_state(&key_directory).is_incomplete());
    }

    #[test]
    #[should_panic(expected = "known issue: the log passes as current")]
    fn known_issue_used_log_without_an_owner_passes_for_an_identity_with_restored_times() {
        let directory = tempfile::tempdir().unwrap();
        let (key_directory, ..) = create_used_log(directory.path());
        let is_complete = restore_identity_with_its_times(&key_directory);
        assert!(!is_complete, "known issue: the log passes as current");
    }

    #[test]
    fn used_log_without_an_owner_is_incomplete_only_for_a_newer_identity() {
        for (is_replaced, keeps_modification_time) in [(false, false), (true, false), (true, true)]
        {
            let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
            let (former_directory, ..) = create_used_log(directories[0].path());
            let (key_directory, ..) = create_used_log(directories[1].path());
            fs::remove_file(key_directory.join("safety-log-owner.json")).unwrap();
            let [source_path, key_path] =
                [former_directory, key_directory.clone()].map(|path| path.join("identity.key"));
            if is_replaced {
                replace_identity(source_path.parent().unwrap(), &key_directory);
            }
            if keeps_modification_time {
                fs::File::open(&key_path).unwrap().set_modified(read_time(&source_path)).unwrap();
            }
            for _ in 0..2 {
                let state = load_state(&key_directory);
                assert_eq!(
                    (state.is_incomplete(), state.get_signed_height()),
                    (is_replaced, Height(3))
                );
            }
        }
    }

    /// Erases the file identity, which the releases before protocol version 3 did not store.
    fn remove_file_identity(log_path: &Path) {
        let mut bytes = fs::read(log_path).unwrap();
        bytes[512..1024].fill(0);
        fs::write(log_path, bytes).unwrap();
    }

    #[test]
    fn log_of_an_earlier_release_keeps_its_records_but_is_incomplete() {
        for has_torn_tail in [false, true] {
            let directory = tempfile::tempdir().unwrap();
            let (key_directory, log_path, _) = create_used_log(directory.path());
            remove_file_identity(&log_path);
            let tail = vec![1; usize::from(has_torn_tail)];
            fs::write(&log_path, [fs::read(&log_path).unwrap(), tail].concat()).unwrap();
            // Removing the tail must not bind the log, even if the node stops right afterwards.
            SafetyLog::open(&log_path).unwrap();
            for _ in 0..2 {
                let state = load_state(&key_directory);
                assert!(state.is_incomplete());
                assert_eq!(state.get_signed_height(), Height(3));
            }
        }
    }

    #[test]
    fn confirmed_log_of_an_earlier_release_is_complete_even_if_unused() {
        let directory = tempfile::tempdir().unwrap();
        let (used_directory, ..) = create_used_log(directory.path());
        let unused_directory = directory.path().join("unused");
        KeyDirectory::create(&unused_directory).unwrap();
        for (key_directory, height) in [(used_directory, 3), (unused_directory, 0)] {
            let log_path = key_directory.join("safety.log");
            remove_file_identity(&log_path);
            bind_safety_log(&log_path.into()).unwrap();
            let state = load_state(&key_directory);
            assert!(!state.is_incomplete());
            assert_eq!(state.get_signed_height(), Height(height));
        }
    }

    #[test]
    fn confirmation_does_not_bind_a_known_copy() {
        let directory = tempfile::tempdir().unwrap();
        let (key_directory, log_path, backup_path) = create_used_log(directory.path());
        fs::copy(&log_path, &backup_path).unwrap();
        fs::rename(&backup_path, &log_path).unwrap();
        bind_safety_log(&log_path.into()).unwrap();
        assert!(load_state(&key_directory).is_incomplete());
    }

    #[test]
    fn accepts_a_renamed_directory() {
        let directory = tempfile::tempdir().unwrap();
        let (key_directory, ..) = create_used_log(directory.path());
        let renamed_directory = directory.path().join("renamed");
        fs::rename(&key_directory, &renamed_directory).unwrap();
        assert!(!load_state(&renamed_directory).is_incomplete());

        KeyDirectory::create(&key_directory).unwrap();
        let unused_directory = directory.path().join("unused");
        fs::rename(&key_directory, &unused_directory).unwrap();
        assert!(!load_state(&unused_directory).is_incomplete());
    }

    #[test]
    fn marks_a_backup_from_before_the_first_start_until_recovery() {
        for is_overwritten in [false, true] {
            let directory = tempfile::tempdir().unwrap();
            let [key_directory, backup_path] =
                ["keys", "backup"].map(|name| directory.path().join(name));
            let log_path = KeyDirectory::create(&key_directory).unwrap().get_safety_log_path();
            fs::copy(&log_path, &backup_path).unwrap();
            sign_at_height(&key_directory, Height(3));
            if is_overwritten {
                fs::copy(&backup_path, &log_path).unwrap();
            } else {
                fs::rename(&backup_path, &log_path).unwrap();
            }
            assert!(load_state(&key_directory).is_incomplete());
            assert!(recover_safety_log(&key_directory).unwrap());
            assert!(!load_state(&key_directory).is_incomplete());
        }
    }

    #[test]
    fn only_the_first_relaunch_registration_from_the_original_keys_has_a_complete_log() {
        let directory = tempfile::tempdir().unwrap();
        let get_path = |name: &str| directory.path().join(name);
        KeyDirectory::create(&get_path("source")).unwrap();
        for (backup, names) in [
            ("key-backup", &["identity.key"][..]),
            ("full-backup", &["identity.key", "safety.log"]),
        ] {
            fs::create_dir(get_path(backup)).unwrap();
            for name in names {
                fs::copy(get_path("source").join(name), get_path(backup).join(name)).unwrap();
            }
        }
        for (source, is_mark_expected) in
            [("source", false), ("source", true), ("key-backup", true), ("full-backup", true)]
        {
            let target = get_path("target");
            for _ in 0..2 {
                KeyDirectory::copy_identity(&get_path(source), &target).unwrap();
            }
            assert_eq!(load_state(&target).is_incomplete(), is_mark_expected, "{source}");
            recover_safety_log(&target).unwrap();
            assert!(!load_state(&target).is_incomplete());
            fs::remove_dir_all(target).unwrap();
        }
    }

    /// The fault model counts this validator as faulty, since the use of a copy changes no original.
    #[test]
    #[should_panic(expected = "the log passes as current")]
    fn known_issue_original_of_a_used_copy_passes_as_current() {
        let (original_directory, copy_directory) =
            (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        KeyDirectory::create(original_directory.path()).unwrap();
        for name in ["identity.key", "safety.log"] {
            fs::copy(original_directory.path().join(name), copy_directory.path().join(name))
                .unwrap();
        }
        recover_safety_log(copy_directory.path()).unwrap();
        sign_at_height(copy_directory.path(), Height(3));
        assert!(load_state(original_directory.path()).is_incomplete(), "the log passes as current");
    }

    /// Only root can give the directory to another user, so any other user's stays its own.
    #[test]
    fn recovery_leaves_the_log_to_the_owner_of_its_directory() {
        let directory = tempfile::tempdir().unwrap();
        let (key_directory, log_path, _) = create_used_log(directory.path());
        _ = std::os::unix::fs::chown(&key_directory, Some(12_345), None);
        recover_safety_log(&key_directory).unwrap();
        let [directory_owner, log_owner] =
            [key_directory, log_path].map(|path| path.metadata().unwrap().uid());
        assert_eq!(log_owner, directory_owner);
    }

    /// A hard link keeps the inode of the first run, as a snapshot of the same volume does.
    /// The fault model counts this validator as faulty, since its disk equals that after a crash.
    #[test]
    #[should_panic(expected = "the log passes as current")]
    fn known_issue_volume_that_is_rolled_back_in_place_passes_as_current() {
        let directory = tempfile::tempdir().unwrap();
        let (key_directory, log_path, backup_path) = create_used_log(directory.path());
        fs::hard_link(&log_path, &backup_path).unwrap();
        sign_at_height(&key_directory, Height(9));
        fs::rename(&backup_path, &log_path).unwrap();
        assert!(load_state(&key_directory).is_incomplete(), "the log passes as current");
    }
}
