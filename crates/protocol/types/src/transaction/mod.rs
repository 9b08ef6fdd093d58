//! Transactions that accounts sign.

mod extension;
mod operation;
mod wire;

use dervanta_crypto::Ed25519Signature;
use dervanta_crypto::ed25519::SigningKey;

pub use self::extension::*;
pub use self::operation::*;
use crate::encoding::{get_encoded_size, hash_value};
use crate::{AccountId, Amount, ChainId, Height, Parameters, TransactionId};

/// Greatest distance from a block to the expiry of a validator transaction or one of format 1.
pub const MAX_EXPIRY_DISTANCE: u64 = 60;
/// Upper bound on the encoded size of a well-formed transaction.
pub const MAX_TRANSACTION_BYTES: usize = 4096;
/// Width of a salt and of a listing's sequence number, which a JSON number holds exactly.
pub const SALT_BIT_COUNT: u32 = 53;
/// Ed25519 namespace of transactions. The signed payload is the [`TransactionId`].
pub const TRANSACTION_NAMESPACE: &[u8] = b"dervanta/transaction";

/// Returns whether `expiry` is from 0 to [`MAX_EXPIRY_DISTANCE`] above `height`.
pub fn is_within_validity_window(expiry: Height, height: Height) -> bool {
    expiry.0.checked_sub(height.0).is_some_and(|distance| distance <= MAX_EXPIRY_DISTANCE)
}

/// The part of a transaction that its ID and signatures cover.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct TransactionBody {
    /// The first signer, which requests `operation` and pays the fee.
    pub sender: AccountId,
    /// Last height at which the transaction may execute.
    pub expiry: Height,
    /// Distinguishes transactions that are otherwise equal. Below 2^53; in format 1, 2^32.
    pub salt: u64,
    /// The most that the transaction pays. `None` selects format 1, which accepts only the base
    /// prices.
    pub max_fee: Option<Amount>,
    /// Requested effect.
    pub operation: Operation,
    /// The optional parts, in the order of their variants. Format 1 has none.
    pub extensions: Vec<TransactionExtension>,
}

impl TransactionBody {
    /// Returns a body of format 2 with no extension.
    pub const fn new(
        sender: AccountId,
        expiry: Height,
        salt: u64,
        max_fee: Amount,
        operation: Operation,
    ) -> Self {
        Self { sender, expiry, salt, max_fee: Some(max_fee), operation, extensions: Vec::new() }
    }

    /// Returns the ID of this body on the chain `chain_id`.
    pub fn compute_id(&self, chain_id: &ChainId) -> TransactionId {
        let domain = match self.max_fee {
            None => "dervanta/transaction-id",
            Some(_) => "dervanta/transaction-id/2",
        };
        TransactionId(hash_value(domain, &(chain_id, self)).0)
    }

    /// Signs the body with the sender's `key`.
    pub fn sign(self, chain_id: &ChainId, key: &SigningKey) -> Transaction {
        let signature = key.sign(TRANSACTION_NAMESPACE, &self.compute_id(chain_id).0);
        Transaction::new(self, signature)
    }

    /// Checks the limits that do not depend on state.
    pub fn check_form(&self) -> Result<(), FormError> {
        let is_format_1 = self.max_fee.is_none();
        check_width("salt", self.salt, if is_format_1 { u32::BITS } else { SALT_BIT_COUNT })?;
        if (is_format_1 && !self.extensions.is_empty())
            || !self.extensions.is_sorted_by(|left, right| left.get_index() < right.get_index())
        {
            return Err(FormError::InvalidExtensions);
        }
        self.extensions.iter().try_for_each(TransactionExtension::check_form)?;
        self.operation.check_form()
    }

    /// Returns the sequence number of the listing or cancellation in `operation`.
    ///
    /// Without the extension, the transaction counts as signed at the lowest height at which a node
    /// would accept its expiry in format 1. It then never replaces a listing that was signed later.
    pub fn get_listing_sequence(&self) -> u64 {
        match self.extensions.first() {
            Some(&TransactionExtension::ListingSequence(sequence)) => sequence,
            _ => self.expiry.0.saturating_mul(SEQUENCES_PER_HEIGHT),
        }
    }

    /// Returns the greatest distance from an including block to `expiry`. A listing that is ordered
    /// by its expiry has the limit of format 1, since its item stores no higher sequence number.
    pub fn get_max_expiry_distance(&self, parameters: &Parameters) -> u64 {
        let is_ordered_by_expiry = self.operation.is_listing_change()
            && !matches!(self.extensions.first(), Some(TransactionExtension::ListingSequence(_)));
        if self.max_fee.is_none() || is_ordered_by_expiry {
            return MAX_EXPIRY_DISTANCE;
        }
        parameters.get_max_expiry_distance()
    }

    /// Returns the encoded size of the transaction, with its format byte and signatures.
    pub fn get_signed_size(&self) -> usize {
        1 + get_encoded_size(self) + (1 + self.count_cosigners()) * size_of::<Ed25519Signature>()
    }

    fn count_cosigners(&self) -> usize {
        match self.extensions.last() {
            Some(TransactionExtension::Group(group)) => group.cosigners.len(),
            _ => 0,
        }
    }
}

fn check_width(field: &'static str, value: u64, bit_count: u32) -> Result<(), FormError> {
    (value >> bit_count == 0).then_some(()).ok_or(FormError::IntegerTooLarge(field, bit_count))
}

/// A signed transaction. Its encoding starts with its format, 1 or 2.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Transaction {
    /// Signed content.
    pub body: TransactionBody,
    /// The sender's signature on the ID, in [`TRANSACTION_NAMESPACE`].
    pub signature: Ed25519Signature,
    /// One such signature for each of [`AtomicGroup::cosigners`].
    pub cosignatures: Box<[Ed25519Signature]>,
}

impl Transaction {
    /// Returns a transaction whose only signer is its sender.
    pub fn new(body: TransactionBody, signature: Ed25519Signature) -> Self {
        Self { body, signature, cosignatures: Box::default() }
    }
}
