//! The optional parts of a transaction.

use dervanta_crypto::Ed25519PublicKey;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{FormError, MAX_EXPIRY_DISTANCE, Operation, SALT_BIT_COUNT, check_width};
use crate::encoding::deserialize_bounded_list;
use crate::{AccountId, Height};

/// Maximum length of a memo, in UTF-8 bytes.
pub const MAX_MEMO_BYTES: usize = 256;
/// Number of sequence numbers for the listings that are signed at one final height.
pub const SEQUENCES_PER_HEIGHT: u64 = 1 << 20;
/// Maximum number of signers, and of operations, that a group adds to the transaction's own.
const MAX_GROUP_LENGTH: usize = 15;

/// Returns the least sequence number of a listing whose signer knows the final `height`. It equals
/// that of a listing of format 1 with the latest expiry that the next block accepts.
pub fn get_first_listing_sequence(height: Height) -> u64 {
    height.0.saturating_add(1 + MAX_EXPIRY_DISTANCE).saturating_mul(SEQUENCES_PER_HEIGHT)
}

/// An optional part of a transaction.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TransactionExtension {
    /// Orders a listing or cancellation among those of its item, so that a delayed one fails.
    ListingSequence(u64),
    /// Text for the recipient. It has no effect on the state.
    Memo(String),
    /// Reserved: the form check refuses it.
    Group(Box<AtomicGroup>),
}

impl TransactionExtension {
    /// Number of variants.
    pub(super) const COUNT: usize = 3;

    pub(super) fn get_index(&self) -> usize {
        match self {
            Self::ListingSequence(_) => 0,
            Self::Memo(_) => 1,
            Self::Group(_) => 2,
        }
    }

    pub(super) fn check_form(&self) -> Result<(), FormError> {
        match self {
            Self::ListingSequence(value) => check_width("listing_sequence", *value, SALT_BIT_COUNT),
            Self::Memo(memo) if memo.len() > MAX_MEMO_BYTES => {
                Err(FormError::MemoTooLong(memo.len()))
            }
            Self::Memo(_) => Ok(()),
            Self::Group(_) => Err(FormError::Reserved("groups, cosigners and sponsors")),
        }
    }
}

/// Reserved: further signers and operations, which apply together with the transaction's own or
/// not at all. Signer 0 is the sender, and operation 0 is the transaction's own.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AtomicGroup {
    /// The signers from 1. Each signs the transaction's ID.
    #[serde(deserialize_with = "deserialize_bounded_list::<MAX_GROUP_LENGTH, _, _>")]
    pub cosigners: Vec<Cosigner>,
    /// The signer that pays the fee.
    pub payer_index: u8,
    /// The operations from 1.
    #[serde(deserialize_with = "deserialize_bounded_list::<MAX_GROUP_LENGTH, _, _>")]
    pub operations: Vec<GroupOperation>,
}

/// Reserved: a further signer of a transaction.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Cosigner {
    /// An account, with its current key.
    Account(AccountId),
    /// A recovery key, or the admission key of a draw.
    Key(Ed25519PublicKey),
}

/// Reserved: a further operation of a transaction.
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
