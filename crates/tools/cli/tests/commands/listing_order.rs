//! Listings and cancellations that are signed in another order than they were created.

use std::process::Stdio;
use std::time::Duration;

use serde_json::json;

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
    let [first_sequence, second_sequence] = ["first.json", "second.json"].map(|name| {
        let path = fixture.directory.path().join(name);
        dervanta_client::load_transaction(&path, &chain_id).unwrap().body.get_listing_sequence()
    });
    assert!(first_sequence < second_sequence);
}
