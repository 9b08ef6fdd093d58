//! The first blocks after a state of protocol version 1.

use dervanta_ledger::LedgerBuilder;
use dervanta_types::*;

use crate::fixture::*;

const HEIGHT: Height = Height(9);
const PURCHASES: [Purchase; 1] = [Purchase { buyer: AccountId(1), ticket_count: 1 }];

/// Returns a state whose draws have `statuses`, one purchase, and more prizes than tickets.
fn create_fixture(statuses: &[DrawStatus], included_ids: &[TransactionId]) -> Fixture {
    let mut builder = LedgerBuilder::at_height(HEIGHT, BondTotals::default());
    let account = Account::new(get_public_key(), Amount(INITIAL_BALANCE));
    (0..ACCOUNT_COUNT).for_each(|_| builder.add_account(account));
    let Operation::CreateDraw(terms) =
        build_draw(5, 3, 99, &[Prize::Coins(Amount(7)); MAX_PRIZE_COUNT])
    else {
        unreachable!("build_draw returns CreateDraw");
    };
    for status in statuses {
        let draw = Draw {
            creator: AccountId(0),
            terms: (*terms).clone(),
            ticket_count: 1,
            purchase_count: 1,
            ticket_list_hash: TicketListFormat::Chain.hash_purchases(PURCHASES),
            status: status.clone(),
            ticket_list_format: TicketListFormat::Chain,
            status_height: Height(0),
            open_time_ms: 0,
            deposit: Amount(0),
            rules: Vec::new(),
        };
        builder.add_draw(draw, PURCHASES);
    }
    included_ids.iter().for_each(|&id| builder.add_included_id(id, HEIGHT.get_next()));
    let fixture =
        Fixture::from_builder(builder, Parameters { recent_draw_bytes: 0, ..build_parameters() });
    Fixture { ledger: restore_snapshot(&fixture.ledger), ..fixture }
}

#[test]
fn first_block_settles_closed_draws_sells_open_ones_and_ignores_replays() {
    let block = [0, 1]
        .map(|salt| set_max_fee(build_transaction(2, 10, salt, build_ticket_purchase(1, 1)), None));
    let statuses = [DrawStatus::Closed { closing_height: HEIGHT }, DrawStatus::Open];
    let mut fixture = create_fixture(&statuses, &[block[0].body.compute_id(&CHAIN_ID)]);
    assert_eq!(
        fixture.execute_transactions(&block),
        [Outcome::Applied(Created::Tickets { first_ticket: 1 })]
    );
    assert_eq!(fixture.get_balance(1), INITIAL_BALANCE + 7);
    assert_eq!(fixture.get_balance(0), INITIAL_BALANCE + 255 * 7 + 5);
    let draw = fixture.ledger.get_draw(DrawId(0)).unwrap();
    assert_eq!(draw.ticket_list_hash, TicketListFormat::Tree.hash_purchases(PURCHASES));
    assert_eq!(fixture.ledger.check_invariants(), Ok(()));
}

#[test]
fn finished_draws_are_reported_within_the_budget_before_they_leave_and_pay_nothing_again() {
    let winners = vec![Winner { ticket: 0, account: AccountId(1) }];
    let mut fixture = create_fixture(
        &vec![DrawStatus::Settled { closing_height: Height(3), winners }; 1_100],
        &[],
    );
    for expected_ids in [0..1_020, 1_020..1_100, 1_100..1_100] {
        let results = fixture.execute_block(&[]).results;
        assert!(
            results.finished_draws.iter().map(|record| record.draw_id.0).eq(expected_ids.clone())
        );
        for DrawRecord { draw, .. } in &results.finished_draws {
            assert_eq!(
                (draw.ticket_list_format, draw.status_height),
                (TicketListFormat::Chain, results.height)
            );
        }
        assert!(fixture.ledger.iter_draw_ids().map(|id| id.0).eq(expected_ids.start..1_100));
    }
    assert_eq!([0, 1].map(|account| fixture.get_balance(account)), [INITIAL_BALANCE; 2]);
}
