//! What a purchase of plays signs, and what a client knows about a table's reservations.

use dervanta_client::{Client, find_top_prize};
use dervanta_ledger_fixture::market::*;
use dervanta_types::*;

use crate::mock::*;

const EDITION: TablePrize = TablePrize::Edition(CollectionId(0));

/// Executes `operation` of account 1 in a new block, and returns its `max_fee` and its receipt.
async fn execute_operation(
    chain: &SharedChain,
    client: &Client,
    operation: Operation,
) -> (u64, Receipt) {
    let transaction = client.sign_operation(&create_signer(1), operation).await.unwrap();
    let mut chain = chain.lock();
    chain.produce_block(std::slice::from_ref(&transaction));
    let proof = chain.prove_receipt(&transaction.body.compute_id(&chain.chain_id)).unwrap();
    (transaction.body.max_fee.unwrap().0, proof.receipt.leaf)
}

#[test]
fn rare_small_amount_does_not_displace_the_top_prize() {
    let outcomes =
        [(1, (0, 1)), (3, (0, 5000)), (4, (1, 9000))].map(|(weight, (asset, amount))| {
            TableOutcome { weight, prize: build_amount_prize(asset, amount) }
        });
    let (name, kind, outcomes) = (String::new(), TableKind::Series, outcomes.into());
    let terms = TableTerms { name, kind, asset: AssetId::COIN, price: Amount(1), outcomes };
    let mut table = PrizeTable::new(AccountId(0), terms);
    assert_eq!(find_top_prize(&table), Some(MinStock { outcome_index: 1, count: 3 }));
    table.remaining_counts[1] = 0;
    assert_eq!(find_top_prize(&table), Some(MinStock { outcome_index: 0, count: 1 }));
}

#[tokio::test]
async fn maximum_fee_of_a_play_follows_the_terms_of_its_table() {
    let chain = create_chain(600_000);
    let client = connect_client(&chain, &[Fault::Honest]).await;
    for operation in [
        build_asset(None),
        build_royalty_collection(9, 0),
        build_table(TableKind::Series, (0, 1), &[(9, build_amount_prize(0, 1))]),
        build_table(TableKind::FixedOdds, (0, 1), &[(1, build_amount_prize(1, 1)), (1, EDITION)]),
    ] {
        assert_eq!(
            get_failure(execute_operation(&chain, &client, operation).await.1.outcome),
            None
        );
    }
    let Prices { space_unit, state_byte } = client.get_quote().await.unwrap().prices;
    for (table, metered_bytes) in [(0, 0), (1, HOLDING_STATE_BYTES + 2 * ITEM_STATE_BYTES)] {
        client.get_prize_table(TableId(table)).await.unwrap();
        let (max_fee, receipt) =
            execute_operation(&chain, &client, build_play(table, 2, (0, 2), 1)).await;
        let (space_fee, state_fee) = (5 * space_unit.0, metered_bytes * state_byte.0);
        assert_eq!(receipt.fee, Some(Amount(space_fee + state_fee)));
        assert_eq!(max_fee, 4 * space_fee + 2 * state_fee);
    }
}

#[tokio::test]
async fn precheck_blames_the_prize_and_not_the_asset_of_the_price() {
    let chain = create_chain(600_000);
    let client = connect_client(&chain, &[Fault::Honest]).await;
    let build_box = |asset, prize| build_table(TableKind::FixedOdds, (asset, 0), &[(1, prize)]);
    for operation in [build_asset(Some(9)), build_royalty_collection(1, 0), build_box(1, EDITION)] {
        execute_operation(&chain, &client, operation).await;
    }
    for (operation, expected) in [
        (build_play(0, 2, (1, 0), 1), "table 0 cannot reserve its largest prizes for count 2"),
        (build_box(0, build_amount_prize(7, 1)), "asset 7 has no record"),
        (build_box(1, build_amount_prize(0, 1)), "asset 0 is the coin, which has no issuer"),
    ] {
        let body = client.sign_operation(&create_signer(1), operation).await.unwrap().body;
        assert_eq!(client.predict_failure(&body).await.unwrap().unwrap().message, expected);
    }
}

#[tokio::test]
#[should_panic(expected = "known issue: the precheck misses the reservation")]
async fn known_issue_precheck_misses_reserved_supply() {
    let chain = create_chain(600_000);
    let client = connect_client(&chain, &[Fault::Honest]).await;
    let series = build_table(TableKind::Series, (0, 1), &[(9, EDITION)]);
    for operation in [build_royalty_collection(9, 0), series] {
        execute_operation(&chain, &client, operation).await;
    }
    let mint = build_editions(0, 1, 1);
    let body = client.sign_operation(&create_signer(1), mint.clone()).await.unwrap().body;
    let prediction = client.predict_failure(&body).await.unwrap();
    let (_, receipt) = execute_operation(&chain, &client, mint).await;
    assert_eq!(get_failure(receipt.outcome), Some(Failure::SupplyCapExceeded));
    prediction.expect("known issue: the precheck misses the reservation");
}
