//! The read commands after sales, draws, a sponsored payment and a bond.

use std::process::Command;

use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::*;
use serde_json::{Value, json};

use super::{Marketplace, create_collection, create_transfer};
use crate::events::create_draw;
use crate::support::EXECUTABLE;

impl Marketplace {
    /// Runs the space-separated `arguments` once both indexes have every executed transaction.
    async fn run_command(&self, arguments: &str) -> String {
        let options =
            api::ReadOptions { min_height: self.client.get_highest_height(), ..Default::default() };
        for index in 0..4 {
            let node = self.network.get_genesis_node(index);
            crate::support::wait_for_value(async || node.get_state(options).await, |_| true).await;
        }
        let mut command = Command::new(EXECUTABLE);
        command
            .args(arguments.split(' '))
            .arg("--devnet")
            .arg(self.network.devnet.get_manifest_path());
        let output = command.output().unwrap();
        assert!(output.status.success(), "{arguments}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    async fn read_json(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.run_command(&format!("{arguments} --json")).await).unwrap()
    }

    /// Returns the `fields` of each entry of the list that `arguments` prints.
    async fn read_fields(&self, arguments: &str, fields: &[&str]) -> Value {
        select_fields(&self.read_json(arguments).await["entries"], fields)
    }
}

fn select_fields(entries: &Value, fields: &[&str]) -> Value {
    let select = |entry: &Value| Value::from_iter(fields.iter().map(|&field| entry[field].clone()));
    entries.as_array().unwrap().iter().map(select).collect()
}

#[tokio::test]
async fn commands_read_sales_draws_and_statements() {
    let mut market = Marketplace::start().await;
    check_collection(&market).await;
    check_draws(&market).await;
    check_largest_draw(&market).await;
    check_sponsored_payment(&market).await;

    let request = market.network.create_node().read_bond_request();
    let height = market.execute_operation(0, Operation::Bond(request.into())).await;
    let rows =
        &market.read_json(&format!("account statement 0 --from-height {height}")).await["rows"];
    assert_eq!(select_fields(rows, &["cause"]), json!([["opening_balance"], ["bond"]]));

    // The SDK accepts a statement only if it sums to the proven balance.
    let mut causes = Vec::new();
    for account in 0..market.client.get_state().await.unwrap().value.get_ledger().account_count {
        let statement = market.client.get_statement(AccountId(account), Default::default()).await;
        causes.extend(statement.unwrap().rows.iter().map(|row| row.cause));
    }
    assert!(
        causes.contains(&BalanceCause::ProposerReward)
            && causes.contains(&BalanceCause::DrawEscrow)
    );

    let height = market.client.get_highest_height().0 + 10;
    assert_eq!(market.read_json(&format!("beacon wait {height}")).await["height"], height);
    assert_eq!(market.read_json("group list --stage retired").await["entries"], json!([]));
}

async fn check_collection(market: &Marketplace) {
    market.execute_operation(0, create_collection()).await;
    let mint =
        Operation::MintEditions { collection: CollectionId(0), count: 3, recipient: AccountId(1) };
    market.execute_operation(0, mint).await;
    let list_item = |(item, price)| {
        market
            .execute_operation(1, Operation::ListItem { item: ItemId(item), price: Amount(price) })
    };
    futures::future::join_all([(1, 15), (8, 254), (9, 20), (10, 5)].map(list_item)).await;
    for (filter, expected) in [
        ("--max-price 20", json!([[10], [1], [9]])),
        ("--collection 0", json!([[8], [9], [10]])),
        ("--collection 0 --min-price 6 --sort price_descending", json!([[8], [9]])),
    ] {
        assert_eq!(market.read_fields(&format!("item listings {filter}"), &["id"]).await, expected);
    }

    market.execute_operation(2, Operation::BuyItem { item: ItemId(8), price: Amount(254) }).await;
    let fields = ["kind", "previous_owner", "owner", "price", "royalty"];
    assert_eq!(
        market.read_fields("item trades 8", &fields).await,
        json!([["sale", 1, 2, "254", "25"]])
    );
    assert_eq!(market.read_json("collection show 0").await["minted_count"], 3);
    assert_eq!(market.read_fields("collection list --issuer 0", &["id"]).await, json!([[0]]));
    assert_eq!(
        market.read_fields("collection items 0 --limit 2", &["id"]).await,
        json!([[8], [9]])
    );

    let key = market.derive_key(AccountId(7)).get_public_key();
    market.execute_operation(2, Operation::SetRecoveryKey { recovery_key: Some(key) }).await;
    assert_eq!(market.read_fields(&format!("account find {key}"), &["id"]).await, json!([[7]]));
    assert_eq!(
        market.read_fields(&format!("account find {key} --recovery"), &["id"]).await,
        json!([[2]])
    );
}

async fn check_draws(market: &Marketplace) {
    let buy_ticket = |draw| Operation::BuyTickets { draw: DrawId(draw), ticket_count: 1 };
    let operation = create_draw(2, vec![Prize::Coins(Amount(50))]);
    market.execute_operation(0, operation.clone()).await;
    market.execute_operation(3, buy_ticket(0)).await;
    assert_eq!(market.read_fields("account tickets 3", &["result"]).await, json!([["open"]]));
    market.execute_operation(4, buy_ticket(0)).await;

    // The purchase is in the group that creates the draw, so it cannot miss the close time.
    let close_time_ms = get_unix_time_ms() + 8000;
    let terms = DrawTerms { close_time_ms, ..operation.get_draw_terms().unwrap().0.clone() };
    let operation = Operation::CreateDrawWithRules {
        terms: terms.into(),
        rules: vec![DrawRule::MinTicketCount(2)],
    };
    let purchase = GroupOperation { signer_index: 1, operation: buy_ticket(0), reference_mask: 1 };
    let group = AtomicGroup {
        cosigners: vec![Cosigner::Account(AccountId(5))],
        payer_index: 0,
        operations: vec![purchase],
    };
    market.execute_transaction(0, operation, vec![TransactionExtension::Group(group.into())]).await;

    let winner = market.client.verify_draw(DrawId(0)).await.unwrap().winners[0].account.0;
    for (account, result, coins) in [(winner, "won", "50"), (7 - winner, "lost", "0")] {
        let tickets = market
            .read_fields(&format!("account tickets {account}"), &["result", "won_coins"])
            .await;
        assert_eq!(tickets, json!([[result, coins]]));
        let proof = market.read_json(&format!("draw tickets 0 --account {account}")).await;
        assert_eq!(
            (&proof["result"], &proof["tickets"][0]["start"]),
            (&json!(result), &json!(account - 3))
        );
    }

    let lines = market.run_command("events --account 5 --after 0 --count 4").await;
    let events =
        Value::from_iter(lines.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
    assert_eq!(
        select_fields(&events, &["topic"]),
        json!([["transaction"], ["balance"], ["draw"], ["balance"]])
    );
    assert_eq!(
        [&events[2]["data"]["status"], &events[3]["data"]["cause"]],
        ["refunded", "ticket_refund"]
    );
    market.execute_operation(0, create_transfer(1, 1)).await;
    assert_eq!(market.read_fields("account tickets 5", &["result"]).await, json!([["refunded"]]));
    assert_eq!(market.read_json("draw tickets 1 --account 5").await["result"], "refunded");
}

/// Every response that holds the greatest number of winners is within the client's size limits.
async fn check_largest_draw(market: &Marketplace) {
    let (winner_count, draw) = (12_000, DrawId(2));
    let terms = create_draw(winner_count, Vec::new()).get_draw_terms().unwrap().0.clone().into();
    let tier = PrizeTier { winner_count, amount: Amount(1), revenue_share_ppm: 0 };
    market
        .execute_operation(
            0,
            Operation::CreateDrawWithRules { terms, rules: vec![DrawRule::PrizeTier(tier)] },
        )
        .await;
    let height = market
        .execute_operation(3, Operation::BuyTickets { draw, ticket_count: winner_count })
        .await;
    market.execute_operation(0, create_transfer(1, 1)).await;
    for (arguments, pointer) in [
        ("draw show 2", "/status/settled/winners"),
        ("draw list --limit 1", "/entries/0/status/settled/winners"),
        ("draw tickets 2 --account 3", "/prizes"),
        (&format!("events --account 3 --after {height} --count 1"), "/data/winners"),
    ] {
        let result = market.read_json(arguments).await;
        assert_eq!(
            result.pointer(pointer).and_then(Value::as_array).map(Vec::len),
            Some(winner_count as usize),
            "{arguments}"
        );
    }
}

async fn check_sponsored_payment(market: &Marketplace) {
    let group = AtomicGroup {
        cosigners: vec![Cosigner::Account(AccountId(7))],
        payer_index: 1,
        operations: Vec::new(),
    };
    let extensions = vec![
        TransactionExtension::Memo("=SUM(1,\"2\")\u{1b}".into()),
        TransactionExtension::Group(group.into()),
    ];
    let height = market.execute_transaction(6, create_transfer(1, 100), extensions).await;
    let rows = &market.read_json("account statement 7").await["rows"];
    assert_eq!(select_fields(rows, &["cause"]), json!([["genesis"], ["fee"]]));

    let text = market.run_command("account statement 6 --csv").await;
    let rows: Vec<std::collections::BTreeMap<String, String>> =
        csv::Reader::from_reader(text.as_bytes()).deserialize().collect::<Result<_, _>>().unwrap();
    let actual = ["cause", "amount", "fee", "counterparty", "memo"].map(|column| &*rows[1][column]);
    assert_eq!(actual, ["transfer", "-100", "0", "1", "'=SUM(1,\"2\")\\u{1b}"]);
    for (row, height) in rows.iter().zip([height.0 - 1, height.0]) {
        let result = market.read_json(&format!("account balances 7,6 --height {height}")).await;
        assert_eq!(result["balances"][1]["balance"], row["balance"]);
    }
}
