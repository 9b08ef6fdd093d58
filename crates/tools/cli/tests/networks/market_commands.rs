//! The market through the command line and the Rust SDK, on a devnet.

use std::fs;
use std::time::Duration;

use dervanta_client::{Client, NodeClient, PlayStage, create_play_request, list_plays};
use dervanta_devnet::testing::{WAIT_TIMEOUT, create_test_options, poll_until_some};
use dervanta_devnet::{ChainFlags, Devnet};
use dervanta_types::market_api::{PlayId, PlayOptions, PlayResultProof};
use dervanta_types::*;
use serde_json::{Value, json};

use crate::support::{Workspace, start_server};

struct Market {
    devnet: Devnet,
    workspace: Workspace,
}

impl Market {
    async fn start() -> Self {
        let (workspace, executable) = (Workspace::new(), env!("CARGO_BIN_EXE_dervanta"));
        let options =
            create_test_options(&workspace.get_path(""), executable, ChainFlags::default());
        let mut devnet = Devnet::open(&options).await.unwrap();
        devnet.start_nodes().await.unwrap();
        Self { devnet, workspace }
    }

    fn format_command(account: u32, command: &str) -> String {
        format!(
            "--devnet devnet/devnet.json --wallet devnet/wallets/account-{account}.json {command}"
        )
    }

    #[track_caller]
    fn run_as(&self, account: u32, command: &str) -> Value {
        self.workspace.run_command(&Self::format_command(account, command))
    }

    #[track_caller]
    fn assert_failure(&self, account: u32, command: &str, expected_text: &str) {
        self.workspace.assert_failure(&Self::format_command(account, command), expected_text);
    }

    /// Account 0 issues asset 1 and collection 0, and gives account 1 100.00 of the asset.
    fn create_currency(&self) {
        self.run_as(0, "asset create Gem --decimals 2 --supply-cap 1000");
        self.run_as(0, "asset mint 1 100 --recipient 1");
        let metadata = format!("--metadata-uri x --metadata-hash {}", "00".repeat(32));
        self.run_as(
            0,
            &format!("collection create Relics --supply-cap 99 --royalty-ppm 100000 {metadata}"),
        );
    }

    fn get_balance(&self, account: u32) -> Value {
        self.run_as(account, "asset balance 1")["balance"].take()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn trades_in_an_asset_with_commissions_and_offers() {
    let market = Market::start().await;
    market.create_currency();
    market.run_as(1, "asset transfer 1 40.5 --recipient 2");
    market.run_as(2, "asset burn 1 0.5");
    assert_eq!(
        market.run_as(1, "asset show 1")["display_supply"],
        "99.50 of asset 1 (issuer 0, \"Gem\")"
    );
    market.assert_failure(1, "asset transfer 1 0.001 --recipient 2", "2 decimals");
    market.assert_failure(1, "asset transfer 1 60 --recipient 2", "has 59.50 of asset 1");
    market.assert_failure(1, "asset mint 1 1", "account 0 issues asset 1");
    market.assert_failure(1, "asset show 2", "asset 2 does not exist");

    market.run_as(0, "collection mint 0 --recipient 1");
    market.run_as(1, "item list 8 --price 10 --asset 1 --commission 3:50000 --duration 1h");
    assert_eq!(market.run_as(2, "item listings --asset 1 --max-price 10")["entries"][0]["id"], 8);
    market.assert_failure(2, "item buy 8 --price 1000", "item 8 costs 10.00 of asset 1");
    market.run_as(2, "item buy 8 --price 10 --asset 1");
    assert_eq!(
        [0, 1, 2, 3].map(|account| market.get_balance(account)),
        ["100", "6800", "3000", "50"]
    );
    assert_eq!(market.run_as(2, "account items --collection 0")["entries"][0]["id"], 8);

    market.run_as(1, "offer create --collection 0 --quantity 2 --price 20 --asset 1 --duration 1h");
    assert_eq!(market.run_as(2, "offer list --item 8 --asset 1")["entries"][0]["id"], 0);
    market.assert_failure(2, "offer accept 0 --item 8", "the proceeds are 18.00 of asset 1");
    market.run_as(
        0,
        "offer accept 0 --item 8 --proceeds 18 --asset 1 --from 2 --valid-for 1h -o sale.json",
    );
    let effect = &market.run_as(2, "transaction sign sale.json")["effects"][0];
    assert_eq!(
        (&effect["assets"][0]["amount"], &effect["items_given"]),
        (&json!("1800"), &json!([8]))
    );
    market.run_as(2, "transaction send sale.json");
    market.run_as(1, "offer cancel 0");
    market.assert_failure(1, "offer show 0", "offer 0 does not exist");
    let statement = market.run_as(1, "account statement --asset 1");
    let amounts = statement["rows"].as_array().unwrap().iter().map(|row| &row["amount"]);
    assert_eq!(Vec::from_iter(amounts), ["10000", "-4050", "850", "-4000", "2000"]);

    market.run_as(1, "draw create Raffle --asset 1 --ticket-price 1.5 --ticket-cap 2 --duration 1h --fixed-odds --prize asset:1:2");
    market.assert_failure(2, "draw buy 0 --tickets 2", "3.00 of asset 1");
    market.run_as(2, "draw buy 0 --tickets 2 --total 3 --asset 1");
    assert_eq!(market.run_as(2, "draw list --creator 1")["entries"][0]["id"], 0);
    market.workspace.wait_for_result(&Market::format_command(2, "asset balance 1"), |result| {
        result["balance"] == "4700"
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn plays_with_a_scoped_key_and_proves_the_result_after_a_restart() {
    const GAME: u32 = 99;

    let mut market = Market::start().await;
    market.create_currency();
    market.run_as(0, "prize-table create Box --kind fixed_odds --price 2.5 --asset 1 --outcome 3:edition:0 --outcome 1:asset:1:7");
    assert_eq!(market.run_as(1, "prize-table show 0")["probabilities"], json!([0.75, 0.25]));
    let wallet = dervanta_client::Wallet::generate();
    wallet.save(&market.devnet.get_wallet_path(AccountId(GAME))).unwrap();
    let terms = "--permission play --budget coins:9000 --budget asset:1:12.5 --counterparty 0 --duration 1h";
    market.run_as(1, &format!("grant create {} {terms}", wallet.get_public_key()));

    let receipt =
        market.run_as(GAME, "prize-table play 0 --count 4 --total 10 --asset 1 --grant 0");
    let single_play = "prize-table play 0 --total 2.5 --asset 1 --grant 0";
    market.assert_failure(2, single_play, "must sign for its sender");
    market.assert_failure(GAME, "transfer 2 1 --grant 0", "permissions");
    market.run_as(2, &format!("{single_play} --from 1 --valid-for 1h -o play.json"));
    let chain = format!("--chain-id {}", market.devnet.get_manifest().chain_id);
    let review = market.workspace.run_command(&format!(
        "transaction sign play.json {chain} --wallet devnet/wallets/account-{GAME}.json"
    ));
    assert_eq!(review["effects"][0]["assets"], json!([{ "asset": 1, "amount": "-250" }]));
    assert!(market.run_as(2, "transaction send play.json")["results"][0]["prize"].is_object());
    market.assert_failure(GAME, single_play, "grant 0 has the budgets");
    market.run_as(1, "grant revoke-all");
    market.assert_failure(GAME, single_play, "grant 0 does not exist");

    let node_indices = 0..market.devnet.get_manifest().nodes.len();
    market.devnet.kill_nodes();
    node_indices.clone().for_each(|index| market.devnet.restart_node(index).unwrap());
    market.devnet.wait_until_ready(node_indices, WAIT_TIMEOUT).await.unwrap();
    let plays = Market::format_command(1, "account plays");
    market
        .workspace
        .wait_for_result(&plays, |page| page["entries"][1]["height"] == receipt["height"]);
    let play = format!("{} {}", receipt["height"], receipt["play_index"]);
    let results = market.run_as(1, &format!("prize-table verify {play}"))["results"].take();
    market.run_as(1, &format!("prize-table export {play} -o proof.json"));
    let verification = format!("prize-table verify --file proof.json {chain}");
    let stored_results = market.workspace.run_command(&verification)["results"].take();
    for index in 0..4 {
        let expected = receipt["results"][index]["outcome_index"].as_u64().unwrap();
        assert_eq!(
            [&results, &stored_results].map(|list| &list[index]["outcome_index"]),
            [expected; 2]
        );
    }
    let anchor = market.run_as(1, "prize-table anchor proof.json -o anchored.json");
    let anchored = format!("prize-table verify --file anchored.json {chain}");
    market.workspace.assert_failure(&anchored, "not_anchored");
    let anchored = format!("{anchored} --checkpoint {}", anchor["checkpoint"].as_str().unwrap());
    assert_eq!(market.workspace.run_command(&anchored)["results"], stored_results);
    let path = market.workspace.get_path("proof.json");
    let text = fs::read_to_string(&path).unwrap();
    fs::write(&path, text.replace("\"recipient\":1", "\"recipient\":2")).unwrap();
    market.workspace.assert_failure(&verification, "verification_failed");
    market.assert_failure(1, &format!("prize-table verify {} 1", receipt["height"]), "no play");
}

#[tokio::test(flavor = "multi_thread")]
async fn play_names_and_protects_both_tied_prizes() {
    let market = Market::start().await;
    market.create_currency();
    market.run_as(0, "prize-table create Cards --kind series --price 2.5 --asset 1 --outcome 1:edition:0 --outcome 1:coins:7");
    let play = "prize-table play 0 --total 2.5 --asset 1";
    let output = std::process::Command::new(env!("CARGO_BIN_EXE_dervanta"))
        .current_dir(market.workspace.get_path(""))
        .env_clear()
        .args(Market::format_command(1, play).split_whitespace())
        .output()
        .unwrap();
    let notes = String::from_utf8_lossy(&output.stderr);
    let expected = "a new item of collection 0, 1 in 2.0; 7 coins, 1 in 2.0; the purchase fails with fewer than 2 left in total";
    assert!(output.status.success() && notes.contains(expected), "{notes}");
    market.assert_failure(1, &format!("{play} --min-top-prizes 2"), "min_stock");
}

#[tokio::test(flavor = "multi_thread")]
async fn demo_tables_give_proofs_that_no_node_can_alter() {
    let market = Market::start().await;
    let manifest = market.devnet.get_manifest();
    dervanta_devnet::run_demo(manifest).await.unwrap();
    let client = Client::connect(manifest.create_client_config()).await.unwrap();
    let (node, signer) =
        (NodeClient::new(&manifest.nodes[3].api_url), manifest.create_signer(AccountId(2)));
    // A slow client gets the settled form instead.
    let (id, pending) = poll_until_some("a proof from before the settlement", async || {
        let cards = client.get_prize_table(TableId(0)).await.unwrap().value;
        let request = create_play_request(TableId(0), &cards, 3, signer.get_account());
        assert!(request.min_stock.is_some());
        let execution = client.execute_operation(&signer, MarketOperation::Play(request).into());
        let id = *list_plays(&execution.await.unwrap().outcome).first()?;
        let response =
            node.get_play(id, PlayOptions { wait_ms: 30_000, settled: false }).await.ok()?;
        matches!(response.proof, PlayResultProof::Pending(_)).then_some((id, response))
    })
    .await;
    let expected = client.wait_for_play(id, PlayStage::Settled, WAIT_TIMEOUT).await.unwrap();
    assert_eq!(
        client.verify_play_file(&client.export_play(id).await.unwrap()).await.unwrap(),
        expected
    );
    let settled = poll_until_some("a proof through the history", async || {
        let response = node.get_play(id, PlayOptions::default()).await.ok();
        response.filter(|response| response.height > id.height.get_next())
    })
    .await;
    let body = json!(pending).to_string();
    let url = start_server(axum::Router::new().fallback(|| async { body })).await;
    let stale_client = client.clone().with_endpoints(vec![url]).unwrap();
    let decided = stale_client.wait_for_play(id, PlayStage::Decided, WAIT_TIMEOUT).await.unwrap();
    assert_eq!(decided.prizes, None);
    stale_client.wait_for_play(id, PlayStage::Settled, Duration::from_secs(1)).await.unwrap_err();

    let other_beacon = json!(client.get_beacon(id.height).await.unwrap().signature);
    for (response, pointer, false_value) in [
        (&pending, "/pending/beacon", other_beacon.clone()),
        (
            &pending,
            "/pending/history/leaf/block/recorded/beacon",
            json!(pending.state.certificate.signature),
        ),
        (&pending, "/pending/play/leaf/0/first_position", json!(9)),
        (&pending, "/pending/table/leaf/0/remaining_counts/0", json!(999)),
        (&settled, "/settled/play/leaf/0/results/0/outcome_index", json!(9)),
        (&settled, "/settled/ancestor", Value::Null),
        (&settled, "/settled/ancestor/summary/ledger/item_count", json!(999)),
        (&settled, "/settled/ancestor/header/beacon", other_beacon),
        (&settled, "/settled/ancestor/history/leaf/block/recorded/timestamp_ms", json!(1)),
    ] {
        let (verifier, mut proof) = (client.get_verifier(), json!(response.proof));
        let state = verifier.verify_state(&response.state).unwrap();
        let verify_play = |id, proof: &Value| {
            verifier.verify_play(&state, id, &serde_json::from_value(proof.clone()).unwrap())
        };
        assert_eq!(verify_play(id, &proof).unwrap().outcome_indices, expected.outcome_indices);
        for other_id in
            [PlayId { index: id.index + 1, ..id }, PlayId { height: id.height.get_next(), ..id }]
        {
            assert!(verify_play(other_id, &proof).is_err());
        }
        *proof.pointer_mut(pointer).expect(pointer) = false_value;
        assert!(verify_play(id, &proof).is_err(), "{pointer}");
    }
}
