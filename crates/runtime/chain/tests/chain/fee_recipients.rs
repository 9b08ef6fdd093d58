//! The fee recipient of a block whose proposer has left the state.

use std::sync::Arc;

use dervanta_types::api::BlockResponse;
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::*;

use crate::published::{TestStore, configure_fixture, start_new_node};
use crate::support::*;

const PROPOSER: ValidatorId = ValidatorId(4);

/// Bonds [`PROPOSER`] for account 0, lets it propose after `delay_block_count` blocks, and runs the
/// chain until the state and the cache lack it. Returns the description of its block.
async fn propose_and_leave(
    fixture: &Fixture,
    node: &mut Node,
    delay_block_count: usize,
) -> BlockResponse {
    let request = get_identity(9).create_bond_request(
        &fixture.genesis.chain_id,
        AccountId(0),
        "node9.test:7000".into(),
    );
    node.commit_transactions(&[fixture.sign_operation(0, 9, Operation::Bond(request.into()))]);
    node.commit_empty_blocks(delay_block_count);
    let mut block = node.build_block(&[], get_unix_time_ms());
    Arc::make_mut(&mut block.block.header).proposer = PROPOSER;
    node.apply_block(&block);
    node.certify_state();
    let description: BlockResponse =
        node.api.get_json(&format!("/v1/blocks/{}", block.get_height())).await;
    assert_eq!(description.fee_recipient, Some(AccountId(0)));

    for _ in 0..130 {
        let expiry = node.chain.head.get_height().0 + 1;
        let operations =
            [Operation::Exit { validator: PROPOSER }, Operation::Withdraw { validator: PROPOSER }];
        let transactions = operations.map(|operation| fixture.sign_operation(0, expiry, operation));
        // A bond's lock also has a duration.
        let timestamp_ms = node.chain.head.read_state().tip.timestamp_ms + 5000;
        node.apply_block(&node.build_block(&transactions, timestamp_ms));
        node.certify_state();
    }
    assert!(node.chain.head.read_state().membership.is_removed_validator(PROPOSER));
    description
}

fn create_fixture() -> Fixture {
    let (bond, ejection_penalty) = (Amount(1000), Amount(1));
    let (epoch_length, evidence_period) = (10, 40);
    Fixture::with_parameters(Parameters {
        bond,
        ejection_penalty,
        epoch_length,
        evidence_period,
        ..Parameters::default()
    })
}

#[tokio::test]
async fn archive_keeps_the_fee_recipient_even_without_the_file_of_owners() {
    let fixture = create_fixture();
    let mut node = fixture.start_node().await;
    let expected = propose_and_leave(&fixture, &mut node, 0).await;
    assert_eq!(node.api.get_json::<BlockResponse>("/v1/blocks/2").await, expected);

    node.stop_node().await;
    std::fs::remove_file(fixture.get_data_path("validator-owners")).unwrap();
    let node = fixture.start_node().await;
    // A search that has reached its timeout answers 503, and continues at the next request.
    let mut responses = Vec::new();
    for _ in 0..3 {
        responses.push(send_request::<BlockResponse>(node.api.build_get("/v1/blocks/2")).await);
    }
    assert_eq!(responses.pop(), Some(Ok(expected)));
}

#[tokio::test]
async fn node_that_has_pruned_the_bond_keeps_the_fee_recipient_across_a_restart() {
    let mut fixture = create_fixture();
    (fixture.options.is_archive, fixture.options.retained_block_count) = (false, 131);
    let mut node = fixture.start_node().await;
    let expected = propose_and_leave(&fixture, &mut node, 40).await;
    assert!(node.chain.stored.get_oldest_height() > Height(1));

    node.stop_node().await;
    let node = fixture.start_node().await;
    assert_eq!(node.api.get_json::<BlockResponse>("/v1/blocks/42").await, expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn new_node_finds_the_fee_recipient_in_a_store_that_names_the_bond_truly_falsely_or_not() {
    for bond_height in [Some(Height(1)), Some(Height(50)), None] {
        let mut fixture = create_fixture();
        configure_fixture(&mut fixture);
        let mut archive = fixture.start_node().await;
        let expected = propose_and_leave(&fixture, &mut archive, 3).await;
        let node = start_new_node(&mut fixture, &mut archive).await;
        let mut store = TestStore::new(&archive);
        store.bond_height = bond_height;
        node.chain.stored.set_published_archives(vec![Box::new(store)]);
        // Each request searches at least one of the five heights.
        let mut responses = Vec::new();
        for _ in 0..6 {
            responses.push(send_request::<BlockResponse>(node.api.build_get("/v1/blocks/5")).await);
        }
        assert!(responses.iter().flatten().all(|response| *response == expected));
        assert_eq!(responses.pop(), Some(Ok(expected)));
    }
}
