//! Listings with terms, offers, and the royalty rule of groups.

use super::*;

const COLLECTION: OfferTarget = OfferTarget::Collection(CollectionId(0));

#[test]
fn divides_the_price_of_a_listing_in_its_asset() {
    let mut fixture = create_market();
    let list_item =
        |asset, expiry, commission| build_market_listing(EDITION, (asset, 200), expiry, commission);
    fixture.expect_failures([
        (2, list_item(1, None, None), Some(NotItemOwner)),
        (1, list_item(2, None, None), Some(UnknownAsset)),
        (1, list_item(1, Some(2), None), Some(ExpiryTimePassed)),
        (1, list_item(1, None, build_commission(ACCOUNT_COUNT, 1)), Some(UnknownAccount)),
        (1, list_item(1, None, build_commission(3, 900_001)), Some(CommissionTooHigh)),
        (2, build_market_purchase(EDITION, 1, 200), Some(ItemNotListed)),
        (1, list_item(1, Some(3), build_commission(3, 25_000)), None),
        (2, Operation::BuyItem { item: ItemId(EDITION), price: Amount(200) }, Some(ItemNotListed)),
        (2, build_market_purchase(EDITION, 0, 200), Some(AssetMismatch)),
        (2, build_market_purchase(EDITION, 1, 199), Some(PriceMismatch)),
        (4, build_market_purchase(EDITION, 1, 200), Some(InsufficientBalance)),
        (2, build_market_purchase(EDITION, 1, 200), None),
        (0, build_market_purchase(EDITION, 1, 200), Some(ItemNotListed)),
        (5, build_listing(5, 9), None),
        (2, build_market_purchase(5, 0, 9), None),
    ]);
    assert_eq!(get_holdings(&fixture), [1_020, 1_175, 800, 5]);
    assert_eq!(fixture.get_item(EDITION).owner, Owner::Account(AccountId(2)));
}

#[test]
fn listing_ends_with_its_expiry_a_cancellation_a_plain_listing_or_a_transfer() {
    let mut fixture = create_market();
    let items = [3, 4, 5, 6];
    let state_bytes = fixture.ledger.get_summary().state_bytes;
    fixture.apply_operations(
        &items.map(|item| (item, build_market_listing(item.into(), (1, 9), Some(3), None))),
    );
    fixture.expect_failures([
        (2, build_market_purchase(3, 1, 9), Some(ExpiryTimePassed)),
        (4, Operation::CancelListing { item: ItemId(4) }, None),
        (5, build_listing(5, 9), None),
        (6, build_item_transfer(6, 6), None),
    ]);
    assert_eq!(
        items.map(|item| fixture.get_item(item.into()).listing.is_some()),
        [true, false, false, false]
    );
    assert_eq!(fixture.ledger.get_summary().state_bytes, state_bytes + LISTING_STATE_BYTES);
}

#[test]
fn operations_that_give_up_an_item_need_its_version() {
    let mut fixture = create_market();
    let operations = [
        build_market_listing(1, (1, 9), None, None),
        build_acceptance(0, 1, 1, 9),
        build_table(TableKind::Series, (0, 1), &[(1, TablePrize::Item(ItemId(1)))]),
    ];
    let outcomes = fixture
        .execute_transactions(&operations.map(|operation| build_transaction(1, 2, 0, operation)));
    assert_eq!(outcomes, [Outcome::Failed(PreconditionRequired); 3]);
}

#[test]
fn collection_offer_buys_items_that_were_minted_before_it() {
    let mut fixture = create_market();
    let bid_on = |target, commission| build_offer(target, (1, 200), 9, commission);
    fixture.expect_failures([
        (2, bid_on((OfferTarget::Item(ItemId(99)), 1), None), Some(UnknownItem)),
        (2, bid_on((OfferTarget::Collection(CollectionId(1)), 1), None), Some(UnknownCollection)),
        (2, build_offer((COLLECTION, 1), (2, 0), 9, None), Some(UnknownAsset)),
        (2, build_offer((COLLECTION, 1), (1, 0), 2, None), Some(ExpiryTimePassed)),
        (2, bid_on((COLLECTION, 1), build_commission(3, 900_001)), Some(CommissionTooHigh)),
        (2, build_offer((COLLECTION, 2), (1, 1 << 63), 9, None), Some(InsufficientBalance)),
        (2, bid_on((COLLECTION, 2), build_commission(3, 25_000)), None),
        (0, build_editions(0, 1, 0), None),
        (0, build_acceptance(0, EDITION + 2, 1, 195), Some(ItemNotCovered)),
        (1, build_acceptance(0, 1, 1, 195), Some(ItemNotCovered)),
        (0, build_acceptance(0, EDITION, 1, 195), Some(NotItemOwner)),
        (1, build_acceptance(0, EDITION, 0, 175), Some(AssetMismatch)),
        (1, build_acceptance(0, EDITION, 1, 180), Some(PriceMismatch)),
        (1, build_acceptance(0, EDITION, 1, 175), None),
        (1, build_acceptance(0, EDITION + 1, 1, 175), None),
        (2, build_acceptance(0, EDITION, 1, 175), Some(UnknownOffer)),
        (2, build_offer_cancellation(0), Some(UnknownOffer)),
    ]);
    assert_eq!(get_holdings(&fixture), [1_040, 1_350, 600, 10]);
    assert_eq!(fixture.get_item(EDITION + 1).owner, Owner::Account(AccountId(2)));
}

#[test]
fn refunds_an_offer_at_its_cancellation_or_confirmed_expiry() {
    let mut fixture = create_market();
    fixture.apply_operations(
        &[0, 2].map(|bidder| (bidder, build_offer((COLLECTION, 3), (1, 100), 9, None))),
    );
    fixture.expect_failures([
        (1, build_acceptance(0, EDITION, 1, 90), None),
        (1, build_offer_cancellation(0), Some(NotBidder)),
        (0, build_offer_cancellation(0), None),
    ]);
    let block = fixture.build_block(&[(1, build_acceptance(1, EDITION + 1, 1, 90))]);
    let receipts = fixture.execute_deferred_block(9_000, 4_000, &block).results.receipts;
    assert_eq!(receipts[0].outcome, Outcome::Failed(SalesSuspended));
    assert_eq!(get_holdings(&fixture), [910, 1_090, 700]);
    fixture.execute_block_at(9_000, &[]);
    assert_eq!(get_holdings(&fixture), [910, 1_090, 1_000]);
    assert_eq!(fixture.ledger.get_offer(OfferId(1)), None);
}

#[test]
fn refunds_expired_offers_within_a_budget_and_in_order_of_expiry() {
    let mut fixture = create_market();
    let expiries = [4].into_iter().chain([3; 16_384]);
    fixture.apply_operations(&Vec::from_iter(
        expiries.map(|height| (2, build_offer((COLLECTION, 1), (0, 10), height, None))),
    ));
    let balance = fixture.get_balance(2);
    fixture.execute_block_at(4_000, &[]);
    assert_eq!(fixture.get_balance(2), balance + 163_840);
    fixture.expect_failures([(1, build_acceptance(0, EDITION, 0, 9), Some(ExpiryTimePassed))]);
    assert_eq!(fixture.get_balance(2), balance + 163_850);
}

#[test]
fn group_cannot_pay_for_an_item_with_a_royalty_in_another_way() {
    let mut fixture = create_market();
    let winning_card = build_table(TableKind::Series, (0, 0), &[(1, build_amount_prize(1, 500))]);
    fixture.apply_operations(&[
        (2, build_offer((COLLECTION, 1), (1, 0), 99, None)),
        (2, build_offer((OfferTarget::Item(ItemId(1)), 1), (0, 500), 99, None)),
        (5, build_market_listing(5, (0, 500), None, build_commission(1, MAX_SHARE_PPM))),
        (1, build_table(TableKind::FixedOdds, (0, 500), &[(1, TablePrize::Nothing)])),
        (2, winning_card.clone()),
    ]);
    let item_card =
        build_table(TableKind::Series, (1, 500), &[(1, TablePrize::Item(ItemId(EDITION)))]);
    let gift = (1, build_item_transfer(EDITION, 2));
    for steps in [
        vec![gift.clone(), (2, build_asset_transfer(1, 500, 1))],
        vec![gift.clone(), (0, build_asset_mint(1, 500, 1))],
        vec![gift.clone(), (1, build_acceptance(1, 1, 0, 500))],
        vec![gift.clone(), (2, build_market_purchase(5, 0, 500))],
        vec![gift.clone(), (2, build_play(0, 1, (0, 500), 2))],
        vec![gift.clone(), (2, build_play(1, 1, (0, 0), 1))],
        vec![gift, (2, winning_card), (1, build_play(2, 1, (0, 0), 1))],
        vec![(1, item_card), (2, build_play(2, 1, (1, 500), 2))],
        vec![(1, build_acceptance(0, EDITION, 1, 0)), (1, build_acceptance(1, 1, 0, 500))],
        vec![
            (1, build_market_listing(EDITION, (1, 0), None, None)),
            (2, build_market_purchase(EDITION, 1, 0)),
            (2, build_market_purchase(5, 0, 500)),
        ],
    ] {
        let group = GroupBuilder::new(steps[0].0, steps[0].1.clone());
        let group = steps[1..]
            .iter()
            .fold(group, |group, step| group.add_operation(step.0, step.1.clone()));
        assert_eq!(
            fixture.execute_group(group).outcome,
            Outcome::Failed(RoyaltyBypassed),
            "{steps:?}"
        );
    }
    let listing = build_market_listing(EDITION, (1, 100), None, build_commission(3, 50_000));
    let sale =
        GroupBuilder::new(1, listing).add_operation(2, build_market_purchase(EDITION, 1, 100));
    assert_eq!(fixture.execute_group(sale).outcome, APPLIED);
}

/// Nobody else can buy a listing in an asset that only its seller holds.
#[test]
fn earlier_listing_is_private_if_the_group_supplies_its_asset() {
    let mut fixture = create_market();
    fixture.apply_operations(&[
        (1, build_asset(None)),
        (1, build_asset_mint(2, 1, 1)),
        (1, build_market_listing(EDITION, (2, 1), None, None)),
        (1, build_market_listing(EDITION + 1, (1, 1), None, None)),
        (1, build_listing(1, 500)),
        (2, build_market_listing(2, (2, 1), None, None)),
    ]);
    let mut execute_steps = |steps: &[(u32, Operation)]| {
        let payment = GroupBuilder::new(2, build_market_purchase(1, 0, 500));
        let group =
            steps.iter().fold(payment, |group, step| group.add_operation(step.0, step.1.clone()));
        get_failure(fixture.execute_group(group).outcome)
    };
    for supply in
        [build_asset_mint(2, 1, 2), build_asset_transfer(2, 1, 2), build_market_purchase(2, 2, 1)]
    {
        let steps = [(1, supply), (2, build_market_purchase(EDITION, 2, 1))];
        assert_eq!(execute_steps(&steps), Some(RoyaltyBypassed), "{steps:?}");
    }
    assert_eq!(execute_steps(&[(2, build_market_purchase(EDITION + 1, 1, 1))]), None);
}
