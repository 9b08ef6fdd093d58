//! Bonds, and the interface through which the ledger reaches the validator registry.

use dervanta_crypto::dkg::EncryptionKey;
use dervanta_crypto::{
    BlsPublicKey, BlsSignature, Ed25519PublicKey, Ed25519Signature, Hash, define_byte_array,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::encoding::hash_value;
use crate::{AccountId, Amount, ChainId, Evidence, Failure, ValidatorId};

/// Maximum length of a validator's address: a 253-byte DNS name, a colon and a port.
pub const MAX_ADDRESS_BYTES: usize = 259;
/// Ed25519 namespace of bond requests. The signed payload is [`BondRequest::compute_payload`].
pub const BOND_NAMESPACE: &[u8] = b"dervanta/bond";

define_byte_array!(
    /// The X25519 public key that authenticates a validator's connections.
    NetworkKey,
    32
);

/// A node's consent to be bonded by one account. The node never holds that account's key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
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
    /// The signature of `identity_key`, in [`BOND_NAMESPACE`].
    pub signature: Ed25519Signature,
}

impl BondRequest {
    /// Returns the hash of `chain_id`, `owner` and every field except the signature.
    pub fn compute_payload(&self, chain_id: &ChainId, owner: AccountId) -> Hash {
        let keys = (self.identity_key, self.vote_key, self.network_key, self.encryption_key);
        hash_value("dervanta/bond", &(chain_id, owner, keys, &self.address, self.possession_proof))
    }
}

/// The validator registry, as the ledger sees it during one block.
///
/// The ledger moves the coins, and the registry decides everything else. A method that fails
/// changes no state.
pub trait ValidatorRegistry {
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

    /// Releases the unpaid income of `validator`, which `sender` must own, and returns it.
    fn withdraw_income(
        &mut self,
        sender: AccountId,
        validator: ValidatorId,
    ) -> Result<Amount, Failure>;

    /// Slashes the offender of `evidence`.
    fn submit_evidence(&mut self, evidence: &Evidence) -> Result<(), Failure>;

    /// Takes the validators' part of the block's `reward`, and returns the proposer's part. A
    /// registry without validators takes nothing.
    fn split_reward(&mut self, reward: Amount) -> Amount {
        reward
    }
}

/// A registry with a capacity of zero, for a ledger that runs without validators.
#[derive(Debug, Clone, Copy)]
pub struct EmptyRegistry;

impl ValidatorRegistry for EmptyRegistry {
    fn get_bond(&self) -> Amount {
        Amount(0)
    }

    fn bond_validator(&mut self, _: AccountId, _: &BondRequest) -> Result<ValidatorId, Failure> {
        Err(Failure::CapacityExceeded)
    }

    fn request_exit(&mut self, _: AccountId, _: ValidatorId) -> Result<(), Failure> {
        Err(Failure::UnknownValidator)
    }

    fn withdraw_bond(&mut self, _: AccountId, _: ValidatorId) -> Result<Amount, Failure> {
        Err(Failure::UnknownValidator)
    }

    fn withdraw_income(&mut self, _: AccountId, _: ValidatorId) -> Result<Amount, Failure> {
        Err(Failure::UnknownValidator)
    }

    fn submit_evidence(&mut self, _: &Evidence) -> Result<(), Failure> {
        Err(Failure::UnknownValidator)
    }
}

/// The coins that have left accounts as bonds.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BondTotals {
    /// Sum of the bonds that are neither withdrawn nor forfeited.
    pub bonded: Amount,
    /// Sum of all penalties. Nobody can spend these coins.
    pub forfeited: Amount,
}
