//! The maximum fee and the expiry of new transactions.

use std::time::Duration;

use dervanta_client::{Quote, TransactionBuilder};
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::*;

use crate::mock::*;
use crate::send::TRANSFER;

#[test]
fn maximum_fee_follows_the_quoted_prices_and_the_validity() {
    let prices = Prices { space_unit: Amount(7), state_byte: Amount(3) };
    let quote = Quote {
        version: ProtocolVersion::LATEST,
        height: Height(100),
        timestamp_ms: 0,
        prices,
        state_bytes: 0,
        parameters: Parameters::default(),
        known_tables: Default::default(),
    };
    assert_eq!(quote.get_default_expiry(), Height(112));
    for (expiry, operation, state_bytes) in [
        (112, TRANSFER, 0),
        (9_000, TRANSFER, 40),
        (112, Operation::MintItem { name: "sword".to_owned() }, 37),
    ] {
        let body = quote.create_body(AccountId(1), Height(expiry), operation);
        assert_eq!(quote.compute_fee(&body), Amount(7 + 3 * state_bytes));
        assert_eq!(body.max_fee, Some(Amount(4 * 7 + 2 * 3 * state_bytes)));
    }
}

#[tokio::test]
async fn exact_fee_of_a_purchase_follows_the_account_limit_of_its_draw() {
    let chain = start_chain(1_000);
    close_draw(&chain, 10);
    let mut draw = chain.lock().ledger.get_draw(DrawId(0)).unwrap();
    let mut quote = connect_client(&chain, &[Fault::Honest]).await.get_quote().await.unwrap();
    quote.prices = Parameters::default().get_base_prices();
    let purchase = Operation::BuyTickets { draw: DrawId(0), ticket_count: 3 };
    let body = quote.create_body(AccountId(0), quote.get_default_expiry(), purchase);
    assert_eq!((quote.compute_fee(&body), body.max_fee), (Amount(35), Some(Amount(72))));
    for (rules, expected_fee) in [(vec![], 11), (vec![DrawRule::AccountLimit(3)], 35)] {
        draw.rules = rules;
        let draws = [(DrawId(0), draw.clone())].into();
        assert_eq!(quote.compute_exact_fee(&body, &draws), Amount(expected_fee));
    }
}

#[tokio::test]
async fn known_state_is_not_used_if_its_age_consumes_the_validity() {
    for (round_interval_ms, validity) in [(100, None), (1_000, Some(Duration::from_secs(5)))] {
        let chain = create_chain(round_interval_ms);
        let client = connect_client(&chain, &[Fault::Honest]).await;
        chain.lock().produce_block(&[]);
        let known_state = client.get_state().await.unwrap();
        let min_time_ms = known_state.value.get_statement().timestamp_ms + 3_100;
        while get_unix_time_ms() < min_time_ms {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        chain.lock().produce_block(&[]);
        let builder = TransactionBuilder::new(AccountId(1), TRANSFER);
        let builder = validity.into_iter().fold(builder, TransactionBuilder::with_validity);
        client.prepare_transaction(builder).await.unwrap();
        assert_eq!(client.get_highest_height(), known_state.height.get_next());
    }
}
