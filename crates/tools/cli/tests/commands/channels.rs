//! Channel numbers, and ordered lists of transactions.

use serde_json::json;

use crate::Fixture;

fn read_paid_amount(fixture: &Fixture) -> u64 {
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
