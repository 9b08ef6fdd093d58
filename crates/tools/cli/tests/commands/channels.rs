//! Channel numbers, and ordered lists of transactions.

use serde_json::json;

use crate::Fixture;

pub fn read_paid_amount(fixture: &Fixture) -> u64 {
    let balance = fixture.run_json("account show 2", 0)["balance"].take();
    balance.as_str().unwrap().parse::<u64>().unwrap() - dervanta_mock_node::INITIAL_BALANCE
}

#[test]
fn repeated_command_with_a_number_pays_once() {
    let fixture = Fixture::new();
    let command = "transfer 2 10 --channel 4 --number";
    fixture.run_command(&format!("{command} 1 --valid-for 1h --output second.json"), 0);
    assert_eq!(fixture.run_json(&format!("{command} 1"), 6)["failure"], "channel_number_early");
    fixture.run_command(&format!("{command} 0"), 0);
    assert_eq!(fixture.run_json(&format!("{command} 0"), 6)["failure"], "channel_number_used");
    let result = fixture.run_json(&format!("{command} 0 --no-precheck"), 3);
    assert_eq!(result["failure"], "channel_number_used");
    fixture.run_command("transaction send second.json", 0);
    assert_eq!(read_paid_amount(&fixture), 20);
    let expected = json!([{ "channel": 4, "next_number": 2 }]);
    assert_eq!(fixture.run_json("account channels", 0)["channels"], expected);
    fixture.run_command("transfer 2 10 --channel 4", 2);
    fixture.assert_error("transfer 2 10 --channel 256 --number 0", 6, "the maximum is 255");
}

#[test]
fn ordered_list_stops_at_a_failure_and_resumes_there() {
    let fixture = Fixture::new();
    let send_list = |amounts: [&str; 3], exit_code| {
        let entries = amounts.map(|amount| {
            json!({ "operation": { "transfer": { "recipient": 2, "amount": amount } }, "memo": "prize" })
        });
        fixture.write_file("payouts.json", &json!(entries).to_string());
        fixture.run_json(
            "transaction send-in-order payouts.json --channel 0 --first-number 0",
            exit_code,
        )
    };
    let result = send_list(["1", "9000000000", "4"], 3);
    assert_eq!(
        (&result["number"], &result["failure"]),
        (&json!(1), &json!("insufficient_balance"))
    );
    assert_eq!(read_paid_amount(&fixture), 1);
    for applied_count in [2, 0] {
        let expected = json!({
            "applied_count": applied_count,
            "previously_applied_count": 3 - applied_count,
            "remaining_count": 0,
        });
        assert_eq!(send_list(["1", "2", "4"], 0), expected);
    }
    assert_eq!(read_paid_amount(&fixture), 7);
}

const SEND_LIST: &str = "transaction send-in-order payouts.json --channel 0 --first-number 0";

/// Writes one line for each pair of a recipient and an amount.
fn write_payouts(fixture: &Fixture, payouts: &[(u32, &str)]) {
    let lines = payouts.iter().map(|(recipient, amount)| {
        json!({ "operation": { "transfer": { "recipient": recipient, "amount": amount } } })
            .to_string()
    });
    fixture.write_file("payouts.json", &format!("[\n{}\n]", Vec::from_iter(lines).join(",\n")));
}

#[test]
fn stopped_list_refuses_a_new_order_and_skips_an_entry_that_pays_its_sender() {
    let fixture = Fixture::new();
    write_payouts(&fixture, &[(2, "1"), (2, "2"), (999, "4"), (2, "8")]);
    assert_eq!(fixture.run_json(SEND_LIST, 3)["remaining_count"], 2);
    write_payouts(&fixture, &[(2, "1"), (2, "8"), (2, "2")]);
    fixture.assert_error(SEND_LIST, 1, "transaction 1 of the list is not the one");
    let result = fixture.run_json(SEND_LIST, 1);
    assert_eq!((&result["unconfirmed_count"], result.get("remaining_count")), (&json!(2), None));
    write_payouts(&fixture, &[(2, "1"), (2, "2"), (1, "0"), (2, "8")]);
    fixture.run_command(SEND_LIST, 0);
    assert_eq!(read_paid_amount(&fixture), 11);
}

#[test]
fn list_skips_no_payout_whose_number_another_file_has_used() {
    let fixture = Fixture::new();
    fixture.run_command(
        "transfer 3 1 --from 1 --channel 0 --number 0 --valid-for 1h --output other.json",
        0,
    );
    let review = fixture.run_json("transaction sign other.json", 0);
    assert_eq!(
        review["effects"][0]["used_channel_numbers"],
        json!([{ "channel": 0, "number": 0 }])
    );
    fixture.run_command("transaction send other.json", 0);
    write_payouts(&fixture, &[(2, "1")]);
    fixture.assert_error(SEND_LIST, 1, "transaction 0 of the list is not the one");
}

#[test]
fn error_in_a_list_names_its_line() {
    let fixture = Fixture::new();
    write_payouts(&fixture, &[(2, "1"), (2, "2"), (2, "1,500"), (2, "8")]);
    fixture.assert_error(SEND_LIST, 1, "at line 4 column");
}

#[test]
fn repeated_command_names_its_used_number_before_any_effect_of_its_first_run() {
    let fixture = Fixture::new();
    fixture.save_wallet(2);
    fixture.run_command(
        "draw create raffle --ticket-price 1 --ticket-cap 3 --duration 1h --prize coins:5",
        0,
    );
    fixture.run_command("item mint pearl", 0);
    fixture.run_command("item mint shield --wallet 2.json", 0);
    for (number, command) in
        ["draw buy 0 --tickets 3", "item swap 0 1 --cosigner 2.json"].iter().enumerate()
    {
        let command = format!("{command} --channel 0 --number {number}");
        fixture.run_command(&command, 0);
        assert_eq!(fixture.run_json(&command, 6)["failure"], "channel_number_used");
    }
}
