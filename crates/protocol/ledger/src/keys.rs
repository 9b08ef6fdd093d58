//! Key changes, recovery keys, and the signatures that a key change makes stale.
//!
//! The recovery key outranks the account's key, so a thief of the latter cannot keep the account.

use dervanta_crypto::Ed25519PublicKey;
use dervanta_types::{AccountId, AccountKeyChange, Cosigner, Height, TransactionBody};
use imbl::OrdMap;

/// The keys of an account that has changed its key or set a recovery key.
#[derive(Clone, Copy)]
pub(crate) struct KeyRecord {
    pub public_key: Ed25519PublicKey,
    pub change: AccountKeyChange,
}

/// The key changes in one state. A clone shares their memory, and retains no other part of it.
#[derive(Clone, Default)]
pub struct KeyRecords {
    records: OrdMap<AccountId, KeyRecord>,
    max_change_height: Height,
}

impl KeyRecords {
    /// Returns whether an account that signs `body` has changed its key after `check_height`.
    #[inline]
    pub fn has_stale_signer(&self, body: &TransactionBody, check_height: Height) -> bool {
        self.max_change_height > check_height
            && (body.iter_signers().filter_map(Cosigner::get_account))
                .filter_map(|account| self.get_record(account))
                .any(|record| record.change.height > check_height)
    }

    /// Returns an upper bound on the height of every key change.
    pub fn get_max_change_height(&self) -> Height {
        self.max_change_height
    }

    pub(crate) fn get_records(&self) -> &OrdMap<AccountId, KeyRecord> {
        &self.records
    }

    pub(crate) fn set_record(&mut self, account: AccountId, record: KeyRecord) {
        self.max_change_height = self.max_change_height.max(record.change.height);
        self.records.insert(account, record);
    }

    #[inline]
    pub(crate) fn get_record(&self, account: AccountId) -> Option<&KeyRecord> {
        if self.records.is_empty() { None } else { self.records.get(&account) }
    }
}
