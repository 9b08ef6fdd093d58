//! Interrupts the upgrade of the nodes in `fixtures` at each write.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::process::Command;

use dervanta_memory_storage::MemoryFileSystem;
use dervanta_node_core::open_safety_log;
use dervanta_storage::{
    HeightLog, OpenedSafetyLog, SafetyLog, create_directory, write_file_atomically,
};
use tempfile::TempDir;

use super::*;
use crate::json_file::read_json_file;

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../fixtures");
const LOG_PATH: &str = "/node/keys/safety.log";
const DATA_PATH: &str = "/node/data";

struct StoredNode {
    genesis: Genesis,
    path: PathBuf,
    directory: TempDir,
    options: UpgradeOptions,
}

impl StoredNode {
    fn unpack_fixture(archive_name: &str, index: usize) -> Self {
        let directory = TempDir::new().unwrap();
        let archive_path = format!("{FIXTURE_DIRECTORY}/{archive_name}");
        let status = Command::new("tar")
            .args(["-xf", &archive_path, "--exclude=index"])
            .current_dir(&directory)
            .status();
        assert!(status.unwrap().success());
        let trust = UpgradeTrust { trusts_stored_chain: true, ..UpgradeTrust::default() };
        Self {
            genesis: Genesis::open(directory.path().join("devnet/genesis")).unwrap(),
            path: directory.path().join(format!("devnet/nodes/{index}")),
            directory,
            options: UpgradeOptions { trust, is_log_confirmed: false },
        }
    }

    /// Returns the node's original disk, on which a log with a file identity is no copy.
    fn load_disk(&self, seed: u64) -> MemoryFileSystem {
        let disk = MemoryFileSystem::new(seed);
        copy_files(&self.path, &disk.get_path("/node"));
        let path = disk.get_path(LOG_PATH);
        if SafetyLog::read_origin(&path).unwrap() == Some(dervanta_storage::LogOrigin::Copy) {
            SafetyLog::create(&path, &read_log_records(&disk)).unwrap();
        }
        disk
    }

    fn run_upgrade(&self, disk: &MemoryFileSystem) -> Result<UpgradeReport> {
        upgrade_files(
            &self.genesis,
            &disk.get_path(LOG_PATH),
            &disk.get_path(DATA_PATH),
            &self.options,
        )
    }

    /// Checks that after a kill or a power loss, the node either asks for the upgrade again or has
    /// the files of an uninterrupted one.
    fn interrupt_each_write(&self) -> UpgradeReport {
        let (expected_records, disk) = (read_log_records(&self.load_disk(0)), self.load_disk(0));
        let initial_count = disk.get_write_count();
        let report = self.run_upgrade(&disk).unwrap();
        let (total_count, expected_data) =
            (disk.get_write_count() - initial_count, read_data(&disk));
        assert!(total_count > 0 && !expected_records.is_empty());
        for (write_count, loses_power) in
            (0..total_count).flat_map(|count| [(count, false), (count, true)])
        {
            let disk = self.load_disk(write_count);
            disk.stop_at_write(write_count);
            _ = self.run_upgrade(&disk);
            if loses_power {
                disk.lose_power()
            } else {
                disk.clear_write_fault()
            }
            while needs_upgrade(&self.genesis, disk.get_path(DATA_PATH)).unwrap() {
                assert_eq!(self.run_upgrade(&disk).unwrap().height, report.height);
                disk.lose_power_with(0.0);
            }
            let case = format!("{:?}, write {write_count}, loses_power {loses_power}", self.path);
            let data = read_data(&disk);
            let mut paths = data.keys().chain(expected_data.keys());
            assert_eq!(
                paths.find(|&path| data.get(path) != expected_data.get(path)),
                None,
                "{case}"
            );
            assert!(read_log_records(&disk) == expected_records, "{case}");
            assert!(is_log_complete(&disk), "{case}");
        }
        report
    }
}

fn copy_files(source: &Path, target: &StoragePath) {
    if source.is_file() {
        return write_file_atomically(target, &fs::read(source).unwrap(), 0o600).unwrap();
    }
    create_directory(target).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        copy_files(&entry.path(), &target.join(entry.file_name()));
    }
}

fn read_log_records(disk: &MemoryFileSystem) -> Vec<Vec<u8>> {
    match SafetyLog::open(disk.get_path(LOG_PATH)).unwrap() {
        OpenedSafetyLog::Intact { records, .. } => records,
        other => panic!("{other:?}"),
    }
}

fn is_log_complete(disk: &MemoryFileSystem) -> bool {
    !open_safety_log(&disk.get_path(LOG_PATH)).unwrap().1.is_incomplete()
}

/// Returns each record of each log, and the content of every other file that is not temporary.
fn read_data(disk: &MemoryFileSystem) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut data = BTreeMap::new();
    for path in disk.list_files(DATA_PATH) {
        match path.extension().and_then(|extension| extension.to_str()) {
            Some("tmp") => {}
            Some("segment") => {
                let log = HeightLog::open_read_only(disk.get_path(&path).get_parent()).unwrap();
                for height in log.get_range().into_iter().flatten() {
                    let record = log.read(height).ok().flatten();
                    data.extend(
                        record.map(|bytes| (path.with_file_name(height.to_string()), bytes)),
                    );
                }
            }
            _ => _ = data.insert(path.clone(), disk.get_path(path).read_file().unwrap().unwrap()),
        }
    }
    data
}

#[test]
fn archives_and_pruning_nodes_of_every_release_survive_a_kill_at_each_write() {
    for (archive_name, heights) in [
        ("version-1/devnet.tar.gz", [55, 54]),
        ("version-2/devnet.tar.gz", [72, 72]),
        ("version-3/scheduled-devnet.tar.xz", [10, 10]),
        ("version-3/devnet.tar.xz", [83, 80]),
    ] {
        let reports = [0, 3]
            .map(|index| StoredNode::unpack_fixture(archive_name, index).interrupt_each_write());
        assert_eq!(reports.map(|report| report.height.0), heights, "{archive_name}");
    }
}

#[test]
fn archive_with_unverified_blocks_survives_a_kill_at_each_write() {
    let mut node = StoredNode::unpack_fixture("version-3/expired-devnet.tar.xz", 1);
    let checkpoint = read_json_file(&node.directory.path().join("devnet/checkpoint.json")).unwrap();
    node.options.trust = UpgradeTrust {
        checkpoints: vec![checkpoint],
        allows_rollback: true,
        ..UpgradeTrust::default()
    };
    let report = node.interrupt_each_write();
    assert!(
        report.unverified_heights.iter().any(|range| range.contains(&21) && range.contains(&40)),
        "{report:?}"
    );
}

#[test]
fn old_log_that_is_restored_beside_upgraded_data_needs_a_confirmation() {
    let mut node = StoredNode::unpack_fixture("version-2/devnet.tar.gz", 3);
    for is_log_confirmed in [false, true] {
        node.options.is_log_confirmed = is_log_confirmed;
        let disk = node.load_disk(0);
        node.run_upgrade(&disk).unwrap();
        copy_files(&node.path.join("keys/safety.log"), &disk.get_path(LOG_PATH));
        node.run_upgrade(&disk).unwrap();
        assert_eq!(is_log_complete(&disk), is_log_confirmed);
    }
}
