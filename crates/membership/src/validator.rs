//! The public record of a validator, and the checks that admit it.

use std::collections::BTreeMap;

use dervanta_crypto::bls::VerifyingKey;
use dervanta_crypto::dkg::EncryptionKey;
use dervanta_crypto::ed25519::is_weak_key;
use dervanta_crypto::{BlsPublicKey, BlsSignature, Ed25519PublicKey, define_byte_array};
use dervanta_types::{AccountId, ValidatorId};
use serde::{Deserialize, Serialize};

/// Maximum length of [`Validator::address`]: a 253-byte DNS name, a colon and a port.
pub const MAX_ADDRESS_BYTES: usize = 259;

define_byte_array!(
    /// The X25519 public key that authenticates a validator's connections.
    NetworkKey,
    32
);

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
    /// Account that receives the fees of this validator's blocks.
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

fn is_valid_address(address: &str) -> bool {
    address.len() <= MAX_ADDRESS_BYTES
        && (address.rsplit_once(':'))
            .is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok())
}

/// Verifies `registrations`, whose indices are the validator IDs, and that no key repeats.
pub(crate) fn verify_registrations(
    registrations: &[Registration],
) -> Result<(), (ValidatorId, RegistrationError)> {
    let mut validators_by_key = BTreeMap::new();
    for (id, registration) in (0..).map(ValidatorId).zip(registrations) {
        registration.verify().map_err(|error| (id, error))?;
        let validator = &registration.validator;
        let keys: [(&str, &[u8]); 4] = [
            ("identity_key", &validator.identity_key.0),
            ("vote_key", &validator.vote_key.0),
            ("network_key", &validator.network_key.0),
            ("encryption_key", &validator.encryption_key.0),
        ];
        for (field, key) in keys {
            if let Some(existing_validator) = validators_by_key.insert((field, key), id) {
                return Err((id, RegistrationError::DuplicateKey { field, existing_validator }));
            }
        }
    }
    Ok(())
}
