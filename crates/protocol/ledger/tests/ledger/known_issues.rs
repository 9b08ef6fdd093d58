//! Behaviour that only a new protocol version can correct. Each test is expected to fail.

use dervanta_ledger_fixture::market::*;
use dervanta_types::*;

use crate::fixture::*;

/// The record of each test expires at this height.
const EXPIRY_HEIGHT: u64 = 50;

/// Executes `operation` of `sender` at a timestamp of 100 s that the ledger holds as a jump, and
/// again after the fall to 3 s. Returns whether it has applied after it was refused as expired.
fn is_revived_by_fall(
    mut fixture: Fixture,
    (sender, operation): (u32, Operation),
    edit_transaction: fn(Transaction) -> Transaction,
) -> bool {
    let [during_step, after_fall] = [(100_000, 2000), (3000, 3000)].map(|(time_ms, closing_ms)| {
        let transaction = fixture.build_block(&[(sender, operation.clone())]).remove(0);
        let block =
            fixture.execute_deferred_block(time_ms, closing_ms, &[edit_transaction(transaction)]);
        block.results.receipts.first().map(|receipt| receipt.outcome)
    });
    // The transaction of an expired grant has no receipt.
    during_step.is_none_or(|outcome| outcome == Outcome::Failed(Failure::ExpiryTimePassed))
        && matches!(after_fall, Some(Outcome::Applied(_)))
}

#[test]
#[should_panic(expected = "known issue: a fall revives [\"listing\", \"offer\", \"grant\"]")]
fn known_issue_expired_records_apply_after_a_timestamp_fall() {
    let mut fixture = Fixture::new();
    let terms = build_grant_terms(&[(BudgetKind::COINS, 100)], &[1], EXPIRY_HEIGHT);
    fixture.apply_operations(&[
        (0, build_market_listing(0, (0, 10), Some(EXPIRY_HEIGHT), None)),
        (0, build_offer((OfferTarget::Item(ItemId(1)), 1), (0, 10), EXPIRY_HEIGHT, None)),
        (0, build_grant(terms, RecordVersion(0))),
    ]);
    let cases: [(_, _, fn(_) -> _); 3] = [
        ("listing", (1, build_market_purchase(0, 0, 10)), |held| held),
        ("offer", (1, build_acceptance(0, 1, 0, 10)), |held| held),
        ("grant", (0, build_transfer(1, 10)), |held| add_scoped_key(held, 0)),
    ];
    let revived_names = Vec::from_iter(cases.into_iter().filter_map(|(name, operation, edit)| {
        is_revived_by_fall(fixture.clone(), operation, edit).then_some(name)
    }));
    assert!(revived_names.is_empty(), "known issue: a fall revives {revived_names:?}");
}

#[test]
#[should_panic(expected = "known issue: expired grants count toward the limit")]
fn known_issue_expired_grants_block_a_new_one_after_a_pause() {
    let mut fixture = Fixture::new();
    let create_grant = |expiry_height| {
        (0, build_grant(build_grant_terms(&[], &[], expiry_height), RecordVersion(0)))
    };
    fixture.apply_operations(&vec![create_grant(EXPIRY_HEIGHT); MAX_LIVE_GRANT_COUNT as usize]);
    fixture.execute_deferred_block(100_000, 2000, &[]);
    let block = fixture.build_block(&[create_grant(200)]);
    let receipts = fixture.execute_deferred_block(101_000, 3000, &block).results.receipts;
    assert_ne!(
        receipts[0].outcome,
        Outcome::Failed(Failure::GrantLimitExceeded),
        "known issue: expired grants count toward the limit"
    );
}

/// Both move an item, and a later operation of the group can fail and undo that.
#[test]
#[should_panic(expected = "known issue: an item prize weighs less than a transfer of the item")]
fn known_issue_item_prizes_have_no_surcharge() {
    let measure_group = |prize_count, transfer_count| {
        let prizes = Vec::from_iter((0..prize_count).map(ItemId).map(Prize::Item));
        let group = GroupBuilder::new(0, build_draw(1, 300, 99, &prizes));
        let transfers = (0..transfer_count).map(|item| build_item_transfer(20 + item, 1));
        let group = transfers.fold(group, |group, transfer| group.add_operation(0, transfer));
        group.build().body.get_weight()
    };
    let (prize_weight, transfer_weight) = (measure_group(9, 1), measure_group(1, 9));
    assert!(
        prize_weight >= transfer_weight,
        "known issue: an item prize weighs less than a transfer of the item"
    );
}

#[test]
#[should_panic(expected = "known issue: grant IDs last for 2 whole years")]
fn known_issue_daily_grants_of_2_million_accounts_exhaust_the_ids() {
    let year_count = u64::from(MAX_GRANT_COUNT) / (2_000_000 * 365);
    assert!(year_count >= 100, "known issue: grant IDs last for {year_count} whole years");
}
