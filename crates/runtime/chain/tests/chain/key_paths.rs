//! Key paths while headers omit the parent's state signature.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dervanta_membership::{KeySetup, Phase};
use dervanta_sync::LocalChain;
use dervanta_types::api::{ErrorCode, StateResponse};
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::*;

use crate::documented_errors::check_documented_pruning;
use crate::support::*;

/// The first group after those of the genesis.
const NEW_GROUP_ID: GroupId = GroupId(3);
const NEW_GROUP_PATH: &str = "/v1/key-path?from=0&group=3";

fn create_fixture(read_wait_timeout: Duration) -> Fixture {
    let mut fixture = Fixture::with_parameters(Parameters {
        group_lifetime: 40,
        evidence_period: 100,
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
        let membership = node.chain.head.read_state().membership.clone();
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

/// Applies blocks without a state signature or certificate until the tip's group is the new one.
fn advance_to_new_group(node: &mut Node) {
    for _ in 0..100 {
        node.apply_block(&node.build_block(&[], get_unix_time_ms()));
        if node.chain.head.read_state().tip.group.id == NEW_GROUP_ID {
            return;
        }
    }
    panic!("no beacon selected group {NEW_GROUP_ID}");
}

#[tokio::test]
async fn proves_an_unlogged_key_with_a_certificate_that_no_header_carried() {
    let fixture = create_fixture(Duration::from_millis(20));
    let mut node = start_with_unlogged_group(&fixture).await;
    node.certify_state();
    let older_state = node.chain.head.get_newest_certified_state().unwrap();
    advance_to_new_group(&mut node);
    node.certify_state();
    node.stop_node().await;

    let node = fixture.start_node().await;
    let Certification { key_path, state } = node.chain.certify_state(Height(0)).unwrap();
    assert_eq!(state.certificate.statement, node.get_statement());
    assert_eq!(node.api.get_json::<KeyPath>(NEW_GROUP_PATH).await, key_path);
    let [step] = &key_path.steps[..] else { panic!("expected one step in {key_path:?}") };
    assert_eq!(step.certificate, older_state.certificate);
    assert_eq!(step.signer.leaf.group_id, step.certificate.group_id);
    assert!(step.signer.is_under_root(&key_path.start_keys));
    assert_eq!(compute_list_root(&key_path.group_keys), older_state.summary.group_keys);
    assert!(key_path.group_keys.iter().any(|key| key.group_id == NEW_GROUP_ID));
}

#[tokio::test]
async fn keeps_proving_from_an_older_state_while_the_newest_signer_has_no_key_path() {
    let fixture = create_fixture(Duration::from_millis(20));
    let mut node = fixture.start_node().await;
    node.commit_empty_blocks(1);
    node.stop_node().await;
    let mut node = start_with_unlogged_group(&fixture).await;
    advance_to_new_group(&mut node);
    node.certify_state();
    assert_eq!(node.chain.certify_state(Height(0)).unwrap().state.get_height(), Height(1));
    let response: StateResponse =
        node.api.get_json("/v1/state?allow_stale=true&min_height=0").await;
    assert_eq!(response.height, Height(1));
}

#[tokio::test]
async fn refuses_a_path_from_before_the_evidence_period() {
    let fixture = create_fixture(Duration::ZERO);
    let mut node = start_with_unlogged_group(&fixture).await;
    // The key log keeps an update for the evidence period in both heights and time.
    for _ in 0..200 {
        let mut block = node.build_block(&[], node.chain.head.read_state().tip.timestamp_ms + 5000);
        Arc::make_mut(&mut block.block.header).parent_state_signature = Some(create_beacon(0));
        node.apply_block(&block);
    }
    check_documented_pruning(&node.api, "/v1/key-path", NEW_GROUP_PATH).await;
}

#[tokio::test]
async fn pruning_changes_the_start_keys_of_no_height() {
    let fixture = create_fixture(Duration::ZERO);
    let mut node = start_with_unlogged_group(&fixture).await;
    let mut roots_by_height = BTreeMap::new();
    for _ in 0..200 {
        let mut block = node.build_block(&[], node.chain.head.read_state().tip.timestamp_ms + 5000);
        Arc::make_mut(&mut block.block.header).parent_state_signature = Some(create_beacon(0));
        node.apply_block(&block);
        for height in (0..=block.get_height().0).map(Height) {
            if let Ok(path) = node.chain.head.find_key_path(height, NEW_GROUP_ID) {
                let expected_root = *roots_by_height.entry(height).or_insert(path.start_keys);
                assert_eq!(path.start_keys, expected_root, "height is {height}");
            }
        }
    }
}
