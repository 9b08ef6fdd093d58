//! Transactions that validators sign with their identity keys. They pay no fee and get no receipt.

use dervanta_crypto::Ed25519Signature;
use serde::{Deserialize, Serialize};

use crate::encoding::hash_value;
use crate::{ChainId, Height, TransactionId, ValidatorId};

/// Ed25519 namespace of validator transactions. The signed payload is the [`TransactionId`].
pub const VALIDATOR_TRANSACTION_NAMESPACE: &[u8] = b"dervanta/validator-transaction";

/// The effect that a validator transaction requests.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ValidatorOperation {
    /// Shows that the validator is running. With a fresh nonce it is the restart fence.
    Heartbeat {
        /// Random value drawn at each start.
        nonce: [u8; 16],
    },
}

/// The part of a validator transaction that its ID and signature cover.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ValidatorTransactionBody {
    /// Signing validator.
    pub validator: ValidatorId,
    /// The height that was in progress at the validator when it signed.
    pub signed_height: Height,
    /// Requested effect.
    pub operation: ValidatorOperation,
}

impl ValidatorTransactionBody {
    /// Returns the ID of this body on the chain `chain_id`.
    pub fn compute_id(&self, chain_id: &ChainId) -> TransactionId {
        TransactionId(hash_value("dervanta/validator-transaction-id", &(chain_id, self)).0)
    }

    /// Returns the last height at which the transaction may execute.
    pub fn get_expiry(&self) -> Height {
        Height(self.signed_height.0.saturating_add(crate::MAX_EXPIRY_DISTANCE))
    }
}

/// A signed validator transaction.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ValidatorTransaction {
    /// Signed content.
    pub body: ValidatorTransactionBody,
    /// The identity key's signature on the ID, in [`VALIDATOR_TRANSACTION_NAMESPACE`].
    pub signature: Ed25519Signature,
}
