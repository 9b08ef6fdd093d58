//! The public record of a validator, and the checks that admit it.

use std::collections::BTreeMap;

use crate::types::{
    AccountId, BOND_NAMESPACE, BondRequest, ChainId, MAX_ADDRESS_BYTES, NetworkKey, ValidatorId,
};
use dervanta_crypto::bls::VerifyingKey;
use dervanta_crypto::dkg::EncryptionKey;
use dervanta_crypto::ed25519::{is_weak_key, verify_signature};
use dervanta_crypto::{BlsPublicKey, Ed25519PublicKey, Hash, hash_parts};
use serde::{Deserialize, Serialize};

/// A registered node.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Validator {
    /// Verifies proposals and validator transactions.
    pub identity_key: Ed25519PublicKey,
    /// Verifies finality votes. Its proof of possession was verified at registration.
    pub vote_key: BlsPublicKey,
    /// Authenticates peer connections.
    pub network_key: NetworkKey,
    /// Dealers encrypt threshold shares to this key.
    pub encryption_key: EncryptionKey,
    /// The `host:port` that peers dial.
    pub address: String,
    /// Account that owns the bond, and receives the fees of this validator's blocks.
    pub owner: AccountId,
}

impl Validator {
    pub(crate) fn from_bond_request(request: &BondRequest, owner: AccountId) -> Self {
        let BondRequest { identity_key, vote_key, network_key, encryption_key, .. } = *request;
        let address = request.address.clone();
        Self { identity_key, vote_key, network_key, encryption_key, address, owner }
    }
}

/// Performs the checks of `request` that do not depend on other validators.
pub(crate) fn verify_bond_request(
    request: &BondRequest,
    chain_id: &ChainId,
    owner: AccountId,
) -> bool {
    let payload = request.compute_payload(chain_id, owner);
    verify_signature(&request.identity_key, BOND_NAMESPACE, &payload.0, &request.signature)
        && is_valid_address(&request.address)
        && !is_weak_key(&request.identity_key)
        && request.encryption_key.is_valid()
        && VerifyingKey::decode(&request.vote_key)
            .is_ok_and(|key| key.verify_possession(&request.possession_proof))
}

/// Returns whether `address` is `host:port` within [`MAX_ADDRESS_BYTES`].
pub(crate) fn is_valid_address(address: &str) -> bool {
    address.len() <= MAX_ADDRESS_BYTES
        && (address.rsplit_once(':'))
            .is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok())
}

/// The validator of each registered key, by the hash of the field name and the key.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct KeyIndex(BTreeMap<Hash, ValidatorId>);

impl KeyIndex {
    pub(crate) fn has_any_key(&self, validator: &Validator) -> bool {
        hash_keys(validator).iter().any(|key_hash| self.0.contains_key(key_hash))
    }

    pub(crate) fn insert_keys(&mut self, id: ValidatorId, validator: &Validator) {
        self.0.extend(hash_keys(validator).map(|key_hash| (key_hash, id)));
    }
}

fn hash_keys(validator: &Validator) -> [Hash; 4] {
    let keys: [(&str, &[u8]); 4] = [
        ("identity_key", &validator.identity_key.0),
        ("vote_key", &validator.vote_key.0),
        ("network_key", &validator.network_key.0),
        ("encryption_key", &validator.encryption_key.0),
    ];
    keys.map(|(field, key)| hash_parts(field, &[key]))
}
