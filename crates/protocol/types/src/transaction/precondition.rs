//! Preconditions, with which a signer orders a transaction after the state that it has read.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::form::{check_count, check_maximum, check_width};
use super::{Cosigner, FormError, Operation, RecordId, SALT_BIT_COUNT, TransactionBody};
use crate::encoding::deserialize_bounded_list;
use crate::{AccountId, ChannelId, Failure, ItemId, RecordVersion, TransactionId};

/// Maximum number of preconditions of a transaction.
pub const MAX_PRECONDITION_COUNT: usize = 256;
/// Maximum number of versions that the precondition of an item accepts.
pub const MAX_ACCEPTED_VERSION_COUNT: usize = 4;
/// The highest channel of an account.
pub const MAX_CHANNEL: ChannelId = ChannelId(255);

/// A condition on the state before a transaction's first operation.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Precondition {
    /// The channel's next number is `number`. The transaction increments it if it applies.
    Channel {
        /// An account that signs the transaction.
        account: AccountId,
        /// One of its channels, from 0 to 255.
        channel: ChannelId,
        /// Number of transactions that the channel has applied.
        number: u64,
    },
    /// The item has one of `versions`.
    Item {
        /// An item that exists.
        item: ItemId,
        /// One to four versions, ascending.
        #[serde(deserialize_with = "deserialize_bounded_list::<MAX_ACCEPTED_VERSION_COUNT, _, _>")]
        versions: Vec<RecordVersion>,
    },
    /// The account's recovery version is `version`.
    Recovery {
        /// An account that exists.
        account: AccountId,
        /// The `recovery_version` of its key history.
        version: RecordVersion,
    },
}

/// The value that a [`Precondition`] reads. A transaction's preconditions ascend by it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum PreconditionKey {
    /// The next number of an account's channel.
    Channel(AccountId, ChannelId),
    /// The version of an item.
    Item(ItemId),
    /// The recovery version of an account.
    Recovery(AccountId),
}

impl std::fmt::Display for PreconditionKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Channel(account, channel) => {
                write!(formatter, "the next number of channel {channel} of account {account}")
            }
            Self::Item(item) => write!(formatter, "the version of item {item}"),
            Self::Recovery(account) => {
                write!(formatter, "the recovery version of account {account}")
            }
        }
    }
}

impl Precondition {
    /// Returns the precondition that accepts only `value` for `key`.
    pub fn new(key: PreconditionKey, value: u64) -> Self {
        match key {
            PreconditionKey::Channel(account, channel) => {
                Self::Channel { account, channel, number: value }
            }
            PreconditionKey::Item(item) => {
                Self::Item { item, versions: vec![RecordVersion(value)] }
            }
            PreconditionKey::Recovery(account) => {
                Self::Recovery { account, version: RecordVersion(value) }
            }
        }
    }

    /// Returns the value that the precondition reads.
    pub fn get_key(&self) -> PreconditionKey {
        match *self {
            Self::Channel { account, channel, .. } => PreconditionKey::Channel(account, channel),
            Self::Item { item, .. } => PreconditionKey::Item(item),
            Self::Recovery { account, .. } => PreconditionKey::Recovery(account),
        }
    }

    /// Compares the precondition with the current `value` of its key.
    pub fn check_value(&self, value: u64) -> Result<(), Failure> {
        let (is_accepted, failure) = match *self {
            Self::Channel { number, .. } if number < value => (false, Failure::ChannelNumberUsed),
            Self::Channel { number, .. } => (number == value, Failure::ChannelNumberEarly),
            Self::Item { ref versions, .. } => {
                (versions.contains(&RecordVersion(value)), Failure::VersionConflict)
            }
            Self::Recovery { version, .. } => (version.0 == value, Failure::VersionConflict),
        };
        is_accepted.then_some(()).ok_or(failure)
    }

    fn check_form(&self, body: &TransactionBody) -> Result<(), FormError> {
        match *self {
            Self::Channel { account, channel, number } => {
                if !body.iter_signers().any(|signer| signer == Cosigner::Account(account)) {
                    return Err(FormError::ChannelOfNonSigner(account));
                }
                check_maximum("channel", channel.0, MAX_CHANNEL.0)?;
                check_width("number", number, SALT_BIT_COUNT)
            }
            Self::Item { item, ref versions } => {
                check_width("item", item.0, SALT_BIT_COUNT)?;
                let max_count = MAX_ACCEPTED_VERSION_COUNT as u64;
                check_count("the number of versions", versions.len() as u64, max_count)?;
                check_ascending("versions", versions)
            }
            Self::Recovery { .. } => Ok(()),
        }
    }
}

fn check_ascending<T: Ord>(
    field: &'static str,
    values: impl IntoIterator<Item = T>,
) -> Result<(), FormError> {
    let is_ascending = values.into_iter().is_sorted_by(|left, right| left < right);
    if is_ascending { Ok(()) } else { Err(FormError::NotAscending(field)) }
}

impl TransactionId {
    /// Returns the version of each item that the transaction lists.
    pub fn get_listing_version(&self) -> RecordVersion {
        RecordVersion::from_hash(&self.0)
    }
}

impl TransactionBody {
    /// Returns the key and the number of the body's first channel precondition.
    pub fn get_channel_number(&self) -> Option<(PreconditionKey, u64)> {
        let precondition = self.get_preconditions().first()?;
        let Precondition::Channel { number, .. } = *precondition else { return None };
        Some((precondition.get_key(), number))
    }

    /// Returns the existing records that the signers, the preconditions and the operations name.
    pub fn list_named_ids(&self) -> Vec<RecordId> {
        let signers = self.iter_signers().filter_map(Cosigner::get_account).map(RecordId::Account);
        let keys = self.get_preconditions().iter().map(|entry| match entry.get_key() {
            PreconditionKey::Channel(id, _) | PreconditionKey::Recovery(id) => {
                RecordId::Account(id)
            }
            PreconditionKey::Item(id) => RecordId::Item(id),
        });
        let later_ids =
            self.get_group_operations().iter().flat_map(super::GroupOperation::list_literal_ids);
        signers.chain(keys).chain(self.operation.list_record_ids()).chain(later_ids).collect()
    }

    /// Returns the first of [`Self::list_required_preconditions`] that the body lacks.
    pub fn find_missing_precondition(&self) -> Option<PreconditionKey> {
        self.list_required_preconditions().into_iter().find(|&key| !self.has_precondition(key))
    }

    /// Returns the preconditions without which the transaction fails in every state, in the order of
    /// its operations. A record that the transaction creates needs none.
    pub fn list_required_preconditions(&self) -> Vec<PreconditionKey> {
        // A counterparty can hold a group back, so the owner of its items must be able to revoke it.
        self.list_version_keys(self.get_group().is_some())
    }

    /// Returns [`Self::list_required_preconditions`], and the items that a plain transaction gives up.
    pub fn list_versioned_records(&self) -> Vec<PreconditionKey> {
        self.list_version_keys(true)
    }

    /// Returns the items of [`Self::list_versioned_records`] that have no precondition. A plain
    /// transaction can give up such an item only at version 0, which no change of owner restores.
    pub fn list_unversioned_items(&self) -> Vec<ItemId> {
        (self.list_versioned_records().into_iter())
            .filter_map(|key| match key {
                PreconditionKey::Item(item) if !self.has_precondition(key) => Some(item),
                _ => None,
            })
            .collect()
    }

    fn has_precondition(&self, key: PreconditionKey) -> bool {
        self.get_preconditions().binary_search_by_key(&key, Precondition::get_key).is_ok()
    }

    fn list_version_keys(&self, is_group: bool) -> Vec<PreconditionKey> {
        use Operation::*;

        let entries = (self.get_group_operations().iter())
            .map(|entry| (&entry.operation, entry.reference_mask));
        let mut keys = Vec::new();
        for (index, (operation, reference_mask)) in
            std::iter::once((&self.operation, 0)).chain(entries).enumerate()
        {
            match *operation {
                TransferItem { .. }
                | BurnItem { .. }
                | CreateDraw(_)
                | CreateDrawWithRules { .. }
                    if !is_group => {}
                ListItem { .. }
                | CancelListing { .. }
                | TransferItem { .. }
                | BurnItem { .. }
                | CreateDraw(_)
                | CreateDrawWithRules { .. } => {
                    let items = list_existing_items(operation, reference_mask);
                    keys.extend(items.map(PreconditionKey::Item));
                }
                Market(ref market_operation) => {
                    if market_operation.needs_item_versions() {
                        let items = list_existing_items(operation, reference_mask);
                        keys.extend(items.map(PreconditionKey::Item));
                    }
                }
                SetRecoveryKey { .. } => {
                    keys.extend(self.list_requesters()[index].map(PreconditionKey::Recovery))
                }
                RecoverAccount { account, .. } => {
                    keys.extend((reference_mask == 0).then_some(PreconditionKey::Recovery(account)))
                }
                ChangeKey { .. }
                | CreateAccount { .. }
                | Transfer { .. }
                | MintItem { .. }
                | BuyItem { .. }
                | BuyTickets { .. }
                | BuyTicketsWithTotal { .. }
                | CancelDraw { .. }
                | Bond(_)
                | Exit { .. }
                | Withdraw { .. }
                | WithdrawIncome { .. }
                | SubmitEvidence(_)
                | CreateCollection(_)
                | MintEditions { .. } => {}
            }
        }
        keys
    }

    pub(super) fn check_preconditions(&self) -> Result<(), FormError> {
        let preconditions = self.get_preconditions();
        let max_count = MAX_PRECONDITION_COUNT as u64;
        check_count("the number of preconditions", preconditions.len() as u64, max_count)?;
        check_ascending("preconditions", preconditions.iter().map(Precondition::get_key))?;
        preconditions.iter().try_for_each(|precondition| precondition.check_form(self))
    }
}

/// Returns the items that `operation` names by their IDs, and not by references.
fn list_existing_items(operation: &Operation, reference_mask: u32) -> impl Iterator<Item = ItemId> {
    operation.list_unmasked_ids(reference_mask).into_iter().filter_map(|id| match id {
        RecordId::Item(item) => Some(item),
        _ => None,
    })
}
