//! Opens what the release of protocol version 2 stored in `fixtures/version-2`.

use std::fs;
use std::ops::Range;

use dervanta_client::NodeClient;
use dervanta_types::Height;
use serde_json::Value;

use crate::stored_answers::compare_answers;
use crate::stored_devnet::{DEVNET, StoredDevnet};

pub const PORTS: Range<u16> = 13_021..13_033;
const STORED_HEIGHT: u64 = 72;

fn read_file(chain: &StoredDevnet, name: &str) -> String {
    fs::read_to_string(chain.workspace.get_path(name)).unwrap()
}

/// Node 1 replays every block, and each header holds the roots that the release computed.
async fn check_blocks(chain: &StoredDevnet) {
    let nodes = &chain.devnet.get_manifest().nodes;
    for height in (1..=STORED_HEIGHT + 1).map(Height) {
        let mut block_ids = Vec::new();
        for node in &nodes[..2] {
            block_ids
                .push(NodeClient::new(&node.api_url).get_block(height).await.unwrap().block_id);
        }
        assert_eq!(block_ids[0], block_ids[1]);
    }
}

pub fn check_receipts(chain: &StoredDevnet) {
    let archive_url = &chain.devnet.get_manifest().nodes[0].api_url;
    let history = ["0", "1", "2", "3"].map(|account| {
        chain.run_command(&format!("account history {account} --endpoint {archive_url}"))
    });
    let history = Value::from_iter(history).to_string();
    for line in read_file(chain, "receipts.jsonl").lines() {
        let receipt: Value = line.parse().unwrap();
        let (id, expiry) = (receipt["id"].as_str().unwrap(), &receipt["expiry"]);
        let result = chain.run_command(&format!("receipt {id} --expiry {expiry}"));
        assert_eq!([&result["height"], &result["fee"]], [&receipt["height"], &receipt["fee"]]);
        assert!(history.contains(id), "the index lacks {id}");
    }
}

pub fn check_proofs_and_checkpoints(chain: &StoredDevnet, stored_checkpoint_path: &str) {
    let offline = format!("--chain-id {}", chain.devnet.get_manifest().chain_id);
    let stored =
        chain.workspace.run_command(&format!("draw verify --file draw-proof.json {offline}"));
    assert_eq!(stored["winners"], chain.run_command("draw verify 0")["winners"]);
    let tickets =
        chain.workspace.run_command(&format!("draw tickets --file player-proof.json {offline}"));
    assert_eq!(tickets["result"], "won", "{tickets}");
    for name in ["checkpoint.json", stored_checkpoint_path] {
        chain.run_command(&format!("account show 0 --checkpoint-file {name}"));
    }
}

pub fn check_wallets_and_transaction_files(chain: &StoredDevnet, swap_height: u64) {
    assert_eq!(chain.run_command("transaction send applied-swap.json")["height"], swap_height);
    chain.run_command(
        "transaction sign incomplete-payment.json --wallet devnet/wallets/account-0.json",
    );
    for arguments in [
        "transaction send incomplete-payment.json",
        "transfer 4 1 --wallet changed-wallet.json --password-file password.txt",
        "draw buy 1 --tickets 2 --wallet recovered-wallet.json",
    ] {
        assert_eq!(chain.run_command(arguments)["status"], "applied", "{arguments}");
    }
    chain.workspace.wait_for_result(&format!("draw verify 1 {DEVNET}"), |_| true);
}

#[tokio::test]
async fn continues_with_every_stored_format() {
    let mut chain = StoredDevnet::open_fixture(2, PORTS).await;
    fs::remove_dir_all(chain.workspace.get_path("devnet/nodes/1/data/snapshots")).unwrap();
    chain.start_nodes(0..4).await;
    check_blocks(&chain).await;
    compare_answers(&chain, "earlier-answers.tar.xz", "answers-2.jsonl").await;
    check_receipts(&chain);
    check_proofs_and_checkpoints(&chain, "stored-checkpoint.txt");
    check_wallets_and_transaction_files(&chain, 17);
}
