//! Clients and empty nodes on a chain that has outlived its genesis validators and groups.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use dervanta_types::Height;
use serde_json::{Value, json};

use crate::support::*;

const GENESIS_VALIDATOR_COUNT: usize = 4;
const GENESIS_GROUP_COUNT: usize = 8;
const EPOCH_LENGTH: u64 = 4;
const PRUNING_ARGUMENTS: [&str; 4] = ["--snapshot-interval", "8", "--retained-blocks", "4"];
pub const INSTALLATION_EVENT: &str = "snapshot_installed";
/// Inside the first record of a segment.
const DAMAGE_OFFSET: u64 = 4096 + 40;

pub async fn start_network(evidence_period: u64) -> TestNetwork {
    TestNetwork::start(|options| {
        options.chain.epoch_length = Some(EPOCH_LENGTH);
        options.chain.group_count = Some(GENESIS_GROUP_COUNT as u32);
        options.chain.group_lifetime = Some(40);
        (options.chain.activation_delay, options.chain.dkg_phase_length) = (Some(2), Some(4));
        options.chain.evidence_period = Some(evidence_period);
        (options.snapshot_interval, options.retained_blocks) = (Some(8), Some(4));
    })
    .await
}

/// Returns whether each of the first `count` entries of `page` is at `stage`.
fn has_stage(page: &Value, count: usize, stage: &str) -> bool {
    (0..count).all(|index| page["entries"][index]["stage"] == stage)
}

#[tokio::test]
async fn client_and_empty_node_verify_from_genesis_after_complete_replacement() {
    let mut network = start_network(100_000).await;
    let (entry_node, genesis_seed) = (network.get_genesis_node(0), network.get_genesis_seed(0));
    let mut nodes: Vec<_> = (0..GENESIS_VALIDATOR_COUNT).map(|_| network.create_node()).collect();
    for (index, node) in nodes.iter_mut().enumerate() {
        let mut arguments = [&["--seed", &genesis_seed][..], &PRUNING_ARGUMENTS].concat();
        arguments.extend((index < 2).then_some("--archive"));
        node.start_process(&arguments);
    }
    for (node, validator) in nodes.iter().zip(GENESIS_VALIDATOR_COUNT..) {
        wait_for_status(&node.api, |status| status.synced).await;
        let bond = format!("validator bond --request {}", node.get_path("request.json").display());
        assert_eq!(network.run_command(&entry_node, 0, &bond).unwrap()["validator"], validator);
    }
    let node = nodes[0].api.clone();
    for validator in 0..GENESIS_VALIDATOR_COUNT {
        let view = network.run_command(&node, 0, &format!("validator show {validator}")).unwrap();
        assert_eq!((&view["stage"], &view["verified"]), (&json!("active"), &json!(false)));
        let owner = view["owner"].as_u64().unwrap() as u32;
        network.run_command(&node, owner, &format!("validator exit {validator}")).unwrap();
    }
    network
        .wait_for_output(&node, "dkg list", |page| {
            page["entries"][0]["dealing_count"].as_u64() > Some(0)
        })
        .await;
    let has_exited = |page: &Value| has_stage(page, GENESIS_VALIDATOR_COUNT, "exited");
    network.wait_for_output(&node, "validator list", has_exited).await;
    let has_retired = |page: &Value| has_stage(page, GENESIS_GROUP_COUNT, "retired");
    let groups = network.wait_for_output(&node, "group list", has_retired).await;
    network.devnet.kill_nodes();
    let page = network.run_command(&node, 0, "validator list --cursor 3 --limit 2").unwrap();
    let next_command = format!("validator list --cursor {}", page["next_cursor"]);
    let next_page = network.run_command(&node, 0, &next_command).unwrap();
    assert_eq!(
        (&page["entries"][1]["address"], &next_page["entries"][0]["address"]),
        (&json!(nodes[0].address), &json!(nodes[1].address))
    );
    assert!(
        network.run_command(&node, 0, "group show 9999").unwrap_err().contains("does not exist")
    );

    // Each command starts from the chain ID alone.
    let run_command = |arguments: &str| network.run_command(&node, 0, arguments).unwrap();
    run_command("draw create Raffle --ticket-price 1 --ticket-cap 1 --duration 1h --prize coins:5");
    let purchase = run_command("draw buy 0");
    let receipt = run_command(&format!("receipt {}", purchase["id"].as_str().unwrap()));
    assert_eq!(receipt["status"], "applied");
    run_command("draw verify 0");
    let height = groups["height"].as_u64().unwrap();
    for height in 1..=height {
        assert_eq!(run_command(&format!("beacon verify {height}"))["verified"], true);
    }

    // Both snapshots of every node are then of the new validators.
    wait_for_status(&node, |status| status.height.0 >= height + 24).await;
    let mut empty_node = network.create_node();
    empty_node.start_process(&["--seed", &nodes[3].seed]);
    let status = wait_for_status(&empty_node.api, |status| status.synced).await;
    assert!(empty_node.has_logged(INSTALLATION_EVENT) && status.oldest_height.0 > height);
    network.transfer_coin(&empty_node.api).await;

    // No state names the validators of block 1 any more.
    let mut paths: Vec<_> = (fs::read_dir(nodes[1].get_path("data/blocks")).unwrap())
        .map(|entry| entry.unwrap().path())
        .collect();
    paths.sort();
    let segment = File::options().write(true).open(&paths[0]).unwrap();
    segment.write_all_at(&[0xa5; 8], DAMAGE_OFFSET).unwrap();
    assert!(nodes[1].api.get_block_body(Height(1)).await.is_err());
    wait_for_status(&node, |_| nodes[1].has_logged("block_repaired")).await;
    let repaired_block = nodes[1].api.get_block_body(Height(1)).await.unwrap().block;
    assert_eq!(repaired_block, node.get_block_body(Height(1)).await.unwrap().block);
}
