//! Tests of the client commands against the SDK's mock nodes.

mod amounts;
mod channels;
mod closed_pipes;
mod draw_proofs;
mod inputs;
mod key_changes;
mod listing_order;
mod output_files;
mod proposals;
mod refusals;
mod relaunches;
mod repetitions;

use std::process::{Command, Output};

use dervanta_client::Wallet;
use dervanta_mock_node::{self as mock, Fault, SharedChain};
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::{AccountId, Amount, DrawTerms, Height, MAX_PRIZE_COUNT, Operation, Prize};
use serde_json::{Value, json};

/// A chain, and a working directory whose `wallet.json` has account 1.
struct Fixture {
    chain: SharedChain,
    endpoint: String,
    directory: tempfile::TempDir,
    runtime: tokio::runtime::Runtime,
}

impl Fixture {
    fn new() -> Self {
        Self::with_chain(mock::start_chain(200))
    }

    fn with_chain(chain: SharedChain) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let endpoint = runtime.block_on(mock::start_node(&chain, Fault::Honest));
        let wallet = Wallet::from_seed([1; 32], Some(AccountId(1)));
        wallet.save(&directory.path().join("wallet.json")).unwrap();
        Self { chain, endpoint, directory, runtime }
    }

    fn start_node(&self, fault: Fault) -> String {
        self.runtime.block_on(mock::start_node(&self.chain, fault))
    }

    fn write_file(&self, name: &str, content: &str) {
        std::fs::write(self.directory.path().join(name), content).unwrap();
    }

    fn create_command(&self, arguments: &str) -> Command {
        let chain_id = self.chain.lock().chain_id;
        let mut command = Command::new(env!("CARGO_BIN_EXE_dervanta"));
        command
            .args(arguments.split(' '))
            .current_dir(&self.directory)
            .env_clear()
            .env("DERVANTA_ENDPOINT", &self.endpoint)
            .env("XDG_STATE_HOME", self.directory.path())
            .env("DERVANTA_CHAIN_ID", chain_id.to_string());
        command
    }

    /// Runs the space-separated `arguments`, and checks the exit code and the escaping.
    fn run_command(&self, arguments: &str, expected_exit_code: i32) -> Output {
        let output = self.create_command(arguments).output().unwrap();
        assert_eq!(output.status.code(), Some(expected_exit_code), "{arguments:?}: {output:?}");
        assert!(!output.stdout.contains(&0x1b) && !output.stderr.contains(&0x1b), "{output:?}");
        output
    }

    /// Performs [`Self::run_command`], and expects `expected_text` on stderr.
    fn assert_error(&self, arguments: &str, expected_exit_code: i32, expected_text: &str) {
        let message = String::from_utf8(self.run_command(arguments, expected_exit_code).stderr);
        assert!(message.as_ref().unwrap().contains(expected_text), "{arguments:?}: {message:?}");
    }

    /// Runs `arguments` without an endpoint, and returns the exit code.
    fn run_offline(&self, arguments: &str) -> Option<i32> {
        let mut command = self.create_command(arguments);
        command.env_remove("DERVANTA_ENDPOINT").output().unwrap().status.code()
    }

    /// Saves the wallet of genesis account `index` as `INDEX.json`.
    fn save_wallet(&self, index: u8) {
        let wallet = Wallet::from_seed([index; 32], Some(AccountId(index.into())));
        wallet.save(&self.directory.path().join(format!("{index}.json"))).unwrap();
    }

    fn read_file(&self, name: &str) -> String {
        std::fs::read_to_string(self.directory.path().join(name)).unwrap()
    }

    fn run_json(&self, arguments: &str, expected_exit_code: i32) -> Value {
        let output = self.run_command(&format!("{arguments} --json"), expected_exit_code);
        serde_json::from_slice(&output.stdout).unwrap()
    }
}

#[test]
fn trades_item_with_new_encrypted_wallet() {
    let fixture = Fixture::new();
    fixture.write_file("password", "secret\r\n");
    let buyer = "--wallet buyer.json --password-file password";
    let wallet = fixture.run_json(&format!("wallet new {buyer}"), 0);
    assert_eq!((&wallet["encrypted"], &wallet["account"]), (&json!(true), &Value::Null));
    fixture.run_command(&format!("wallet new {buyer}"), 1);
    fixture.run_command(&format!("wallet link 1 {buyer}"), 1);

    let public_key = wallet["public_key"].as_str().unwrap();
    let created = fixture.run_json(&format!("account create {public_key} --amount 100"), 0);
    assert_eq!(fixture.run_json("item mint sword\u{1b}[2J", 0)["item"], 0);
    fixture.run_command("item list 0 --price 30", 0);
    let receipt = fixture.run_json(&format!("item buy 0 --price 29 --no-precheck {buyer}"), 3);
    assert_eq!(receipt["failure"], "price_mismatch");
    fixture.run_command(&format!("receipt {}", receipt["id"].as_str().unwrap()), 3);
    fixture.run_command(&format!("item buy 0 --price 30 {buyer}"), 0);

    assert_eq!(
        fixture.run_json("wallet show --wallet buyer.json", 0)["account"],
        created["account"]
    );
    assert_eq!(fixture.run_json("account show --wallet buyer.json", 0)["balance"], "68");
    assert_eq!(fixture.run_json("item show 0", 0)["owner"]["account"], created["account"]);
    let text = String::from_utf8(fixture.run_command("item show 0", 0).stdout).unwrap();
    assert!(text.contains(r"sword\u{1b}[2J"), "{text}");
}

#[test]
fn reports_fees_and_proves_a_burned_item() {
    let fixture = Fixture::new();
    assert_eq!(fixture.run_json("item mint sword", 0)["fee"], "38");
    assert_eq!(fixture.run_json("item burn 0 --memo unused --max-fee 1", 0)["fee"], "1");
    assert_eq!(fixture.run_json("item show 0", 0)["owner"], "burned");
    fixture.run_command("item show 1", 8);
    for (option, exit_code, expected_text) in [
        ("--valid-for 25h".to_owned(), 1, "--valid-for is 450000 rounds"),
        (format!("--memo {}", "x".repeat(257)), 6, "memo has 257 bytes"),
    ] {
        let message = fixture.run_command(&format!("transfer 2 1 {option}"), exit_code).stderr;
        let message = String::from_utf8(message).unwrap();
        assert!(message.contains(expected_text), "{message}");
    }
}

#[test]
fn runs_and_verifies_draw() {
    let fixture = Fixture::new();
    let terms = "--ticket-price 2 --ticket-cap 3 --duration 1h --prize coins:5";
    assert_eq!(fixture.run_json(&format!("draw create raffle {terms}"), 0)["draw"], 0);
    fixture.run_command("draw verify 0", 1);
    assert_eq!(fixture.run_json("draw buy 0 --tickets 3", 0)["first_ticket"], 0);
    // This receipt is from a later block than the purchase's, so the draw is settled.
    fixture.run_command("draw cancel 0 --no-precheck", 3);
    let result = fixture.run_json("draw verify 0", 0);
    let settled_winner = &fixture.run_json("draw show 0", 0)["status"]["settled"]["winners"][0];
    assert_eq!(result["winners"][0]["ticket"], settled_winner["ticket"]);
    assert_eq!(result["winners"][0]["account"], 1);
}

/// One closing budget covers draws 0 to 1020, so draw 1021 stays open after its close time.
#[test]
fn sends_no_purchase_for_draw_that_waits_to_close() {
    let fixture = Fixture::with_chain(mock::create_chain(60_000));
    let (mut chain, signer) = (fixture.chain.lock(), mock::create_signer(2));
    let close_time_ms = get_unix_time_ms() + 2;
    let creation = Operation::CreateDraw(Box::new(DrawTerms {
        name: "raffle".into(),
        ticket_price: Amount(1),
        ticket_cap: 256,
        close_time_ms,
        prizes: vec![Prize::Coins(Amount(1)); MAX_PRIZE_COUNT],
    }));
    let sign_creation = |_| signer.sign_operation(&chain.chain_id, Height(50), creation.clone());
    let creations: Vec<_> = (0..1022).map(sign_creation).collect();
    chain.fixed_timestamp_ms = Some(close_time_ms - 1);
    chain.produce_block(&creations);
    chain.fixed_timestamp_ms =
        Some(close_time_ms + dervanta_types::Parameters::default().get_close_tolerance_ms());
    chain.produce_block(&[]);
    drop(chain);

    assert_eq!(fixture.run_json("draw show 1021", 0)["status"], "open");
    let output = fixture.run_command("draw buy 1021 --timeout 1s", 6);
    let message = String::from_utf8(output.stderr).unwrap();
    assert!(message.contains("past its close time at height 3"), "{message}");
    assert!(fixture.chain.lock().pending.is_empty());
}

#[test]
fn names_suspended_sales_and_counts_no_duration_from_a_held_jump() {
    let fixture = Fixture::new();
    let creation =
        "draw create raffle --ticket-price 1 --ticket-cap 9 --duration 5m --prize coins:1";
    fixture.run_json(creation, 0);
    let mut chain = fixture.chain.lock();
    (chain.fixed_timestamp_ms, chain.held_jump_ms) = (Some(get_unix_time_ms() + 600_000), 600_000);
    chain.produce_block(&[]);
    drop(chain);

    for command in ["draw buy 0", "draw odds 0"] {
        assert_eq!(fixture.run_json(command, 6)["failure"], "sales_suspended");
    }
    let message = String::from_utf8(fixture.run_command(creation, 1).stderr).unwrap();
    assert!(message.contains("the chain's time is unconfirmed"), "{message}");
}

#[test]
fn resends_after_timeout_and_executes_once() {
    let fixture = Fixture::new();
    let endpoint = fixture.start_node(Fault::DropPending);
    let result =
        fixture.run_json(&format!("transfer 2 10 --timeout 300ms --endpoint {endpoint}"), 4);
    let resend = format!("resend {}", result["transaction"].as_str().unwrap());
    let receipt = fixture.run_json(&resend, 0);
    assert_eq!(receipt["id"], result["id"]);
    assert_eq!(fixture.run_json(&resend, 0), receipt);
    let expected_balance = (mock::INITIAL_BALANCE + 10).to_string();
    assert_eq!(fixture.run_json("account show 2", 0)["balance"], expected_balance);
}

#[test]
fn exits_with_distinct_codes() {
    let fixture = Fixture::new();
    let forging_endpoint = fixture.start_node(Fault::ForgedContent);
    fixture.run_command(&format!("account show 1 --endpoint {forging_endpoint}"), 5);
    let endpoints = format!("{forging_endpoint},{}", fixture.endpoint);
    fixture.run_command(&format!("account show 1 --endpoint {endpoints}"), 0);
    assert_eq!(fixture.run_json("transfer 2 1 --max-fee 0", 6)["error"]["code"], "fee_too_low");
    fixture.run_command("account show 999", 8);
    fixture.run_command("resend 00", 2);
}

#[test]
fn verifies_beacon_file() {
    let fixture = Fixture::new();
    let mut beacon = fixture.run_json("beacon show 1", 0);
    fixture.write_file("beacon.json", &beacon.to_string());
    assert_eq!(fixture.run_json("beacon verify --file beacon.json", 0)["verified"], true);
    beacon["randomness"] = json!("00".repeat(32));
    fixture.write_file("beacon.json", &beacon.to_string());
    fixture.run_command("beacon verify --file beacon.json", 5);
}
