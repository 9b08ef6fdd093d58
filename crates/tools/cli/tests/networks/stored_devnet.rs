//! Resumes a devnet that a release has stored in `fixtures`.

use std::fs;
use std::net::{Ipv4Addr, UdpSocket};
use std::ops::Range;
use std::process::Command;
use std::time::Duration;

use dervanta_client::NodeClient;
use dervanta_devnet::testing::poll_with_timeout;
use dervanta_devnet::{Devnet, DevnetOptions};
use dervanta_types::{Height, PROTOCOL_VERSION};
use serde_json::Value;

use crate::support::Workspace;

pub const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../fixtures");
/// Other tests, also those of the TypeScript SDK, hold the ports for as long as they run.
const PORT_TIMEOUT: Duration = Duration::from_secs(600);
pub const DEVNET: &str = "--devnet devnet/devnet.json";
const STARTUP_TIMEOUT: Duration = Duration::from_secs(180);

pub struct StoredDevnet {
    pub devnet: Devnet,
    pub workspace: Workspace,
    /// The locks that `find_free_base_port` observes.
    _port_locks: Vec<UdpSocket>,
}

impl StoredDevnet {
    pub async fn open_fixture(format_version: u32, ports: Range<u16>) -> Self {
        Self::open_archive(format_version, "devnet.tar.gz", ports).await
    }

    /// The stored state holds the validators' addresses, so the `ports` cannot be chosen.
    pub async fn open_archive(format_version: u32, archive_name: &str, ports: Range<u16>) -> Self {
        let port_locks = poll_with_timeout("the fixture's ports", PORT_TIMEOUT, async || {
            ports.clone().map(|port| UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).ok()).collect()
        })
        .await;
        let workspace = unpack_fixture(format_version, archive_name);
        let options = DevnetOptions {
            directory: workspace.get_path("devnet"),
            node_executable: Some(env!("CARGO_BIN_EXE_dervanta").into()),
            ..DevnetOptions::default()
        };
        Self { devnet: Devnet::open(&options).await.unwrap(), workspace, _port_locks: port_locks }
    }

    pub async fn start_nodes(&mut self, indices: impl IntoIterator<Item = usize> + Clone) {
        indices.clone().into_iter().for_each(|index| self.devnet.restart_node(index).unwrap());
        self.devnet.wait_until_ready(indices, STARTUP_TIMEOUT).await.unwrap();
        self.devnet.write_manifest().unwrap();
    }

    /// Checks that nodes 0 to 3 hold the same last block of `version` and the same block after it,
    /// which has the latest version.
    pub async fn assert_upgrade_after(&self, height: Height, version: u32) {
        let mut block_ids = Vec::new();
        for node in &self.devnet.get_manifest().nodes[..4] {
            let client = NodeClient::new(&node.api_url);
            let parent = client.get_block(height).await.unwrap();
            let block = client.get_block(height.get_next()).await.unwrap();
            assert_eq!(block.parent_id, parent.block_id);
            block_ids.push(block.block_id);
            assert_eq!(
                [parent, block].map(|block| block.header.unwrap().version),
                [version, PROTOCOL_VERSION]
            );
        }
        assert_eq!(block_ids, [block_ids[0]; 4]);
    }

    #[track_caller]
    pub fn run_command(&self, arguments: &str) -> Value {
        self.workspace.run_command(&format!("{arguments} {DEVNET}"))
    }
}

/// Returns a workspace with the files of `format_version`, and the content of `archive_name`.
pub fn unpack_fixture(format_version: u32, archive_name: &str) -> Workspace {
    let workspace = Workspace::new();
    for entry in fs::read_dir(format!("{FIXTURE_DIRECTORY}/version-{format_version}"))
        .unwrap()
        .map(Result::unwrap)
    {
        fs::copy(entry.path(), workspace.get_path("").join(entry.file_name())).unwrap();
    }
    let status = Command::new("tar")
        .args(["-xf", archive_name])
        .current_dir(workspace.get_path(""))
        .status();
    assert!(status.unwrap().success());
    workspace
}
