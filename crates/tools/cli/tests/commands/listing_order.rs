//! Listings and cancellations that are signed in another order than they were created.

use std::process::Stdio;
use std::time::Duration;

use dervanta_types::get_first_listing_sequence;
use serde_json::json;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};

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
    fixture.run_command(&format!("{command} second.json"), 0);
    assert!(first_process.wait().unwrap().success());
    assert!(load_sequence(&fixture, "first.json") < load_sequence(&fixture, "second.json"));
}

#[test]
fn command_with_a_slow_connection_does_not_outrank_a_later_one() {
    let listing = "item list 0 --price 5";
    assert_slow_commands_keep_order(&[
        (listing, "item cancel 0"),
        (listing, "item list 0 --price 900"),
    ]);
}

#[test]
#[should_panic(expected = " outranks ")]
fn known_issue_slow_listing_outranks_a_cosigned_cancellation() {
    assert_slow_commands_keep_order(&[(
        "item list 0 --price 5",
        "item cancel 0 --from 1 --cosigner wallet.json",
    )]);
}

fn assert_slow_commands_keep_order(cases: &[(&str, &str)]) {
    for (slow_command, later_command) in cases {
        let fixture = Fixture::with_chain(dervanta_mock_node::create_chain(600_000));
        let listener = fixture.runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let command = "item list 0 --price 5 --no-precheck --output";
        let mut first_command =
            fixture.create_command(&format!("{slow_command} --no-precheck --output first.json"));
        first_command
            .env("DERVANTA_ENDPOINT", format!("http://{}", listener.local_addr().unwrap()));
        let mut first_process = first_command.stdout(Stdio::null()).spawn().unwrap();
        let mut stream = fixture.runtime.block_on(listener.accept()).unwrap().0;
        fixture.run_command(&format!("{later_command} --no-precheck --output later.json"), 0);
        let later_sequence = get_first_listing_sequence(fixture.chain.lock().get_height());
        fixture.chain.lock().produce_block(&[]);
        let address = fixture.endpoint.replace("http://", "");
        fixture.runtime.spawn(async move {
            loop {
                let mut upstream = TcpStream::connect(&address).await.unwrap();
                tokio::spawn(async move { copy_bidirectional(&mut stream, &mut upstream).await });
                stream = listener.accept().await.unwrap().0;
            }
        });
        assert!(first_process.wait().unwrap().success());
        fixture.run_command(&format!("{command} last.json"), 0);
        assert!(
            load_sequence(&fixture, "first.json") < later_sequence,
            "{slow_command:?} outranks {later_command:?}"
        );
        let min_sequence = get_first_listing_sequence(fixture.chain.lock().get_height());
        assert!(load_sequence(&fixture, "last.json") >= min_sequence);
    }
}

fn load_sequence(fixture: &Fixture, file_name: &str) -> u64 {
    let (path, chain_id) =
        (fixture.directory.path().join(file_name), fixture.chain.lock().chain_id);
    dervanta_client::load_transaction(&path, &chain_id).unwrap().body.get_listing_sequence()
}
