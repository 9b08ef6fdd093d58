//! Channels: each number applies once, and after all lower ones.

use dervanta_ledger::Ledger;
use dervanta_types::Failure::*;
use dervanta_types::Outcome::Failed;
use dervanta_types::*;

use crate::fixture::*;

/// Returns a transfer of `amount` from account 0 to account 1.
fn build_payment(channel: u32, number: u64, amount: u64, salt: u64) -> Transaction {
    let transaction = build_transaction(0, 50, salt, build_transfer(1, amount));
    add_preconditions(transaction, [build_number(0, channel, number)])
}

fn get_next_number(ledger: &Ledger, account: u32, channel: u32) -> u64 {
    ledger.get_channels(AccountId(account)).unwrap().get_next_number(ChannelId(channel))
}

#[test]
fn payment_that_is_signed_again_applies_once_and_in_order() {
    let mut fixture = Fixture::new();
    let block = Vec::from_iter(
        (0..).zip([1, 0, 0, 2, 1, 1]).map(|(salt, number)| build_payment(7, number, 10, salt)),
    );
    let (early, used) = (Failed(ChannelNumberEarly), Failed(ChannelNumberUsed));
    assert_eq!(fixture.execute_transactions(&block), [early, APPLIED, used, early, APPLIED, used]);
    assert_eq!(fixture.get_balance(1), INITIAL_BALANCE + 20);
    assert_eq!(fixture.get_balance(0), INITIAL_BALANCE - 20 - 6 * FEE);
    let numbers = [(0, 7), (0, 6), (1, 7)]
        .map(|(account, channel)| get_next_number(&fixture.ledger, account, channel));
    assert_eq!(numbers, [2, 0, 0]);
}

#[test]
fn failed_transaction_keeps_its_number_free_and_stops_later_ones() {
    let group = GroupBuilder::new(0, build_transfer(1, 1)).add_operation(1, build_transfer(99, 1));
    let numbers = [build_number(0, 0, 0), build_number(1, 0, 0)];
    let block = [
        build_payment(0, 0, INITIAL_BALANCE, 0),
        add_preconditions(group.build(), numbers),
        build_payment(0, 1, 1, 0),
        build_payment(0, 0, 1, 0),
    ];
    let mut fixture = Fixture::new();
    assert_eq!(
        fixture.execute_transactions(&block),
        [Failed(InsufficientBalance), Failed(UnknownAccount), Failed(ChannelNumberEarly), APPLIED]
    );
    assert_eq!(get_next_number(&fixture.ledger, 1, 0), 0);
}

#[test]
fn only_number_0_pays_for_the_channel() {
    let parameters = Parameters { state_byte_price: Amount(1), ..build_parameters() };
    let mut fixture = Fixture::create_funded(parameters);
    let state_bytes = fixture.ledger.get_summary().state_bytes;
    let block = [(0, 0), (0, 1), (1, 0)].map(|(number, salt)| build_payment(3, number, 1, salt));
    let receipts = fixture.execute_block(&block).results.receipts;
    let fees = Vec::from_iter(receipts.iter().map(|receipt| receipt.fee.unwrap().0));
    assert_eq!(fees, [FEE + CHANNEL_STATE_BYTES, FEE, FEE]);
    let new_bytes = fixture.ledger.get_summary().state_bytes - state_bytes;
    assert_eq!(new_bytes, CHANNEL_STATE_BYTES + 3 * REPLAY_STATE_BYTES);
}

#[test]
fn channels_have_proofs_and_survive_a_snapshot_and_a_relaunch() {
    let mut fixture = Fixture::new();
    let block = [MAX_CHANNEL.0, 0].map(|channel| build_payment(channel, 0, 1, 0));
    assert_eq!(fixture.execute_transactions(&block), [APPLIED; 2]);
    let successor =
        restore_snapshot(&fixture.ledger).create_successor(None, [], &fixture.parameters);
    fixture.ledger = restore_snapshot(&successor.unwrap());

    let root = RootKind::CHANNELS.find_root(&fixture.ledger.list_roots());
    let channels = [ChannelId(0), MAX_CHANNEL].map(|channel| Channel { channel, next_number: 1 });
    for (account, expected_leaf) in
        [(0, vec![AccountChannels { channels: channels.into() }]), (1, vec![])]
    {
        let proof = fixture.ledger.prove_channels(AccountId(account)).unwrap();
        assert!(proof.is_under_root(&root));
        assert_eq!(proof.leaf, expected_leaf);
    }
    assert_eq!(fixture.ledger.prove_channels(AccountId(ACCOUNT_COUNT)), None);
    assert_eq!(fixture.execute_transactions(&block), [Failed(ChannelNumberUsed); 2]);
}

#[test]
fn snapshot_with_channels_rejects_every_truncation_and_changed_byte() {
    let mut fixture = Fixture::new();
    fixture.execute_block(&[build_payment(0, 0, 1, 0)]);
    let (summary, roots) = (fixture.ledger.get_summary(), fixture.ledger.list_roots());
    let snapshot = encode_snapshot(&fixture.ledger);
    for offset in 0..snapshot.len() {
        let mut corrupted = snapshot.clone();
        corrupted[offset] ^= 1;
        for bytes in [&snapshot[..offset], &corrupted] {
            assert!(Ledger::read_snapshot(bytes, &summary, &roots).is_err(), "{offset}");
        }
    }
}

#[test]
fn preconditions_are_malformed_before_version_4() {
    let mut fixture = Fixture { version: 3, ..Fixture::new() };
    assert_eq!(fixture.execute_transactions(&[build_payment(0, 0, 1, 0)]), []);
}
