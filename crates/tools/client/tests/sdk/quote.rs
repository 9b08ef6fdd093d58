//! The maximum fee, the expiry and the sequence number of new transactions.

use dervanta_client::Quote;
use dervanta_types::*;

use crate::mock::*;
use crate::send::TRANSFER;

#[test]
fn maximum_fee_follows_the_quoted_prices_and_the_validity() {
    let prices = Prices { space_unit: Amount(7), state_byte: Amount(3) };
    let quote =
        Quote { height: Height(100), timestamp_ms: 0, prices, parameters: Parameters::default() };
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
async fn listing_that_arrives_after_a_later_one_fails() {
    let chain = create_chain(60_000);
    let (client, signer) = (connect_client(&chain, &[Fault::Honest]).await, create_signer(1));
    let sign_listing = |price| {
        client
            .sign_operation(&signer, Operation::ListItem { item: ItemId(0), price: Amount(price) })
    };
    let mint = client.sign_operation(&signer, Operation::MintItem { name: String::new() }).await;
    let (earlier, later) = (sign_listing(1).await, sign_listing(1_000).await);
    chain.lock().produce_block(&[mint, later, earlier].map(Result::unwrap));
    assert_eq!(client.get_item(ItemId(0)).await.unwrap().value.price, Some(Amount(1_000)));
}
