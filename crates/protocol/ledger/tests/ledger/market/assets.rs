//! Minting, transfers, burning and the price of holdings.

use super::*;

#[test]
fn mints_transfers_and_burns_within_the_supply_cap() {
    let mut fixture = create_market();
    fixture.expect_failures([
        (0, build_asset_mint(0, 1, 0), Some(UnknownAsset)),
        (0, build_asset_mint(2, 1, 0), Some(UnknownAsset)),
        (1, build_asset_mint(1, 1, 1), Some(NotAssetIssuer)),
        (0, build_asset_mint(1, 2_001, 0), Some(SupplyCapExceeded)),
        (0, build_asset_mint(1, u64::MAX, 0), Some(SupplyCapExceeded)),
        (0, build_asset_mint(1, 1, ACCOUNT_COUNT), Some(UnknownAccount)),
        (1, build_asset_transfer(2, 0, 3), Some(UnknownAsset)),
        (1, build_asset_transfer(1, 1, ACCOUNT_COUNT), Some(UnknownAccount)),
        (1, build_asset_transfer(1, 1_001, 3), Some(InsufficientBalance)),
        (4, build_asset_transfer(1, 1, 3), Some(InsufficientBalance)),
        (4, build_asset_transfer(1, 0, 5), None),
        (1, build_asset_transfer(1, 500, 3), None),
        (2, build_asset_burn(0, 1), Some(UnknownAsset)),
        (2, build_asset_burn(1, 1_001), Some(InsufficientBalance)),
        (2, build_asset_burn(1, 1_000), None),
        (0, build_asset_mint(1, 3_000, 0), None),
    ]);
    let holdings = [0, 1, 2, 3, 4, 5].map(|account| fixture.get_holding(account, 1));
    assert_eq!(holdings, [Some(4_000), Some(500), Some(0), Some(500), None, None]);
    assert_eq!(fixture.ledger.get_asset(AssetId(1)).unwrap().supply, Amount(5_000));
}

#[test]
fn only_the_transaction_that_creates_a_holding_pays_for_it() {
    let mut fixture = create_market();
    let (full_fee, balance) = (FEE + HOLDING_STATE_BYTES, fixture.get_balance(1));
    let transfers = [full_fee - 1, full_fee, FEE].map(|max_fee| {
        set_max_fee(build_transaction(1, 2, 0, build_asset_transfer(1, 5, 3)), Some(max_fee))
    });
    let receipts = fixture.execute_block(&transfers).results.receipts;
    let results =
        receipts.iter().map(|receipt| (get_failure(receipt.outcome), receipt.fee.unwrap().0));
    assert_eq!(
        Vec::from_iter(results),
        [(Some(FeeBelowPrice), FEE), (None, full_fee), (None, FEE)]
    );
    assert_eq!(balance - fixture.get_balance(1), 2 * FEE + full_fee);
    assert_eq!(fixture.get_holding(3, 1), Some(10));
}

#[test]
fn new_holding_needs_coins_free_state_and_room_in_the_block() {
    let mut fixture = create_market();
    fixture.parameters.max_block_bytes = HOLDING_STATE_BYTES as u32;
    fixture.expect_failures([
        (2, build_transfer(0, fixture.get_balance(2) - 3 * FEE), None),
        (2, build_asset_transfer(1, 5, 3), Some(InsufficientFee)),
        (1, build_asset_transfer(1, 5, 3), None),
        (1, build_asset_transfer(1, 5, 4), Some(BlockLimitExceeded)),
    ]);
    fixture.parameters.max_state_bytes = fixture.ledger.get_summary().state_bytes;
    fixture.expect_failures([
        (1, build_asset_transfer(1, 5, 4), Some(StateFull)),
        (1, build_asset_transfer(1, 5, 3), None),
    ]);
}

#[test]
fn group_refers_to_its_new_asset_and_discards_it_after_a_failure() {
    let mut fixture = create_market();
    let (roots, issuer) = (fixture.ledger.list_roots(), Cosigner::Account(AccountId(3)));
    let build_group =
        || GroupBuilder::new(3, build_asset(None)).add_entry(issuer, build_asset_mint(0, 7, 4), 1);
    let receipt = fixture.execute_group(build_group().add_operation(3, build_asset_burn(1, 1)));
    assert_eq!(receipt.outcome, Outcome::Failed(InsufficientBalance));
    assert_eq!((fixture.ledger.list_roots(), fixture.get_holding(4, 2)), (roots, None));
    let receipt = fixture.execute_group(build_group());
    assert_eq!(receipt.outcome, Outcome::Applied(Created::Asset(AssetId(2))));
    assert_eq!(fixture.get_holding(4, 2), Some(7));
}

#[test]
fn market_is_malformed_before_version_4_and_in_format_1() {
    let prize = Prize::Asset { asset: AssetId(u32::MAX), amount: Amount(u64::MAX) };
    let draw = build_draw(1, 300, 9, &[Prize::Coins(Amount(1))]);
    let mut fixture = Fixture { version: 3, ..Fixture::new() };
    for operation in [
        build_asset(None),
        build_draw(1, 1, 9, &[prize]),
        add_draw_rules(draw, &[DrawRule::FixedOdds]),
    ] {
        assert_eq!(fixture.execute_operations(&[(0, operation.clone())]), []);
        let body = set_max_fee(build_transaction(0, 9, 0, operation), None).body;
        assert_eq!(body.check_form(), Err(FormError::MaxFeeRequired));
    }
    let body = build_transaction(0, 9, 0, build_draw(1, 300, 9, &[prize; MAX_PRIZE_COUNT])).body;
    assert!(body.check_form().unwrap_err().to_string().starts_with("the signed size"));
}
