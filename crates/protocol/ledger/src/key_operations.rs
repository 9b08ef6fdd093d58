//! The operations that change an account's keys.

use std::sync::Arc;

use dervanta_crypto::Ed25519PublicKey;
use dervanta_types::{
    AccountId, Failure, Height, KeyAuthority, RecordVersion, ReplacedKey, TransactionBody,
};

use crate::execution::BlockScope;
use crate::keys::KeyRecords;
use crate::{BlockContext, Ledger};

impl Ledger {
    /// Returns the key changes of all accounts.
    pub fn get_key_records(&self) -> &KeyRecords {
        &self.accounts.get_layout().key_records
    }

    pub(crate) fn change_key(
        &mut self,
        account: AccountId,
        key: Ed25519PublicKey,
        authority: KeyAuthority,
        context: &BlockContext,
    ) -> Result<(), Failure> {
        let BlockContext { version, height, parameters, .. } = *context;
        let (old_key, _) = self.accounts.get_layout().get_keys(account);
        if version.has_key_history() && key != old_key {
            let mut history = Arc::unwrap_or_clone(self.key_histories.get_record(account));
            // A plain transaction has no precondition, so a change back would revive it.
            if history.has_replaced_key(key, height) {
                return Err(Failure::WeakPublicKey);
            }
            let last_height = Height(height.0 + parameters.get_max_expiry_distance());
            let entry = ReplacedKey::new(old_key, last_height);
            if version.retains_replaced_keys() {
                history.add_replaced_key(entry, authority, height)?;
            } else {
                history.add_version_3_key(entry);
            }
            self.key_histories.edit_record(account, |record| *record = history);
        }
        self.accounts
            .edit_keys(account, |keys| (keys.public_key, keys.change.height) = (key, height));
        self.end_grants(account);
        Ok(())
    }

    pub(crate) fn set_recovery_key(
        &mut self,
        scope: &mut BlockScope,
        body: &TransactionBody,
        account: AccountId,
        recovery_key: Option<Ed25519PublicKey>,
    ) -> Result<(), Failure> {
        if self.get_recovery_key(account).is_some() {
            self.check_recovery_cosigner(body, account)?;
        }
        let version = self.compute_recovery_version(scope, body, account)?;
        self.accounts.edit_keys(account, |keys| keys.change.recovery_key = recovery_key);
        self.set_recovery_version(account, version);
        Ok(())
    }

    pub(crate) fn recover_account(
        &mut self,
        scope: &mut BlockScope,
        body: &TransactionBody,
        account: AccountId,
        key: Ed25519PublicKey,
    ) -> Result<(), Failure> {
        self.check_recovery_cosigner(body, account)?;
        let version = self.compute_recovery_version(scope, body, account)?;
        self.change_key(account, key, KeyAuthority::RecoveryKey, scope.context)?;
        self.set_recovery_version(account, version);
        Ok(())
    }

    /// Returns the recovery version of `account` after an operation of `body`, if it changes.
    ///
    /// `ChangeKey` does not change it, or a thief could invalidate every recovery.
    fn compute_recovery_version(
        &self,
        scope: &mut BlockScope,
        body: &TransactionBody,
        account: AccountId,
    ) -> Result<Option<RecordVersion>, Failure> {
        let Some(seed) = self.version_seed else {
            let height = self.check_recovery_order(scope, body, account)?;
            return Ok(height.map(|height| RecordVersion(height.0)));
        };
        let old_version = self.key_histories.get_record(account).recovery_version;
        Ok(Some(seed.derive_recovery_version(account, old_version)))
    }

    fn set_recovery_version(&mut self, account: AccountId, version: Option<RecordVersion>) {
        if let Some(version) = version {
            self.key_histories.edit_record(account, |history| history.recovery_version = version);
        }
    }

    /// Fails unless `account` has a recovery key that cosigns `body`.
    fn check_recovery_cosigner(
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
