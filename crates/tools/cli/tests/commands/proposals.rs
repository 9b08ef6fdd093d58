//! What a party sees of a transaction that another party proposes.

use serde_json::{Value, json};

use crate::Fixture;

/// Account 1 owns item 0, and account 2 owns item 1, whose royalty is 90%.
fn create_market() -> Fixture {
    let fixture = Fixture::new();
    fixture.save_wallet(2);
    fixture.run_command("item mint pearl", 0);
    let metadata = format!("--metadata-uri urn:a --metadata-hash {}", "ab".repeat(32));
    fixture.run_command(
        &format!(
            "collection create a --supply-cap 9 --royalty-ppm 900000 {metadata} --wallet 2.json"
        ),
        0,
    );
    fixture.run_command("collection mint 0 --count 1 --wallet 2.json", 0);
    fixture
}

/// Writes a file in which account 2 has signed `steps`, each of which is an account and an operation.
fn write_proposal(fixture: &Fixture, name: &str, steps: &[(u32, Value)]) {
    let describe_step = |(account, operation): &(u32, Value)| json!({ "signer": { "account": account }, "operation": operation });
    fixture
        .write_file("steps.json", &Value::from_iter(steps.iter().map(describe_step)).to_string());
    fixture.run_command(
        &format!("transaction group steps.json --wallet 2.json --valid-for 1h --output {name}"),
        0,
    );
}

/// Account 2 gives item 1 away, buys it back at `price`, and takes item 0.
fn list_buyback_steps(price: &str) -> [(u32, Value); 4] {
    [
        (2, json!({ "transfer_item": { "item": 1, "recipient": 1 } })),
        (1, json!({ "list_item": { "item": 1, "price": price } })),
        (2, json!({ "buy_item": { "item": 1, "price": price } })),
        (1, json!({ "transfer_item": { "item": 0, "recipient": 2 } })),
    ]
}

#[test]
fn shows_the_net_effect_after_royalties_or_refuses() {
    let fixture = create_market();
    let read_balance = || {
        fixture.run_json("account show 1", 0)["balance"].as_str().unwrap().parse::<u64>().unwrap()
    };
    for (price, coins) in [("0", "0"), ("500", "50")] {
        let name = format!("sale-{price}.json");
        write_proposal(&fixture, &name, &list_buyback_steps(price));
        let expected = json!({
            "account": 1,
            "coins": coins,
            "items_received": [],
            "items_given": [0],
            "listings": [],
            "not_included": [],
        });
        assert_eq!(
            fixture.run_json(&format!("transaction inspect {name}"), 0)["effects"][0],
            expected
        );
    }
    let (content, balance) = (fixture.read_file("sale-500.json"), read_balance());
    for command in ["inspect", "sign"] {
        assert_eq!(fixture.run_offline(&format!("transaction {command} sale-500.json")), Some(1));
    }
    assert_eq!(fixture.read_file("sale-500.json"), content);
    assert_eq!(fixture.run_json("transaction sign sale-500.json", 0)["effects"][0]["coins"], "50");
    fixture.run_command("transaction send sale-500.json", 0);
    assert_eq!(read_balance(), balance + 50);
}

#[test]
fn applies_the_royalty_of_an_item_that_the_group_mints() {
    let fixture = create_market();
    for (item, reference_mask, exit_code) in [(0, 1, 0), (2, 0, 1)] {
        let sale = json!({ "item": item, "price": "500" });
        let steps = json!([
            { "operation": { "mint_editions": { "collection": 0, "count": 1, "recipient": 1 } } },
            { "signer": { "account": 1 }, "operation": { "list_item": sale }, "reference_mask": reference_mask },
            { "operation": { "buy_item": sale }, "reference_mask": reference_mask },
        ]);
        fixture.write_file("steps.json", &steps.to_string());
        fixture.run_command(&format!("transaction group steps.json --wallet 2.json --no-precheck --output mint-{item}.json"), 0);
        let effects = &fixture
            .run_json(&format!("transaction inspect mint-{item}.json"), exit_code)["effects"];
        assert_eq!(effects[0]["coins"], if exit_code == 0 { json!("50") } else { Value::Null });
    }
}

/// Account 1 can sell item 0 to a third account after it has signed, and the group still applies.
#[test]
fn promises_no_proceeds_from_a_public_listing() {
    let fixture = create_market();
    fixture.run_command("item list 0 --price 500", 0);
    let purchase = json!({ "buy_item": { "item": 0, "price": "500" } });
    let pay_account =
        |recipient: u32| json!({ "transfer": { "recipient": recipient, "amount": "9" } });
    write_proposal(&fixture, "sale.json", &[(2, purchase.clone()), (1, pay_account(2))]);
    write_proposal(&fixture, "gift.json", &[(2, pay_account(1)), (1, purchase)]);
    for name in ["sale.json", "gift.json"] {
        let content = fixture.read_file(name);
        fixture.assert_error(&format!("transaction sign {name}"), 1, "still owns item 0");
        assert_eq!(fixture.read_file(name), content);
    }
    assert_eq!(fixture.run_json("transaction inspect sale.json", 1)["effects"][1]["coins"], "-491");
}

#[test]
fn signs_without_a_precheck_although_no_node_answers() {
    let fixture = create_market();
    write_proposal(&fixture, "sale.json", &list_buyback_steps("500"));
    let endpoint = fixture.start_node(dervanta_mock_node::Fault::Dead);
    let review = fixture
        .run_json(&format!("transaction sign sale.json --no-precheck --endpoint {endpoint}"), 0);
    assert!(review["effects"][0]["unknown"].is_string(), "{review}");
    fixture.run_command("transaction send sale.json", 0);
}

#[test]
fn shows_an_issuer_the_editions_that_it_mints_for_another_account() {
    let fixture = create_market();
    let mint = json!({ "mint_editions": { "collection": 0, "count": 8, "recipient": 3 } });
    write_proposal(&fixture, "mint.json", &[(2, mint)]);
    let effect = &fixture.run_json("transaction inspect mint.json", 0)["effects"][0];
    assert_eq!(effect["items_given"], json!(["8 minted in step 0"]));
    assert!(effect["not_included"][0].as_str().unwrap().contains("supply"));
}

#[test]
fn reads_the_recipients_of_the_price_of_a_public_listing() {
    let fixture = create_market();
    fixture.run_command("item transfer 1 1 --wallet 2.json", 0);
    fixture.run_command("item list 1 --price 500", 0);
    for account in 1..=3 {
        fixture.save_wallet(account);
        let options = format!("--wallet {account}.json --output purchase-{account}.json");
        fixture.run_command(&format!("item buy 1 --price 500 --valid-for 1h {options}"), 0);
    }
    let read_effect = |arguments: &str, exit_code| {
        fixture.run_json(&format!("transaction inspect {arguments}"), exit_code)["effects"][0]
            .take()
    };
    let owner_effect = read_effect("purchase-1.json", 0);
    assert_eq!(read_effect("purchase-2.json", 0)["coins"], "-50");
    let effect = read_effect("purchase-3.json", 0);
    assert_eq!((&effect["coins"], &effect["not_included"]), (&json!("-500"), &json!([])));

    let endpoint = fixture.start_node(dervanta_mock_node::Fault::Dead);
    let effect = read_effect(&format!("purchase-1.json --endpoint {endpoint}"), 0);
    assert_eq!(effect["coins"], "-500");
    assert!(effect["not_included"][0].as_str().unwrap().contains("owner or issuer of item 1"));
    assert_eq!(owner_effect, effect);

    fixture.run_command("transaction send purchase-3.json", 0);
    assert_eq!(read_effect("purchase-3.json", 0)["coins"], "-500");
}

#[test]
fn effect_is_unknown_if_the_buyer_may_own_an_item_that_it_passes_on() {
    let fixture = Fixture::new();
    fixture.run_command("item mint pearl", 0);
    fixture.run_command("item list 0 --price 500", 0);
    let steps = json!([
        { "operation": { "buy_item": { "item": 0, "price": "500" } } },
        { "operation": { "transfer_item": { "item": 0, "recipient": 2 } } },
    ]);
    fixture.write_file("steps.json", &steps.to_string());
    fixture.run_command("transaction group steps.json --from 1 --output group.json", 0);
    fixture.assert_error("transaction sign group.json", 1, "still owns item 0");
    let mut command = fixture.create_command("transaction sign group.json");
    let output = command.env_remove("DERVANTA_ENDPOINT").output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("the owner of item 0"), "{output:?}");
}

#[test]
fn shows_a_sponsor_its_sale_a_buyer_its_tickets_and_a_creator_its_close_time() {
    let fixture = create_market();
    fixture.run_command("item list 0 --price 500", 0);
    fixture.run_command("item buy 0 --price 500 --wallet 2.json --sponsor 1 --output sale.json", 0);
    let effect = &fixture.run_json("transaction sign sale.json", 0)["effects"][0];
    assert_eq!((&effect["coins"], &effect["items_given"]), (&json!("500"), &json!([0])));

    let terms = "--ticket-price 2 --ticket-cap 9 --prize coins:5 --output draw.json --duration";
    fixture.assert_error(&format!("draw create a {terms} 10M"), 2, "ambiguous");
    assert!(fixture.run_json(&format!("draw create a {terms} 10m"), 0)["close_time"].is_string());
    assert!(fixture.run_json("transaction send draw.json", 0)["close_time"].is_string());
    fixture.run_command("draw buy 0 --tickets 5 --output tickets.json", 0);
    let effect = &fixture.run_json("transaction inspect tickets.json", 0)["effects"][0];
    assert_eq!(effect["tickets"], json!([{ "draw": 0, "ticket_count": 5 }]));
}
