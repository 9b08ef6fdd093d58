//! The state that ticket lists use, and who pays for it.

use dervanta_types::*;

use crate::fixture::*;

const PRIZE: Prize = Prize::Coins(Amount(1));

fn build_largest_draw() -> Operation {
    build_draw(0, u32::MAX, 999, &[PRIZE])
}

fn build_limited_draw() -> Operation {
    let Operation::CreateDraw(terms) = build_largest_draw() else { unreachable!() };
    Operation::CreateDrawWithRules { terms, rules: vec![DrawRule::AccountLimit(5)] }
}

#[test]
fn unsold_tickets_block_no_large_draw() {
    let mut fixture = Fixture::create_funded(Parameters::default());
    fixture.execute_operations(&vec![(0, build_limited_draw()); 5_000]);
    let purchases = Vec::from_iter((0..5_000).map(|id| (1, build_ticket_purchase(id, 1))));
    let expected = Outcome::Applied(Created::Tickets { first_ticket: 0 });
    assert_eq!(fixture.execute_operations(&purchases), [expected; 5_000]);
    assert_eq!(fixture.ledger.get_summary().prices, fixture.parameters.get_base_prices());
}

#[test]
fn creator_parts_with_only_its_prizes_and_at_most_its_max_fee() {
    let mut fixture = Fixture::create_funded(Parameters::default());
    let creation = set_max_fee(build_transaction(0, 1, 0, build_largest_draw()), Some(2_000));
    let receipt = fixture.execute_block(&[creation]).results.receipts.remove(0);
    assert_eq!(receipt.outcome, Outcome::Applied(Created::Draw(DrawId(0))));
    assert_eq!(receipt.fee, Some(Amount(541)));
    assert_eq!(fixture.get_balance(0), LARGE_BALANCE - 541 - 1);
}

#[test]
fn purchase_burns_the_price_of_its_entry_unless_it_fails() {
    let mut fixture = Fixture::create_funded(Parameters::default());
    fixture.execute_operations(&[(0, build_largest_draw()), (0, build_limited_draw())]);
    for (draw, ticket_count, expected_bytes) in [(0, 1_000, 10), (1, 5, 34), (1, 1, 0), (2, 1, 0)] {
        let (previous, balance) = (fixture.ledger.get_summary(), fixture.get_balance(1));
        fixture.execute_operations(&[(1, build_ticket_purchase(draw, ticket_count))]);
        let summary = fixture.ledger.get_summary();
        assert_eq!(summary.state_bytes - previous.state_bytes, expected_bytes, "draw {draw}");
        assert_eq!(summary.burned.0 - previous.burned.0, expected_bytes, "draw {draw}");
        assert_eq!(balance - fixture.get_balance(1), 1 + expected_bytes, "draw {draw}");
    }
}

#[test]
fn purchase_in_a_draw_of_its_own_transaction_pays_for_the_account_limit() {
    // The purchase names the new draw by a reference to operation 0, or by its predicted ID.
    for (draw, reference_mask) in [(0, 1), (1, 0)] {
        let mut fixture = Fixture::create_funded(Parameters::default());
        fixture.execute_operations(&[(0, build_largest_draw())]);
        let previous = fixture.ledger.get_summary();
        let (buyer, purchase) = (Cosigner::Account(AccountId(1)), build_ticket_purchase(draw, 1));
        let group =
            GroupBuilder::new(0, build_limited_draw()).add_entry(buyer, purchase, reference_mask);
        fixture.execute_group(group);
        assert_eq!(fixture.ledger.get_summary().burned.0 - previous.burned.0, 604 + 34);
    }
}

#[test]
fn purchases_use_an_eighth_beyond_a_full_state_and_no_limit_of_the_block() {
    let mut fixture = Fixture::create_funded(build_parameters());
    fixture.execute_operations(&[(0, build_largest_draw())]);
    let state_bytes = fixture.ledger.get_summary().state_bytes;
    (fixture.parameters.max_state_bytes, fixture.parameters.max_block_bytes) = (state_bytes, 100);
    let outcomes = fixture.execute_operations(&vec![(1, build_ticket_purchase(0, 1)); 100]);
    let sale_count =
        outcomes.iter().position(|&outcome| outcome == Outcome::Failed(Failure::StateFull));
    assert_eq!(sale_count, Some((state_bytes / 8 / PURCHASE_STATE_BYTES) as usize));
}

#[test]
fn upgrade_and_relaunch_return_each_deposit_once() {
    for state_byte_price in [0, 1].map(Amount) {
        let parameters = Parameters { state_byte_price, ..build_parameters() };
        let [mut upgraded, mut expected] = [3, 4].map(|version| {
            let mut fixture = Fixture { version, ..Fixture::create_funded(parameters.clone()) };
            fixture.execute_operations(&[
                (0, build_largest_draw()),
                (0, build_draw(0, 1, 999, &[PRIZE])),
            ]);
            fixture.execute_operations(&[0, 1].map(|draw| (1, build_ticket_purchase(draw, 1))));
            fixture
        });
        let deposits = expected.get_balance(0) - upgraded.get_balance(0);
        assert_eq!(deposits, 100_000_010 * state_byte_price.0);
        let describe_ledger = |ledger: &dervanta_ledger::Ledger| {
            let LedgerSummary { draws, state_bytes, .. } = ledger.get_summary();
            (ledger.get_account(AccountId(0)), draws, state_bytes)
        };
        let [successor, expected_successor] = [&upgraded, &expected]
            .map(|fixture| fixture.ledger.create_successor(None, [], &parameters).unwrap());
        assert_eq!(describe_ledger(&successor), describe_ledger(&expected_successor));

        upgraded.version = 4;
        for timestamp_ms in [3_000, 999_000, 1_000_000] {
            upgraded.ledger = restore_snapshot(&upgraded.ledger);
            upgraded.execute_block_at(timestamp_ms, &[]);
            expected.execute_block_at(timestamp_ms, &[]);
            assert_eq!(describe_ledger(&upgraded.ledger), describe_ledger(&expected.ledger));
        }
        assert!(upgraded.ledger.get_draw(DrawId(0)).unwrap().is_finished());
    }
}
