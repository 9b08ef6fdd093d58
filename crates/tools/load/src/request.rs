//! What a workload or a trace asks the generator to send.

use dervanta_types::{AccountId, AtomicGroup, Cosigner, GroupOperation, Operation};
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
}

impl Request {
    /// Returns a request without a group.
    pub fn new(sender: AccountId, operation: Operation) -> Self {
        Self { sender, operation, group: None }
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
