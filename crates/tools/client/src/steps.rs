//! The operations of a transaction in one form, whether or not it has a group.

use dervanta_types::{GroupOperation, TransactionBody};

/// Returns all operations of `body`, with their signers and references.
pub fn iter_steps(body: &TransactionBody) -> impl Iterator<Item = GroupOperation> {
    let operation = body.operation.clone();
    let first_step = GroupOperation { signer_index: 0, operation, reference_mask: 0 };
    std::iter::once(first_step).chain(body.get_group_operations().iter().cloned())
}
