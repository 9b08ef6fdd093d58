//! The height up to which `history verify` requires and checks a store.

use std::fs;

use dervanta_chain::genesis::Genesis;
use dervanta_crypto::merkle::MerkleRoot;
use dervanta_history_store::RecordKind;
use dervanta_types::encoding::decode_versioned;
use dervanta_types::*;
use serde_json::json;

use crate::history::Fixture;

fn read_history_record(fixture: &Fixture, height: Height) -> HistoryRecord {
    let bytes = fixture.store.read_record(height, RecordKind::HistoryRecord, usize::MAX);
    decode_versioned(&bytes.unwrap().unwrap()).unwrap()
}

/// Returns the value of `--checkpoint` that pins the block of `height`.
pub fn format_pin(fixture: &Fixture, height: u64) -> String {
    let HistoryBlock::Recorded(block) = read_history_record(fixture, Height(height)).entry.block
    else {
        panic!("height {height} has protocol version 1");
    };
    format!("{height}:{}", block.block_id)
}

/// Publishes the genesis of a relaunch that names `history`, and returns the exit code and the output
/// of the replaced chain's verification.
fn verify_replaced_chain(fixture: &Fixture, history: MerkleRoot) -> (i32, serde_json::Value) {
    let (workspace, chain_id) = (&fixture.workspace, fixture.store.get_chain_id());
    let header = GenesisHeader {
        version: RELAUNCH_GENESIS_VERSION,
        previous_chains: vec![PreviousChain { chain_id, history, unexpired_ids: history }],
        ..Genesis::open(workspace.get_path("devnet/genesis")).unwrap().header
    };
    let new_chain_id = header.compute_chain_id();
    let directory = workspace.get_path(&format!("store/{new_chain_id}/genesis"));
    fs::create_dir_all(&directory).unwrap();
    for entry in fs::read_dir(fixture.get_object_path("genesis")).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), directory.join(entry.file_name())).unwrap();
    }
    fs::write(directory.join("genesis.json"), serde_json::to_vec(&header).unwrap()).unwrap();
    fixture.verify_chain(new_chain_id, &format!("store --previous-chain-id {chain_id}"))
}

#[test]
fn replaced_chain_must_reach_and_match_the_height_of_its_relaunch() {
    let fixture = Fixture::publish_archive(3, "devnet.tar.xz");
    let tip_height = fixture.tip.height.0;
    let root = read_history_record(&fixture, Height(tip_height)).compute_root();
    let (exit_code, report) = verify_replaced_chain(&fixture, root);
    assert_eq!((exit_code, &report["last_height"]), (0, &json!(tip_height)), "{report}");

    for (history, bad_height) in [
        (MerkleRoot { leaf_count: tip_height + 8, ..root }, tip_height + 1),
        (MerkleRoot { hash: fixture.tip.digest, ..root }, tip_height),
    ] {
        let (exit_code, error) = verify_replaced_chain(&fixture, history);
        assert_eq!((exit_code, &error["height"]), (5, &json!(bad_height)), "{error}");
    }
}

#[test]
fn compares_the_snapshot_of_the_last_height() {
    let fixture = Fixture::publish_archive(3, "expired-devnet.tar.xz");
    let height = fixture.get_snapshot_height();
    let arguments = format!("store --checkpoint {}", format_pin(&fixture, height));
    let (exit_code, report) = fixture.verify_store(&arguments);
    assert_eq!((exit_code, &report["last_height"]), (0, &json!(height)), "{report}");

    let path = fixture.get_object_path(&format!("snapshots/{height:012}.snapshot"));
    let mut bytes = fs::read(&path).unwrap();
    let index = bytes.len() / 2;
    bytes[index] ^= 1;
    fs::write(&path, bytes).unwrap();
    fixture.assert_bad_height(&arguments, height, "snapshot");
}

#[test]
fn object_above_the_manifest_may_be_absent_but_not_false() {
    let fixture = Fixture::publish_archive(3, "devnet.tar.xz");
    let draw_height = fixture.store.read_draw_height(DrawId(0)).unwrap().unwrap().0;
    for manifest_height in [0, 64, draw_height - 1] {
        fixture.edit_manifest("last_height", json!(manifest_height));
        fixture.assert_verified("store");
    }

    let path = fixture.get_object_path("draws/000000000/000000000000.json");
    fs::write(&path, (draw_height + 1).to_string()).unwrap();
    fixture.assert_bad_height("store", draw_height, "draw 0");
    fs::remove_file(&path).unwrap();
    let (exit_code, report) = fixture.verify_store("store");
    assert_eq!((exit_code, &report["last_height"]), (0, &json!(draw_height - 1)), "{report}");
    for manifest_height in [0, draw_height] {
        fixture.edit_manifest("last_height", json!(manifest_height));
        fixture.assert_bad_height("store", draw_height, "draw 0");
    }
}
