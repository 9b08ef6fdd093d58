//! Nodes whose keys are not in the state.

use dervanta_types::Height;

use crate::support::*;

#[tokio::test]
async fn observer_syncs_from_seed_serves_receipts_and_outlives_seed() {
    let mut network = TestNetwork::start(|_| {}).await;
    wait_for_status(&network.get_genesis_node(0), |status| status.height >= Height(5)).await;
    let mut observer = network.create_node();
    observer.start_process(&["--seed", &network.get_genesis_seed(0)]);
    wait_for_status(&observer.api, |status| status.synced).await;
    network.transfer_coin(&observer.api).await;

    network.devnet.kill_node(0);
    network.transfer_coin(&observer.api).await;
    let status = observer.api.get_status().await.unwrap();
    assert_eq!((status.voting, status.validator_count), (false, 4));
}

/// The partition file makes every validator unreachable, as if all had left. The seed has pruned
/// the first blocks, so the observer needs its snapshot.
#[tokio::test]
async fn observer_follows_chain_through_another_observer() {
    let mut network = TestNetwork::start(|_| {}).await;
    let (mut seed, mut observer) = (network.create_node(), network.create_node());
    seed.start_process(&["--snapshot-interval", "8", "--retained-blocks", "4"]);
    wait_for_status(&seed.api, |status| status.synced && status.oldest_height > Height(1)).await;

    let partition_file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&partition_file, "[0, 1, 2, 3]").unwrap();
    let partition_path = partition_file.path().to_str().unwrap();
    observer.start_process(&["--seed", &seed.seed, "--partition-file", partition_path]);
    wait_for_status(&observer.api, |status| status.synced).await;
    assert!(observer.has_logged("snapshot_installed"));
    network.transfer_coin(&observer.api).await;
}

/// The TCP and Noise handshakes take four network delays. The seed never sends its response.
#[tokio::test]
async fn handshake_timeout_exceeds_four_network_delays() {
    let network_delay = std::time::Duration::from_secs(4);
    let mut network =
        TestNetwork::start(|options| options.chain.network_delay = Some(network_delay)).await;
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let seed = format!("{}@{}", "09".repeat(32), listener.local_addr().unwrap());
    let mut node = network.create_node();
    node.start_process(&["--seed", &seed]);
    let (mut socket, _) = listener.accept().await.unwrap();
    let mut sink = tokio::io::sink();
    let read_until_closed = tokio::io::copy(&mut socket, &mut sink);
    let is_open = tokio::time::timeout(4 * network_delay, read_until_closed).await.is_err();
    assert!(is_open, "the dial ends within four network delays");
}
