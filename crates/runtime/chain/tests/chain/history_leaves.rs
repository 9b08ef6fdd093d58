//! Every node keeps all history leaves, so a lost or pruned height costs only its own proofs.

use std::fs;

use dervanta_api::Access;
use dervanta_chain::{BlockArchive, StoredChain};
use dervanta_crypto::merkle::MerkleRoot;
use dervanta_sync::{HistoryLeaf, LEAF_PAGE_LENGTH};
use dervanta_types::*;

use crate::support::*;
use crate::transfer::install_snapshot;

/// In the third page.
const SNAPSHOT_HEIGHT: Height = Height(2100);

/// Returns a node above [`SNAPSHOT_HEIGHT`], with its blocks and the history root of each height.
async fn start_long_chain(fixture: &mut Fixture) -> (Node, Vec<FinalBlock>, Vec<MerkleRoot>) {
    fixture.options.snapshot_interval = 300;
    let (mut node, mut blocks, mut roots) = (fixture.start_node().await, Vec::new(), Vec::new());
    for _ in 0..=SNAPSHOT_HEIGHT.0 {
        blocks.push(node.commit_transactions(&[]));
        roots.push(node.chain.head.read_state().history.get_root());
    }
    (node, blocks, roots)
}

fn assert_roots(node: &Node, roots: &[MerkleRoot]) {
    let reader = node.chain.stored.open_history(Access::Disk);
    for height in [1, 2, 31, 777, 1023, 1024, 1025, 2048, 2049, 2101] {
        let root = reader.load_root(Height(height)).ok();
        assert_eq!(root, Some(roots[height as usize - 1]), "height {height}");
    }
}

fn copy_leaves(peer: &Node, node: &Node) {
    while let Some(height) = node.chain.stored.list_repairable_leaf_heights().pop() {
        let run = peer.chain.stored.read_leaf_run(height).unwrap();
        assert!(node.chain.stored.repair_leaves(run).unwrap());
    }
}

#[tokio::test]
async fn pruning_node_keeps_every_root_and_lets_an_archive_prove_the_heights_below_its_gap() {
    let mut fixture = Fixture::new();
    fixture.options.is_archive = false;
    let (peer, blocks, roots) = start_long_chain(&mut fixture).await;
    peer.stop_node().await;
    let peer = fixture.start_node().await;
    assert_eq!(peer.chain.stored.read_history_record(Height(1500)), None);
    assert_eq!(peer.chain.stored.list_repairable_leaf_heights(), []);
    assert_roots(&peer, &roots);

    fixture.options.data_directory.set_file_name("archive-data");
    fixture.options.is_archive = true;
    let mut archive = fixture.start_node().await;
    blocks[..25].iter().for_each(|block| archive.apply_block(block));
    let payload = peer.chain.stored.read_snapshot_chunk(SNAPSHOT_HEIGHT, 0).unwrap();
    let anchor = blocks.last().unwrap();
    install_snapshot(&mut archive, &payload, &anchor.block.header);
    archive.apply_block(anchor);
    archive.certify_state();
    assert_eq!(archive.api.get_refusal("/v1/history/blocks/1").await.0, 503);

    let height = archive.chain.stored.list_repairable_leaf_heights()[0];
    let mut false_leaf: HistoryLeaf = peer.chain.stored.read_history_leaf(height).unwrap();
    false_leaf.hash.0[0] ^= 1;
    assert!(!archive.chain.stored.repair_leaves(false_leaf.into()).unwrap());
    copy_leaves(&peer, &archive);
    assert_roots(&archive, &roots);
    let response: api::HistoryResponse<LeafProof<HistoryEntry>> =
        archive.api.get_json("/v1/history/blocks/1").await;
    assert!(response.proof.is_under_root(roots.last().unwrap()));

    // A read finds a damaged page, and a peer's copy replaces it.
    archive.commit_empty_blocks(300);
    let path = fixture.get_data_path(&format!("history-leaves/{:020}.segment", 0));
    let mut bytes = fs::read(&path).unwrap();
    bytes[5000] ^= 1;
    fs::write(path, bytes).unwrap();
    assert_eq!(archive.chain.stored.read_leaf_run(Height(777)), None);
    assert_eq!(archive.chain.stored.list_repairable_leaf_heights(), [Height(LEAF_PAGE_LENGTH)]);
    copy_leaves(&peer, &archive);
    assert_roots(&archive, &roots);
}

/// The records of a node, as an untrusted source.
pub struct PeerArchive<'a>(pub &'a StoredChain);

impl BlockArchive for PeerArchive<'_> {
    fn read_block(&self, height: Height) -> Option<FinalBlock> {
        let mut block = self.0.load_final_block(height)?;
        block.certificate.signature = create_beacon(99);
        Some(block)
    }

    fn read_results(&self, _: Height) -> Option<BlockResults> {
        None
    }

    fn read_history_record(&self, height: Height) -> Option<HistoryRecord> {
        self.0.read_history_record(height).as_deref().cloned()
    }
}

#[tokio::test]
async fn backfill_takes_only_true_records_and_no_certificate_from_an_untrusted_archive() {
    let mut fixture = Fixture::new();
    let mut peers = Vec::new();
    for amount in [1, 2] {
        fixture.options.data_directory.set_file_name(format!("peer-{amount}"));
        let mut peer = fixture.start_node().await;
        peer.commit_transactions(&[fixture.sign_transfer(0, 5, amount)]);
        peer.commit_empty_blocks(50);
        peers.push(peer);
    }
    let [true_chain, forged_chain] = [0, 1].map(|index| &*peers[index].chain.stored);
    fixture.options.data_directory.set_file_name("data");
    let mut node = fixture.start_node().await;
    let anchor = true_chain.load_final_block(Height(51)).unwrap();
    let payload = true_chain.read_snapshot_chunk(Height(50), 0).unwrap();
    install_snapshot(&mut node, &payload, &anchor.block.header);
    node.apply_block(&anchor);
    let stored = &node.chain.stored;
    for height in (1..=50).rev().map(Height) {
        assert!(!stored.backfill_height(&PeerArchive(forged_chain), height).unwrap());
        assert!(stored.backfill_height(&PeerArchive(true_chain), height).unwrap());
        assert_eq!(stored.load_final_block(height), true_chain.load_final_block(height));
        assert_eq!(stored.read_history_record(height), true_chain.read_history_record(height));
    }
}
