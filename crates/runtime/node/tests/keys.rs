//! Creating and opening a key directory.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use dervanta_node::keys::{KeyDirectory, KeyError};
use dervanta_storage::{OpenedSafetyLog, SafetyLog};
use dervanta_types::ChainId;
use tempfile::tempdir;

#[test]
fn creates_private_key_with_empty_safety_log() {
    let directory = tempdir().unwrap();
    let created_keys = KeyDirectory::create(directory.path()).unwrap();
    let opened_keys = KeyDirectory::open(directory.path()).unwrap();
    assert_eq!(
        created_keys.get_identity().network_secret,
        opened_keys.get_identity().network_secret
    );
    let metadata = fs::metadata(directory.path().join("identity.key")).unwrap();
    assert_eq!(metadata.permissions().mode() & 0o777, 0o600);
    let log = SafetyLog::open(opened_keys.get_safety_log_path()).unwrap();
    assert!(matches!(log, OpenedSafetyLog::Intact { records, .. } if records.is_empty()));
}

/// An empty log beside an old key would claim that the key has never signed.
#[test]
fn refuses_creation_while_either_file_exists() {
    for file_name in ["identity.key", "safety.log"] {
        let directory = tempdir().unwrap();
        KeyDirectory::create(directory.path()).unwrap();
        let removed_path = directory.path().join(file_name);
        fs::remove_file(&removed_path).unwrap();
        let result = KeyDirectory::create(directory.path());
        assert!(matches!(result, Err(KeyError::AlreadyExists { .. })));
        assert!(!removed_path.exists());
    }
}

#[test]
fn rejects_unknown_version_and_malformed_seed() {
    let directory = tempdir().unwrap();
    for (version, seed) in [(2, "ab".repeat(32)), (1, "ab".repeat(31))] {
        let text = format!(r#"{{"version": {version}, "seed": "{seed}"}}"#);
        fs::write(directory.path().join("identity.key"), text).unwrap();
        assert!(matches!(KeyDirectory::open(directory.path()), Err(KeyError::Malformed { .. })));
    }
}

#[test]
fn refuses_a_second_chain() {
    let directory = tempdir().unwrap();
    let keys = KeyDirectory::create(directory.path()).unwrap();
    let (first_chain, second_chain) = (ChainId([1; 32]), ChainId([2; 32]));
    assert!(!keys.check_chain(second_chain).unwrap());
    keys.bind_chain(first_chain).unwrap();
    assert!(matches!(keys.bind_chain(second_chain), Err(KeyError::OtherChain { .. })));
    assert!(keys.check_chain(first_chain).unwrap());
}

/// Only its fsync opens an ancestor, and inotify reports that.
#[cfg(target_os = "linux")]
#[test]
fn syncs_the_parent_of_a_new_key_directory() {
    use rustix::fs::inotify::{self, CreateFlags, WatchFlags};

    let parent = tempdir().unwrap();
    let watcher = inotify::init(CreateFlags::NONBLOCK).unwrap();
    inotify::add_watch(&watcher, parent.path(), WatchFlags::OPEN).unwrap();
    let directory = parent.path().join("node/keys");
    KeyDirectory::create(&directory).unwrap();
    let mut buffer = [std::mem::MaybeUninit::uninit(); 1024];
    let mut events = inotify::Reader::new(watcher, &mut buffer);
    while events.next().expect("the parent was not opened").file_name().is_some() {}
    assert_eq!(fs::metadata(directory).unwrap().permissions().mode() & 0o777, 0o700);
}

#[test]
fn names_the_defect_of_a_damaged_chain_file() {
    let directory = tempdir().unwrap();
    let (keys, path) =
        (KeyDirectory::create(directory.path()).unwrap(), directory.path().join("chain.json"));
    let chain_id = ChainId([1; 32]);
    let newer_file = format!(r#"{{"version": 2, "chain_id": "{chain_id}"}}"#);
    for (content, expected) in
        [("", "the file is empty"), ("{", "EOF while parsing"), (&newer_file, "version is 2")]
    {
        fs::write(&path, content).unwrap();
        let error = keys.bind_chain(chain_id).unwrap_err();
        assert!(
            matches!(&error, KeyError::MalformedChainFile { cause, .. } if cause.starts_with(expected)),
            "{error}"
        );
        assert_eq!(fs::read_to_string(&path).unwrap(), content);
    }
    fs::remove_file(path).unwrap();
    keys.bind_chain(chain_id).unwrap();
}

#[test]
fn refuses_oversized_files() {
    let directory = tempdir().unwrap();
    let keys = KeyDirectory::create(directory.path()).unwrap();
    for name in ["identity.key", "chain.json"] {
        fs::write(directory.path().join(name), [b' '; 4097]).unwrap();
    }
    for error in [
        KeyDirectory::open(directory.path()).unwrap_err(),
        keys.check_chain(ChainId([1; 32])).unwrap_err(),
    ] {
        assert!(error.to_string().ends_with("the file exceeds 4096 bytes"), "{error}");
    }
}
