//! Amounts of assets in arguments, results and warnings.

use dervanta_mock_node::Fault;
use serde_json::Value;

use crate::Fixture;

const GEMS: &str = "of asset 1 (issuer 1, \"Gem\")";

/// Account 1 holds 100 of asset 1, which has 2 decimals.
fn create_issuer() -> Fixture {
    let fixture = Fixture::new();
    fixture.run_command("asset create Gem --decimals 2 --supply-cap 7700", 0);
    fixture.run_command("asset mint 1 100", 0);
    fixture
}

#[test]
fn refuses_a_thousands_point_and_prints_the_price_that_it_signs() {
    let fixture = create_issuer();
    fixture.run_command("item mint sword", 0);
    for command in [
        "item list 0 --price 250.000",
        "item list 0 --price 1.000 --asset 1",
        "asset create Gold --supply-cap 1.000",
        "offer create --item 0 --price 1.500 --duration 1h",
    ] {
        fixture.assert_error(command, 2, "no thousands separator");
    }
    fixture.assert_error("item list 0 --price 2.5 --asset 1", 0, &format!("Price: 2.50 {GEMS}"));
}

#[test]
fn shows_the_decimals_of_a_draw_in_an_asset() {
    let fixture = create_issuer();
    let assert_amount = |result: &Value, pointer, amount| {
        assert_eq!(result.pointer(pointer), Some(&format!("{amount} {GEMS}").into()), "{result}");
    };
    assert_eq!(fixture.run_json("asset show 1", 0)["terms"]["display_supply_cap"], "7700.00");
    let terms = "--asset 1 --ticket-price 2.75 --ticket-cap 1 --duration 1h --tier 1:12.50";
    fixture
        .run_command(&format!("draw create Raffle {terms} --valid-for 1h --output draw.json"), 0);
    let review = fixture.run_json("transaction inspect draw.json", 0);
    fixture.run_command("transaction send draw.json", 0);
    let creation = &review["steps"][0]["operation"]["create_draw_with_rules"];
    for draw in [creation, &fixture.run_json("draw show 0", 0)] {
        assert_amount(draw, "/terms/display_ticket_price", "2.75");
        assert!(draw["rules"].to_string().contains("\"display_amount\":\"12.50 "), "{draw}");
    }
    let expected_text = format!("to win, and 12.50 {GEMS} on average");
    fixture.assert_error("draw buy 0 --total 2.75 --asset 1", 0, &expected_text);
    fixture.run_command("transfer 2 1", 0);
    let result = fixture.run_json("draw verify 0", 0);
    assert_amount(&result, "/winners/0/prize/asset/display_amount", "12.50");
}

#[test]
fn sends_no_transfer_whose_new_holding_exceeds_the_maximum_fee() {
    let result = create_issuer().run_json("asset transfer 1 1 --recipient 2 --max-fee 10", 6);
    assert_eq!(result["failure"], "fee_below_price");
}

/// The fixture fails at any escape character in the output.
#[test]
fn review_escapes_the_error_of_an_endpoint() {
    let fixture = create_issuer();
    fixture.run_command("asset transfer 1 1 --recipient 2 --from 1 --output transfer.json", 0);
    let endpoint = fixture.start_node(Fault::NotSynced);
    let command = format!("transaction sign transfer.json --endpoint {endpoint}");
    fixture.assert_error(&command, 0, r"NotSynced\u{1b}[2J");
}
