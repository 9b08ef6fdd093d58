//! Transactions that accounts sign.

mod entry;
mod extension;
mod form;
mod group;
mod market_form;
mod market_operation;
mod market_reference;
mod operation;
mod precondition;
mod reference;
mod scope;
mod wire;

use dervanta_crypto::Ed25519Signature;
use dervanta_crypto::ed25519::SigningKey;

pub use self::entry::*;
pub use self::extension::*;
pub use self::form::*;
pub use self::group::*;
pub use self::market_operation::*;
pub use self::operation::*;
pub use self::precondition::*;
pub use self::reference::RecordId;
use crate::encoding::{get_encoded_size, hash_value};
use crate::{
    AccountId, Amount, ChainId, Height, MAX_EXPIRY_DISTANCE, MAX_TRANSACTION_BYTES, Parameters,
    ProtocolVersion, TransactionId,
};

/// Width of a salt, a sequence number and a channel number, which a JSON number holds exactly.
pub const SALT_BIT_COUNT: u32 = 53;
/// Ed25519 namespace of transactions. The payload is a [`SignerPayload`].
pub const TRANSACTION_NAMESPACE: &[u8] = b"dervanta/transaction";
/// The first byte of a transaction or an entry of format 2.
pub(crate) const FORMAT_2_INDEX: u8 = 2;
pub(crate) const FORMAT_2_ID_DOMAIN: &str = "dervanta/transaction-id/2";

/// Returns whether `expiry` is from 0 to [`MAX_EXPIRY_DISTANCE`] above `height`.
pub fn is_within_validity_window(expiry: Height, height: Height) -> bool {
    expiry.0.checked_sub(height.0).is_some_and(|distance| distance <= MAX_EXPIRY_DISTANCE)
}

/// The part of a transaction that its ID and signatures cover.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct TransactionBody {
    /// The first signer, which requests `operation`. It pays the fee unless a group names a payer.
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
            Some(_) => FORMAT_2_ID_DOMAIN,
        };
        TransactionId(hash_value(domain, &(chain_id, self)).0)
    }

    /// Signs the body with the sender's `key`. Cosigners then use [`Transaction::sign_as`].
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
        self.extensions.iter().try_for_each(|extension| extension.check_form(self))?;
        match (self.get_group(), &self.operation) {
            (Some(group), _) => self.check_group(group)?,
            (None, operation) if operation.uses_market() => {
                self.max_fee.ok_or(FormError::MaxFeeRequired)?;
                operation.check_form()?;
            }
            (None, operation @ Operation::CreateDrawWithRules { .. }) => operation.check_form()?,
            (None, operation) if !self.get_preconditions().is_empty() => {
                self.check_operation(operation)?
            }
            // The limits of its fields keep any other transaction below the maximum size.
            (None, operation) => return self.check_operation(operation),
        }
        let size_bytes = self.get_signed_size() as u64;
        check_maximum("the signed size in bytes", size_bytes, MAX_TRANSACTION_BYTES as u64)
    }

    /// Returns the first version whose blocks may hold the transaction. It is malformed in others.
    pub fn get_min_version(&self) -> ProtocolVersion {
        let format_version = self.max_fee.map_or(ProtocolVersion::V1, |_| ProtocolVersion::V2);
        (self.iter_operations().map(Operation::get_min_version))
            .chain(self.extensions.iter().map(TransactionExtension::get_min_version))
            .fold(format_version, Ord::max)
    }

    /// Returns whether [`Operation::uses_market`] holds for any operation, or a scoped key signs.
    pub fn uses_market(&self) -> bool {
        self.iter_operations().any(Operation::uses_market) || self.get_scoped_key().is_some()
    }

    /// Returns the greatest distance from an including block to `expiry`.
    pub fn get_max_expiry_distance(&self, parameters: &Parameters) -> u64 {
        self.max_fee.map_or(MAX_EXPIRY_DISTANCE, |_| parameters.get_max_expiry_distance())
    }

    /// Returns the encoded size of the transaction, with its format byte and signatures.
    pub fn get_signed_size(&self) -> usize {
        1 + get_encoded_size(self)
            + (1 + self.get_cosigners().len()) * size_of::<Ed25519Signature>()
    }

    fn check_operation(&self, operation: &Operation) -> Result<(), FormError> {
        operation.check_form()?;
        match *operation {
            Operation::ChangeKey { public_key } | Operation::RecoverAccount { public_key, .. }
                if !self.has_cosigning_key(public_key) =>
            {
                Err(FormError::NewKeyNotCosigner)
            }
            Operation::CreateAccount { .. }
            | Operation::Transfer { .. }
            | Operation::MintItem { .. }
            | Operation::TransferItem { .. }
            | Operation::ListItem { .. }
            | Operation::CancelListing { .. }
            | Operation::BuyItem { .. }
            | Operation::CreateDraw(_)
            | Operation::BuyTickets { .. }
            | Operation::CancelDraw { .. }
            | Operation::Bond(_)
            | Operation::Exit { .. }
            | Operation::Withdraw { .. }
            | Operation::WithdrawIncome { .. }
            | Operation::SubmitEvidence(_)
            | Operation::BurnItem { .. }
            | Operation::ChangeKey { .. }
            | Operation::SetRecoveryKey { .. }
            | Operation::RecoverAccount { .. }
            | Operation::CreateCollection(_)
            | Operation::MintEditions { .. }
            | Operation::Market(_)
            | Operation::CreateDrawWithRules { .. }
            | Operation::BuyTicketsWithTotal { .. } => Ok(()),
        }
    }
}

/// What one signer of a transaction signs: the ID, and for a cosigner also its index.
///
/// One key can hold several roles in a transaction. The index limits a signature to one of them.
#[derive(Debug, Clone, Copy)]
pub struct SignerPayload([u8; 33]);

impl SignerPayload {
    /// Returns the payload of the signer at `signer_index` of the transaction `id`.
    pub fn new(id: &TransactionId, signer_index: u8) -> Self {
        let mut bytes = [signer_index; 33];
        bytes[..32].copy_from_slice(&id.0);
        Self(bytes)
    }

    /// Returns the signed bytes.
    pub fn as_bytes(&self) -> &[u8] {
        self.0.strip_suffix(&[0]).unwrap_or(&self.0)
    }
}

/// A signed transaction. Its encoding starts with its format, 1 or 2.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Transaction {
    /// Signed content.
    pub body: TransactionBody,
    /// The sender's signature on the ID, in [`TRANSACTION_NAMESPACE`].
    pub signature: Ed25519Signature,
    /// The signature of each of [`AtomicGroup::cosigners`] on its [`SignerPayload`].
    pub cosignatures: Box<[Ed25519Signature]>,
}

impl Transaction {
    /// Returns a transaction with the `signature` of its sender. Any cosignatures are zero.
    pub fn new(body: TransactionBody, signature: Ed25519Signature) -> Self {
        let cosignatures = body.get_cosigners().iter().map(|_| Ed25519Signature([0; 64])).collect();
        Self { body, signature, cosignatures }
    }

    /// Sets the signature of the signer at `signer_index`, where 0 is the sender.
    ///
    /// # Panics
    ///
    /// Panics if the transaction has no such signer.
    pub fn sign_as(&mut self, chain_id: &ChainId, signer_index: u8, key: &SigningKey) {
        let payload = SignerPayload::new(&self.body.compute_id(chain_id), signer_index);
        let signature = key.sign(TRANSACTION_NAMESPACE, payload.as_bytes());
        match usize::from(signer_index).checked_sub(1) {
            None => self.signature = signature,
            Some(index) => self.cosignatures[index] = signature,
        }
    }
}

/// A transaction of a block, as execution takes it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CheckedTransaction {
    /// The ID of `body`.
    pub id: TransactionId,
    /// Height of the state whose keys verified the signatures, as the batch states it.
    pub check_height: Height,
    /// Signed content.
    pub body: TransactionBody,
}
