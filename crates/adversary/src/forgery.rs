//! Entries whose signatures are invalid.

use dervanta_crypto::Ed25519Signature;
use dervanta_types::*;

/// Returns a batch with a transfer that its sender has not signed.
pub fn create_invalid_batch(height: Height) -> Batch {
    let operation = Operation::Transfer { recipient: AccountId(1), amount: Amount(1) };
    let body = TransactionBody { sender: AccountId(0), expiry: height, salt: 0, operation };
    let transaction = Transaction { body, signature: Ed25519Signature([1; 64]) };
    Batch { entries: vec![Entry::Account(transaction)] }
}
