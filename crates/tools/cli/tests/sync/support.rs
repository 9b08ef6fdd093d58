//! A four-node devnet with short rounds, and checks on its nodes.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use dervanta_client::NodeClient;
use dervanta_devnet::testing::find_events;
use dervanta_devnet::testing::{WAIT_TIMEOUT, wait_until};
use dervanta_devnet::{ChainFlags, Devnet, DevnetOptions, find_free_base_port};
use dervanta_types::Height;
use dervanta_types::api::StatusResponse;
use tempfile::TempDir;
use tokio::process::Command;
use tokio::time::timeout;

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_dervanta");
pub const SNAPSHOT_INTERVAL: u64 = 8;
const NODE_COUNT: u16 = 4;
pub const INSTALLATION_EVENT: &str = "snapshot_installed";

pub struct Cluster {
    pub devnet: Devnet,
    pub directory: TempDir,
}

impl Cluster {
    /// With `has_archives`, nodes 0 and 1 keep every block.
    pub async fn start(has_archives: bool) -> Self {
        let flags = ChainFlags {
            // The snapshot has several chunks.
            accounts: Some(60_000),
            round_interval: Some(Duration::from_millis(400)),
            epoch_length: Some(60),
            ..ChainFlags::default()
        };
        Self::start_with(has_archives, flags).await
    }

    /// Like [`Self::start`], with the chain of `flags`.
    pub async fn start_with(has_archives: bool, flags: ChainFlags) -> Self {
        let directory = TempDir::new().unwrap();
        let options = DevnetOptions {
            directory: directory.path().join("devnet"),
            chain: ChainFlags {
                nodes: Some(NODE_COUNT.into()),
                base_port: Some(find_free_base_port(NODE_COUNT).unwrap()),
                ..flags
            },
            snapshot_interval: Some(SNAPSHOT_INTERVAL),
            retained_blocks: Some(4),
            startup_timeout: Some(WAIT_TIMEOUT),
            node_executable: Some(EXECUTABLE.into()),
            ..DevnetOptions::default()
        };
        let mut devnet = Devnet::open(&options).await.unwrap();
        for index in 0..NODE_COUNT.into() {
            devnet.edit_node_command(index, |command| {
                command.retain(|argument| has_archives || argument != "--archive");
            });
        }
        devnet.start_nodes().await.unwrap();
        Self { devnet, directory }
    }

    pub fn get_client(&self, index: usize) -> NodeClient {
        NodeClient::new(&self.devnet.get_manifest().nodes[index].api_url)
    }

    pub fn get_data_directory(&self, index: usize) -> PathBuf {
        self.devnet.get_manifest().nodes[index].data_directory.clone()
    }

    pub fn count_log_events(&self, index: usize, name: &str) -> usize {
        find_events(&self.devnet, index, name).len()
    }

    pub async fn get_status(&self, index: usize) -> StatusResponse {
        self.get_client(index).get_status().await.unwrap()
    }

    /// Changes the ledger, so that equal state roots are not those of genesis.
    pub async fn send_load(&self) {
        let mut command = Command::new(EXECUTABLE);
        command.args(["bench", "--rate", "50", "--duration", "2s", "--seed", "1", "--devnet"]);
        let output = command.arg(self.devnet.get_manifest_path()).output().await.unwrap();
        assert!(output.status.success(), "{output:?}");
    }

    /// Waits until every node in `indices` has pruned the block of `height`.
    pub async fn wait_until_pruned(&self, indices: &[usize], height: Height) {
        for &index in indices {
            wait_until("pruning", async || self.get_status(index).await.oldest_height > height)
                .await;
        }
    }

    pub fn erase_node(&mut self, index: usize) {
        self.devnet.kill_node(index);
        fs::remove_dir_all(self.get_data_directory(index)).unwrap();
    }

    /// Restarts node `index`, waits until it votes, and checks its state.
    pub async fn restart_and_check(&mut self, index: usize) {
        self.devnet.restart_node(index).unwrap();
        self.devnet.wait_until_ready([index], WAIT_TIMEOUT).await.unwrap();
        self.check_state_root(index).await;
    }

    /// Compares the state of node `index` with that of node 0, which no test restarts.
    pub async fn check_state_root(&self, index: usize) {
        let status = self.get_status(index).await;
        wait_until("the next block", async || self.get_status(0).await.height > status.height)
            .await;
        let block = self.get_client(0).get_block(status.height.get_next()).await.unwrap();
        let header = block.header.unwrap();
        assert_eq!(status.state_root, header.parent_state_root, "node {index}");
        assert_eq!(status.block_id, header.parent_id, "node {index}");
    }

    /// Runs stopped node `index` after the shell command `setup`, with `arguments` added. Expects
    /// exit code 1, and returns the last line of its output.
    pub async fn run_until_failure(&self, index: usize, setup: &str, arguments: &[&str]) -> String {
        let mut command = Command::new("sh");
        command.args(["-c", &format!("{setup}; exec \"$@\""), "sh"]);
        command.args(&self.devnet.get_manifest().nodes[index].command).args(arguments);
        let output = command.stdin(Stdio::null()).kill_on_drop(true).output();
        let output = timeout(WAIT_TIMEOUT, output).await.expect("the node did not stop").unwrap();
        let log = String::from_utf8(output.stderr).unwrap();
        assert_eq!(output.status.code(), Some(1), "{}: {log}", output.status);
        log.lines().last().unwrap().to_owned()
    }
}

/// Returns the files of `directory` that are named `<height>.<extension>`, ascending by height.
pub fn list_files(directory: &Path, extension: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let mut paths: Vec<_> = paths.filter(|path| path.extension().unwrap() == extension).collect();
    paths.sort_by_key(|path| path.file_stem().unwrap().to_str().unwrap().parse::<u64>().unwrap());
    paths
}
