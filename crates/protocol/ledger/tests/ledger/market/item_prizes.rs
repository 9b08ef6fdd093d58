//! The surcharge for item prizes, in protocol versions 4 and 5.

use super::*;

const MAX_BLOCK_BYTES: u32 = 1 << 20;

/// Returns a state in which account 0 owns 256 editions from `EDITION`.
fn create_owner(version: u32) -> Fixture {
    let parameters = Parameters { max_block_bytes: MAX_BLOCK_BYTES, ..build_parameters() };
    let mut fixture = Fixture { version, ..Fixture::create_funded(parameters) };
    fixture
        .apply_operations(&[(0, build_royalty_collection(256, 0)), (0, build_editions(0, 256, 0))]);
    fixture
}

fn build_item_draw(first_offset: u64, prize_count: u64) -> Operation {
    let items = (first_offset..first_offset + prize_count).map(|offset| ItemId(EDITION + offset));
    build_draw(1, 300, 99, &Vec::from_iter(items.map(Prize::Item)))
}

fn build_item_series(prize_count: u64) -> Operation {
    let outcomes = (0..prize_count).map(|offset| (1, TablePrize::Item(ItemId(EDITION + offset))));
    build_table(TableKind::Series, (0, 1), &Vec::from_iter(outcomes))
}

#[test]
fn each_item_prize_after_the_first_costs_a_unit_of_space() {
    let failure = build_transfer(u32::MAX, 1);
    for (operations, unit_count) in [
        (vec![build_item_draw(0, 1)], 0),
        (vec![build_item_draw(0, 256)], 255),
        (vec![build_item_series(64)], 63),
        (vec![build_item_draw(0, 2), build_item_draw(2, 1)], 2),
        (vec![build_item_draw(0, 256), failure], 255),
    ] {
        let [old_fee, new_fee] = [4, 5].map(|version| {
            let mut fixture = create_owner(version);
            let group = GroupBuilder::new(0, operations[0].clone());
            let group = (operations[1..].iter().cloned())
                .fold(group, |group, operation| group.add_operation(0, operation));
            let transaction = fixture.add_current_versions(group.build());
            let charge = fixture.check_transaction(&transaction, 0).unwrap();
            let receipt = fixture.execute_block(&[transaction]).results.receipts.remove(0);
            assert!(get_failure(receipt.outcome).is_some() || receipt.fee == Some(charge.fee));
            receipt.fee.unwrap().0
        });
        assert_eq!(new_fee - old_fee, unit_count * FEE, "{operations:?}");
    }
}

/// Both move an item, and a later operation of the group can fail and undo that.
#[test]
fn item_prize_has_the_surcharge_of_a_transfer_of_the_item() {
    let measure_surcharge = |prize_count, transfer_count| {
        let group = GroupBuilder::new(0, build_item_draw(0, prize_count));
        let transfers = (0..transfer_count).map(|item| build_item_transfer(20 + item, 1));
        let body =
            transfers.fold(group, |group, transfer| group.add_operation(0, transfer)).build().body;
        let usage = body.measure_usage(&build_parameters(), ProtocolVersion::V5, Height(1));
        usage.size_bytes - body.get_signed_size() as u64
    };
    assert_eq!(measure_surcharge(9, 1), measure_surcharge(1, 9));
}

/// The weight of a batch omits the surcharge, so a block can hold more prizes than it executes.
#[test]
fn block_moves_no_more_prizes_than_it_has_units_of_space() {
    const DRAW_COUNT: u64 = 100;
    let max_count = (u64::from(MAX_BLOCK_BYTES) / SPACE_UNIT_BYTES).div_ceil(255);
    for (version, expected_count) in [(4, DRAW_COUNT), (5, max_count)] {
        let draws =
            (0..DRAW_COUNT).map(|salt| build_transaction(0, 50, salt, build_item_draw(0, 256)));
        let others = [build_item_draw(0, 1), build_transfer(1, 1)];
        let block = Vec::from_iter(
            draws.chain(others.map(|operation| build_transaction(0, 50, 0, operation))),
        );
        let receipt_count = create_owner(version).execute_transactions(&block).len() as u64;
        assert_eq!(receipt_count, expected_count + 2, "version {version}");
    }
}

#[test]
fn exhausted_budget_of_item_prizes_leaves_that_of_groups() {
    const DRAW_COUNT: u64 = 100;
    let draws = (0..DRAW_COUNT).map(|salt| build_transaction(0, 50, salt, build_item_draw(0, 256)));
    let mut block = Vec::from_iter(draws);
    let draw_receipt_count = create_owner(5).execute_transactions(&block).len();
    assert!(draw_receipt_count < block.len());

    let group = GroupBuilder::new(1, build_transfer(0, 1)).add_operation(1, build_transfer(0, 2));
    block.push(group.build());
    let receipts = create_owner(5).execute_transactions(&block);
    assert_eq!(receipts.len(), draw_receipt_count + 1);
    assert_eq!(get_failure(receipts[draw_receipt_count]), None);
}
