//! What a workload or a trace asks the generator to send.

use dervanta_client::Quote;
use dervanta_history::replay::Model;
use dervanta_types::*;
use serde::{Deserialize, Serialize};

/// An operation with its sender.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// Account that signs.
    pub sender: AccountId,
    /// Requested effect.
    pub operation: Operation,
    /// Further signers and operations.
    pub group: Option<Box<AtomicGroup>>,
    /// The versions that the request states, in any order.
    pub preconditions: Vec<Precondition>,
    /// The key that signs instead of the sender's.
    pub scoped_key: Option<ScopedKey>,
}

impl Request {
    /// Returns a request without a group.
    pub fn new(sender: AccountId, operation: Operation) -> Self {
        Self { sender, operation, group: None, preconditions: Vec::new(), scoped_key: None }
    }

    /// Returns the body of a new transaction for the request.
    pub fn create_body(self, quote: &Quote, expiry: Height) -> TransactionBody {
        let Self { sender, operation, group, mut preconditions, scoped_key } = self;
        preconditions.sort_by_key(Precondition::get_key);
        let mut extensions = Vec::from_iter(group.map(TransactionExtension::Group));
        if !preconditions.is_empty() {
            extensions.push(TransactionExtension::Preconditions(preconditions));
        }
        extensions.extend(scoped_key.map(|key| TransactionExtension::ScopedKey(key.into())));
        quote.create_extended_body(sender, expiry, operation, extensions)
    }

    pub(crate) fn with_precondition(mut self, key: PreconditionKey, value: u64) -> Self {
        self.preconditions.push(Precondition::new(key, value));
        self
    }

    /// Adds the preconditions that a request without a group needs, with their values in `model`.
    pub(crate) fn with_current_versions(self, model: &Model) -> Self {
        let body =
            TransactionBody::new(self.sender, Height(0), 0, Amount(0), self.operation.clone());
        body.list_versioned_records().into_iter().fold(self, |request, key| {
            request.with_precondition(key, model.read_precondition_value(key).unwrap_or(0))
        })
    }

    pub(crate) fn with_group(
        self,
        cosigners: impl IntoIterator<Item = Cosigner>,
        payer_index: u8,
        operations: impl IntoIterator<Item = GroupOperation>,
    ) -> Self {
        let (cosigners, operations) = (Vec::from_iter(cosigners), Vec::from_iter(operations));
        Self { group: Some(Box::new(AtomicGroup { cosigners, payer_index, operations })), ..self }
    }
}
