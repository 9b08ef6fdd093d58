//! The operations that change an account's keys.

use dervanta_crypto::Ed25519PublicKey;
use dervanta_types::{AccountId, Failure, Height, TransactionBody};

use crate::Ledger;
use crate::keys::KeyRecords;

impl Ledger {
    /// Returns the key changes of all accounts.
    pub fn get_key_records(&self) -> &KeyRecords {
        &self.accounts.get_layout().key_records
    }

    pub(crate) fn change_key(&mut self, account: AccountId, key: Ed25519PublicKey, height: Height) {
        self.accounts
            .edit_keys(account, |keys| (keys.public_key, keys.change.height) = (key, height));
    }

    pub(crate) fn set_recovery_key(
        &mut self,
        body: &TransactionBody,
        account: AccountId,
        recovery_key: Option<Ed25519PublicKey>,
    ) -> Result<(), Failure> {
        if self.get_recovery_key(account).is_some() {
            self.check_recovery_cosigner(body, account)?;
        }
        self.accounts.edit_keys(account, |keys| keys.change.recovery_key = recovery_key);
        Ok(())
    }

    /// Fails unless `account` has a recovery key that cosigns `body`.
    pub(crate) fn check_recovery_cosigner(
        &self,
        body: &TransactionBody,
        account: AccountId,
    ) -> Result<(), Failure> {
        self.accounts.check_existence(account)?;
        let key = self.get_recovery_key(account).filter(|&key| body.has_cosigning_key(key));
        key.map(drop).ok_or(Failure::RecoveryKeyRequired)
    }

    fn get_recovery_key(&self, account: AccountId) -> Option<Ed25519PublicKey> {
        self.get_key_records().get_record(account)?.change.recovery_key
    }
}
