//! The devnet's directory handling and process control, with mock node processes.

use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::time::Duration;

use axum::routing::get;
use axum::{Json, Router};
use dervanta_chain::genesis::Genesis;
use dervanta_client::Wallet;
use dervanta_crypto::Hash;
use dervanta_crypto::ed25519::SigningKey;
use dervanta_devnet::{
    ChainFlags, Devnet, DevnetManifest, DevnetOptions, derive_account_seed, find_free_base_port,
};
use dervanta_node::keys::KeyDirectory;
use dervanta_state::State;
use dervanta_types::api::StatusResponse;
use dervanta_types::{AccountId, BlockId, Height, ItemId, Owner, ValidatorId};
use nix::sys::signal::kill;
use nix::unistd::Pid;
use tempfile::tempdir;

fn get_fixture_path(file_name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(file_name)
}

fn create_options(directory: &Path) -> DevnetOptions {
    let base_port = Some(find_free_base_port(4).unwrap());
    DevnetOptions {
        directory: directory.to_owned(),
        chain: ChainFlags { base_port, accounts: Some(10), items: Some(25), ..Default::default() },
        node_executable: Some(get_fixture_path("idle-node.sh")),
        ..Default::default()
    }
}

/// Serves the status of every node from this process. Only the first `voting_count` are voting.
async fn serve_mock_statuses(manifest: &DevnetManifest, voting_count: usize) {
    for node in &manifest.nodes {
        let status = StatusResponse {
            chain_id: manifest.chain_id,
            height: Height(1),
            block_id: BlockId([0; 32]),
            timestamp_ms: 0,
            state_root: Hash::ZERO,
            synced: true,
            voting: node.index < voting_count,
            validator_count: 4,
            active_group_count: 8,
            genesis_dealer_count: 4,
            oldest_height: Height(1),
            indexed: false,
            indexed_height: None,
            chain_participation: Default::default(),
            own_participation: None,
            access: Default::default(),
            shards: Default::default(),
            protocol: Default::default(),
            clock_ms: 0,
            executed_tip: dervanta_types::StateStatement {
                height: Height(1),
                block_id: BlockId([0; 32]),
                timestamp_ms: 0,
                state_root: Hash::ZERO,
            },
        };
        let router = Router::new().route("/v1/status", get(|| async { Json(status) }));
        let address = node.api_url.trim_start_matches("http://");
        let listener = tokio::net::TcpListener::bind(address).await.unwrap();
        tokio::spawn(axum::serve(listener, router).into_future());
    }
}

/// Also true for a process that has exited but is not reaped.
fn is_process_present(pid: u32) -> bool {
    kill(Pid::from_raw(pid.cast_signed()), None).is_ok()
}

fn list_pids(manifest: &DevnetManifest) -> Vec<u32> {
    manifest.nodes.iter().map(|node| node.pid).collect()
}

#[track_caller]
fn assert_error_contains<T: std::fmt::Debug>(result: anyhow::Result<T>, expected_text: &str) {
    let message = format!("{:#}", result.unwrap_err());
    assert!(message.contains(expected_text), "{message}");
}

#[tokio::test]
async fn genesis_matches_manifest_keys_and_wallets() {
    let directory = tempdir().unwrap();
    let devnet = Devnet::open(&create_options(directory.path())).await.unwrap();
    let manifest = devnet.get_manifest();
    let genesis = Genesis::open(&manifest.genesis_directory).unwrap();
    let State { ledger, membership, .. } = genesis.load_state().unwrap();
    assert_eq!(ledger.get_summary().account_count, 14);
    assert_eq!(ledger.get_item(ItemId(23)).unwrap().owner, Owner::Account(AccountId(3)));

    let public_key = ledger.get_account(AccountId(3)).unwrap().public_key;
    let seed = derive_account_seed(&manifest.account_seed, AccountId(3));
    assert_eq!(SigningKey::from_seed(&seed).get_public_key(), public_key);
    let wallet = Wallet::load(&devnet.get_wallet_path(AccountId(3))).unwrap();
    assert_eq!(wallet.get_public_key(), public_key);

    for (node, id) in manifest.nodes.iter().zip(0..) {
        let keys = KeyDirectory::open(&node.key_directory).unwrap();
        let identity_key = keys.get_identity().signing_key.get_public_key();
        assert_eq!(membership.find_validator(&identity_key), Some(ValidatorId(id)));
        let validator = membership.get_validator(ValidatorId(id)).unwrap();
        assert_eq!(validator.owner, AccountId(10 + id));
        assert!(node.command.windows(2).any(|pair| pair == ["--listen", &validator.address]));
        assert_eq!(node.command.contains(&"--archive".into()), node.index < 2);
        assert_eq!(node.command.contains(&"--index".into()), node.index < 2);
        assert!(!node.command.contains(&"--partition-file".into()));
    }
}

#[tokio::test]
async fn resumes_chain_but_refuses_second_devnet_and_conflicting_flag() {
    let directory = tempdir().unwrap();
    let mut options = create_options(directory.path());
    let devnet = Devnet::open(&options).await.unwrap();
    devnet.write_manifest().unwrap();
    assert_error_contains(Devnet::open(&options).await, "locked by another process");
    let expected_manifest = DevnetManifest::read(&devnet.get_manifest_path()).unwrap();
    drop(devnet);

    options.chain = ChainFlags { nodes: Some(5), ..Default::default() };
    assert_error_contains(
        Devnet::open(&options).await,
        "--nodes is 5, but the existing devnet has 4",
    );
    options.chain.nodes = None;
    let devnet = Devnet::open(&options).await.unwrap();
    assert_eq!(devnet.get_manifest(), &expected_manifest);
    assert!(!devnet.get_manifest_path().exists());
}

#[tokio::test]
async fn repeats_interrupted_creation_but_keeps_foreign_files() {
    let directory = tempdir().unwrap();
    let options = create_options(directory.path());
    let foreign_directory = directory.path().join("wallets");
    fs::create_dir(&foreign_directory).unwrap();
    assert_error_contains(Devnet::open(&options).await, "is not part of a devnet");
    fs::remove_dir(foreign_directory).unwrap();

    let first_chain_id = Devnet::open(&options).await.unwrap().get_manifest().chain_id;
    let configuration_path = directory.path().join("config.json");
    fs::rename(&configuration_path, configuration_path.with_added_extension("pending")).unwrap();
    assert_ne!(Devnet::open(&options).await.unwrap().get_manifest().chain_id, first_chain_id);
}

#[tokio::test]
async fn reports_taken_port_before_creating_genesis() {
    let directory = tempdir().unwrap();
    let options = create_options(directory.path());
    let address = format!("127.0.0.1:{}", options.chain.base_port.unwrap() + 7);
    let _listener = TcpListener::bind(&address).unwrap();
    assert_error_contains(Devnet::open(&options).await, &format!("cannot listen on {address}"));
    assert!(!directory.path().join("genesis").exists());
}

#[tokio::test]
async fn keeps_the_manifest_if_nodes_of_the_previous_run_hold_the_ports() {
    let directory = tempdir().unwrap();
    let options = create_options(directory.path());
    let devnet = Devnet::open(&options).await.unwrap();
    devnet.write_manifest().unwrap();
    let _listener = TcpListener::bind(devnet.get_peer_address(0)).unwrap();
    let manifest_path = devnet.get_manifest_path();
    drop(devnet);
    assert_error_contains(Devnet::open(&options).await, "cannot listen on");
    assert!(manifest_path.exists());
}

#[tokio::test]
async fn reports_log_of_node_that_exits_during_startup() {
    let directory = tempdir().unwrap();
    let mut options = create_options(directory.path());
    options.node_executable_overrides.insert(2, get_fixture_path("failing-node.sh"));
    let mut devnet = Devnet::open(&options).await.unwrap();
    let message = devnet.start_nodes().await.unwrap_err().to_string();
    assert!(message.starts_with("node 2 exited with exit status: 3"), "{message}");
    assert!(message.ends_with("mock start-up failure"), "{message}");

    let pids = list_pids(devnet.get_manifest());
    drop(devnet);
    assert!(!pids.into_iter().any(is_process_present));
}

#[tokio::test]
async fn writes_no_manifest_while_a_node_is_not_voting() {
    let directory = tempdir().unwrap();
    let startup_timeout = Some(Duration::from_millis(300));
    let options = DevnetOptions { startup_timeout, ..create_options(directory.path()) };
    let mut devnet = Devnet::open(&options).await.unwrap();
    serve_mock_statuses(devnet.get_manifest(), 3).await;
    assert_error_contains(devnet.start_nodes().await, "1 of 4 nodes are not synced and voting");
    assert!(!devnet.get_manifest_path().exists());
}

#[tokio::test]
async fn kills_restarts_and_stops_nodes_including_paused_ones() {
    let directory = tempdir().unwrap();
    let mut devnet = Devnet::open(&create_options(directory.path())).await.unwrap();
    serve_mock_statuses(devnet.get_manifest(), 4).await;
    devnet.start_nodes().await.unwrap();
    let first_pids = list_pids(&DevnetManifest::read(&devnet.get_manifest_path()).unwrap());
    assert!(first_pids.iter().copied().all(is_process_present));

    devnet.kill_node(1);
    assert!(!is_process_present(first_pids[1]));
    assert_error_contains(devnet.pause_node(1), "node 1 is not running");
    devnet.restart_node(1).unwrap();
    devnet.wait_until_ready([1], Duration::from_secs(60)).await.unwrap();

    devnet.pause_node(2).unwrap();
    devnet.stop_nodes().await;
    assert!(!list_pids(devnet.get_manifest()).into_iter().any(is_process_present));
}

#[tokio::test]
async fn partition_file_lists_nodes_of_other_sides() {
    let directory = tempdir().unwrap();
    let options = DevnetOptions { has_partition_files: true, ..create_options(directory.path()) };
    let devnet = Devnet::open(&options).await.unwrap();
    let read_partition_files = || -> Vec<Vec<usize>> {
        (devnet.get_manifest().nodes.iter())
            .map(|node| node.command.windows(2).find(|pair| pair[0] == "--partition-file").unwrap())
            .map(|pair| serde_json::from_slice(&fs::read(&pair[1]).unwrap()).unwrap())
            .collect()
    };
    devnet.set_partition(&[&[0, 1], &[2]]).unwrap();
    assert_eq!(read_partition_files(), [vec![2], vec![2], vec![0, 1], vec![]]);
    devnet.set_partition(&[]).unwrap();
    assert!(read_partition_files().iter().all(Vec::is_empty));
}
