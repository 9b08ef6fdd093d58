//! Opens what the release of protocol version 4 stored in `fixtures/version-4`.

use std::cmp::Reverse;
use std::fs;
use std::ops::Range;

use dervanta_client::NodeClient;
use dervanta_devnet::testing::{find_events, poll_until_some};
use dervanta_types::Height;
use dervanta_types::marketplace::PrizeEntry;
use serde_json::{Value, json};

use crate::stored_answers::{compare_recorded_answers, read_answers};
use crate::stored_devnet::{DEVNET, StoredDevnet};
use crate::version2::{
    check_proofs_and_checkpoints, check_receipts, check_wallets_and_transaction_files,
};

const PORTS: Range<u16> = 18_721..18_733;
pub const SIGNAL_PORTS: Range<u16> = 18_741..18_753;
/// Nodes 1 and 2 have executed this block.
const LAST_STORED_HEIGHT: Height = Height(151);
const LAST_PUBLISHED_HEIGHT: u64 = 128;
const SWAP_HEIGHT: u64 = 14;

/// Without its expiry, a node searches only the newest blocks for a receipt.
pub fn read_answers_with_expiries(chain: &StoredDevnet) -> Vec<Value> {
    let mut answers = read_answers(chain, "answers.jsonl");
    for receipt in read_answers(chain, "receipts.jsonl") {
        let path = format!("/v1/receipts/{}", receipt["id"].as_str().unwrap());
        let answer = answers.iter_mut().find(|answer| answer["path"] == path).unwrap();
        answer["path"] = format!("{path}?expiry={}", receipt["expiry"]).into();
    }
    // The release's answers for the oldest receipts had that limit too.
    answers.retain(|answer| answer["body"]["results"][0]["status"] != "unknown");
    answers
}

/// Adds to each recorded history what the release omitted: the prizes in its account's recorded plays.
fn add_play_prizes(answers: &mut [Value]) {
    let mut prize_count = 0;
    let recorded_answers = answers.to_vec();
    for answer in &recorded_answers {
        let path = answer["path"].as_str().unwrap();
        let Some(prefix) = path.strip_suffix("/plays").filter(|path| path.contains("accounts"))
        else {
            continue;
        };
        let history = answers.iter_mut().find(|other| other["path"] == format!("{prefix}/history"));
        let entries = history.unwrap()["body"]["entries"].as_array_mut().unwrap();
        for purchase in answer["body"]["entries"].as_array().unwrap() {
            let height = purchase["height"].as_u64().unwrap() + 1;
            let play = json!({
                "table": purchase["table"], "height": height - 1, "play_index": purchase["play_index"]
            });
            for (ticket, result) in purchase["results"].as_array().unwrap().iter().enumerate().rev()
            {
                if !result["prize"].is_null() {
                    entries.push(json!({
                        "kind": "prize", "height": height, "draw": PrizeEntry::NO_DRAW,
                        "ticket": ticket, "prize": result["prize"], "play": play,
                    }));
                    prize_count += 1;
                }
            }
        }
        // A block settles its draws, then its plays, and then executes its transactions.
        entries.sort_by_key(|entry| {
            Reverse((entry["height"].as_u64(), entry["kind"] != "prize", entry["play"].is_object()))
        });
    }
    assert!(prize_count > 0);
}

fn check_market(chain: &StoredDevnet) {
    let chain_id = chain.devnet.get_manifest().chain_id;
    let stored_play = (chain.workspace)
        .run_command(&format!("prize-table verify --file play-proof.json --chain-id {chain_id}"));
    let (height, index) = (&stored_play["height"], &stored_play["play_index"]);
    let play = chain.run_command(&format!("prize-table verify {height} {index}"));
    for index in 0..4 {
        let expected = stored_play["results"][index]["outcome_index"].as_u64().unwrap();
        assert_eq!(play["results"][index]["outcome_index"], expected);
    }

    let balance = chain.run_command("account show 5")["balance"].take();
    chain.run_command(
        "transaction send-in-order payouts.json --channel 1 --first-number 0 \
         --wallet changed-wallet.json --password-file password.txt",
    );
    assert_eq!(chain.run_command("account show 5")["balance"], balance);

    for arguments in [
        "prize-table play 1 --total 2.5 --asset 1 --grant 0 --wallet scoped-wallet.json",
        "prize-table play 0 --total 20 --wallet recovered-wallet.json",
        "item buy 32 --price 12.5 --asset 1 --wallet devnet/wallets/account-1.json",
        "offer accept 0 --item 32 --proceeds 18 --asset 1 --wallet devnet/wallets/account-1.json",
        "offer accept 1 --item 1 --proceeds 15 --wallet devnet/wallets/account-1.json",
    ] {
        assert_eq!(chain.run_command(arguments)["status"], "applied", "{arguments}");
    }
}

/// Starts the four validators of the `devnet.tar.xz` of `version`, and uses each of its files.
pub async fn check_stored_formats(
    chain: &mut StoredDevnet,
    version: u32,
    answers: Vec<Value>,
    last_stored_height: Height,
) {
    let chain_id = chain.devnet.get_manifest().chain_id;
    let report = chain.workspace.run_command(&format_history_command(chain));
    assert_eq!(report["last_height"], LAST_PUBLISHED_HEIGHT);

    // Node 1 replays every block, and each header holds the roots that the release computed.
    fs::remove_dir_all(chain.workspace.get_path("devnet/nodes/1/data/snapshots")).unwrap();
    chain.start_nodes(0..4).await;
    chain.assert_upgrade_after(last_stored_height, version).await;
    compare_recorded_answers(chain, answers).await;
    for event in ["history_created", "history_damaged", "history_gap"] {
        assert_eq!(find_events(&chain.devnet, 0, event), [], "{event}");
    }
    check_receipts(chain);
    check_proofs_and_checkpoints(chain, &format!("checkpoints/{chain_id}"));
    check_market(chain);
    check_wallets_and_transaction_files(chain, SWAP_HEIGHT);
}

#[tokio::test]
async fn continues_from_different_tips_with_every_stored_format() {
    let mut chain = StoredDevnet::open_archive(4, "devnet.tar.xz", PORTS).await;
    let mut answers = read_answers_with_expiries(&chain);
    add_play_prizes(&mut answers);
    check_stored_formats(&mut chain, 4, answers, LAST_STORED_HEIGHT).await;
}

fn format_history_command(chain: &StoredDevnet) -> String {
    let chain_id = chain.devnet.get_manifest().chain_id;
    format!("history verify devnet/history --chain-id {chain_id} --checkpoint-directory verifier")
}

/// Returns the height of the first block of version 6, which node 0 has executed since its start.
pub async fn wait_for_activation(chain: &StoredDevnet) -> Height {
    let name = "version_started";
    let event = poll_until_some(name, async || find_events(&chain.devnet, 0, name).pop());
    event.await.get_field("height").unwrap()
}

/// Uses the records and the signed transactions of `signal-devnet.tar.xz` after `activation_height`.
pub fn check_records_and_signatures(chain: &StoredDevnet, activation_height: Height) {
    for arguments in [
        "prize-table play 0 --total 5 --min-top-prizes 1 --grant 0 \
         --wallet devnet/wallets/scoped.json",
        "transaction send devnet/acceptance.json",
        "transaction send devnet/transfer.json",
        "item buy 2 --price 25 --wallet devnet/wallets/account-1.json",
        "draw buy 0 --tickets 2 --wallet devnet/wallets/account-2.json",
    ] {
        assert_eq!(chain.run_command(arguments)["status"], "applied", "{arguments}");
    }
    chain.workspace.wait_for_result(&format!("draw verify 0 {DEVNET}"), |_| true);
    chain.workspace.wait_for_result(&format_history_command(chain), |report| {
        report["last_height"].as_u64() > Some(activation_height.0)
    });
    for index in 0..4 {
        assert_eq!(find_events(&chain.devnet, index, "peer_banned"), []);
    }
}

/// Upgrades a chain of version 4 without node 3, which the quorum needs later.
pub async fn check_upgrade_without_one_validator(chain: &mut StoredDevnet) {
    chain.start_nodes(0..3).await;
    let activation_height = wait_for_activation(chain).await;
    chain.start_nodes([3]).await;
    chain.assert_upgrade_after(activation_height.get_previous().unwrap(), 4).await;
    chain.devnet.kill_node(2);
    let node = NodeClient::new(&chain.devnet.get_manifest().nodes[3].api_url);
    let protocol = node.get_status().await.unwrap().protocol;
    assert_eq!((protocol.version, protocol.signal_count, protocol.activation_height), (6, 0, None));
    assert_eq!(find_events(&chain.devnet, 0, "signal_missing"), []);
    check_records_and_signatures(chain, activation_height);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn activates_version_6_without_a_signal_and_keeps_records_and_signatures() {
    let mut chain = StoredDevnet::open_archive(4, "signal-devnet.tar.xz", SIGNAL_PORTS).await;
    check_upgrade_without_one_validator(&mut chain).await;
}
