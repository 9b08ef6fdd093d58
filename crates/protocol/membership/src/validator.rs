//! The public record of a validator, and the checks that admit it.

use std::collections::BTreeMap;

use dervanta_crypto::bls::VerifyingKey;
use dervanta_crypto::dkg::EncryptionKey;
use dervanta_crypto::ed25519::{is_weak_key, verify_signature};
use dervanta_crypto::{BlsPublicKey, BlsSignature, Ed25519PublicKey, Hash, hash_parts};
use dervanta_types::{
    AccountId, BOND_NAMESPACE, BondRequest, ChainId, Failure, MAX_ADDRESS_BYTES, NetworkKey,
    ValidatorId,
};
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
    /// Account that owns the bond, and receives this validator's income.
    pub owner: AccountId,
}

/// A request to become a validator.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registration {
    /// The record that enters the state.
    pub validator: Validator,
    /// Without it, one crafted `vote_key` could forge a certificate of all the others.
    pub possession_proof: BlsSignature,
}

/// Reason that a registration is refused.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each message describes the fields of its variant")]
pub enum RegistrationError {
    #[error("{field} is not a valid public key")]
    InvalidKey { field: &'static str },
    #[error("possession_proof does not verify under vote_key")]
    InvalidPossessionProof,
    #[error("address {address:?} is not host:port within {MAX_ADDRESS_BYTES} bytes")]
    InvalidAddress { address: String },
    #[error("{field} is already registered by validator {existing_validator}")]
    DuplicateKey { field: &'static str, existing_validator: ValidatorId },
}

impl Registration {
    pub(crate) fn from_bond_request(request: &BondRequest, owner: AccountId) -> Self {
        let BondRequest { identity_key, vote_key, network_key, encryption_key, .. } = *request;
        let address = request.address.clone();
        Self {
            validator: Validator {
                identity_key,
                vote_key,
                network_key,
                encryption_key,
                address,
                owner,
            },
            possession_proof: request.possession_proof,
        }
    }

    /// Performs the checks that do not depend on other validators.
    pub fn verify(&self) -> Result<(), RegistrationError> {
        let Validator { identity_key, vote_key, encryption_key, address, .. } = &self.validator;
        if !is_valid_address(address) {
            return Err(RegistrationError::InvalidAddress { address: address.clone() });
        }
        if is_weak_key(identity_key) {
            return Err(RegistrationError::InvalidKey { field: "identity_key" });
        }
        if !encryption_key.is_valid() {
            return Err(RegistrationError::InvalidKey { field: "encryption_key" });
        }
        let vote_key = VerifyingKey::decode(vote_key)
            .map_err(|_| RegistrationError::InvalidKey { field: "vote_key" })?;
        if !vote_key.verify_possession(&self.possession_proof) {
            return Err(RegistrationError::InvalidPossessionProof);
        }
        Ok(())
    }
}

/// Returns whether `address` is `host:port` within [`MAX_ADDRESS_BYTES`].
pub fn is_valid_address(address: &str) -> bool {
    address.len() <= MAX_ADDRESS_BYTES
        && (address.rsplit_once(':'))
            .is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok())
}

/// Verifies the keys of `request`, and that its identity key signed it for `owner` on `chain_id`.
pub(crate) fn verify_bond_request(
    chain_id: &ChainId,
    owner: AccountId,
    request: &BondRequest,
) -> Result<Validator, Failure> {
    let payload = request.compute_payload(chain_id, owner);
    let registration = Registration::from_bond_request(request, owner);
    let is_valid =
        verify_signature(&request.identity_key, BOND_NAMESPACE, &payload.0, &request.signature)
            && registration.verify().is_ok();
    is_valid.then_some(registration.validator).ok_or(Failure::InvalidBondRequest)
}

/// Verifies `registrations`, whose indices are the validator IDs, and that no key repeats.
pub(crate) fn verify_registrations(
    registrations: &[Registration],
) -> Result<(), (ValidatorId, RegistrationError)> {
    let mut key_index = KeyIndex::default();
    for (id, registration) in (0..).map(ValidatorId).zip(registrations) {
        registration.verify().map_err(|error| (id, error))?;
        key_index.check_unused(&registration.validator).map_err(|error| (id, error))?;
        key_index.insert_keys(id, &registration.validator);
    }
    Ok(())
}

/// The validator of each registered key, by the hash of the field name and the key.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct KeyIndex(BTreeMap<Hash, ValidatorId>);

impl KeyIndex {
    pub fn find_validator(&self, identity_key: &Ed25519PublicKey) -> Option<ValidatorId> {
        self.0.get(&hash_parts("identity_key", &[&identity_key.0])).copied()
    }

    pub fn check_unused(&self, validator: &Validator) -> Result<(), RegistrationError> {
        for (field, key_hash) in hash_keys(validator) {
            if let Some(&existing_validator) = self.0.get(&key_hash) {
                return Err(RegistrationError::DuplicateKey { field, existing_validator });
            }
        }
        Ok(())
    }

    pub fn insert_keys(&mut self, id: ValidatorId, validator: &Validator) {
        self.0.extend(hash_keys(validator).map(|(_, key_hash)| (key_hash, id)));
    }

    pub fn remove_keys(&mut self, validator: &Validator) {
        for (_, key_hash) in hash_keys(validator) {
            self.0.remove(&key_hash);
        }
    }
}

fn hash_keys(validator: &Validator) -> [(&'static str, Hash); 4] {
    let keys: [(&str, &[u8]); 4] = [
        ("identity_key", &validator.identity_key.0),
        ("vote_key", &validator.vote_key.0),
        ("network_key", &validator.network_key.0),
        ("encryption_key", &validator.encryption_key.0),
    ];
    keys.map(|(field, key)| (field, hash_parts(field, &[key])))
}
