//! Entries whose signatures are invalid.

use dervanta_crypto::Ed25519Signature;
use dervanta_types::*;

/// Returns a batch with a transfer that its sender has not signed.
pub fn create_invalid_batch(height: Height) -> Batch {
    Batch::from_entries(&[create_invalid_entry(height)])
}

pub(crate) fn create_invalid_entry(height: Height) -> Entry {
    let operation = Operation::Transfer { recipient: AccountId(1), amount: Amount(1) };
    let body = TransactionBody::new(AccountId(0), height, 0, Amount(10_000), operation);
    Entry::Account(Transaction::new(body, Ed25519Signature([1; 64])))
}
