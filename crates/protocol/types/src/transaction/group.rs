//! Atomic groups: the further signers and operations of a transaction.

use std::fmt;

use dervanta_crypto::Ed25519PublicKey;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Operation;
use crate::AccountId;
use crate::encoding::deserialize_bounded_list;

/// Maximum number of signers, and of operations, that a group adds to the transaction's own.
pub const MAX_GROUP_LENGTH: usize = 15;

/// Further signers and operations, which apply together with the transaction's own or
/// not at all. Signer 0 is the sender, and operation 0 is the transaction's own.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AtomicGroup {
    /// The signers from 1.
    #[serde(deserialize_with = "deserialize_bounded_list::<MAX_GROUP_LENGTH, _, _>")]
    pub cosigners: Vec<Cosigner>,
    /// The signer that pays the fee.
    pub payer_index: u8,
    /// The operations from 1.
    #[serde(deserialize_with = "deserialize_bounded_list::<MAX_GROUP_LENGTH, _, _>")]
    pub operations: Vec<GroupOperation>,
}

/// A further signer of a transaction.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Cosigner {
    /// An account, with its current key.
    Account(AccountId),
    /// A recovery key, the admission key of a draw, or a key that an operation assigns to an
    /// account. After that operation, it can request others as that account.
    Key(Ed25519PublicKey),
}

/// A further operation of a transaction.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GroupOperation {
    /// The signer that requests the operation.
    pub signer_index: u8,
    /// Requested effect.
    pub operation: Operation,
    /// If bit `i` is set, the ID at position `i` among those in `operation` is instead the index of
    /// an earlier operation, and names what that one created.
    pub reference_mask: u32,
}

impl Cosigner {
    /// Returns the signer, if it is an account.
    pub fn get_account(self) -> Option<AccountId> {
        if let Self::Account(account) = self { Some(account) } else { None }
    }
}

impl fmt::Display for Cosigner {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Account(account) => write!(formatter, "account {account}"),
            Self::Key(key) => write!(formatter, "key {key}"),
        }
    }
}
