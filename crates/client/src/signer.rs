//! Signing of transactions with distinct salts.

use std::sync::atomic::{AtomicU32, Ordering};

use dervanta_crypto::ed25519::SigningKey;
use dervanta_types::{AccountId, ChainId, Height, Operation, Transaction, TransactionBody};

/// Salts below this value take at most 3 bytes as a varint.
const SALT_MODULUS: u32 = 1 << 21;

/// Signs for one account.
///
/// Equal bodies are one transaction. The salt is therefore a counter, which cannot repeat within
/// 2^21 transactions; its random start separates signers that share an account.
#[derive(Debug)]
pub struct Signer {
    account: AccountId,
    key: SigningKey,
    next_salt: AtomicU32,
}

impl Signer {
    /// Returns a signer for `account`, whose key is `key`.
    pub fn new(account: AccountId, key: SigningKey) -> Self {
        Self { account, key, next_salt: AtomicU32::new(rand::random()) }
    }

    /// Returns the signing account.
    pub fn get_account(&self) -> AccountId {
        self.account
    }

    /// Signs `operation` with the next salt. Each call creates a distinct transaction.
    pub fn sign_operation(
        &self,
        chain_id: &ChainId,
        expiry: Height,
        operation: Operation,
    ) -> Transaction {
        let salt = self.next_salt.fetch_add(1, Ordering::Relaxed) % SALT_MODULUS;
        TransactionBody { sender: self.account, expiry, salt, operation }.sign(chain_id, &self.key)
    }
}
