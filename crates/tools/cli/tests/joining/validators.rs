//! A node that enters and leaves the validator set.

use std::collections::BTreeMap;
use std::time::Duration;

use dervanta_client::NodeClient;
use dervanta_types::api::StatusResponse;
use dervanta_types::{
    Capacity, Created, FinalBlock, Height, Operation, Region, ValidatorId, ValidatorOperation, View,
};

use crate::support::*;

const EPOCH_LENGTH: u64 = 8;
/// Long enough that a slow machine causes no view change, which the test treats as a failure.
const NETWORK_DELAY: Duration = Duration::from_millis(500);

/// Returns the first block from `height` on that satisfies `condition`.
async fn wait_for_block(
    node: &NodeClient,
    height: Height,
    condition: impl Fn(&FinalBlock) -> bool,
) -> FinalBlock {
    for height in (height.0..height.0 + 20 * EPOCH_LENGTH).map(Height) {
        wait_for_status(node, |status| status.height >= height).await;
        let block = node.get_block_body(height).await.unwrap();
        if condition(&block) {
            return block;
        }
    }
    panic!("none of the 20 epochs from height {height} has the expected block");
}

/// Waits until `voting` equals `is_voting`, and then until the certified state, which the other
/// fields describe, includes the block that caused it.
async fn wait_for_voting(node: &NodeClient, is_voting: bool) -> StatusResponse {
    let tip = wait_for_status(node, |status| status.voting == is_voting).await.executed_tip;
    let status = wait_for_status(node, |status| status.height >= tip.height).await;
    assert_eq!(status.voting, is_voting);
    status
}

fn list_operations(block: &FinalBlock, validator: ValidatorId) -> Vec<ValidatorOperation> {
    let bodies = block.block.iter_validator_transactions().map(|transaction| transaction.body);
    bodies.filter(|body| body.validator == validator).map(|body| body.operation).collect()
}

#[tokio::test]
async fn node_bonds_votes_changes_address_and_exits() {
    let mut network = TestNetwork::start(|options| {
        options.chain.epoch_length = Some(EPOCH_LENGTH);
        options.chain.network_delay = Some(NETWORK_DELAY);
    })
    .await;
    let archive = network.get_genesis_node(0);
    let mut node = network.create_node();
    node.start_process(&["--seed", &network.get_genesis_seed(0)]);
    wait_for_status(&node.api, |status| status.synced).await;

    let bond = Operation::Bond(Box::new(node.read_bond_request()));
    let validator = ValidatorId(4);
    assert_eq!(network.execute_operation(&node.api, bond).await, Created::Validator(validator));
    let joined = wait_for_voting(&node.api, true).await;
    assert_eq!(joined.validator_count, 5);
    let fence =
        wait_for_block(&archive, Height(1), |block| !list_operations(block, validator).is_empty())
            .await;
    assert!(fence.get_height().0 < (joined.height.0 + 1) / EPOCH_LENGTH * EPOCH_LENGTH);

    // Every validator runs during the heights whose views are checked below.
    wait_for_status(&archive, |status| status.height.0 >= joined.height.0 + 2).await;

    // The quorum is 4 of 5, so no block is final now without the new validator's vote.
    network.devnet.kill_node(3);
    let height = archive.get_status().await.unwrap().executed_tip.height;
    wait_for_status(&archive, |status| status.height.0 >= height.0 + 3).await;
    let certificate = archive.get_block_body(Height(height.0 + 3)).await.unwrap().certificate;
    assert_eq!(certificate.signers.count_positions(), 4);
    network.devnet.restart_node(3).unwrap();
    wait_for_status(&network.get_genesis_node(3), |status| status.voting).await;

    let address = network.allocate_address();
    node.address.clone_from(&address);
    node.start_process(&["--advertise", &address]);
    let change = ValidatorOperation::SetAddress { address };
    wait_for_block(&archive, height, |block| list_operations(block, validator).contains(&change))
        .await;
    wait_for_status(&node.api, |status| status.voting).await;

    network.execute_operation(&node.api, Operation::Exit { validator }).await;
    let exited = wait_for_voting(&node.api, false).await;
    assert_eq!(exited.validator_count, 4);
    network.transfer_coin(&node.api).await;

    let mut late_views = BTreeMap::new();
    for status in [joined, exited] {
        let first_height = (status.height.0 + 1) / EPOCH_LENGTH * EPOCH_LENGTH;
        for height in (first_height - 1..=first_height + 1).map(Height) {
            let view = wait_for_block(&archive, height, |_| true).await.certificate.vote.view;
            late_views.extend((view > View(0)).then_some((height, view)));
        }
    }
    assert_eq!(late_views, BTreeMap::new());
}

#[tokio::test]
async fn validator_that_nobody_can_dial_declines_roles_until_its_port_is_open() {
    let mut network = TestNetwork::start(|options| {
        options.chain.epoch_length = Some(EPOCH_LENGTH);
    })
    .await;
    let (mut node, seed) = (network.create_node(), network.get_genesis_seed(0));
    let bond = Operation::Bond(Box::new(node.read_bond_request()));
    let registered_address = std::mem::replace(&mut node.address, network.allocate_address());
    node.start_process(&["--seed", &seed, "--region=3"]);
    wait_for_status(&node.api, |status| status.synced).await;
    network.execute_operation(&node.api, bond).await;
    let has_declared = |capacity| {
        move |status: &StatusResponse| {
            (status.access.capacity, status.access.region) == (Some(capacity), Some(Region(3)))
        }
    };
    let status = wait_for_status(&node.api, has_declared(Capacity(0))).await;
    assert_eq!(status.access.dialable, Some(false));
    let advice = node.api.get_diagnosis().await.unwrap().advice.unwrap();
    assert!(advice.contains("--advertise"), "{advice}");

    node.address = registered_address;
    node.start_process(&["--upload-limit=30", "--region=3"]);
    let status = wait_for_status(&node.api, has_declared(Capacity(30))).await;
    assert_eq!(status.access.dialable, Some(true));
}
