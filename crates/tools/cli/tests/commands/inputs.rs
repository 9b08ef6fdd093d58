//! Inputs that are valid in form and would give a wrong result: wallets, clocks and endpoints.

use std::io::Write;

use dervanta_client::Wallet;
use dervanta_devnet::NodeManifest;
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::{AccountId, Checkpoint};

use crate::Fixture;

fn read_error(fixture: &Fixture, arguments: &str, exit_code: i32) -> String {
    String::from_utf8(fixture.run_command(arguments, exit_code).stderr).unwrap()
}

#[test]
fn links_no_account_while_two_have_the_key() {
    let fixture = Fixture::new();
    let wallet = fixture.run_json("wallet new --no-password --wallet new.json", 0);
    let key = wallet["public_key"].as_str().unwrap();
    let [funded, empty] = [100, 0].map(|amount| {
        fixture.run_json(&format!("account create {key} --amount {amount}"), 0)["account"].clone()
    });
    let message = read_error(&fixture, "account show --wallet new.json", 1);
    assert!(message.contains(&format!("accounts {funded} and {empty} both have")), "{message}");
    fixture.run_command(&format!("wallet link {funded} --wallet new.json"), 0);
    assert_eq!(fixture.run_json("account show --wallet new.json", 0)["balance"], "100");
}

#[test]
fn refuses_the_wallet_of_another_chain() {
    let fixture = Fixture::new();
    let wallet = Wallet::from_seed([200; 32], Some(AccountId(2)));
    wallet.save(&fixture.directory.path().join("other.json")).unwrap();
    for command in ["show", "items"] {
        let message = read_error(&fixture, &format!("account {command} --wallet other.json"), 1);
        assert!(message.contains("another chain"), "{message}");
    }
}

#[test]
fn normalizes_the_password_file_and_refuses_an_empty_one() {
    let fixture = Fixture::new();
    let wallet = "--wallet encrypted.json --password-file password";
    fixture.write_file("password", "\u{feff}\r\n");
    let message = read_error(&fixture, &format!("wallet new {wallet}"), 1);
    assert!(message.contains("the password is empty"), "{message}");

    fixture.write_file("password", "\u{feff}contrasen\u{303}a\r\n");
    let key = fixture.run_json(&format!("wallet new {wallet}"), 0)["public_key"].clone();
    fixture.run_json(&format!("account create {} --amount 100", key.as_str().unwrap()), 0);
    fixture.write_file("password", "contrase\u{f1}a");
    assert_eq!(fixture.run_json(&format!("transfer 1 5 {wallet}"), 0)["status"], "applied");
}

#[test]
fn prints_an_endpoint_list_with_regions_and_accepts_it() {
    let fixture = Fixture::new();
    let (live_url, dead_url) = (&fixture.endpoint, fixture.start_node(crate::Fault::Dead));
    let command = format!("endpoints --endpoint {live_url}#region=1,{dead_url}#region=2");
    let list = String::from_utf8(fixture.run_command(&command, 0).stdout).unwrap();
    assert_eq!(list, format!("{live_url}#region=5,{dead_url}#region=2\n"));
    assert!(
        fixture.run_json(&format!("account show 1 --endpoint {}", list.trim()), 0)["balance"]
            .is_string()
    );
    fixture.assert_error(&format!("endpoints --endpoint {dead_url}"), 1, "no endpoint answered");
}

#[test]
fn counts_a_duration_from_the_time_of_the_chain() {
    let fixture = Fixture::new();
    let chain_time_ms = get_unix_time_ms() + 300_000;
    fixture.chain.lock().fixed_timestamp_ms = Some(chain_time_ms);
    fixture.chain.lock().produce_block(&[]);
    fixture.run_json(
        "draw create a --ticket-price 2 --ticket-cap 3 --duration 10m --prize coins:5",
        0,
    );
    let draw = fixture.run_json("draw show 0", 0);
    assert_eq!(draw["terms"]["close_time_ms"], chain_time_ms + 600_000);
}

#[test]
fn never_prints_the_secret_of_an_endpoint() {
    let fixture = Fixture::new();
    let address = fixture.endpoint.trim_start_matches("http://");
    let other_chain = format!("--chain-id {}", "00".repeat(32));
    for (arguments, exit_code) in [
        (format!("account show 1 --endpoint HTTP://user:secret@{address}/"), 0),
        (format!("account show 1 --endpoint http://user:secret@{address} {other_chain}"), 5),
        (format!("status --endpoint http://user:secret@{address}/unknown"), 1),
        (format!("status --endpoint http://{address}/?key=secret"), 2),
        (format!("status --endpoint http://{address}/#secret"), 2),
        (format!("status --endpoint user:secret@{address}"), 2),
    ] {
        let output = fixture.run_command(&arguments, exit_code);
        assert!(!format!("{output:?}").contains("secret"), "{output:?}");
    }
}

#[test]
fn signs_no_group_with_an_unknown_or_omitted_field() {
    let fixture = Fixture::with_chain(dervanta_mock_node::create_chain(60_000));
    let terms =
        r#""name": "a", "ticket_price": "1", "ticket_cap": 2, "close_time_ms": 9, "prizes": []"#;
    for (operation, expected_text) in [
        (
            r#"{"buy_tickets": {"draw": 0, "ticket_count": 2, "total": "10"}}"#,
            "unknown field buy_tickets.total",
        ),
        (
            r#"{"set_recovery_key": {"recoveryKey": "00"}}"#,
            "unknown field set_recovery_key.recoveryKey",
        ),
        (r#"{"set_recovery_key": {}}"#, "missing field set_recovery_key.recovery_key"),
        (
            &format!(r#"{{"create_draw": {{{terms}, "rules": []}}}}"#),
            "unknown field create_draw.rules",
        ),
        (
            &format!(
                r#"{{"create_draw_with_rules": {{"terms": {{{terms}, "cap": 1}}, "rules": []}}}}"#
            ),
            "unknown field create_draw_with_rules.terms.cap",
        ),
    ] {
        fixture.write_file("steps.json", &format!(r#"[{{"operation": {operation}}}]"#));
        fixture.assert_error("transaction group steps.json --timeout 1s", 1, expected_text);
    }
    assert!(fixture.chain.lock().pending.is_empty());
    fixture.write_file(
        "steps.json",
        r#"[{"operation": {"set_recovery_key": {"recovery_key": null}}}]"#,
    );
    fixture.run_command("transaction group steps.json --output removal.json", 0);
}

#[test]
fn accepts_no_lower_height_than_an_earlier_command() {
    let fixture = Fixture::with_chain(dervanta_mock_node::create_chain(60_000));
    let lagging_endpoint = fixture.start_node(dervanta_mock_node::Fault::StaleReplay);
    let read_checkpoint = format!("checkpoint --endpoint {lagging_endpoint}");
    fixture.chain.lock().produce_block(&[]);
    assert_eq!(fixture.run_json("account show 1", 0)["height"], 2);
    fixture.assert_error(&read_checkpoint, 5, "below min_height 2");
    fixture.run_command(&format!("{read_checkpoint} --allow-stale"), 0);
}

#[test]
fn reads_utf_16_files_and_refuses_another_encoding() {
    let fixture = Fixture::new();
    let write_bytes =
        |name, bytes: &[u8]| std::fs::write(fixture.directory.path().join(name), bytes);
    fixture.run_command("transfer 2 1 --output payment.json", 0);
    for name in ["wallet.json", "payment.json"] {
        let text = format!("\u{feff}{}", fixture.read_file(name));
        write_bytes(name, &Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes))).unwrap();
    }
    fixture.run_command("transaction send payment.json", 0);
    fixture.run_command("transfer 2 1", 0);

    write_bytes("steps.json", b"[{\"operation\": {\"mint_item\": {\"name\": \"\xc9p\xe9e\"}}}]")
        .unwrap();
    fixture.assert_error("transaction group steps.json", 1, "is not valid UTF-8");
}

#[test]
fn signs_the_target_of_a_symbolic_link() {
    let fixture = Fixture::new();
    fixture.save_wallet(3);
    fixture.run_command("transfer 2 1 --sponsor 3 --output payment.json", 0);
    std::os::unix::fs::symlink("payment.json", fixture.directory.path().join("link.json")).unwrap();
    fixture.run_command("transaction sign link.json --wallet 3.json", 0);
    fixture.run_command("transaction send payment.json", 0);
}

#[test]
fn newer_checkpoint_file_outranks_the_checkpoint_in_the_environment() {
    let fixture = Fixture::new();
    fixture.run_command("transfer 2 1", 0);
    fixture.write_file("checkpoint.json", &fixture.run_json("checkpoint", 0).to_string());
    let mut command = fixture.create_command(
        "confirm-checkpoint --checkpoint-file checkpoint.json --key-directory keys --chain-is-paused --json",
    );
    fixture.run_command("init --key-directory keys", 0);
    command.env("DERVANTA_CHECKPOINT", format!("0:1000:{0}:{0}", "11".repeat(32)));
    let output = command.output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let confirmation = fixture.read_file("keys/confirmed-checkpoint.json");
    assert!(!confirmation.contains(&"11".repeat(32)), "{confirmation}");
}

#[test]
fn unlocks_two_wallets_with_a_piped_password_or_a_utf_16_file() {
    let fixture = Fixture::new();
    fixture.write_file("password", "contrase\u{f1}a\n");
    let [key, ..] = ["first", "second", "third"].map(|name| {
        let arguments = format!("wallet new --wallet {name}.json --password-file password");
        fixture.run_json(&arguments, 0)["public_key"].as_str().unwrap().to_owned()
    });
    fixture.run_command(&format!("account create {key} --amount 1000"), 0);

    let arguments = "account change-key second.json --wallet first.json --password-file /dev/stdin";
    let output = run_with_input(&fixture, arguments, &fixture.read_file("password"));
    assert!(output.status.success(), "{output:?}");

    let path = fixture.directory.path().join("password");
    let arguments = "account change-key third.json --wallet second.json --password-file password";
    std::fs::write(&path, b"contrase\xf1a").unwrap();
    fixture.assert_error(arguments, 1, "is not valid UTF-8");
    let units = "\u{feff}contrase\u{f1}a\r\n".encode_utf16();
    std::fs::write(&path, Vec::from_iter(units.flat_map(u16::to_le_bytes))).unwrap();
    fixture.run_command(arguments, 0);
}

#[test]
fn accepts_or_reports_a_carriage_return_in_an_argument() {
    let fixture = Fixture::new();
    assert_eq!(fixture.run_json("account show 2\r", 0)["account"], 2);
    fixture.assert_error("item show 0\r", 2, r#""0\r" contains a carriage return"#);
}

#[test]
fn refuses_the_checkpoint_file_of_another_chain() {
    let fixture = Fixture::new();
    let mut file = fixture.run_json("checkpoint", 0);
    let checkpoint: Checkpoint = serde_json::from_value(file.clone()).unwrap();
    file["chain_id"] = "11".repeat(32).into();
    fixture.write_file("other.json", &file.to_string());
    let arguments = "account show 1 --checkpoint-file other.json";
    fixture.assert_error(arguments, 1, "the checkpoint has chain_id 1111");
    fixture.run_command(&format!("{arguments} --checkpoint {checkpoint}"), 0);

    let node = NodeManifest { api_url: fixture.endpoint.clone(), ..Default::default() };
    let manifest = serde_json::json!({
        "chain_id": fixture.chain.lock().chain_id, "genesis_directory": "genesis",
        "account_seed": "00".repeat(32), "account_count": 0, "item_count": 0, "nodes": [node],
    });
    fixture.write_file("devnet.json", &manifest.to_string());
    let mut command = fixture.create_command(&format!("{arguments} --devnet devnet.json"));
    let output = command.env_remove("DERVANTA_ENDPOINT").env_remove("DERVANTA_CHAIN_ID").output();
    let message = String::from_utf8(output.unwrap().stderr).unwrap();
    assert!(message.contains("the checkpoint has chain_id 1111"), "{message}");

    // This command contacts no node, so the file's chain outranks the devnet's.
    let arguments =
        "confirm-checkpoint --key-directory keys --checkpoint-file other.json --devnet devnet.json";
    let mut command = fixture.create_command(arguments);
    let output = command.env_remove("DERVANTA_ENDPOINT").env_remove("DERVANTA_CHAIN_ID").output();
    let message = String::from_utf8(output.unwrap().stderr).unwrap();
    assert!(message.contains("pass --chain-is-paused"), "{message}");
}

#[test]
fn reads_a_piped_checkpoint_file_and_names_a_piped_wallet() {
    let fixture = Fixture::new();
    let checkpoint = fixture.run_json("checkpoint", 0).to_string();
    let output =
        run_with_input(&fixture, "account show 1 --checkpoint-file /dev/stdin", &checkpoint);
    assert!(output.status.success(), "{output:?}");

    let wallet = fixture.read_file("wallet.json");
    let output = run_with_input(&fixture, "item mint pearl --wallet /dev/stdin", &wallet);
    assert!(String::from_utf8_lossy(&output.stderr).contains("regular file"), "{output:?}");
}

fn run_with_input(fixture: &Fixture, arguments: &str, input: &str) -> std::process::Output {
    let (reader, mut writer) = std::io::pipe().unwrap();
    writer.write_all(input.as_bytes()).unwrap();
    drop(writer);
    fixture.create_command(arguments).stdin(reader).output().unwrap()
}

#[test]
fn treats_blank_variables_and_endpoints_as_unset() {
    let fixture = Fixture::new();
    let help = String::from_utf8(fixture.run_command("--help", 0).stdout).unwrap();
    let names = help.split(|character: char| !character.is_ascii_uppercase() && character != '_');
    let names = Vec::from_iter(names.filter(|name| name.starts_with("DERVANTA_")));
    assert!(names.len() >= 9, "{names:?}");
    let url = fixture.start_node(dervanta_mock_node::Fault::Honest);
    let chain_id = fixture.chain.lock().chain_id;
    for value in ["", " "] {
        for arguments in [
            "wallet show".to_owned(),
            format!("account show 0 --chain-id {chain_id} --endpoint ,{url},"),
        ] {
            let mut command = fixture.create_command(&arguments);
            let output = command.envs(names.iter().map(|name| (name, value))).output().unwrap();
            assert!(output.status.success(), "{arguments}: {output:?}");
        }
    }
}
