//! Expiries while the confirmed time is below the timestamp, in protocol versions 4 and 5.

use dervanta_ledger::Refusal;

use super::*;

const EXPIRY_HEIGHT: u64 = 50;
const EXPIRY_TIME_MS: u64 = EXPIRY_HEIGHT * ROUND_INTERVAL_MS;
/// A timestamp that the ledger holds as a jump.
const STEP_TIME_MS: u64 = 2 * EXPIRY_TIME_MS;

/// `None` stands for a no-op, and `Some(None)` for an applied transaction.
type Verdict = Option<Option<Failure>>;

/// Executes `operation` of `sender` in a block with these two times, with the key of any `grant`.
fn execute_at(
    fixture: &mut Fixture,
    (timestamp_ms, confirmed_time_ms): (u64, u64),
    (sender, operation, grant): (u32, Operation, Option<u32>),
) -> Verdict {
    let transaction = fixture.build_block(&[(sender, operation)]).remove(0);
    let transaction = grant.into_iter().fold(transaction, add_scoped_key);
    let block = fixture.execute_deferred_block(timestamp_ms, confirmed_time_ms, &[transaction]);
    assert_eq!(fixture.ledger.check_invariants(), Ok(()));
    block.results.receipts.first().map(|receipt| get_failure(receipt.outcome))
}

fn build_expiring_grant(expiry_height: u64) -> Operation {
    let terms = build_grant_terms(&[(BudgetKind::COINS, 100)], &[1], expiry_height);
    build_grant(terms, RecordVersion(0))
}

fn list_creations() -> [Operation; 3] {
    [
        build_market_listing(0, (0, 10), Some(EXPIRY_HEIGHT), None),
        build_offer((OfferTarget::Item(ItemId(1)), 1), (0, 10), EXPIRY_HEIGHT, None),
        build_expiring_grant(EXPIRY_HEIGHT),
    ]
}

fn create_records(version: u32) -> Fixture {
    let mut fixture = Fixture { version, ..Fixture::new() };
    fixture.apply_operations(&list_creations().map(|operation| (0, operation)));
    fixture
}

/// Returns the verdicts on a use of the listing, the offer and the grant, in a block with each of `times`.
fn use_records<const COUNT: usize>(
    version: u32,
    times: [(u64, u64); COUNT],
) -> [[Verdict; COUNT]; 3] {
    [
        (1, build_market_purchase(0, 0, 10), None),
        (1, build_acceptance(0, 1, 0, 10), None),
        (0, build_transfer(1, 10), Some(0)),
    ]
    .map(|usage| {
        let mut fixture = create_records(version);
        times.map(|times| execute_at(&mut fixture, times, usage.clone()))
    })
}

#[test]
fn records_are_only_suspended_until_a_timestamp_falls() {
    for (version, failure) in [(4, ExpiryTimePassed), (5, SalesSuspended)] {
        let sale = [Some(Some(failure)), Some(None)];
        let verdicts = use_records(version, [(STEP_TIME_MS, 2000), (3000, 3000)]);
        assert_eq!(verdicts, [sale, sale, [None, Some(None)]], "version {version}");
    }
}

#[test]
fn expiry_is_final_from_the_block_whose_confirmed_time_reaches_it() {
    let times = [(STEP_TIME_MS, EXPIRY_TIME_MS - 1), (STEP_TIME_MS + 1, EXPIRY_TIME_MS)];
    let sale = [SalesSuspended, ExpiryTimePassed].map(|failure| Some(Some(failure)));
    assert_eq!(use_records(5, times), [sale, sale, [None, None]]);
}

#[test]
fn creation_past_an_unconfirmed_expiry_fails_like_a_sale() {
    for (version, failure) in [(4, ExpiryTimePassed), (5, SalesSuspended)] {
        for operation in list_creations() {
            let mut fixture = Fixture { version, ..Fixture::new() };
            let verdict = execute_at(&mut fixture, (STEP_TIME_MS, 1000), (0, operation, None));
            assert_eq!(verdict, Some(Some(failure)));
        }
    }
}

#[test]
fn node_does_not_call_a_grant_invalid_by_its_clock_alone() {
    let fixture = create_records(5);
    let transaction = add_scoped_key(build_transaction(0, 9, 0, build_transfer(1, 10)), 0);
    let expected = Refusal::GrantPastExpiry { grant: GrantId(0), expiry_time_ms: EXPIRY_TIME_MS };
    assert_eq!(fixture.check_transaction(&transaction, STEP_TIME_MS), Err(expected));
}

/// Returns a state in which account 0 is at its limit. Grant 7 expires first, then grant 3, and no
/// other before `STEP_TIME_MS`. The last grant is one of account 1, and expires before all of them.
fn fill_grant_limit(version: u32) -> Fixture {
    let mut fixture = Fixture { version, ..Fixture::create_funded(build_parameters()) };
    let mut grants = vec![(0, build_expiring_grant(999)); MAX_LIVE_GRANT_COUNT as usize];
    grants[7].1 = build_expiring_grant(EXPIRY_HEIGHT);
    grants[3].1 = build_expiring_grant(EXPIRY_HEIGHT + 1);
    grants.push((1, build_expiring_grant(EXPIRY_HEIGHT - 1)));
    fixture.apply_operations(&grants);
    fixture
}

fn list_removed_grants(Fixture { ledger, .. }: &Fixture) -> Vec<u32> {
    (0..=MAX_LIVE_GRANT_COUNT).filter(|&id| ledger.get_grant(GrantId(id)).is_none()).collect()
}

#[test]
fn new_grant_replaces_the_first_expired_one_after_a_pause() {
    let mut fixture = fill_grant_limit(5);
    let creation = (0, build_expiring_grant(999), None);
    for (timestamp_ms, expected_failure, expected_ids) in [
        (EXPIRY_TIME_MS - 1, Some(GrantLimitExceeded), &[][..]),
        (STEP_TIME_MS, None, &[7]),
        (STEP_TIME_MS, None, &[3, 7]),
        (STEP_TIME_MS, Some(GrantLimitExceeded), &[3, 7]),
    ] {
        // The snapshot holds no index of the grants by account.
        fixture.ledger = restore_snapshot(&fixture.ledger);
        let verdict = execute_at(&mut fixture, (timestamp_ms, 2000), creation.clone());
        assert_eq!(verdict, Some(expected_failure));
        assert_eq!(list_removed_grants(&fixture), expected_ids);
        let live_count = fixture.ledger.get_account_grants(AccountId(0)).live_count;
        assert_eq!(live_count, MAX_LIVE_GRANT_COUNT);
    }
}

#[test]
fn expired_grants_count_toward_the_limit_in_version_4() {
    let mut fixture = fill_grant_limit(4);
    let verdict =
        execute_at(&mut fixture, (STEP_TIME_MS, 2000), (0, build_expiring_grant(999), None));
    assert_eq!(verdict, Some(Some(GrantLimitExceeded)));
}

#[test]
fn failed_group_replaces_no_grant() {
    let mut fixture = fill_grant_limit(5);
    let group = GroupBuilder::new(0, build_expiring_grant(999))
        .add_operation(0, build_transfer(u32::MAX, 1));
    let block = fixture.execute_deferred_block(STEP_TIME_MS, 2000, &[group.build()]);
    assert_eq!(get_failure(block.results.receipts[0].outcome), Some(UnknownAccount));
    assert!(list_removed_grants(&fixture).is_empty());
    let verdict =
        execute_at(&mut fixture, (STEP_TIME_MS, 3000), (0, build_expiring_grant(999), None));
    assert_eq!((verdict, list_removed_grants(&fixture)), (Some(None), vec![7]));
}

#[test]
fn ended_grant_frees_no_slot() {
    let mut fixture = Fixture::create_funded(build_parameters());
    fixture.apply_operations(&[
        (0, build_expiring_grant(EXPIRY_HEIGHT)),
        (0, MarketOperation::RevokeAllGrants.into()),
    ]);
    let version = fixture.ledger.get_account_grants(AccountId(0)).version;
    let creation = build_grant(build_grant_terms(&[], &[], 999), version);
    fixture.apply_operations(&vec![(0, creation.clone()); MAX_LIVE_GRANT_COUNT as usize]);
    let verdict = execute_at(&mut fixture, (STEP_TIME_MS, 3000), (0, creation, None));
    assert_eq!(verdict, Some(Some(GrantLimitExceeded)));
}
