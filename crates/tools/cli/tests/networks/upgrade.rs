//! The `upgrade` command, and a node that needs it.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use dervanta_storage::DirectoryLock;
use serde_json::json;

use crate::stored_devnet::unpack_fixture;

const VERSION_1_TIP: &str = "55:07a9a2d424481a35986124330400d78a7d622e50f3eab82068f7c19fee492ad2";

fn format_flags(index: usize) -> String {
    let node = format!("devnet/nodes/{index}");
    format!("--genesis devnet/genesis --key-directory {node}/keys --data-directory {node}/data")
}

/// Returns the modification time of each file and directory at or below `path`.
fn read_write_times(path: &Path) -> BTreeMap<PathBuf, SystemTime> {
    let entries = fs::read_dir(path).into_iter().flatten();
    (entries.flat_map(|entry| read_write_times(&entry.unwrap().path())))
        .chain([(path.to_owned(), path.metadata().unwrap().modified().unwrap())])
        .collect()
}

#[test]
fn node_changes_no_file_until_the_command_has_run() {
    for (version, archive_name, height) in [(2, "devnet.tar.gz", 72), (3, "devnet.tar.xz", 83)] {
        let (workspace, flags) = (unpack_fixture(version, archive_name), format_flags(0));
        let write_times = read_write_times(&workspace.get_path("devnet"));
        for command in ["node --check", "node --listen 127.0.0.1:0 --api-listen 127.0.0.1:0"] {
            workspace.assert_failure(&format!("{command} {flags}"), "run `dervanta upgrade`");
        }
        let lock = DirectoryLock::acquire(workspace.get_path("devnet/nodes/0/keys")).unwrap();
        workspace.assert_failure(&format!("upgrade {flags}"), "the node must be stopped");
        drop(lock);
        workspace.assert_failure(&format!("upgrade {flags}-typo"), "data-typo does not exist");
        for suffix in ["/..", "/../keys"] {
            workspace
                .assert_failure(&format!("upgrade {flags}{suffix}"), "holds no data of a node");
        }
        assert_eq!(read_write_times(&workspace.get_path("devnet")), write_times);

        for _ in 0..2 {
            let result = workspace.run_command(&format!("upgrade {flags}"));
            assert_eq!(
                [&result["height"], &result["unverified_heights"]],
                [&json!(height), &json!([])]
            );
            // Only a log of version 3 shows that it was unpacked from an archive.
            assert_eq!(result["is_safety_log_original"], version < 3);
        }
        workspace.run_command(&format!("node --check {flags}"));
    }
}

#[test]
fn chain_that_is_older_than_its_evidence_period_needs_a_true_block_id() {
    let (workspace, flags) = (unpack_fixture(1, "devnet.tar.gz"), format_flags(0));
    let write_times = read_write_times(&workspace.get_path("devnet"));
    workspace.assert_failure(&format!("upgrade {flags}"), "--checkpoint 55:BLOCK_ID");
    let false_tip = format!("55:{}", "1".repeat(64));
    workspace
        .assert_failure(&format!("upgrade {flags} --checkpoint {false_tip}"), "--allow-rollback");
    assert_eq!(read_write_times(&workspace.get_path("devnet")), write_times);

    let configuration =
        "genesis = '../../genesis'\nkey_directory = 'keys'\ndata_directory = 'data'";
    fs::write(workspace.get_path("devnet/nodes/0/node.toml"), configuration).unwrap();
    let result = workspace.run_command(&format!(
        "upgrade --config devnet/nodes/0/node.toml --checkpoint {VERSION_1_TIP}"
    ));
    assert_eq!([&result["height"], &result["unverified_heights"]], [&json!(55), &json!([])]);
}
