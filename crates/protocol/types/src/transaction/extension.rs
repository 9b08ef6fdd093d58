//! The optional parts of a transaction.

use std::collections::BTreeMap;

use dervanta_crypto::Ed25519PublicKey;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::form::{check_maximum, check_width};
use super::{
    AtomicGroup, FormError, MAX_PRECONDITION_COUNT, Operation, Precondition, SALT_BIT_COUNT,
    TransactionBody,
};
use crate::encoding::deserialize_bounded_list;
use crate::{
    AccountId, Cosigner, GroupOperation, MAX_GROUP_LENGTH, MAX_MEMO_BYTES, MAX_SETTLEMENT_WEIGHT,
    ProtocolVersion, ScopedKey,
};

/// An optional part of a transaction.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TransactionExtension {
    /// Orders a listing or a recovery in a block of version 2 or 3. It has no effect in a later one.
    ListingSequence(u64),
    /// Text for the recipient. It has no effect on the state.
    Memo(String),
    /// Further signers and operations.
    Group(Box<AtomicGroup>),
    /// Conditions on the state before the first operation, ascending by kind and record. It needs
    /// protocol version 4.
    Preconditions(
        #[serde(deserialize_with = "deserialize_bounded_list::<MAX_PRECONDITION_COUNT, _, _>")]
        Vec<Precondition>,
    ),
    /// The key that signs instead of the sender's. It needs protocol version 4.
    ScopedKey(Box<ScopedKey>),
}

impl TransactionExtension {
    /// Number of variants.
    pub(super) const COUNT: usize = 5;

    pub(super) fn get_index(&self) -> usize {
        match self {
            Self::ListingSequence(_) => 0,
            Self::Memo(_) => 1,
            Self::Group(_) => 2,
            Self::Preconditions(_) => 3,
            Self::ScopedKey(_) => 4,
        }
    }

    pub(super) fn get_min_version(&self) -> ProtocolVersion {
        match self {
            Self::ListingSequence(_) | Self::Memo(_) | Self::Group(_) => ProtocolVersion::V2,
            Self::Preconditions(_) | Self::ScopedKey(_) => ProtocolVersion::V4,
        }
    }

    pub(super) fn check_form(&self, body: &TransactionBody) -> Result<(), FormError> {
        match self {
            Self::ListingSequence(value) => check_width("listing_sequence", *value, SALT_BIT_COUNT),
            Self::Memo(memo) if memo.len() > MAX_MEMO_BYTES => {
                Err(FormError::MemoTooLong(memo.len()))
            }
            Self::Memo(_) | Self::Group(_) => Ok(()),
            Self::Preconditions(_) => body.check_preconditions(),
            Self::ScopedKey(_) => body.check_scope(),
        }
    }
}

impl TransactionBody {
    /// Adds `extension` at the position of its variant, and replaces any other of that variant.
    pub fn set_extension(&mut self, extension: TransactionExtension) {
        let index = extension.get_index();
        match self.extensions.binary_search_by_key(&index, TransactionExtension::get_index) {
            Ok(position) => self.extensions[position] = extension,
            Err(position) => self.extensions.insert(position, extension),
        }
    }

    /// Sets the group.
    #[must_use]
    pub fn with_group(mut self, group: AtomicGroup) -> Self {
        self.set_extension(TransactionExtension::Group(Box::new(group)));
        self
    }

    /// Adds `preconditions` in any order. Each replaces an earlier one with its key.
    #[must_use]
    pub fn with_preconditions(
        mut self,
        preconditions: impl IntoIterator<Item = Precondition>,
    ) -> Self {
        let preconditions = self.get_preconditions().iter().cloned().chain(preconditions);
        let by_key = BTreeMap::from_iter(preconditions.map(|entry| (entry.get_key(), entry)));
        if !by_key.is_empty() {
            self.set_extension(TransactionExtension::Preconditions(by_key.into_values().collect()));
        }
        self
    }

    /// Returns the value of [`TransactionExtension::ListingSequence`], if the body has it.
    pub fn get_explicit_sequence(&self) -> Option<u64> {
        self.extensions.iter().find_map(|extension| match *extension {
            TransactionExtension::ListingSequence(sequence) => Some(sequence),
            _ => None,
        })
    }

    /// Returns the group, if there is one.
    #[inline]
    pub fn get_group(&self) -> Option<&AtomicGroup> {
        self.extensions.iter().find_map(|extension| match extension {
            TransactionExtension::Group(group) => Some(&**group),
            _ => None,
        })
    }

    /// Returns the preconditions.
    #[inline]
    pub fn get_preconditions(&self) -> &[Precondition] {
        let preconditions = self.extensions.iter().find_map(|extension| match extension {
            TransactionExtension::Preconditions(preconditions) => Some(&preconditions[..]),
            _ => None,
        });
        preconditions.unwrap_or_default()
    }

    /// Returns the signers from 1.
    #[inline]
    pub fn get_cosigners(&self) -> &[Cosigner] {
        self.get_group().map_or(&[], |group| &group.cosigners)
    }

    /// Returns the operations from 1.
    #[inline]
    pub fn get_group_operations(&self) -> &[GroupOperation] {
        self.get_group().map_or(&[], |group| &group.operations)
    }

    /// Returns the number of further operations if there are more operations than signers, or else
    /// 0. An operation can take 4 bytes, so only signatures make a block's size bound their work.
    pub fn count_budgeted_operations(&self) -> u64 {
        let group = self.get_group().filter(|group| group.operations.len() > group.cosigners.len());
        group.map_or(0, |group| group.operations.len() as u64)
    }

    /// Returns the sender and the cosigners.
    pub fn iter_signers(&self) -> impl Iterator<Item = Cosigner> {
        std::iter::once(Cosigner::Account(self.sender)).chain(self.get_cosigners().iter().copied())
    }

    /// Returns all operations, with their references unresolved.
    pub fn iter_operations(&self) -> impl Iterator<Item = &Operation> {
        let operations = self.get_group_operations().iter().map(|entry| &entry.operation);
        std::iter::once(&self.operation).chain(operations)
    }

    /// Returns the signer at `signer_index`.
    pub fn get_signer(&self, signer_index: u8) -> Option<Cosigner> {
        self.iter_signers().nth(signer_index.into())
    }

    /// Returns the account that pays the fee; the sender if `payer_index` is malformed.
    #[inline]
    pub fn get_payer(&self) -> AccountId {
        let payer = self.get_group().and_then(|group| self.get_signer(group.payer_index));
        payer.and_then(Cosigner::get_account).unwrap_or(self.sender)
    }

    /// Returns whether `key` is a cosigner by itself, and not as the key of an account.
    pub fn has_cosigning_key(&self, key: Ed25519PublicKey) -> bool {
        self.get_cosigners().contains(&Cosigner::Key(key))
    }

    /// Checks the signers and all operations of a body that has `group`.
    pub(super) fn check_group(&self, group: &AtomicGroup) -> Result<(), FormError> {
        let AtomicGroup { cosigners, payer_index, operations } = group;
        let max_count = 1 + MAX_GROUP_LENGTH as u64;
        check_maximum("the number of signers", 1 + cosigners.len() as u64, max_count)?;
        check_maximum("the number of operations", 1 + operations.len() as u64, max_count)?;
        for (signer_index, signer) in self.iter_signers().enumerate() {
            if self.iter_signers().take(signer_index).any(|other| other == signer) {
                return Err(FormError::RepeatedSigner(signer_index));
            }
        }
        if self.get_signer(*payer_index).and_then(Cosigner::get_account).is_none() {
            return Err(FormError::InvalidPayer(*payer_index));
        }
        if self.get_settlement_weight() > MAX_SETTLEMENT_WEIGHT {
            return Err(FormError::SettlementTooLarge);
        }
        self.iter_operations().enumerate().try_for_each(|(operation_index, operation)| {
            self.check_group_operation(operation_index, operation)
                .map_err(|cause| FormError::InOperation { operation_index, cause: cause.into() })
        })
    }

    fn check_group_operation(&self, index: usize, operation: &Operation) -> Result<(), FormError> {
        use Operation::*;

        self.check_operation(operation)?;
        let entries = self.get_group_operations();
        match operation {
            // No write set covers the registry.
            Bond(_) | Exit { .. } | Withdraw { .. } | WithdrawIncome { .. } | SubmitEvidence(_) => {
                return Err(FormError::RegistryOperationInGroup);
            }
            // Their work exceeds their size, and a later failure would leave it unpaid.
            CancelDraw { .. } | MintEditions { count: 2.., .. } if index < entries.len() => {
                return Err(FormError::BulkOperationNotLast);
            }
            CreateAccount { .. }
            | Transfer { .. }
            | MintItem { .. }
            | TransferItem { .. }
            | ListItem { .. }
            | CancelListing { .. }
            | BuyItem { .. }
            | CreateDraw(_)
            | BuyTickets { .. }
            | CancelDraw { .. }
            | BurnItem { .. }
            | ChangeKey { .. }
            | SetRecoveryKey { .. }
            | RecoverAccount { .. }
            | CreateCollection(_)
            | MintEditions { .. }
            | Market(_)
            | CreateDrawWithRules { .. }
            | BuyTicketsWithTotal { .. } => {}
        }
        let Some(entry) = entries[..index].last() else { return Ok(()) };
        let iter_earlier = || self.iter_operations().take(index);
        match self.get_signer(entry.signer_index) {
            Some(Cosigner::Account(_)) => {}
            Some(Cosigner::Key(key))
                if iter_earlier().any(|earlier| earlier.get_assigned_key() == Some(key)) => {}
            _ => return Err(FormError::InvalidSigner(entry.signer_index)),
        }
        entry.check_prize_sources()?;
        entry.check_references(|earlier_index| iter_earlier().nth(earlier_index))
    }
}
