//! Commands that a user repeats after they have ended without an outcome.

use std::process::{Child, Stdio};

use dervanta_mock_node::{self as mock, Fault};
use dervanta_types::{Height, Transaction};
use serde_json::{Value, json};

use crate::Fixture;
use crate::channels::read_paid_amount;

const PAYMENT: &str = "transfer 2 10";

/// Runs [`PAYMENT`] with `flags` at a node that drops it, and returns the result.
fn lose_payment(fixture: &Fixture, flags: &str) -> Value {
    let endpoint = fixture.start_node(Fault::DropPending);
    fixture.run_json(&format!("{PAYMENT} {flags} --timeout 100ms --endpoint {endpoint}"), 4)
}

/// Waits until the chain has `count` pending transactions, while `child` runs.
fn wait_for_pending_count(fixture: &Fixture, child: &mut Child, count: usize) {
    while fixture.chain.lock().pending.len() < count {
        assert_eq!(child.try_wait().unwrap(), None);
        std::thread::sleep(std::time::Duration::from_millis(10));
    }
}

#[test]
fn repeated_payment_is_sent_only_after_the_first_outcome_is_reported() {
    let fixture = Fixture::new();
    let first = lose_payment(&fixture, "--valid-for 1h");
    let repeated = fixture.run_json(PAYMENT, 4);
    assert_eq!(repeated["transaction"], first["transaction"]);
    assert_eq!(repeated["cause"]["code"], "repeated_command");
    fixture.run_command("transfer 2 1", 0);

    let bytes = hex::decode(first["transaction"].as_str().unwrap()).unwrap();
    fixture.chain.lock().produce_block(&[Transaction::from_bytes(&bytes).unwrap()]);
    let acknowledgement =
        format!("receipt {} --expiry {}", first["id"].as_str().unwrap(), first["expiry"]);
    for _ in 0..2 {
        fixture.assert_error(PAYMENT, 1, &acknowledgement);
    }
    assert_eq!(read_paid_amount(&fixture), 11);
    fixture.run_command(&acknowledgement, 0);
    fixture.run_command(PAYMENT, 0);

    let result = lose_payment(&fixture, "--valid-for 1h");
    fixture.run_command(&format!("resend {}", result["transaction"].as_str().unwrap()), 0);
    fixture.run_command(PAYMENT, 0);
    assert_eq!(read_paid_amount(&fixture), 41);
}

#[test]
fn repeated_group_with_an_item_version_pays_once() {
    let transfer = json!({ "operation": { "transfer": { "recipient": 2, "amount": "10" } } });
    let listing = json!({ "operation": { "list_item": { "item": 0, "price": "10" } } });
    let circular_sale = json!([
        { "operation": { "transfer_item": { "item": 0, "recipient": 2 } } },
        { "signer": { "account": 2 }, "operation": listing["operation"] },
        { "operation": { "buy_item": { "item": 0, "price": "10" } } },
    ]);
    for (steps, flags) in [
        (json!([transfer, listing]), "--valid-for 1h"),
        (circular_sale, "--valid-for 1h --cosigner 2.json"),
    ] {
        let fixture = Fixture::new();
        fixture.save_wallet(2);
        fixture.run_command("item mint pearl", 0);
        fixture.write_file("steps.json", &steps.to_string());
        let command = format!("transaction group steps.json {flags}");
        let endpoint = fixture.start_node(Fault::DropPending);
        let first =
            fixture.run_json(&format!("{command} --timeout 100ms --endpoint {endpoint}"), 4);
        let bytes = hex::decode(first["transaction"].as_str().unwrap()).unwrap();
        fixture.chain.lock().produce_block(&[Transaction::from_bytes(&bytes).unwrap()]);

        fixture.assert_error(&command, 1, "nothing was sent");
        assert_eq!(read_paid_amount(&fixture), 10);
    }
}

#[test]
fn repeated_purchase_names_its_first_transaction_although_that_has_ended_the_sale() {
    let fixture = Fixture::new();
    fixture.save_wallet(2);
    let outcomes = json!([{ "weight": 1, "prize": { "amount": { "asset": 0, "amount": "5" } } }]);
    let terms =
        json!({ "name": "box", "kind": "series", "asset": 0, "price": "1", "outcomes": outcomes });
    let steps = json!([{ "operation": { "market": { "create_table": terms } } }]);
    fixture.write_file("steps.json", &steps.to_string());
    for command in [
        "transaction group steps.json",
        "draw create raffle --ticket-price 1 --ticket-cap 3 --duration 1h --prize coins:5",
        "item mint pearl --wallet 2.json",
        "item list 0 --price 10 --wallet 2.json",
    ] {
        fixture.run_command(command, 0);
    }
    let endpoint = fixture.start_node(Fault::DropPending);
    for purchase in
        ["draw buy 0 --tickets 3", "item buy 0 --price 10", "prize-table play 0 --min-top-prizes 1"]
    {
        let command = format!("{purchase} --memo first --valid-for 1h");
        let first =
            fixture.run_json(&format!("{command} --timeout 100ms --endpoint {endpoint}"), 4);
        let bytes = hex::decode(first["transaction"].as_str().unwrap()).unwrap();
        fixture.chain.lock().produce_block(&[Transaction::from_bytes(&bytes).unwrap()]);
        fixture.chain.lock().produce_block(&[]);
        fixture.assert_error(&command, 1, first["id"].as_str().unwrap());
    }
}

#[test]
fn expired_payment_blocks_no_repetition() {
    let fixture = Fixture::with_chain(mock::create_chain(5000));
    let expiry = Height(lose_payment(&fixture, "--valid-for 10s")["expiry"].as_u64().unwrap());
    while fixture.chain.lock().get_height() < expiry {
        fixture.chain.lock().produce_block(&[]);
    }
    assert!(lose_payment(&fixture, "--valid-for 10s")["expiry"].as_u64() > Some(expiry.0));
}

#[test]
fn equal_commands_are_distinct_payments_unless_the_earlier_one_was_killed() {
    let fixture = Fixture::with_chain(mock::create_chain(60_000));
    let mut children = Vec::new();
    for count in 1..=2 {
        let mut command = fixture.create_command(PAYMENT);
        children.push(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
        wait_for_pending_count(&fixture, children.last_mut().unwrap(), count);
    }
    for mut child in children {
        child.kill().unwrap();
        child.wait().unwrap();
    }
    assert_eq!(fixture.run_json(PAYMENT, 4)["cause"]["code"], "repeated_command");
    assert_eq!(fixture.chain.lock().pending.len(), 2);
}

#[test]
fn terminated_command_prints_its_signed_bytes() {
    use nix::sys::signal::{Signal, kill};

    let fixture = Fixture::with_chain(mock::create_chain(60_000));
    let mut command = fixture.create_command(&format!("{PAYMENT} --json"));
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    wait_for_pending_count(&fixture, &mut child, 1);
    kill(nix::unistd::Pid::from_raw(child.id() as i32), Signal::SIGTERM).unwrap();
    let output = child.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(4));
    assert!(serde_json::from_slice::<Value>(&output.stdout).unwrap()["transaction"].is_string());
}
