//! The optional parts of a transaction.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::form::check_width;
use super::{AtomicGroup, FormError, MAX_EXPIRY_DISTANCE, SALT_BIT_COUNT};
use crate::Height;

/// Maximum length of a memo, in UTF-8 bytes.
pub const MAX_MEMO_BYTES: usize = 256;
/// Number of sequence numbers for the listings that are signed at one final height.
pub const SEQUENCES_PER_HEIGHT: u64 = 1 << 20;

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
    /// Further signers and operations.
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
            Self::Memo(_) | Self::Group(_) => Ok(()),
        }
    }
}
