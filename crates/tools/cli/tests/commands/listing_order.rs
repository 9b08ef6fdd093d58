//! Listings and cancellations that are signed in another order than they were created.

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
