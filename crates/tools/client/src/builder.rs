//! Construction of a transaction from its operations, its parties and its options.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use dervanta_crypto::{Ed25519PublicKey, Hash};
use dervanta_types::*;

use crate::signer::MISSING_SIGNATURE;
use crate::{ClientError, Quote, compute_request_hash};

/// Returns the counterparties of the grants that `body` creates, which no list of its IDs includes.
pub(crate) fn iter_counterparties(body: &TransactionBody) -> impl Iterator<Item = RecordId> {
    let lists =
        body.iter_operations().filter_map(|operation| match operation.get_market_operation()? {
            MarketOperation::CreateGrant { terms, .. } => Some(&terms.counterparties),
            _ => None,
        });
    lists.flatten().copied().map(RecordId::Account)
}

/// Describes a transaction of one or more operations, which apply together or not at all.
#[derive(Debug, Clone)]
#[must_use]
pub struct TransactionBuilder {
    pub(crate) sender: AccountId,
    operation: Operation,
    group: AtomicGroup,
    memo: Option<String>,
    preconditions: BTreeMap<PreconditionKey, Precondition>,
    pub(crate) max_fee: Option<Amount>,
    pub(crate) validity: Option<Duration>,
    close_time_ms: Option<u64>,
    scoped_key: Option<ScopedKey>,
}

impl TransactionBuilder {
    /// Starts a transaction whose operation 0 `sender` requests.
    pub fn new(sender: AccountId, operation: Operation) -> Self {
        let group = AtomicGroup { cosigners: Vec::new(), payer_index: 0, operations: Vec::new() };
        let (memo, preconditions, max_fee, validity, close_time_ms, scoped_key) =
            Default::default();
        Self {
            sender,
            operation,
            group,
            memo,
            preconditions,
            max_fee,
            validity,
            close_time_ms,
            scoped_key,
        }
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

    /// Lets the key of a grant sign for the sender. [`Client::sign_builder`](crate::Client::sign_builder)
    /// sets it for a [`Signer`](crate::Signer) with a grant.
    pub fn with_scoped_key(self, key: ScopedKey) -> Self {
        Self { scoped_key: Some(key), ..self }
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

    /// Requires the `version` of `item` that the caller has read. A listing, a cancellation and a
    /// group that gives the item up need it. Further calls add versions, of which the first four count.
    pub fn with_item_version(mut self, item: ItemId, version: RecordVersion) -> Self {
        let entry = self.preconditions.entry(PreconditionKey::Item(item));
        if let Precondition::Item { versions, .. } =
            entry.or_insert(Precondition::Item { item, versions: Vec::new() })
            && versions.len() < MAX_ACCEPTED_VERSION_COUNT
            && let Err(position) = versions.binary_search(&version)
        {
            versions.insert(position, version);
        }
        self
    }

    /// Requires the recovery `version` of `account` that the caller has read. A recovery and a change
    /// of the recovery key need it.
    pub fn with_recovery_version(self, account: AccountId, version: RecordVersion) -> Self {
        self.with_precondition(Precondition::Recovery { account, version })
    }

    /// Makes the transaction apply only as `number` of the sender's `channel`. It is then safe to sign
    /// it again.
    pub fn with_channel_number(self, channel: ChannelId, number: u64) -> Self {
        let account = self.sender;
        self.with_precondition(Precondition::Channel { account, channel, number })
    }

    /// Adds `precondition`, which replaces any other with its key.
    pub fn with_precondition(mut self, precondition: Precondition) -> Self {
        self.preconditions.insert(precondition.get_key(), precondition);
        self
    }

    /// Returns each of [`TransactionBody::list_versioned_records`] once.
    pub fn list_versioned_records(&self) -> Vec<PreconditionKey> {
        BTreeSet::from_iter(self.create_outline().list_versioned_records()).into_iter().collect()
    }

    /// Returns the items that a plain transaction gives up without a stated version.
    pub(crate) fn list_unversioned_items(&self) -> Vec<ItemId> {
        let body = self.create_outline();
        let mut items = body.list_unversioned_items();
        let required_keys = body.list_required_preconditions();
        items.retain(|&item| {
            let key = PreconditionKey::Item(item);
            !self.preconditions.contains_key(&key) && !required_keys.contains(&key)
        });
        items
    }

    /// Returns a body with only the signers and the operations.
    pub(crate) fn create_outline(&self) -> TransactionBody {
        let body =
            TransactionBody::new(self.sender, Height(0), 0, Amount(0), self.operation.clone());
        if self.has_group() { body.with_group(self.group.clone()) } else { body }
    }

    /// Returns the [`compute_request_hash`] of every transaction that the builder yields.
    pub(crate) fn compute_request_hash(&self) -> Hash {
        let mut body = self.create_outline();
        body.extensions.extend(self.memo.clone().map(TransactionExtension::Memo));
        compute_request_hash(&body)
    }

    fn has_group(&self) -> bool {
        !self.group.cosigners.is_empty() || !self.group.operations.is_empty()
    }

    /// Returns whether `signer` must sign the transaction.
    pub fn has_signer(&self, signer: Cosigner) -> bool {
        signer == Cosigner::Account(self.sender) || self.group.cosigners.contains(&signer)
    }

    /// Returns a well-formed transaction with a new ID and no signature.
    pub fn build_transaction(mut self, quote: &Quote) -> Result<Transaction, ClientError> {
        let new_keys: Vec<_> = (self.iter_operations())
            .filter(|operation| !matches!(operation, Operation::CreateAccount { .. }))
            .filter_map(Operation::get_assigned_key)
            .collect();
        self = new_keys.into_iter().fold(self, Self::add_cosigning_key);

        let expiry = self.select_expiry(quote)?;
        let mut extensions = Vec::from_iter(self.memo.take().map(TransactionExtension::Memo));
        if self.has_group() {
            extensions.push(TransactionExtension::Group(Box::new(self.group)));
        }
        if !self.preconditions.is_empty() {
            extensions.push(TransactionExtension::Preconditions(
                self.preconditions.into_values().collect(),
            ));
        }
        extensions.extend(self.scoped_key.map(|key| TransactionExtension::ScopedKey(key.into())));
        let mut body = quote.create_extended_body(self.sender, expiry, self.operation, extensions);
        body.max_fee = self.max_fee.or(body.max_fee);
        body.check_form()?;
        if let Some(key) = body.find_missing_precondition() {
            return Err(ClientError::MissingPrecondition(key));
        }
        Ok(Transaction::new(body, MISSING_SIGNATURE))
    }

    pub(crate) fn iter_versioned_items(&self) -> impl Iterator<Item = ItemId> {
        self.preconditions.keys().filter_map(|key| match *key {
            PreconditionKey::Item(item) => Some(item),
            _ => None,
        })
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
