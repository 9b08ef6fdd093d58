//! Lookups, heartbeats and the encoding of the membership state.

mod common;

use common::{create_ceremony, create_identities};
use dervanta_crypto::{Ed25519PublicKey, Ed25519Signature, hash_bytes};
use dervanta_membership::Membership;
use dervanta_membership::local_ceremony::run_local_ceremony;
use dervanta_types::encoding::{decode, encode};
use dervanta_types::{
    GroupId, Height, ValidatorId, ValidatorOperation, ValidatorTransaction,
    ValidatorTransactionBody,
};

fn create_membership(validator_count: u8) -> Membership {
    let identities = create_identities(validator_count);
    run_local_ceremony(create_ceremony(&identities), &identities, drop).unwrap().membership
}

fn execute_heartbeat(membership: &mut Membership, height: u64, validator: u32, signed_height: u64) {
    let body = ValidatorTransactionBody {
        validator: ValidatorId(validator),
        signed_height: Height(signed_height),
        operation: ValidatorOperation::Heartbeat { nonce: [0; 16] },
    };
    let transaction = ValidatorTransaction { body, signature: Ed25519Signature([0; 64]) };
    membership.execute_block(Height(height), [transaction].iter());
}

#[test]
fn validator_set_is_a_deterministic_shuffle() {
    let membership = create_membership(20);
    assert_eq!(membership.compute_hash(), create_membership(20).compute_hash());
    let mut validator_set = membership.get_validator_set(Height(1)).to_vec();
    assert!(!validator_set.is_sorted());
    validator_set.sort();
    assert_eq!(validator_set, (0..20).map(ValidatorId).collect::<Vec<_>>());
}

#[test]
fn finds_validators_and_groups() {
    let membership = create_membership(4);
    let identity_key = create_identities(4)[2].signing_key.get_public_key();
    assert_eq!(membership.find_validator(&identity_key), Some(ValidatorId(2)));
    assert_eq!(membership.find_validator(&Ed25519PublicKey([0; 32])), None);
    assert_eq!(membership.get_group(GroupId(2)).unwrap().id, GroupId(2));
    assert_eq!(membership.get_group(GroupId(3)), None);
}

#[test]
fn heartbeat_only_raises_the_recorded_height() {
    let mut membership = create_membership(4);
    let initial_hash = membership.compute_hash();
    execute_heartbeat(&mut membership, 70, 1, 10);
    assert_eq!(membership.get_last_heartbeat(ValidatorId(1)), Some(Height(10)));
    assert_ne!(membership.compute_hash(), initial_hash);
    execute_heartbeat(&mut membership, 71, 1, 71);
    execute_heartbeat(&mut membership, 72, 1, 70);
    assert_eq!(membership.get_last_heartbeat(ValidatorId(1)), Some(Height(71)));
    assert_eq!(membership.get_last_heartbeat(ValidatorId(0)), None);
}

#[test]
fn ignores_expired_future_and_unknown_heartbeats() {
    let mut membership = create_membership(4);
    let expected = membership.clone();
    for (validator, signed_height) in [(1, 9), (1, 71), (1, u64::MAX), (4, 70)] {
        execute_heartbeat(&mut membership, 70, validator, signed_height);
    }
    assert_eq!(membership, expected);
}

/// A snapshot comes from an untrusted peer, so the hash must cover every byte, and no method may
/// panic before the hash is compared.
#[test]
fn decoding_rejects_or_exposes_every_changed_byte() {
    let mut membership = create_membership(2);
    execute_heartbeat(&mut membership, 5, 1, 5);
    let bytes = encode(&membership);
    assert_eq!(decode::<Membership>(&bytes).unwrap(), membership);
    for index in 0..bytes.len() {
        let mut changed_bytes = bytes.clone();
        changed_bytes[index] ^= 2;
        if let Ok(changed) = decode::<Membership>(&changed_bytes) {
            assert_ne!(changed.compute_hash(), membership.compute_hash(), "byte {index}");
            let group = changed.select_group(&hash_bytes(&[&changed_bytes]));
            assert!(group.members.iter().all(|id| id.to_index() < changed.get_validators().len()));
        }
    }
}
