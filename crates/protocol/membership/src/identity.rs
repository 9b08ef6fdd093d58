//! The secret keys of one validator.

use std::fmt;

use curve25519_dalek::MontgomeryPoint;
use dervanta_crypto::{Ed25519Signature, bls, dkg, ed25519, hash_parts};
use dervanta_types::{
    AccountId, BOND_NAMESPACE, BondRequest, ChainId, VALIDATOR_TRANSACTION_NAMESPACE,
    ValidatorTransaction, ValidatorTransactionBody,
};
use zeroize::{ZeroizeOnDrop, Zeroizing};

use crate::{NetworkKey, Registration, Validator};

/// Independent keys that one seed determines, so a validator backs up 32 bytes.
#[derive(Clone, ZeroizeOnDrop)]
pub struct Identity {
    /// Signs proposals and validator transactions.
    pub signing_key: ed25519::SigningKey,
    /// Signs finality votes.
    pub vote_key: bls::SecretKey,
    /// X25519 secret that authenticates peer connections.
    pub network_secret: [u8; 32],
    /// Decrypts threshold shares.
    pub decryption_key: dkg::DecryptionKey,
    /// Determines the polynomial that this validator deals in each DKG.
    pub(crate) dealing_seed: [u8; 32],
}

impl Identity {
    /// Derives every key from a secret, uniformly random `seed`.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let derive_seed = |domain| Zeroizing::new(hash_parts(domain, &[seed]).0);
        Self {
            signing_key: ed25519::SigningKey::from_seed(&derive_seed("dervanta/identity/signing")),
            vote_key: bls::SecretKey::from_seed(&derive_seed("dervanta/identity/vote")),
            network_secret: *derive_seed("dervanta/identity/network"),
            decryption_key: dkg::DecryptionKey::from_seed(&derive_seed("dervanta/identity/dkg")),
            dealing_seed: *derive_seed("dervanta/identity/dealing"),
        }
    }

    /// Returns the public record of a validator that listens on `address` and pays its fees to
    /// `owner`.
    pub fn create_registration(&self, address: String, owner: AccountId) -> Registration {
        let validator = Validator {
            identity_key: self.signing_key.get_public_key(),
            vote_key: self.vote_key.get_public_key(),
            network_key: NetworkKey(MontgomeryPoint::mul_base_clamped(self.network_secret).0),
            encryption_key: self.decryption_key.get_encryption_key(),
            address,
            owner,
        };
        Registration { validator, possession_proof: self.vote_key.prove_possession() }
    }

    /// Returns the request with which `owner`, and only `owner`, can bond this node on `chain_id`.
    pub fn create_bond_request(
        &self,
        chain_id: &ChainId,
        owner: AccountId,
        address: String,
    ) -> BondRequest {
        let Registration { validator, possession_proof } = self.create_registration(address, owner);
        let mut request = BondRequest {
            identity_key: validator.identity_key,
            vote_key: validator.vote_key,
            network_key: validator.network_key,
            encryption_key: validator.encryption_key,
            address: validator.address,
            possession_proof,
            signature: Ed25519Signature([0; 64]),
        };
        let payload = request.compute_payload(chain_id, owner);
        request.signature = self.signing_key.sign(BOND_NAMESPACE, &payload.0);
        request
    }

    /// Signs `body` for the chain `chain_id`.
    pub fn sign_transaction(
        &self,
        chain_id: &ChainId,
        body: ValidatorTransactionBody,
    ) -> ValidatorTransaction {
        let id = body.compute_id(chain_id);
        let signature = self.signing_key.sign(VALIDATOR_TRANSACTION_NAMESPACE, &id.0);
        ValidatorTransaction { body, signature }
    }
}

impl fmt::Debug for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (formatter.debug_struct("Identity"))
            .field("identity_key", &self.signing_key.get_public_key())
            .finish_non_exhaustive()
    }
}
