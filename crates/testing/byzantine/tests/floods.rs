//! A validator that floods the others, in a real devnet.

use std::time::{Duration, Instant};

use dervanta_client::NodeClient;
use dervanta_devnet::testing::{create_test_options, find_events, wait_until};
use dervanta_devnet::{ChainFlags, Devnet};

const CORRECT_INDICES: [usize; 3] = [0, 1, 2];
const LIAR_INDEX: usize = 3;
/// Ten seconds of rounds.
const ONSET_HEIGHT_COUNT: u64 = 10;
const SAMPLE_HEIGHT_COUNT: u64 = 5;

async fn wait_for_heights(devnet: &Devnet, height_count: u64) {
    let node = NodeClient::new(&devnet.get_manifest().nodes[0].api_url);
    let fetch_height = async || node.get_status().await.unwrap().height.0;
    let end_height = fetch_height().await + height_count;
    wait_until("further heights", async || fetch_height().await >= end_height).await;
}

/// Returns the counter `name` of each correct node, which is absent until it has a label.
async fn fetch_counters(devnet: &Devnet, name: &str) -> Vec<f64> {
    let mut values = Vec::new();
    for index in CORRECT_INDICES {
        values.push(devnet.get_manifest().nodes[index].fetch_metric(name).await.unwrap_or(0.0));
    }
    values
}

/// Returns the bytes that each correct node receives in a second.
async fn measure_received_rates(devnet: &Devnet) -> Vec<f64> {
    let name = "dervanta_network_received_bytes_total";
    let (start_time, start_values) = (Instant::now(), fetch_counters(devnet, name).await);
    wait_for_heights(devnet, SAMPLE_HEIGHT_COUNT).await;
    let values = fetch_counters(devnet, name).await.into_iter().zip(start_values);
    values.map(|(end, start)| (end - start) / start_time.elapsed().as_secs_f64()).collect()
}

/// Returns the causes for which the correct nodes have banned a validator with `behaviour`.
async fn run_flood(behaviour: &str) -> Vec<String> {
    let directory = tempfile::tempdir().unwrap();
    let flags = ChainFlags {
        round_interval: Some(Duration::from_secs(1)),
        network_delay: Some(Duration::from_millis(500)),
        ..ChainFlags::default()
    };
    let executable = env!("CARGO_BIN_EXE_dervanta-byzantine");
    let options = create_test_options(directory.path(), executable, flags);
    let devnet = Devnet::start(&options).await.unwrap();
    let usual_rates = measure_received_rates(&devnet).await;
    devnet.set_behaviours(LIAR_INDEX, behaviour).unwrap();
    wait_for_heights(&devnet, ONSET_HEIGHT_COUNT).await;
    let rates = measure_received_rates(&devnet).await;
    println!(
        "{behaviour}: {usual_rates:.0?} bytes a second before, and {rates:.0?} during the flood"
    );
    for (rate, usual_rate) in rates.iter().zip(&usual_rates) {
        assert!((1.0..2.0 * usual_rate).contains(rate), "{rates:?} after {usual_rates:?}");
    }
    assert_eq!(fetch_counters(&devnet, "dervanta_rate_limited_messages_total").await, [0.0; 3]);

    let mut causes = Vec::new();
    for index in CORRECT_INDICES {
        let [bans, suspensions] =
            ["peer_banned", "peer_suspended"].map(|name| find_events(&devnet, index, name));
        let peers = bans.iter().chain(&suspensions).map(|event| event.get_field("peer").unwrap());
        let mut peers: Vec<usize> = peers.collect();
        peers.dedup();
        assert_eq!(peers, [LIAR_INDEX], "the peers that node {index} has cut off");
        causes.extend(bans.iter().map(|event| event.get_field::<String>("cause").unwrap()));
    }
    causes
}

#[tokio::test]
async fn cuts_off_a_validator_that_floods_each_kind_in_turn() {
    let causes = run_flood("kind-flood").await;
    println!("ban causes: {causes:?}");
    assert!(causes.iter().all(|cause| cause == "excessive_rate"), "{causes:?}");
}

#[tokio::test]
async fn suspends_a_validator_below_every_rate_without_a_ban() {
    assert_eq!(run_flood("limit-flood").await, [""; 0]);
}

#[tokio::test]
async fn reads_nothing_from_a_validator_that_redials_after_its_ban() {
    let causes = run_flood("redial-flood").await;
    assert!(
        causes.len() >= 3 && causes.iter().all(|cause| cause == "malformed_message"),
        "{causes:?}"
    );
}
