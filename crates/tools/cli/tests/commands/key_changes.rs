//! Key changes that are interrupted, delayed or prepared offline.

use dervanta_mock_node::Fault;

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
    fixture.assert_error("account change-key wallet.json --wallet new.json", 6, "would revive");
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
fn delayed_recovery_undoes_no_later_one() {
    let fixture = create_protected_fixture();
    let signers = "--wallet 2.json --cosigner recovery.json";
    let next_key_flag = format!(" --new-recovery-key {}", create_wallet(&fixture, "next"));
    for (name, flags) in [("second", ""), ("third", &next_key_flag)] {
        let resend = delay_command(&fixture, &format!("account recover 1 first.json {signers}"));
        fixture.run_command(&format!("account recover 1 {name}.json {signers}{flags}"), 0);
        assert_eq!(fixture.run_json(&resend, 3)["failure"], "version_conflict");
        fixture.run_command(&format!("account show --wallet {name}.json"), 0);
    }
}

#[test]
fn delayed_recovery_key_does_not_return_after_its_removal() {
    let fixture = Fixture::new();
    let command = format!("account set-recovery-key {}", create_wallet(&fixture, "recovery"));
    let resend = delay_command(&fixture, &command);
    fixture.run_command(&command, 0);
    let removal = "account set-recovery-key --remove --cosigner recovery.json --expected-version";
    assert_eq!(fixture.run_json(&format!("{removal} 0"), 6)["failure"], "version_conflict");
    let history = fixture.run_json("account key-history", 0);
    fixture.run_command(&format!("{removal} {}", history["recovery_version"].as_str().unwrap()), 0);
    assert_eq!(fixture.run_json(&resend, 3)["failure"], "version_conflict");
}

#[test]
fn offline_recovery_undoes_no_later_one() {
    let fixture = create_protected_fixture();
    for name in ["first", "second"] {
        fixture.run_command(
            &format!(
                "account recover 1 {name}.json --wallet 2.json --valid-for 1h --output {name}.tx"
            ),
            0,
        );
        let command = format!("transaction sign {name}.tx --as-key --wallet recovery.json");
        assert_eq!(fixture.run_offline(&command), Some(0));
    }
    fixture.run_command("transaction send second.tx", 0);
    let result = fixture.run_json("transaction send first.tx --no-precheck", 3);
    assert_eq!(result["failure"], "version_conflict");
}

#[test]
fn signs_no_key_change_that_a_pending_recovery_would_undo() {
    let fixture = create_protected_fixture();
    std::os::unix::fs::symlink("wallet.json", fixture.directory.path().join("link.json")).unwrap();
    delay_command(&fixture, "account recover 1 first.json --cosigner recovery.json");
    for wallet in ["wallet", "link"] {
        let command = format!("account change-key second.json --wallet {wallet}.json");
        fixture.assert_error(&command, 1, "would undo this change");
    }
    fixture.run_command(
        "account change-key second.json --from 1 --valid-for 1h --output change.tx",
        0,
    );
    assert_eq!(fixture.run_offline("transaction sign change.tx"), Some(1));
    fixture.run_command("account set-recovery-key --remove --cosigner recovery.json", 0);
    fixture.run_command("transaction sign change.tx", 0);
    fixture.run_command("transaction send change.tx", 0);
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
    fixture.assert_error("account change-key wallet.json --wallet first.json", 6, "would revive");

    // An attempt that was refused or not applied leaves a new wallet usable.
    fixture.run_command("account recover 1 second.json --wallet 2.json", 1);
    delay_command(&fixture, "account change-key second.json --wallet first.json");
    let endpoint = fixture.start_node(Fault::DropUnknown);
    let recovery = format!("account recover 1 second.json {signers} --endpoint {endpoint}");
    fixture.run_command(&format!("{recovery} --output recovery.tx"), 0);
    fixture.run_command("transaction send recovery.tx", 0);
    fixture.assert_error("account change-key first.json --wallet second.json", 6, "would revive");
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
    let resend = delay_command(&fixture, &format!("account recover 1 first.json {signers}"));
    fixture.run_command(&resend, 0);
    fixture.run_command(
        &format!("account recover 1 second.json {signers} {flags} --output first.tx"),
        0,
    );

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

#[test]
fn unseen_key_change_hides_no_pending_recovery() {
    for (new_wallet, is_change_delayed) in
        [("first.json", true), ("copy.json", false), ("copy.json", true)]
    {
        let fixture = create_protected_fixture();
        let signers = "--wallet 2.json --cosigner recovery.json";
        // A change through a copy of the new wallet leaves nothing beside the original.
        fixture.write_file("copy.json", &fixture.read_file("first.json"));
        let resend_change = delay_command(&fixture, &format!("account change-key {new_wallet}"));
        if !is_change_delayed {
            fixture.run_command(&resend_change, 0);
        }
        let resend = delay_command(&fixture, &format!("account recover 1 first.json {signers}"));
        fixture.run_command(&resend_change, 0);
        fixture.run_command(&format!("account recover 1 second.json {signers}"), 0);
        assert_eq!(fixture.run_json(&resend, 3)["failure"], "version_conflict");
    }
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
    fixture.assert_error("account change-key old.json --wallet new.json", 6, "would revive");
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

const FOREIGN_RECOVERY: &str = "account recover 1 first.json --wallet 2.json --cosigner recovery.json \
                                --valid-for 1h --output recovery.tx";

#[test]
fn signs_no_key_change_while_a_recovery_of_other_wallets_is_pending() {
    let fixture = create_protected_fixture();
    fixture.run_command(FOREIGN_RECOVERY, 0);
    fixture.assert_error("account change-key second.json", 1, "would undo this change");
}

#[test]
#[should_panic(expected = "known issue: the recovery has replaced the later key")]
fn known_issue_recovery_from_another_machine_replaces_a_later_key() {
    let fixture = create_protected_fixture();
    fixture.run_command(&format!("{FOREIGN_RECOVERY} --checkpoint-directory other-machine"), 0);
    let key = create_wallet(&fixture, "later");
    fixture.run_command("account change-key later.json", 0);
    fixture.create_command("transaction send recovery.tx").output().unwrap();
    let actual = fixture.run_json("account show 1", 0)["public_key"].take();
    assert_eq!(actual, key, "known issue: the recovery has replaced the later key");
}

#[test]
fn writes_no_key_change_before_it_is_stored_and_keeps_none_without_its_file() {
    let fixture = Fixture::new();
    create_wallet(&fixture, "new");
    let command = "account change-key new.json --valid-for 1h --output change.tx";
    let get_path = |name| fixture.directory.path().join(name);
    std::os::unix::fs::symlink("missing/directory", get_path("new.json.state")).unwrap();
    fixture.assert_error(command, 1, "cannot store the key change");
    assert!(!get_path("change.tx").exists());

    std::fs::remove_file(get_path("new.json.state")).unwrap();
    fixture.write_file("change.tx", "another file");
    fixture.run_command(command, 1);
    fixture.run_command("account show", 0);
}

#[test]
fn changes_a_key_without_a_usable_state_directory() {
    let fixture = Fixture::new();
    let key = create_wallet(&fixture, "new");
    fixture.write_file("home", "not a directory");
    fixture.run_command("account change-key new.json --checkpoint-directory home/state", 0);
    assert_eq!(fixture.run_json("account show 1", 0)["public_key"], key);
}
