//! The validity window, the replay set and no-op transactions.

use dervanta_crypto::hash_parts;
use dervanta_types::encoding::hash_value;
use dervanta_types::*;

use crate::fixture::*;

#[test]
fn includes_applied_or_failed_transaction_only_once() {
    for amount in [1, u64::MAX] {
        let mut fixture = Fixture::new();
        let expiry = Height(1 + MAX_EXPIRY_DISTANCE);
        let transaction = build_transaction(0, expiry.0, 0, build_transfer(0, amount));
        let id = transaction.body.compute_id(&CHAIN_ID);
        let mut duplicate = transaction.clone();
        duplicate.signature.0[0] = 1;
        let block = [transaction, duplicate];
        for height in (1..=expiry.0 + 2).map(Height) {
            let results = fixture.execute_block(&block).results;
            assert_eq!(results.receipts.len(), usize::from(height == Height(1)));
            assert_eq!(results.retired_ids, Vec::from_iter((height == expiry).then_some(id)));
            assert_eq!(fixture.ledger.is_included(&id, expiry), height < expiry);
        }
        assert_eq!(fixture.get_balance(0), INITIAL_BALANCE - FEE);
    }
}

#[test]
fn ignores_invalid_expiry_unknown_sender_and_ill_formed_operation() {
    let (mut fixture, mut expected) = (Fixture::new(), Fixture::new());
    let executed_block = fixture.execute_block(&[
        build_transaction(0, 0, 0, build_transfer(1, 1)),
        build_transaction(0, 2 + MAX_EXPIRY_DISTANCE, 0, build_transfer(1, 1)),
        build_transaction(0, u64::MAX, 0, build_transfer(1, 1)),
        build_transaction(ACCOUNT_COUNT, 5, 0, build_transfer(1, 1)),
        build_transaction(0, 5, 0, build_ticket_purchase(0, 0)),
        build_transaction(0, 5, 0, build_draw(1, 1, 9, &[])),
        build_transaction(0, 5, 0, Operation::MintItem { name: "x".repeat(MAX_NAME_BYTES + 1) }),
    ]);
    assert_eq!(executed_block, expected.execute_block(&[]));
    assert_eq!(fixture.ledger.get_summary(), expected.ledger.get_summary());
}

#[test]
fn replay_set_hash_matches_its_specification() {
    let mut fixture = Fixture::new();
    let [first, second, third] = [(9, 0), (9, 1), (5, 0)]
        .map(|(expiry, salt)| build_transaction(0, expiry, salt, build_transfer(1, 1)));
    let hash_bucket = |transactions: &[&Transaction]| {
        let mut ids: Vec<_> =
            transactions.iter().map(|entry| entry.body.compute_id(&CHAIN_ID).0).collect();
        ids.sort();
        hash_parts("dervanta/replay-bucket", &[&ids.concat()])
    };
    let buckets = vec![(5_u64, hash_bucket(&[&third])), (9, hash_bucket(&[&first, &second]))];
    fixture.execute_block(&[first]);
    fixture.execute_block(&[second, third]);
    let expected_hash = hash_value("dervanta/replay-set", &buckets);
    assert_eq!(fixture.ledger.get_summary().replay_set_hash, expected_hash);
}
