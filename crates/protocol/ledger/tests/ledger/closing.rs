//! The closing budgets, and the draws that wait for them.

use dervanta_types::*;

use crate::fixture::*;

/// Number of draws with `MAX_PRIZE_COUNT` prizes and at most one purchase that exhaust a budget.
const DRAWS_PER_BUDGET: u64 = 1_020;
const LARGE_PRIZES: [Prize; MAX_PRIZE_COUNT] = [Prize::Coins(Amount(1)); MAX_PRIZE_COUNT];
const SMALL_PRIZES: [Prize; 1] = [Prize::Coins(Amount(100))];
const LARGE_CAP: u32 = MAX_PRIZE_COUNT as u32;
const DISTANT_HEIGHT: u64 = 1_000;

fn create_funded_fixture() -> Fixture {
    Fixture::create_funded(build_parameters())
}

/// Returns the creation of `draw_count` large draws that sell no ticket.
fn build_timed_draws(draw_count: u64, close_height: u64) -> Vec<(u32, Operation)> {
    vec![(0, build_draw(1, LARGE_CAP, close_height, &LARGE_PRIZES)); draw_count as usize]
}

/// Returns the creation of the large draws `ids`, each followed by one purchase of all tickets.
fn build_sold_out_draws(ids: std::ops::Range<u64>) -> Vec<(u32, Operation)> {
    let creation = (0, build_draw(1, LARGE_CAP, DISTANT_HEIGHT, &LARGE_PRIZES));
    ids.flat_map(|id| [creation.clone(), (1, build_ticket_purchase(id, LARGE_CAP))]).collect()
}

fn list_closed_draws(fixture: &Fixture) -> Vec<u64> {
    fixture.ledger.iter_closed_draws().map(|id| id.0).collect()
}

#[test]
fn closes_10_000_small_draws_of_each_kind_in_one_block() {
    let mut fixture = create_funded_fixture();
    let prizes = [Prize::Coins(Amount(1)); 10];
    let build_sale = |id: u64| {
        let ticket_cap = 12 + id as u32 % 2;
        let purchases = (1..=3).map(move |buyer| (buyer, build_ticket_purchase(id, 4)));
        ((0, build_draw(1, ticket_cap, 2, &prizes)), purchases)
    };
    let (creations, purchases): (Vec<_>, Vec<_>) = (0..20_000).map(build_sale).unzip();
    fixture.execute_operations(&creations);
    fixture.execute_operations(&Vec::from_iter(purchases.into_iter().flatten()));
    assert_eq!(list_closed_draws(&fixture), Vec::from_iter(0..20_000));
}

#[test]
fn closes_due_draws_by_close_time_and_id_within_the_budget() {
    let mut fixture = create_funded_fixture();
    fixture.execute_operations(&[build_timed_draws(1, 3), build_timed_draws(2_100, 2)].concat());
    fixture.execute_block(&[]);
    assert_eq!(list_closed_draws(&fixture), Vec::from_iter(1..=1_021));
    let settled_draws = fixture.execute_block(&[]).results.settled_draws;
    assert!(settled_draws.iter().map(|settled| settled.draw.0).eq(1..=1_021));
    assert_eq!(list_closed_draws(&fixture), Vec::from_iter(1_022..=2_042));
    fixture.execute_block(&[]);
    assert_eq!(list_closed_draws(&fixture), Vec::from_iter([0].into_iter().chain(2_043..=2_100)));
}

#[test]
fn waiting_draw_sells_nothing_and_uses_the_beacon_after_its_closing_block() {
    let mut fixture = create_funded_fixture();
    let total_coins = fixture.ledger.compute_total_coins();
    let (empty_id, id) = (2 * DRAWS_PER_BUDGET + 2, 2 * DRAWS_PER_BUDGET + 3);
    let mut creations = build_timed_draws(id, 2);
    creations.push((0, build_draw(1, 1_000_000, 2, &SMALL_PRIZES)));
    fixture.execute_operations(&creations);
    fixture.execute_operations(&[(3, build_ticket_purchase(id, 999_999))]);

    let outcomes = fixture.execute_operations(&[
        (4, build_ticket_purchase(id, 1)),
        (0, Operation::CancelDraw { draw: DrawId(empty_id) }),
        (5, build_draw(1, 1, DISTANT_HEIGHT, &SMALL_PRIZES)),
    ]);
    let not_open = Outcome::Failed(Failure::DrawNotOpen);
    assert_eq!(outcomes, [not_open, not_open, Outcome::Applied(Created::Draw(DrawId(id + 1)))]);
    assert_eq!(fixture.get_status(id), DrawStatus::Open);
    assert_eq!(fixture.ledger.compute_total_coins(), total_coins);

    assert_eq!(fixture.execute_operations(&[(4, build_ticket_purchase(id, 1))]), [not_open]);
    assert_eq!(fixture.get_status(id), DrawStatus::Closed { closing_height: Height(4) });
    fixture.execute_block(&[]);
    let purchases = [Purchase { buyer: AccountId(3), ticket_count: 999_999 }];
    let winners = select_winners(&derive_randomness(Height(5)), DrawId(id), &purchases, 1);
    assert_eq!(fixture.get_status(id), DrawStatus::Settled { closing_height: Height(4), winners });
    assert_eq!(fixture.ledger.compute_total_coins(), total_coins);
}

#[test]
fn sold_out_draws_wait_in_order_of_id_and_precede_later_ones() {
    let mut fixture = create_funded_fixture();
    let mut operations = build_sold_out_draws(0..1_100);
    operations.push((2, build_ticket_purchase(1_099, 1)));
    let outcomes = fixture.execute_operations(&operations);
    assert_eq!(outcomes.last(), Some(&Outcome::Failed(Failure::SoldOut)));
    assert_eq!(list_closed_draws(&fixture), Vec::from_iter(0..DRAWS_PER_BUDGET));
    assert_eq!(fixture.get_status(1_099), DrawStatus::Open);

    fixture.execute_operations(&build_sold_out_draws(1_100..2_200));
    assert_eq!(list_closed_draws(&fixture), Vec::from_iter(DRAWS_PER_BUDGET..2 * DRAWS_PER_BUDGET));
}

#[test]
fn exhausted_budget_does_not_delay_the_other_kind_of_draw() {
    let mut fixture = create_funded_fixture();
    fixture.execute_operations(&[(0, build_draw(1, 5, 2, &SMALL_PRIZES))]);
    fixture.execute_operations(&build_sold_out_draws(1..1_100));
    assert_eq!(fixture.get_status(0), DrawStatus::Closed { closing_height: Height(2) });

    let mut fixture = create_funded_fixture();
    fixture.execute_operations(&build_timed_draws(2_100, 2));
    fixture.execute_block(&[]);
    fixture.execute_operations(&build_sold_out_draws(2_100..2_101));
    assert_eq!(fixture.get_status(2_100), DrawStatus::Closed { closing_height: Height(3) });
    assert_eq!(fixture.get_status(2_099), DrawStatus::Open);
}

#[test]
fn snapshot_restores_both_queues() {
    let mut fixture = create_funded_fixture();
    fixture.execute_operations(&build_timed_draws(1_100, 2));
    fixture.execute_operations(&build_sold_out_draws(1_100..2_200));
    assert_eq!([1_099, 2_199].map(|id| fixture.get_status(id)), [const { DrawStatus::Open }; 2]);

    let mut restored = Fixture { ledger: restore_snapshot(&fixture.ledger), ..fixture.clone() };
    let purchase = [build_transaction(1, 9, 0, build_ticket_purchase(1_099, 1))];
    for _ in 0..2 {
        assert_eq!(restored.execute_block(&purchase), fixture.execute_block(&purchase));
        assert_eq!(restored.ledger.get_summary(), fixture.ledger.get_summary());
    }
    assert!(matches!(restored.get_status(2_199), DrawStatus::Settled { .. }));
    restored.ledger.check_invariants().unwrap();
}

#[test]
fn cancellations_beyond_their_budget_fail_until_the_next_block() {
    let mut fixture = create_funded_fixture();
    fixture.execute_operations(&build_timed_draws(DRAWS_PER_BUDGET + 2, DISTANT_HEIGHT));
    let cancellations: Vec<_> = (0..DRAWS_PER_BUDGET + 2)
        .map(|id| (0, Operation::CancelDraw { draw: DrawId(id) }))
        .collect();
    let outcomes = fixture.execute_operations(&cancellations);
    assert!(outcomes.ends_with(&[APPLIED, Outcome::Failed(Failure::BlockLimitExceeded)]));
    assert_eq!(fixture.execute_operations(&cancellations).last(), Some(&APPLIED));
}

fn build_costly_draw(close_height: u64) -> Operation {
    let Operation::CreateDraw(terms) = build_draw(0, 12_000, close_height, &[]) else {
        unreachable!()
    };
    let tier = PrizeTier { winner_count: 12_000, amount: Amount(0), revenue_share_ppm: 0 };
    Operation::CreateDrawWithRules { terms, rules: vec![DrawRule::PrizeTier(tier)] }
}

#[test]
fn backlog_of_other_creators_does_not_delay_a_draw() {
    const BACKLOG_LENGTH: u64 = 360;
    for (creator_count, is_sold_out) in [(1, true), (1, false), (18, true), (18, false)] {
        let mut fixture = create_funded_fixture();
        let backlog = (0..BACKLOG_LENGTH).flat_map(|id| {
            let purchase = build_ticket_purchase(id, if is_sold_out { 12_000 } else { 1 });
            [(1 + id as u32 % creator_count, build_costly_draw(2)), (1, purchase)]
        });
        fixture.execute_operations(&Vec::from_iter(backlog));
        fixture.execute_operations(&[(0, build_draw(1, 2, 3, &SMALL_PRIZES))]);
        fixture.ledger = restore_snapshot(&fixture.ledger);
        fixture.execute_operations(&[(
            1,
            build_ticket_purchase(BACKLOG_LENGTH, 1 + u32::from(is_sold_out)),
        )]);
        assert!(list_closed_draws(&fixture).contains(&BACKLOG_LENGTH), "{creator_count} creators");
        assert_eq!(fixture.get_status(BACKLOG_LENGTH - 1), DrawStatus::Open);
    }
}

#[test]
fn creators_share_the_second_half_of_a_budget_equally() {
    let mut fixture = create_funded_fixture();
    let creations = (0..300).map(|id| (id / 100, build_costly_draw(2)));
    fixture.execute_operations(&Vec::from_iter(creations));
    fixture.execute_block(&[]);
    let expected_ids = (0..15).chain(100..104).chain(200..203);
    assert_eq!(list_closed_draws(&fixture), Vec::from_iter(expected_ids));
}
