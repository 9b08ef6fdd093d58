//! Key changes that are interrupted, delayed or prepared offline.

use dervanta_client::{format_transaction, parse_transaction};
use dervanta_mock_node::Fault;
use dervanta_types::{Height, TransactionExtension, get_first_listing_sequence};

use crate::Fixture;

/// Creates the wallet `NAME.json`, and returns its public key.
fn create_wallet(fixture: &Fixture, name: &str) -> String {
    let wallet = fixture.run_json(&format!("wallet new --no-password --wallet {name}.json"), 0);
    wallet["public_key"].as_str().unwrap().to_owned()
}

/// Runs `command` at a node that withholds its transaction, and returns the command that resends it.
fn delay_command(fixture: &Fixture, command: &str) -> String {
    let endpoint = fixture.start_node(Fault::DropPending);
    let result = fixture
        .run_json(&format!("{command} --valid-for 1h --timeout 100ms --endpoint {endpoint}"), 4);
    format!("resend {}", result["transaction"].as_str().unwrap())
}

#[test]
fn names_no_current_wallet_while_a_key_change_may_execute() {
    let fixture = Fixture::new();
    create_wallet(&fixture, "new");
    delay_command(&fixture, "account change-key new.json");
    let endpoint = format!("--endpoint {}", fixture.start_node(Fault::DropUnknown));
    fixture.assert_error(&format!("account show {endpoint}"), 1, "keep both wallets");
    let stderr =
        fixture.run_command(&format!("account show --wallet new.json {endpoint}"), 1).stderr;
    let message = String::from_utf8(stderr).unwrap();
    fixture.run_command(message.split('`').nth(1).unwrap().trim_start_matches("dervanta "), 0);
    fixture.run_command("account show --wallet new.json", 0);
    fixture.assert_error("account show", 1, "changed its key");
    fixture.assert_error("account change-key wallet.json --wallet new.json", 1, "would revive");
}

#[test]
fn prepares_a_key_change_for_an_offline_wallet() {
    let fixture = Fixture::new();
    let key = create_wallet(&fixture, "new");
    fixture
        .run_command("account change-key new.json --from 1 --valid-for 1h --output change.json", 0);
    fixture.run_command("transaction sign change.json", 0);
    fixture.run_command("transaction send change.json", 0);
    assert_eq!(fixture.run_json("account show --wallet new.json", 0)["public_key"], key);
}

#[test]
fn signs_no_recovery_that_a_delayed_one_would_undo() {
    let fixture = Fixture::new();
    fixture.save_wallet(2);
    let [recovery_key, next_recovery_key, _, second_key] =
        ["recovery", "next", "first", "second"].map(|name| create_wallet(&fixture, name));
    fixture.run_command(&format!("account set-recovery-key {recovery_key}"), 0);
    let signers = "--wallet 2.json --cosigner recovery.json";
    let resend = delay_command(&fixture, &format!("account recover 1 first.json {signers}"));

    let recovery = format!("account recover 1 second.json {signers}");
    let endpoint = fixture.start_node(Fault::DropUnknown);
    fixture.assert_error(
        &format!("{recovery} --timeout 1s --endpoint {endpoint}"),
        1,
        "would undo this one",
    );
    fixture.run_command(&format!("{recovery} --new-recovery-key {next_recovery_key}"), 0);
    assert_eq!(fixture.run_json(&resend, 3)["failure"], "recovery_key_required");
    assert_eq!(fixture.run_json("account show --wallet second.json", 0)["public_key"], second_key);
}

#[test]
fn changes_no_recovery_key_while_an_earlier_change_may_execute() {
    let fixture = Fixture::new();
    let command = format!("account set-recovery-key {}", create_wallet(&fixture, "recovery"));
    let resend = delay_command(&fixture, &command);
    let endpoint = fixture.start_node(Fault::DropUnknown);
    fixture.assert_error(
        &format!("{command} --timeout 1s --endpoint {endpoint}"),
        1,
        "would undo this one",
    );
    fixture.run_command(&resend, 0);
    fixture.run_command("account set-recovery-key --remove --cosigner recovery.json", 0);
}

#[test]
fn signs_no_recovery_file_that_a_signed_one_would_undo() {
    let fixture = Fixture::new();
    fixture.save_wallet(2);
    fixture.run_command(
        &format!("account set-recovery-key {}", create_wallet(&fixture, "recovery")),
        0,
    );
    std::os::unix::fs::symlink("recovery.json", fixture.directory.path().join("link.json"))
        .unwrap();
    for name in ["first", "second"] {
        create_wallet(&fixture, name);
        fixture.run_command(
            &format!("account recover 1 {name}.json --from 2 --valid-for 1h --output {name}.tx"),
            0,
        );
    }
    let height = fixture.chain.lock().get_height();
    let format_command = |name, wallet| {
        format!("transaction sign {name}.tx --as-key --wallet {wallet}.json --height {height}")
    };
    for _ in 0..2 {
        assert_eq!(fixture.run_offline(&format_command("first", "recovery")), Some(0));
    }
    for wallet in ["recovery", "link"] {
        assert_eq!(fixture.run_offline(&format_command("second", wallet)), Some(1), "{wallet}");
    }
    let command = format_command("second", "recovery");
    let endpoint = fixture.start_node(Fault::DropUnknown);
    fixture.assert_error(&format!("{command} --endpoint {endpoint}"), 1, "would undo this one");
    fixture.run_command("transaction sign first.tx --wallet 2.json", 0);
    fixture.run_command("transaction send first.tx", 0);
    fixture.run_command(&command, 0);
}

#[test]
fn returns_to_no_key_that_a_recovery_has_replaced() {
    let fixture = Fixture::new();
    fixture.save_wallet(2);
    let [recovery_key, ..] =
        ["recovery", "first", "second"].map(|name| create_wallet(&fixture, name));
    fixture.run_command(&format!("account set-recovery-key {recovery_key}"), 0);
    let signers = "--wallet 2.json --cosigner recovery.json";
    fixture.run_command(&format!("account recover 1 first.json {signers}"), 0);
    fixture.assert_error("account change-key wallet.json --wallet first.json", 1, "would revive");

    // An attempt that was refused or not applied leaves a new wallet usable.
    fixture.run_command("account recover 1 second.json --wallet 2.json", 1);
    delay_command(&fixture, "account change-key second.json --wallet first.json");
    let endpoint = fixture.start_node(Fault::DropUnknown);
    let recovery = format!("account recover 1 second.json {signers} --endpoint {endpoint}");
    fixture.run_command(&format!("{recovery} --output recovery.tx"), 0);
    fixture.run_command("transaction send recovery.tx", 0);
    fixture.assert_error("account change-key first.json --wallet second.json", 1, "would revive");
}

/// Returns a fixture in which account 1 has the key of `recovery.json` as its recovery key.
fn create_protected_fixture() -> Fixture {
    let fixture = Fixture::new();
    fixture.save_wallet(2);
    let [recovery_key, ..] =
        ["recovery", "first", "second", "third"].map(|name| create_wallet(&fixture, name));
    fixture.run_command(&format!("account set-recovery-key {recovery_key}"), 0);
    fixture
}

#[test]
fn applied_recovery_without_a_receipt_blocks_no_later_change() {
    let fixture = create_protected_fixture();
    let signers = "--wallet 2.json --cosigner recovery.json";
    let flags =
        format!("--valid-for 1h --endpoint {}", fixture.start_node(Fault::WithheldReceipts));
    // `resend` marks nothing as applied, so only the account's key shows the outcome.
    let resend = delay_command(&fixture, &format!("account recover 1 first.json {signers}"));
    fixture.run_command(&resend, 0);
    fixture.run_command(
        &format!("account recover 1 second.json {signers} {flags} --output first.tx"),
        0,
    );

    // The key has changed again, so only the marker shows the outcome.
    fixture.run_command("transaction send first.tx --wallet recovery.json", 0);
    for name in ["fourth", "fifth", "sixth"] {
        create_wallet(&fixture, name);
    }
    fixture.run_command("account change-key third.json --wallet second.json", 0);
    fixture.run_command(&format!("account recover 1 fourth.json {signers} --valid-for 1h"), 0);
    fixture.run_command("account change-key fifth.json --wallet fourth.json", 0);
    fixture.run_command(
        &format!("account recover 1 sixth.json {signers} {flags} --output second.tx"),
        0,
    );
}

/// Requires the refusal of a recovery that follows a pending one, whose key a change through
/// `new_wallet` has assigned.
fn assert_recovery_is_refused(new_wallet: &str, is_change_delayed: bool) {
    let fixture = create_protected_fixture();
    let signers = "--wallet 2.json --cosigner recovery.json";
    // A change through a copy of the new wallet leaves nothing beside the original.
    fixture.write_file("copy.json", &fixture.read_file("first.json"));
    let resend_change = delay_command(&fixture, &format!("account change-key {new_wallet}"));
    if !is_change_delayed {
        fixture.run_command(&resend_change, 0);
    }
    delay_command(&fixture, &format!("account recover 1 first.json {signers}"));
    fixture.run_command(&resend_change, 0);

    let endpoint = fixture.start_node(Fault::DropUnknown);
    fixture.assert_error(
        &format!("account recover 1 second.json {signers} --timeout 1s --endpoint {endpoint}"),
        1,
        "would undo this one",
    );
}

#[test]
fn pending_recovery_is_not_taken_for_applied_after_another_change_to_its_key() {
    assert_recovery_is_refused("first.json", true);
    assert_recovery_is_refused("copy.json", false);
}

/// Exit code 4 shows that the second recovery was sent.
#[test]
#[should_panic(expected = "left: Some(4)\n right: Some(1)")]
fn known_issue_unseen_key_change_hides_a_pending_recovery() {
    assert_recovery_is_refused("copy.json", true);
}

#[test]
fn signs_no_recovery_that_a_later_one_could_not_revoke() {
    let fixture = create_protected_fixture();
    let request = fixture
        .run_json("account recover 1 first.json --from 2 --valid-for 1h --output request.tx", 0);
    let command = "transaction sign request.tx --as-key --wallet recovery.json";
    let (chain_id, original) = (fixture.chain.lock().chain_id, fixture.read_file("request.tx"));
    let future_height = Height(request["expiry"].as_u64().unwrap() - 1);
    for height in [Some(future_height), None] {
        let mut transaction = parse_transaction(&chain_id, &original).unwrap();
        let sequence = height.map(get_first_listing_sequence);
        transaction
            .body
            .extensions
            .splice(..1, sequence.map(TransactionExtension::ListingSequence));
        let content = format_transaction(&chain_id, &transaction);
        fixture.write_file("request.tx", &content);
        let description = fixture.run_json("transaction inspect request.tx", 0);
        assert_eq!(description["recovery_height"], serde_json::json!(height));
        fixture.assert_error(command, 1, "could not revoke");
        assert_eq!(fixture.read_file("request.tx"), content);
    }
    fixture.write_file("request.tx", &original);
    assert_eq!(fixture.run_offline(command), Some(1));
    let command = format!("{command} --height {}", request["recovery_height"]);
    assert_eq!(fixture.run_offline(&command), Some(0));
}

#[test]
fn keeps_an_unlinked_wallet_while_a_recovery_may_assign_its_key() {
    let fixture = Fixture::new();
    let [recovery_key, new_key] = ["recovery", "new"].map(|name| create_wallet(&fixture, name));
    fixture.run_command(&format!("account set-recovery-key {recovery_key}"), 0);
    let flags = "--cosigner recovery.json --valid-for 1h --output request.json";
    fixture.run_command(&format!("account recover 1 {new_key} {flags}"), 0);
    fixture.run_command("transaction sign request.json --as-key --wallet new.json", 0);
    let endpoint = fixture.start_node(Fault::DropUnknown);
    let command = format!("account show --wallet new.json --endpoint {endpoint}");
    fixture.assert_error(&command, 1, "keep both wallets");
}

#[test]
fn names_no_unlinked_wallet_as_current_while_its_key_change_may_execute() {
    let fixture = Fixture::new();
    let [old_key, _] = ["old", "new"].map(|name| create_wallet(&fixture, name));
    let created = fixture.run_json(&format!("account create {old_key} --amount 10000"), 0);
    let account = &created["account"];
    let flags = format!("--from {account} --valid-for 1h --output change.json");
    fixture.run_command(&format!("account change-key new.json {flags}"), 0);
    let signer = format!("--wallet old.json --account {account}");
    fixture.run_command(&format!("transaction sign change.json {signer}"), 0);
    let endpoint = fixture.start_node(Fault::DropUnknown);
    let command = format!("account show --wallet old.json --endpoint {endpoint}");
    fixture.assert_error(&command, 1, "keep both wallets");

    fixture.run_command("transaction send change.json", 0);
    fixture.assert_error("account change-key old.json --wallet new.json", 1, "would revive");
}

#[test]
fn accepts_a_new_key_at_the_path_of_an_earlier_wallet() {
    let fixture = Fixture::new();
    let directory = fixture.directory.path();
    for _ in 0..2 {
        let key = create_wallet(&fixture, "new");
        fixture.run_command("account change-key new.json", 0);
        std::fs::rename(directory.join("new.json"), directory.join("wallet.json")).unwrap();
        assert_eq!(fixture.run_json("account show", 0)["public_key"], key);
    }
}

#[test]
fn shows_an_unlinked_wallet_that_signed_a_key_change_of_a_nonexistent_account() {
    let fixture = Fixture::new();
    let [old_key, _] = ["old", "new"].map(|name| create_wallet(&fixture, name));
    let created = fixture.run_json(&format!("account create {old_key} --amount 10000"), 0);
    let flags = "--from 999999 --no-precheck --valid-for 1h --output change.json";
    fixture.run_command(&format!("account change-key new.json {flags}"), 0);
    let command = "transaction sign change.json --wallet old.json --account 999999";
    assert_eq!(fixture.run_offline(command), Some(0));
    let shown = fixture.run_json("account show --wallet old.json", 0);
    assert_eq!(shown["account"], created["account"]);
}
