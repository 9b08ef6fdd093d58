//! Node processes with 1 GiB of memory and 1,024 file descriptors, against abusive clients and peers.
//!
//! Two of the seven validators only attack synchronization, so each final block has the vote of every
//! correct one.

mod clients;

use std::path::Path;
use std::time::Duration;

use dervanta_client::{Client, ClientConfig, NodeClient, SendOptions, SendOutcome};
use dervanta_devnet::testing::{find_events, poll_with_timeout};
use dervanta_devnet::{ChainFlags, Devnet, DevnetManifest, DevnetOptions, find_free_base_port};
use dervanta_network::Peer;
use dervanta_node::keys::KeyDirectory;
use dervanta_types::*;
use tokio::time::timeout;

const CORRECT_INDICES: [usize; 5] = [0, 1, 2, 3, 4];
const TARGET_INDEX: usize = 2;
const STALLING_INDEX: usize = 5;
const LYING_INDEX: usize = 6;
const OBSERVER_INDEX: usize = 7;
const SNAPSHOT_INTERVAL: u8 = 8;
const GUEST_SLOT_COUNT: u8 = 64;
/// `ulimit -d` counts KiB of heap and stacks.
const LIMIT_SCRIPT: &str = r#"ulimit -d 1048576 && ulimit -n 1024 && exec "$@""#;
const WAIT_TIMEOUT: Duration = Duration::from_secs(300);

async fn start_devnet(directory: &Path) -> Devnet {
    let mut devnet = Devnet::open(&DevnetOptions {
        directory: directory.join("devnet"),
        chain: ChainFlags {
            nodes: Some(OBSERVER_INDEX as u32),
            base_port: Some(find_free_base_port(OBSERVER_INDEX as u16 + 1).unwrap()),
            accounts: Some(30_000),
            round_interval: Some(Duration::from_secs(1)),
            ..ChainFlags::default()
        },
        snapshot_interval: Some(SNAPSHOT_INTERVAL.into()),
        node_executable: Some(env!("CARGO_BIN_EXE_dervanta-byzantine").into()),
        has_partition_files: true,
        spare_node_count: 1,
        ..DevnetOptions::default()
    })
    .await
    .unwrap();
    for (index, fault) in [(STALLING_INDEX, "stall"), (LYING_INDEX, "false-snapshot")] {
        devnet.edit_node_command(index, |command| command.push(format!("--sync-fault={fault}")));
    }
    for index in 0..=OBSERVER_INDEX {
        let prefix = ["sh", "-c", LIMIT_SCRIPT, "sh"].map(String::from);
        devnet.edit_node_command(index, |command| _ = command.splice(..0, prefix));
    }
    (0..OBSERVER_INDEX).for_each(|index| devnet.restart_node(index).unwrap());
    devnet.wait_until_ready(CORRECT_INDICES, WAIT_TIMEOUT).await.unwrap();
    devnet
}

async fn wait_until(description: &str, is_satisfied: impl AsyncFn() -> bool) {
    poll_with_timeout(description, WAIT_TIMEOUT, async || is_satisfied().await.then_some(())).await;
}

/// Sends 4 MiB of draws that fail, and returns the height that includes the most.
async fn create_large_block(client: &Client, manifest: &DevnetManifest) -> Height {
    let terms = DrawTerms {
        name: String::new(),
        ticket_price: Amount(1),
        ticket_cap: 256,
        close_time_ms: u64::MAX,
        prizes: vec![Prize::Coins(Amount(u64::MAX)); 256],
    };
    let quote = client.get_quote().await.unwrap();
    let transactions = Vec::from_iter((0..1400).map(AccountId).map(|account| {
        let operation = Operation::CreateDraw(Box::new(terms.clone()));
        let body = quote.create_body(account, quote.get_default_expiry(), operation);
        manifest.create_signer(account).sign_body(&manifest.chain_id, body)
    }));
    let (mut heights, options) =
        (Vec::new(), SendOptions { timeout: WAIT_TIMEOUT, first_endpoint_index: None });
    let record_height = |_, outcome| {
        if let SendOutcome::Final { height, .. } = outcome {
            heights.push(height);
        }
    };
    client.send_transactions(&transactions, options, record_height).await;
    heights.sort();
    let heights = heights.chunk_by(Height::eq).max_by_key(|heights| heights.len()).unwrap();
    println!("block {} has {} transactions of 3 kB", heights[0], heights.len());
    heights[0]
}

async fn print_peak_memory(devnet: &Devnet, index: usize, phase: &str) {
    let result =
        devnet.get_manifest().nodes[index].fetch_metric("process_resident_memory_max_bytes").await;
    println!("{phase}: node {index} has peaked at {:.0} MB", result.unwrap() / 1e6);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn validator_votes_and_serves_another_address_during_each_abuse_of_its_api() {
    let directory = tempfile::tempdir().unwrap();
    let mut devnet = start_devnet(directory.path()).await;
    let manifest = devnet.get_manifest().clone();
    let (config, url) = (manifest.create_client_config(), &manifest.nodes[TARGET_INDEX].api_url);
    let height =
        create_large_block(&Client::connect(config.clone()).await.unwrap(), &manifest).await;
    wait_until("the large block", async || NodeClient::new(url).get_block(height).await.is_ok())
        .await;
    let config = ClientConfig { endpoints: vec![url.clone()], ..config };
    let address = url.strip_prefix("http://").unwrap().parse().unwrap();
    for (name, connection_count, request) in clients::list_abusive_requests(height) {
        let _connections = clients::open_connections(address, connection_count, request).await;
        // This request is not retried, so it cannot wait until the connections time out.
        NodeClient::new(url).get_status().await.expect(name);
        let client = Client::connect(config.clone()).await.expect(name);
        let payment = Operation::Transfer { recipient: AccountId(1), amount: Amount(1) };
        client.execute_operation(&manifest.create_signer(AccountId(0)), payment).await.expect(name);
        print_peak_memory(&devnet, TARGET_INDEX, name).await;
    }
    assert_eq!(devnet.reap_nodes(), []);
}

/// A snapshot needs a file descriptor, and a node stops if it gets none.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn validator_writes_a_snapshot_and_admits_a_guest_despite_idle_peer_connections() {
    let directory = tempfile::tempdir().unwrap();
    let mut devnet = start_devnet(directory.path()).await;
    let manifest = devnet.get_manifest().clone();
    let node = &manifest.nodes[TARGET_INDEX];
    let address = node.seed.parse::<Peer>().unwrap().address.parse().unwrap();
    let client = NodeClient::new(&node.api_url);
    let fetch_height = async || client.get_status().await.expect("the node's status").height;
    for key_index in 1..=SNAPSHOT_INTERVAL + 1 {
        let height = fetch_height().await;
        let _connections = clients::open_connections(address, 1100, String::new()).await;
        wait_until("the next block", async || fetch_height().await > height).await;
        let ban = clients::trigger_guest_ban(manifest.chain_id, node, key_index);
        timeout(WAIT_TIMEOUT, ban).await.expect("timeout before the guest's ban");
    }
    assert_eq!(devnet.reap_nodes(), []);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn observer_syncs_despite_banned_guests_request_floods_and_a_false_snapshot() {
    let directory = tempfile::tempdir().unwrap();
    let mut devnet = start_devnet(directory.path()).await;
    let manifest = devnet.get_manifest().clone();
    for index in CORRECT_INDICES {
        for key_index in 1..=GUEST_SLOT_COUNT {
            let ban =
                clients::trigger_guest_ban(manifest.chain_id, &manifest.nodes[index], key_index);
            timeout(WAIT_TIMEOUT, ban).await.expect("timeout before the guest's ban");
        }
    }
    let observer = &manifest.nodes[OBSERVER_INDEX];
    KeyDirectory::create(&observer.key_directory).unwrap();
    // At first the observer reaches only the liar.
    let unreachable_indices = [&CORRECT_INDICES[..], &[STALLING_INDEX]].concat();
    devnet.set_partition(&[&unreachable_indices, &[OBSERVER_INDEX]]).unwrap();
    devnet.restart_node(OBSERVER_INDEX).unwrap();
    let is_rejected =
        async || !find_events(&devnet, OBSERVER_INDEX, "snapshot_rejected").is_empty();
    wait_until("the rejection", is_rejected).await;

    devnet.set_partition(&[]).unwrap();
    let client = NodeClient::new(&observer.api_url);
    wait_until("the sync", async || client.get_status().await.is_ok_and(|status| status.synced))
        .await;
    print_peak_memory(&devnet, OBSERVER_INDEX, "sync").await;
    assert_eq!(devnet.reap_nodes(), []);
}
