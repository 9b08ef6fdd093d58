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

/// Two processes can sign at the same height and millisecond, and so with one sequence number.
#[test]
fn listings_with_one_sequence_number_have_distinct_ids() {
    let parameters = Parameters::default();
    let quote = Quote {
        height: Height(1),
        timestamp_ms: 0,
        prices: parameters.get_base_prices(),
        parameters,
    };
    let item = ItemId(0);
    for operation in
        [Operation::ListItem { item, price: Amount(1) }, Operation::CancelListing { item }]
    {
        let [first, mut second] =
            [(); 2].map(|()| quote.create_body(AccountId(1), Height(9), operation.clone()));
        second.extensions.clone_from(&first.extensions);
        assert_ne!(first.compute_id(&ChainId([0; 32])), second.compute_id(&ChainId([0; 32])));
    }
}

#[tokio::test]
async fn signer_with_an_old_state_replaces_a_delayed_listing() {
    let item = ItemId(0);
    for (operation, expected_price) in [
        (Operation::CancelListing { item }, None),
        (Operation::ListItem { item, price: Amount(1_000) }, Some(Amount(1_000))),
    ] {
        let (chain, signer) = (create_chain(60_000), create_signer(1));
        let client = connect_client(&chain, &[Fault::Honest]).await;
        let mint =
            client.sign_operation(&signer, Operation::MintItem { name: String::new() }).await;
        chain.lock().produce_block(&[mint.unwrap()]);

        // Another process knows a block that `client` has not read.
        let listing = Operation::ListItem { item, price: Amount(1) };
        let mut body = TransactionBody::new(AccountId(1), Height(9), 0, Amount(99), listing);
        let sequence = get_first_listing_sequence(chain.lock().get_height());
        chain.lock().produce_block(&[]);
        body.extensions.push(TransactionExtension::ListingSequence(sequence));
        let delayed = signer.sign_body(&client.get_chain_id(), body);
        let later = client.sign_operation(&signer, operation).await.unwrap();
        chain.lock().produce_block(&[later]);
        chain.lock().produce_block(&[delayed]);
        assert_eq!(client.get_item(item).await.unwrap().value.price, expected_price);
    }
}
