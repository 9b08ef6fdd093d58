//! Groups, sponsors, keys, collections, draw rules and offline signing, through the CLI on a devnet.

use dervanta_devnet::testing::create_test_options;
use dervanta_devnet::{ChainFlags, Devnet};
use serde_json::{Value, json};

use crate::support::Workspace;

/// Runs commands with the wallet `NAME.json`. The wallets `0` to `7` are those of genesis accounts.
struct Market {
    workspace: Workspace,
    chain_id: String,
}

impl Market {
    #[track_caller]
    fn run_online(&self, wallet: &str, arguments: &str) -> Value {
        self.workspace.run_command(&add_devnet(wallet, arguments))
    }

    #[track_caller]
    fn run_offline(&self, wallet: &str, arguments: &str) -> Value {
        let chain_id = &self.chain_id;
        self.workspace
            .run_command(&format!("{arguments} --wallet {wallet}.json --chain-id {chain_id}"))
    }

    /// Asserts that the command fails with `expected_text`, and costs `payer` nothing.
    #[track_caller]
    fn assert_refusal(&self, payer: &str, arguments: &str, expected_text: &str) {
        let balance = self.get_account_field(payer, "balance");
        self.workspace.assert_failure(&add_devnet(payer, arguments), expected_text);
        assert_eq!(self.get_account_field(payer, "balance"), balance);
    }

    fn get_account_field(&self, wallet: &str, name: &str) -> String {
        self.run_online(wallet, "account show")[name].as_str().unwrap().to_owned()
    }

    /// Returns the public key.
    fn create_wallet(&self, wallet: &str) -> String {
        self.run_offline(wallet, "wallet new --no-password")["public_key"]
            .as_str()
            .unwrap()
            .to_owned()
    }
}

/// The devnet has one node, so that each command reads the effects of the previous one.
fn add_devnet(wallet: &str, arguments: &str) -> String {
    format!("{arguments} --wallet {wallet}.json --devnet devnet/devnet.json")
}

fn check_offline_signing(market: &Market) {
    let address = market.get_account_field("1", "address");
    let mistyped_address = address.replace("dv1", "dv2");
    market.assert_refusal("0", &format!("transfer {mistyped_address} 5"), "invalid checksum");
    market.assert_refusal("0", "transfer 999 5", "no account has index 999");

    // The payment leaves too little for another, so the precheck of the second send predicts a failure.
    let amount = market.get_account_field("0", "balance").parse::<u64>().unwrap() - 1000;
    let transfer = format!("transfer {address} {amount} --from 0 --memo invoice-4 --valid-for 23h");
    for path in ["payment.json", "surplus.json"] {
        market.run_online("absent", &format!("{transfer} --output {path}"));
    }
    market.assert_refusal("0", &format!("{transfer} --output payment.json"), "left unchanged");
    let description = market.run_offline("absent", "transaction inspect payment.json");
    assert_eq!(description["addresses"]["1"], address);
    assert_eq!(description["memo"], "invoice-4");
    assert_eq!(description["missing_signers"], json!([{ "account": 0 }]));
    assert!(description["expiry"].as_u64() > Some(200_000));
    market.assert_refusal("0", "transaction send payment.json", "account 0 has not signed");
    market.assert_refusal("1", "transaction sign payment.json", "account 1 is not a signer");
    for path in ["payment.json", "surplus.json"] {
        market.run_offline("0", &format!("transaction sign {path}"));
    }
    let receipt = market.run_online("absent", "transaction send payment.json");
    assert_eq!(market.run_online("absent", "transaction send payment.json"), receipt);
    let fee: u64 = receipt["fee"].as_str().unwrap().parse().unwrap();
    assert_eq!(market.get_account_field("0", "balance"), (1000 - fee).to_string());
    market.assert_refusal("0", "transaction send surplus.json", "stays valid until height");
}

fn check_collections_and_groups(market: &Market) {
    let metadata = format!("--metadata-uri urn:dragons --metadata-hash {}", "ab".repeat(32));
    market.run_online(
        "2",
        &format!("collection create Dragons --supply-cap 5 --royalty-ppm 100000 {metadata}"),
    );
    assert_eq!(market.run_online("2", "collection mint 0 --count 2")["first_item"], 0);
    market.run_online("2", "collection mint 0 --count 2 --recipient 3");
    market.assert_refusal("2", "collection mint 0 --count 2", "can mint 1 more");

    market.assert_refusal("2", "item swap 0 2", "account 3 must sign too");
    market.run_online("2", "item swap 0 2 --valid-for 1h --output swap.json");
    market.assert_refusal(
        "3",
        "transaction sign swap.json --sponsor-up-to 999",
        "in the name of the sponsor",
    );
    market.run_offline("3", "transaction sign swap.json");
    assert_eq!(market.run_online("3", "transaction send swap.json")["created"], json!([{}, {}]));
    for (item, owner) in [(0, 3), (2, 2)] {
        assert_eq!(market.run_online("3", &format!("item show {item}"))["owner"]["account"], owner);
    }

    let write_steps = |first: Value, second: Value| {
        let steps =
            json!([{ "operation": first }, { "signer": { "account": 2 }, "operation": second }]);
        std::fs::write(market.workspace.get_path("steps.json"), steps.to_string()).unwrap();
    };
    let group = "transaction group steps.json --cosigner 2.json";
    write_steps(
        json!({ "transfer_item": { "item": 0, "recipient": 2 } }),
        json!({ "transfer": { "recipient": 3, "amount": "500" } }),
    );
    market.assert_refusal("3", group, "an item with a royalty");
    let sale = json!({ "item": 0, "price": "500" });
    write_steps(json!({ "list_item": sale }), json!({ "buy_item": sale }));
    let balance: u64 = market.get_account_field("3", "balance").parse().unwrap();
    market.run_online("3", &format!("{group} --sponsor 2"));
    assert_eq!(market.get_account_field("3", "balance"), (balance + 450).to_string());
}

fn check_key_changes(market: &Market) {
    let [recovery_key, _, third_key] =
        ["recovery", "second", "third"].map(|name| market.create_wallet(name));
    market.assert_refusal("5", "account recover 4 third.json", "account 4 has no recovery key");
    market.assert_refusal("4", "account change-key 5.json", "is the wallet of account 5");
    market.run_online("4", &format!("account set-recovery-key {recovery_key}"));
    market.run_online("4", "account change-key second.json --output change.json");
    // The file has the signature of the key that it replaces.
    let receipt = market.run_online("4", "transaction send change.json");
    assert_eq!(market.run_online("4", "transaction send change.json"), receipt);
    market.workspace.assert_failure(&add_devnet("4", "transfer 5 1"), "account 4 changed its key");
    market.run_online("second", "transfer 5 1");
    let expected_text = format!("key {recovery_key} must sign too");
    market.assert_refusal("second", "account set-recovery-key --remove", &expected_text);

    market.run_online("5", "account recover 4 third.json --valid-for 1h --output request.json");
    market.run_offline("recovery", "transaction sign request.json --as-key");
    market.run_online("5", "transaction send request.json");
    assert_eq!(market.get_account_field("third", "public_key"), third_key);
    market.run_online("third", "account set-recovery-key --remove --cosigner recovery.json");
}

fn check_draws(market: &Market) {
    let [player_key, admission_key] = ["player", "promoter"].map(|name| market.create_wallet(name));
    let player = market.run_online("6", &format!("account create {player_key}"))["account"].clone();
    let rules = format!(
        "--tier 2:7 --account-limit 2 --admission-key {admission_key} --rules-uri urn:rules --rules-hash {}",
        "cd".repeat(32)
    );
    let terms = "--ticket-cap 3 --duration 1h --prize coins:7";
    let result =
        market.run_online("6", &format!("draw create Free --ticket-price 0 {terms} {rules}"));
    let close_time_ms =
        market.run_online("6", "draw show 0")["terms"]["close_time_ms"].as_u64().unwrap();
    assert_eq!(
        humantime::parse_rfc3339(result["close_time"].as_str().unwrap()).unwrap(),
        std::time::UNIX_EPOCH + std::time::Duration::from_millis(close_time_ms)
    );
    market.run_online(
        "6",
        &format!("draw create Costly --ticket-price 4999 {terms} --tier 1:0:500000 --fixed-date"),
    );

    market.assert_refusal("7", "draw buy 1", "4999 coins for 1 ticket of draw 1 (Costly)");
    market.assert_refusal("7", "draw buy 1 --total 2", "cost 4999 coins; total is 2 coins");
    let odds = market.run_online("7", "draw odds 1");
    assert!((odds["win_probability"].as_f64().unwrap() - 2.0 / 3.0).abs() < 1e-9, "{odds}");
    assert_eq!((&odds["sold_count"], &odds["expected_coins"]), (&1.into(), &7.0.into()));
    assert_eq!(odds["at_cap"]["total_prize_coins"], (7 + 3 * 4999 / 2).to_string());
    market.run_online("7", "draw buy 1 --tickets 3 --total 14997");

    let purchase = "draw buy 0 --cosigner promoter.json";
    market.assert_refusal("7", "draw buy 0", &format!("key {admission_key} must sign too"));
    market.assert_refusal("7", &format!("{purchase} --tickets 3"), "account_limit 2");
    market.assert_refusal("player", purchase, "does not cover the fee");
    market
        .run_online("player", &format!("{purchase} --tickets 2 --sponsor 6 --output ticket.json"));
    market.assert_refusal(
        "6",
        "transaction sign ticket.json --sponsor-up-to 1",
        "expected at most 1",
    );
    market.run_offline("6", "transaction sign ticket.json --sponsor-up-to 100");
    market.run_online("6", "transaction send ticket.json");
    market.run_online("7", purchase);
    let is_settled = |draw: &Value| draw["status"].get("settled").is_some();
    market.workspace.wait_for_result(&add_devnet("6", "draw show 0"), is_settled);
    assert_eq!(market.run_online("6", "draw show 1")["status"], "open");
    assert_eq!(market.run_online("6", "draw verify 0")["winners"].as_array().unwrap().len(), 3);
    assert_eq!(market.get_account_field("player", "balance"), "14");

    market.run_online("6", &format!("draw export 0 --account {player} --output proof.json"));
    let tickets = market.run_offline("absent", "draw tickets --file proof.json");
    assert_eq!(
        (&tickets["result"], &tickets["tickets"]),
        (&json!("won"), &json!([{ "start": 0, "end": 2 }]))
    );

    market.run_online("6", "draw create Unsold --ticket-price 1 --ticket-cap 9 --duration 10s --tier 1:5 --min-tickets 2");
    let is_refunded = |draw: &Value| draw["status"].get("refunded").is_some();
    market.workspace.wait_for_result(&add_devnet("6", "draw show 2"), is_refunded);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn runs_a_marketplace_through_the_command_line() {
    let workspace = Workspace::new();
    let flags = ChainFlags { nodes: Some(1), items: Some(0), ..ChainFlags::default() };
    let options =
        create_test_options(&workspace.get_path(""), env!("CARGO_BIN_EXE_dervanta"), flags);
    let devnet = Devnet::start(&options).await.unwrap();
    let market = &Market { workspace, chain_id: devnet.get_manifest().chain_id.to_string() };
    for index in 0..8 {
        market.run_online(&index.to_string(), &format!("wallet new --devnet-account {index}"));
    }
    // Each scenario has its own accounts.
    std::thread::scope(|scope| {
        for check in
            [check_offline_signing, check_collections_and_groups, check_key_changes, check_draws]
        {
            scope.spawn(move || check(market));
        }
    });
    drop(devnet);
}
