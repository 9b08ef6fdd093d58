//! A small devnet, and nodes outside it that are set up as an operator would.

use std::fmt::Debug;
use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use dervanta_client::{
    Client, ClientConfig, NodeClient, SendOutcome, Signer, TransactionBuilder, Wallet,
};
use dervanta_devnet::files::read_log_tail;
use dervanta_devnet::log::find_events;
use dervanta_devnet::{Devnet, DevnetOptions, derive_account_seed, find_free_base_port};
use dervanta_types::api::StatusResponse;
use dervanta_types::{AccountId, Amount, BondRequest, Created, Operation, Outcome};
use serde_json::Value;
use tempfile::TempDir;

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_dervanta");
const TEST_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The ports of the nodes that a test adds follow those of the genesis validators.
const MAX_ADDED_NODE_COUNT: u16 = 4;
const PORTS_PER_GENESIS_NODE: u16 = 3;

pub struct TestNetwork {
    pub devnet: Devnet,
    next_port: u16,
    directory: TempDir,
}

impl TestNetwork {
    /// Starts four validators, unless `configure` sets another number.
    pub async fn start(configure: impl FnOnce(&mut DevnetOptions)) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let mut options = DevnetOptions {
            directory: directory.path().join("devnet"),
            node_executable: Some(EXECUTABLE.into()),
            startup_timeout: Some(TEST_TIMEOUT),
            ..DevnetOptions::default()
        };
        (options.chain.accounts, options.chain.items) = (Some(8), Some(8));
        options.chain.round_interval = Some(Duration::from_millis(400));
        options.chain.network_delay = Some(Duration::from_millis(100));
        (options.chain.epoch_length, options.chain.dkg_phase_length) = (Some(60), Some(30));
        (options.chain.activation_delay, options.chain.ejection_timeout) = (Some(720), Some(720));
        (options.snapshot_interval, options.retained_blocks) = (Some(120), Some(128));
        configure(&mut options);
        let node_count = *options.chain.nodes.get_or_insert(4) as u16;
        let base_port = find_free_base_port(node_count + MAX_ADDED_NODE_COUNT).unwrap();
        options.chain.base_port = Some(base_port);
        let devnet = Devnet::start(&options).await.unwrap();
        Self { devnet, next_port: base_port + PORTS_PER_GENESIS_NODE * node_count, directory }
    }

    pub fn get_genesis_node(&self, index: usize) -> NodeClient {
        NodeClient::new(&self.devnet.get_manifest().nodes[index].api_url)
    }

    pub fn get_genesis_seed(&self, index: usize) -> String {
        self.devnet.get_manifest().nodes[index].seed.clone()
    }

    pub fn allocate_address(&mut self) -> String {
        self.next_port += 1;
        format!("127.0.0.1:{}", self.next_port - 1)
    }

    /// Runs `dervanta init` for a node that is not started yet.
    pub fn create_node(&mut self) -> AddedNode {
        let directory = self.directory.path().join(format!("node-{}", self.next_port));
        let (address, api_address) = (self.allocate_address(), self.allocate_address());
        let genesis_directory = self.devnet.get_manifest().genesis_directory.clone();
        let mut command = Command::new(EXECUTABLE);
        command.args(["init", "--json", "--address", &address, "--owner", "0"]);
        command.arg("--genesis").arg(&genesis_directory);
        command.arg("--output").arg(directory.join("request.json")).arg("--key-directory");
        let output = command.arg(directory.join("keys")).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        let description: Value = serde_json::from_slice(&output.stdout).unwrap();
        AddedNode {
            api: NodeClient::new(format!("http://{api_address}")),
            seed: description["seed"].as_str().unwrap().to_owned(),
            address,
            api_address,
            directory,
            genesis_directory,
            process: None,
        }
    }

    /// Executes `operation` of account 0 through `node` alone, and verifies its receipt.
    pub async fn execute_operation(&self, node: &NodeClient, operation: Operation) -> Created {
        let chain_id = self.devnet.get_manifest().chain_id;
        let config = ClientConfig::new(vec![node.get_endpoint().to_owned()], chain_id);
        let client =
            Client::connect(ClientConfig { checkpoint_directory: None, ..config }).await.unwrap();
        let signer = self.load_signer();
        let mut builder = TransactionBuilder::new(signer.get_account(), operation.clone());
        if let Operation::ListItem { item, .. } = operation {
            builder =
                builder.with_item_version(item, client.get_item(item).await.unwrap().value.version);
        }
        match client.execute_builder(&signer, builder).await.unwrap().outcome {
            SendOutcome::Final { outcome: Outcome::Applied(created), .. } => created,
            outcome => panic!("the operation was not applied: {outcome:?}"),
        }
    }

    pub async fn transfer_coin(&self, node: &NodeClient) {
        let transfer = Operation::Transfer { recipient: AccountId(1), amount: Amount(1) };
        self.execute_operation(node, transfer).await;
    }

    /// Runs the space-separated `arguments` against `node` with the wallet of `account_index`.
    /// Returns the JSON result, or the error output.
    pub fn run_command(
        &self,
        node: &NodeClient,
        account_index: u32,
        arguments: &str,
    ) -> Result<Value, String> {
        let mut command = Command::new(EXECUTABLE);
        command.args(arguments.split(' ')).args(["--json", "--endpoint", node.get_endpoint()]);
        command.args(["--chain-id", &self.devnet.get_manifest().chain_id.to_string()]);
        // The owners of the genesis validators have no wallet file.
        let (account, manifest) = (AccountId(account_index), self.devnet.get_manifest());
        let wallet_path = self.devnet.get_wallet_path(account);
        let seed = derive_account_seed(&manifest.account_seed, account);
        Wallet::from_seed(seed, Some(account)).save(&wallet_path).unwrap();
        command.arg("--wallet").arg(wallet_path);
        let checkpoint_directory = tempfile::tempdir().unwrap();
        command.env("DERVANTA_CHECKPOINT_DIRECTORY", checkpoint_directory.path());
        let output = command.output().unwrap();
        if !output.status.success() {
            return Err(String::from_utf8_lossy(&output.stderr).into_owned());
        }
        Ok(serde_json::from_slice(&output.stdout).unwrap())
    }

    /// Repeats [`Self::run_command`], and returns the first result that satisfies `condition`.
    pub async fn wait_for_output(
        &self,
        node: &NodeClient,
        arguments: &str,
        condition: impl Fn(&Value) -> bool,
    ) -> Value {
        wait_for_value(async || self.run_command(node, 0, arguments), condition).await
    }

    fn load_signer(&self) -> Signer {
        Wallet::load(&self.devnet.get_wallet_path(AccountId(0))).unwrap().create_signer().unwrap()
    }
}

/// A node that is not in genesis. Dropping it kills its process.
pub struct AddedNode {
    pub api: NodeClient,
    pub seed: String,
    pub address: String,
    pub api_address: String,
    directory: PathBuf,
    genesis_directory: PathBuf,
    process: Option<Child>,
}

impl AddedNode {
    pub fn start_process(&mut self, arguments: &[&str]) {
        self.kill_process();
        let log = File::options().create(true).append(true).open(self.directory.join("log"));
        let mut command = Command::new(EXECUTABLE);
        command.args(["node", "--threads", "1", "--log-format", "json", "--listen", &self.address]);
        command.args(["--api-listen", &self.api_address]).args(arguments);
        command.arg("--genesis").arg(&self.genesis_directory);
        command.arg("--key-directory").arg(self.directory.join("keys"));
        command.arg("--data-directory").arg(self.directory.join("data"));
        self.process = Some(command.stderr(log.unwrap()).spawn().unwrap());
    }

    pub fn kill_process(&mut self) {
        if let Some(mut process) = self.process.take() {
            _ = process.kill();
            _ = process.wait();
        }
    }

    pub fn get_path(&self, relative_path: &str) -> PathBuf {
        self.directory.join(relative_path)
    }

    pub fn read_bond_request(&self) -> BondRequest {
        serde_json::from_slice(&fs::read(self.directory.join("request.json")).unwrap()).unwrap()
    }

    pub fn has_logged(&self, name: &str) -> bool {
        !find_events(&self.get_path("log"), name).unwrap().is_empty()
    }

    pub fn read_log(&self) -> String {
        fs::read_to_string(self.directory.join("log")).unwrap_or_default()
    }
}

impl Drop for AddedNode {
    fn drop(&mut self) {
        let exit_status = self.process.as_mut().map(Child::try_wait);
        self.kill_process();
        if std::thread::panicking() {
            eprintln!("exit status of the node at {}: {exit_status:?}", self.address);
            // A whole log would push the panic message out of truncated test output.
            let tail = read_log_tail(&self.get_path("log"));
            eprintln!("end of the log of the node at {}:\n{tail}", self.address);
        }
    }
}

/// Returns the first status of `node` that satisfies `condition`.
pub async fn wait_for_status(
    node: &NodeClient,
    condition: impl Fn(&StatusResponse) -> bool,
) -> StatusResponse {
    wait_for_value(async || node.get_status().await, condition).await
}

/// Repeats `fetch_value`, and returns its first result that satisfies `condition`.
pub async fn wait_for_value<T: Debug, E: Debug>(
    fetch_value: impl AsyncFn() -> Result<T, E>,
    condition: impl Fn(&T) -> bool,
) -> T {
    let deadline = Instant::now() + TEST_TIMEOUT;
    loop {
        match fetch_value().await {
            Ok(value) if condition(&value) => return value,
            result => assert!(Instant::now() < deadline, "timeout; last result: {result:?}"),
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
