//! Key paths while headers omit the parent's state signature.

use std::sync::Arc;
use std::time::Duration;

use dervanta_membership::{KeySetup, Phase};
use dervanta_types::api::ErrorCode;
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::*;

use crate::support::*;

/// The first group after those of the genesis.
const NEW_GROUP_ID: GroupId = GroupId(3);
const NEW_GROUP_PATH: &str = "/v1/key-path?from=0&group=3";

fn create_fixture(read_wait_timeout: Duration) -> Fixture {
    let mut fixture = Fixture::with_parameters(Parameters {
        group_lifetime: 40,
        dkg_phase_length: 4,
        activation_delay: 2,
        ..Parameters::default()
    });
    fixture.limits.read_wait_timeout = read_wait_timeout;
    fixture
}

/// Returns the dealing or report of the member `index`. Execution ignores a repeated one.
fn create_operation(setup: &KeySetup, index: u8) -> Option<ValidatorOperation> {
    let group_id = setup.get_group_id();
    if setup.get_phase() == Phase::Report {
        return Some(ValidatorOperation::Report { group_id, complaints: Vec::new() });
    }
    let dealing = setup.get_plan().create_dealing(index.into(), &get_identity(index)).ok()?;
    Some(ValidatorOperation::Deal { group_id, dealing: Arc::new(dealing) })
}

/// Starts a node, and applies blocks without a state signature until [`NEW_GROUP_ID`] is active.
async fn start_with_unlogged_group(fixture: &Fixture) -> Node {
    let mut node = fixture.start_node().await;
    for signed_height in (1..100).map(Height) {
        let membership = node.chain.read_state().membership.clone();
        if membership.get_group_keys().iter().any(|key| key.group_id == NEW_GROUP_ID) {
            return node;
        }
        let setup = membership.get_key_setups().find(|setup| setup.get_group_id() == NEW_GROUP_ID);
        let entries = Vec::from_iter((0..4).filter_map(|index| {
            let operation = create_operation(setup?, index)?;
            let validator = ValidatorId(index.into());
            let body = ValidatorTransactionBody { validator, signed_height, operation };
            let transaction = get_identity(index).sign_transaction(&fixture.genesis.chain_id, body);
            Some(Entry::Validator(Box::new(transaction)))
        }));
        node.apply_block(&node.build_block_from_entries(&entries, get_unix_time_ms()));
    }
    panic!("group {NEW_GROUP_ID} did not become active");
}

#[tokio::test]
async fn waits_for_the_block_that_logs_a_new_key() {
    let fixture = create_fixture(Duration::from_secs(60));
    let mut node = start_with_unlogged_group(&fixture).await;
    let api = node.api.clone();
    let read = tokio::spawn(async move { api.get_json::<KeyPath>(NEW_GROUP_PATH).await });
    yield_to_requests().await;
    assert!(!read.is_finished());

    let mut block = node.build_block(&[], get_unix_time_ms());
    Arc::make_mut(&mut block.block.header).parent_state_signature = Some(create_beacon(0));
    node.apply_block(&block);
    assert!(read.await.unwrap().group_keys.iter().any(|key| key.group_id == NEW_GROUP_ID));
}

#[tokio::test]
async fn distinguishes_an_unlogged_key_from_an_unknown_group() {
    let fixture = create_fixture(Duration::from_millis(20));
    let node = start_with_unlogged_group(&fixture).await;
    assert_eq!(node.api.get_refusal(NEW_GROUP_PATH).await, (503, ErrorCode::Unavailable));
    let refusal = node.api.get_refusal("/v1/key-path?from=0&group=999").await;
    assert_eq!(refusal, (404, ErrorCode::NotFound));
}
