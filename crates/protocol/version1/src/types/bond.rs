//! Bonds, and the interface through which the ledger reaches the validator registry.

use dervanta_crypto::dkg::EncryptionKey;
use dervanta_crypto::{BlsPublicKey, BlsSignature, Ed25519PublicKey, Ed25519Signature, Hash};
use serde::{Deserialize, Serialize};

use crate::types::encoding::hash_value;
use crate::types::{AccountId, Amount, ChainId, Evidence, Failure, NetworkKey, ValidatorId};

/// Maximum length of a validator's address: a 253-byte DNS name, a colon and a port.
pub(crate) const MAX_ADDRESS_BYTES: usize = 259;
/// Ed25519 namespace of bond requests. The signed payload is [`BondRequest::compute_payload`].
pub(crate) const BOND_NAMESPACE: &[u8] = b"dervanta/bond";

/// A node's consent to be bonded by one account. The node never holds that account's key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BondRequest {
    /// Verifies proposals and validator transactions.
    pub identity_key: Ed25519PublicKey,
    /// Verifies finality votes.
    pub vote_key: BlsPublicKey,
    /// Authenticates peer connections.
    pub network_key: NetworkKey,
    /// Dealers encrypt threshold shares to this key.
    pub encryption_key: EncryptionKey,
    /// The `host:port` that peers dial.
    pub address: String,
    /// Proof of possession of `vote_key`.
    pub possession_proof: BlsSignature,
    /// The signature of `identity_key`, in `BOND_NAMESPACE`.
    pub signature: Ed25519Signature,
}

impl BondRequest {
    /// Returns the hash of `chain_id`, `owner` and every field except the signature.
    pub(crate) fn compute_payload(&self, chain_id: &ChainId, owner: AccountId) -> Hash {
        let keys = (self.identity_key, self.vote_key, self.network_key, self.encryption_key);
        hash_value("dervanta/bond", &(chain_id, owner, keys, &self.address, self.possession_proof))
    }
}

/// The validator registry, as the ledger sees it during one block.
///
/// The ledger moves the coins, and the registry decides everything else. A method that fails
/// changes no state.
pub(crate) trait ValidatorRegistry {
    /// Returns the number of coins that a new validator bonds.
    fn get_bond(&self) -> Amount;

    /// Registers the node of `request`. The ledger has checked that `owner` can pay the bond.
    fn bond_validator(
        &mut self,
        owner: AccountId,
        request: &BondRequest,
    ) -> Result<ValidatorId, Failure>;

    /// Queues the exit of `validator`, which `sender` must own.
    fn request_exit(&mut self, sender: AccountId, validator: ValidatorId) -> Result<(), Failure>;

    /// Releases the bond of `validator`, which `sender` must own, and returns the remaining coins.
    fn withdraw_bond(
        &mut self,
        sender: AccountId,
        validator: ValidatorId,
    ) -> Result<Amount, Failure>;

    /// Slashes the offender of `evidence`.
    fn submit_evidence(&mut self, evidence: &Evidence) -> Result<(), Failure>;
}
