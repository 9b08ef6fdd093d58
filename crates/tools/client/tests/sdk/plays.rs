//! What a purchase of plays signs, and what a client knows about a table's reservations.

use std::time::Duration;

use dervanta_client::{
    Client, ClientError, compute_effects, compute_request_hash, create_play_request,
    find_top_prize, require_top_prizes,
};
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
    client.get_state().await.unwrap();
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
async fn precheck_blames_the_faulty_record_among_several() {
    use TablePrize::{Edition, Item};

    let chain = create_chain(600_000);
    let client = connect_client(&chain, &[Fault::Honest]).await;
    for operation in [
        build_asset(None),
        build_royalty_collection(9, 0),
        build_royalty_collection(1, 0),
        build_editions(0, 1, 1),
        build_editions(0, 1, 2),
    ] {
        execute_operation(&chain, &client, operation).await;
    }
    let foreign_collection =
        client.sign_operation(&create_signer(2), build_royalty_collection(9, 0)).await.unwrap();
    chain.lock().produce_block(&[foreign_collection]);
    let build_series = |first, second, weight| {
        build_table(TableKind::Series, (1, 1), &[(1, first), (weight, second)])
    };
    let draw = Operation::CreateDraw(Box::new(DrawTerms {
        name: "Draw".into(),
        ticket_price: Amount(1),
        ticket_cap: 9,
        close_time_ms: client.get_quote().await.unwrap().timestamp_ms + 3_600_000,
        prizes: [0, 1].map(|id| Prize::Item(ItemId(id))).into(),
    }));
    for (operation, expected) in [
        (draw, "account 1 does not own item 1"),
        (build_series(Item(ItemId(0)), Item(ItemId(1)), 1), "account 1 does not own item 1"),
        (build_series(EDITION, Edition(CollectionId(7)), 1), "no collection has index 7"),
        (build_series(EDITION, Edition(CollectionId(2)), 1), "account 2 issues collection 2"),
        (build_series(EDITION, Edition(CollectionId(1)), 2), "collection 1 can mint 1 more"),
    ] {
        let mut builder = dervanta_client::TransactionBuilder::new(AccountId(1), operation);
        for key in builder.list_versioned_records() {
            let PreconditionKey::Item(id) = key else { continue };
            builder =
                builder.with_item_version(id, client.get_item(id).await.unwrap().value.version);
        }
        let body = client.prepare_transaction(builder).await.unwrap().body;
        let message = client.predict_failure(&body).await.unwrap().unwrap().message;
        assert!(message.contains(expected), "{message}");
    }
}

#[tokio::test]
async fn precheck_counts_what_the_pending_plays_of_fixed_odds_have_won() {
    // The first play wins, except with a probability of 2^-31, or loses likewise.
    for (prize, is_won) in [EDITION, build_amount_prize(1, 1)]
        .into_iter()
        .flat_map(|prize| [(prize, true), (prize, false)])
    {
        let chain = create_chain(600_000);
        let client = connect_client(&chain, &[Fault::Honest]).await;
        let weights = if is_won { [1 << 31, 1] } else { [1, 1 << 31] };
        let outcomes = [(weights[0], prize), (weights[1], TablePrize::Nothing)];
        let play = build_play(0, 1, (0, 1), 1);
        for operation in [
            build_asset(Some(1)),
            build_royalty_collection(1, 0),
            build_table(TableKind::FixedOdds, (0, 1), &outcomes),
            play.clone(),
        ] {
            execute_operation(&chain, &client, operation).await;
        }
        chain.lock().produce_beacon();
        let body = client.sign_operation(&create_signer(1), play.clone()).await.unwrap().body;
        let prediction = client.predict_failure(&body).await.unwrap().map(|cause| cause.failure);
        assert_eq!(prediction, is_won.then_some(Failure::SupplyCapExceeded), "{prize:?}");
        assert_eq!(
            prediction,
            get_failure(execute_operation(&chain, &client, play).await.1.outcome)
        );
    }
}

#[tokio::test]
async fn precheck_counts_the_pending_plays_of_a_table_that_the_transaction_does_not_name() {
    for (prize, other_count) in
        [EDITION, build_amount_prize(1, 1)].into_iter().flat_map(|prize| [(prize, 1), (prize, 64)])
    {
        for weights in [[1 << 31, 1], [1, 1 << 31]] {
            let chain = create_chain(600_000);
            let client = connect_client(&chain, &[Fault::Honest]).await;
            let outcomes = [(weights[0], prize), (weights[1], TablePrize::Nothing)];
            let table = build_table(TableKind::FixedOdds, (0, 1), &outcomes);
            let operations = [build_asset(Some(1)), build_royalty_collection(1, 0)].into_iter();
            let tables = std::iter::repeat_n(table, 1 + other_count);
            for operation in operations.chain(tables).chain([build_play(0, 1, (0, 1), 1)]) {
                execute_operation(&chain, &client, operation).await;
            }
            chain.lock().produce_beacon();
            let play = build_play(1, 1, (0, 1), 1);
            let body = client.sign_operation(&create_signer(1), play.clone()).await.unwrap().body;
            let prediction =
                client.predict_failure(&body).await.unwrap().map(|cause| cause.failure);
            let expected = (weights[0] > 1).then_some(Failure::SupplyCapExceeded);
            assert_eq!(prediction, expected, "prize={prize:?}, other_count={other_count}");
            let receipt = execute_operation(&chain, &client, play).await.1;
            assert_eq!(get_failure(receipt.outcome), expected);
        }
    }
}

#[tokio::test]
async fn precheck_refuses_no_payment_with_the_prize_of_a_pending_play() {
    let chain = create_chain(600_000);
    let client = connect_client(&chain, &[Fault::Honest]).await;
    let table = build_table(TableKind::FixedOdds, (0, 1), &[(1, build_amount_prize(1, 100))]);
    for operation in [build_asset(None), table, build_play(0, 1, (0, 1), 1)] {
        execute_operation(&chain, &client, operation).await;
    }
    let precheck_burn = async |amount| {
        let burn = client.sign_operation(&create_signer(1), build_asset_burn(1, amount)).await;
        client.precheck_body(&burn.unwrap().body).await
    };
    let mut precheck = std::pin::pin!(precheck_burn(100));
    // No result is correct before the settlement, so this timeout cannot fail a correct client.
    let early_result = tokio::time::timeout(Duration::from_secs(3), &mut precheck).await;
    assert!(early_result.is_err(), "{early_result:?}");
    chain.lock().produce_block(&[]);
    assert_eq!(precheck.await, Ok(()));
    assert!(matches!(precheck_burn(101).await, Err(ClientError::WouldFail(_))));
}

/// Returns the predicted failure of a mint that the series after `other_count` tables prevents.
async fn predict_reserved_mint(other_count: usize) -> Option<Failure> {
    let chain = create_chain(600_000);
    let client = connect_client(&chain, &[Fault::FalseIndex]).await;
    let [series, other] = [EDITION, build_amount_prize(0, 1)]
        .map(|prize| build_table(TableKind::Series, (0, 1), &[(9, prize)]));
    let tables = std::iter::repeat_n(other, other_count).chain([series]);
    for operation in std::iter::once(build_royalty_collection(10, 0)).chain(tables) {
        execute_operation(&chain, &client, operation).await;
    }
    let predict_mint = async |count| {
        let mint = client.sign_operation(&create_signer(1), build_editions(0, count, 1)).await;
        client.predict_failure(&mint.unwrap().body).await.unwrap().map(|cause| cause.failure)
    };
    assert_eq!(predict_mint(1).await, None);
    let prediction = predict_mint(2).await;
    let (_, receipt) = execute_operation(&chain, &client, build_editions(0, 2, 1)).await;
    assert_eq!(get_failure(receipt.outcome), Some(Failure::SupplyCapExceeded));
    prediction
}

#[tokio::test]
async fn precheck_counts_the_supply_that_other_tables_have_reserved_without_an_index() {
    for other_count in [63, 64] {
        assert_eq!(predict_reserved_mint(other_count).await, Some(Failure::SupplyCapExceeded));
    }
}

#[tokio::test]
async fn next_play_signs_the_stock_that_the_pending_plays_leave() {
    let chain = create_chain(600_000);
    let client = connect_client(&chain, &[Fault::Honest]).await;
    let outcomes = [(40, build_amount_prize(0, 9)), (41, TablePrize::Nothing)];
    execute_operation(&chain, &client, build_table(TableKind::Series, (0, 1), &outcomes)).await;
    let (id, account) = (TableId(0), AccountId(1));
    let full_table = client.get_prize_table(id).await.unwrap().value;
    let build_request = |table| MarketOperation::Play(create_play_request(id, table, 32, account));
    execute_operation(&chain, &client, build_request(&full_table).into()).await;
    chain.lock().produce_beacon();

    let outdated =
        client.sign_operation(&create_signer(1), build_request(&full_table).into()).await;
    let prediction = client.predict_failure(&outdated.unwrap().body).await.unwrap();
    assert_eq!(prediction.map(|cause| cause.failure), Some(Failure::StockBelowMinimum));
    let table = client.get_playable_table(id).await.unwrap().value;
    let (_, receipt) = execute_operation(&chain, &client, build_request(&table).into()).await;
    assert_eq!(get_failure(receipt.outcome), None);
    assert_eq!(chain.lock().ledger.get_table(id), Some(PrizeTable { pending_count: 32, ..table }));
}

/// Returns a series whose outcomes 1 and 2 are equally rare editions of two collections.
fn create_tied_table() -> PrizeTable {
    let outcomes =
        [(5, build_amount_prize(0, 9)), (1, EDITION), (1, TablePrize::Edition(CollectionId(1)))];
    let outcomes = outcomes.map(|(weight, prize)| TableOutcome { weight, prize }).into();
    let (name, kind) = (String::new(), TableKind::Series);
    let terms = TableTerms { name, kind, asset: AssetId::COIN, price: Amount(1), outcomes };
    PrizeTable::new(AccountId(0), terms)
}

#[test]
fn top_prize_is_the_first_remaining_one_of_a_tie() {
    let mut table = create_tied_table();
    assert_eq!(find_top_prize(&table), Some(MinStock { outcome_index: 1, count: 1 }));
    table.remaining_counts[1] = 0;
    assert_eq!(find_top_prize(&table), Some(MinStock { outcome_index: 2, count: 1 }));
}

#[test]
fn purchase_protects_all_tied_top_prizes() {
    let mut table = create_tied_table();
    let stock = create_play_request(TableId(0), &table, 1, AccountId(1)).min_stock.unwrap();
    assert_eq!((Vec::from_iter(stock.iter_outcomes(&table.terms)), stock.count), (vec![1, 2], 2));
    table.remaining_counts[2] = 0;
    assert_eq!(require_top_prizes(&table), find_top_prize(&table));
}

#[test]
fn play_among_tied_prizes_has_a_known_effect() {
    let request = create_play_request(TableId(0), &create_tied_table(), 1, AccountId(1));
    assert!(request.min_stock.unwrap().covers_ties());
    let compute_change = |min_stock| {
        let body = TransactionBody {
            sender: AccountId(1),
            expiry: Height(1),
            salt: 0,
            max_fee: Some(Amount(1000)),
            operation: MarketOperation::Play(PlayRequest { min_stock, ..request }).into(),
            extensions: Default::default(),
        };
        compute_effects(&body, &Default::default()).remove(0).change.unwrap()
    };
    assert_eq!(compute_change(request.min_stock), compute_change(None));
}

#[tokio::test]
async fn play_among_tied_prizes_applies_unless_their_stock_has_fallen() {
    let chain = create_chain(600_000);
    let client = connect_client(&chain, &[Fault::Honest]).await;
    let outcomes = [(9, TablePrize::Nothing), (3, EDITION), (3, build_amount_prize(0, 5))];
    for operation in
        [build_royalty_collection(9, 0), build_table(TableKind::Series, (0, 1), &outcomes)]
    {
        execute_operation(&chain, &client, operation).await;
    }
    let table = client.get_playable_table(TableId(0)).await.unwrap().value;
    let request = create_play_request(TableId(0), &table, 1, AccountId(1));
    let sign_play = async |request| {
        let play = MarketOperation::Play(request).into();
        client.sign_operation(&create_signer(1), play).await.unwrap().body
    };
    let min_stock = Some(MinStock { outcome_index: MinStock::TIES_FLAG + 1, count: 6 });
    let expected = MarketOperation::Play(PlayRequest { min_stock, ..request });
    let body = sign_play(request).await;
    assert_eq!(body.operation, expected.into());
    // A repeated ordered list compares its entries with what was signed.
    let operation = MarketOperation::Play(PlayRequest { min_stock: None, ..request }).into();
    let entry = TransactionBody { operation, ..body.clone() };
    assert_eq!(compute_request_hash(&body), compute_request_hash(&entry));

    // The player has seen one prize more than the table has.
    let min_stock = request.min_stock.map(|stock| MinStock { count: 7, ..stock });
    let outdated = sign_play(PlayRequest { min_stock, ..request }).await;
    let prediction = client.predict_failure(&outdated).await.unwrap();
    assert_eq!(prediction.map(|cause| cause.failure), Some(Failure::StockBelowMinimum));
    let (_, receipt) =
        execute_operation(&chain, &client, MarketOperation::Play(request).into()).await;
    assert_eq!(get_failure(receipt.outcome), None);
}

#[tokio::test]
async fn quote_has_the_surcharge_for_item_prizes_only_in_version_5() {
    let (mut fees, mut max_fees) = (Vec::new(), Vec::new());
    for version in [4, 5] {
        let chain = create_chain(600_000);
        chain.lock().version = version;
        let client = connect_client(&chain, &[Fault::Honest]).await;
        for operation in [build_royalty_collection(64, 0), build_editions(0, 64, 1)] {
            execute_operation(&chain, &client, operation).await;
        }
        client.get_state().await.unwrap();
        let prizes = Vec::from_iter((0..64).map(ItemId).map(Prize::Item));
        let draw = dervanta_ledger_fixture::fixture::build_draw(1, 99, 1 << 40, &prizes);
        let body = client.sign_operation(&create_signer(1), draw.clone()).await.unwrap().body;
        let fee = client.get_quote().await.unwrap().compute_exact_fee(&body, &Default::default());
        let (_, receipt) = execute_operation(&chain, &client, draw).await;
        assert_eq!((get_failure(receipt.outcome), receipt.fee), (None, Some(fee)));
        fees.push(fee.0);
        max_fees.push(body.max_fee);
    }
    assert_eq!(fees[1] - fees[0], 63);
    // Version 5 can activate while the transaction is pending.
    assert_eq!(max_fees[0], max_fees[1]);
}

#[tokio::test]
async fn precheck_states_amounts_in_the_units_of_their_assets() {
    let chain = create_chain(600_000);
    let client = connect_client(&chain, &[Fault::Honest]).await;
    let table = build_table(TableKind::Series, (1, 275), &[(9, build_amount_prize(0, 1))]);
    for operation in [build_asset(Some(2000)), build_asset_mint(1, 1250, 1), table] {
        execute_operation(&chain, &client, operation).await;
    }
    for (operation, expected) in [
        (
            build_asset_transfer(1, 1500, 2),
            "account 1 has 12.50 of asset 1 (issuer 1, \"gold\") left",
        ),
        (build_asset_mint(1, 751, 2), "supply_cap is 20.00 of asset 1"),
        (build_play(0, 1, (0, 275), 1), "table 0 has price 2.75 of asset 1"),
    ] {
        let body = client.sign_operation(&create_signer(1), operation).await.unwrap().body;
        let message = client.predict_failure(&body).await.unwrap().unwrap().message;
        assert!(message.contains(expected), "{message}");
    }
}
