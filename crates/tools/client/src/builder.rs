//! Construction of a transaction from its operations, its parties and its options.

use std::time::Duration;

use dervanta_crypto::Ed25519PublicKey;
use dervanta_types::*;

use crate::signer::MISSING_SIGNATURE;
use crate::{ClientError, Quote};

/// Describes a transaction of one or more operations, which apply together or not at all.
#[derive(Debug, Clone)]
#[must_use]
pub struct TransactionBuilder {
    sender: AccountId,
    operation: Operation,
    group: AtomicGroup,
    memo: Option<String>,
    max_fee: Option<Amount>,
    pub(crate) validity: Option<Duration>,
    close_time_ms: Option<u64>,
}

impl TransactionBuilder {
    /// Starts a transaction whose operation 0 `sender` requests.
    pub fn new(sender: AccountId, operation: Operation) -> Self {
        let group = AtomicGroup { cosigners: Vec::new(), payer_index: 0, operations: Vec::new() };
        let (memo, max_fee, validity, close_time_ms) = Default::default();
        Self { sender, operation, group, memo, max_fee, validity, close_time_ms }
    }

    /// Appends an `operation` that `account` requests.
    pub fn add_operation(self, account: AccountId, operation: Operation) -> Self {
        self.add_dependent_operation(Cosigner::Account(account), operation, 0)
    }

    /// Appends an `operation` that can depend on earlier ones: `signer` may be a key that one of them
    /// assigns, and [`GroupOperation::reference_mask`] may name the records that they create.
    pub fn add_dependent_operation(
        mut self,
        signer: Cosigner,
        operation: Operation,
        reference_mask: u32,
    ) -> Self {
        let signer_index = self.insert_signer(signer);
        self.group.operations.push(GroupOperation { signer_index, operation, reference_mask });
        self
    }

    /// Requires the signature of `key`, which is a recovery key or a draw's admission key.
    pub fn add_cosigning_key(mut self, key: Ed25519PublicKey) -> Self {
        self.insert_signer(Cosigner::Key(key));
        self
    }

    /// Makes `sponsor` pay the fee.
    pub fn with_sponsor(mut self, sponsor: AccountId) -> Self {
        self.group.payer_index = self.insert_signer(Cosigner::Account(sponsor));
        self
    }

    /// Sets the text for the recipient.
    pub fn with_memo(self, memo: impl Into<String>) -> Self {
        Self { memo: Some(memo.into()), ..self }
    }

    /// Replaces the default of [`Quote::compute_max_fee`].
    pub fn with_max_fee(self, max_fee: Amount) -> Self {
        Self { max_fee: Some(max_fee), ..self }
    }

    /// Sets the time until the expiry, of up to a day. The default is about a minute.
    pub fn with_validity(self, validity: Duration) -> Self {
        Self { validity: Some(validity), ..self }
    }

    /// Limits the expiry of a purchase to [`Quote::compute_purchase_expiry`].
    pub fn with_close_time(self, close_time_ms: u64) -> Self {
        Self { close_time_ms: Some(close_time_ms), ..self }
    }

    /// Returns whether an operation is ordered by the height of the transaction's quote.
    pub fn needs_signing_height(&self) -> bool {
        self.iter_operations().any(Operation::needs_sequence)
    }

    /// Returns a well-formed transaction with a new ID and no signature.
    pub fn build_transaction(mut self, quote: &Quote) -> Result<Transaction, ClientError> {
        let new_keys: Vec<_> = (self.iter_operations())
            .filter(|operation| !matches!(operation, Operation::CreateAccount { .. }))
            .filter_map(Operation::get_assigned_key)
            .collect();
        self = new_keys.into_iter().fold(self, Self::add_cosigning_key);

        let expiry = self.select_expiry(quote)?;
        let mut extensions = Vec::from_iter(self.memo.map(TransactionExtension::Memo));
        if !self.group.cosigners.is_empty() || !self.group.operations.is_empty() {
            extensions.push(TransactionExtension::Group(Box::new(self.group)));
        }
        let mut body = quote.create_extended_body(self.sender, expiry, self.operation, extensions);
        body.max_fee = self.max_fee.or(body.max_fee);
        body.check_form()?;
        Ok(Transaction::new(body, MISSING_SIGNATURE))
    }

    /// Returns the existing items that the transaction lists, or `None` if it has no listing.
    pub fn get_listed_items(&self) -> Option<Vec<ItemId>> {
        let items = self.iter_independent_operations().filter_map(|operation| match *operation {
            Operation::ListItem { item, .. } => Some(item),
            _ => None,
        });
        self.iter_operations().any(crate::is_listing).then(|| items.collect())
    }

    /// Returns the existing items whose listings the transaction cancels.
    pub fn get_cancelled_items(&self) -> Vec<ItemId> {
        let items = self.iter_independent_operations().filter_map(|operation| match *operation {
            Operation::CancelListing { item } => Some(item),
            _ => None,
        });
        items.collect()
    }

    /// Returns all steps, each with the party that requests it.
    pub fn iter_signed_steps(&self) -> impl Iterator<Item = (Option<Cosigner>, GroupOperation)> {
        let operation = self.operation.clone();
        let first_step = GroupOperation { signer_index: 0, operation, reference_mask: 0 };
        std::iter::once(first_step).chain(self.group.operations.iter().cloned()).map(|step| {
            let signer = match usize::from(step.signer_index).checked_sub(1) {
                Some(index) => self.group.cosigners.get(index).copied(),
                None => Some(Cosigner::Account(self.sender)),
            };
            (signer, step)
        })
    }

    fn iter_independent_operations(&self) -> impl Iterator<Item = &Operation> {
        let entries = self.group.operations.iter().filter(|entry| entry.reference_mask == 0);
        entries.map(|entry| &entry.operation).chain([&self.operation])
    }

    fn iter_operations(&self) -> impl Iterator<Item = &Operation> {
        let operations = self.group.operations.iter().map(|entry| &entry.operation);
        std::iter::once(&self.operation).chain(operations)
    }

    fn select_expiry(&self, quote: &Quote) -> Result<Height, ClientError> {
        let mut expiry = quote.get_default_expiry();
        if let Some(validity) = self.validity {
            let validity_ms = validity.as_millis().try_into().unwrap_or(u64::MAX);
            let round_count = quote.parameters.count_rounds(validity_ms);
            let max_round_count = quote.parameters.get_max_expiry_distance();
            if !(1..=max_round_count).contains(&round_count) {
                return Err(ClientError::InvalidValidity { round_count, max_round_count });
            }
            expiry = Height(quote.height.0 + round_count);
        }
        let purchase_expiry =
            self.close_time_ms.map(|time_ms| quote.compute_purchase_expiry(time_ms));
        Ok(purchase_expiry.unwrap_or(expiry).min(expiry))
    }

    /// Returns the index of `signer`. It saturates only in a group that the form check refuses.
    fn insert_signer(&mut self, signer: Cosigner) -> u8 {
        if signer == Cosigner::Account(self.sender) {
            return 0;
        }
        let cosigners = &mut self.group.cosigners;
        let index = cosigners.iter().position(|&other| other == signer).unwrap_or_else(|| {
            cosigners.push(signer);
            cosigners.len() - 1
        });
        (index + 1).try_into().unwrap_or(u8::MAX)
    }
}
