//! A node whose only source of old blocks is a history store.

use dervanta_devnet::testing::wait_until;
use dervanta_types::Height;
use serde_json::Value;

use crate::marketplace::run_command;
use crate::support::Cluster;

#[tokio::test]
async fn new_pruning_node_proves_the_first_receipt_and_draw_without_an_archive() {
    let flags = dervanta_devnet::ChainFlags {
        round_interval: Some(std::time::Duration::from_millis(200)),
        recent_draw_bytes: Some(0),
        ..Default::default()
    };
    let mut cluster = Cluster::start_with(false, flags).await;
    run_command(&cluster, "wallet new --devnet-account 1").await;
    let terms = "--ticket-price 2 --ticket-cap 3 --duration 1h --prize coins:5";
    let creation = run_command(&cluster, &format!("draw create Raffle {terms}")).await;
    run_command(&cluster, "draw buy 0 --tickets 3").await;
    let height = Height(cluster.get_status(0).await.height.0 + 4);
    cluster.wait_until_pruned(&[0, 1, 2], height).await;
    wait_until("the publication", async || {
        64 * cluster.count_log_events(0, "history_published") as u64 >= height.0
    })
    .await;

    cluster.erase_node(3);
    let store_url = format!("file://{}/devnet/history", cluster.directory.path().display());
    cluster
        .devnet
        .edit_node_command(3, |command| command.extend(["--history-url".into(), store_url]));
    cluster.restart_and_check(3).await;
    assert!(cluster.get_status(3).await.oldest_height > height);
    let endpoint = format!("--endpoint {}", cluster.devnet.get_manifest().nodes[3].api_url);
    let get_text = |key: &str| match &creation[key] {
        Value::Null => panic!("{creation} lacks {key}"),
        value => value.to_string().replace('"', ""),
    };
    let query = format!("{} --expiry {}", get_text("id"), get_text("expiry"));
    let receipt = run_command(&cluster, &format!("receipt {query} {endpoint}")).await;
    assert_eq!(receipt["height"].to_string(), get_text("height"));
    run_command(&cluster, &format!("draw verify 0 {endpoint}")).await;
}
