//! The price and the limits of new state, and the records that leave it.

use dervanta_types::*;

use crate::fixture::*;

const FREE_PRIZE: Prize = Prize::Coins(Amount(0));

fn get_state_bytes(fixture: &Fixture) -> u64 {
    fixture.ledger.get_summary().state_bytes
}

#[test]
fn draws_with_free_prizes_burn_a_bond_for_each_gibibyte_and_are_limited_in_each_block() {
    let parameters = Parameters::default();
    let (max_block_bytes, bond) = (u64::from(parameters.max_block_bytes), parameters.bond);
    let mut fixture = Fixture::create_funded(parameters);
    let initial_bytes = get_state_bytes(&fixture);
    let creation = (FEE_RECIPIENT, build_draw(0, 256, 2, &[FREE_PRIZE; MAX_PRIZE_COUNT]));
    let outcomes = fixture.execute_operations(&vec![creation; 6_500]);
    assert_eq!(outcomes.last(), Some(&Outcome::Failed(Failure::BlockLimitExceeded)));

    let burned = fixture.ledger.get_summary().burned;
    let created_bytes = get_state_bytes(&fixture) - initial_bytes;
    assert!((max_block_bytes - 7_000..=max_block_bytes).contains(&created_bytes));
    assert!(burned.0 << 30 >= bond.0 * created_bytes, "{burned} for {created_bytes} bytes");

    (0..12).for_each(|_| drop(fixture.execute_block(&[])));
    let recent_bytes = u64::from(fixture.parameters.recent_draw_bytes);
    assert!(get_state_bytes(&fixture) <= initial_bytes + recent_bytes);
}

#[test]
fn full_state_refuses_creation_and_still_serves_purchases_and_trades() {
    let parameters =
        Parameters { state_byte_price: Amount(1), max_state_bytes: 20_000, ..build_parameters() };
    let mut fixture = Fixture::create_funded(parameters);
    fixture.execute_operations(&[(0, build_draw(1, 200, 999, &[FREE_PRIZE]))]);
    fixture.execute_operations(&vec![(3, build_ticket_purchase(0, 1)); 100]);
    let mint = (1, Operation::MintItem { name: String::new() });
    let state_full = Outcome::Failed(Failure::StateFull);
    let mut prices = vec![fixture.ledger.get_summary().prices.state_byte.0];
    while !fixture.execute_operations(&vec![mint.clone(); 100]).contains(&state_full) {
        prices.push(fixture.ledger.get_summary().prices.state_byte.0);
    }
    assert_eq!(prices, [1, 2, 4, 9, 34, 8_264]);

    let state_bytes = get_state_bytes(&fixture);
    let long_lived = build_transaction(0, 9_999, 0, build_transfer(1, 1));
    assert_eq!(fixture.execute_transactions(&[long_lived]), []);
    let mut operations = vec![
        (0, Operation::CreateAccount { public_key: get_public_key(), amount: Amount(1) }),
        (0, build_draw(1, 1, 999, &[FREE_PRIZE])),
        (0, build_listing(0, 5)),
        (2, Operation::BuyItem { item: ItemId(0), price: Amount(5) }),
    ];
    operations.extend(vec![(3, build_ticket_purchase(0, 1)); 99]);
    let outcomes = fixture.execute_operations(&operations);
    assert_eq!(outcomes[..2], [state_full; 2]);
    assert!(outcomes[2..].iter().all(|outcome| matches!(outcome, Outcome::Applied(_))));
    assert_eq!(get_state_bytes(&fixture), state_bytes + 99 * PURCHASE_STATE_BYTES);

    // 31 items offset the purchases, and one more makes room.
    let burns = (1..=32)
        .map(|item| (item as u32 % ACCOUNT_COUNT, Operation::BurnItem { item: ItemId(item) }));
    let outcomes = fixture.execute_operations(&Vec::from_iter(burns.chain([mint])));
    assert!(matches!(outcomes[32], Outcome::Applied(Created::Item(_))));
}

#[test]
fn deposit_has_the_price_after_its_reservation_and_returns_in_full() {
    let parameters = Parameters {
        state_byte_price: Amount(1),
        max_state_bytes: 4_010_000,
        ..build_parameters()
    };
    for (version, expected_prices) in [(2, &[1, 3, 15, 65_536][..]), (3, &[1, 3])] {
        let mut fixture = Fixture { version, ..Fixture::create_funded(parameters.clone()) };
        let outcomes =
            fixture.execute_operations(&vec![(0, build_draw(0, 100_000, 2, &[FREE_PRIZE])); 5]);
        assert_eq!(outcomes[expected_prices.len()], Outcome::Failed(Failure::StateFull));
        for (id, price) in (0..).map(DrawId).zip(expected_prices) {
            assert_eq!(fixture.ledger.get_draw(id).unwrap().deposit.0, price * 1_000_000);
        }

        fixture.execute_operations(&[(1, build_ticket_purchase(0, 1))]);
        fixture.execute_block(&[]);
        let record_fee = expected_prices.len() as u64 * (512 + 4 + 24);
        assert_eq!(fixture.get_balance(0), LARGE_BALANCE - 5 * FEE - record_fee);
    }
}

#[test]
fn finished_draws_are_reported_once_and_leave_in_order_of_finishing() {
    let mut fixture =
        Fixture::create_funded(Parameters { recent_draw_bytes: 600, ..build_parameters() });
    let creations = [3, 9].map(|close_height| (0, build_draw(1, 5, close_height, &[FREE_PRIZE])));
    fixture.execute_operations(&creations);
    let cancellation = [build_transaction(0, 2, 0, Operation::CancelDraw { draw: DrawId(1) })];
    for (expected_finished, expected_present) in
        [(&[1][..], &[0, 1][..]), (&[], &[0, 1]), (&[0], &[0, 1]), (&[], &[0])]
    {
        let executed_block = fixture.execute_block(&cancellation);
        let ledger = &fixture.ledger;
        let expected_records: Vec<_> = (expected_finished.iter().map(|&id| DrawId(id)))
            .map(|draw_id| DrawRecord { draw_id, draw: ledger.get_draw(draw_id).unwrap() })
            .collect();
        assert!(
            expected_records.iter().all(|record| record.draw.status_height == ledger.get_height())
        );
        assert_eq!(executed_block.results.finished_draws, expected_records);
        assert_eq!(executed_block.draw_tree, executed_block.results.build_draw_tree());
        assert!(ledger.iter_draw_ids().map(|id| id.0).eq(expected_present.iter().copied()));
    }
    assert_eq!(fixture.ledger.prove_draw(DrawId(1)).unwrap().leaf, []);
    let outcomes = fixture.execute_operations(&[(1, build_ticket_purchase(1, 1))]);
    assert_eq!(outcomes, [Outcome::Failed(Failure::DrawNotOpen)]);
}

#[test]
fn snapshot_size_is_independent_of_the_number_of_past_draws_and_items() {
    let mut fixture =
        Fixture::create_funded(Parameters { recent_draw_bytes: 50_000, ..build_parameters() });
    fixture.execute_operations(&[(0, build_draw(1, 5, 9_999, &[FREE_PRIZE]))]);
    let mut measure_after_blocks = |block_count| {
        for _ in 0..block_count {
            let LedgerSummary { draw_count, item_count, .. } = fixture.ledger.get_summary();
            let operations = (0..64).flat_map(|offset| {
                [
                    build_draw(1, 1, 9_999, &[FREE_PRIZE]),
                    build_ticket_purchase(draw_count + offset, 1),
                    Operation::MintItem { name: "sword".to_owned() },
                    Operation::BurnItem { item: ItemId(item_count + offset) },
                ]
            });
            fixture.execute_operations(&Vec::from_iter(operations.map(|operation| (1, operation))));
        }
        fixture.ledger = restore_snapshot(&fixture.ledger);
        (get_state_bytes(&fixture), encode_snapshot(&fixture.ledger).len())
    };
    let (early, late) = (measure_after_blocks(70), measure_after_blocks(700));
    assert_eq!(late.0, early.0);
    // Only the depth of the trees and the length of integers grow.
    assert!(late.1 < early.1 * 11 / 10, "the snapshot grew from {} to {} bytes", early.1, late.1);
    assert_eq!(fixture.get_item(1_000), Item::BURNED);
}

/// A node holds a block's results beside the state. `docs/operators/growth.md` states this limit.
#[test]
fn largest_results_stay_within_the_stated_capacity() {
    let max_block_bytes = Parameters::default().max_block_bytes.into();
    let results_bytes = dervanta_ledger::compute_max_results_bytes(max_block_bytes);
    assert_eq!(results_bytes.div_ceil(1 << 20), 528);
}

#[test]
#[should_panic(expected = "exceed the memory target")]
fn known_issue_largest_results_do_not_fit_beside_the_reference_state() {
    const TARGET_MIB: u64 = 700;
    const REFERENCE_STATE_MIB: u64 = 477;
    let max_block_bytes = Parameters::default().max_block_bytes.into();
    let results_mib = dervanta_ledger::compute_max_results_bytes(max_block_bytes) >> 20;
    assert!(
        REFERENCE_STATE_MIB + results_mib <= TARGET_MIB,
        "results of {results_mib} MiB exceed the memory target"
    );
}

/// Each range of 256 IDs with a live item keeps a tree node in memory.
#[test]
#[should_panic(expected = "known issue: state_bytes omits the tree nodes")]
fn known_issue_state_bytes_omit_the_tree_nodes_of_sparse_items() {
    const LIVE_ITEM_COUNT: u32 = 64;
    let [dense_bytes, sparse_bytes] = [1, 256].map(|stride| {
        let mut builder = build_allocation();
        for index in 0..256 * LIVE_ITEM_COUNT {
            let is_live = index % stride == 0 && index / stride < LIVE_ITEM_COUNT;
            builder.add_item(if is_live { build_item(0) } else { Item::BURNED });
        }
        builder.build(&build_parameters()).unwrap().get_summary().state_bytes
    });
    assert!(
        sparse_bytes > dense_bytes,
        "known issue: state_bytes omits the tree nodes: {sparse_bytes} for sparse items, and \
         {dense_bytes} for dense ones"
    );
}
