//! Atomic groups and sponsors.

use dervanta_ledger::Refusal;
use dervanta_types::*;

use crate::fixture::*;

fn build_swap() -> GroupBuilder {
    GroupBuilder::new(1, build_item_transfer(1, 2)).add_operation(2, build_item_transfer(2, 1))
}

fn add_transfers(count: u32, select_signer: fn(u32) -> u32) -> GroupBuilder {
    (1..=count).fold(GroupBuilder::new(0, build_transfer(0, 0)), |group, index| {
        group.add_operation(select_signer(index), build_transfer(0, 0))
    })
}

#[test]
fn swap_moves_both_items_or_neither() {
    let mut fixture = Fixture::new();
    let mut cheated = fixture.clone();
    let receipt = fixture.execute_group(build_swap());
    assert_eq!(receipt.group, Some(GroupOutcome::Applied(vec![Created::Nothing; 2]).into()));
    let owners = [1, 2].map(|item| fixture.get_item(item).owner);
    assert_eq!(owners, [2, 1].map(AccountId).map(Owner::Account));

    cheated.execute_operations(&[(2, build_item_transfer(2, 3))]);
    let swap = [cheated.add_current_versions(build_swap().set_payer(5).build())];
    let receipt = cheated.execute_block(&swap).results.receipts.remove(0);
    assert_eq!(receipt.outcome, Outcome::Failed(Failure::NotItemOwner));
    assert_eq!(receipt.group, Some(GroupOutcome::Failed { operation_index: 1 }.into()));
    assert_eq!((cheated.get_item(1), cheated.get_balance(1)), (build_item(1), INITIAL_BALANCE));
    assert_eq!(cheated.get_balance(5), INITIAL_BALANCE - 4 * FEE);

    // The failed group cannot be executed later, when it would succeed.
    cheated.execute_operations(&[(3, build_item_transfer(2, 2))]);
    assert_eq!(cheated.execute_transactions(&swap), []);
}

#[test]
fn sponsor_onboards_a_player_who_plays_without_coins() {
    let mut fixture = Fixture::new();
    fixture.execute_operations(&[(0, build_draw(0, 9, 9, &[Prize::Coins(Amount(1))]))]);
    let (public_key, player) = (derive_key(2), AccountId(ACCOUNT_COUNT));
    let onboarding =
        GroupBuilder::new(1, Operation::CreateAccount { public_key, amount: Amount(0) })
            .add_entry(Cosigner::Key(public_key), build_ticket_purchase(0, 1), 0)
            .add_entry(Cosigner::Account(AccountId(1)), build_item_transfer(1, 0), 0b10);
    let created =
        [Created::Account(player), Created::Tickets { first_ticket: 0 }, Created::Nothing];
    assert_eq!(
        fixture.execute_group(onboarding).group,
        Some(GroupOutcome::Applied(created.into()).into())
    );
    assert_eq!(fixture.get_item(1).owner, Owner::Account(player));

    let purchase = GroupBuilder::new(player.0, build_ticket_purchase(0, 1)).set_payer(2).build();
    let charge = fixture.check_transaction(&purchase, 0).unwrap();
    assert_eq!((charge.payer, charge.fee), (AccountId(2), Amount(2 * FEE)));
    fixture.execute_transactions(&[purchase]);
    let expected_purchases = vec![Purchase { buyer: player, ticket_count: 1 }; 2];
    assert_eq!(fixture.ledger.get_purchases(DrawId(0)), Some(expected_purchases));
    assert_eq!([player.0, 2].map(|id| fixture.get_balance(id)), [0, INITIAL_BALANCE - 2 * FEE]);
}

#[test]
fn each_operation_and_signature_costs_a_unit() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.execute_group(add_transfers(15, |_| 0)).fee, Some(Amount(17 * FEE)));
    assert_eq!(fixture.execute_group(add_transfers(15, |index| index)).fee, Some(Amount(32 * FEE)));
}

#[test]
fn group_beyond_the_operation_budget_waits_for_the_next_block() {
    let parameters = Parameters { max_block_bytes: 30 * 128, ..build_parameters() };
    let mut fixture = Fixture::create_funded(parameters);
    let mut block =
        Vec::from_iter((0..3).map(|payer| add_transfers(15, |_| 0).set_payer(payer).build()));
    block.push(GroupBuilder::new(4, build_transfer(0, 0)).set_payer(5).build());
    assert_eq!(fixture.execute_transactions(&block), [APPLIED; 3]);
    assert_eq!(fixture.get_balance(2), LARGE_BALANCE);
    assert!(fixture.ledger.get_summary().congestion > 0);
    assert_eq!(fixture.execute_transactions(&block), [APPLIED]);
}

#[test]
fn swaps_neither_need_nor_spend_the_operation_budget() {
    let parameters = Parameters { max_block_bytes: 15 * 128, ..build_parameters() };
    let block = [add_transfers(15, |index| index), add_transfers(15, |_| 0), build_swap()];
    let mut fixture = Fixture::create_funded(parameters);
    let block = block.map(|group| fixture.add_current_versions(group.build()));
    assert_eq!(fixture.execute_transactions(&block), [APPLIED; 3]);
}

#[test]
fn delayed_group_replaces_no_later_listing_and_buys_no_late_ticket() {
    let mut fixture = Fixture::new();
    let draw = build_draw(0, 9, 9, &[Prize::Coins(Amount(1))]);
    let build_group =
        |operation| GroupBuilder::new(1, build_transfer(1, 0)).add_operation(2, operation);
    let delayed = fixture.add_current_versions(build_group(build_listing(2, 1)).build());
    fixture.execute_operations(&[(2, build_listing(2, 900)), (2, draw)]);
    assert_eq!(
        fixture.execute_transactions(&[delayed]),
        [Outcome::Failed(Failure::VersionConflict)]
    );
    let result =
        fixture.check_transaction(&build_group(build_ticket_purchase(0, 1)).build(), 9_001);
    assert_eq!(result, Err(Refusal::DrawClosed { draw: DrawId(0), close_time_ms: 9_000 }));
}

#[test]
fn invalid_group_is_a_no_op_whose_refusal_names_the_cause() {
    let (transfer, signer) = (build_transfer(0, 0), Cosigner::Account(AccountId(0)));
    let start_group = || GroupBuilder::new(0, Operation::MintItem { name: String::new() });
    let large_draw = build_draw(0, 999, 9, &[Prize::Coins(Amount(u64::MAX)); MAX_PRIZE_COUNT]);
    for (group, expected_text) in [
        (add_transfers(16, |_| 0), "the number of operations is 17; the maximum is 16"),
        (start_group().add_operation(99, transfer.clone()), "sender 99 does not exist"),
        (
            start_group().add_entry(Cosigner::Key(derive_key(2)), transfer.clone(), 0),
            "operation 1: signer_index 1",
        ),
        (start_group().add_entry(signer, transfer.clone(), 1), "operation 1: bit 0"),
        (start_group().add_entry(signer, build_listing(1, 1), 1), "operation 1: bit 0"),
        (start_group().add_entry(signer, build_listing(0, 1), 1 << 31), "operation 1: bit 31"),
        (
            GroupBuilder::new(0, Operation::CancelDraw { draw: DrawId(0) })
                .add_operation(0, transfer),
            "operation 0: only the last",
        ),
        (
            GroupBuilder::new(0, large_draw.clone()).add_operation(0, large_draw),
            "the maximum is 4096",
        ),
    ] {
        let (mut fixture, transaction) = (Fixture::new(), group.build());
        let text = fixture.check_transaction(&transaction, 0).unwrap_err().to_string();
        assert!(text.contains(expected_text), "{text}; expected {expected_text}");
        assert_eq!(fixture.execute_transactions(&[transaction]), []);
    }
}
