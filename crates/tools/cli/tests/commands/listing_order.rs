//! Listings and cancellations that are sent in another order than they were signed.

use std::process::Stdio;
use std::time::Duration;

use dervanta_types::TransactionId;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::Fixture;

const LISTING: &str = "item list 0 --price 5";
const CANCELLATION: &str = "item cancel 0";
const COSIGNED_GROUP: &str = "transaction group steps.json --wallet 2.json --cosigner wallet.json";

/// Account 1 owns item 0, and account 2 owns item 1. `steps.json` lists item 0.
fn create_market() -> Fixture {
    let fixture = Fixture::new();
    fixture.save_wallet(2);
    fixture.run_command("item mint pearl", 0);
    fixture.run_command("item mint shield --wallet 2.json", 0);
    let steps = json!([
        { "operation": { "transfer": { "recipient": 3, "amount": "1" } } },
        { "signer": { "account": 1 }, "operation": { "list_item": { "item": 0, "price": "5" } } },
    ]);
    fixture.write_file("steps.json", &steps.to_string());
    fixture
}

fn write_transaction(fixture: &Fixture, command: &str, name: &str) -> Value {
    fixture.run_json(&format!("{command} --valid-for 1h --output {name}"), 0)
}

fn assert_conflict(fixture: &Fixture, name: &str) {
    let result = fixture.run_json(&format!("transaction send {name} --no-precheck"), 3);
    assert_eq!(result["failure"], "version_conflict");
}

#[test]
fn later_command_of_a_wallet_prevails_in_either_order_of_arrival() {
    let fixture = create_market();
    let cases = [
        (LISTING, CANCELLATION, Value::Null),
        (LISTING, "item list 0 --price 900", json!("900")),
        (LISTING, "item cancel 0 --from 1 --cosigner wallet.json", Value::Null),
        ("item list 0 --price 5 --from 1", CANCELLATION, Value::Null),
        (COSIGNED_GROUP, CANCELLATION, Value::Null),
    ];
    for (index, (command, later_command, expected_price)) in cases.into_iter().enumerate() {
        for is_reordered in [false, true] {
            let [earlier, later] =
                ["earlier", "later"].map(|name| format!("{name}-{index}-{is_reordered}"));
            if write_transaction(&fixture, command, &earlier)["missing_signers"] != json!([]) {
                assert_eq!(fixture.run_offline(&format!("transaction sign {earlier}")), Some(0));
            }
            write_transaction(&fixture, later_command, &later);
            if !is_reordered {
                fixture.run_command(&format!("transaction send {earlier}"), 0);
            }
            fixture.run_command(&format!("transaction send {later}"), 0);
            if is_reordered {
                assert_conflict(&fixture, &earlier);
            }
            assert_eq!(fixture.run_json("item show 0", 0)["price"], expected_price, "{later}");
        }
    }
}

#[test]
fn cancellation_withdraws_a_listing_and_a_swap_although_the_item_returns() {
    let fixture = create_market();
    write_transaction(&fixture, LISTING, "listing.json");
    write_transaction(&fixture, "item swap 0 1 --cosigner 2.json", "swap.json");
    for command in [
        CANCELLATION,
        "item transfer 0 2",
        "item transfer 0 1 --wallet 2.json",
        "item list 0 --price 900",
    ] {
        fixture.run_command(command, 0);
    }
    assert_conflict(&fixture, "listing.json");
    assert_conflict(&fixture, "swap.json");
}

#[test]
fn prepared_file_is_ordered_by_its_signature() {
    let fixture = create_market();
    write_transaction(&fixture, "item list 0 --price 900 --from 1", "later.json");
    write_transaction(&fixture, LISTING, "delayed.json");
    assert_eq!(fixture.run_offline("transaction sign later.json"), Some(0));
    fixture.run_command("transaction send later.json", 0);
    assert_conflict(&fixture, "delayed.json");
}

#[test]
fn signs_no_listing_that_a_signed_proposal_accepts() {
    let fixture = create_market();
    let listing = write_transaction(&fixture, "item list 0 --price 900 --from 1", "listing.json");
    let version =
        listing["id"].as_str().unwrap().parse::<TransactionId>().unwrap().get_listing_version();
    let command = format!("{LISTING} --from 1 --no-precheck --expected-version {version}");
    write_transaction(&fixture, &command, "proposal.json");
    for _ in 0..2 {
        assert_eq!(fixture.run_offline("transaction sign proposal.json"), Some(0));
    }
    fixture.assert_error("transaction sign listing.json", 1, "could replace it");
}

#[test]
fn expected_version_replaces_the_read() {
    let fixture = create_market();
    fixture.run_command(&format!("{LISTING} --expected-version 0"), 0);
    let version = fixture.run_json("item show 0", 0)["version"].take();
    let result = fixture.run_json(&format!("{CANCELLATION} --expected-version 0"), 6);
    assert_eq!(result["failure"], "version_conflict");
    for (command, expected_text) in [
        ("item swap 0 1 --expected-version 0", "versions of 2 records"),
        ("transfer 2 1 --expected-version 0", "versions of 0 records"),
        ("item cancel 0 --expected-version 1=0", "does not need"),
        ("item cancel 0 --expected-version 0=0 --expected-version 1", "twice"),
    ] {
        fixture.assert_error(command, 1, expected_text);
    }
    let command = format!("item swap 0 1 --expected-version 0={}", version.as_str().unwrap());
    let expected = json!([
        { "item": { "item": 0, "versions": [version] } },
        { "item": { "item": 1, "versions": ["0"] } },
    ]);
    assert_eq!(write_transaction(&fixture, &command, "swap.json")["preconditions"], expected);
}

#[test]
fn command_that_stalls_after_its_read_outranks_no_later_one() {
    let fixture = create_market();
    for (slow_command, later_command) in [(LISTING, CANCELLATION), (CANCELLATION, LISTING)] {
        let (endpoint, is_blocking) = start_blocking_proxy(&fixture);
        let mut process = fixture
            .create_command(&format!("{slow_command} --no-precheck --json"))
            .env("DERVANTA_ENDPOINT", endpoint)
            .stdout(Stdio::piped())
            .stderr(Stdio::null())
            .spawn()
            .unwrap();
        while is_blocking.borrow().is_none() {
            assert_eq!(process.try_wait().unwrap(), None);
            std::thread::sleep(Duration::from_millis(10));
        }
        fixture.run_command(later_command, 0);
        is_blocking.send_replace(Some(false));
        let result: Value =
            serde_json::from_slice(&process.wait_with_output().unwrap().stdout).unwrap();
        assert_eq!(result["failure"], "version_conflict");
    }
}

/// Returns the URL of a proxy, and a flag that its first submission sets to true. Such
/// requests wait until the flag is false.
fn start_blocking_proxy(fixture: &Fixture) -> (String, watch::Sender<Option<bool>>) {
    let listener = fixture.runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let (address, flag) = (fixture.endpoint.replace("http://", ""), watch::Sender::new(None));
    let is_blocking = flag.clone();
    fixture.runtime.spawn(async move {
        loop {
            let (mut requests, mut responses) = listener.accept().await.unwrap().0.into_split();
            let (mut reader, mut writer) = TcpStream::connect(&address).await.unwrap().into_split();
            tokio::spawn(async move { copy(&mut reader, &mut responses).await });
            let (flag, mut buffer) = (flag.clone(), [0; 4096]);
            tokio::spawn(async move {
                while let length @ 1.. = requests.read(&mut buffer).await? {
                    if String::from_utf8_lossy(&buffer[..length]).contains("/v1/transactions") {
                        flag.send_modify(|value| *value = value.or(Some(true)));
                        flag.subscribe().wait_for(|&value| value == Some(false)).await.unwrap();
                    }
                    writer.write_all(&buffer[..length]).await?;
                }
                std::io::Result::Ok(())
            });
        }
    });
    (endpoint, is_blocking)
}

#[test]
fn ordered_list_logs_its_listing_for_later_commands() {
    let fixture = create_market();
    let entry = json!({
        "operation": { "list_item": { "item": 0, "price": "5" } },
        "preconditions": [{ "item": { "item": 0, "versions": ["0"] } }],
    });
    fixture.write_file("list.json", &json!([entry]).to_string());
    fixture.run_command("transaction send-in-order list.json --channel 0 --first-number 0", 0);
    let version = fixture.run_json("item show 0", 0)["version"].take();
    let (path, chain_id) =
        (fixture.directory.path().join("wallet.json"), fixture.chain.lock().chain_id);
    let log = dervanta_client::SigningLog::for_wallet(&path);
    let listings =
        log.load_listings(&chain_id, dervanta_types::ItemId(0), dervanta_types::Height(0));
    assert_eq!(Vec::from_iter(listings.iter().map(|listing| json!(listing.0))), [version]);
}

#[test]
fn purchase_of_an_item_without_its_plain_price_also_buys_a_later_listing_with_terms() {
    let fixture = create_market();
    write_transaction(&fixture, "item buy 0 --price 5 --wallet 2.json --no-precheck", "buy.json");
    fixture.run_command("item list 0 --price 5 --commission 3:1000", 0);
    fixture.run_command("transaction send buy.json", 0);
}
