//! The sale and the settlement of plays.

use dervanta_crypto::{BlsPublicKey, BlsSignature};
use dervanta_types::TableKind::{FixedOdds, Series};
use dervanta_types::encoding::get_encoded_size;

use super::*;

const EDITION_PRIZE: TablePrize = TablePrize::Edition(CollectionId(0));

#[test]
fn series_awards_exactly_its_stock() {
    let mut fixture = create_market();
    let item_prize = TablePrize::Item(ItemId(0));
    let stock = [
        (1, item_prize),
        (2, build_amount_prize(1, 400)),
        (3, EDITION_PRIZE),
        (4, build_amount_prize(0, 5)),
        (20, TablePrize::Nothing),
    ];
    fixture.expect_failures([
        (0, build_table(Series, (2, 10), &stock), Some(UnknownAsset)),
        (0, build_table(Series, (1, 10), &[(1, item_prize); 2]), Some(NotItemOwner)),
        (
            0,
            build_table(Series, (1, 10), &[(2, build_amount_prize(1, 1 << 63))]),
            Some(InsufficientBalance),
        ),
        (0, build_table(Series, (1, 10), &[(6, EDITION_PRIZE); 2]), Some(SupplyCapExceeded)),
        (1, build_table(Series, (1, 10), &[(1, EDITION_PRIZE)]), Some(NotCollectionIssuer)),
        (0, build_table(Series, (1, 10), &stock), None),
        (0, build_editions(0, 8, 0), Some(SupplyCapExceeded)),
        (0, build_editions(0, 7, 0), None),
        (1, build_play(1, 1, (1, 10), 3), Some(UnknownTable)),
        (1, build_play(0, 1, (0, 10), 3), Some(AssetMismatch)),
        (1, build_play(0, 2, (1, 10), 3), Some(PriceMismatch)),
        (1, build_play(0, 1, (1, 10), ACCOUNT_COUNT), Some(UnknownAccount)),
        (4, build_play(0, 1, (1, 10), 3), Some(InsufficientBalance)),
        (1, build_play(0, 20, (1, 200), 3), None),
        (2, build_play(0, 11, (1, 110), 3), Some(SoldOut)),
        (2, build_play(0, 4, (1, 40), 3), None),
    ]);
    assert_eq!(fixture.get_item(0).owner, Owner::Table(TableId(0)));
    assert_eq!(get_holdings(&fixture), [440, 800, 960, 0]);
    fixture.apply_operations(&[(2, build_play(0, 6, (1, 60), 3))]);
    fixture.expect_failures([(2, build_play(0, 1, (1, 10), 3), Some(SoldOut))]);
    assert_eq!(get_holdings(&fixture), [500, 800, 900, 800]);
    assert_eq!(fixture.get_balance(3), LARGE_BALANCE + 20);
    for item in [0, EDITION + 9, EDITION + 10, EDITION + 11] {
        assert_eq!(fixture.get_item(item).owner, Owner::Account(AccountId(3)));
    }
}

#[test]
fn creator_cannot_withhold_a_prize_with_fixed_odds() {
    let mut fixture = create_market();
    fixture.expect_failures([
        (0, build_table(FixedOdds, (0, 1), &[(1, build_amount_prize(0, 1))]), Some(UnknownAsset)),
        (1, build_table(FixedOdds, (0, 1), &[(1, build_amount_prize(1, 1))]), Some(NotAssetIssuer)),
        (0, build_table(FixedOdds, (0, 0), &[(1, build_amount_prize(1, 600))]), None),
        (0, build_table(FixedOdds, (0, 0), &[(1, EDITION_PRIZE)]), None),
        (3, build_play(0, 3, (0, 0), 3), None),
        (3, build_play(0, 1, (0, 0), 3), Some(SupplyCapExceeded)),
        (3, build_play(1, 10, (0, 0), 3), None),
        (3, build_play(1, 1, (0, 0), 3), Some(SupplyCapExceeded)),
        (0, build_asset_mint(1, 201, 0), Some(SupplyCapExceeded)),
        (0, build_editions(0, 1, 0), Some(SupplyCapExceeded)),
        (0, build_table_closure(0), None),
    ]);
    fixture.parameters.max_state_bytes = 0;
    // The prize precedes the block's transactions.
    fixture.apply_operations(&[(3, build_asset_burn(1, 1_800))]);
    assert_eq!(fixture.get_item(EDITION + 11).owner, Owner::Account(AccountId(3)));
}

#[test]
fn closing_returns_only_what_the_last_plays_leave() {
    let mut fixture = create_market();
    let other_stock = [(1, TablePrize::Item(ItemId(0))), (10, EDITION_PRIZE)];
    fixture.expect_failures([
        (0, build_table(Series, (0, 0), &[(10, build_amount_prize(1, 100))]), None),
        (0, build_table(Series, (0, 0), &other_stock), None),
        (1, build_play(0, 3, (0, 0), 1), None),
        (0, build_table_closure(2), Some(UnknownTable)),
        (1, build_table_closure(0), Some(NotTableCreator)),
        (0, build_table_closure(0), None),
        (0, build_table_closure(0), Some(TableNotOpen)),
        (1, build_play(0, 1, (0, 0), 1), Some(TableNotOpen)),
        (0, build_table_closure(1), None),
    ]);
    assert_eq!(get_holdings(&fixture), [0, 1_000]);
    fixture.apply_operations(&[(0, build_editions(0, 10, 0))]);
    assert_eq!(get_holdings(&fixture), [700, 1_300]);
    assert_eq!(fixture.get_item(0).owner, Owner::Account(AccountId(0)));
    assert_eq!(fixture.ledger.get_table(TableId(0)).unwrap().status, TableStatus::Closed);
}

#[test]
fn play_fails_once_the_signed_stock_is_gone() {
    let mut fixture = create_market();
    let min_stock = Some(MinStock { outcome_index: 0, count: 3 });
    let play = Operation::from(MarketOperation::Play(PlayRequest {
        min_stock,
        ..build_play_request(0, 1, (0, 0), 1)
    }));
    fixture.apply_operations(&[
        (0, build_table(Series, (0, 0), &[(3, EDITION_PRIZE)])),
        (1, play.clone()),
        (2, play.clone()),
    ]);
    fixture.expect_failures([(1, play, Some(StockBelowMinimum))]);
}

/// Returns a state with a free series of two items, one blank and two amounts.
fn create_tied_series(version: u32) -> Fixture {
    let mut fixture = Fixture { version, ..create_market() };
    let [first, second] = [EDITION, EDITION + 1].map(|item| (1, TablePrize::Item(ItemId(item))));
    let outcomes = [first, (1, TablePrize::Nothing), (2, build_amount_prize(0, 1)), second];
    fixture.apply_operations(&[(1, build_table(Series, (0, 0), &outcomes))]);
    fixture
}

fn build_tied_play(named_index: u8, count: u32) -> Operation {
    let min_stock = Some(MinStock { outcome_index: MinStock::TIES_FLAG + named_index, count });
    MarketOperation::Play(PlayRequest { min_stock, ..build_play_request(0, 1, (0, 0), 2) }).into()
}

#[test]
fn bound_over_ties_fails_once_any_of_them_is_won() {
    let mut stocks = std::collections::BTreeSet::new();
    // Each height has another beacon.
    for delay in 0..40 {
        let mut fixture = create_tied_series(5);
        (0..delay).for_each(|_| drop(fixture.execute_block(&[])));
        fixture.apply_operations(&[(2, build_tied_play(0, 2))]);
        let failure = get_failure(fixture.execute_operations(&[(2, build_tied_play(0, 2))])[0]);
        let counts = fixture.ledger.get_table(TableId(0)).unwrap().remaining_counts;
        assert_eq!(failure, (counts[0] + counts[3] < 2).then_some(StockBelowMinimum));
        stocks.insert(counts);
    }
    assert_eq!(stocks.len(), 4, "an outcome was never won");
}

#[test]
fn bound_over_ties_counts_only_the_prizes_with_the_named_weight() {
    let cases =
        [(3, 2, true), (1, 2, true), (0, 3, false), (2, 2, true), (2, 3, false), (4, 1, false)];
    for (named_index, count, is_met) in cases {
        for version in [4, 5] {
            let failure = (!is_met || version == 4).then_some(StockBelowMinimum);
            create_tied_series(version).expect_failures([(
                2,
                build_tied_play(named_index, count),
                failure,
            )]);
        }
    }
}

#[test]
fn play_pays_for_its_settlement_and_its_possible_records() {
    let mut fixture = create_market();
    let outcomes =
        [(1, EDITION_PRIZE), (1, build_amount_prize(1, 1)), (1_000_000, TablePrize::Nothing)];
    fixture.apply_operations(&[(0, build_table(FixedOdds, (0, 0), &outcomes))]);
    let state_bytes = fixture.ledger.get_summary().state_bytes;
    let block = fixture.build_block(&[(3, build_play(0, 5, (0, 0), 3))]);
    let new_bytes = HOLDING_STATE_BYTES + 5 * ITEM_STATE_BYTES;
    assert_eq!(
        fixture.execute_block(&block).results.receipts[0].fee,
        Some(Amount(8 * FEE + new_bytes))
    );
    assert_eq!(fixture.ledger.get_summary().state_bytes, state_bytes + new_bytes);
    fixture.apply_operations(&[]);
    assert_eq!(fixture.ledger.get_summary().state_bytes, state_bytes + HOLDING_STATE_BYTES);
}

#[test]
fn rejects_malformed_tables_and_unbounded_settlements() {
    let item = TablePrize::Item(ItemId(4));
    let sources = Vec::from_iter((0..9).map(|asset| (1, build_amount_prize(asset, 1))));
    for (operation, expected) in [
        (build_table(Series, (0, 0), &[]), "the number of outcomes must be at least 1"),
        (build_table(Series, (0, 0), &[(1, EDITION_PRIZE); 65]), "the number of outcomes is 65"),
        (build_table(FixedOdds, (0, 0), &[(0, EDITION_PRIZE)]), "weight must be at least 1"),
        (build_table(Series, (0, 0), &[(2, item)]), "item 4 can be won only once"),
        (build_table(FixedOdds, (0, 0), &[(1, item)]), "item 4 can be won only once"),
        (build_table(Series, (0, 0), &sources), "the number of assets and collections"),
        (build_play(0, 0, (0, 0), 0), "count must be at least 1"),
        (build_play(0, 33, (0, 0), 0), "count is 33"),
    ] {
        let message = operation.check_form().unwrap_err().to_string();
        assert!(message.starts_with(expected), "{message}");
    }
    for operation in [build_play(0, 32, (0, 0), 0), build_table_closure(0)] {
        let group = GroupBuilder::new(0, operation).add_operation(0, build_play(0, 1, (0, 0), 0));
        assert_eq!(group.build().body.check_form(), Err(FormError::SettlementTooLarge));
    }
}

#[test]
fn proofs_of_one_play_stay_small_in_a_large_block() {
    let mut fixture = create_market();
    fixture
        .apply_operations(&[(0, build_table(Series, (0, 0), &[(20_000, TablePrize::Nothing); 4]))]);
    fixture.apply_operations(&vec![(1, build_play(0, 1, (0, 0), 1)); 20_000]);
    let (proof, roots) =
        (fixture.ledger.prove_pending_play(12_345).unwrap(), fixture.ledger.list_roots());
    let randomness = derive_randomness(fixture.ledger.get_height().get_next());
    assert_eq!(proof.verify_outcomes(&roots, 12_344, &randomness), Err(InvalidRecordProof));
    let mut false_proof = proof.clone();
    false_proof.table.leaf[0].remaining_counts[0] = 0;
    assert_eq!(false_proof.verify_outcomes(&roots, 12_345, &randomness), Err(InvalidRecordProof));
    fixture.apply_operations(&[]);
    let result = fixture.ledger.prove_settled_play(12_345).unwrap();
    let expected = vec![result.leaf[0].results[0].outcome_index];
    assert_eq!(proof.verify_outcomes(&roots, 12_345, &randomness), Ok(expected));
    assert!(get_encoded_size(&proof).max(get_encoded_size(&result)) < 600);
}

#[test]
fn relaunch_keeps_the_market_and_the_beacon_of_pending_plays() {
    let mut fixture = create_market();
    let outcomes = Vec::from_iter((1..=8).map(|amount| (9, build_amount_prize(1, amount))));
    fixture.apply_operations(&[
        (2, build_offer((OfferTarget::Item(ItemId(1)), 1), (1, 50), 99, None)),
        (1, build_market_listing(1, (1, 9), None, None)),
        (0, build_table(Series, (0, 0), &outcomes)),
        (0, build_table(FixedOdds, (0, 0), &outcomes)),
        (3, build_play(0, 32, (0, 0), 3)),
        (4, build_play(1, 32, (0, 0), 4)),
        (0, build_table_closure(0)),
    ]);
    let height = fixture.ledger.get_height().get_next();
    let beacon = api::BeaconResponse {
        height,
        signature: BlsSignature([0; _]),
        previous_signature: Vec::new(),
        randomness: derive_randomness(height),
        group_id: GroupId(0),
        group_public_key: BlsPublicKey([0; _]),
    };
    let mut successor = fixture.clone();
    // The second relaunch follows a chain without a block.
    for randomness in [beacon.randomness, dervanta_crypto::Hash::ZERO] {
        let beacon = PreviousBeacon {
            chain_id: CHAIN_ID,
            beacon: api::BeaconResponse { randomness, ..beacon.clone() },
        };
        let ledger =
            successor.ledger.create_successor(Some(&beacon), [], &fixture.parameters).unwrap();
        successor.ledger = restore_snapshot(&ledger);
    }
    fixture.apply_operations(&[]);
    successor.apply_operations(&[]);
    assert_eq!(successor.ledger.list_roots(), fixture.ledger.list_roots());
    assert_eq!(successor.get_item(1).listing, fixture.get_item(1).listing);
}

/// A table above the limit would fail `check_invariants`, so no node could load its snapshot.
#[test]
fn reference_counts_as_another_prize_source_than_the_equal_id() {
    let mut fixture = create_market();
    fixture.apply_operations(&vec![(0, build_royalty_collection(9, 0)); 7]);
    let too_many = "operation 1: the number of assets and collections among the prizes is 9; the \
                    maximum is 8";
    for (literal_count, expected) in [(7, Ok(())), (8, Err(too_many.to_owned()))] {
        // The first two prizes refer to the collection of operation 0.
        let ids = [0, 0].into_iter().chain(0..literal_count);
        let outcomes = Vec::from_iter(ids.map(|id| (1, TablePrize::Edition(CollectionId(id)))));
        let table = build_table(FixedOdds, (0, 0), &outcomes);
        let group = GroupBuilder::new(0, build_royalty_collection(9, 0));
        let transaction = group.add_entry(Cosigner::Account(AccountId(0)), table, 0b110).build();
        let result = transaction.body.check_form().map_err(|error| error.to_string());
        let failures = fixture.execute_transactions(&[transaction]).into_iter().map(get_failure);
        restore_snapshot(&fixture.ledger);
        assert!(failures.eq(expected.is_ok().then_some(None)));
        assert_eq!(result, expected);
    }
}
