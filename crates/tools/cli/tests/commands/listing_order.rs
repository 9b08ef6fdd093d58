//! Listings and cancellations that are signed in another order than they were created.

use std::process::{Output, Stdio};
use std::time::Duration;

use dervanta_types::get_first_listing_sequence;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::Fixture;

#[test]
fn signs_no_prepared_step_that_a_signed_listing_could_replace() {
    let fixture = Fixture::new();
    fixture.run_command("item mint pearl", 0);
    fixture.run_command("item mint shield", 0);
    let steps = json!([
        { "operation": { "cancel_listing": { "item": 0 } } },
        { "operation": { "list_item": { "item": 1, "price": "70" } } },
    ]);
    fixture.write_file("steps.json", &steps.to_string());
    for command in [
        "transaction group steps.json --from 1 --output group.json",
        "item list 0 --price 900 --from 1 --output price.json",
        "item list 1 --price 900 --from 1 --output first.json",
        "item list 1 --price 5 --from 1 --output second.json",
        "item list 0 --price 5 --output sale.json",
    ] {
        fixture.run_command(&format!("{command} --valid-for 1h"), 0);
    }
    for name in ["first", "second"] {
        fixture.run_command(&format!("transaction sign {name}.json"), 0);
    }
    for name in ["group", "price", "first"] {
        fixture.assert_error(&format!("transaction sign {name}.json"), 1, "later than step 0");
    }
}

#[test]
fn waiting_command_does_not_outrank_a_later_one() {
    let fixture = Fixture::with_chain(dervanta_mock_node::create_chain(600_000));
    let produce_block = |age_seconds| {
        fixture.chain.lock().clock_lag = Duration::from_secs(age_seconds);
        fixture.chain.lock().produce_block(&[]);
    };
    produce_block(700);
    let command = "item list 0 --price 5 --no-precheck --output";
    let mut first_command = fixture.create_command(&format!("{command} first.json"));
    let mut first_process = first_command.stdout(Stdio::null()).spawn().unwrap();
    let chain_id = fixture.chain.lock().chain_id;
    let height_path =
        fixture.directory.path().join(format!("dervanta/checkpoints/{chain_id}.height"));
    while !std::fs::read_to_string(&height_path).is_ok_and(|text| text.starts_with("2 ")) {
        assert_eq!(first_process.try_wait().unwrap(), None);
        std::thread::sleep(Duration::from_millis(10));
    }
    produce_block(100);
    // A later command for item 0 would make the first one fail.
    fixture.run_command("item list 1 --price 5 --no-precheck --output second.json", 0);
    assert!(first_process.wait().unwrap().success());
    assert!(load_sequence(&fixture, "first.json") < load_sequence(&fixture, "second.json"));
}

const LISTING: &str = "item list 0 --price 5";
const CANCELLATION: &str = "item cancel 0";

#[test]
fn command_with_a_slow_connection_does_not_outrank_a_later_one() {
    let cosigned_group = "transaction group steps.json --wallet 2.json --cosigner wallet.json";
    for (slow_command, later_commands) in [
        (LISTING, &[CANCELLATION][..]),
        (LISTING, &["item list 0 --price 900"]),
        (LISTING, &["item cancel 0 --from 1 --cosigner wallet.json"]),
        (LISTING, &["item cancel 0 --from 1", "transaction sign later.json"]),
        (LISTING, &[cosigned_group]),
        ("item list 0 --price 5 --from 1 --cosigner wallet.json", &[CANCELLATION]),
        (cosigned_group, &[CANCELLATION]),
    ] {
        let (fixture, output) = run_overlapping_commands(slow_command, later_commands);
        let message = String::from_utf8(output.stderr).unwrap();
        assert_eq!(output.status.code(), Some(1), "{slow_command:?} outranks {later_commands:?}");
        assert!(message.contains("lists or cancels item 0"), "{message}");
        assert!(!fixture.directory.path().join("slow.json").exists());
        fixture.run_command(&format!("{slow_command} --no-precheck --output last.json"), 0);
        assert_current_sequence(&fixture, "last.json");
    }
}

#[test]
fn later_command_affects_only_listings_of_its_account_and_item() {
    let sponsored_listing = "item list 0 --price 5 --sponsor 2 --cosigner 2.json";
    let sponsor_signature = "transaction sign later.json --wallet 2.json";
    for (slow_command, later_commands) in [
        (sponsored_listing, &["item list 0 --price 1 --from 1 --sponsor 2", sponsor_signature][..]),
        (sponsored_listing, &["item cancel 0 --wallet 3.json --sponsor 2 --cosigner 2.json"]),
        (sponsored_listing, &["item cancel 0 --wallet 2.json"]),
        (LISTING, &["item cancel 0 --wallet 2.json --sponsor 1 --cosigner wallet.json"]),
        (LISTING, &["item cancel 0 --from 2 --sponsor 1", "transaction sign later.json"]),
        (LISTING, &["item cancel 0 --from 1"]),
        (LISTING, &["item cancel 1"]),
    ] {
        let (fixture, output) = run_overlapping_commands(slow_command, later_commands);
        assert!(output.status.success(), "{slow_command:?}, {later_commands:?}: {output:?}");
        assert_current_sequence(&fixture, "slow.json");
    }
}

#[test]
fn refused_group_stores_no_sequence_beside_any_of_its_wallets() {
    let group = "transaction group steps.json --wallet 2.json --cosigner wallet.json";
    let (fixture, output) = run_overlapping_commands(group, &[CANCELLATION]);
    assert_eq!(output.status.code(), Some(1));
    let path = format!("2.json.state/{}/listing-sequence", fixture.chain.lock().chain_id);
    assert!(fixture.directory.path().join(&path).exists());
    assert!(!fixture.directory.path().join(format!("{path}-0")).exists());
}

#[test]
fn later_listing_does_not_block_a_slow_cancellation() {
    let output = run_overlapping_commands(CANCELLATION, &[LISTING]).1;
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn command_with_a_slow_precheck_does_not_outrank_a_file_that_is_signed_during_it() {
    let fixture = Fixture::new();
    fixture.run_command("item mint pearl", 0);
    fixture.run_command("item list 0 --price 900 --from 1 --valid-for 1h --output later.json", 0);
    let (endpoint, is_blocking) = start_item_blocking_proxy(&fixture);
    let mut process = fixture
        .create_command(&format!("{LISTING} --valid-for 1h --output slow.json"))
        .env("DERVANTA_ENDPOINT", endpoint)
        .stdout(Stdio::null())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    while is_blocking.borrow().is_none() {
        assert_eq!(process.try_wait().unwrap(), None);
        std::thread::sleep(Duration::from_millis(10));
    }
    fixture.run_command("transaction sign later.json", 0);
    is_blocking.send_replace(Some(false));
    let output = process.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    assert!(String::from_utf8(output.stderr).unwrap().contains("lists or cancels item 0"));
    assert!(!fixture.directory.path().join("slow.json").exists());
    fixture.run_command("transaction sign later.json", 0);
}

/// Returns the URL of a proxy, and a flag that its first request for an item sets to true. Such
/// requests wait until the flag is false.
fn start_item_blocking_proxy(fixture: &Fixture) -> (String, watch::Sender<Option<bool>>) {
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
                    if String::from_utf8_lossy(&buffer[..length]).contains("/items/") {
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

/// Blocks the first connection of `slow_command` until `later_commands` have ended and a block is
/// final, and returns its output. The transaction files are `slow.json` and `later.json`.
fn run_overlapping_commands(slow_command: &str, later_commands: &[&str]) -> (Fixture, Output) {
    let fixture = Fixture::with_chain(dervanta_mock_node::create_chain(600_000));
    (2..=3).for_each(|index| fixture.save_wallet(index));
    let steps = json!([
        { "operation": { "transfer": { "recipient": 3, "amount": "1" } } },
        { "signer": { "account": 1 }, "operation": { "list_item": { "item": 0, "price": "5" } } },
    ]);
    fixture.write_file("steps.json", &steps.to_string());
    let listener = fixture.runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let process = fixture
        .create_command(&format!("{slow_command} --no-precheck --output slow.json"))
        .env("DERVANTA_ENDPOINT", format!("http://{}", listener.local_addr().unwrap()))
        .stdout(Stdio::null())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let mut stream = fixture.runtime.block_on(listener.accept()).unwrap().0;
    for command in later_commands {
        let output_option =
            if command.starts_with("transaction sign") { "" } else { " --output later.json" };
        fixture.run_command(&format!("{command} --no-precheck{output_option}"), 0);
    }
    fixture.chain.lock().produce_block(&[]);
    let address = fixture.endpoint.replace("http://", "");
    fixture.runtime.spawn(async move {
        loop {
            let mut upstream = TcpStream::connect(&address).await.unwrap();
            tokio::spawn(async move { copy_bidirectional(&mut stream, &mut upstream).await });
            stream = listener.accept().await.unwrap().0;
        }
    });
    let output = process.wait_with_output().unwrap();
    (fixture, output)
}

fn assert_current_sequence(fixture: &Fixture, file_name: &str) {
    let min_sequence = get_first_listing_sequence(fixture.chain.lock().get_height());
    assert!(load_sequence(fixture, file_name) >= min_sequence);
}

fn load_sequence(fixture: &Fixture, file_name: &str) -> u64 {
    let (path, chain_id) =
        (fixture.directory.path().join(file_name), fixture.chain.lock().chain_id);
    dervanta_client::load_transaction(&path, &chain_id).unwrap().body.get_listing_sequence()
}
