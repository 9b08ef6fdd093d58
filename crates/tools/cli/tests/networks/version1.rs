//! Resumes the devnet that the release of protocol version 1 stored in `fixtures/version-1`.

use std::fs;
use std::ops::Range;

use dervanta_client::{List, NodeClient, WalletFile};
use dervanta_devnet::files::read_log_tail;
use dervanta_devnet::testing::wait_until;
use dervanta_types::api::ReadOptions;
use dervanta_types::marketplace::{ListOptions, TicketResult};
use dervanta_types::{AccountId, Height};
use serde_json::Value;

use crate::stored_answers::compare_answers;
use crate::stored_devnet::{DEVNET, StoredDevnet};

pub const PORTS: Range<u16> = 13_000..13_012;
/// Node 0 has executed this block, and the other nodes have only prepared it.
const LAST_VERSION1_HEIGHT: Height = Height(55);

impl StoredDevnet {
    /// A current root proves the receipts, the beacons and the exported draw of version 1.
    fn verify_stored_history(&self) {
        let read_file = |name| fs::read_to_string(self.workspace.get_path(name)).unwrap();
        for line in read_file("receipts.jsonl").lines() {
            let receipt: Value = line.parse().unwrap();
            let (id, expiry) = (receipt["id"].as_str().unwrap(), &receipt["expiry"]);
            let result = self.run_command(&format!("receipt {id} --expiry {expiry}"));
            assert_eq!(result["height"], receipt["height"]);
        }
        for height in 1..=LAST_VERSION1_HEIGHT.0 + 2 {
            assert_eq!(self.run_command(&format!("beacon verify {height}"))["verified"], true);
        }
        let result = self.run_command("draw anchor draw-proof.json --output anchored.json");
        let [chain_id, checkpoint] =
            ["chain_id", "checkpoint"].map(|key| result[key].as_str().unwrap());
        let arguments = format!(
            "draw verify --file anchored.json --chain-id {chain_id} --checkpoint {checkpoint}"
        );
        assert_eq!(
            self.workspace.run_command(&arguments),
            self.run_command("draw verify --file draw-proof.json")
        );
    }

    /// Nothing proves the `group_id` of a beacon of version 1, so a node and a file may disagree on it.
    fn ignore_unproven_group_id(&self) {
        let text = fs::read_to_string(self.workspace.get_path("draw-proof.json")).unwrap();
        let mut proof: Value = text.parse().unwrap();
        proof["beacon"]["group_id"] = 999.into();
        fs::write(self.workspace.get_path("relabelled.json"), proof.to_string()).unwrap();
        assert_eq!(self.run_command("draw verify --file relabelled.json")["verified"], true);
        for (height, is_proven) in
            [(LAST_VERSION1_HEIGHT.0, false), (LAST_VERSION1_HEIGHT.0 + 1, true)]
        {
            let result = self.run_command(&format!("beacon verify {height}"));
            assert_eq!(result["group_id"].is_u64(), is_proven, "{result}");
        }
    }

    /// Draw 1 sold two of its four tickets under version 1.
    fn settle_open_draw(&self) {
        let outcome =
            self.run_command("draw buy 1 --tickets 2 --wallet devnet/wallets/account-2.json");
        assert_eq!(outcome["status"], "applied", "{outcome}");
        self.workspace.wait_for_result(&format!("draw verify 1 {DEVNET}"), |_| true);
        let winner = &self.run_command("draw verify 1")["winners"][0];
        assert_eq!(winner["account"], 1 + winner["ticket"].as_u64().unwrap() / 2, "{winner}");
    }

    /// Node 0 continues the index of the release, and node 1 has rebuilt its own.
    async fn compare_indexes(&self) {
        self.workspace.wait_for_result(&format!("draw tickets 1 --account 1 {DEVNET}"), |_| true);
        let statement = self.run_command("account statement 2");
        assert_eq!(statement["from_height"], LAST_VERSION1_HEIGHT.0 + 1);
        assert_eq!(
            [0, 1].map(|index| &statement["rows"][index]["cause"]),
            ["opening_balance", "ticket_purchase"]
        );

        let min_height = Height(statement["to_height"].as_u64().unwrap());
        let (page, options) =
            (ListOptions::default(), ReadOptions { min_height, ..Default::default() });
        let read_lists = async |index: usize, account| {
            let node = NodeClient::new(&self.devnet.get_manifest().nodes[index].api_url);
            let tickets =
                node.get_list_page(&List::for_tickets(account), page, options).await.unwrap();
            let history =
                node.get_list_page(&List::for_history(account), page, options).await.unwrap();
            (tickets.entries, history.first_height, history.entries)
        };
        let mut results = Vec::new();
        for account in (0..16).map(AccountId) {
            let lists = read_lists(0, account).await;
            assert_eq!(read_lists(1, account).await, lists);
            results.extend(lists.0.iter().map(|entry| (entry.draw.0, entry.result)));
        }
        assert!(results.iter().all(|(_, result)| *result != TicketResult::Open), "{results:?}");
        assert!((0..2).all(|draw| results.contains(&(draw, TicketResult::Won))), "{results:?}");
    }
}

#[tokio::test]
async fn continues_from_different_tips_with_the_stored_history() {
    let mut chain = StoredDevnet::open_fixture(1, PORTS).await;
    chain.start_nodes(0..4).await;
    chain.assert_upgrade_after(LAST_VERSION1_HEIGHT, 1).await;
    compare_answers(&chain, "earlier-answers.tar.xz", "answers-1.jsonl").await;
    chain.settle_open_draw();
    chain.verify_stored_history();
    chain.ignore_unproven_group_id();

    let read_file = |name| fs::read_to_string(chain.workspace.get_path(name)).unwrap();
    let proof: Value = serde_json::from_str(&read_file("draw-proof.json")).unwrap();
    let result = chain.run_command("draw verify 0");
    let command = format!("draw tickets 0 --account {}", result["winners"][0]["account"]);
    assert_eq!(chain.run_command(&command)["result"], "won");
    assert_eq!(result["winners"][0]["ticket"], proof["winners"][0]["ticket"]);
    let last_receipt: Value =
        serde_json::from_str(read_file("receipts.jsonl").lines().last().unwrap()).unwrap();
    let history = chain.run_command("account history 3").to_string();
    assert!(history.contains(last_receipt["id"].as_str().unwrap()), "{history}");

    let wallet_file = WalletFile::read(&chain.workspace.get_path("encrypted-wallet.json")).unwrap();
    let wallet = wallet_file.unlock(Some(read_file("password.txt").trim_end())).unwrap();
    assert_eq!(wallet.get_public_key(), wallet_file.get_public_key());
    // Earlier releases refuse a directory with this marker, instead of deleting its blocks.
    let marker = fs::read(chain.workspace.get_path("devnet/nodes/0/data/chain-id")).unwrap();
    assert_eq!(marker[0], 3);
}

#[tokio::test]
async fn node_without_data_syncs_past_a_pinned_block_of_version_1_and_compares_it() {
    let (mut chain, index) = (StoredDevnet::open_fixture(1, PORTS).await, 3);
    for index in 0..4 {
        let arguments = ["--snapshot-interval", "4"].map(String::from);
        chain.devnet.edit_node_command(index, |command| command.extend(arguments));
    }
    chain.start_nodes(0..4).await;
    let archive = NodeClient::new(&chain.devnet.get_manifest().nodes[0].api_url);
    let block_id = archive.get_block(Height(20)).await.unwrap().block_id;
    chain.devnet.edit_node_command(index, |command| {
        command.extend(["--checkpoint".into(), format!("20:{block_id}")]);
    });
    chain.devnet.kill_node(index);
    fs::remove_dir_all(chain.workspace.get_path("devnet/nodes/3/data")).unwrap();
    chain.start_nodes([index]).await;

    chain.devnet.edit_node_command(index, |command| {
        *command.last_mut().unwrap() = format!("19:{block_id}");
    });
    chain.devnet.restart_node(index).unwrap();
    wait_until("the exit", async || !chain.devnet.reap_nodes().is_empty()).await;
    let log = read_log_tail(&chain.devnet.get_log_path(index));
    assert!(log.contains("final block 19 has ID"), "{log}");
}

#[tokio::test]
async fn finishes_the_prepared_block_without_the_node_that_executed_it() {
    let mut chain = StoredDevnet::open_fixture(1, PORTS).await;
    fs::remove_dir_all(chain.workspace.get_path("devnet/nodes/1/data/index")).unwrap();
    chain.start_nodes(1..4).await;
    chain.start_nodes(0..1).await;
    chain.assert_upgrade_after(LAST_VERSION1_HEIGHT, 1).await;
    chain.settle_open_draw();
    chain.compare_indexes().await;
}
