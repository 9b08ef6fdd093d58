//! Decoding of untrusted snapshots.

use dervanta_crypto::hash_bytes;
use dervanta_membership::Membership;
use dervanta_types::encoding::{decode, encode};
use dervanta_types::*;

use crate::fixture::*;

/// A snapshot comes from an untrusted peer, so the hash must cover every byte, and no read may
/// panic before the hash is compared.
#[test]
fn decoding_rejects_or_exposes_every_changed_byte() {
    let parameters = Parameters { group_lifetime: 20, ..create_parameters() };
    let mut chain = TestChain::new(4, parameters);
    chain.bond_validators(4..10);
    chain.request_exits([0]);
    chain.advance_until(100, |TestChain { membership, .. }| {
        !membership.get_qualified_groups().is_empty()
            && membership.get_key_setups().any(|setup| setup.get_dealings().count() > 0)
    });
    let state = &chain.membership;
    let (bytes, expected_hash) = (encode(state), state.compute_hash());
    for index in 0..bytes.len() {
        let mut changed_bytes = bytes.clone();
        changed_bytes[index] ^= 2 << (index % 7);
        let Ok(changed) = decode::<Membership>(&changed_bytes) else { continue };
        assert!(changed.compute_hash() != expected_hash || changed == *state, "byte {index}");

        let (height, randomness) = (changed.get_height(), hash_bytes(&[&changed_bytes]));
        let members = &changed.select_group(&randomness).members;
        for &id in members.iter().chain(changed.get_validator_set(height).iter()) {
            assert!(changed.get_validator_status(id).is_some());
            changed.needs_heartbeat(id);
        }
        for group_id in changed.get_key_setups().map(|setup| setup.get_group_id()) {
            let report = ValidatorOperation::Report { group_id, complaints: Vec::new() };
            changed.is_useful(&chain.create_transaction(1, report));
        }
    }
}
