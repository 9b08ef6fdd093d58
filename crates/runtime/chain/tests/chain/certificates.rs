//! What a node proves while the chain is paused, also after a restart.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use dervanta_sync::{LocalChain, OfferCache};
use dervanta_types::api::*;
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::*;

use crate::support::*;

const STALE_ACCOUNT_PATH: &str = "/v1/accounts/1?proof=true&allow_stale=true";

fn create_fixture() -> Fixture {
    let mut fixture = Fixture::new();
    fixture.limits.read_wait_timeout = Duration::from_millis(20);
    fixture.options.is_archive = false;
    fixture
}

async fn restart_node(fixture: &Fixture, node: Node) -> Node {
    node.stop_node().await;
    fixture.start_node().await
}

fn apply_uncertified_block(node: &mut Node, transactions: &[Transaction]) {
    node.apply_block(&node.build_block(transactions, get_unix_time_ms()));
}

/// Returns the heights of the snapshots that `node` offers a new node with a proof of their anchors.
fn list_proven_offers(node: &Node) -> Vec<u64> {
    let offers = OfferCache::default().list_offers(&*node.chain, Height(0), Height(0), None);
    let proven_offers = offers.snapshots.iter().filter(|offer| offer.anchor_proof.is_some());
    proven_offers.map(|offer| offer.height.0).collect()
}

#[tokio::test]
async fn proves_the_tip_and_a_snapshot_after_a_restart_at_a_snapshot_height() {
    let fixture = create_fixture();
    let mut node = fixture.start_node().await;
    node.commit_empty_blocks(19);
    let transfer = fixture.sign_transfer(0, 22, 5);
    node.commit_transactions(std::slice::from_ref(&transfer));
    let node = restart_node(&fixture, node).await;

    assert_eq!(list_proven_offers(&node), [10]);
    let receipts = node.api.get_receipts(&[fixture.create_query(&transfer)], 0).await;
    assert_eq!(receipts.results[0].status, TransactionStatus::Applied);
    let account: RecordResponse<Account> = node.api.get_json(STALE_ACCOUNT_PATH).await;
    assert_eq!(account.proof.unwrap().state.certificate.statement, node.get_statement());
}

#[tokio::test]
async fn every_visible_height_has_a_proof_in_a_pause_and_after_a_restart() {
    let fixture = create_fixture();
    let mut node = fixture.start_node().await;
    node.commit_empty_blocks(3);
    let expected: RecordResponse<Account> = node.api.get_json(STALE_ACCOUNT_PATH).await;
    let certified = node.get_statement();
    apply_uncertified_block(&mut node, &[fixture.sign_transfer(0, 6, 5)]);
    assert_eq!(node.api.get_json::<RecordResponse<_>>("/v1/accounts/1?proof=true").await, expected);
    for _ in 0..2 {
        let status: StatusResponse = node.api.get_json("/v1/status").await;
        assert_eq!((status.height, status.state_root), (Height(3), certified.state_root));
        assert_eq!(status.executed_tip, node.get_statement());
        assert_eq!(node.api.get_json::<RecordResponse<_>>(STALE_ACCOUNT_PATH).await, expected);
        for path in ["accounts/1", "state", "prices", "validators", "groups"] {
            let response: serde_json::Value =
                node.api.get_json(&format!("/v1/{path}?allow_stale=true")).await;
            assert_eq!(response["height"], 3, "{path}");
        }
        for path in ["/v1/blocks/4", "/v1/blocks/4/body", "/v1/history/blocks/4"] {
            assert_eq!(node.api.get_refusal(path).await, (404, ErrorCode::NotFinal), "{path}");
        }
        let refusal = node.api.get_refusal(&format!("{STALE_ACCOUNT_PATH}&min_height=4")).await;
        assert_eq!(refusal, (503, ErrorCode::HeightNotReached));
        let newest_event = *node.chain.create_backend().status.subscribe_newest_event().borrow();
        assert_eq!(newest_event, EventId::create_end(Height(3)).get_next());
        // A checkpoint names the executed tip, and proves its history.
        node.api.get_json::<serde_json::Value>("/v1/history/blocks/4?root_height=4").await;
        node = restart_node(&fixture, node).await;
    }
}

#[tokio::test]
async fn state_that_only_a_header_certified_stays_visible_after_a_restart() {
    let fixture = create_fixture();
    let mut node = fixture.start_node().await;
    node.commit_empty_blocks(1);
    for parent_height in 1..6 {
        let mut block = node.build_block(&[], get_unix_time_ms());
        Arc::make_mut(&mut block.block.header).parent_state_signature =
            (parent_height == 3).then(|| create_beacon(0));
        node.apply_block(&block);
    }
    for _ in 0..2 {
        let account: RecordResponse<Account> = node.api.get_json(STALE_ACCOUNT_PATH).await;
        assert_eq!(account.proof.unwrap().state.get_height(), Height(3));
        node = restart_node(&fixture, node).await;
    }
}

#[tokio::test]
async fn proves_stale_reads_after_a_restart_at_an_uncertified_snapshot_height() {
    let fixture = create_fixture();
    let mut node = fixture.start_node().await;
    // The first snapshot has only genesis before it.
    for snapshot_height in [10, 20] {
        node.commit_empty_blocks(9);
        let expected: RecordResponse<Account> = node.api.get_json(STALE_ACCOUNT_PATH).await;
        apply_uncertified_block(&mut node, &[fixture.sign_transfer(0, snapshot_height + 2, 5)]);
        let statement = node.get_statement();
        node = restart_node(&fixture, node).await;
        assert_eq!(node.get_statement(), statement);
        assert_eq!(node.api.get_json::<RecordResponse<_>>(STALE_ACCOUNT_PATH).await, expected);
    }
}

/// Returns a node of height 20 whose headers certify only `certified_height`, restarted without the
/// `state-certificates` that release d33159a did not write.
async fn start_upgraded_node(fixture: &Fixture, certified_height: u64) -> Node {
    let mut node = fixture.start_node().await;
    for parent_height in 0..20 {
        let mut block = node.build_block(&[], get_unix_time_ms());
        Arc::make_mut(&mut block.block.header).parent_state_signature =
            (parent_height == certified_height).then(|| create_beacon(0));
        node.apply_block(&block);
    }
    let statement = node.get_statement();
    node.stop_node().await;
    fs::remove_file(fixture.get_data_path("state-certificates")).unwrap();

    let node = fixture.start_node().await;
    assert_eq!(node.get_statement(), statement);
    node
}

#[tokio::test]
async fn upgrade_in_a_pause_proves_a_snapshot_above_the_last_state_signature() {
    let fixture = create_fixture();
    let node = start_upgraded_node(&fixture, 8).await;
    let checkpoint = node.chain.head.read_state().create_checkpoint();
    let offers =
        OfferCache::default().list_offers(&*node.chain, Height(0), checkpoint.height, None);
    let proof = offers.snapshots[0].anchor_proof.as_ref().unwrap();
    assert!(checkpoint.has_history_root(&fixture.genesis.chain_id, &proof.root));
    assert!(proof.entry.is_under_root(&proof.root));
}

#[tokio::test]
async fn proves_a_snapshot_after_an_upgrade_at_a_snapshot_height() {
    for certified_height in [19, 17] {
        let fixture = create_fixture();
        let node = start_upgraded_node(&fixture, certified_height).await;
        assert_eq!(list_proven_offers(&node), [10]);
        let account: RecordResponse<Account> = node.api.get_json(STALE_ACCOUNT_PATH).await;
        assert_eq!(account.proof.unwrap().state.get_height(), Height(certified_height));
    }
}

#[tokio::test]
async fn keeps_and_offers_a_provable_snapshot_while_no_state_is_certified() {
    let fixture = create_fixture();
    let mut node = fixture.start_node().await;
    node.commit_empty_blocks(15);
    (16..=41).for_each(|_| apply_uncertified_block(&mut node, &[]));
    let mut node = restart_node(&fixture, node).await;
    assert_eq!(list_proven_offers(&node), [10]);

    node.commit_empty_blocks(9);
    assert_eq!(node.chain.stored.list_snapshot_heights(), [Height(40), Height(50)]);
}

#[tokio::test]
async fn falls_back_on_the_previous_certificate_if_the_newest_is_damaged() {
    let fixture = create_fixture();
    let mut node = fixture.start_node().await;
    node.commit_empty_blocks(3);
    node.stop_node().await;
    let path = fixture.get_data_path("state-certificates");
    let intact_bytes = fs::read(&path).unwrap();
    for (damaged_offsets, expected) in
        [(&[40][..], Some(2)), (&[4096 + 40], Some(3)), (&[40, 4096 + 40], None)]
    {
        let mut bytes = intact_bytes.clone();
        damaged_offsets.iter().for_each(|&offset| bytes[offset] ^= 1);
        fs::write(&path, bytes).unwrap();
        let node = fixture.start_node().await;
        let certification = node.chain.certify_state(Height(0));
        assert_eq!(certification.map(|proof| proof.state.get_height().0), expected);
        node.stop_node().await;
    }
}

/// A node that syncs during a pause verifies a peer's certificate long before it has that state.
#[tokio::test]
async fn serves_a_certificate_that_arrived_many_blocks_early() {
    let fixture = create_fixture();
    let mut peer = fixture.start_node().await;
    let blocks = peer.commit_empty_blocks(12);
    let expected = peer.chain.head.get_newest_certified_state().unwrap();
    peer.stop_node().await;
    fs::remove_dir_all(&fixture.options.data_directory).unwrap();

    let mut node = fixture.start_node().await;
    node.chain.head.publish_state_certificate(expected.certificate).unwrap();
    blocks.iter().for_each(|block| node.apply_block(block));
    let node = restart_node(&fixture, node).await;
    assert_eq!(node.chain.head.get_newest_certified_state(), Some(expected));
}

#[tokio::test]
async fn serves_an_unexpired_checkpoint_without_being_synced() {
    let fixture = create_fixture();
    let mut node = fixture.start_node().await;
    assert_eq!(node.api.get_refusal("/v1/checkpoint").await, (503, ErrorCode::NotSynced));
    node.commit_empty_blocks(1);
    let node = restart_node(&fixture, node).await;
    assert!(!node.api.is_synced().await);
    let response: CheckpointResponse = node.api.get_json("/v1/checkpoint").await;
    assert_eq!(response.checkpoint, node.chain.head.read_state().create_checkpoint());
}
