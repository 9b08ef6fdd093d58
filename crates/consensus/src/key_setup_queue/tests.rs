use std::ops::Range;
use std::sync::Arc;

use dervanta_crypto::Ed25519Signature;
use dervanta_crypto::dkg::{Dealing, EncryptedShare, EncryptionKey, Proof};
use dervanta_types::{ChainId, Height, ValidatorTransaction, ValidatorTransactionBody};

use super::*;

const BUDGET_BYTES: u32 = 300_000;

/// A dealing has the 32 KB of a group of 400.
fn create_entry(kind: Kind, validator_index: u32, signed_height: u64) -> Entry {
    let group_id = GroupId(1);
    let dealing = Arc::new(Dealing {
        commitments: Vec::new(),
        ephemeral_key: EncryptionKey([0; 32]),
        encrypted_shares: vec![EncryptedShare([0; 32]); 1000],
        constant_term_proof: Proof([0; 64]),
        ephemeral_key_proof: Proof([0; 64]),
    });
    let operation = match kind {
        Kind::Deal => ValidatorOperation::Deal { group_id, dealing },
        _ => ValidatorOperation::Report { group_id, complaints: Vec::new() },
    };
    let (validator, signed_height) = (ValidatorId(validator_index), Height(signed_height));
    let body = ValidatorTransactionBody { validator, signed_height, operation };
    Entry::Validator(Box::new(ValidatorTransaction { body, signature: Ed25519Signature([0; 64]) }))
}

fn offer_entries(queue: &mut KeySetupQueue, kind: Kind, validators: Range<u32>, height: u64) {
    for entry in validators.map(|index| create_entry(kind, index, height)) {
        assert_eq!(queue.offer_entry(entry.compute_id(&ChainId([0; 32])), entry), None);
    }
}

/// Returns the numbers of dealings and of reports in the next `update_count` updates.
fn count_selected_entries(queue: &mut KeySetupQueue, update_count: usize) -> [usize; 2] {
    let entries: Vec<_> = (0..update_count).flat_map(|_| queue.select_entries()).collect();
    [Kind::Deal, Kind::Report]
        .map(|kind| entries.iter().filter(|held| find_key(&held.1).unwrap().1 == kind).count())
}

#[test]
fn takes_one_entry_for_each_validator_kind_and_group() {
    let mut queue = KeySetupQueue::new(BUDGET_BYTES);
    for signed_height in 0..20 {
        offer_entries(&mut queue, Kind::Deal, 0..1, signed_height);
        offer_entries(&mut queue, Kind::Report, 0..2, signed_height);
    }
    assert_eq!(count_selected_entries(&mut queue, 4), [1, 2]);
}

#[test]
fn serves_reports_that_arrive_after_backlog_of_dealings() {
    let mut queue = KeySetupQueue::new(BUDGET_BYTES);
    offer_entries(&mut queue, Kind::Deal, 0..128, 0);
    assert_eq!(count_selected_entries(&mut queue, 1), [5, 0]);
    offer_entries(&mut queue, Kind::Report, 0..400, 0);
    assert_eq!(count_selected_entries(&mut queue, 4), [3, 400]);
}

#[test]
fn charges_adopted_batches() {
    let create_batch =
        |validators: Range<u32>| Vec::from_iter(validators.map(|i| create_entry(Kind::Deal, i, 0)));
    let mut queue = KeySetupQueue::new(BUDGET_BYTES);
    assert!(queue.adopt_entries(&create_batch(0..6)));
    assert!(!queue.adopt_entries(&create_batch(5..7)), "a repeated dealer");
    assert!(!queue.adopt_entries(&create_batch(6..10)), "over the budget");
    offer_entries(&mut queue, Kind::Deal, 0..20, 1);
    assert_eq!(count_selected_entries(&mut queue, 4), [3, 0]);
}
