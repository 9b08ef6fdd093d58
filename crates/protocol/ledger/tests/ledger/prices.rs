//! Fees, and the price of block space.

use dervanta_crypto::ed25519::SigningKey;
use dervanta_ledger::{Charge, Refusal};
use dervanta_types::encoding::{decode, encode};
use dervanta_types::*;

use crate::fixture::*;

/// Number of the transfers of [`execute_transfers`] in a full block.
const FULL_LENGTH: u64 = 100;
const TRANSFER_BYTES: u32 = 128;

fn create_fixture() -> Fixture {
    let max_block_bytes = FULL_LENGTH as u32 * TRANSFER_BYTES;
    Fixture::create_funded(Parameters {
        max_block_bytes,
        state_byte_price: Amount(1),
        ..build_parameters()
    })
}

fn get_prices(fixture: &Fixture) -> Prices {
    fixture.ledger.get_summary().prices
}

fn build_next_transaction(fixture: &Fixture, sender: u32, operation: Operation) -> Transaction {
    build_transaction(sender, fixture.ledger.get_height().0 + 1, 0, operation)
}

/// Executes `length` transfers of account 5, each of which a memo extends to one unit.
fn execute_transfers(fixture: &mut Fixture, length: u64, max_fee: u64) {
    let build_transfer = |salt| {
        let mut transfer =
            set_max_fee(build_next_transaction(fixture, 5, build_transfer(5, 0)), Some(max_fee));
        let memo = "x".repeat(TRANSFER_BYTES as usize - 2 - transfer.body.get_signed_size());
        (transfer.body.salt, transfer.body.extensions) =
            (salt, vec![TransactionExtension::Memo(memo)]);
        transfer
    };
    fixture.execute_block(&Vec::from_iter((0..length).map(build_transfer)));
}

fn raise_space_price(fixture: &mut Fixture, multiplier: u64) {
    for _ in 0..100 {
        if get_prices(fixture).space_unit == Amount(multiplier * FEE) {
            return;
        }
        execute_transfers(fixture, FULL_LENGTH, u64::MAX);
    }
    panic!("{:?} has not reached the multiplier {multiplier}", get_prices(fixture));
}

#[test]
fn space_price_rises_above_three_quarters_and_falls_back_to_the_base() {
    let mut fixture = create_fixture();
    (0..20).for_each(|_| execute_transfers(&mut fixture, 75, u64::MAX));
    assert_eq!(fixture.ledger.get_summary().congestion, 0);
    (0..12).for_each(|_| execute_transfers(&mut fixture, FULL_LENGTH, u64::MAX));
    assert_eq!(get_prices(&fixture).space_unit, Amount(14 * FEE));
    (0..200).for_each(|_| execute_transfers(&mut fixture, 70, u64::MAX));
    assert_eq!(fixture.ledger.get_summary().congestion, 0);
    assert_eq!(get_prices(&fixture), fixture.parameters.get_base_prices());
}

#[test]
fn duplicates_that_fill_a_block_do_not_raise_the_price() {
    let mut fixture = create_fixture();
    let transfer = build_next_transaction(&fixture, 5, build_transfer(5, 0));
    let balance = fixture.get_balance(FEE_RECIPIENT);
    fixture.execute_block(&vec![transfer; 2 * FULL_LENGTH as usize]);
    assert_eq!(fixture.get_balance(FEE_RECIPIENT) - balance, FEE);
    assert_eq!(fixture.ledger.get_summary().congestion, 0);
}

#[test]
fn full_blocks_that_offer_less_than_the_price_lower_it_like_empty_ones() {
    let mut fixture = create_fixture();
    raise_space_price(&mut fixture, 4);
    let mut expected = fixture.clone();
    execute_transfers(&mut fixture, FULL_LENGTH, 4 * FEE - 1);
    expected.execute_block(&[]);
    assert_eq!(fixture.ledger.get_summary().congestion, expected.ledger.get_summary().congestion);
    assert_eq!(fixture.get_balance(FEE_RECIPIENT), expected.get_balance(FEE_RECIPIENT));
}

#[test]
fn proposer_receives_the_base_fees_of_a_quarter_block_and_the_rest_is_burned() {
    for multiplier in [1, 4] {
        let mut fixture = create_fixture();
        raise_space_price(&mut fixture, multiplier);
        let (balance, burned) =
            (fixture.get_balance(FEE_RECIPIENT), fixture.ledger.get_summary().burned);
        execute_transfers(&mut fixture, FULL_LENGTH, u64::MAX);
        assert_eq!(fixture.get_balance(FEE_RECIPIENT) - balance, 25 * FEE);
        assert_eq!(fixture.ledger.get_summary().burned.0 - burned.0, (100 * multiplier - 25) * FEE);
    }
}

#[test]
fn offer_below_the_price_is_refused_and_pays_its_maximum_if_included() {
    let mut initial = create_fixture();
    initial.execute_operations(&[(1, build_transfer(2, LARGE_BALANCE - 4 * FEE))]);
    raise_space_price(&mut initial, 4);
    let below_price = Outcome::Failed(Failure::FeeBelowPrice);
    for (sender, max_fee, expected_receipt) in [
        (0, Some(FEE - 1), None),
        (0, None, Some((below_price, FEE))),
        (0, Some(4 * FEE - 1), Some((below_price, 4 * FEE - 1))),
        (1, Some(4 * FEE), Some((Outcome::Failed(Failure::InsufficientFee), 3 * FEE))),
    ] {
        let mut fixture = initial.clone();
        let transfer =
            set_max_fee(build_next_transaction(&fixture, sender, build_transfer(2, 0)), max_fee);
        let refusal = fixture.check_transaction(&transfer, 0).unwrap_err();
        assert!(
            matches!(refusal, Refusal::FeeTooLow { fee, .. } | Refusal::InsufficientBalance { fee, .. } if fee.0 == 4 * FEE)
        );
        let receipt = fixture.execute_block(&[transfer]).results.receipts.pop();
        assert_eq!(
            receipt.map(|receipt| (receipt.outcome, receipt.fee.unwrap().0)),
            expected_receipt
        );
        let expected_fee = expected_receipt.map_or(0, |(_, fee)| fee);
        assert_eq!(initial.get_balance(sender) - fixture.get_balance(sender), expected_fee);
    }
}

/// Returns the shortest `T` whose encoding has only zeros.
fn decode_zeros<T: serde::de::DeserializeOwned>() -> T {
    (1..MAX_TRANSACTION_BYTES).find_map(|length| decode(&vec![0; length]).ok()).unwrap()
}

#[test]
fn every_operation_pays_its_quote_at_the_lowest_and_the_highest_prices() {
    let (item, draw, validator, amount) = (ItemId(0), DrawId(0), ValidatorId(0), Amount(0));
    let public_key = SigningKey::from_seed(&[2; 32]).get_public_key();
    let creation = build_draw(0, 5, 999, &[Prize::Coins(amount)]);
    // The registry is empty, so the last four fail after paying.
    let cases = [
        (Operation::CreateAccount { public_key, amount }, 48, true),
        (build_transfer(1, 0), 0, true),
        (Operation::MintItem { name: "sword".to_owned() }, 32 + 5, true),
        (Operation::TransferItem { item, recipient: AccountId(1) }, 0, true),
        (build_listing(0, 1), 0, true),
        (Operation::CancelListing { item }, 0, true),
        (Operation::BuyItem { item, price: amount }, 0, true),
        (Operation::BurnItem { item }, 0, true),
        (creation.clone(), 512 + 4 + 24, true),
        (build_ticket_purchase(0, 1), 10, true),
        (Operation::CancelDraw { draw }, 0, true),
        (Operation::Bond(decode_zeros()), 0, false),
        (Operation::Exit { validator }, 0, false),
        (Operation::Withdraw { validator }, 0, false),
        (Operation::WithdrawIncome { validator }, 0, false),
        (Operation::SubmitEvidence(decode_zeros()), 0, false),
    ];
    for multiplier in [1, u64::from(MAX_PRICE_MULTIPLIER)] {
        let mut initial = create_fixture();
        initial.execute_operations(&[(0, creation.clone()), (0, build_listing(0, 0))]);
        if multiplier > 1 {
            let max_block_bytes =
                std::mem::replace(&mut initial.parameters.max_block_bytes, u32::MAX);
            initial.execute_operations(&vec![
                (
                    1,
                    build_draw(0, 256, 999, &[Prize::Coins(amount); 256])
                );
                1_500
            ]);
            initial.parameters.max_block_bytes = max_block_bytes;
            initial.parameters.max_state_bytes = initial.ledger.get_summary().state_bytes + 10_000;
        }
        raise_space_price(&mut initial, multiplier);
        assert_eq!(get_prices(&initial).state_byte, Amount(multiplier));

        for (operation, state_bytes, is_applied) in &cases {
            let mut fixture = initial.clone();
            let transaction = fixture.add_current_versions(build_next_transaction(
                &fixture,
                0,
                operation.clone(),
            ));
            let unit_count = encode(&transaction).len().div_ceil(128) as u64;
            let fee = Amount(multiplier * (unit_count * FEE + state_bytes));
            let charge =
                Charge { payer: AccountId(0), fee, balance: Amount(fixture.get_balance(0)) };
            assert_eq!(fixture.check_transaction(&transaction, 0), Ok(charge), "{operation:?}");

            let receipt = fixture.execute_block(&[transaction]).results.receipts[0].clone();
            assert_eq!(matches!(receipt.outcome, Outcome::Applied(_)), *is_applied, "{receipt:?}");
            assert_eq!(receipt.fee, Some(fee), "{operation:?}");
            assert_eq!(initial.get_balance(0) - fixture.get_balance(0), fee.0, "{operation:?}");
            assert_eq!(fixture.ledger.compute_total_coins(), initial.ledger.compute_total_coins());
        }
    }
}

#[test]
fn failed_creation_pays_for_no_state() {
    let mut fixture = create_fixture();
    let creation =
        build_next_transaction(&fixture, 0, build_draw(1, 1, 9, &[Prize::Item(ItemId(1))]));
    let receipt = fixture.execute_block(&[creation]).results.receipts[0].clone();
    assert_eq!(
        (receipt.outcome, receipt.fee),
        (Outcome::Failed(Failure::NotItemOwner), Some(Amount(FEE)))
    );
    assert_eq!(fixture.get_balance(0), LARGE_BALANCE - FEE);
}

fn build_draw_with_cap(ticket_cap: u32) -> (u32, Operation) {
    (0, build_draw(1, ticket_cap, 999, &[Prize::Coins(Amount(1))]))
}

#[test]
fn unsold_tickets_neither_raise_the_price_of_records_nor_block_a_small_draw() {
    for (version, expected_count, expected_price) in [(2, 160, 248), (3, 85, 1)] {
        let mut fixture = Fixture { version, ..Fixture::create_funded(Parameters::default()) };
        fixture.execute_operations(&vec![build_draw_with_cap(MAX_PURCHASE_COUNT); 160]);
        assert_eq!(fixture.ledger.get_summary().draw_count, expected_count);

        fixture.ledger = restore_snapshot(&fixture.ledger);
        let outcomes =
            fixture.execute_operations(&[8_990_000, 26_215, 26_214].map(build_draw_with_cap));
        let refusals =
            outcomes.iter().map(|&outcome| outcome == Outcome::Failed(Failure::StateFull));
        assert!(refusals.eq([false, version == 3, false]), "{outcomes:?}");
        assert_eq!(get_prices(&fixture).state_byte, Amount(expected_price));
    }
}

#[test]
fn version_3_keeps_draws_whose_reservations_exceed_its_limit() {
    let mut fixture = Fixture { version: 2, ..Fixture::create_funded(Parameters::default()) };
    fixture.execute_operations(&vec![build_draw_with_cap(MAX_PURCHASE_COUNT); 140]);
    assert_eq!(get_prices(&fixture).state_byte, Amount(29));

    fixture.version = 3;
    let outcomes = fixture.execute_operations(&[
        build_draw_with_cap(30_000),
        build_draw_with_cap(100),
        (1, build_ticket_purchase(1, 1)),
        (0, Operation::CancelDraw { draw: DrawId(0) }),
    ]);
    assert_eq!(outcomes[0], Outcome::Failed(Failure::StateFull));
    assert!(outcomes[1..].iter().all(|outcome| matches!(outcome, Outcome::Applied(_))));
    assert_eq!(get_prices(&fixture).state_byte, Amount(6));
    assert_eq!(restore_snapshot(&fixture.ledger).get_summary(), fixture.ledger.get_summary());
}

#[test]
fn purchases_and_cancellations_release_unused_reservations() {
    let parameters = Parameters { max_state_bytes: 40_000, ..build_parameters() };
    let mut fixture = Fixture { version: 3, ..Fixture::create_funded(parameters) };
    let failed_group =
        GroupBuilder::new(0, build_draw_with_cap(2_000).1).add_operation(0, build_transfer(99, 0));
    assert_eq!(
        fixture.execute_group(failed_group).outcome,
        Outcome::Failed(Failure::UnknownAccount)
    );
    for (operation, is_applied) in [
        (build_draw_with_cap(1_000), true),
        (build_draw_with_cap(1_000), true),
        (build_draw_with_cap(1), false),
        ((1, build_ticket_purchase(0, 1)), true),
        (build_draw_with_cap(1), true),
        ((0, Operation::CancelDraw { draw: DrawId(1) }), true),
        (build_draw_with_cap(1_001), false),
        (build_draw_with_cap(1_000), true),
    ] {
        let outcome = fixture.execute_operations(std::slice::from_ref(&operation))[0];
        assert_eq!(matches!(outcome, Outcome::Applied(_)), is_applied, "{operation:?}");
    }
}
